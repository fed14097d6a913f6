"""Isolates the engines from mistakes in a task that a user supplies by import path."""

from collections.abc import Sequence
from typing import cast

import numpy as np

from fedpace.client.job import ValidationResult
from fedpace.errors import InputError
from fedpace.model.schema import Vector
from fedpace.simulation.tasks.interface import (
    Evaluation,
    LocalUpdate,
    Task,
    TrainingJob,
    ValidationTask,
    get_validation_sample_count,
    supports_validation,
)

_TASK_MEMBERS = ("schema", "classes", "create_weights", "train", "evaluate")


class UserTask:
    """Passes copies of the weights to `task`, and validates and converts what it returns.

    Jobs share their base weights with the coordinator. A read-only flag would not protect them,
    because `torch.from_numpy` ignores it.
    """

    def __init__(self, name: str, task: Task) -> None:
        if missing := [member for member in _TASK_MEMBERS if not hasattr(task, member)]:
            raise InputError(f"task {name!r} lacks {missing} of the Task protocol")
        self._name, self._task = name, task
        self.schema, self.classes = task.schema, task.classes
        self.supports_deadlines = bool(getattr(task, "supports_deadlines", False))
        self.job_sample_count = getattr(task, "job_sample_count", 0)
        if self.supports_deadlines and not self.job_sample_count >= 1:
            raise InputError(
                f"task {name!r} has supports_deadlines=True, so it needs a job_sample_count of at "
                f"least 1, got {self.job_sample_count!r}"
            )
        if supports_validation(task):
            self.validate = self._validate_jobs
            self.validation_sample_count = get_validation_sample_count(task)

    def create_weights(self) -> Vector:
        return self._convert_vector(self._task.create_weights(), "create_weights()")

    def train(self, jobs: Sequence[TrainingJob]) -> list[LocalUpdate]:
        updates = self._task.train([job._replace(weights=job.weights.copy()) for job in jobs])
        if len(updates) != len(jobs) or not all(isinstance(item, LocalUpdate) for item in updates):
            raise InputError(f"train() of task {self._name!r} must return a LocalUpdate per job")
        return [
            LocalUpdate(self._convert_vector(delta, "delta"), int(sample_count), float(loss))
            for delta, sample_count, loss in updates
        ]

    def evaluate(self, weights: Vector, drift: float = 0.0) -> Evaluation:
        result = self._task.evaluate(weights.copy(), drift)
        if not isinstance(result, Evaluation):
            raise InputError(
                f"evaluate() of task {self._name!r} must return an Evaluation, "
                f"got {type(result).__name__}"
            )
        losses, recalls = [*map(float, result.class_losses)], [*map(float, result.class_recalls)]
        if {len(losses), len(recalls)} - {0, len(self.classes)}:
            raise InputError(
                f"class_losses and class_recalls of task {self._name!r} must be empty or have "
                f"{len(self.classes)} values, got {len(losses)} and {len(recalls)}"
            )
        return Evaluation(float(result.loss), losses, recalls)

    def _validate_jobs(self, jobs: Sequence[TrainingJob]) -> list[float | ValidationResult]:
        copies = [job._replace(weights=job.weights.copy()) for job in jobs]
        result = cast(ValidationTask, self._task).validate(copies)
        try:
            return [
                item if isinstance(item, ValidationResult) else float(item)
                for item, _ in zip(result, jobs, strict=True)
            ]
        except (TypeError, ValueError):
            raise InputError(
                f"validate() of task {self._name!r} must return a number per job, or a "
                f"ValidationResult, "
                f"got {result!r:.80}"
            ) from None

    def _convert_vector(self, values: Vector, source: str) -> Vector:
        """Return a copy, because the task may reuse its buffer."""
        vector: Vector = np.asarray(values).astype(np.float32)
        if vector.shape != (self.schema.size,):
            raise InputError(
                f"{source} of task {self._name!r} must be a flat vector with "
                f"shape=({self.schema.size},), got {vector.shape}"
            )
        return vector
