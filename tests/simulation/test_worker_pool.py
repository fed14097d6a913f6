import os

import numpy as np
import pytest

from fedpace.aggregation.sums import quantize_weights
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.virtual.worker_pool import start_worker_pool
from tests.support.simulations import MeanTask


@pytest.mark.parametrize("has_memfd", [True, False])
def test_jobs_trained_ahead_are_summed_or_discarded_in_bounded_memory(
    monkeypatch: pytest.MonkeyPatch, has_memfd: bool
) -> None:
    if not has_memfd:
        monkeypatch.delattr(os, "memfd_create", raising=False)

    def create_jobs(version: int) -> list[TrainingJob]:
        # MeanTask's update is (1 - weight) / 2, which is `version` here.
        weights = np.full(1, 1 - 2 * version, np.float32)
        return [TrainingJob(weights, device_index, 0, 0) for device_index in range(3)]

    with start_worker_pool(MeanTask(), 2) as pool:
        jobs = create_jobs(1)
        for version in range(1, 30):
            pool.add_job(jobs[0])
            pool.discard_job(jobs[1])
            pool.add_job(jobs[2])
            headers = pool.finish_jobs()
            assert headers.tolist() == [[1, version, 0, -1, -1]] * 2
            weights = quantize_weights(np.array([[1.0, 2.0]]), headers[:, 1])
            jobs = create_jobs(version + 1)
            totals = pool.sum_updates(np.ones(2, bool), weights, jobs)
            assert weights.scale_totals(totals).tolist() == [[3 * version]]
        # One version's two updates and the next one's three, from at most three base models.
        assert pool._update_allocator.row_count == 5
        assert pool._model_allocator.row_count <= 3
