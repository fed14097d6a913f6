"""A `Task` made of a model, a population of devices and a local optimizer."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import cache, cached_property
from typing import Literal, Protocol

import numpy as np

from benchmarks.policy.suite.autodiff import Array
from benchmarks.policy.suite.network import Model
from fedpace.model.schema import Vector
from fedpace.simulation.tasks.interface import (
    MINORITY,
    DataClass,
    Evaluation,
    LocalUpdate,
    TrainingJob,
)

CLASSES = (DataClass("common", 0.5), DataClass("frequent", 0.3), DataClass("rare", 0.2, MINORITY))
VALIDATION_ROW_COUNT = 8

_MAX_BATCH_JOB_COUNT = 64  # Keeps the intermediate values in the processor's cache.
_MAX_EPOCH_COUNT = 2
_HELD_OUT_ROWS_PER_DEVICE = 4
_PRETRAINING_BATCH_SIZE = 64

Rows = tuple[Array, Array]  # Inputs and targets.
OptimizerName = Literal["sgd", "momentum", "adam"]


class _Stream(IntEnum):
    WEIGHTS, DEVICE, HELD_OUT, PRETRAINING = range(4)


class Population(Protocol):
    def create_rows(
        self,
        generator: np.random.Generator,
        class_index: int,
        row_count: int,
        drift: float,
        is_held_out: bool,
    ) -> Rows:
        """Return up to `row_count` rows of a new device, starting with its validation rows."""


@dataclass(frozen=True)
class LocalTraining:
    """A job has `step_count` steps, or fewer if those would exceed two epochs."""

    optimizer: OptimizerName
    learning_rate: float
    step_count: int
    batch_size: int
    median_row_count: int
    row_count_sigma: float  # Of the log-normal distribution of the devices' row counts.


@dataclass(frozen=True)
class Pretraining:
    """Central training with Adam on other devices, stopped early on their validation rows."""

    device_count: int
    drift: float = 0.0
    class_count: int = len(CLASSES)  # Only this many of the classes occur.
    step_count: int = 600
    learning_rate: float = 0.01


class Optimizer:
    """Starts without state, as a device does for each job."""

    def __init__(self, name: OptimizerName) -> None:
        self._name, self._step_count = name, 0
        self._mean: Array | float = 0.0
        self._square: Array | float = 0.0

    def compute_direction(self, gradients: Array) -> Array:
        if self._name == "sgd":
            return gradients
        self._mean = mean = 0.9 * self._mean + gradients
        if self._name == "momentum":
            return mean
        self._step_count += 1
        self._square = 0.999 * self._square + gradients * gradients
        deviation = np.sqrt(self._square * (0.001 / (1 - 0.999**self._step_count)))
        return mean * (0.1 / (1 - 0.9**self._step_count)) / (deviation + 1e-8)


class SuiteTask:
    """`seed` selects the devices and the initial weights, but not the held-out devices."""

    classes = CLASSES
    supports_deadlines = True
    validation_sample_count = VALIDATION_ROW_COUNT

    def __init__(
        self,
        model: Model,
        population: Population,
        training: LocalTraining,
        pretraining: Pretraining | None,
        *,
        seed: int,
        reports_loss: bool = True,
        held_out_row_count: int = 768,  # Per class.
    ) -> None:
        self.model, self.schema, self.reports_loss = model, model.schema, reports_loss
        self._population, self._training, self._pretraining = population, training, pretraining
        self._seed, self._held_out_row_count = seed, held_out_row_count
        self.job_sample_count = training.step_count * training.batch_size
        self._device_rows: dict[tuple[int, int, float], Rows] = {}
        self._held_out_rows: dict[float, Rows] = {}

    def create_weights(self) -> Vector:
        """Return the case's start, which is pretrained if the case is."""
        return self._initial_weights.copy()

    def train(self, jobs: Sequence[TrainingJob]) -> list[LocalUpdate]:
        with np.errstate(all="ignore"):
            return [update for batch in _split_jobs(jobs) for update in self._train_batch(batch)]

    def validate(self, jobs: Sequence[TrainingJob]) -> list[float]:
        """Return the loss of each job's weights on rows that its device never trains on."""
        losses: list[float] = []
        for batch in _split_jobs(jobs):
            inputs, targets = (
                np.array([values[:VALIDATION_ROW_COUNT] for values in column])
                for column in zip(*map(self.get_device_rows, batch), strict=True)
            )
            weights = np.array([job.weights for job in batch])
            with np.errstate(all="ignore"):
                row_losses = self.model.compute_losses(weights, inputs, targets)
                for job, values in zip(batch, row_losses, strict=True):
                    row_count = max(1, round(job.work_fraction * VALIDATION_ROW_COUNT))
                    losses.append(float(values[:row_count].mean()))
        return losses

    def evaluate(self, weights: Vector, drift: float = 0.0) -> Evaluation:
        if drift not in self._held_out_rows:
            self._held_out_rows[drift] = self._create_held_out_rows(drift)
        inputs, targets = self._held_out_rows[drift]
        with np.errstate(all="ignore"):
            losses = self.model.compute_losses(weights[None], inputs[None], targets[None])
            class_losses = losses.reshape(len(CLASSES), -1).mean(1, dtype=np.float64)
            loss = float(class_losses @ [item.share for item in CLASSES])
        return Evaluation(loss, class_losses.tolist())

    def get_device_rows(self, job: TrainingJob) -> Rows:
        """Return the validation rows of the job's device, followed by its training rows."""
        key = (job.device_index, job.class_index, job.drift)
        if key not in self._device_rows:
            generator = np.random.default_rng([self._seed, _Stream.DEVICE, job.device_index])
            self._device_rows[key] = self._create_rows(generator, job.class_index, job.drift)
        return self._device_rows[key]

    def create_unseen_rows(self, job: TrainingJob, row_count: int) -> Rows:
        """Return further rows of the job's device. A finite population may have none."""
        generator = np.random.default_rng([self._seed, _Stream.DEVICE, job.device_index])
        inputs, targets = self._create_rows(generator, job.class_index, job.drift, row_count)
        used_count = len(self.get_device_rows(job)[0])
        return inputs[used_count:], targets[used_count:]

    def _create_rows(
        self, generator: np.random.Generator, class_index: int, drift: float, extra_count: int = 0
    ) -> Rows:
        training = self._training
        ratio = min(max(generator.lognormal(0, training.row_count_sigma), 0.25), 4)
        row_count = VALIDATION_ROW_COUNT + round(ratio * training.median_row_count) + extra_count
        return self._population.create_rows(generator, class_index, row_count, drift, False)

    def _create_held_out_rows(self, drift: float) -> Rows:
        generator, row_count = np.random.default_rng(_Stream.HELD_OUT), _HELD_OUT_ROWS_PER_DEVICE
        return _join_rows(
            [
                self._population.create_rows(generator, class_index, row_count, drift, True)
                for class_index in range(len(CLASSES))
                for _ in range(self._held_out_row_count // row_count)
            ]
        )

    def _train_batch(self, jobs: Sequence[TrainingJob]) -> list[LocalUpdate]:
        training = self._training
        batch_size, usual_count = training.batch_size, self.job_sample_count
        job_inputs, job_targets, counts = [], [], []
        for job in jobs:
            inputs, targets = self.get_device_rows(job)
            row_count = len(inputs) - VALIDATION_ROW_COUNT
            indexes = _get_row_indexes(row_count, job.seed % row_count, usual_count)
            job_inputs.append(inputs.take(indexes, 0))
            job_targets.append(targets.take(indexes, 0))
            step_count = math.ceil(_MAX_EPOCH_COUNT * row_count / batch_size)
            count = min(usual_count, step_count * batch_size) * job.work_fraction
            counts.append(min(max(1, round(count)), usual_count))
        inputs, targets = np.array(job_inputs), np.array(job_targets)
        is_used = (np.arange(usual_count) < np.array(counts)[:, None]).astype(np.float32)
        base = np.array([job.weights for job in jobs])
        weights, optimizer = base.copy(), Optimizer(training.optimizer)
        base_losses, minimum_count = np.full(len(jobs), math.nan), min(counts)
        for start in range(0, max(counts), batch_size):
            rows = np.s_[:, start : start + batch_size]
            previous = weights.copy() if start >= minimum_count else None
            losses, gradients = self.model.compute_gradients(
                weights, inputs[rows], targets[rows], is_used[rows] / batch_size, "fleet"
            )
            weights -= training.learning_rate * optimizer.compute_direction(gradients)
            if start == 0 and self.reports_loss:  # The protocol asks for the base model's loss.
                base_losses = (losses * is_used[rows]).sum(1) / is_used[rows].sum(1)
            if previous is not None:  # Finished jobs keep their weights and statistics.
                np.copyto(weights, previous, where=is_used[:, start, None] == 0)
        return list(map(LocalUpdate, weights - base, counts, base_losses.tolist()))

    @cached_property
    def _initial_weights(self) -> Vector:
        weights = self.model.create_weights(np.random.default_rng([self._seed, _Stream.WEIGHTS]))
        if self._pretraining is None:
            return weights
        with np.errstate(all="ignore"):
            return self._pretrain_weights(weights, self._pretraining)

    def _pretrain_weights(self, start: Vector, pretraining: Pretraining) -> Vector:
        generator = np.random.default_rng([self._seed, _Stream.PRETRAINING])
        shares = np.array([item.share for item in CLASSES[: pretraining.class_count]])
        indexes = generator.choice(len(shares), pretraining.device_count, p=shares / shares.sum())
        devices = [self._create_rows(generator, index, pretraining.drift) for index in indexes]
        inputs, targets = _join_rows(devices, slice(VALIDATION_ROW_COUNT, None))
        validation = [rows[None] for rows in _join_rows(devices, slice(VALIDATION_ROW_COUNT))]
        weights, optimizer = start[None].copy(), Optimizer("adam")
        row_weights = np.full((1, _PRETRAINING_BATCH_SIZE), 1 / _PRETRAINING_BATCH_SIZE, np.float32)
        best_loss, best_weights = math.inf, start
        for step in range(1, pretraining.step_count + 1):
            rows = generator.integers(len(inputs), size=row_weights.shape)
            _, gradients = self.model.compute_gradients(
                weights, inputs[rows], targets[rows], row_weights, "pretraining"
            )
            rate = pretraining.learning_rate * min(1, 2 - 2 * step / pretraining.step_count)
            weights -= rate * optimizer.compute_direction(gradients)
            if step % 25 == 0:
                loss = self.model.compute_losses(weights, *validation).mean()
                if loss < best_loss:
                    best_loss, best_weights = loss, weights[0].copy()
        return best_weights


@cache
def _get_row_indexes(row_count: int, first_row: int, count: int) -> Array:
    return VALIDATION_ROW_COUNT + (first_row + np.arange(count)) % row_count


def _split_jobs(jobs: Sequence[TrainingJob]) -> list[Sequence[TrainingJob]]:
    size = _MAX_BATCH_JOB_COUNT
    return [jobs[start : start + size] for start in range(0, len(jobs), size)]


def _join_rows(devices: Sequence[Rows], rows: slice = slice(None)) -> Rows:
    return (
        np.concatenate([inputs[rows] for inputs, _ in devices]),
        np.concatenate([targets[rows] for _, targets in devices]),
    )
