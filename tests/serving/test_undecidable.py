"""Pairs of fleets that send the same evidence, and need opposite decisions."""

import numpy as np

from fedpace.ledger import records
from fedpace.simulation.scenario import Drift, Interruption
from fedpace.simulation.tasks.interface import Evaluation
from tests.policy.properties.fleets import HOUR, UNGUARDED, ControlledFleet, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.policy.properties.test_serving import TwoOptimaTask, create_two_cohorts
from tests.support.validation import GateDriver, create_validators


def test_signs_of_gradients_without_losses_cannot_decide():
    """One step of a local Adam uploads the gradient's sign. Each loss is |weight - target|^2."""
    targets = {"near": np.array([2.0] * 4 + [-1.0]), "far": np.array([2.0] * 4 + [-20.0])}
    for weight in np.linspace(0, 1, 11):
        np.testing.assert_array_equal(*(np.sign(weight - item) for item in targets.values()))
    near, far = (np.mean((1 - item) ** 2) / np.mean(item**2) for item in targets.values())
    assert near < 0.98 and far > 1.05


def test_updates_without_losses_cannot_decide_between_two_frozen_values():
    """The candidate has the exact frozen value 1, and the served weights the rounded value 0."""

    def compute_loss(target, frozen, weight):
        return (frozen + weight) ** 2 + (frozen - target) ** 2 + 1

    for frozen, weight in np.random.default_rng(0).uniform(-2, 2, (20, 2)):
        gradients = [
            compute_loss(target, frozen, weight + 0.5) - compute_loss(target, frozen, weight - 0.5)
            for target in (0, 2)
        ]
        np.testing.assert_allclose(*gradients)
    worse, better = (compute_loss(target, 1, -1) / compute_loss(target, 0, 0) for target in (0, 2))
    assert better < 0.98 and worse > 1.05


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


class HiddenCurvatureTask(TwoOptimaTask):
    """The first value has no gradient until a drift gives the majority an optimum for it.

    The minority's loss has `curvature` in that value, and its optimum at the start.
    """

    def __init__(self, curvature):
        super().__init__("loss", distance=0.0)
        self._curvature, self.updates = curvature, []
        self.curvatures[0] = 0.0

    def _measure_value(self, weights, class_index, drift):
        """Return the first value's gradient and loss."""
        curvature = self._curvature if class_index else float(drift > 0)
        error = float(weights[0] - self.start[0]) - (class_index == 0)
        return curvature * error + 0.0, curvature * error**2 / self.schema.size

    def _measure_job(self, job):
        gradient, loss = super()._measure_job(job)
        gradient[0], value_loss = self._measure_value(job.weights, job.class_index, job.drift)
        self.updates.append((job.device_index, gradient.tobytes(), loss + value_loss))
        return gradient, loss + value_loss

    def evaluate(self, weights, drift=0.0):
        value_losses = [self._measure_value(weights, index, drift)[1] for index in range(2)]
        losses = np.add(super().evaluate(weights).class_losses, value_losses)
        return Evaluation(float(losses @ [0.7, 0.3]), losses.tolist())


def test_present_devices_cannot_decide_during_the_outage_of_a_region():
    """The updates from before the outage have the region's gradient, but not its curvature."""
    tasks = [HiddenCurvatureTask(curvature) for curvature in (0.0, 20.0)]
    fields = {
        "coordinator": UNGUARDED,
        "cohorts": create_two_cohorts(),
        "outages": (Interruption(HOUR, 9 * HOUR, cohorts=("minority",)),),
        "drifts": (Drift(1.4 * HOUR, 1),),
    }
    results = [simulate_fleet(task, 0, 3, **fields) for task in tasks]
    assert tasks[0].updates == tasks[1].updates
    flat, steep = (
        item.get_losses()[-1] / item.get_losses()[item.get_times() > 1.4 * HOUR][0]
        for item in results
    )
    assert flat < 0.98 and steep > 1.05


class StiffDeviceTask(QuadraticTask):
    """The loss of device 0 grows by `stiffness` times the squared distance from the start."""

    def __init__(self, stiffness):
        super().__init__(0, "loss", distance=0.2, noise=0.003)
        self._stiffness = stiffness

    def _measure_job(self, job):
        gradient, loss = super()._measure_job(job)
        offset = (job.weights - self.start) * self._stiffness * (job.device_index == 0)
        return gradient + offset, loss + float(np.mean(offset * (job.weights - self.start)))

    def evaluate(self, weights, drift=0.0):
        excess = self._stiffness * np.mean((weights - self.start) ** 2) / 30
        return Evaluation(super().evaluate(weights).loss + float(excess), [])


def test_new_start_cannot_be_judged_before_every_device_has_trained_again():
    """The start stands for a rollback or an upgrade too. Device 0 has the last of 30 turns."""
    fleets = [ControlledFleet(StiffDeviceTask(item), UNGUARDED) for item in (0.0, 1000.0)]
    flat, steep = (losses[-1] / losses[0] for item in fleets for losses in [item.run_ticks(35)])
    headers = [
        [record.headers for record in fleet.log if isinstance(record, records.SegmentRecord)]
        for fleet in fleets
    ]
    assert headers[0] == headers[1] != []
    assert flat < 0.98 and steep > 1.05
