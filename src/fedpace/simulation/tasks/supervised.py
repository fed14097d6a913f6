"""Local minibatch SGD and held-out evaluation, shared by the built-in tasks."""

import enum
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated, Protocol

import msgspec
import numpy as np

from fedpace.client.job import ValidationResult
from fedpace.errors import InputError
from fedpace.model.schema import ModelSchema, Vector, join_tensors
from fedpace.simulation.tasks.interface import DataClass, Evaluation, LocalUpdate, TrainingJob
from fedpace.simulation.tasks.networks import Array, Network, initialize_tensor

FALSE_ALARM_RATE = 0.05
VALIDATION_ROW_COUNT = 32  # That a device sets aside.
MAX_PARAMETER_COUNT = 100_000_000
# Stacks of this many weights measured fastest; see journal/simulator-speed.md.
_STACK_VALUE_COUNT = 200_000

Size = Annotated[int, msgspec.Meta(ge=1, le=10_000)]
Scale = Annotated[float, msgspec.Meta(ge=1e-12, le=1e12)]
_MAX_STEPS = 1000


class RandomStream(enum.IntEnum):
    """Stream 1 is the device model's."""

    WEIGHTS = 2
    DEVICE_DATA = 3
    HELD_OUT = 4
    ANOMALIES = 5


def create_generator(seed: int, stream: RandomStream, *indexes: int) -> np.random.Generator:
    return np.random.default_rng([seed, stream, *indexes])


class TaskOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    local_steps: Annotated[int, msgspec.Meta(ge=1, le=_MAX_STEPS)] = 4
    batch_size: Annotated[int, msgspec.Meta(ge=1, le=1024)] = 16
    learning_rate: Scale = 0.3
    # These three test a policy's robustness. `weight_scale` changes the unit of stored weights
    # and updates, and `update_scale` multiplies the updates alone.
    weight_scale: Scale = 1.0
    update_scale: Scale = 1.0
    zero_last_layer: bool = False

    def create_task(self, seed: int) -> "SupervisedTask":
        raise NotImplementedError


class Dataset(Protocol):
    @property
    def classes(self) -> Sequence[DataClass]: ...

    def create_device_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        """Return a device's samples, one per row, in random order."""

    def create_validation_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        """Return samples that no device trains on, of the device that an equal `generator` gave."""

    def create_examples(self, rows: Array, drift: float) -> tuple[Array, Array]:
        """Return the inputs and targets of rows, which may have several leading axes."""

    def score_model(self, network: Network, weights: Vector, drift: float) -> tuple[Array, Array]:
        """Return the held-out loss and the recall of each class."""


def compute_recall(negative_scores: Array, positive_scores: Array) -> float:
    """Return the share of positives above the score that FALSE_ALARM_RATE of negatives exceed."""
    rank = len(negative_scores) - 1 - int(FALSE_ALARM_RATE * len(negative_scores))
    threshold = np.partition(negative_scores, rank)[rank]
    return int(np.count_nonzero(positive_scores > threshold)) / len(positive_scores)


class SupervisedTask:
    supports_deadlines = True
    validation_sample_count = 16

    def __init__(self, options: TaskOptions, network: Network, dataset: Dataset, seed: int) -> None:
        self.options, self.network, self.dataset, self._seed = options, network, dataset, seed
        self.schema, self.classes = ModelSchema(tuple(network.tensors)), dataset.classes
        if self.schema.size > MAX_PARAMETER_COUNT:
            raise InputError(
                f"the model has {self.schema.size} parameters; the limit is {MAX_PARAMETER_COUNT}"
            )
        self._stack_size = max(1, _STACK_VALUE_COUNT // self.schema.size)
        self.job_sample_count = options.local_steps * options.batch_size
        self._device_rows: dict[tuple[int, int], Array] = {}
        self._validation_rows: tuple[tuple[int, int], Array] | None = None  # Of the last device.

    def create_weights(self) -> Vector:
        generator = create_generator(self._seed, RandomStream.WEIGHTS)
        tensors = [initialize_tensor(tensor, generator) for tensor in self.schema.tensors]
        if self.options.zero_last_layer:
            tensors[-2][:] = 0
        return join_tensors(tensor * self.options.weight_scale for tensor in tensors)

    def get_device_rows(self, device_index: int, class_index: int) -> Array:
        rows = self._device_rows.get((device_index, class_index))
        if rows is None:
            generator = create_generator(self._seed, RandomStream.DEVICE_DATA, device_index)
            rows = self.dataset.create_device_rows(class_index, generator)
            self._device_rows[device_index, class_index] = rows
        return rows

    def get_validation_rows(self, device_index: int, class_index: int) -> Array:
        key = (device_index, class_index)
        if self._validation_rows is None or self._validation_rows[0] != key:
            generator = create_generator(self._seed, RandomStream.DEVICE_DATA, device_index)
            self._validation_rows = key, self.dataset.create_validation_rows(class_index, generator)
        return self._validation_rows[1]

    def train(self, jobs: Sequence[TrainingJob]) -> list[LocalUpdate]:
        """A job's configuration can replace the options `learning_rate` and `local_steps`."""
        options, indexes_by_terms = self.options, defaultdict(list)
        for index, job in enumerate(jobs):
            step_count = min(job.configuration.get("local_steps", options.local_steps), _MAX_STEPS)
            row_count = max(1, round(job.work_fraction * (step_count * options.batch_size)))
            rate = job.configuration.get("learning_rate", options.learning_rate)
            indexes_by_terms[row_count, rate].append(index)
        updates: dict[int, LocalUpdate] = {}
        # A diverged job gives a non-finite update, which the coordinator refuses.
        with np.errstate(all="ignore"):
            for terms, indexes in indexes_by_terms.items():
                for start in range(0, len(indexes), self._stack_size):
                    stack = indexes[start : start + self._stack_size]
                    results = self._train_stack([jobs[index] for index in stack], *terms)
                    updates.update(zip(stack, results, strict=True))
        return [updates[index] for index in range(len(jobs))]

    def select_validation_rows(self, job: TrainingJob) -> Array:
        rows = self.get_validation_rows(job.device_index, job.class_index)
        indexes = np.arange(max(1, round(job.work_fraction * self.validation_sample_count)))
        return rows.take(indexes + job.seed % len(rows), axis=0, mode="wrap")

    def validate(self, jobs: Sequence[TrainingJob]) -> Sequence[float | ValidationResult]:
        losses, scale = [], np.float32(self.options.weight_scale)
        for job in jobs:
            rows = self.select_validation_rows(job)
            inputs, targets = self.dataset.create_examples(rows[None], job.drift)
            weights = job.weights[None] / scale
            with np.errstate(all="ignore"):
                loss = self.network.compute_gradients(
                    weights, inputs, targets, 1.0, np.empty_like(weights)
                )
            losses.append(float(loss[0]))
        return losses

    def evaluate(self, weights: Vector, drift: float = 0.0) -> Evaluation:
        with np.errstate(all="ignore"):
            unscaled = weights / np.float32(self.options.weight_scale)
            losses, recalls = self.dataset.score_model(self.network, unscaled, drift)
        loss = float(np.dot(losses, [data_class.share for data_class in self.classes]))
        return Evaluation(loss, losses.tolist(), recalls.tolist())

    def _train_stack(
        self, jobs: Sequence[TrainingJob], row_count: int, learning_rate: float
    ) -> list[LocalUpdate]:
        options = self.options
        inputs, targets, sample_counts = self._draw_examples(jobs, row_count)
        weights = np.array([job.weights for job in jobs])
        if options.weight_scale != 1:
            weights /= options.weight_scale
        step, losses = np.empty_like(weights), []
        for start in range(0, row_count, options.batch_size):
            batch = slice(start, start + options.batch_size)
            # A row of an incomplete minibatch counts as much as any other row.
            rate = learning_rate * min(1, (row_count - start) / options.batch_size)
            losses.append(
                self.network.compute_gradients(
                    weights, inputs[:, batch], targets[:, batch], -rate, step
                )
            )
            weights += step
        if options.weight_scale != 1:
            weights *= options.weight_scale
        for trained, job in zip(weights, jobs, strict=True):
            trained -= job.weights
        if options.update_scale != 1:
            weights *= options.update_scale
        # The first minibatch's loss is that of the base model.
        return list(map(LocalUpdate, weights, sample_counts, losses[0].tolist()))

    def _draw_examples(
        self, jobs: Sequence[TrainingJob], row_count: int
    ) -> tuple[Array, Array, list[int]]:
        """Each job cycles through its device's rows from a random start."""
        samples = [self.get_device_rows(job.device_index, job.class_index) for job in jobs]
        rows = np.empty((len(jobs), row_count, samples[0].shape[1]), samples[0].dtype)
        row_offsets = np.arange(row_count)
        for job, device_rows, job_rows in zip(jobs, samples, rows, strict=True):
            indexes = row_offsets + job.seed % len(device_rows)
            device_rows.take(indexes, axis=0, out=job_rows, mode="wrap")
        if len({job.drift for job in jobs}) == 1:
            inputs, targets = self.dataset.create_examples(rows, jobs[0].drift)
        else:
            examples = map(self.dataset.create_examples, rows, [job.drift for job in jobs])
            inputs, targets = map(np.array, zip(*examples, strict=True))
        counts = [len(device_rows) for device_rows in samples]
        if row_count < self.job_sample_count:
            counts = [min(count, row_count) for count in counts]
        return inputs, targets, counts
