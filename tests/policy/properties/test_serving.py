"""M3 and M4 without validation: weights are served only once the reports on them are no worse."""

import functools

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.ledger import records
from fedpace.ledger.settings import EvaluationSettings, Settings
from fedpace.monitoring.hold import explain_gate
from fedpace.monitoring.problems import find_ledger_problems
from fedpace.policy.interface import PolicySpec
from fedpace.simulation.scenario import Distribution, Drift, Interruption
from fedpace.simulation.tasks.interface import MINORITY, DataClass, Evaluation, TrainingJob
from tests.policy.driver import PolicyDriver
from tests.policy.properties.fleets import (
    HOUR,
    UNGUARDED,
    ControlledFleet,
    create_cohort,
    simulate_fleet,
)
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.support.evaluations import build_evaluation
from tests.support.monitoring import assess_quality

without_validation = pytest.mark.parametrize("reporting", ["loss", "nothing"])


class TwoOptimaTask(QuadraticTask):
    """The optima of a majority of 70% and a minority of 30% average to `optimum`."""

    def __init__(self, reporting, *, distance):
        super().__init__(0, reporting, distance=distance)
        self.classes = [DataClass("majority", 0.7), DataClass("minority", 0.3, MINORITY)]
        self.masks = self.masks[[0, 0]]
        difference = 0.2 * np.random.default_rng(0).standard_normal(self.schema.size)
        self._shifts = [-0.3 * difference, 0.7 * difference]

    def evaluate(self, weights, drift=0.0):
        evaluate = super().evaluate
        losses = [evaluate(weights - shift).loss for shift in self._shifts]
        return Evaluation(float(np.dot(losses, [0.7, 0.3])), losses)

    def _measure_job(self, job):
        weights = job.weights - self._shifts[job.class_index]
        return super()._measure_job(job._replace(weights=weights))


class DriftingTask(QuadraticTask):
    """Each unit of drift moves the optimum, and raises the reported losses by 15%."""

    def evaluate(self, weights, drift=0.0):
        return super().evaluate(weights - 0.02 * drift)

    def _measure_job(self, job):
        gradient, loss = super()._measure_job(job._replace(weights=job.weights - 0.02 * job.drift))
        return gradient, loss * (1 + 0.15 * job.drift)


def create_two_cohorts(**minority_fields):
    return (
        create_cohort("majority", share=0.7, data_mix={"majority": 1}),
        create_cohort("minority", share=0.3, data_mix={"minority": 1}, **minority_fields),
    )


@without_validation
def test_fast_devices_do_not_pull_a_trained_model_from_the_slow_ones(reporting):
    cohorts = create_two_cohorts(training_seconds=Distribution(2400, 3600))
    task = TwoOptimaTask(reporting, distance=0.0)
    losses = simulate_fleet(task, 0, 5, device_count=200, cohorts=cohorts).get_losses()
    assert losses.max() <= 1.05 * losses[0]


@pytest.mark.parametrize("seed", range(3))
def test_short_run_of_a_small_fleet_serves_its_result(seed):
    task = QuadraticTask(seed, "loss", distance=0.3)
    shapes = [tensor.shape for tensor in task.schema.tensors]
    driver = PolicyDriver("fedpace-4", task.start, shapes=shapes)
    for version in range(15):
        jobs = [TrainingJob(driver.parameters, i, 0, 20 * version + i) for i in range(20)]
        deltas, _, losses = zip(*(update[:3] for update in task.train(jobs)), strict=True)
        result = driver.apply_updates(deltas, training_loss=losses)
    start, training, served = (
        task.evaluate(weights).loss
        for weights in (task.start, result.parameters, result.inference_parameters)
    )
    assert training < 0.5 * start
    assert start - served >= 0.9 * (start - training)


def simulate_gateway(task, seed, period_hours, period_count):
    """The minority is connected for five minutes of each period."""
    period = period_hours * HOUR
    outages = tuple(
        Interruption(index * period + 300, period - 300, cohorts=("minority",), reconnect_seconds=5)
        for index in range(period_count)
    )
    cohorts = create_two_cohorts(interval_seconds=150, training_seconds=400)
    hours = period_count * period_hours
    return simulate_fleet(task, seed, hours, device_count=200, cohorts=cohorts, outages=outages)


def test_served_model_does_not_forget_a_gateway_group_between_its_batches():
    losses = simulate_gateway(TwoOptimaTask("loss", distance=0.3), 1, 2, 4).get_losses()
    assert (losses / np.minimum.accumulate(losses)).max() <= 1.05


@pytest.mark.parametrize("period_hours", [1, 2])
def test_group_behind_a_periodic_gateway_is_learned(period_hours):
    task = TwoOptimaTask("loss", distance=0.3)
    result = simulate_gateway(task, 0, period_hours, 8)
    sample = result.samples[-1]
    upload_share = sample.cohorts["minority"].upload_count / sample.sum_cohorts().upload_count
    assert sample.compute_weight_shares()["minority"] >= 0.5 * upload_share
    # The loss if the minority's data has half of its share of the uploads.
    weights = task.optimum + task._shifts[0] * (1 - 0.5 * upload_share / 0.3)
    assert sample.inference.class_losses[1] <= task.evaluate(weights).class_losses[1]


def test_gradual_drift_does_not_restore_an_old_model():
    drifts = tuple(Drift((2 + index / 6) * HOUR, 1 / 6) for index in range(48))
    task = DriftingTask(0, "loss", distance=0.3)
    result = simulate_fleet(task, 0, 10, device_count=100, drifts=drifts)
    losses = result.get_losses()
    assert (losses[1:] <= 1.1 * losses[:-1]).all()
    assert losses[-1] <= 1.15 * task.evaluate(task.optimum).loss


_DRIFT_LAG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only weights that probes have measured are served"
)


@pytest.mark.parametrize("max_ratio", [1.2, pytest.param(1.02, marks=_DRIFT_LAG)])
def test_gate_adds_little_lag_under_continuous_drift(max_ratio):
    drifts = tuple(Drift((2 + index / 6) * HOUR, 1 / 2) for index in range(24))
    task = DriftingTask(0, "loss", distance=0.3)
    expected, actual = (
        simulate_fleet(task, 0, 6, device_count=100, drifts=drifts, **fields).get_losses()[-12:]
        for fields in ({"coordinator": UNGUARDED}, {})
    )
    assert actual.mean() <= max_ratio * expected.mean()


@functools.cache
def measure_drift_lag_of_slow_devices(seed):
    drifts = tuple(Drift((1 + index / 6) * HOUR, 1 / 4) for index in range(48))
    cohort = create_cohort(interval_seconds=1200, training_seconds=Distribution(120, 3600))
    task = DriftingTask(seed, "loss", distance=0.3)
    fields = {"device_count": 400, "cohorts": (cohort,), "drifts": drifts}
    expected, actual = (
        simulate_fleet(task, seed, 9, **fields, **settings).get_losses()[-60:].mean()
        for settings in ({"coordinator": UNGUARDED}, {})
    )
    return actual / expected


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("max_ratio", [1.1, pytest.param(1.05, marks=_DRIFT_LAG)])
def test_fleet_of_slow_devices_follows_continuous_drift(seed, max_ratio):
    assert measure_drift_lag_of_slow_devices(seed) <= max_ratio


def test_devices_that_have_left_do_not_hold_the_served_model():
    outage = Interruption(3 * HOUR, 99 * HOUR, cohorts=("slow",))
    cohorts = (
        create_cohort("fast", share=0.5, training_seconds=60),
        create_cohort("slow", share=0.5, training_seconds=900),
    )
    task = DriftingTask(0, "loss", distance=0.1)
    fields = {"cohorts": cohorts, "outages": (outage,), "drifts": (Drift(2.9 * HOUR, 10),)}
    losses = simulate_fleet(task, 0, 9, device_count=100, **fields).get_losses()
    assert losses[-1] <= 1.1 * task.evaluate(task.optimum).loss


@without_validation
def test_minority_that_subtracts_the_wrong_base_does_no_harm(reporting):
    def subtract_start(job, delta):
        is_faulty = job.drift and job.device_index % 10 == 0
        return delta + job.weights - task.start if is_faulty else delta

    task = QuadraticTask(0, reporting, distance=0.08, noise=0.02, change_delta=subtract_start)
    result = simulate_fleet(task, 0, 8, device_count=100, drifts=(Drift(3 * HOUR, 1),))
    losses = result.get_losses()
    healthy_loss, *later_losses = losses[result.get_times() >= 3 * HOUR]
    assert healthy_loss < 0.1 * losses[0]
    assert max(later_losses) <= 1.05 * healthy_loss


@without_validation
@pytest.mark.parametrize("name", ["fedpace-2", "fedpace-3"])
def test_upgrade_keeps_the_served_model_and_improves_it(name, reporting):
    task = QuadraticTask(0, reporting, distance=0.2, noise=0.003)
    fleet = ControlledFleet(task, Settings(policy=PolicySpec(name)))
    previous_loss = fleet.run_ticks(200)[-1]
    fleet.change_policy(PolicySpec())
    losses = fleet.run_ticks(600)
    assert losses[10] == losses.max() == previous_loss
    assert losses[-1] < 0.5 * previous_loss


class HookedFleet(ControlledFleet):
    def __init__(self, task):
        super().__init__(task, Settings(evaluation=EvaluationSettings(hook="hooks:score")))

    def log_result(self, entry, *, is_accepted):
        record = records.EvaluationRecord(entry.version, entry.inference, {}, False)
        if is_accepted:
            record = build_evaluation(self.state.metadata, entry)
        assert self.apply_record(record)

    def compute_served_loss(self):
        return self._task.evaluate(self.read_served_weights()).loss

    def train_harmful_model(self):
        self.run_ticks(100)
        loss = self._task.evaluate(self.read_checkpoint().inference).loss
        assert loss > 2 * self.compute_served_loss()

    def remove_hook(self):
        settings = replace(self.state.settings, evaluation=EvaluationSettings())
        epoch = self.state.metadata.control_epoch
        assert self.apply_record(records.SettingsRecord(epoch, settings))

    def assert_removal_keeps_the_loss(self):
        self.run_ticks(12)
        limit = 1.05 * self.compute_served_loss()
        self.remove_hook()
        for _ in range(100):
            self.run_ticks(1)
            assert self.compute_served_loss() <= limit


@pytest.mark.parametrize("has_rejected", [True, False])
def test_removal_of_the_hook_serves_no_weights_that_it_withheld(has_rejected):
    signs = [1]
    task = QuadraticTask(0, "loss", distance=0.2, change_delta=lambda _, delta: signs[-1] * delta)
    fleet = HookedFleet(task)
    for _ in range(25):
        fleet.run_ticks(12)
        fleet.log_result(fleet.state.get_current_entry(), is_accepted=True)
    # The last acceptance arrives after training has turned harmful.
    fleet.run_ticks(12)
    entry = fleet.state.get_current_entry()
    signs.append(-1)
    fleet.train_harmful_model()
    fleet.log_result(entry, is_accepted=True)
    if has_rejected:
        fleet.run_ticks(12)
        fleet.log_result(fleet.state.get_current_entry(), is_accepted=False)
    fleet.assert_removal_keeps_the_loss()


def test_removal_of_a_slow_hook_serves_no_older_weights():
    fleet = HookedFleet(QuadraticTask(0, "loss"))
    fleet.run_ticks(100)
    fleet.log_result(fleet.state.get_current_entry(), is_accepted=True)
    fleet.assert_removal_keeps_the_loss()


@pytest.mark.parametrize("fault", ["lost_payloads", "lost_state"])
def test_first_version_after_the_hook_keeps_the_served_weights_despite_a_fault(fault):
    task = QuadraticTask(0, "loss", distance=0.2, change_delta=lambda _, delta: -delta)
    fleet = HookedFleet(task)
    fleet.train_harmful_model()
    fleet.remove_hook()
    fleet.upload_updates(("another-device", fleet.state.version, 1e-3))
    metadata, entry_version = fleet.state.metadata, fleet.state.version
    if fault == "lost_state":
        entry = replace(fleet.state.get_current_entry(), policy_state=None)
        metadata.versions[entry.version] = entry
        fleet.publish_version()
    else:
        deadline_seconds = fleet.get_time() + metadata.settings.payload_deadline_seconds
        fleet.get_time = lambda: deadline_seconds
        fleet.publish_version(unreadable_sequences=metadata.segments)
    assert metadata.version > entry_version
    np.testing.assert_array_equal(fleet.read_served_weights(), task.start)


def test_status_names_the_cause_of_a_long_hold():
    signs = [-1]
    task = QuadraticTask(0, "loss", distance=0.2, change_delta=lambda _, delta: signs[-1] * delta)
    fleet = ControlledFleet(task)

    def list_problems():
        return list(find_ledger_problems(fleet.state, fleet.get_time()))

    fleet.run_ticks(50)
    assert "the trial needs more reports" in explain_gate(fleet.state, [])
    assert list_problems() == []
    assert fleet.run_ticks(1400).max() <= 1.05 * task.evaluate(task.start).loss
    assert "worse" in explain_gate(fleet.state, fleet.state.gate.summaries)
    signs.append(1)
    assert fleet.run_ticks(1400)[-1] < 0.9 * task.evaluate(task.start).loss
    assert list_problems() == []


def test_status_reports_a_problem_while_training_is_harmful():
    task = QuadraticTask(0, "loss", distance=0.2, change_delta=lambda _, delta: -delta)
    fleet = ControlledFleet(task)
    fleet.run_ticks(1450)
    _, problems = assess_quality(fleet.state, now_seconds=fleet.get_time())
    assert problems or list(find_ledger_problems(fleet.state, fleet.get_time()))


def test_gain_is_served_soon_after_training_has_stopped_being_harmful():
    signs = [-1]
    task = QuadraticTask(0, "loss", distance=0.2, change_delta=lambda _, delta: signs[-1] * delta)
    fleet = ControlledFleet(task)
    fleet.run_ticks(1450)
    signs.append(1)
    assert fleet.run_ticks(600)[-1] < 0.9 * task.evaluate(task.start).loss
