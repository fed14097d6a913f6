"""A publication or seal that keeps failing uses no more disk space than one attempt."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from fedpace.errors import UnavailableError
from fedpace.history.checkpoints import read_checkpoint
from fedpace.history.reader import read_sealed_state
from fedpace.server.publication.missing_segments import MissingSegments
from fedpace.server.publication.publisher import Publisher
from fedpace.server.publication.sealer import Sealer
from tests.support.core import MemoryCoordinator

with_stopped_nodes = pytest.mark.parametrize("stopped_names", [(), ("node2", "node3")])


async def refuse_record(_):
    raise UnavailableError("the ledger has no quorum")


async def check_failed_attempts(stores, stopped_names, replica, attempt):
    """Fail `attempt` at its files if nodes are stopped, and else at its record. Then repair."""
    disk, written_ranges = stores["node1"].locations.disk, set()
    write_blocks = disk.write_blocks

    async def record_write(file_name, offset, blocks):
        written_ranges.add((file_name, offset))
        await write_blocks(file_name, offset, blocks)

    disk.write_blocks = record_write
    commit_record, replica.commit_record = replica.commit_record, refuse_record
    for name in stopped_names:
        await stores.nodes[name].server.close()
    for _ in range(20):
        with pytest.raises(UnavailableError):
            await attempt()
    assert 1 <= len(written_ranges) < 10  # A seal has six extents, and a checkpoint two.
    replica.commit_record = commit_record
    for name in stopped_names:
        await stores.nodes[name].server.start()


@with_stopped_nodes
async def test_failing_publication_writes_one_checkpoint(start_stores, stopped_names):
    stores, coordinator = await start_stores(), MemoryCoordinator()
    coordinator.upload_updates(("meter", 0, 3))

    async def commit_record(record):
        return coordinator.apply_record(record)

    async def read_extent(extent):
        return coordinator.contents[extent]

    async def compute_totals(plan):
        return coordinator.compute_totals(plan), []

    replica = SimpleNamespace(
        node_name="first",
        state=coordinator.state,
        incarnation=coordinator.state.incarnations["first"],
        clock=SimpleNamespace(get_time=lambda: 100.0),
        commit_record=commit_record,
    )
    node = stores["node1"]
    store = SimpleNamespace(read=read_extent, writer=node.writer, append=node.append)
    summation = SimpleNamespace(compute_totals=compute_totals)
    publisher = Publisher(replica, store, summation, MissingSegments(replica, store))
    await check_failed_attempts(stores, stopped_names, replica, publisher.publish_version)
    await publisher.publish_version()
    entry = coordinator.state.get_current_entry()
    checkpoint = await read_checkpoint(
        stores["node2"].read,
        coordinator.schema,
        entry.training,
        entry.inference,
        entry.policy_state,
    )
    np.testing.assert_array_equal(checkpoint.training, [3] * 4)


@with_stopped_nodes
async def test_failing_seal_writes_one_set_of_files(start_maintained, stopped_names):
    cluster = await start_maintained()
    replica = cluster.get_replica()
    sealer, sequence = Sealer(replica, cluster.stores["node1"], None), replica.state.sequence
    sealer._is_seal_due = lambda: True
    await check_failed_attempts(cluster.stores, stopped_names, replica, sealer.seal_if_due)
    await sealer.seal_if_due()
    state = await read_sealed_state(cluster.stores["node2"].read, replica.state.seals[-1])
    # Maintenance can commit a record before the first attempt.
    assert state.sequence == replica.state.seals[-1].sequence >= sequence


async def test_retry_does_not_reject_a_segment_that_was_found_meanwhile(start_stores):
    stores, coordinator = await start_stores(), MemoryCoordinator()
    coordinator.upload_updates(("meter", 0, 3))
    lost_sequences = {coordinator.state.sequence}
    missing = SimpleNamespace(
        get_missing_sequences=lambda: list(lost_sequences),
        get_lost_sequences=lambda: list(lost_sequences),
    )
    replica = SimpleNamespace(
        node_name="first",
        state=coordinator.state,
        incarnation=coordinator.state.incarnations["first"],
        clock=SimpleNamespace(get_time=lambda: 1e5),
        commit_record=refuse_record,
    )
    store = SimpleNamespace(
        read=lambda extent: asyncio.sleep(0, coordinator.contents[extent]),
        writer=stores["node1"].writer,
    )
    summation = SimpleNamespace(
        compute_totals=lambda plan: asyncio.sleep(0, (coordinator.compute_totals(plan), []))
    )
    publisher = Publisher(replica, store, summation, missing)
    with pytest.raises(UnavailableError, match="no quorum"):
        await publisher.publish_version()
    lost_sequences.clear()
    replica.commit_record = lambda record: asyncio.sleep(0, coordinator.apply_record(record))
    await publisher.publish_version()
    assert coordinator.get_outcome("meter", 0).get_status() == "applied"
