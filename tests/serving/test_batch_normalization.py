"""What the gate can know about a model with running statistics, if each device's data is skewed."""

import numpy as np
import pytest

from tests.policy.properties.test_known_issues import SkewedBatchNormTask
from tests.support.batch_norm_task import ROW_COUNT, SCHEMA
from tests.support.virtual_fleet import VirtualFleet


class EvaluationModeTask(SkewedBatchNormTask):
    def train(self, device_index, weights):
        update, _ = super().train(device_index, weights)
        rows = self._draw_rows(ROW_COUNT)
        return update, self._compute_loss(weights, rows, uses_running_statistics=True)


def test_losses_in_evaluation_mode_protect_the_served_model():
    task = EvaluationModeTask()
    fleet = VirtualFleet(SCHEMA, task.initial, task.train, [600] * 100, None)
    served_ratios, candidate_ratios = [], []
    initial_loss = task.compute_inference_loss(task.initial)
    for minute in range(10, 200, 10):
        fleet.run_until(60 * minute)
        served, candidate = fleet.read_served_weights(), fleet.read_checkpoint().inference
        served_ratios.append(task.compute_inference_loss(served) / initial_loss)
        candidate_ratios.append(task.compute_inference_loss(candidate) / initial_loss)
    assert max(served_ratios) <= 1.05 < max(candidate_ratios)


class LosslessTask(SkewedBatchNormTask):
    def train(self, device_index, weights):
        return super().train(device_index, weights)[0], None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slopes omit the running statistics")
def test_served_model_is_protected_without_any_loss():
    task = LosslessTask()
    fleet = VirtualFleet(SCHEMA, task.initial, task.train, [600] * 100, None)
    limit = 1.05 * task.compute_inference_loss(task.initial)
    for minute in range(10, 360, 10):
        fleet.run_until(60 * minute)
        assert task.compute_inference_loss(fleet.read_served_weights()) <= limit


def test_losses_in_training_mode_cannot_decide_for_both_kinds_of_firmware():
    """Two fleets train alike, so they send the same updates, with or without the same losses.

    One predicts with the running statistics, and the other with those of each batch.
    """
    task = SkewedBatchNormTask()
    candidate = task.initial.copy()
    for _ in range(300):
        candidate += 3 * np.mean([task.train(index, candidate)[0] for index in range(8)], axis=0)

    def compute_batch_loss(weights):
        return np.mean([task.train(index, weights)[1] for index in range(400)])

    assert compute_batch_loss(candidate) < 0.95 * compute_batch_loss(task.initial)
    assert task.compute_inference_loss(candidate) > 1.05 * task.compute_inference_loss(task.initial)
