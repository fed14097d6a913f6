"""Outages, idle periods and bursts leave the pace, the job rate and the waits as they were."""

import numpy as np
import pytest

from fedpace.policy.admission import JobAdmission
from tests.policy.driver import PolicyDriver
from tests.policy.test_admission import request_waits

HOUR_SECONDS, DAY_SECONDS = 3600.0, 86400.0
INTERVAL_SECONDS, UPDATE_COUNT = 20.0, 16


class TimedFleet:
    """Publishes a version every INTERVAL_SECONDS, from updates that are 1 to 60 versions old."""

    def __init__(self):
        self._driver = PolicyDriver("fedpace-4", np.ones(4), max_staleness=5000)
        self._times, self._generator = [0.0], np.random.default_rng(0)

    def publish_versions(self, version_count, *, idle_seconds=0.0, late_count=0):
        """Return the paces. `idle_seconds` precede the first version."""
        paces = []
        for index in range(version_count):
            elapsed_seconds = INTERVAL_SECONDS + (0 if index else idle_seconds)
            staleness = self._generator.integers(1, 61, UPDATE_COUNT)
            staleness[:late_count] = 6 * HOUR_SECONDS / INTERVAL_SECONDS
            staleness = np.minimum(staleness, self._driver.version)
            base_times = np.array(self._times)[self._driver.version - staleness]
            self._times.append(self._times[-1] + elapsed_seconds)
            result = self._driver.apply_updates(
                self._generator.normal(0, 0.01, (UPDATE_COUNT, 4)),
                staleness,
                elapsed_seconds=elapsed_seconds,
                delay_seconds=self._times[-1] - base_times,
            )
            paces.append(result.pace)
        return paces


def assert_similar_paces(actual, expected):
    for pace, reference in zip(actual, expected, strict=True):
        assert pace.job_rate_per_second > 0.6 * reference.job_rate_per_second
        assert pace.minimum_interval_seconds < 1.4 * reference.minimum_interval_seconds


@pytest.mark.parametrize("idle_seconds", [HOUR_SECONDS, 3 * DAY_SECONDS])
@pytest.mark.parametrize("version_count", [0, 1, 100])
def test_idle_period_changes_neither_job_rate_nor_pace(version_count, idle_seconds):
    paces = []
    for seconds in (idle_seconds, 0.0):
        fleet = TimedFleet()
        fleet.publish_versions(version_count)
        paces.append(fleet.publish_versions(120, idle_seconds=seconds)[50:])
    assert_similar_paces(*paces)


def test_burst_of_late_updates_changes_neither_job_rate_nor_pace():
    fleet = TimedFleet()
    before = fleet.publish_versions(1100)[-1]
    paces = fleet.publish_versions(60, late_count=15) + fleet.publish_versions(20)
    assert_similar_paces(paces, [before] * len(paces))


def test_buffer_shrinks_again_once_the_devices_of_a_burst_have_left():
    driver = PolicyDriver("fedpace-4", np.ones(4), max_staleness=5000)
    generator = np.random.default_rng(0)

    def publish_versions(device_indexes, gap_seconds):
        for indexes in device_indexes.reshape(-1, UPDATE_COUNT):
            result = driver.apply_updates(
                generator.normal(0, 0.01, (UPDATE_COUNT, 4)),
                elapsed_seconds=INTERVAL_SECONDS,
                device_index=indexes,
                gap_seconds=gap_seconds,
            )
        return result.pace.buffer_size

    # 512 devices upload in turn, each in every 32nd version.
    usual_indexes, usual_seconds = np.tile(np.arange(512), 4), 32 * INTERVAL_SECONDS
    assert publish_versions(usual_indexes, usual_seconds) == 8
    assert publish_versions(np.arange(512, 4096), np.nan) == 32
    assert publish_versions(usual_indexes, usual_seconds) == 12


def test_late_updates_that_keep_arriving_set_the_pace():
    fleet = TimedFleet()
    before = fleet.publish_versions(1100)[-1]
    after = fleet.publish_versions(400, late_count=8)[-1]
    assert after.minimum_interval_seconds > 3 * before.minimum_interval_seconds


def test_hourly_radio_window_counts_as_delay():
    fleet = TimedFleet()
    fleet.publish_versions(100)
    for _ in range(6):
        pace = fleet.publish_versions(60, idle_seconds=HOUR_SECONDS)[-1]
    assert pace.deadline_seconds > HOUR_SECONDS / 2


def test_one_version_of_large_similar_updates_does_not_restart_the_job_rate():
    generator, job_rates = np.random.default_rng(0), []
    driver = PolicyDriver("fedpace-4", np.ones(64), max_staleness=5000)
    for version in range(2100):
        updates = generator.standard_normal((UPDATE_COUNT, 64))
        updates[:2] += 30 * (version == 2000)
        updates += version >= 2050  # The data drifts.
        result = driver.apply_updates(0.01 * updates, min(version, 10), elapsed_seconds=10.0)
        job_rates.append(result.pace.job_rate_per_second)
    assert max(job_rates[2000:2050]) < 1.1 * job_rates[1999]
    assert job_rates[2060] > 10 * job_rates[1999]


def test_waits_reach_hours_only_after_hours_of_a_low_job_rate():
    admission = JobAdmission()
    request_waits(admission, np.arange(0, 1000, 0.3))
    times = DAY_SECONDS + np.arange(0, 8 * HOUR_SECONDS, 0.3)
    waits = request_waits(admission, times, job_rate=0.05)
    assert waits[times < DAY_SECONDS + HOUR_SECONDS / 2].max() < 1.2 * HOUR_SECONDS
    assert waits[-100:].mean() > 3 * HOUR_SECONDS


def test_outages_that_are_hours_apart_are_no_radio_window():
    paces = []
    for seconds in (HOUR_SECONDS, 0.0):
        fleet = TimedFleet()
        fleet.publish_versions(100)
        for _ in range(2):
            fleet.publish_versions(int(5 * HOUR_SECONDS / INTERVAL_SECONDS), idle_seconds=seconds)
        paces.append(fleet.publish_versions(120, idle_seconds=seconds))
    assert_similar_paces(*paces)
