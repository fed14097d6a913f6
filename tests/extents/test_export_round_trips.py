"""The requests that an export sends in sequence, each of which costs round trips between sites."""

import pytest

from fedpace.history.export import write_export
from fedpace.history.reader import HistorySource, capture_history

SEAL_COUNT = 12


@pytest.mark.timeout(120)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an export reads one seal at a time")
async def test_export_needs_fewer_than_two_requests_per_seal(start_maintained, tmp_path):
    cluster, requests = await start_maintained(1), []
    for _ in range(SEAL_COUNT):
        await cluster.upload_update()
        await cluster.publish_version()
        await cluster.seal_history()

    async def read_extents(extents):
        requests.append(extents)
        return await cluster.stores["node1"].read_extents(extents)

    replica = cluster.get_replica()
    history = capture_history(replica.state, replica.get_unsealed_records())
    await write_export(HistorySource(history, read_extents), tmp_path / "export")
    assert len(requests) < 2 * SEAL_COUNT
