"""A sudden drop of the fleet's check-ins holds the served model until the census can judge it."""

from unittest.mock import patch

import numpy as np
import pytest

from benchmarks.policy.scale.cases import list_cases
from fedpace.ledger.records import PresenceRecord
from fedpace.serving.census.check_in_rate import record_check_ins
from fedpace.serving.census.state import CheckInRate
from fedpace.serving.hold import get_hold
from fedpace.simulation.virtual import validators
from fedpace.simulation.virtual.engine import run_simulation
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    create_payload,
    get_admin_json,
)
from tests.support.validation import GateDriver, create_validators
from tests.support.waiting import wait_until

HOUR, TIMEOUT_SECONDS, RECORD_SECONDS = 3600, 900.0, 10


def list_drop_times(get_rate, duration_seconds=3 * HOUR, node_count=3):
    """Return the times of the nodes' records after which a drop is in force."""
    generator, rate, times = np.random.default_rng(0), CheckInRate(), []
    step_seconds = RECORD_SECONDS / node_count
    for seconds in np.arange(0, duration_seconds, step_seconds).tolist():
        count = int(generator.poisson(get_rate(seconds) * step_seconds))
        record_check_ins(rate, count, seconds, TIMEOUT_SECONDS)
        times += [seconds] if rate.drop else []
    return times


@pytest.mark.parametrize("node_count", [1, 3, 12])
def test_drop_starts_within_two_minutes_and_expires_after_half_an_hour(node_count):
    times = list_drop_times(lambda seconds: 7 if seconds > HOUR else 10, node_count=node_count)
    assert HOUR < times[0] < HOUR + 120
    assert times[-1] - times[0] == pytest.approx(2 * TIMEOUT_SECONDS, abs=30)


def test_drop_is_found_while_admission_lowers_the_rate():
    def get_rate(seconds):
        return np.interp(seconds, [3300, 4200], [110, 80]) * (0.7 if seconds > 4500 else 1)

    times = list_drop_times(get_rate)
    assert 4500 < times[0] < 4590 and times[-1] > 6200


def test_drop_ends_when_the_rate_recovers():
    times = list_drop_times(lambda seconds: 0 if HOUR < seconds < HOUR + 120 else 10)
    assert times[0] > HOUR and times[-1] < HOUR + 300


@pytest.mark.parametrize(
    "get_rate",
    [
        lambda seconds: 10,
        lambda seconds: 0.05,
        lambda seconds: 100 * 0.5 ** (seconds / HOUR),
        lambda seconds: 100 if seconds % 900 < 60 else 2,
        lambda seconds: 20 if seconds < 600 else 5,
        lambda seconds: np.interp(seconds, [3300, 4200], [110, 80]),
    ],
    ids=["constant", "sparse", "trend", "periodic", "admission_after_a_start", "admission_ramp"],
)
def test_ordinary_load_has_no_drop(get_rate):
    assert list_drop_times(get_rate) == []


def test_totals_of_a_future_clock_are_discarded():
    rate = CheckInRate()
    for seconds in (1e9, 0.0, 20.0):
        record_check_ins(rate, 1, seconds, TIMEOUT_SECONDS)
    assert rate.totals == [(0.0, 2), (20.0, 3)]


def run_minutes(driver, minute_count, check_in_count):
    for _ in range(minute_count):
        driver.publish_version()
        for _ in range(4):
            driver.run_fleet(15)
            assert driver.apply_record(PresenceRecord(driver.now_seconds, [], check_in_count))


@pytest.mark.parametrize("absence_timeout_seconds", [86400, 0])
def test_drop_holds_the_served_model_unless_absences_are_ignored(absence_timeout_seconds):
    driver = GateDriver(
        create_validators(2000),
        lambda _, version: 0.7**version,
        absence_timeout_seconds=absence_timeout_seconds,
    )
    run_minutes(driver, 40, 1000)
    run_minutes(driver, 1, 700)
    version = driver.metadata.inference_version
    run_minutes(driver, 25, 700)
    is_held = absence_timeout_seconds > 0
    assert (driver.metadata.inference_version == version) == is_held
    assert (get_hold(driver.metadata).cause == "check_in_drop") == is_held
    run_minutes(driver, 10, 700)
    assert driver.metadata.inference_version > version + 25


def test_region_without_a_cohort_is_not_forgotten_an_hour_after_a_cold_start():
    """The outage starts after one hour, and the census notices it about 20 minutes later."""
    (case,) = list_cases("scale", "appliance-outage")
    scenario = case.create_scenario(1, "validation_share=1", f"duration_seconds={1.25 * HOUR}")
    with patch.object(validators, "format_cohort_name", return_value=""):
        losses = run_simulation(scenario, evaluate_training=False).get_losses()
    assert losses[-1] < 0.5 * losses[0]
    assert (losses / np.minimum.accumulate(losses)).max() <= 1.05


def test_node_logs_the_count_of_its_check_ins(start_cluster):
    settings = [*IMMEDIATE_PUBLICATION, "validation.mode=required"]
    connection = start_cluster(settings=settings).connection
    device = RawDevice(connection)
    device.publish_update(create_payload())
    for _ in range(20):
        device.check_in()

    def get_total_count():
        return get_admin_json(connection, "metadata")["census"]["check_in_rate"]["total_count"]

    wait_until(lambda: get_total_count() >= 20)
