"""How a node measures the clocks, resumes ledger time, and decides to log a reading."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from fedpace.errors import UnavailableError
from fedpace.ledger.records import ClaimRecord, ClockRecord, Member
from fedpace.monitoring.wall_times import compute_version_age
from fedpace.server.replica import clock, wall_clocks
from fedpace.server.replica.clock_monitor import ClockMeasurement, ClockMonitor
from tests.ledger.test_clock import DAY_SECONDS, Ledger

YEAR_SECONDS = 365 * DAY_SECONDS


async def measure_lead_years(monkeypatch, send_call):
    monkeypatch.setattr(wall_clocks, "send_call", send_call)
    members = {name: Member(name, "localhost", 1, 2, 3, 4) for name in "012"}
    replica = SimpleNamespace(node_name="0", list_current_voters=members.values)
    measurement = await asyncio.wait_for(wall_clocks.measure_clocks(replica, object()), 30)
    return round((measurement.wall_seconds - time.time()) / YEAR_SECONDS)


@pytest.mark.parametrize(
    ("peer_years", "expected_years"),
    [([-1, -1], -1), ([-1, None], -1), ([1, 1], 1), ([1, 0], 0), ([1, None], 0)],
)
async def test_one_wrong_clock_does_not_move_wall_time_ahead(
    monkeypatch, peer_years, expected_years
):
    """Every time is in years from this node's clock. None: the voter does not answer."""

    async def send_call(client, member, *_):
        if (years := peer_years[int(member.name) - 1]) is None:
            raise UnavailableError("no answer")
        return time.time() + years * YEAR_SECONDS

    assert await measure_lead_years(monkeypatch, send_call) == expected_years


async def test_distant_voter_is_awaited_but_a_silent_one_is_not(monkeypatch):
    async def send_call(client, member, call, request, timeout_seconds):
        if member.name == "2":
            await asyncio.Event().wait()
        if timeout_seconds < 2:  # Four round trips of 500 ms.
            raise UnavailableError("no answer")
        return time.time() - YEAR_SECONDS

    assert await measure_lead_years(monkeypatch, send_call) == -1


@pytest.mark.parametrize(
    ("boot_id", "uptime_days", "wall_days", "expected_days"),
    [("a", 3, 3, 3), ("a", 0, 40, 0), ("a", 40, 0, 0), ("a", 3, -40, 0), ("b", 3, 3, 0)],
)
def test_start_counts_only_downtime_that_both_clocks_have_measured(
    monkeypatch, boot_id, uptime_days, wall_days, expected_days
):
    now = (ledger := Ledger()).now_seconds
    assert ledger.apply_record(ClockRecord(now, now, "a", 50.0))
    monkeypatch.setattr(clock, "read_boot_id", lambda: boot_id)
    monkeypatch.setattr(clock, "read_uptime", lambda: 50.0 + uptime_days * DAY_SECONDS)
    ledger_clock = clock.LedgerClock()
    ledger_clock.resume_from(ledger.metadata, now + wall_days * DAY_SECONDS)
    assert ledger_clock.get_time() == now + expected_days * DAY_SECONDS


async def start_monitor(ledger, peer_days=None):
    """The wall clock is 10 days after the last record. Return the monitor and its replica."""

    async def commit_record(record):
        return ledger.apply_record(record)

    async def measure_clocks():
        peer_seconds = replica.peer_days and ledger.now_seconds + replica.peer_days * DAY_SECONDS
        return ClockMeasurement(ledger.now_seconds + 10 * DAY_SECONDS, peer_seconds)

    ledger.upload_update()
    assert ledger.apply_record(ClaimRecord("second", None))
    replica = SimpleNamespace(node_name="first", state=ledger.state, clock=clock.LedgerClock())
    replica.commit_record, replica.peer_days = commit_record, peer_days
    monitor = ClockMonitor(replica, measure_clocks)
    await monitor.start_clock()
    await monitor.log_start()
    return monitor, replica


@pytest.mark.parametrize("format_version", [3, 4])
async def test_start_beside_a_running_voter_takes_its_time_and_logs_nothing(format_version):
    _, replica = await start_monitor(ledger := Ledger(format_version, is_cluster=True), 10)
    assert round((replica.clock.get_time() - ledger.now_seconds) / DAY_SECONDS) == 10
    assert isinstance(ledger.log[-1], ClaimRecord)


async def test_start_after_downtime_logs_it_and_moves_no_ledger_time():
    _, replica = await start_monitor(ledger := Ledger(is_cluster=True))
    assert round((replica.clock.get_time() - ledger.now_seconds) / DAY_SECONDS) == 0
    assert round(ledger.metadata.clock.periods[-1].downtime_seconds / DAY_SECONDS) == 10


async def test_voter_that_was_paused_logs_its_lag_in_format_3():
    monitor, replica = await start_monitor(ledger := Ledger(3, is_cluster=True), 1)
    replica.peer_days = 10
    await monitor.check_clocks()
    assert [round(lag.lag_seconds / DAY_SECONDS) for lag in ledger.metadata.clock_lags] == [9]


async def test_start_event_and_version_age_include_the_downtime():
    now = (ledger := Ledger()).now_seconds
    assert ledger.apply_record(ClockRecord(now, now, "earlier boot", 50.0))
    version_seconds = ledger.state.get_current_entry().time_seconds

    async def commit_record(record):
        return ledger.apply_record(record)

    async def measure_clocks():
        return ClockMeasurement(now + DAY_SECONDS)

    replica = SimpleNamespace(node_name="first", state=ledger.state, clock=clock.LedgerClock())
    replica.commit_record = commit_record
    await (monitor := ClockMonitor(replica, measure_clocks)).start_clock()
    start_seconds = replica.clock.get_time()  # The node logs its StartRecord here.
    await monitor.log_start()
    wall_seconds = ledger.metadata.clock.convert_to_wall_time(start_seconds)
    assert wall_seconds == pytest.approx(now + DAY_SECONDS, abs=600)
    age_seconds = compute_version_age(ledger.state, replica.clock.get_time())
    assert age_seconds == pytest.approx(now - version_seconds + DAY_SECONDS, abs=600)
