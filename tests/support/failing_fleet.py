"""A fleet without validation, on which trained weights fail for some devices."""

import numpy as np

from fedpace.serving.check_ins import build_refusal_record
from tests.support.core import SCHEMA
from tests.support.virtual_fleet import VirtualFleet


class FailingFleet(VirtualFleet):
    """Training moves the weights from 0 to 1. Those above `limit` fail on `harmed_share`.

    A failed job's `outcome` is "refused", "reported", "no_loss" or "lost". Any job has it with the
    probability `random_share`, and `silent_share` of the devices never report a loss.
    """

    def __init__(
        self,
        outcome,
        harmed_share,
        *,
        limit=0.5,
        random_share=0.0,
        silent_share=0.0,
        device_count=300,
        seed=0,
    ):
        generator = np.random.default_rng(seed)
        self._outcome, self.limit = outcome, limit
        targets = generator.normal(1, 0.1, (device_count, SCHEMA.size))

        def train(index, weights):
            error = targets[index] - weights + generator.normal(0, 0.1, SCHEMA.size)
            is_harmed = index < harmed_share * device_count and weights.mean() > limit
            if is_harmed or generator.random() < random_share:
                return 0.1 * error, np.nan
            is_silent = index >= (1 - silent_share) * device_count
            return 0.1 * error, None if is_silent else float(np.mean(error**2))

        job_seconds = generator.uniform(5, 60, device_count)
        super().__init__(SCHEMA, np.zeros(SCHEMA.size), train, job_seconds)

    def get_served_mean(self):
        return float(self.read_served_weights().mean())

    def upload_update(self, index, version, update, loss):
        if loss is None or np.isfinite(loss):
            super().upload_update(index, version, update, loss)
        elif self._outcome == "no_loss":
            super().upload_update(index, version, update, None)
        elif self._outcome != "lost":
            job = f"meter-{index}", version if self._outcome == "refused" else None
            if record := build_refusal_record(self.state, *job, self.now_seconds):
                assert self.apply_record(record)
