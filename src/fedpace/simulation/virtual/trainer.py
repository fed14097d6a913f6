"""Trains the jobs of the next version in one process, and sums their updates."""

from collections.abc import Iterable, Sequence
from itertools import compress
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from fedpace.aggregation.sums import FixedPointWeights, IntegerArray, sum_updates
from fedpace.ledger.updates import NO_ROLE_NORMS
from fedpace.model.arithmetic import Float64Array
from fedpace.model.encoding import compute_payload_norm, compute_role_norms, round_vector
from fedpace.model.schema import Vector
from fedpace.simulation.tasks.interface import Task, TrainingJob

HEADER_COLUMNS = "sample_count", "norm", "training_loss", "parameter_norm", "statistic_norm"
HEADER_COLUMN_COUNT = len(HEADER_COLUMNS)


class Trainer(Protocol):
    """For each version: any number of `add_job` calls, `finish_jobs`, then at most one sum."""

    def add_job(self, job: TrainingJob) -> None: ...

    def discard_job(self, job: TrainingJob) -> None:
        """Release what is held for a job that was refused, and so will never be added."""

    def finish_jobs(self) -> Float64Array:
        """Return one row of HEADER_COLUMNS per job."""

    def get_update(self, index: int) -> Vector:
        """Return the update of one of the finished jobs."""

    def sum_updates(
        self,
        is_applied: NDArray[np.bool_],
        weights: FixedPointWeights,
        upcoming_jobs: Iterable[TrainingJob],
    ) -> IntegerArray:
        """Return the exact totals of the finished jobs that `is_applied` selects.

        `upcoming_jobs` will soon be added or discarded. They may be trained during the step.
        """


def train_jobs(task: Task, jobs: Sequence[TrainingJob]) -> tuple[list[Vector], Float64Array]:
    """Return the updates as the coordinator decodes them, and their headers."""
    updates = task.train(jobs) if jobs else ()
    deltas = [
        round_vector(task.schema, update.delta, job.upload_encoding)
        for job, update in zip(jobs, updates, strict=True)
    ]
    headers = [
        (
            update.sample_count,
            compute_payload_norm(delta),
            update.training_loss,
            *(compute_role_norms(task.schema, delta) or NO_ROLE_NORMS),
        )
        for update, delta in zip(updates, deltas, strict=True)
    ]
    return deltas, np.array(headers, np.float64).reshape(-1, HEADER_COLUMN_COUNT)


class LocalTrainer:
    def __init__(self, task: Task) -> None:
        self._task = task
        self._jobs: list[TrainingJob] = []
        self._deltas: list[Vector] = []

    def add_job(self, job: TrainingJob) -> None:
        self._jobs.append(job)

    def discard_job(self, job: TrainingJob) -> None:
        """Nothing is held, because this trainer ignores `upcoming_jobs`."""

    def finish_jobs(self) -> Float64Array:
        self._deltas.clear()  # Lets the new updates reuse the memory.
        self._deltas, headers = train_jobs(self._task, self._jobs)
        self._jobs = []
        return headers

    def get_update(self, index: int) -> Vector:
        return self._deltas[index]

    def sum_updates(
        self,
        is_applied: NDArray[np.bool_],
        weights: FixedPointWeights,
        upcoming_jobs: Iterable[TrainingJob],
    ) -> IntegerArray:
        deltas = compress(self._deltas, is_applied)
        return sum_updates(
            deltas, weights.update_shifts, weights.integers, self._task.schema.size, weights.buffers
        )
