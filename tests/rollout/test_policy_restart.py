"""After a far worse candidate, the default policy returns only to weights that are served."""

import numpy as np
import pytest

from fedpace.deployment.overrides import override_settings
from fedpace.ledger import records
from fedpace.ledger.settings import Settings
from tests.support.rollout import change_channels, change_settings
from tests.support.validation import GateDriver, create_validators


def create_driver(*assignments, format_version=records.FORMAT_VERSION):
    """Every candidate has ten times the served loss."""
    settings = override_settings(Settings(), assignments).resolve_defaults(format_version)

    def get_loss(_, version):
        return 1.0 if version == driver.metadata.inference_version else 10.0

    driver = GateDriver(
        create_validators(50), get_loss, settings=settings, format_version=format_version
    )
    return driver


def publish_versions(driver, count):
    for _ in range(count):
        driver.now_seconds += 60
        driver.publish_version()


def read_inference(driver, version):
    return driver.coordinator.read_checkpoint(driver.metadata.versions[version]).inference


def train_after_worse_candidate(driver):
    """Return the training weights of the step that learns of the trial."""
    assert driver.run_trial(600).reason == "worse"
    publish_versions(driver, 1)
    return driver.coordinator.read_checkpoint().training


@pytest.mark.parametrize(
    "assignments",
    [
        ["validation.mode=required"],
        ["validation.probes=off", "rollout.promotion=manual"],  # No gate until validators appear.
    ],
)
def test_training_returns_to_the_initial_weights_while_they_are_served(assignments):
    driver = create_driver(*assignments)
    publish_versions(driver, 6)
    assert read_inference(driver, 6).all()
    assert not train_after_worse_candidate(driver).any()


@pytest.mark.parametrize("action", ["promote", "pin"])
@pytest.mark.parametrize("format_version", [4, records.FORMAT_VERSION])
def test_training_does_not_return_to_weights_that_an_operator_replaced(action, format_version):
    driver = create_driver(format_version=format_version)
    coordinator, metadata = driver.coordinator, driver.metadata
    change_settings(coordinator, "validation.mode=required")
    publish_versions(driver, 6)
    change_channels(coordinator, action, version=6, is_pinned=action == "pin")
    publish_versions(driver, 2)
    if format_version == 4:
        upgrade = records.UpgradeRecord(metadata.control_epoch, metadata.settings, format_version=5)
        assert coordinator.apply_record(upgrade)
    assert (train_after_worse_candidate(driver) >= read_inference(driver, 6)).all()


def test_training_returns_to_the_weights_of_a_rollback():
    driver = create_driver("validation.mode=required")
    coordinator = driver.coordinator
    publish_versions(driver, 6)
    assert coordinator.apply_record(coordinator.prepare_rollback(driver.metadata.versions[5]))
    publish_versions(driver, 6)
    np.testing.assert_array_equal(train_after_worse_candidate(driver), read_inference(driver, 5))


def test_default_policy_does_not_take_another_policys_withheld_weights_for_served():
    driver = create_driver("policy.name=fedbuff", "validation.mode=required")
    publish_versions(driver, 6)
    change_settings(driver.coordinator, "policy.name=fedpace-4")
    publish_versions(driver, 6)
    assert (train_after_worse_candidate(driver) > read_inference(driver, 6)).all()
