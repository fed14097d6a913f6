"""The policy relies on the gate only once the validators represent the fleet."""

import pytest
from msgspec.structs import replace

from fedpace.aggregation.selection import select_updates
from fedpace.ledger.records import DecisionReason, SettingsRecord
from fedpace.ledger.settings import EvaluationSettings, Settings
from fedpace.monitoring.hold import explain_gate
from fedpace.policy.interface import PolicySpec
from fedpace.released.gate.requests import should_log_request
from tests.support.core import MEAN_POLICY
from tests.support.validation import GateDriver, create_validators


def create_driver(device_count, validator_count):
    settings = Settings().resolve_defaults(3)
    driver = GateDriver(
        create_validators(device_count), lambda *_: 1.0, settings=settings, format_version=3
    )
    for validator in driver.validators[:validator_count]:
        driver.check_in(validator)
    return driver


def is_policy_checking(driver):
    """Publish three versions with an update of every device, and inspect the policy's state."""
    coordinator = driver.coordinator
    for _ in range(3):
        version = driver.metadata.version
        coordinator.upload_updates(*((item.device_id, version, 1.0) for item in driver.validators))
        coordinator.publish_version()
        assert coordinator.state.get_current_entry().applied_count == len(driver.validators)
    return len(coordinator.read_checkpoint().policy.state["serving.served"]) > 0


@pytest.mark.parametrize(
    ("device_count", "validator_count", "expected"),
    [(40, 1, True), (40, 11, True), (40, 12, False), (5, 2, True), (5, 3, False), (1, 1, False)],
)
def test_few_validators_leave_the_check_of_the_policy_on(device_count, validator_count, expected):
    assert is_policy_checking(create_driver(device_count, validator_count)) == expected


def test_policy_relies_on_the_gate_once_more_validators_have_checked_in():
    driver = create_driver(40, 1)
    assert is_policy_checking(driver)
    driver.change_settings(max_reports_per_hour=100)
    assert not select_updates(driver.coordinator.state, driver.now_seconds).is_gated
    for validator in driver.validators[:12]:
        driver.check_in(validator)
    assert not is_policy_checking(driver)


@pytest.mark.parametrize(("validator_count", "expected"), [(1, True), (12, False)])
def test_validators_are_counted_again_when_the_fleet_grows(validator_count, expected):
    driver = create_driver(1, 1)
    assert not is_policy_checking(driver)
    driver.change_settings(max_reports_per_hour=100)
    assert select_updates(driver.coordinator.state, driver.now_seconds).is_gated
    driver.validators = create_validators(40)
    for validator in driver.validators[:validator_count]:
        driver.check_in(validator)
    assert is_policy_checking(driver) == expected


def test_check_of_a_grown_fleet_starts_from_the_served_weights():
    driver = create_driver(1, 1)
    is_policy_checking(driver)
    driver.validators = create_validators(40)
    is_policy_checking(driver)
    held = driver.coordinator.state.get_current_entry().inference
    assert held.digest == driver.metadata.inference.digest


def test_unchecked_trial_is_cancelled_when_the_fleet_outgrows_its_validators():
    driver = create_driver(1, 1)
    is_policy_checking(driver)
    assert driver.check_in(driver.validators[0])
    driver.validators = create_validators(40)
    is_policy_checking(driver)
    assert driver.gate.decisions[-1].reason == DecisionReason.CANCELLED
    assert driver.gate.list_candidates() == []


def test_status_names_the_hold_of_the_policy_under_a_gate():
    is_policy_checking(driver := create_driver(40, 1))
    assert "the policy has held" in explain_gate(driver.coordinator.state, [])


@pytest.mark.parametrize(
    "sections",
    [
        {"policy": MEAN_POLICY},
        {"policy": PolicySpec("fedpace", {"divergence_guard": False})},
        {"evaluation": EvaluationSettings("holdout:score")},
    ],
)
def test_check_that_a_setting_enables_starts_from_the_served_weights(sections):
    driver = create_driver(40, 1)
    settings, served_digest = driver.metadata.settings, driver.metadata.inference.digest
    is_policy_checking(driver)
    for item in (replace(settings, **sections).resolve_defaults(3), settings):
        for _ in range(2):  # The second record must not undo the first.
            assert driver.apply_record(SettingsRecord(driver.metadata.control_epoch, item))
        for _ in range(3):
            driver.publish_version()
        digest = driver.coordinator.state.get_current_entry().inference.digest
        assert (digest == served_digest) == (item is settings)
    assert driver.gate.list_candidates() == []


@pytest.mark.parametrize("modes", [["required"], ["required", "auto"], ["off", "required"]])
@pytest.mark.parametrize(("validator_count", "expected"), [(0, True), (1, True), (12, False)])
def test_validators_are_counted_after_a_change_of_mode(modes, validator_count, expected):
    driver = create_driver(40, 1)
    for mode in modes:
        driver.change_settings(mode=mode)
        assert is_policy_checking(driver)
    for validator in driver.validators[:validator_count]:
        driver.check_in(validator)
    assert is_policy_checking(driver) == expected


@pytest.mark.parametrize(("remaining_count", "expected"), [(1, True), (11, True), (12, False)])
def test_validators_that_have_left_stop_counting(remaining_count, expected):
    driver, states = create_driver(40, 40), []
    driver.change_settings(mode="required")
    assert not is_policy_checking(driver)
    for _ in range(30):
        driver.now_seconds += driver.metadata.settings.validation.validator_timeout_seconds / 10
        for validator in driver.validators[-remaining_count:]:
            driver.check_in(validator)
        states.append(is_policy_checking(driver))
    assert states == [False] * 10 + [expected] * 20


def test_only_the_first_check_ins_of_twelve_validators_are_logged():
    for validator_count, device_id in [(1, "meter-0"), (12, "meter-20")]:
        driver = create_driver(40, validator_count)
        assert not should_log_request(driver.metadata, device_id, "", driver.now_seconds)


@pytest.mark.parametrize("mode", ["auto", "required"])
@pytest.mark.parametrize(
    ("initial_validator_count", "timeout_hours"), [(1, 168), (12, 168), (12, 6)]
)
def test_one_validator_cannot_accept_a_regression_of_the_fleet(
    mode, initial_validator_count, timeout_hours
):
    driver = create_driver(40, initial_validator_count)
    driver.change_settings(mode=mode, validator_timeout_seconds=3600 * timeout_hours)
    check_regression_is_withheld(driver, remaining_count=1)


def check_regression_is_withheld(driver, remaining_count):
    """Each version lowers the loss of the remaining validators, and raises all the others."""
    coordinator, initial_digest = driver.coordinator, driver.metadata.inference.digest
    driver.validators, trainers = driver.validators[:remaining_count], driver.validators[12:]
    driver.get_loss = lambda _, version: 0.8**version
    for version in range(24):
        segment = coordinator.prepare_segment([(item.device_id, version, 1.0) for item in trainers])
        headers = [replace(header, training_loss=1 + 0.05 * version) for header in segment.headers]
        assert driver.apply_record(
            replace(segment, time_seconds=driver.now_seconds, headers=headers)
        )
        coordinator.publish_version()
        assert coordinator.state.get_current_entry().applied_count == len(trainers)
        driver.run_fleet(3600, check_in_seconds=60)
    if driver.metadata.inference.digest != initial_digest:
        pytest.fail(f"version {driver.metadata.inference_version} is served, and has new weights")
