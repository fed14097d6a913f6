"""Rounding continues exactly while the devices' reports show that it changes nothing."""

import numpy as np
import pytest

from fedpace.model.schema import TensorSpec
from tests.policy.properties.fleets import PLAIN_FEDBUFF, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask

_SIZE, _SPECIAL_COUNT = 96, 8


class SharedTensorTask(QuadraticTask):
    """The first values of the only tensor are `sensitivity` times as important as the others.

    Frozen ones shift the optimum of the next ones. Trained ones have a small learning rate.
    """

    def __init__(self, seed, reporting, sensitivity, is_frozen):
        super().__init__(seed, reporting, tensors=[TensorSpec("flat", (_SIZE,))], distance=0.05)
        self._sensitivity, self._is_frozen = sensitivity, is_frozen
        self.optimum[:_SPECIAL_COUNT] = self.start[:_SPECIAL_COUNT]
        self.is_rounded = []

    def evaluate(self, weights, drift=0.0):
        return super().evaluate(self._transform_weights(weights))

    def train(self, jobs):
        self.is_rounded += [np.array_equal(job.weights, np.float16(job.weights)) for job in jobs]
        return super().train(jobs)

    def _measure_job(self, job):
        weights = self._transform_weights(job.weights)
        gradient, loss = super()._measure_job(job._replace(weights=weights))
        gradient[:_SPECIAL_COUNT] *= 0 if self._is_frozen else 1 / self._sensitivity
        return gradient, loss

    def _transform_weights(self, weights):
        offsets, result = (weights - self.optimum)[:_SPECIAL_COUNT], np.float64(weights)
        result[:_SPECIAL_COUNT] = self.optimum[:_SPECIAL_COUNT]
        start = _SPECIAL_COUNT if self._is_frozen else 0
        result[start : start + _SPECIAL_COUNT] += self._sensitivity * offsets
        return result


@pytest.mark.parametrize(("reporting", "min_share"), [("validation", 0.85), ("nothing", 0.5)])
def test_model_with_unused_values_is_rounded(reporting, min_share):
    """An inactive ReLU's weights are such values. Probes are never rounded."""
    task = SharedTensorTask(0, reporting, 0, is_frozen=True)
    simulate_fleet(task, 0, 4, device_count=100)
    assert np.mean(task.is_rounded[len(task.is_rounded) // 2 :]) > min_share


@pytest.mark.parametrize("reporting", ["loss", "nothing"])
def test_sensitive_frozen_values_in_a_shared_tensor_end_the_rounding(reporting):
    task = SharedTensorTask(0, reporting, 30_000, is_frozen=True)
    losses = simulate_fleet(task, 0, 4, device_count=100).get_losses()
    assert any(task.is_rounded) and not any(task.is_rounded[len(task.is_rounded) // 2 :])
    assert losses.max() <= 1.05 * losses[0] and losses[-1] < 0.95 * losses[0]


def test_frozen_values_are_never_rounded_without_a_gate():
    task = SharedTensorTask(0, "loss", 30_000, is_frozen=True)
    simulate_fleet(task, 0, 2, device_count=100, coordinator=PLAIN_FEDBUFF)
    assert task.is_rounded and not any(task.is_rounded)


@pytest.mark.parametrize("reporting", ["loss", "nothing"])
def test_sensitive_trained_values_in_a_shared_tensor_end_the_rounding(reporting):
    task = SharedTensorTask(0, reporting, 10_000, is_frozen=False)
    losses = simulate_fleet(task, 0, 4, device_count=100, coordinator=PLAIN_FEDBUFF).get_losses()
    # Only losses show the effect, so without them no version may be rounded.
    assert any(task.is_rounded) == (reporting == "loss")
    assert not any(task.is_rounded[len(task.is_rounded) // 2 :])
    assert losses[-1] < losses[0]


@pytest.mark.parametrize(
    ("reporting", "sensitivity"), [("loss", 10_000), ("nothing", 10_000), ("nothing", 300)]
)
def test_default_policy_learns_beside_sensitive_values_in_a_shared_tensor(reporting, sensitivity):
    task = SharedTensorTask(0, reporting, sensitivity, is_frozen=False)
    expected, actual = (
        simulate_fleet(task, 0, 4, device_count=100, **fields).get_losses()
        for fields in ({"coordinator": PLAIN_FEDBUFF}, {})
    )
    assert actual.max() <= 1.05 * actual[0] and actual[-1] <= 1.02 * expected[-1]
