"""Pairs of fleets that send the same evidence, and need opposite decisions."""

import numpy as np

from fedpace.ledger import records
from tests.support.validation import GateDriver, create_validators


def test_signs_of_gradients_without_losses_cannot_decide():
    """One step of a local Adam uploads the gradient's sign. Each loss is |weight - target|^2."""
    targets = {"near": np.array([2.0] * 4 + [-1.0]), "far": np.array([2.0] * 4 + [-20.0])}
    for weight in np.linspace(0, 1, 11):
        np.testing.assert_array_equal(*(np.sign(weight - item) for item in targets.values()))
    near, far = (np.mean((1 - item) ** 2) / np.mean(item**2) for item in targets.values())
    assert near < 0.98 and far > 1.05


def test_devices_beyond_the_report_budget_cannot_decide():
    """The second fleet's candidate is much worse for 0.1% of the devices, which are not asked."""
    fleet, ratios, reports = create_validators(20_000), [], []
    for harmed in (set(), set(fleet[-20:])):

        def get_loss(validator, version, harmed=harmed):
            return 1 + version * (200 if validator in harmed else -0.1)

        driver = GateDriver(fleet, get_loss, max_reports_per_hour=100)
        assert driver.run_trial(600).reason == "accepted"
        log = driver.coordinator.log
        reports.append([item for item in log if isinstance(item, records.ValidationReportRecord)])
        ratios.append(np.mean([get_loss(validator, 1) for validator in fleet]))
    assert reports[0] == reports[1]
    assert ratios[0] < 0.98 and ratios[1] > 1.05


def test_fast_devices_cannot_decide_before_the_first_report_of_the_slow_majority():
    fast = create_validators(100)
    fleet = fast + create_validators(400, "slow", latency_seconds=2400)
    ratios, reports = [], []
    for slow_ratio in (0.5, 1.5):

        def get_loss(validator, version, slow_ratio=slow_ratio):
            return (slow_ratio if validator.latency_seconds > 100 else 0.5) ** version

        driver = GateDriver(fleet, get_loss, report_timeout_seconds=3600)
        driver.check_in(fast[0])
        driver.publish_version()
        driver.run_fleet(1800)
        log = driver.coordinator.log
        reports.append([item for item in log if isinstance(item, records.ValidationReportRecord)])
        ratios.append(np.mean([get_loss(validator, 1) for validator in fleet]))
    assert reports[0] == reports[1] != []
    assert ratios[0] < 0.98 and ratios[1] > 1.05


def test_validation_cannot_tell_a_minority_with_wrong_targets_from_a_valid_one():
    """A quarter of the devices record targets of 10, and the others 1. The model is one value.

    The first fleet's records are true. In the second, all true targets are 1.
    """
    fleet, models = create_validators(400), (0.9, 3.25)
    recorded = {item: 10.0 if index % 4 == 0 else 1.0 for index, item in enumerate(fleet)}
    ratios, reports = [], []
    for true_targets, gain in ((recorded, 1), (dict.fromkeys(fleet, 1.0), 10)):
        # The second fleet's minority has a sensor with the wrong gain.
        def get_loss(validator, version, true_targets=true_targets, gain=gain):
            target = true_targets[validator] * (gain if recorded[validator] > 1 else 1)
            return (models[version] - target) ** 2

        driver = GateDriver(fleet, get_loss)
        driver.run_trial(600)
        log = driver.coordinator.log
        reports.append([item for item in log if isinstance(item, records.ValidationReportRecord)])
        served, candidate = (
            np.square(np.subtract(list(true_targets.values()), item)).mean() for item in models
        )
        ratios.append(candidate / served)
    assert reports[0] == reports[1] != []
    assert ratios[0] < 0.98 and ratios[1] > 1.05
