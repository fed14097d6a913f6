"""A standby's own connectivity never deposes a working publisher, and failing jobs are reported."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedpace.errors import UnavailableError
from fedpace.ledger.records import ClaimRecord, Member
from fedpace.server.publication import leadership
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from tests.support.core import SCHEMA
from tests.support.waiting import wait_until_async

NAMES = ("publisher", "standby", "third")
MEMBERS = {name: Member(name, "localhost", 1, 2, 3, 4) for name in NAMES}


class Peer:
    """The peer server and client of one voter, in a network that lacks `blocked_links`."""

    def __init__(self, name, handlers, blocked_links):
        self.name, self.handlers, self.blocked_links = name, handlers, blocked_links

    def add_handler(self, _, handler):
        self.handlers[self.name] = handler

    async def call(self, member, _, body, timeout_seconds):
        if (self.name, member.name) in self.blocked_links:
            raise UnavailableError("the link is blocked")
        return await self.handlers[member.name](body)


def create_replica(name):
    """Return a replica whose next version is overdue."""
    state = SimpleNamespace(
        publisher="publisher",
        version=0,
        members=MEMBERS,
        schema=SCHEMA,
        updates=SimpleNamespace(pending_count=1),
        get_publication_time=lambda: 0.0,
    )
    return SimpleNamespace(
        node_name=name,
        is_voter=lambda: True,
        state=state,
        last_step_seconds=0.0,
        clock=SimpleNamespace(get_time=lambda: 1.0),
    )


async def exchange_heartbeats(blocked_links):
    """Return the standby's monitor."""
    handlers = {}
    peers = {name: Peer(name, handlers, blocked_links) for name in NAMES}
    monitors = {name: HeartbeatMonitor(create_replica(name), peers[name]) for name in NAMES}
    for name, monitor in monitors.items():
        monitor.register_handler(peers[name], lambda: True)
    for source, target in 2 * list(itertools.permutations(NAMES, 2)):
        await monitors[source]._probe_member(peers[source], MEMBERS[target])
    return monitors["standby"]


@pytest.mark.parametrize(
    ("blocked_links", "step_seconds", "is_view_stale", "is_claim_expected"),
    [
        ([("standby", "publisher"), ("standby", "third")], 60, False, False),
        ([("standby", "publisher")], 5, False, False),
        ([], 60, True, False),
        ([("standby", "publisher"), ("third", "publisher")], 5, False, True),
        ([("standby", "publisher")], 60, False, True),
    ],
)
async def test_standby_claims_only_with_evidence(
    monkeypatch, blocked_links, step_seconds, is_view_stale, is_claim_expected
):
    replica, claims, times = create_replica("standby"), [], itertools.count(0, 0.05)

    def get_time():
        if (seconds := next(times)) >= step_seconds:
            replica.state.version = 1
        return seconds

    async def commit_record(record):
        claims.append(record)

    async def run_read_barrier():
        replica.state.version += is_view_stale

    replica.commit_record, replica.run_read_barrier = commit_record, run_read_barrier
    monkeypatch.setattr(leadership, "time", SimpleNamespace(monotonic=get_time))
    monkeypatch.setattr(leadership, "_POLL_SECONDS", 0)
    monitor = await exchange_heartbeats(blocked_links)
    await leadership.Leadership(replica, monitor, None)._watch_publisher()
    assert bool(claims) == is_claim_expected


@pytest.mark.parametrize(
    ("slow_name", "is_slow_too", "expected_claims"),
    [
        ("publisher", False, [ClaimRecord("third", "publisher")]),
        ("publisher", True, []),
        ("standby", False, []),
    ],
)
async def test_fast_voter_takes_the_role_of_a_slow_publisher(
    slow_name, is_slow_too, expected_claims
):
    replica = create_replica("third")
    replica.commit_record = AsyncMock()
    node = leadership.Leadership(replica, None, None)
    for _ in range(3 * is_slow_too):
        node.slowness.add_comparison(0.3, {"standby": 0.004, "publisher": 0.002}, 0.0)
    await node.take_over_from(slow_name)
    assert [call.args[0] for call in replica.commit_record.await_args_list] == expected_claims
    assert node.can_publish() != is_slow_too


async def test_failing_job_is_reported_until_it_succeeds():
    node, is_failing = leadership.Leadership(create_replica("publisher"), None, None), True

    async def seal_records():
        if is_failing:
            raise UnavailableError("the disks are full")

    task = asyncio.create_task(node.repeat_job(seal_records, retry_seconds=0))
    try:
        await wait_until_async(lambda: node.job_errors == {"seal_records": "the disks are full"})
        is_failing = False
        await wait_until_async(lambda: not node.job_errors)
    finally:
        task.cancel()
