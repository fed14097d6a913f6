"""A group's gains in earlier trials do not replace its reports on the current candidate."""

import math

import pytest

from fedpace.ledger.records import Evidence
from tests.support.validation import GateDriver, create_validators

COHORT = "cohort:industrial"


def start_after_gain(other_count, rare_loss, *, latency_seconds=2.0):
    """Version 1 is served and version 2 published. The cohort has `rare_loss` from version 2 on."""
    others = create_validators(other_count, latency_seconds=latency_seconds)
    rare = create_validators(3, "plant", cohort="industrial")
    driver = GateDriver(others + rare, lambda item, n: 0.5**n)
    driver.check_in(others[0])
    driver.publish_version()
    for validator in rare:
        driver.check_in(validator)
    driver.validators = others
    driver.run_fleet(3000, check_in_seconds=1)
    assert driver.served_versions == [0, 1]
    driver.get_loss = lambda item, n: rare_loss if n > 1 and item in rare else 0.5**n
    driver.publish_version()
    return driver, rare


@pytest.mark.parametrize(("rare_loss", "expected"), [(0.25, [0, 1, 2]), (1000, [0, 1])])
@pytest.mark.parametrize("other_count", [30, 600])  # A trial asks all but the cohort of the first.
def test_first_report_of_a_gaining_cohort_decides(other_count, rare_loss, expected):
    driver, rare = start_after_gain(other_count, rare_loss)
    driver.run_fleet(600, check_in_seconds=1)
    assert driver.served_versions == [0, 1]
    assert driver.check_in(rare[0])
    driver.run_fleet(10, check_in_seconds=1)
    assert driver.served_versions == expected
    driver.run_fleet(1800, check_in_seconds=1)
    assert (driver.served_versions, driver.gate.trial) == (expected, None)


def test_cohort_is_asked_while_the_random_sample_is_outstanding():
    driver, rare = start_after_gain(3000, 1000, latency_seconds=800)
    driver.run_fleet(400, check_in_seconds=1)
    assert driver.check_in(rare[0])
    driver.run_fleet(3000, check_in_seconds=1)
    assert (driver.served_versions, driver.gate.decisions[-1].group) == ([0, 1], COHORT)


def test_absent_cohort_delays_four_trials_and_is_awaited_again_after_its_return():
    driver, rare = start_after_gain(600, 1000)
    driver.run_fleet(4 * 1100, check_in_seconds=1, version_seconds=300)
    assert len(driver.served_versions) >= 2 + 4
    for _ in range(3):
        driver.publish_version()
        driver.run_fleet(120, check_in_seconds=1)
    assert driver.metadata.inference_version == driver.metadata.version
    driver.check_in(rare[0])
    driver.publish_version()
    driver.run_fleet(600, check_in_seconds=1)
    assert driver.gate.trial.awaited_cohorts == [COHORT]


@pytest.mark.parametrize(("rare_loss", "expected"), [(0.25, [0, 1, 2]), (1000, [0, 1])])
def test_confirmation_awaits_a_rare_cohort(rare_loss, expected):
    driver, rare = start_after_gain(600, rare_loss)
    driver.check_in(driver.validators[0])
    driver.gate.get_trial(Evidence.VALIDATION).is_confirmation = True
    driver.run_fleet(600, check_in_seconds=1)
    assert driver.served_versions == [0, 1]
    assert driver.check_in(rare[0])
    driver.run_fleet(1800, check_in_seconds=1)
    assert (driver.served_versions, driver.gate.trial) == (expected, None)


def test_slow_devices_that_have_gained_are_asked_about_the_next_version():
    slow = create_validators(100, "slow", latency_seconds=500)
    driver = GateDriver(create_validators(400) + slow, lambda _, version: 0.9**version)
    driver.check_in(slow[0])
    driver.run_fleet(3600, version_seconds=60)
    last_version = driver.metadata.version
    driver.get_loss = lambda item, n: 10 if n > last_version and item in slow else 0.9**n
    driver.run_fleet(3600, version_seconds=60)
    assert 0 < driver.metadata.inference_version <= last_version


def test_cohorts_that_never_report_hold_a_trial_for_two_timeouts():
    fleet = create_validators(3000)
    silent = [
        item
        for index in range(8)
        for item in create_validators(
            50, f"new{index}", cohort=f"new{index}", latency_seconds=math.inf
        )
    ]
    driver = GateDriver(fleet + silent, lambda _, version: 0.5**version)
    driver.run_trial(2.5 * 900, check_in_seconds=2)
    assert driver.served_versions == [0, 1]
