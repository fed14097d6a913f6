"""Background transfers travel in pieces, and a transfer that is moving outlasts its timeout."""

import asyncio
import contextlib
import math
import os
from collections import Counter
from types import SimpleNamespace

import pytest

from fedpace.errors import UnavailableError
from fedpace.extents import bandwidth, remote
from fedpace.extents.write_queue import WriteQueue
from fedpace.transport import peer_connection, peers, progress
from fedpace.transport.background_transfers import run_in_background
from fedpace.transport.background_window import MINIMUM_PIECE_BYTES, BackgroundWindow
from tests.support.extent_cluster import StartStores
from tests.support.waiting import wait_until_async

DATA = os.urandom(1_000_001)


@pytest.fixture
def calls(monkeypatch):
    """The node, the name and the bytes of each call, on paths with the smallest pieces."""
    calls, call_member = [], remote.RemoteDisks._call_member

    async def record_call(disks, member, name, parts, byte_count, *arguments):
        calls.append((member.name, name, byte_count))
        return await call_member(disks, member, name, parts, byte_count, *arguments)

    monkeypatch.setattr(remote.RemoteDisks, "_call_member", record_call)
    monkeypatch.setattr(BackgroundWindow, "compute_piece_bytes", lambda _: MINIMUM_PIECE_BYTES)
    monkeypatch.setattr("fedpace.extents.reader._REPAIR_HEDGE_SECONDS", 60)
    monkeypatch.setattr("fedpace.extents.reader._BACKGROUND_HEDGE_SECONDS", 60)
    return calls


async def test_background_write_and_repair_travel_in_pieces(start_stores: StartStores, calls):
    cluster = await start_stores(4)
    with run_in_background():
        extent = await cluster.append_to_all_holders("node1", "snapshot", [DATA])
    assert await cluster["node4"].repairer.repair_extents([extent]) == {}
    assert cluster["node4"].read_local(extent) == DATA
    assert {name for _, name, _ in calls} == {"extent.write", "extent.read"}
    assert max(byte_count for *_, byte_count in calls) == MINIMUM_PIECE_BYTES


async def test_upload_and_download_are_not_divided(start_stores: StartStores, calls):
    cluster = await start_stores(4)
    extent = await cluster.append_to_all_holders("node1", "payload", [DATA])
    assert await cluster["node4"].read(extent) == DATA
    assert min(byte_count for *_, byte_count in calls) >= len(DATA)


async def test_repair_uses_the_next_holder_after_a_missing_piece(start_stores: StartStores, calls):
    cluster = await start_stores(4)
    extent = await cluster.append_to_all_holders("node1", "payload", [DATA])
    os.truncate(cluster.root / "node1" / extent.file_name, len(DATA) // 2)
    assert await cluster["node4"].repairer.repair_extents([extent]) == {}
    assert cluster["node4"].read_local(extent) == DATA


async def test_rebuild_reads_from_every_holder(start_stores: StartStores, calls):
    cluster = await start_stores(4, max_file_bytes=1)
    extents = [await cluster.append_to_all_holders("node1", "payload", [b"x"]) for _ in range(6)]
    assert await cluster["node4"].repairer.repair_extents(extents) == {}
    counts = Counter(node for node, name, _ in calls if name == "extent.read")
    assert counts == {"node1": 2, "node2": 2, "node3": 2}


async def test_repeated_verification_starts_no_second_fetch(start_stores: StartStores, calls):
    cluster = await start_stores(4)
    extent = await cluster.append_to_all_holders("node1", "payload", [DATA])
    repairer = cluster["node4"].repairer
    await asyncio.gather(*(repairer.repair_extents([extent]) for _ in range(3)))
    assert sum(count for _, name, count in calls if name == "extent.read") == len(DATA)


@pytest.fixture
def slow_link(monkeypatch):
    """A message moves 64 KiB at a time, for twice its timeout, while the returned event is set."""
    is_connected = asyncio.Event()
    is_connected.set()

    async def send_slowly(stream, name, parts):
        data = b"".join(parts)
        data = peer_connection._HEADER_FORMAT.pack(len(data), name.encode()) + data
        for start in range(0, len(data), 64 << 10):
            if start:
                await asyncio.sleep(0.2)
                await is_connected.wait()
            await stream.send_parts([data[start : start + (64 << 10)]], math.inf)

    monkeypatch.setattr(peers, "send_message", send_slowly)
    monkeypatch.setattr(remote, "_BASE_TIMEOUT_SECONDS", 1.5)
    monkeypatch.setattr(remote, "_MINIMUM_BYTES_PER_SECOND", math.inf)
    return is_connected


async def test_write_and_read_continue_while_their_bytes_move(start_stores: StartStores, slow_link):
    cluster = await start_stores(2)
    extent = await cluster["node1"].append("payload", [DATA])
    member = cluster.members["node2"]
    assert await cluster["node1"].locations.peers.read_range(member, extent, 0, len(DATA)) == DATA


async def test_write_fails_once_its_bytes_have_stopped(
    start_stores: StartStores, slow_link, monkeypatch
):
    cluster = await start_stores(2)
    monkeypatch.setattr(progress, "_STALL_SECONDS", 0.1)
    slow_link.clear()
    with pytest.raises(UnavailableError, match="no answer"):
        await cluster["node1"].append("payload", [DATA])


async def test_starting_nodes_read_a_snapshot_from_different_holders(start_stores, calls):
    cluster = await start_stores(4)
    blocks = [await cluster.append_to_all_holders("node1", "snapshot", [DATA]) for _ in range(16)]
    with run_in_background():
        for extent in blocks:
            assert await cluster["node4"].read(extent) == DATA
    assert len({node for node, name, _ in calls if name == "extent.read"}) > 1


async def test_paths_keep_half_the_rate_of_new_payloads(start_stores: StartStores, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(bandwidth, "time", clock)
    cluster = await start_stores(3)
    for kind in ("payload", "model"):
        await cluster.append_to_all_holders("node1", kind, [bytes(1 << 20)])
    clock.monotonic, background = lambda: 2.0, cluster["node2"].locations.peers.background
    await wait_until_async(lambda: cluster["node2"].locations.disk.new_payload_bytes)
    get_minimum_rate = background.get_window(cluster.members["node1"])._get_minimum_rate
    with background.require_rate(1000):
        assert get_minimum_rate() == (1 << 18) + 1000
    assert get_minimum_rate() == 1 << 18


async def test_background_write_does_not_hold_a_failed_holders_only_slot():
    queue = WriteQueue()
    queue.has_failed = True
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(20):
        with run_in_background():
            await stack.enter_async_context(queue.admit_write(48 << 20))
        async with queue.admit_write(1):
            pass
        assert not queue.is_failing()


async def test_repair_that_a_trim_waits_for_has_a_minimum_rate(start_stores, monkeypatch):
    cluster = await start_stores(4)
    extent = await cluster.append_to_all_holders("node1", "snapshot", [DATA])
    peers_of_node, rates = cluster["node4"].locations.peers, []
    read_range = peers_of_node.read_range

    async def record_rate(member, *arguments):
        rates.append(peers_of_node.background.get_window(member)._get_minimum_rate())
        return await read_range(member, *arguments)

    monkeypatch.setattr(peers_of_node, "read_range", record_rate)
    await cluster["node4"].repairer.verify_copy(extent)
    assert min(rates) * remote.compute_timeout_seconds(len(DATA)) > len(DATA)
