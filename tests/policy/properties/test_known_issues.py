"""Cases in which the default policy still breaks M2, M3 or M4."""

import numpy as np
import pytest

from benchmarks.policy.suite.catalog import list_cases
from benchmarks.validation import measure_protection
from fedpace.simulation.scenario import Distribution, Drift, load_scenario
from fedpace.simulation.tasks.interface import LocalUpdate, TrainingJob
from fedpace.simulation.virtual.engine import run_simulation
from tests.policy.properties.fleets import HOUR, PLAIN_FEDBUFF, create_cohort, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.policy.properties.test_serving import DriftingTask, TwoOptimaTask
from tests.policy.properties.test_unequal_losses import (
    RareGroupTask,
    compute_final_ratio,
    compute_majority_peak_ratio,
)
from tests.support import batch_norm_task
from tests.support.virtual_fleet import VirtualFleet


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


class HouseholdTask(QuadraticTask):
    """Each device trains and validates on its own sample of the population."""

    def _measure_job(self, job):
        return super()._measure_job(job._replace(seed=job.device_index))


class SparseDataTask(HouseholdTask):
    """Each value is fitted to the fixed samples of one device in 25."""

    def _measure_job(self, job):
        self.masks = [np.arange(self.schema.size) % 25 == job.device_index % 25]
        measurement = super()._measure_job(job)
        self.masks = np.ones_like(self.masks)
        return measurement


class OpposedOptimaTask(TwoOptimaTask):
    """The minority's optimum is twice as far from `start` as the majority's, and opposite it."""

    def __init__(self, reporting):
        super().__init__(reporting, distance=0.0)
        shift = np.random.default_rng(0).standard_normal(self.schema.size)
        self._shifts = [shift, -2 * shift]


class SkewedBatchNormTask(batch_norm_task.BatchNormTask):
    """Pretrained on all rows. Each device has those with one sign of one output."""

    _device_index = None

    def __init__(self):
        super().__init__(0.1)
        for _ in range(3000):
            self._apply_step(self.initial)

    def train(self, device_index, weights):
        self._device_index = device_index
        return super().train(device_index, weights)

    def _draw_rows(self, count):
        if self._device_index is None:
            return super()._draw_rows(count)
        inputs, targets = super()._draw_rows(2 * count)
        output_index, sign = divmod(self._device_index % 8, 2)
        is_kept = (targets[:, output_index] > 0) == sign
        return inputs[is_kept], targets[is_kept]


@expect_failure("a fleet's reports cannot show the loss on data that it lacks")
@pytest.mark.parametrize("reporting", ["validation", "loss"])
def test_five_devices_keep_the_loss_on_other_households(reporting):
    task = HouseholdTask(0, reporting, distance=0.0)
    losses = simulate_fleet(task, 0, 24, device_count=5).get_losses()
    assert losses.max() <= 1.05 * losses[0]


@pytest.mark.parametrize(
    ("task_type", "device_count"),
    [(HouseholdTask, 5), (SparseDataTask, 100)],
    ids=["few", "overfit"],
)
def test_no_model_suits_both_the_training_rows_and_other_data(task_type, device_count):
    """One fleet's future data is its training rows, and the other's is the population's.

    Both send the same updates and losses, so no gate can meet M2 in one and M3 in the other.
    """
    task = task_type(0, "loss", distance=0.0)

    def measure_rows(weights):
        jobs = (TrainingJob(weights, index, 0, 0) for index in range(device_count))
        gradients, losses = zip(*map(task._measure_job, jobs), strict=True)
        return np.array(gradients), np.mean(losses)

    # A device's gradient is its curvature times its error, so the optimum is their mean error.
    gradients, _ = measure_rows(task.optimum)
    step = -gradients.sum(axis=0) / (task.curvatures * np.count_nonzero(gradients, axis=0))
    limit, best_loss = 1.05 * task.evaluate(task.start).loss, measure_rows(task.optimum + step)[1]
    # Both losses have the same curvature, so this segment holds every Pareto-optimal model.
    models = (task.optimum + share * step for share in np.linspace(0, 1, 101))
    safe = [measure_rows(item)[1] for item in models if task.evaluate(item).loss <= limit]
    assert min(safe) > 1.02 * best_loss


@expect_failure("without validation, the served model lags training by one or two windows")
def test_served_model_follows_continuous_drift_as_fedbuff_does():
    drifts = tuple(Drift((2 + index / 6) * HOUR, 1 / 2) for index in range(24))
    task = DriftingTask(0, "loss", distance=0.3)
    expected, actual = (
        simulate_fleet(task, 0, 6, device_count=100, drifts=drifts, **fields).get_losses()
        for fields in ({"coordinator": PLAIN_FEDBUFF}, {})
    )
    assert actual[-1] <= 1.02 * expected[-1]


def test_first_decision_waits_for_devices_that_are_a_hundred_times_slower():
    cohorts = (
        create_cohort("fast", 30, share=0.7, data_mix={"majority": 1}, training_seconds=10),
        create_cohort("slow", share=0.3, data_mix={"minority": 1}, training_seconds=3600),
    )
    losses = simulate_fleet(
        TwoOptimaTask("loss", distance=0.0), 0, 0.5, cohorts=cohorts
    ).get_losses()
    assert losses.max() <= 1.05 * losses[0]


def simulate_slow_minority(task, seed, hours):
    """The cohorts' shares and training times are those of the scenario `correlated`."""
    cohorts = tuple(
        create_cohort(name, share=share, data_mix={name: 1}, training_seconds=seconds)
        for name, share, seconds in (
            ("majority", 0.7, Distribution(5, 1200)),
            ("minority", 0.3, Distribution(1200, 3600)),
        )
    )
    fields = {"device_count": 300, "cohorts": cohorts, "evaluation_interval_seconds": 60}
    return simulate_fleet(task, seed, hours, **fields).get_losses()


def compute_peak_ratio_with_slow_minority(reporting, seed, hours):
    losses = simulate_slow_minority(OpposedOptimaTask(reporting), seed, hours)
    return losses.max() / losses[0]


@pytest.mark.parametrize("seed", [3, 11])
def test_first_served_model_is_no_worse_than_the_start_if_slow_devices_have_other_data(seed):
    """With these seeds, weights by gap alone give the slow 30% only 6% of the first sample."""
    assert compute_peak_ratio_with_slow_minority("nothing", seed, 2) <= 1.05


def test_reported_losses_protect_the_data_of_slow_devices():
    assert compute_peak_ratio_with_slow_minority("loss", 0, 3.5) <= 1.05


@pytest.mark.parametrize(("seed", "hours"), [(7, 3), (4, 1.25), (5, 1.25)])
def test_large_gain_is_served_within_hours_despite_slow_devices(seed, hours):
    losses = simulate_slow_minority(TwoOptimaTask("nothing", distance=1.0), seed, hours)
    assert losses[-1] < 0.5 * losses[0]


@expect_failure("a loss in training mode cannot show what each device's own batch statistics hide")
def test_batch_norm_model_is_protected_by_losses_in_training_mode():
    task = SkewedBatchNormTask()
    fleet = VirtualFleet(batch_norm_task.SCHEMA, task.initial, task.train, [600] * 100, None)
    limit = 1.05 * task.compute_inference_loss(task.initial)
    for minute in range(10, 360, 10):
        fleet.run_until(60 * minute)
        assert task.compute_inference_loss(fleet.read_served_weights()) <= limit


@expect_failure("the signs of skewed gradients lead to their median, and no loss shows that")
def test_signs_of_gradients_without_losses_do_not_make_a_pretrained_model_worse():
    task = QuadraticTask(0, "nothing", distance=0.0)

    def train_jobs(jobs):
        """One step of a local Adam, toward targets with the mean `optimum` and a long tail."""
        updates = []
        for job in jobs:
            offsets = np.random.default_rng(job.seed).exponential(0.1, task.schema.size) - 0.1
            delta = 0.01 * np.sign(task.optimum + offsets - job.weights)
            updates.append(LocalUpdate(np.float32(delta), 1, np.nan))
        return updates

    task.train = train_jobs
    losses = simulate_fleet(task, 0, 3).get_losses()
    assert losses.max() <= 1.05 * losses[0]


@expect_failure("training losses cannot show overfitting")
def test_overfitting_does_not_make_a_pretrained_model_worse():
    task = SparseDataTask(0, "loss", distance=0.0)
    losses = simulate_fleet(task, 0, 4, device_count=100).get_losses()
    assert losses.max() <= 1.05 * losses[0]


@pytest.mark.parametrize("seed", [1, 3])
def test_rare_group_far_from_a_pretrained_model_is_learned_as_under_fedbuff(seed):
    task = RareGroupTask(seed, "loss", percent=8, shift=[0.2, 1.0], noise=0.05)
    assert compute_final_ratio(task, seed, 8) <= 1.02


@expect_failure("wrong targets of a plausible size look like a group with other data")
def test_minority_with_wrong_targets_does_not_raise_the_loss_of_the_others():
    for seed in range(4):
        task = RareGroupTask(seed, "loss", percent=30, shift=[0.3, 0])
        assert compute_majority_peak_ratio(task, seed) <= 1.05


def test_wrong_decay_without_losses_does_not_raise_the_loss():
    (case,) = list_cases("held_out", "hazard-3")
    assert measure_protection("wrong_decay", case, "nothing", 11, 4, 300)["peak_ratio"] <= 1.05


@pytest.mark.parametrize(
    ("case_set", "name", "seed"), [("development", "normalized-3", 1), ("held_out", "graph-1", 22)]
)
def test_reversed_updates_do_not_raise_the_loss_between_trials(case_set, name, seed):
    (case,) = list_cases(case_set, f"^{name}$")
    assert measure_protection("wrong_sign", case, "losses", seed, 5, 300)["peak_ratio"] <= 1.05


_WITHHOLDS_MINORITY = expect_failure("the gate cannot tell that minority from a faulty one")


@pytest.mark.parametrize(
    ("reporting", "shift", "seed"),
    [
        ("validation", 0.5, 0),
        ("loss", 0.5, 0),
        ("nothing", 0.5, 4),
        pytest.param("nothing", 0.5, 0, marks=_WITHHOLDS_MINORITY),
        pytest.param("loss", 5.0, 0, marks=_WITHHOLDS_MINORITY),
    ],
)
def test_zero_model_learns_from_a_minority_with_large_updates(reporting, shift, seed):
    task = RareGroupTask(seed, reporting, percent=15, shift=[0, shift], scale=0.0, noise=0.01)
    assert compute_final_ratio(task, seed, 8) <= 1.02


def test_gain_of_a_rare_group_is_served_at_a_cost_to_the_others():
    task = RareGroupTask(0, "loss", percent=6, shift=[0.6, 1.0], scale=1.0, noise=0.05)
    assert compute_final_ratio(task, 0, 8) <= 1.02


@expect_failure("the policy of release 0.1.0 was tuned on this task")
def test_autoencoder_ends_no_worse_than_under_the_first_policy():
    fleet = [
        "device_count=600",
        "duration_seconds=36000",
        "validation_share=0",
        "coordinator.scheduling.deadline_seconds=0",
        "task.options={hidden_size=48,code_size=16}",
    ]
    expected, actual = (
        run_simulation(
            load_scenario("demo", [*fleet, f'coordinator.policy.name="{name}"']),
            evaluate_training=False,
        ).get_losses()[-1]
        for name in ("fedpace.released.policies.fedpace_1.policy:LegacyPolicy", "fedpace")
    )
    assert actual <= 1.02 * expected
