"""A silent or slow member does not delay resumed uploads."""

import asyncio
import math
from functools import partial
from types import SimpleNamespace

import pytest

from fedpace.errors import UnavailableError
from fedpace.ledger.records import encode_value
from fedpace.server.config import Limits
from fedpace.server.ingest.calls import FIND_PARTIAL, PartialUpload
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.spool_files import SpoolFiles
from fedpace.server.replica import broadcast
from fedpace.server.replica.broadcast import Broadcast
from fedpace.server.status.cluster import StatusCollector, _list_silent_names
from fedpace.transport import progress as progress_module
from fedpace.transport.channel import Channel
from fedpace.transport.tcp_info import TcpInfo


class Peer:
    """The other members, and the client that calls them."""

    def __init__(self, node_count=2):
        self.is_silent, self.call_count = True, 0
        names = [f"node{index + 1}" for index in range(node_count)]
        members = {name: SimpleNamespace(name=name) for name in names}
        replica = SimpleNamespace(node_name="node1", state=SimpleNamespace(members=members))
        self.broadcast = Broadcast(replica, None, self)

    async def call(self, *_, timeout_seconds):
        self.call_count += 1
        await asyncio.sleep(0)
        if self.is_silent:
            raise UnavailableError(f"no answer within timeout_seconds={timeout_seconds}")
        return encode_value(b"")

    async def call_with_buffers(self, member, name, parts, timeout_seconds, progress):
        return await self.call(timeout_seconds=timeout_seconds)

    async def count_calls(self, send_query):
        """Return how many of five concurrent queries call this member."""
        self.call_count = 0
        await asyncio.gather(*(send_query() for _ in range(5)))
        await asyncio.sleep(0.01)  # A call that no query waits for ends.
        return self.call_count


async def test_one_offset_query_at_a_time_calls_a_silent_member(tmp_path, monkeypatch):
    monkeypatch.setattr(broadcast, "time", clock := SimpleNamespace(monotonic=lambda: 0.0))
    peer, channel = Peer(), Channel()
    spool = Spool(SpoolFiles(tmp_path), Limits(), peer.broadcast, 1024, lambda: None, lambda: 0.0)
    spool.add_handlers(channel)

    async def query_offset():
        assert await channel.call(FIND_PARTIAL, PartialUpload("key", "meter", 0, 1024)) == 0

    assert [await peer.count_calls(query_offset) for _ in range(3)] == [5, 1, 1]
    peer.is_silent = False
    assert [await peer.count_calls(query_offset) for _ in range(2)] == [1, 5]
    peer.is_silent = True
    await query_offset()
    peer.is_silent, clock.monotonic = False, lambda: 3.0
    assert await peer.count_calls(query_offset) == 5


def register_optional_query(broadcast):
    return broadcast.register_query(
        "test", lambda _: asyncio.sleep(0, b"own"), int, bytes, skips_failing_members=True
    )


async def test_no_query_waits_for_a_member_that_has_failed():
    peer, reply = Peer(), asyncio.get_running_loop().create_future()
    query = register_optional_query(peer.broadcast)
    await query(0)
    peer.call = lambda *_, **__: reply
    assert await asyncio.wait_for(query(0), 30) == {"node1": b"own", "node2": None}
    reply.set_result(encode_value(b""))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a query renews the skip")
async def test_query_after_a_pause_does_not_wait_for_a_member_that_is_still_slow(monkeypatch):
    monkeypatch.setattr(broadcast, "time", clock := SimpleNamespace(monotonic=lambda: 0.0))
    peer, reply = Peer(), asyncio.get_running_loop().create_future()
    query = register_optional_query(peer.broadcast)
    await query(0)
    peer.call, clock.monotonic = lambda *_, **__: reply, lambda: 5.0
    later_query = asyncio.create_task(query(0))
    for _ in range(20):
        await asyncio.sleep(0)
    is_answered = later_query.done()
    reply.set_result(encode_value(b""))
    await later_query
    assert is_answered


async def test_slow_node_fails_only_its_peers_optional_queries():
    handlers = {}
    replica = SimpleNamespace(node_name="node1")
    node = Broadcast(replica, SimpleNamespace(add_handler=handlers.__setitem__), None)
    register_optional_query(node)
    node.register_query("required", lambda _: asyncio.sleep(0, b"own"), int, bytes)
    assert await handlers["test"](encode_value(0)) == encode_value(b"own")
    node.is_slow = lambda: True
    assert await handlers["required"](encode_value(0)) == encode_value(b"own")
    with pytest.raises(UnavailableError, match="node1 is slow"):
        await handlers["test"](encode_value(0))


async def test_other_queries_always_ask_a_silent_member():
    peer = Peer()
    query = peer.broadcast.register_query("test", lambda _: asyncio.sleep(0, b""), int, bytes)
    assert [await peer.count_calls(lambda: query(0)) for _ in range(2)] == [5, 5]


@pytest.mark.parametrize(
    ("silent_nodes", "is_awaited"),
    [
        ([["node3"], ["node3"]], False),
        ([None, ["node3"]], False),
        ([["node3"], []], True),
        ([None, None], True),
    ],
)
async def test_status_awaits_a_node_unless_no_voter_reaches_it(
    silent_nodes, is_awaited, monkeypatch
):
    monkeypatch.setattr(broadcast, "SILENT_TIMEOUT_SECONDS", 0)
    first, second = (SimpleNamespace(silent_nodes=names) for names in silent_nodes)
    late_answer = asyncio.get_running_loop().create_future()
    calls = {"node1": asyncio.sleep(0, first), "node2": asyncio.sleep(0, second)}
    calls["node3"] = late_answer
    query = asyncio.create_task(broadcast._collect_answers(calls, _list_silent_names, "node1"))
    for _ in range(20):
        await asyncio.sleep(0)
    assert query.done() != is_awaited
    if is_awaited:
        late_answer.set_result(first)
    assert await query == {"node1": first, "node2": second, "node3": first if is_awaited else None}


async def test_status_awaits_a_distant_node(monkeypatch):
    """At the longest supported round trip, a barrier takes five, and the query one more."""
    monkeypatch.setattr("fedpace.server.status.cluster.QualityCollector", lambda _: None)
    round_trip_seconds, options = 0.4, {}
    barrier = (loop := asyncio.get_running_loop()).create_future()
    loop.call_later(5 * round_trip_seconds, barrier.set_result, None)  # Timers run in order.
    services = SimpleNamespace(
        replica=SimpleNamespace(run_read_barrier=lambda: barrier),
        broadcast=SimpleNamespace(register_query=lambda *_, **values: options.update(values)),
    )
    assert await StatusCollector(services)._check_quorum()
    assert options["timeout_seconds"] > 6 * round_trip_seconds


@pytest.mark.parametrize(("is_congested", "expected_seconds"), [(False, 1), (True, 5)])
async def test_fetch_of_earlier_bytes_outlasts_its_timeout_while_they_move(
    tmp_path, is_congested, expected_seconds
):
    peer, channel, timeouts = Peer(), Channel(), []
    peer.broadcast.link.congestion_time = math.inf if is_congested else -math.inf

    async def send_slowly(member, name, parts, timeout_seconds, progress):
        timeouts.append(timeout_seconds)
        infos = iter([TcpInfo(), TcpInfo(transferred_bytes=16 << 10)])
        with progress.observe_connection(lambda: next(infos)):
            assert progress.compute_remaining_seconds() > 0
        return encode_value(bytes(100))

    peer.call_with_buffers = send_slowly
    spool = Spool(SpoolFiles(tmp_path), Limits(), peer.broadcast, 1024, lambda: None, lambda: 0.0)
    spool.add_handlers(channel)
    assert await channel.call(FIND_PARTIAL, PartialUpload("key", "meter", 0, 1024)) == 100
    assert timeouts == [pytest.approx(expected_seconds, abs=0.01)]


@pytest.mark.parametrize(
    ("bytes_per_second", "expected_seconds"), [(125_000, 2), (500_000, 15), (10**9, 15)]
)
async def test_slow_holder_delays_a_resumed_upload_for_a_bounded_time(
    tmp_path, monkeypatch, bytes_per_second, expected_seconds
):
    monkeypatch.setattr(progress_module, "time", clock := SimpleNamespace(monotonic=lambda: 0.0))
    peer, channel = Peer(), Channel()

    def read_info():
        return TcpInfo(transferred_bytes=int(bytes_per_second * clock.monotonic()))

    async def send_forever(member, name, parts, seconds, progress):
        with progress.observe_connection(read_info):
            while seconds > 0 and clock.monotonic() < 100:
                clock.monotonic = partial(float, clock.monotonic() + seconds)
                seconds = progress.compute_remaining_seconds()
        raise UnavailableError("the transfer has stalled")

    peer.call_with_buffers = send_forever
    spool = Spool(SpoolFiles(tmp_path), Limits(), peer.broadcast, 8_800_000, lambda: None, float)
    spool.add_handlers(channel)
    assert await channel.call(FIND_PARTIAL, PartialUpload("key", "meter", 0, 8_800_000)) == 0
    assert clock.monotonic() == pytest.approx(expected_seconds, abs=0.2)
