"""What a simulation needs from a learning task. Users implement `Task` for their own model.

Every result must be a pure function of the arguments and of the task's options and seed, because
each process builds its own copy of the task and jobs are grouped arbitrarily.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol, cast

import msgspec

from fedpace.client.job import ValidationResult
from fedpace.model.schema import ModelSchema, Vector
from fedpace.protocol.metrics import NO_METRICS, ModelMetrics

MAJORITY, MINORITY = "majority", "minority"


class DataClass(NamedTuple):
    """A kind of device data. Scenarios that tie speed to data give MINORITY to slow devices."""

    name: str
    share: float  # Of the population; the shares add up to 1.
    group: str = MAJORITY


class TrainingJob(NamedTuple):
    weights: Vector  # The base version. It must not be modified.
    device_index: int
    class_index: int
    seed: int  # Differs from job to job.
    drift: float = 0.0
    work_fraction: float = 1.0  # Of the usual job. It is below 1 only for a DeadlineTask.
    upload_encoding: int = 0  # For the simulator, which rounds the update. A task ignores it.
    configuration: Mapping[str, int | float] = {}  # The setting `jobs.configuration`.


class LocalUpdate(NamedTuple):
    delta: Vector  # Trained minus base weights.
    sample_count: int
    training_loss: float


class Evaluation(msgspec.Struct, frozen=True):
    """Held-out quality. Lists follow `Task.classes`; recall is at a fixed false-alarm rate."""

    loss: float
    class_losses: list[float] = []
    class_recalls: list[float] = []

    @property
    def worst_class_loss(self) -> float:
        return max(self.class_losses, default=self.loss)


class Task(Protocol):
    @property
    def schema(self) -> ModelSchema: ...

    @property
    def classes(self) -> Sequence[DataClass]: ...

    def create_weights(self) -> Vector:
        """Return the untrained model."""

    def train(self, jobs: Sequence[TrainingJob]) -> Sequence[LocalUpdate]:
        """Return one update per job."""

    def evaluate(self, weights: Vector, drift: float = 0.0) -> Evaluation:
        """Return the quality on held-out data that is shifted by `drift`."""


class DeadlineTask(Task, Protocol):
    """A task that obeys `TrainingJob.work_fraction`, and reports the samples that it used."""

    @property
    def supports_deadlines(self) -> bool: ...

    @property
    def job_sample_count(self) -> int:
        """The samples that the usual job processes."""


def get_job_sample_count(task: Task) -> int:
    """Return the samples of a DeadlineTask's usual job, or 0 if `task` cannot stop early."""
    if not getattr(task, "supports_deadlines", False):
        return 0
    return cast(DeadlineTask, task).job_sample_count


class ValidationTask(Task, Protocol):
    """A task whose devices can take part in the validation gate.

    If it has the attribute `validation_sample_count`, `validate` scores that many rows times
    `TrainingJob.work_fraction`, so that a slow device can report sooner.
    """

    def validate(self, jobs: Sequence[TrainingJob]) -> Sequence[float | ValidationResult]:
        """Return the loss of each job's weights on rows that its device never trains on.

        Jobs that differ only in their weights must select the same rows.
        """


def validate_models(
    task: ValidationTask, jobs: Sequence[TrainingJob], sample_count: int
) -> tuple[list[float], list[ModelMetrics], int]:
    """Return each job's loss and metrics, and the report's sample count.

    A ValidationResult has its own count, which replaces the planned `sample_count`.
    """
    losses, metrics = [], []
    for result in task.validate(jobs):
        if isinstance(result, ValidationResult):
            losses.append(float(result.loss))
            metrics.append(result.build_metrics())
            sample_count = result.sample_count
        else:
            losses.append(float(result))
            metrics.append(NO_METRICS)
    return losses, metrics, sample_count


def supports_validation(task: Task) -> bool:
    return callable(getattr(task, "validate", None))


def get_validation_sample_count(task: Task) -> int:
    """Return the rows of a whole validation, or 0 if `task` cannot score fewer."""
    return int(getattr(task, "validation_sample_count", 0))
