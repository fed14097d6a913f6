"""Ages for erasure and months for the data cap, from readings of a wall clock that may be wrong."""

import random
from datetime import UTC, datetime

import msgspec
import pytest

from fedpace.ledger import records
from fedpace.ledger.check_in import compute_cap_wait
from fedpace.ledger.clock import ClockHistory
from fedpace.ledger.data_usage import get_month, get_monthly_bytes
from fedpace.ledger.machine import get_rules, is_expired
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import RetentionSettings, Settings
from fedpace.ledger.snapshot import are_states_equal, decode_snapshot, encode_snapshot
from fedpace.monitoring.problems import find_clock_problems
from tests.support.core import MEAN_POLICY, MemoryCoordinator

DAY_SECONDS = 86400
START_SECONDS = datetime(2028, 3, 10, tzinfo=UTC).timestamp()


class Ledger(MemoryCoordinator):
    """A ledger with a data cap, whose wall clock is `offset_days` ahead of ledger time."""

    def __init__(self, format_version=records.FORMAT_VERSION, *, is_cluster=False):
        scheduling = SchedulingSettings(monthly_data_cap_bytes=10**7)
        settings = Settings(policy=MEAN_POLICY, scheduling=scheduling)
        super().__init__(settings, format_version=format_version)
        self.metadata, self.now_seconds = self.state.metadata, START_SECONDS
        self.offset_days, self.boot_count = 0, 0
        if not is_cluster:
            self.apply_record(records.MemberRecord(0, "second", None))
        self.advance_time(0)

    def get_time(self):
        return self.now_seconds

    def advance_time(self, days, *, follows_downtime=False):
        self.now_seconds += days * DAY_SECONDS + 1
        wall_seconds = self.now_seconds + self.offset_days * DAY_SECONDS
        reading = records.ClockRecord(
            self.now_seconds, wall_seconds, str(self.boot_count), 0.0, follows_downtime
        )
        for record in get_rules(self.metadata).build_clock_records(self.metadata, reading):
            assert self.apply_record(record)
        self.now_seconds = max(self.now_seconds, self.metadata.time_seconds) + 1

    def step_clock(self, days):
        self.offset_days += days
        self.advance_time(0)

    def reboot(self, wall_days):
        self.offset_days, self.boot_count = self.offset_days + wall_days, self.boot_count + 1
        self.advance_time(0, follows_downtime=True)

    def upload_update(self, device_id="meter"):
        """Return the update's ledger time."""
        assert self.apply_record(self.prepare_segment([(device_id, self.metadata.version, 1.0)]))
        assert self.apply_record(self.prepare_publication())
        return self.now_seconds

    def set_erasure_days(self, *values):
        for days in values:
            retention = RetentionSettings(erase_after_days=days)
            settings = msgspec.structs.replace(self.metadata.settings, retention=retention)
            assert self.apply_record(records.SettingsRecord(self.metadata.control_epoch, settings))

    def raise_format(self):
        epoch, settings = self.metadata.control_epoch, self.metadata.settings
        assert self.apply_record(records.UpgradeRecord(epoch, settings, format_version=4))
        self.advance_time(0)

    def list_expired(self, *times):
        return [is_expired(self.metadata, item) for item in times]

    def count_monthly_jobs(self):
        month = get_month(self.metadata.clock, self.now_seconds)
        # A job sends three requests of 1,700 bytes, which round up to 5 KiB with the update.
        return get_monthly_bytes(self.state.devices.get_rows(), month)[0][0] // (5 * 1024)

    def get_capped_kibibytes(self):
        month = get_month(self.metadata.clock, self.now_seconds)
        return sum(self.state.find_device("meter").get_usage(month))

    def is_training_allowed(self, download_bytes=1):
        sizes = {"upload_bytes": 1, "download_bytes": download_bytes}
        return not compute_cap_wait(self.metadata, None, self.now_seconds, **sizes)

    def list_problem_codes(self):
        return [problem.code for problem in find_clock_problems(self.state, self.now_seconds)]


@pytest.mark.parametrize("change", [Ledger.step_clock, Ledger.reboot])
def test_clock_that_is_ahead_adds_no_age_and_leaves_no_trace(change):
    early_time = (ledger := Ledger()).upload_update()
    ledger.set_erasure_days(29)
    change(ledger, 400)
    ledger.advance_time(1)
    late_time = ledger.upload_update()
    change(ledger, -400)
    assert ledger.metadata.clock.convert_to_wall_time(late_time) == pytest.approx(late_time, abs=1)
    for days, expected in [(27.9, [False, False]), (0.2, [True, False]), (1, [True, True])]:
        ledger.advance_time(days)
        assert ledger.list_expired(early_time, late_time) == expected


def test_ledger_time_that_is_too_fast_adds_no_age():
    upload_time = (ledger := Ledger()).upload_update()
    ledger.set_erasure_days(29)
    ledger.offset_days = -40
    ledger.advance_time(40)
    assert ledger.list_expired(upload_time) == [False]
    ledger.advance_time(29.1)
    assert ledger.list_expired(upload_time) == [True]


def test_confirmation_ages_only_the_data_from_before_the_downtime():
    early_time = (ledger := Ledger()).upload_update()
    ledger.set_erasure_days(7)
    ledger.reboot(10)
    late_time = ledger.upload_update()
    ledger.advance_time(1)
    assert ledger.list_expired(early_time, late_time) == [False, False]
    ledger.set_erasure_days(0, 7)
    ledger.reboot(10)
    assert ledger.list_expired(early_time, late_time) == [True, False]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_correction_of_a_clock_that_was_behind_is_no_downtime(is_restarted):
    ledger = Ledger()
    ledger.reboot(-10 * is_restarted)  # Without a battery, a machine can boot with any past time.
    upload_time = ledger.upload_update()
    (ledger.reboot if is_restarted else ledger.step_clock)(10)
    ledger.set_erasure_days(7, 0, 7)
    assert ledger.list_expired(upload_time) == [False]


@pytest.mark.parametrize("is_cluster", [False, True])
def test_data_from_a_gap_between_readings_counts_from_its_end_in_a_cluster(is_cluster):
    """Two voters were paused for 10 days, and commit an upload before they hear from the third."""
    early_time = (ledger := Ledger(is_cluster=is_cluster)).upload_update()
    ledger.advance_time(0.001)
    backdated_time = ledger.upload_update()
    ledger.set_erasure_days(7)
    ledger.advance_time(10)
    assert ledger.list_expired(early_time, backdated_time) == [True, not is_cluster]


def test_delayed_and_earlier_formats_records_are_ignored():
    ledger, now = Ledger(), START_SECONDS
    ledger.set_erasure_days(7)
    ledger.advance_time(1)
    for record in (
        records.ClockRecord(now + 5, 0.0),
        records.ErasureClockRecord(2 * now),
        records.ClockJumpRecord(now, 2 * now),
        records.ClockLagRecord(2 * now, 1.0, 2 * now),
    ):
        assert not ledger.apply_record(record)
    assert ledger.metadata.get_latest_time() <= ledger.now_seconds


@pytest.mark.parametrize("seed", range(5))
def test_no_sequence_of_wrong_clocks_and_downtime_erases_early(seed):
    """There are more changes than the history holds, so it also merges entries."""
    generator, ledger, true_days, write_days = random.Random(seed), Ledger(), 0.0, {}
    ledger.set_erasure_days(30)
    for _ in range(400):
        write_days[ledger.now_seconds] = true_days
        ledger.advance_time(days := generator.uniform(0, 2))
        downtime_days = generator.choice([0, generator.uniform(0, 20)])
        error_days = generator.choice([-1, 1]) * generator.choice([0.01, 1, 400])
        (ledger.reboot if downtime_days else ledger.step_clock)(downtime_days + error_days)
        true_days += days + downtime_days + 4 / DAY_SECONDS
        recent = [key for key, value in write_days.items() if true_days - value < 30]
        assert not any(ledger.list_expired(*recent))
    assert len(ledger.metadata.clock.periods) == 256
    ledger.advance_time(30.1)
    assert all(ledger.list_expired(*list(write_days)[-250:]))


def test_month_follows_the_utc_calendar():
    start, end = (datetime(2028, month, 1, tzinfo=UTC).timestamp() for month in (2, 3))
    for time_seconds in (start, end - 0.5):
        assert get_month(ClockHistory(), time_seconds) == (start, end, start, False)


@pytest.mark.parametrize("change", [Ledger.step_clock, Ledger.reboot])
def test_month_changes_an_hour_after_a_pause_or_downtime(change):
    """A clock that is wrong for that hour logs the same records."""
    (ledger := Ledger()).upload_update()
    change(ledger, 40)
    ledger.upload_update()
    assert (ledger.is_training_allowed(), ledger.count_monthly_jobs()) == (False, 2)
    assert ledger.list_problem_codes() == ["clock_mismatch"]
    ledger.advance_time(1 / 24)
    assert (ledger.is_training_allowed(), ledger.count_monthly_jobs()) == (True, 0)
    assert ledger.list_problem_codes() == []


def test_clock_that_stays_in_a_later_month_resets_no_usage():
    (ledger := Ledger()).upload_update()
    ledger.reboot(40)
    ledger.advance_time(2 / 24)
    ledger.upload_update()
    ledger.step_clock(-40)
    assert ledger.count_monthly_jobs() == 2


@pytest.mark.parametrize(
    ("error_days", "interval_days"),
    [(40, [0.1, 0.1]), (50, [0.1, 3]), (5, [16, 2, 1])],
    ids=["later_month", "two_later_months", "early_end_of_the_month"],
)
def test_correction_restores_the_usage_for_the_cap_until_the_true_month_ends(
    error_days, interval_days
):
    (ledger := Ledger()).upload_update()
    job_kibibytes = ledger.get_capped_kibibytes()
    ledger.step_clock(error_days)
    for days in interval_days:
        ledger.advance_time(days)
        ledger.upload_update()
    ledger.step_clock(-error_days)
    ledger.upload_update()
    job_count = len(interval_days) + 2
    assert ledger.count_monthly_jobs() == job_count
    assert ledger.get_capped_kibibytes() == job_count * job_kibibytes
    ledger.advance_time(22.1 - sum(interval_days))
    ledger.upload_update()
    assert (ledger.count_monthly_jobs(), ledger.get_capped_kibibytes()) == (1, job_kibibytes)


def test_clock_that_returns_briefly_to_the_previous_month_adds_no_usage():
    (ledger := Ledger()).upload_update()
    ledger.advance_time(23)
    ledger.upload_update()
    ledger.step_clock(-5)
    ledger.upload_update()
    ledger.step_clock(5)
    assert ledger.count_monthly_jobs() == 2


def test_skipped_days_of_a_month_accrue_no_allowance():
    """On April 19 it would be 70% of the counted 6 MB. A month begins with 25%."""
    (ledger := Ledger()).reboot(40)
    ledger.advance_time(2 / 24)
    sizes = [1_300_000, 1_500_000]
    assert [ledger.is_training_allowed(size) for size in sizes] == [True, False]
    ledger.advance_time(1)
    assert [ledger.is_training_allowed(size) for size in sizes] == [True, True]


def test_wrong_clock_and_real_downtime_give_the_same_state():
    """The true month is March in the first history, and April in the second."""
    snapshots = []
    for downtime_days, error_days in [(0, 40), (40, 0)]:
        (ledger := Ledger()).upload_update()
        ledger.reboot(downtime_days + error_days)
        ledger.advance_time(2 / 24)
        snapshots.append(encode_snapshot(ledger.state))
    assert snapshots[0] == snapshots[1]
    assert (ledger.is_training_allowed(), ledger.count_monthly_jobs()) == (True, 0)


@pytest.mark.timeout(30)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it logs the same as real downtime")
def test_clock_that_stays_in_a_later_month_starts_no_allowance():
    (ledger := Ledger()).upload_update()
    ledger.reboot(40)
    ledger.advance_time(2 / 24)
    assert ledger.count_monthly_jobs() == 1


@pytest.mark.parametrize("format_version", [2, 3])
def test_released_format_stores_no_earlier_usage(format_version):
    (ledger := Ledger(format_version)).upload_update()
    ledger.advance_time(23)
    ledger.upload_update()
    parts = encode_snapshot(ledger.state)
    assert len(parts[-1]) == 56
    assert are_states_equal(decode_snapshot(b"".join(parts)), ledger.state)


@pytest.mark.parametrize(
    ("error_days", "duration_days", "is_uploading"),
    [(40, 0.01, True), (40, 2, False), (-9.5, 0.1, True), (-21000, 2, True), (5, 2, True)],
)
def test_wrong_clock_resets_no_usage(error_days, duration_days, is_uploading):
    (ledger := Ledger()).upload_update()
    ledger.reboot(error_days)
    ledger.advance_time(duration_days)
    ledger.upload_update("meter" if is_uploading else "other")
    ledger.step_clock(-error_days)
    assert (ledger.is_training_allowed(), ledger.count_monthly_jobs()) == (True, 1 + is_uploading)
    ledger.advance_time(21.99 - duration_days)
    assert ledger.count_monthly_jobs() == 1 + is_uploading
    ledger.advance_time(0.02)  # April begins on time.
    assert (ledger.is_training_allowed(), ledger.count_monthly_jobs()) == (True, 0)


def test_clock_that_is_ahead_after_every_boot_starts_no_month():
    (ledger := Ledger()).upload_update()
    for job_count in (2, 3, 4):
        ledger.advance_time(0.1)
        ledger.reboot(40)
        ledger.upload_update()
        ledger.step_clock(-40)
        assert (ledger.count_monthly_jobs(), ledger.list_problem_codes()) == (job_count, [])


def test_small_correction_after_a_boot_keeps_the_downtime():
    upload_time = (ledger := Ledger()).upload_update()
    ledger.reboot(10)
    ledger.step_clock(-1)
    ledger.set_erasure_days(9.1, 0, 9.1)
    assert ledger.list_expired(upload_time) == [False]
    ledger.set_erasure_days(8.9)
    assert ledger.list_expired(upload_time) == [True]


def test_downtime_within_a_month_revives_no_usage_of_the_previous_one():
    ledger = Ledger()
    ledger.advance_time(21)
    ledger.upload_update()
    ledger.advance_time(2)
    ledger.reboot(10)
    assert (ledger.count_monthly_jobs(), ledger.list_problem_codes()) == (0, [])


def test_step_of_the_clock_is_reported_for_an_hour():
    (ledger := Ledger()).step_clock(1)
    assert ledger.list_problem_codes() == ["clock_mismatch"]
    ledger.advance_time(1 / 24)
    assert ledger.list_problem_codes() == []


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_jump_in_format_3_is_no_age_until_it_is_confirmed(is_upgraded):
    early_time = (ledger := Ledger(3)).upload_update()
    ledger.set_erasure_days(7)
    ledger.reboot(10)
    ledger.offset_days, late_time = 0, ledger.upload_update()
    assert late_time > early_time + 10 * DAY_SECONDS
    if is_upgraded:
        ledger.raise_format()
    ledger.advance_time(0.1)
    assert ledger.list_expired(early_time, late_time) == [False, False]
    ledger.set_erasure_days(0, 7)
    ledger.advance_time(0.1)
    assert ledger.list_expired(early_time, late_time) == [True, False]


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_lag_in_format_3_dates_its_data_by_its_end(is_upgraded):
    early_time = (ledger := Ledger(3)).upload_update()
    ledger.advance_time(0)
    backdated_time = ledger.upload_update()
    ledger.now_seconds += (lag_seconds := 10 * DAY_SECONDS)
    reading = records.ClockRecord(ledger.now_seconds, ledger.now_seconds)
    for record in get_rules(ledger.metadata).build_lag_records(reading, early_time, lag_seconds):
        assert ledger.apply_record(record)
    if is_upgraded:
        ledger.raise_format()
    ledger.set_erasure_days(7)
    ledger.advance_time(0.1)
    assert ledger.list_expired(early_time, backdated_time) == [True, False]


def test_upgrade_keeps_a_skipped_outage_and_returns_to_the_true_month():
    upload_time = (ledger := Ledger(3)).upload_update()
    ledger.set_erasure_days(7)
    ledger.advance_time(0)
    ledger.advance_time(40)
    ledger.offset_days = -40
    ledger.raise_format()
    month = get_month(ledger.metadata.clock, ledger.now_seconds)
    assert round((month.end_seconds - ledger.now_seconds) / DAY_SECONDS) == 22
    ledger.offset_days = 0
    ledger.advance_time(5)
    assert ledger.list_expired(upload_time) == [False]


def count_jobs_after_a_lead(ledger, lead_days):
    """Upload once before and once while the clock is ahead, and then correct it."""
    ledger.upload_update()
    ledger.step_clock(lead_days)
    ledger.advance_time(0.1)
    ledger.upload_update()
    ledger.step_clock(-lead_days)
    return ledger.count_monthly_jobs()


@pytest.mark.parametrize(("days", "lead_days"), [(22, 40), (27, 26), (22, 400)])
@pytest.mark.parametrize(("format_version", "expected_count"), [(4, 3), (5, 2)])
def test_clock_that_returns_from_a_later_month_adds_no_usage_of_the_previous_one(
    days, lead_days, format_version, expected_count
):
    (ledger := Ledger(format_version)).upload_update()  # In March.
    ledger.advance_time(days)
    assert count_jobs_after_a_lead(ledger, lead_days) == expected_count


@pytest.mark.parametrize(("format_version", "expected_count"), [(4, 2), (5, 1)])
def test_first_job_of_a_month_while_the_clock_is_behind_adds_no_usage_of_the_previous_one(
    format_version, expected_count
):
    (ledger := Ledger(format_version)).advance_time(10)
    ledger.upload_update()  # On March 20.
    ledger.advance_time(15)
    ledger.step_clock(-10)
    ledger.upload_update()
    assert ledger.count_monthly_jobs() == 2  # It may be March, so it gets no new allowance.
    ledger.step_clock(10)
    ledger.advance_time(0.1)
    assert ledger.count_monthly_jobs() == expected_count


def test_clock_that_returns_from_two_later_months_loses_no_usage():
    (ledger := Ledger()).upload_update()
    for _ in range(2):
        ledger.step_clock(35)
        ledger.advance_time(0.1)
        ledger.upload_update()
    ledger.step_clock(-70)
    assert ledger.count_monthly_jobs() == 3


class UsageOverstatedError(Exception):
    """Distinguishes the expected failure from a failed assertion in the setup."""


@pytest.mark.timeout(60)
@pytest.mark.xfail(
    strict=True, raises=UsageOverstatedError, reason="a device's row has one sum of earlier months"
)
def test_clock_that_returns_to_a_month_that_began_with_a_step_counts_only_that_one():
    (ledger := Ledger()).upload_update()  # In March.
    ledger.reboot(22)
    ledger.advance_time(0.1)
    job_count = count_jobs_after_a_lead(ledger, 40)
    assert job_count >= 2
    if job_count > 2:
        raise UsageOverstatedError(f"job_count={job_count}, expected 2")


@pytest.mark.timeout(60)
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a device's row has one sum of earlier months"
)
def test_clock_that_was_ahead_for_weeks_before_a_further_step_loses_no_usage():
    (ledger := Ledger()).step_clock(5)
    for days in (29, 19):  # April 8 and 27, when the clock shows May.
        ledger.advance_time(days)
        ledger.upload_update()
    ledger.step_clock(40)
    ledger.advance_time(0.1)
    ledger.upload_update()
    ledger.step_clock(-45)
    assert ledger.count_monthly_jobs() == 3


class UsageUnderstatedError(Exception):
    """Distinguishes the expected failure from a failed assertion in the setup."""


@pytest.mark.timeout(60)
@pytest.mark.xfail(
    strict=True, raises=UsageUnderstatedError, reason="a month that a step begins starts with it"
)
def test_clock_that_stays_behind_across_the_end_of_a_month_loses_no_usage():
    (ledger := Ledger()).advance_time(20)
    ledger.step_clock(-3)
    ledger.advance_time(2.5)
    ledger.upload_update()  # On April 1, when the clock shows March 29.
    ledger.step_clock(3)
    ledger.advance_time(0.1)
    ledger.upload_update()
    job_count = ledger.count_monthly_jobs()
    assert job_count in (1, 2)
    if job_count < 2:
        raise UsageUnderstatedError(f"job_count={job_count}, expected 2")
