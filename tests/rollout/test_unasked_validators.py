"""The gate cannot ask a device that is in the canary channel, or excluded."""

import pytest

from fedpace.ledger import records
from fedpace.protocol.messages import Feature
from fedpace.serving.check_ins import should_ask_device
from fedpace.serving.requests import has_validators
from fedpace.serving.step_inputs import get_step_inputs
from tests.support.rollout import change_channels, change_settings, publish_update, store_labels
from tests.support.stages import NORTH, SOUTH, apply_due_record, build_report, create_fleet
from tests.support.validation import GateDriver, create_validators

TIMEOUT_SECONDS = 40_000


def announce_validator(coordinator, device_id):
    """Return whether the device's check-in was logged."""
    state, now_seconds = coordinator.state, coordinator.get_time()
    return should_ask_device(
        state, device_id, "", {Feature.VALIDATION}, now_seconds
    ) and coordinator.apply_record(records.ValidationRequestRecord(now_seconds, device_id, ""))


def create_driver(*assignments):
    """The gate has accepted a version, which waits. Every later one is three times worse."""
    validators = create_validators(8, "lab")
    driver = GateDriver(validators, lambda _, version: (1.0, 0.5, 3.0)[min(version, 2)])
    store_labels(driver.coordinator, {item.device_id: ("ring=lab",) for item in validators})
    store_labels(driver.coordinator, {"old meter": ("firmware=2.1",)})
    change_settings(driver.coordinator, "rollout.promotion=manual", *assignments)
    assert driver.run_trial(1200).reason == "accepted"
    return driver


def publish_until(driver, end_seconds):
    while driver.now_seconds < end_seconds:
        driver.now_seconds += 1000
        driver.publish_version()


def test_validators_in_the_canary_do_not_time_out():
    driver = create_driver(f"validation.validator_timeout_seconds={TIMEOUT_SECONDS}")
    change_channels(driver.coordinator, "promote", stage="ring=lab")
    publish_until(driver, 3 * TIMEOUT_SECONDS)
    assert has_validators(driver.metadata)
    assert driver.metadata.channels.accepted is None
    change_channels(driver.coordinator, "promote", stage="")
    publish_until(driver, 3.4 * TIMEOUT_SECONDS)
    assert driver.metadata.channels.accepted is None
    publish_until(driver, 4.1 * TIMEOUT_SECONDS)
    assert not has_validators(driver.metadata)


def test_canary_device_announces_validation_and_is_not_asked():
    coordinator = create_fleet()
    change_channels(coordinator, "promote", stage="region=north")
    assert announce_validator(coordinator, NORTH[0])
    assert not announce_validator(coordinator, NORTH[1])
    publish_update(coordinator)
    assert coordinator.state.metadata.channels.accepted is None
    # Another node, which had not seen the first record, logs one too.
    coordinator.apply_record(records.ValidationRequestRecord(coordinator.get_time(), NORTH[1], ""))
    assert announce_validator(coordinator, SOUTH[0])
    assert [item.device_id for item in coordinator.state.gate.trial.invitations.values()] == SOUTH[
        :1
    ]


@pytest.mark.parametrize(("label", "is_dropped"), [("firmware=2.2", True), ("site=a", False)])
def test_relabelling_that_ends_an_exclusion_drops_the_waiting_version(label, is_dropped):
    driver = create_driver("jobs.excluded=['firmware=2.1']")
    step_inputs = get_step_inputs(driver.metadata)
    store_labels(driver.coordinator, {"old meter": (label,)})
    assert (driver.metadata.channels.accepted is None) == is_dropped
    assert get_step_inputs(driver.metadata) == step_inputs


def test_relabelling_keeps_a_waiting_version_that_a_running_step_reads():
    coordinator = create_fleet("jobs.excluded=['region=south']")
    step_inputs = get_step_inputs(coordinator.state.metadata)
    store_labels(coordinator, {SOUTH[0]: ("region=north",)})
    assert coordinator.state.metadata.channels.accepted.weights == step_inputs.served


@pytest.mark.parametrize("excluded_count", [7, 8])
def test_refusal_ends_with_the_timeout_once_every_validator_is_excluded(excluded_count):
    driver = create_driver(f"validation.validator_timeout_seconds={TIMEOUT_SECONDS}")
    assert driver.run_trial(4000).reason == "worse"
    change_settings(driver.coordinator, "jobs.excluded=['firmware=2.1']")
    excluded = driver.validators[:excluded_count]
    store_labels(driver.coordinator, {item.device_id: ("firmware=2.1",) for item in excluded})
    publish_until(driver, 0.9 * TIMEOUT_SECONDS)
    assert has_validators(driver.metadata)
    publish_until(driver, 1.5 * TIMEOUT_SECONDS)
    assert has_validators(driver.metadata) == (excluded_count < len(driver.validators))


@pytest.mark.parametrize("has_reported", [False, True])
def test_retry_of_a_validator_that_never_reported_aborts_no_release(has_reported):
    silent, other = create_validators(2, "lab")
    driver = GateDriver([], lambda _, version: 1.0, maximum_interval_seconds=2000)
    store_labels(driver.coordinator, {silent.device_id: ("ring=lab",)})
    change_settings(driver.coordinator, "rollout.stages=['ring=lab']", "rollout.report_count=0")

    def check_in(device_id):
        return driver.apply_record(
            records.ValidationRequestRecord(driver.now_seconds, device_id, "")
        )

    assert check_in(silent.device_id)
    driver.publish_version()
    assert check_in(silent.device_id)
    publish_until(driver, 7000)
    assert apply_due_record(driver.coordinator) == "promote"
    publish_until(driver, 15_000)
    assert check_in(silent.device_id)
    driver.publish_version()
    assert has_validators(driver.metadata)
    if has_reported:
        assert check_in(other.device_id)
        report = build_report(
            driver.coordinator, other.device_id, driver.gate.trial.number, (1.0, 1.0)
        )
        assert driver.apply_record(report)
    assert apply_due_record(driver.coordinator, 10**6) == ("abort" if has_reported else "promote")
