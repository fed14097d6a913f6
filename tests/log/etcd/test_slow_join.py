"""A slow link prolongs a join or a node's catch-up, but does not make it start over."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from fedpace.errors import UnavailableError
from fedpace.log.etcd import catch_up, follower, keyspace, membership
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.keyspace import Position
from fedpace.log.etcd.member import LocalMember
from tests.support.waiting import TIMEOUT_SECONDS


async def test_only_new_bytes_and_new_entries_are_progress(tmp_path, monkeypatch):
    directory = MemberDirectory(tmp_path)
    directory.snapshot_directory.mkdir(parents=True)
    member = LocalMember(directory, Mock(host="localhost"), Mock(), Mock())
    member.process = Mock(run_until_exit=lambda step: step)
    # The applied index and the received bytes. The transfer stalls, and then starts over.
    positions = iter([(0, 10), (0, 20), (0, 20), (0, 5), (0, 20), (0, 30), (7, 0), (7, 0), (9, 0)])
    history = []

    async def read_applied_index(*_):
        history.append(next(positions))
        (directory.snapshot_directory / "tmp123").write_bytes(bytes(history[-1][1]))
        return history[-1][0]

    monkeypatch.setattr(membership, "read_applied_index", read_applied_index)
    progress = []
    member.record_progress = lambda: progress.append(history[-1])
    await member.wait_for_index(9)
    assert progress == [(0, 10), (0, 20), (0, 30), (7, 0), (9, 0)]


async def test_learner_follows_newer_entries_only_while_it_gains(monkeypatch):
    times = iter([0, 60, 60, 80, 80, 100])
    monkeypatch.setattr(catch_up, "time", Mock(monotonic=lambda: next(times)))
    statuses = [Mock(raft_index=index) for index in (200, 300)]
    monkeypatch.setattr(membership, "read_member_status", AsyncMock(side_effect=statuses))
    member = AsyncMock()
    await catch_up.CatchUp(member, Mock(), Mock(), Mock(), Mock())._receive_entries(Mock(), 100)
    assert [call.args[0] for call in member.wait_for_index.call_args_list] == [100, 200, 300]


async def test_leaders_queue_is_dropped_once_for_each_stalled_index(monkeypatch):
    """Nothing is dropped before the first entries, since a database may be arriving."""
    indexes = iter([0] * 9 + [5] * 12 + [6, 7, 7, 7] + [8] * 5)
    history, dropped_indexes = [], []

    async def read_applied_index():
        history.append(next(indexes, None))
        if history[-1] is None:
            raise EOFError
        return history[-1]

    async def close_streams(*_):
        dropped_indexes.append(history[-1])

    monkeypatch.setattr(catch_up, "_INDEX_POLL_SECONDS", 0)
    monkeypatch.setattr(catch_up, "close_streams", close_streams)
    joiner = catch_up.CatchUp(Mock(read_applied_index=read_applied_index), *[Mock()] * 4)
    with pytest.raises(EOFError):
        await joiner._drop_repeated_entries(1, [])
    assert dropped_indexes == [5, 8]


async def test_follower_reads_fewer_records_after_a_timeout(monkeypatch):
    """The link carries at most 20 records within a request's timeout."""
    counts = []

    async def read_records(_, after, count):
        counts.append(count)
        assert len(counts) < 20
        if count > 20:
            raise UnavailableError("no answer")
        return [b"record"] * count, Position(after.version + count, after.revision + count)

    monkeypatch.setattr(follower, "RETRY_SECONDS", 0)
    monkeypatch.setattr(follower.Follower, "_read_records", read_records)
    for name in ("_maintain_watch", "_poll_head"):
        monkeypatch.setattr(follower.Follower, name, AsyncMock())
    batches = follower.Follower(Mock(), Mock(), Position(999, 999)).follow_records(Position(0, 0))
    assert [len(await anext(batches)) for _ in range(4)] == [4, 16, 16, 16]
    await batches.aclose()


async def test_entries_after_the_promotion_are_progress(tmp_path, monkeypatch):
    """The promoted member's barrier succeeds only once it has applied entry 100."""
    member = LocalMember(MemberDirectory(tmp_path), Mock(host="localhost"), Mock(), Mock())
    member.process, member.record_progress = Mock(run_until_exit=lambda step: step), Mock()
    read_index = AsyncMock(side_effect=[90, 95, 100])

    async def commit_barrier(*_):
        if member.record_progress.call_count < 3:
            raise UnavailableError("the member is behind")

    monkeypatch.setattr(membership, "read_applied_index", read_index)
    status = Mock(raft_index=100)
    monkeypatch.setattr(membership, "read_member_status", AsyncMock(return_value=status))
    monkeypatch.setattr(keyspace, "commit_barrier", commit_barrier)
    monkeypatch.setattr(MemberDirectory, "can_rewrite_database", lambda _: False)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        await catch_up.CatchUp(member, *[Mock()] * 4)._defragment_after_promotion(Mock())
