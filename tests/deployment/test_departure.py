"""A node stays logged as leaving exactly as long as `fedpace node remove` runs."""

import asyncio
from collections import Counter
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedpace.deployment import departure, membership
from fedpace.errors import UnavailableError
from fedpace.ledger.absences import apply_absence
from fedpace.ledger.records import AbsenceRecord, Member
from fedpace.server.redundancy.absence_tracker import AbsenceTracker
from tests.support.waiting import wait_until_async


class Ledger:
    """The metadata of four nodes, as both the command's client and the publisher's replica."""

    node_name = "a"

    def __init__(self):
        self.metadata = SimpleNamespace(members=dict.fromkeys("abcd"), incarnations={}, absences={})
        self.state = SimpleNamespace(
            metadata=self.metadata, members=dict.fromkeys("abcd"), publisher="a"
        )
        self.departure_counts = Counter()

    async def get_metadata(self):
        return SimpleNamespace(**vars(self.metadata) | {"absences": dict(self.metadata.absences)})

    async def commit_record(self, record):
        self.departure_counts[record.node] += record.reason == "leaving"
        return apply_absence(self.metadata, record)


@pytest.fixture
def ledger(monkeypatch):
    monkeypatch.setattr(departure, "_RENEWAL_INTERVAL_SECONDS", 0.01)
    return Ledger()


async def test_running_command_repeats_its_record_and_an_interrupt_ends_the_absence(ledger):
    command = asyncio.create_task(departure.run_while_leaving(ledger, "d", asyncio.Event().wait))
    await wait_until_async(lambda: ledger.departure_counts["d"] >= 3)
    assert ledger.metadata.absences == {"d": "leaving"}
    command.cancel()
    await asyncio.wait([command])
    assert command.cancelled()
    assert ledger.metadata.absences == {}


async def test_wait_is_repeated_if_the_absence_ended_during_it(ledger):
    absences = []

    async def wait_for_move():
        absences.append(dict(ledger.metadata.absences))
        if len(absences) == 1:
            ledger.metadata.absences.clear()

    await departure.run_while_leaving(ledger, "d", wait_for_move)
    assert absences == [{"d": "leaving"}] * 2


async def test_timeout_of_the_wait_ends_the_command(ledger):
    with pytest.raises(UnavailableError, match="timeout"):
        await departure.run_while_leaving(
            ledger, "d", AsyncMock(side_effect=UnavailableError("timeout"))
        )


@pytest.mark.parametrize(
    ("record_count", "condition", "expected_seconds"),
    [
        (1, "idle", 15),
        (2, "repairing", 15),
        (9, "lost", 7 * 3 + 15),
        (1, "repairing", 3600),  # The command of release 0.4.0.
        (1, "lost", 15),
        (1, "full", 15),
    ],
)
async def test_publisher_ends_a_departure_that_no_command_renews(
    ledger, record_count, condition, expected_seconds
):
    """`condition` is that of node b. Each record after the second follows 3 s later."""
    monitor = Mock(
        can_hold_copies=lambda name: (name, condition) != ("b", "lost"),
        is_full=lambda name: (name, condition) == ("b", "full"),
        has_all_copies=lambda name: name != "b" or condition == "idle",
    )
    tracker, seconds = AbsenceTracker(ledger, monitor), 0
    for index in range(record_count):
        if index >= 2:
            await tracker._track_departures(3)
            seconds += 3
        await ledger.commit_record(AbsenceRecord("d", 0, "leaving"))
    while ledger.metadata.absences and seconds < 2 * expected_seconds:
        await tracker._track_departures(3)
        seconds += 3
    assert seconds == expected_seconds


async def test_removal_has_the_other_nodes_read_their_copies_first(ledger, monkeypatch):
    scans = []

    async def wait_for_other_copies(_connection, _name, _timeout_seconds, scan_scope):
        scans.append((scan_scope, dict(ledger.metadata.absences)))

    ledger.metadata.members["d"], ledger.metadata.format_version = Member("d", "", 1, 2), 4
    monkeypatch.setattr(membership, "wait_for_other_copies", wait_for_other_copies)
    monkeypatch.setattr(membership, "create_admin_client", lambda _: nullcontext(ledger))
    await membership._move_roles(None, "d", 60, moves_copies=True)
    assert scans == [("all", {}), ("unverified", {"d": "leaving"})]
