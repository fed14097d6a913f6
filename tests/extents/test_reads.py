import asyncio
import os

import msgspec
import pytest

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.checksum import compute_checksum
from fedpace.ledger.records import Extent
from fedpace.transport.buffers import CHUNK_BYTES
from tests.support.extent_cluster import StartStores
from tests.support.waiting import wait_until_async

_DATA = os.urandom(10_000)


@pytest.mark.parametrize("length", [0, 1, 4095, 4096, 200_000, CHUNK_BYTES, CHUNK_BYTES + 5])
async def test_every_node_reads_what_was_appended(start_stores: StartStores, length: int) -> None:
    cluster, data = await start_stores(4), os.urandom(length)
    await cluster["node1"].append("payload", [b"earlier"])
    extent = await cluster.append_to_all_holders("node1", "payload", [data[:7], data[7:]])
    assert (extent.length, extent.checksum) == (length, compute_checksum(data))
    for name in cluster.members:
        assert bytes(await cluster[name].read(extent)) == data


async def test_unaligned_part_of_an_extent_is_readable(start_stores: StartStores) -> None:
    cluster = await start_stores(4)
    extent = await cluster.append_to_all_holders("node1", "ledger", [_DATA])
    expected = _DATA[4000:4500]
    part = msgspec.structs.replace(
        extent, offset=extent.offset + 4000, length=500, checksum=compute_checksum(expected)
    )
    assert cluster["node2"].read_local(part) == expected
    assert await cluster["node4"].read(part) == expected


async def test_corrupt_copies_are_skipped_and_queued_for_repair(start_stores: StartStores) -> None:
    cluster = await start_stores()
    extent = await cluster.append_to_all_holders("node1", "payload", [_DATA])
    cluster.corrupt_copy("node1", extent)
    cluster.corrupt_copy("node2", extent)
    assert cluster["node1"].read_local(extent) is None
    assert await cluster["node1"].read(extent) == _DATA
    assert [len(cluster[name].repair_queue) for name in cluster.members] == [1, 1, 0]


async def test_corruption_is_reported_only_when_every_node_answered(
    start_stores: StartStores,
) -> None:
    cluster = await start_stores()
    extent = await cluster.append_to_all_holders("node1", "payload", [_DATA])
    for name in cluster.members:
        cluster.corrupt_copy(name, extent)
    with pytest.raises(CorruptionError, match=extent.file_name):
        await cluster["node1"].read(extent)
    await cluster.stop_node("node3")
    with pytest.raises(UnavailableError, match="node3"):
        await cluster["node1"].read(extent)


async def test_read_finishes_while_a_paused_holder_has_not_answered(
    start_stores: StartStores,
) -> None:
    cluster = await start_stores(4)
    extent = await cluster.append_to_all_holders("node1", "payload", [_DATA])
    cluster.pause_node("node1")
    assert await cluster["node4"].read(extent) == _DATA
    assert await cluster["node4"].read(extent) == _DATA
    # The second read went to the other holders first.
    assert cluster.nodes["node1"].server.waiting_count <= 1


async def test_bulk_reads_open_few_connections(start_stores: StartStores) -> None:
    cluster = await start_stores(4)
    extent = await cluster.append_to_all_holders("node1", "payload", [_DATA])
    for name in extent.holders:
        cluster.pause_node(name)
    reads = asyncio.gather(*(cluster["node4"].read(extent) for _ in range(200)))
    servers = [cluster.nodes[name].server for name in extent.holders]
    await wait_until_async(lambda: all(server.waiting_count >= 8 for server in servers))
    assert [server.waiting_count for server in servers] == [8, 8, 8]
    for name in extent.holders:
        cluster.resume_node(name)
    assert await reads == [_DATA] * 200


async def test_copy_on_a_node_that_is_no_holder_is_found(start_stores: StartStores) -> None:
    cluster = await start_stores(6)
    extent = await cluster.append_to_all_holders("node1", "payload", [_DATA])
    moved = msgspec.structs.replace(extent, holders=("node4", "node5", "node6"))
    assert await cluster["node5"].read(moved) == _DATA


async def test_file_name_cannot_leave_the_directory(start_stores: StartStores) -> None:
    cluster = await start_stores(1)
    with pytest.raises(CorruptionError, match="not the name of an extent file"):
        cluster["node1"].read_local(Extent("../tls/ca.pem", 0, 1, 0, ()))


async def test_read_does_not_wait_behind_a_rebuild(start_stores: StartStores, monkeypatch) -> None:
    cluster = await start_stores(4)
    slow, requested = [
        await cluster.append_to_all_holders("node1", "payload", [_DATA]) for _ in range(2)
    ]
    store, is_released, started_reads = cluster["node4"], asyncio.Event(), []
    read_range = store.locations.peers.read_range

    async def delay_repair(member, extent, start, length):
        if extent == slow:
            started_reads.append(member.name)
            await is_released.wait()
        return await read_range(member, extent, start, length)

    monkeypatch.setattr(store.locations.peers, "read_range", delay_repair)
    monkeypatch.setattr("fedpace.extents.reader._REPAIR_HEDGE_SECONDS", 0.01)
    repairs = asyncio.gather(*(store._reader.read(slow, includes_local=False) for _ in range(20)))
    await wait_until_async(lambda: len(started_reads) == 3 * 8)
    assert await asyncio.wait_for(store.read(requested), 20) == _DATA
    is_released.set()
    assert await repairs == [_DATA] * 20
