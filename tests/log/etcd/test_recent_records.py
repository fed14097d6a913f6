"""A node without a watch reads from a voter's memory, and from etcd whenever that fails."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from fedpace.errors import UnavailableError
from fedpace.log.etcd import keyspace, recent_records
from fedpace.log.etcd.failover import Failover
from fedpace.log.etcd.follower import Follower
from fedpace.log.etcd.keyspace import Position
from fedpace.log.etcd.recent_records import RecentRecords
from fedpace.log.ledger_log import Manifest
from tests.support.etcd_cluster import EtcdCluster, read_records


class Peer:
    """A server, and the client that calls it."""

    def add_handler(self, _, handler):
        self.handler = handler

    async def call(self, _voter, _name, body, *, timeout_seconds):
        return await self.handler(body)


def create_voter_and_reader(reader_cluster_id=7):
    voter = RecentRecords(peer := Peer(), None, lambda: 7)
    reader = RecentRecords(Peer(), peer, lambda: reader_cluster_id)

    def read_after(version, head_version):
        return reader.read_records([None], Position(version, 0), Position(head_version, 0), 30)

    return voter, read_after


async def test_read_waits_for_the_voters_own_follower(monkeypatch):
    monkeypatch.setattr(recent_records, "_WAIT_SECONDS", 30)
    voter, read_after = create_voter_and_reader()
    voter.add_records([b"4", b"5"], Position(5, 8))
    asyncio.get_running_loop().call_later(0.01, voter.add_records, [b"6"], Position(6, 10))
    assert await read_after(4, 6) == ([b"5", b"6"], Position(6, 10))


async def test_records_of_another_etcd_cluster_are_refused():
    voter, read_after = create_voter_and_reader(reader_cluster_id=8)
    voter.add_records([b"4", b"5"], Position(5, 8))
    assert await read_after(3, 5) is None


@pytest.mark.parametrize(("version", "expected_records"), [(5, None), (7, None), (8, [b"9"])])
async def test_no_read_spans_a_snapshot_that_the_voter_loaded(version, expected_records):
    voter, read_after = create_voter_and_reader()
    voter.add_records([b"3", b"4", b"5", b"6"], Position(6, 8))
    voter.add_records([b"9"], Position(9, 12))
    assert await read_after(version, 9) == (expected_records and (expected_records, (9, 12)))


@pytest.mark.parametrize("limit_name", ["_MAX_BYTES", "_MAX_RECORD_COUNT"])
async def test_voter_keeps_only_the_latest_records(limit_name, monkeypatch):
    monkeypatch.setattr(recent_records, limit_name, 2)
    voter, read_after = create_voter_and_reader()
    voter.add_records([b"3", b"4", b"5"], Position(5, 8))
    assert await read_after(3, 5) == ([b"4", b"5"], Position(5, 8))
    assert await read_after(2, 5) is None


async def fail_call(_):
    raise UnavailableError("no such handler")


@pytest.mark.parametrize("failing_handler", [None, fail_call, lambda _: asyncio.sleep(60)])
async def test_node_without_a_watch_gets_every_record(
    cluster: EtcdCluster, failing_handler, monkeypatch
):
    """A trim adds a revision without a record, which the positions must skip."""
    monkeypatch.setattr(recent_records, "_WAIT_SECONDS", 30)
    if failing_handler is None:
        monkeypatch.setattr(Failover, "compute_probe_delay", lambda _: 30)
    voter_log, spare_log, peer = cluster.create_log("node1"), cluster.create_log("node9"), Peer()
    voter_log.share_records(peer, None)
    spare_log.share_records(Peer(), peer)
    spare_log.set_interval_factor(3)
    peer.handler = failing_handler or peer.handler
    read_versions, read_from_etcd = [], keyspace.read_records

    def record_read(gateway, voter, after, *arguments):
        if gateway is spare_log._gateway:
            read_versions.append(after.version)
        return read_from_etcd(gateway, voter, after, *arguments)

    monkeypatch.setattr(keyspace, "read_records", record_read)
    async with contextlib.AsyncExitStack() as stack:
        for log in (voter_log, spare_log):
            stack.push_async_callback(log.close)
            await log.read_head()
        readers = asyncio.gather(read_records(voter_log, 5, 25), read_records(spare_log, 5, 25))
        await cluster.append_records(10)
        await cluster.log.trim_records(Manifest(2, b"second"))
        await cluster.append_records(10)
        voter_records, spare_records = await readers
    assert spare_records == voter_records
    assert spare_records[-1] == cluster.acknowledged[30]
    assert bool(read_versions) == (failing_handler is not None)


async def test_node_that_is_far_behind_reads_its_backlog_in_one_call():
    """Voter a was paused with it, and b is silent."""
    records, handlers = [b"record"] * 3000, {"a": fail_call, "b": lambda _: asyncio.Event().wait()}
    RecentRecords(peer := Peer(), None, lambda: 7).add_records(records, Position(3001, 3001))
    client = Mock(call=lambda name, _, body, **__: handlers.get(name, peer.handler)(body))
    failover = Mock(voters=list("abc"), preferred="a", interval_factor=1)
    follower = Follower(
        None, failover, Position(3001, 3001), RecentRecords(Peer(), client, lambda: 7)
    )
    assert await follower._read_records(Position(1, 1), 4) == (records, Position(3001, 3001))
    failover.run_request.assert_not_called()
