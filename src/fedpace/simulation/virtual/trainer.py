"""Trains the jobs of the next version in one process, and sums their updates."""

from collections.abc import Sequence
from itertools import compress
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from fedpace.aggregation.sums import FixedPointWeights, IntegerArray, sum_updates
from fedpace.model.arithmetic import Float64Array
from fedpace.model.encoding import compute_payload_norm
from fedpace.simulation.tasks.interface import LocalUpdate, Task, TrainingJob


class Trainer(Protocol):
    """For each version: any number of `add_job` calls, `finish_jobs`, then at most one sum."""

    def add_job(self, job: TrainingJob) -> None: ...

    def finish_jobs(self) -> Float64Array:
        """Return each job's sample count, update norm and training loss, one row per job."""

    def sum_updates(
        self, is_applied: NDArray[np.bool_], weights: FixedPointWeights
    ) -> IntegerArray:
        """Return the exact totals of the finished jobs that `is_applied` selects."""


class LocalTrainer:
    def __init__(self, task: Task) -> None:
        self._task = task
        self._jobs: list[TrainingJob] = []
        self._updates: list[LocalUpdate] = []
        self._headers: list[tuple[int, float, float]] = []
        self._finished_updates: Sequence[LocalUpdate] = []

    def add_job(self, job: TrainingJob) -> None:
        self._jobs.append(job)

    def train_added_jobs(self) -> None:
        self._finished_updates = []
        for update in self._task.train(self._jobs) if self._jobs else ():
            norm = compute_payload_norm(update.delta)
            self._headers.append((update.sample_count, norm, update.training_loss))
            self._updates.append(update)
        self._jobs = []

    def finish_jobs(self) -> Float64Array:
        self.train_added_jobs()
        headers = np.array(self._headers, np.float64).reshape(-1, 3)
        self._finished_updates, self._updates, self._headers = self._updates, [], []
        return headers

    def sum_updates(
        self, is_applied: NDArray[np.bool_], weights: FixedPointWeights
    ) -> IntegerArray:
        deltas = (update.delta for update in compress(self._finished_updates, is_applied))
        return sum_updates(deltas, weights.update_shifts, weights.integers, self._task.schema.size)
