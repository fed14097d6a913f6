"""M2 for trained values that are far larger than their useful changes."""

import numpy as np
import pytest

from fedpace.model.schema import TensorSpec
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.policy.properties.test_unequal_losses import compute_final_ratio


class CentroidTask(QuadraticTask):
    """As in k-means, a value that is far from its data gets no update."""

    def __init__(self, reporting, offsets):
        tensors = [TensorSpec("centroids", (8, 16))]
        super().__init__(0, reporting, tensors=tensors, scale=1.5, distance=0.7, noise=0.2)
        offsets = np.resize(np.float32(offsets), self.schema.size)
        self.start, self.optimum = self.start + offsets, self.optimum + offsets

    def _measure_job(self, job):
        gradient, loss = super()._measure_job(job)
        return gradient * (np.abs(job.weights - self.optimum) < 3), loss


@pytest.mark.parametrize("reporting", ["validation", "loss", "nothing"])
def test_offsets_of_columns_do_not_set_the_step_size(reporting):
    assert compute_final_ratio(CentroidTask(reporting, [230, 50]), 0, 8) <= 1.02


def test_diverged_training_of_a_small_fleet_restarts():
    offsets = 230 * np.random.default_rng(0).standard_normal(128)
    assert compute_final_ratio(CentroidTask("loss", offsets), 0, 8) <= 1.02
