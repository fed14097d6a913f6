"""The requests that readers of the history send, each of which costs round trips between sites."""

import pytest

from fedpace.errors import CorruptionError
from fedpace.history import reader
from fedpace.history.audit import iterate_attributions
from fedpace.history.device_names import read_device_ids
from fedpace.history.export import open_export, write_export
from fedpace.history.export_contents import check_export
from fedpace.history.lineage import find_lineage, trace_lineage
from fedpace.history.reader import HistorySource, capture_history
from fedpace.history.salvage import find_replayable_seal
from fedpace.ledger.records import Attribution, ReadRecord, SealPage

SEAL_COUNT = 12


async def create_history(start_maintained, seal_count, *, publishes=True):
    """Return the cluster, a source, and the list that receives the source's requests."""
    cluster, requests = await start_maintained(1), []
    for index in range(seal_count):
        await cluster.upload_update()
        attribution = Attribution(1000.0 * index, "actor", "node1", "lookup", str(index))
        assert await cluster.commit_record(ReadRecord(attribution))
        if publishes:
            await cluster.publish_version()
        await cluster.seal_history()

    async def read_extents(extents):
        requests.append(extents)
        return await cluster.stores["node1"].read_extents(extents)

    replica = cluster.get_replica()
    history = capture_history(replica.state, replica.get_unsealed_records())
    return cluster, HistorySource(history, read_extents), requests


@pytest.mark.timeout(120)
async def test_export_needs_fewer_than_two_requests_per_seal(start_maintained, tmp_path):
    _, source, requests = await create_history(start_maintained, SEAL_COUNT)
    await write_export(source, tmp_path / "export")
    assert len(requests) < 2 * SEAL_COUNT
    # The first snapshot's metadata, the seals' extents, and the payloads with the models.
    assert len(requests) <= 3 + bool(source.history.policy_state)


async def test_readers_of_a_paged_history_share_requests_among_seals(start_maintained, tmp_path):
    seal_count = 64
    _, source, requests = await create_history(start_maintained, seal_count)

    def check_request_count():
        assert len(requests) <= seal_count / 3
        assert max(map(len, requests)) <= reader.MAX_GROUP_SIZE  # A node refuses more.
        requests.clear()

    for has_payloads in (True, False):
        directory = tmp_path / f"export-{has_payloads}"
        report = await write_export(source, directory, has_payloads=has_payloads)
        assert (report.update_count, report.losses) == (2 * seal_count, [])
        export = open_export(directory)
        await check_export(export, await export.read_final_state(), allow_missing=False)
        check_request_count()
    first_seal = await find_replayable_seal(source)
    assert first_seal.version == 0
    check_request_count()
    steps = [step async for step in trace_lineage(source, first_seal)]
    assert [step.version.version for step in steps if step.version] == [*range(seal_count + 1)]
    check_request_count()
    descriptions = [item.description async for item in iterate_attributions(source)]
    assert descriptions == [str(index) for index in reversed(range(seal_count))]
    check_request_count()

    # A search that ends in its first seal reads no later one.
    await find_lineage(source, 1)
    assert max(map(len, requests)) == 1


async def test_names_of_pending_devices_are_read_together(start_maintained):
    cluster, source, requests = await create_history(start_maintained, SEAL_COUNT, publishes=False)
    segment_ids = sorted(cluster.metadata.segments)[1::2]
    assert sorted(await read_device_ids(source, segment_ids)) == segment_ids
    assert list(map(len, requests)) == [1, 4, 1]


@pytest.mark.parametrize("part", ["records", "page"])
async def test_loss_is_raised_only_after_the_seals_before_it(start_maintained, part):
    cluster, source, _ = await create_history(start_maintained, 50)
    index = source.open_seal_index()
    seals = [seal async for seal in index.iterate_seals_after(-1)]
    page = source.history.seals[1]
    assert isinstance(page, SealPage)
    cluster.stores.corrupt_copy("node1", page.extent if part == "page" else seals[16].records)
    read_seals = []
    with pytest.raises(CorruptionError):
        async for group in source.iterate_record_groups(index.iterate_seals_after(-1)):
            read_seals.extend(seal for seal, _ in group)
    assert read_seals == seals[:16]
