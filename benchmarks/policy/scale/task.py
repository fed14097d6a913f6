"""A problem of this suite as a task of the simulator."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from benchmarks.policy.scale import confirmation, development, held_out, unseen
from benchmarks.policy.scale.data import CLASSES, Array, Sample
from benchmarks.policy.scale.graph import Graph
from benchmarks.policy.scale.storage import load_cached_array
from benchmarks.policy.scale.trainer import Trainer
from fedpace.model.schema import ModelSchema, TensorSpec, Vector
from fedpace.simulation.tasks.interface import MAJORITY, Evaluation, LocalUpdate, TrainingJob

PROBLEMS = development.PROBLEMS | confirmation.PROBLEMS | held_out.PROBLEMS | unseen.PROBLEMS
# Per class. Devices whose indexes are equal modulo the number of households share their rows.
_TRAINING_ROW_COUNT, _TEST_HOUSEHOLD_COUNT, _VALIDATION_HOUSEHOLD_COUNT = 2700 * 64, 768, 1024
_PRETRAINING_SHAPE, _PRETRAINING_BATCH_SIZE, _PRETRAINING_RATE = (100, 64), 64, 2e-3


class ScaleTask:
    """The seed decides the initial weights. The rows are the same for every seed."""

    classes = CLASSES
    validation_sample_count = 16

    def __init__(
        self,
        seed: int,
        problem: str,
        reports_loss: bool = True,
        supports_deadlines: bool = False,
        learning_rate: float | None = None,
    ) -> None:
        self._name, self._seed, self._problem = problem, seed, PROBLEMS[problem]
        if learning_rate is not None:
            self._problem = self._problem._replace(local_rate=learning_rate)
        self._reports_loss, self.supports_deadlines = reports_loss, supports_deadlines
        self.job_sample_count = self._problem.step_count * self._problem.batch_size
        self._probe = self._generate_rows(0, 2, 2)
        self._graph = Graph(self._probe.shape[-1], seed)
        self._problem.build_loss(self._graph)
        self.trainer = Trainer(self._problem, self._graph)
        tensors = enumerate(self._graph.tensors)
        self.schema = ModelSchema(tuple(TensorSpec(f"t{n:02}", t.shape) for n, t in tensors))
        self._household_count = _TRAINING_ROW_COUNT // self._problem.row_count
        self._rows = self._load_rows(1, self._household_count, self._problem.row_count)
        self.test_rows = self._load_rows(2, _TEST_HOUSEHOLD_COUNT, 1)[:, :, 0]
        self._validation_rows = self._load_rows(
            3, _VALIDATION_HOUSEHOLD_COUNT, self.validation_sample_count
        )

    def create_weights(self) -> Vector:
        weights = np.concatenate([tensor.ravel() for tensor in self._graph.tensors])
        return self._pretrain_weights(weights) if self._problem.pretraining_step_count else weights

    def train_columns(
        self,
        weights: Sequence[Vector],
        class_indexes: ArrayLike,
        device_indexes: ArrayLike,
        seeds: ArrayLike,
        step_counts: ArrayLike | None = None,
    ) -> tuple[Vector, Vector]:
        """Return the updates and the losses of the jobs that the columns describe."""
        households = np.multiply(class_indexes, self._household_count, dtype=np.int64)
        households += np.remainder(device_indexes, self._household_count)
        jobs = np.empty((len(weights), 4), np.int64)
        jobs[:, 0] = [item.ctypes.data for item in weights]
        jobs[:, 1] = self._rows.ctypes.data + households * self._rows.strides[1]
        jobs[:, 2] = np.remainder(seeds, self._problem.row_count)
        jobs[:, 3] = self._problem.step_count if step_counts is None else step_counts
        updates, losses = self.trainer.train_jobs(jobs)
        return updates, losses if self._reports_loss else np.full_like(losses, np.nan)

    def train(self, jobs: Sequence[TrainingJob]) -> list[LocalUpdate]:
        step_counts = [max(1, round(job.work_fraction * self._problem.step_count)) for job in jobs]
        updates, losses = self.train_columns(
            [np.ascontiguousarray(job.weights, np.float32) for job in jobs],
            [job.class_index for job in jobs],
            [job.device_index for job in jobs],
            [job.seed for job in jobs],
            step_counts,
        )
        return [
            LocalUpdate(update, step_count * self._problem.batch_size, loss)
            for update, step_count, loss in zip(updates, step_counts, losses.tolist(), strict=True)
        ]

    def validate(self, jobs: Sequence[TrainingJob]) -> list[float]:
        losses = []
        for job in jobs:
            household = job.device_index % _VALIDATION_HOUSEHOLD_COUNT
            row_count = max(1, round(job.work_fraction * self.validation_sample_count))
            rows = self._validation_rows[job.class_index, household, :row_count]
            losses.append(self.trainer.compute_loss(job.weights, rows))
        return losses

    def evaluate(self, weights: Vector, drift: float = 0.0) -> Evaluation:
        losses = [self.trainer.compute_loss(weights, rows) for rows in self.test_rows]
        return Evaluation(float(np.dot(losses, [item.share for item in CLASSES])), losses)

    def _load_rows(self, stream: int, household_count: int, row_count: int) -> Array:
        return load_cached_array(
            f"{self._name}-{stream}-{household_count}-{row_count}",
            self._probe.tobytes(),
            lambda: self._generate_rows(stream, household_count, row_count),
        )

    def _generate_rows(
        self, stream: int, household_count: int, row_count: int, is_pretraining: bool = False
    ) -> Array:
        samples = [
            Sample(np.random.default_rng([stream, index]), index, household_count, row_count)
            for index, item in enumerate(CLASSES)
            if item.group == MAJORITY or not is_pretraining
        ]
        generate_rows = self._problem.generate_rows
        parts = [generate_rows(item._replace(is_pretraining=is_pretraining)) for item in samples]
        return np.array(parts, np.float16, order="C")

    def _pretrain_weights(self, weights: Vector) -> Vector:
        rows = self._generate_rows(4, *_PRETRAINING_SHAPE, is_pretraining=True)
        rows, generator = rows.reshape(-1, rows.shape[-1]), np.random.default_rng(self._seed)
        first, second = np.zeros_like(weights), np.zeros_like(weights)
        for step in range(1, self._problem.pretraining_step_count + 1):
            batch = rows[generator.integers(len(rows), size=_PRETRAINING_BATCH_SIZE)]
            gradient = self.trainer.compute_gradient(weights, batch)
            first += 0.1 / (1 - 0.9**step) * (gradient - first)
            second += 0.001 / (1 - 0.999**step) * (gradient * gradient - second)
            weights = weights - _PRETRAINING_RATE * first / (np.sqrt(second) + 1e-8)
        return weights
