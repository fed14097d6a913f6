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
    ("is_renewed", "repairing_names", "lost_names", "is_ended"),
    [
        (False, "", "", True),
        (True, "", "c", False),
        (False, "b", "", False),
        (False, "b", "c", True),
    ],
)
async def test_publisher_ends_a_departure_that_no_command_renews(
    ledger, is_renewed, repairing_names, lost_names, is_ended
):
    monitor = Mock(
        can_hold_copies=lambda name: name not in lost_names,
        has_all_copies=lambda name: name not in repairing_names + lost_names,
    )
    tracker, record = AbsenceTracker(ledger, monitor), AbsenceRecord("d", 0, "leaving")
    await ledger.commit_record(record)
    for _ in range(5):
        await tracker._track_departures(3.0)
        if is_renewed:
            await ledger.commit_record(record)
    assert ledger.metadata.absences == ({} if is_ended else {"d": "leaving"})


async def test_removal_has_the_other_nodes_read_their_copies_first(ledger, monkeypatch):
    scans = []

    async def wait_for_other_copies(_connection, _name, _timeout_seconds, scan_scope):
        scans.append((scan_scope, dict(ledger.metadata.absences)))

    ledger.metadata.members["d"], ledger.metadata.format_version = Member("d", "", 1, 2), 4
    monkeypatch.setattr(membership, "wait_for_other_copies", wait_for_other_copies)
    monkeypatch.setattr(membership, "create_admin_client", lambda _: nullcontext(ledger))
    await membership._move_roles(None, "d", 60, moves_copies=True)
    assert scans == [("all", {}), ("unverified", {"d": "leaving"})]
