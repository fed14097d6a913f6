"""Starts with a wall clock that is ahead, through downtime or by mistake."""

import asyncio
import time
from types import SimpleNamespace

import msgspec
import pytest

from fedpace.ledger import clock_jumps, records
from fedpace.ledger.check_in import compute_cap_wait
from fedpace.ledger.data_usage import get_month
from fedpace.ledger.erasure_clock import sum_periods
from fedpace.ledger.machine import is_erasable
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import RetentionSettings
from fedpace.monitoring.problems import find_clock_problems
from fedpace.server.replica import timekeeper, version_observer
from tests.support.waiting import wait_until_async

DAY_SECONDS = 86400
_UNMEASURED_PAUSE = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a pause that the kernel does not measure has the inputs of a wrong step of the clock",
)


class Machine:
    """An embedded node's wall clock and boot clock."""

    def __init__(self, cluster, path):
        self.cluster, self.path = cluster, path
        self.offset_days, self.boot_id, self.uptime_days = 0, "first", 0
        self.task = None

    async def measure_wall_time(self):
        return time.time() + self.offset_days * DAY_SECONDS

    async def restart_node(self, offset_days, *, boot_id=None):
        await self.stop_timekeeper()
        await self.cluster.stop_node("node1")
        self.offset_days, self.boot_id = offset_days, boot_id or self.boot_id
        await self.cluster.start_node("node1")
        keeper = timekeeper.Timekeeper(
            self.cluster.get_replica(), self.path, self.measure_wall_time
        )
        await keeper.start_clock()
        self.task = asyncio.create_task(keeper.run())

    async def stop_timekeeper(self):
        if self.task is not None:
            self.task.cancel()
            await asyncio.wait([self.task])

    def get_time(self):
        return self.cluster.get_replica().clock.get_time()

    def get_lead_days(self):
        return round((self.get_time() - time.time()) / DAY_SECONDS, 2)

    def list_problem_codes(self):
        lag_seconds = self.cluster.get_replica().clock.lag_seconds
        return [problem.code for problem in find_clock_problems(lag_seconds)]

    async def upload_update(self):
        """Return the update's ledger time."""
        record, now = await self.cluster.write_segment(), self.get_time()
        assert await self.cluster.commit_record(msgspec.structs.replace(record, time_seconds=now))
        return now

    async def check_expiry(self, time_seconds):
        await self.cluster.commit_record(records.ErasureClockRecord(self.get_time()))
        metadata = msgspec.structs.replace(self.cluster.metadata, erased_sequence=-1)
        return is_erasable(metadata, records.EraseRecord(0, 0, time_seconds))

    async def set_erasure_days(self, *values):
        for days in values:
            await self.cluster.set_retention(RetentionSettings(erase_after_days=days))


@pytest.fixture
async def machine(start_maintained, tmp_path, monkeypatch):
    machine = Machine(await start_maintained(1), tmp_path / "clock.json")

    def read_boot_clock():
        return machine.boot_id, time.monotonic() + machine.uptime_days * DAY_SECONDS

    monkeypatch.setattr(timekeeper, "_read_boot_clock", read_boot_clock)
    monkeypatch.setattr(timekeeper, "_POLL_SECONDS", 0.02)
    await machine.restart_node(0)
    yield machine
    await machine.stop_timekeeper()


@pytest.mark.parametrize(("boot_id", "days"), [("first", 0.01), ("second", 40), ("", 40)])
async def test_wrong_start_does_not_move_ledger_time(machine, boot_id, days):
    await machine.restart_node(days, boot_id=boot_id)
    await machine.upload_update()
    assert machine.get_lead_days() == 0
    assert machine.list_problem_codes() == ["clock_mismatch"] * (days > 1)
    machine.offset_days = 0
    await wait_until_async(lambda: not machine.list_problem_codes())
    await machine.restart_node(0)
    assert machine.get_lead_days() == 0


async def test_downtime_within_one_boot_counts_at_once(machine):
    upload_time = await machine.upload_update()
    machine.uptime_days = 40
    await machine.restart_node(40)
    assert (machine.get_lead_days(), machine.list_problem_codes()) == (40, [])
    await machine.set_erasure_days(29)
    assert await machine.check_expiry(upload_time)


async def test_jump_of_the_wall_clock_does_not_move_a_running_node(machine, monkeypatch):
    monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    machine.offset_days = 40
    await wait_for_check(machine)
    assert machine.get_lead_days() == 0


@pytest.mark.parametrize("initial_days", [0, 4])
async def test_lasting_lead_is_followed_but_adds_no_age_until_confirmed(
    machine, monkeypatch, initial_days
):
    await machine.set_erasure_days(initial_days)
    early_time = await machine.upload_update()
    monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    for days in (2, 4, 6, 8, 10):
        await machine.restart_node(days, boot_id=str(days))
        await wait_until_async(lambda days=days: machine.get_lead_days() == days)
    await machine.set_erasure_days(0.01)
    assert not await machine.check_expiry(early_time)
    await machine.set_erasure_days(0, 9.9)
    assert await machine.check_expiry(early_time)


async def test_confirmed_downtime_does_not_age_what_was_written_after_it(machine, monkeypatch):
    await machine.set_erasure_days(29)
    early_time = await machine.upload_update()
    await machine.restart_node(40, boot_id="second")
    late_time = await machine.upload_update()
    await machine.restart_node(40)
    monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    await wait_until_async(lambda: machine.get_lead_days() == 40)
    await machine.set_erasure_days(0, 29)
    assert await machine.check_expiry(early_time)
    assert not await machine.check_expiry(late_time)


async def test_start_without_a_saved_time_adds_no_age(machine):
    upload_time = await machine.upload_update()
    await machine.stop_timekeeper()
    machine.path = machine.path.with_name("missing.json")
    await machine.restart_node(40)
    await machine.set_erasure_days(29)
    assert machine.get_lead_days() == 40
    assert not await machine.check_expiry(upload_time)


@pytest.mark.parametrize(("name", "change"), [("time_seconds", 2e9), ("uptime_seconds", -1e6)])
async def test_damaged_saved_time_is_ignored(machine, name, change):
    await machine.upload_update()
    await machine.stop_timekeeper()
    reading = msgspec.json.decode(machine.path.read_bytes())
    machine.path = machine.path.with_name("damaged.json")
    machine.path.write_bytes(msgspec.json.encode(reading | {name: reading[name] + change}))
    await machine.restart_node(0)
    assert machine.get_lead_days() == 0


@pytest.mark.parametrize("is_corrected", [False, True])
async def test_damaged_saved_time_does_not_skip_the_probation(machine, monkeypatch, is_corrected):
    await machine.set_erasure_days(7)
    await machine.upload_update()
    machine.path = machine.path.with_name("damaged.json")
    machine.path.write_bytes(b"{")
    await machine.restart_node(40)
    upload_time = await machine.upload_update()
    assert (machine.get_lead_days(), machine.list_problem_codes()) == (0, ["clock_mismatch"])
    if is_corrected:
        machine.offset_days = 0
    else:
        monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    await wait_until_async(lambda: not machine.list_problem_codes())
    assert machine.get_lead_days() == machine.offset_days
    assert not await machine.check_expiry(upload_time)


async def test_second_outage_before_the_jump_is_age_once_confirmed(machine, monkeypatch):
    await machine.set_erasure_days(2)
    await machine.restart_node(0.02, boot_id="second")
    between_time = await machine.upload_update()
    await machine.restart_node(10, boot_id="third")
    late_time = await machine.upload_update()
    monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    await wait_until_async(lambda: machine.get_lead_days() == 10)
    await machine.set_erasure_days(0, 2)
    assert [await machine.check_expiry(item) for item in (between_time, late_time)] == [True, False]


async def test_new_disk_before_the_jump_does_not_age_new_data(machine, monkeypatch):
    await machine.set_erasure_days(7)
    await machine.restart_node(10, boot_id="second")
    late_time = await machine.upload_update()
    await machine.upload_update()
    machine.path = machine.path.with_name("missing.json")
    await machine.restart_node(10)
    monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    await wait_until_async(lambda: machine.get_lead_days() == 10)
    await machine.set_erasure_days(0, 7)
    assert not await machine.check_expiry(late_time)


async def test_corrected_clock_does_not_delay_erasure(machine):
    await machine.restart_node(40, boot_id="second")
    upload_time = await machine.upload_update()
    machine.offset_days = 0
    await wait_until_async(
        lambda: not clock_jumps.has_open_lag(machine.cluster.metadata.clock_lags)
    )
    machine.uptime_days = 30
    await machine.restart_node(30)
    await machine.set_erasure_days(29)
    assert await machine.check_expiry(upload_time)


async def test_start_with_the_clock_behind_does_not_backdate_new_data(machine):
    await machine.upload_update()
    machine.uptime_days = 10
    await machine.restart_node(10)
    await machine.restart_node(-40, boot_id="second")
    assert (machine.get_lead_days(), machine.list_problem_codes()) == (10, ["clock_mismatch"])


async def test_clock_that_is_set_after_the_start_does_not_age_new_data(machine, monkeypatch):
    """The machine has no battery, and boots with the time of its last shutdown."""
    machine.offset_days = 10
    late_time = await machine.upload_update()
    await wait_until_async(lambda: machine.cluster.metadata.clock_lags)
    monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    await machine.restart_node(10)
    await wait_until_async(lambda: machine.get_lead_days() == 10)
    await machine.set_erasure_days(7, 0, 7)
    assert not await machine.check_expiry(late_time)


async def test_lag_that_ledger_time_never_follows_does_not_delay_erasure(machine):
    machine.offset_days = 10
    await wait_until_async(lambda: machine.cluster.metadata.clock_lags)
    upload_time = await machine.upload_update()
    machine.cluster.get_replica().clock.advance_to(upload_time + 2 * DAY_SECONDS)
    await machine.set_erasure_days(1)
    assert await machine.check_expiry(upload_time)


async def start_ahead_at_format_2(machine):
    await machine.stop_timekeeper()
    replica, machine.offset_days, machine.boot_id = machine.cluster.get_replica(), 10, "second"
    replica.state.metadata.format_version = 2
    await timekeeper.Timekeeper(replica, machine.path, machine.measure_wall_time).start_clock()


async def test_format_that_cannot_log_a_lag_follows_the_wall_clock(machine):
    await start_ahead_at_format_2(machine)
    assert machine.get_lead_days() == 10


async def test_import_with_the_clock_ahead_adds_no_age(machine):
    upload_time, cluster = await machine.upload_update(), machine.cluster
    members = list(cluster.metadata.members.values())
    record = records.RestoreRecord(time.time() + 40 * DAY_SECONDS, members, 1000)
    assert await cluster.commit_record(record)
    await machine.set_erasure_days(29)
    assert not await machine.check_expiry(upload_time)


async def test_capped_device_waits_while_a_jump_to_another_month_is_pending(machine, monkeypatch):
    def compute_wait(delay_seconds=0.0):
        metadata, now_seconds = machine.cluster.metadata, machine.get_time() + delay_seconds
        return compute_cap_wait(metadata, None, now_seconds, upload_bytes=1, download_bytes=1)

    await machine.cluster.change_settings(
        scheduling=SchedulingSettings(monthly_data_cap_bytes=10**7)
    )
    machine.offset_days = 40  # A running node does not follow this step.
    await wait_until_async(lambda: machine.cluster.metadata.clock_lags)
    assert compute_wait() == 0
    await machine.restart_node(40, boot_id="second")
    assert compute_wait() > 0 == compute_wait(7200.0)
    monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    await wait_until_async(lambda: compute_wait() == 0)


async def wait_for_check(machine):
    """Return after a check of the clock that began after this call."""
    for _ in range(2):
        machine.path.unlink()
        await wait_until_async(machine.path.exists)


@pytest.mark.parametrize("is_measured", [True, pytest.param(False, marks=_UNMEASURED_PAUSE)])
async def test_data_cap_uses_the_current_month_after_a_suspension(
    machine, monkeypatch, is_measured
):
    monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    machine.offset_days, machine.uptime_days = 40, 40 * is_measured
    await wait_for_check(machine)
    assert get_month(machine.get_time()).start_seconds > time.time()
    assert machine.get_lead_days() == 40


@pytest.mark.parametrize(("wall_days", "lead_days"), [(0, 0), (5, 0), (10, 10), (40, 0)])
async def test_suspension_ages_only_earlier_data_and_needs_both_clocks(
    machine, wall_days, lead_days
):
    early_time = await machine.upload_update()
    await wait_for_check(machine)
    machine.offset_days, machine.uptime_days = wall_days, 10
    late_time = machine.get_time()  # Of an upload before the next check.
    await wait_for_check(machine)
    assert machine.get_lead_days() == lead_days
    machine.offset_days = 10
    await wait_for_check(machine)
    await machine.set_erasure_days(1)
    assert [await machine.check_expiry(item) for item in (early_time, late_time)] == [True, False]


def test_merging_old_entries_never_adds_age():
    jumps, lags, starts = [], [], range(0, 1000, 10)
    for start in starts:
        clock_jumps.add_jump(jumps, (start, start + 4))
        clock_jumps.add_lag(lags, clock_jumps.ClockLag(start, 5 + start % 3, start + 9))
    assert len(jumps) == len(lags) == 64
    for start in starts:
        assert sum_periods(jumps, start) >= (1000 - start) * 0.4
        assert clock_jumps.compute_write_time(lags, start + 1, 1000) >= start + 6 + start % 3


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="ledger time never decreases, so it keeps a lead that lasted for the whole probation",
)
async def test_ledger_time_returns_to_a_clock_that_is_corrected_late(machine, monkeypatch):
    monkeypatch.setattr(timekeeper, "PROBATION_SECONDS", 0.0)
    await machine.upload_update()
    await machine.restart_node(40, boot_id="second")
    await wait_until_async(lambda: machine.get_lead_days() == 40)
    await machine.restart_node(0)
    assert machine.get_lead_days() == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 2 cannot log a jump")
async def test_wrong_start_before_format_3_adds_no_age(machine):
    upload_time = await machine.upload_update()
    await start_ahead_at_format_2(machine)
    await machine.set_erasure_days(7)
    assert not await machine.check_expiry(upload_time)


async def publish_version(cluster, time_seconds):
    await cluster.upload_update()
    record = await cluster.write_publication()
    entry = msgspec.structs.replace(record.entry, time_seconds=time_seconds)
    assert await cluster.commit_record(msgspec.structs.replace(record, entry=entry))


@pytest.mark.parametrize("is_backdated", [False, True])
async def test_lag_of_a_suspended_voter_applies_only_to_backdated_versions(
    machine, monkeypatch, is_backdated
):
    """This voter keeps running for a day, while another is suspended."""
    await machine.stop_timekeeper()
    monkeypatch.setattr(timekeeper, "_SKEW_SECONDS", 300.0)  # The test may run slowly.
    cluster, start_time = machine.cluster, machine.get_time()
    await publish_version(cluster, start_time + 1)
    machine.offset_days = machine.uptime_days = 1
    later_clock = SimpleNamespace(monotonic=lambda: time.monotonic() + DAY_SECONDS)
    monkeypatch.setattr(version_observer, "time", later_clock)
    if is_backdated:
        await publish_version(cluster, start_time + 2)
    wall_time = await machine.measure_wall_time()
    await cluster.commit_record(records.ClockLagRecord(start_time, DAY_SECONDS, wall_time))
    replica = cluster.get_replica()
    await timekeeper.Timekeeper(replica, machine.path, machine.measure_wall_time).start_clock()
    await machine.set_erasure_days(0.5)
    version_time = replica.state.get_current_entry().time_seconds
    assert await machine.check_expiry(version_time) != is_backdated
    assert not await machine.check_expiry(version_time + 1)  # A step that is still in progress.


async def test_erasure_clock_advances_the_clock_of_a_resumed_voter(machine):
    await machine.set_erasure_days(30)
    await machine.cluster.commit_record(records.ErasureClockRecord(time.time() + DAY_SECONDS))
    assert machine.get_lead_days() == 1


async def test_lag_is_logged_without_waiting_for_the_next_poll(machine, monkeypatch):
    monkeypatch.setattr(timekeeper, "_POLL_SECONDS", 3600.0)
    monkeypatch.setattr(timekeeper, "_read_wall_offset", lambda: machine.offset_days * DAY_SECONDS)
    await machine.restart_node(0)
    machine.offset_days = 1
    await wait_until_async(lambda: machine.cluster.metadata.clock_lags)
