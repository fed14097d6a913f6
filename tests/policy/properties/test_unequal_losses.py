"""M2, M3 and M4 where the devices' losses differ in size or in sign."""

import numpy as np
import pytest

from fedpace.model.schema import TensorSpec
from fedpace.simulation.tasks.interface import Evaluation
from tests.policy.properties.fleets import PLAIN_FEDBUFF, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask


class ShiftedLossTask(QuadraticTask):
    """Like log-likelihoods, the reported losses have both signs. Their mean starts at 0."""

    def _measure_job(self, job):
        gradient, loss = super()._measure_job(job)
        start_loss = self.evaluate(self.start).loss
        return gradient, loss / start_loss - 2 * (job.device_index % 2)


class RareGroupTask(QuadraticTask):
    """`percent` of the devices have their optimum at `shift`, and `loss_scale` times the loss.

    Only their loss depends on the tensor `rare`. The one class loss is that of the other devices.
    """

    def __init__(self, seed, reporting, *, percent, shift, loss_scale=1.0, **options):
        tensors = [TensorSpec("common", (4, 4)), TensorSpec("rare", (4, 4))]
        super().__init__(seed, reporting, tensors=tensors, distance=0.0, **options)
        self.masks = [~self.get_tensor_mask("rare"), self.masks[0]]
        self.shift = np.repeat(shift, 16) * np.random.default_rng(seed).choice([-1, 1], 32)
        self._percent, self._loss_scale = percent, loss_scale

    def evaluate(self, weights, drift=0.0):
        losses = [
            scale * (self.curvatures * (errors**2 + self._noise**2))[mask].mean()
            for scale, errors, mask in (
                (1, weights - self.optimum, self.masks[0]),
                (self._loss_scale, weights - self.optimum - self.shift, self.masks[1]),
            )
        ]
        return Evaluation(
            np.average(losses, weights=[100 - self._percent, self._percent]), losses[:1]
        )

    def _measure_job(self, job):
        if job.device_index % 100 >= self._percent:
            return super()._measure_job(job)
        job = job._replace(weights=job.weights - self.shift, class_index=1)
        gradient, loss = super()._measure_job(job)
        return gradient, self._loss_scale * loss


def compute_final_ratio(task, seed, hours):
    """Return the final loss over FedBuff's, with 100 devices."""
    expected, actual = (
        simulate_fleet(task, seed, hours, device_count=100, **fields).get_losses()
        for fields in ({"coordinator": PLAIN_FEDBUFF}, {})
    )
    assert expected[-1] < 0.5 * expected[0]
    return actual[-1] / expected[-1]


def compute_majority_peak_ratio(task, seed):
    samples = simulate_fleet(task, seed, 6, device_count=100).samples
    losses = [sample.inference.class_losses[0] for sample in samples]
    return max(losses) / losses[0]


@pytest.mark.parametrize("seed", range(2))
def test_model_with_a_mean_loss_of_zero_is_replaced(seed):
    assert compute_final_ratio(ShiftedLossTask(seed, "loss", distance=0.3), seed, 5) <= 1.02


@pytest.mark.parametrize("seed", range(2))
def test_regression_of_a_rare_group_with_large_losses_is_withheld(seed):
    task = RareGroupTask(seed, "loss", percent=8, shift=[0.2, 0], loss_scale=100)
    task.start += np.float32(task.shift * 800 / 892)  # The fleet's optimum.
    losses = simulate_fleet(task, seed, 5, device_count=100).get_losses()
    assert losses.max() <= 1.05 * losses[0]


@pytest.mark.parametrize("seed", range(2))
def test_minority_with_a_wrong_unit_does_not_raise_the_loss_of_the_others(seed):
    def clip_delta(job, delta):
        return delta / max(1, np.linalg.norm(delta) / 0.3)

    task = RareGroupTask(
        seed, "loss", percent=15, shift=[1000, 0], noise=0.05, change_delta=clip_delta
    )
    assert compute_majority_peak_ratio(task, seed) <= 1.05


@pytest.mark.parametrize("percent", [8, 15])
def test_zero_model_ignores_a_minority_with_a_wrong_scale(percent):
    task = RareGroupTask(0, "loss", percent=percent, shift=[0.5, 0], scale=0.0, noise=0.01)
    task.optimum += task.shift / 50
    samples = simulate_fleet(task, 0, 5, device_count=100).samples
    assert samples[-1].inference.class_losses[0] <= 0.6 * samples[0].inference.class_losses[0]


@pytest.mark.parametrize("fault", ["weights", "scale"])
def test_zero_model_ignores_large_updates_with_ordinary_losses(fault):
    def change_delta(job, delta):
        if job.device_index % 10:
            return delta
        return delta + job.weights if fault == "weights" else -50 * delta

    task = QuadraticTask(0, "loss", scale=0.0, distance=0.3, change_delta=change_delta)
    losses = simulate_fleet(task, 0, 5, device_count=100).get_losses()
    assert losses[-1] <= 1.05 * task.evaluate(task.optimum).loss


def create_wrong_target_task(seed, reporting):
    """A quarter of the devices have 99% of the loss. The firmware clips every update."""

    def clip_delta(job, delta):
        return delta / max(1, np.linalg.norm(delta) / 0.3)

    options = {"percent": 25, "shift": [3.0, 0], "scale": 1.0, "change_delta": clip_delta}
    return RareGroupTask(seed, reporting, **options)


@pytest.mark.parametrize("seed", range(2))
def test_no_model_suits_both_a_valid_minority_and_a_faulty_one(seed):
    """Both send the same reports. M2 bounds the mean loss of one fleet, M3 the other's majority."""
    task = RareGroupTask(seed, "loss", percent=30, shift=[0.3, 0], loss_scale=2)
    expected = simulate_fleet(task, seed, 6, device_count=100, coordinator=PLAIN_FEDBUFF)
    # Both losses have the same curvature, so this segment holds every Pareto-optimal model.
    results = [task.evaluate(task.optimum + share * task.shift) for share in np.linspace(0, 1, 999)]
    safe = [
        item.loss for item in results if item.class_losses[0] <= 1.05 * results[0].class_losses[0]
    ]
    assert min(safe) > 1.02 * np.median(expected.get_losses())


class AnomalyTask(QuadraticTask):
    """A logistic detector that flags nothing. Only 30% of the devices see anomalies."""

    def __init__(self, reporting, distance):
        super().__init__(
            0, reporting, tensors=[TensorSpec("weight", (1, 8)), TensorSpec("bias", (1,))]
        )
        self.start[-1], self._offset = -7, distance / np.sqrt(8)

    def evaluate(self, weights, drift=0.0):
        loss = self._measure_rows(weights, 0, 20_000, 0.06)[1]
        return Evaluation(loss, [loss])

    def _measure_job(self, job):
        return self._measure_rows(job.weights, job.seed, 64, 0.2 * (job.device_index % 10 < 3))

    def _measure_rows(self, weights, seed, row_count, anomaly_share):
        generator = np.random.default_rng(seed)
        labels = generator.random(row_count) < anomaly_share
        rows = generator.normal(size=(row_count, 9)) + self._offset * labels[:, None]
        rows[:, -1] = 1
        scores = rows @ weights
        gradient = (1 + np.tanh(scores / 2) - 2 * labels) @ rows / row_count
        return gradient, float(np.mean(np.logaddexp(0, scores) - labels * scores))


@pytest.mark.parametrize("reporting", ["validation", "loss"])
def test_rare_class_is_served_although_it_multiplies_a_median_loss_near_zero(reporting):
    losses = simulate_fleet(AnomalyTask(reporting, 3.5), 0, 10, device_count=100).get_losses()
    assert losses[-1] <= 0.4 * losses[0]


def test_minority_with_most_of_the_loss_cannot_double_that_of_the_others():
    for seed in range(2):
        assert compute_majority_peak_ratio(create_wrong_target_task(seed, "loss"), seed) <= 2
