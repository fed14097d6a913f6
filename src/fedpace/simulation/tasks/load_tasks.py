"""The autoencoder and the forecaster, which both learn from daily load profiles.

Both detect an anomaly by a large prediction error.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import Protocol

import numpy as np

from fedpace.client.job import ValidationResult
from fedpace.model.schema import Vector
from fedpace.simulation.tasks.interface import DataClass, TrainingJob
from fedpace.simulation.tasks.load_profiles import SyntheticProfiles
from fedpace.simulation.tasks.measured_profiles import MeasuredProfiles
from fedpace.simulation.tasks.networks import (
    Array,
    DenseNetwork,
    Network,
    differentiate_squared_error,
)
from fedpace.simulation.tasks.readings import ReadingsOptions, read_readings
from fedpace.simulation.tasks.supervised import (
    RandomStream,
    Scale,
    Size,
    SupervisedTask,
    TaskOptions,
    compute_recall,
    create_generator,
)

_INJECTED_ROW_COUNT = 3  # Per validation: one of each kind of anomaly.


class ProfileSource(Protocol):
    @property
    def classes(self) -> Sequence[DataClass]: ...

    @property
    def readings_per_day(self) -> int: ...

    def create_device_rows(self, class_index: int, generator: np.random.Generator) -> Array: ...

    def create_validation_rows(self, class_index: int, generator: np.random.Generator) -> Array: ...

    def get_held_out_rows(self, class_index: int) -> Array: ...


class _ProfileOptions(TaskOptions, frozen=True):
    readings: ReadingsOptions | None = None  # None: synthetic profiles.
    reports_scores: bool = False  # Whether validation reports have the histograms of a detector.

    def build_task(self, network: Network, dataset: "ProfileDataset", seed: int) -> SupervisedTask:
        return (DetectorTask if self.reports_scores else SupervisedTask)(
            self, network, dataset, seed
        )

    def create_source(self, seed: int) -> ProfileSource:
        if self.readings is None:
            return SyntheticProfiles(seed)
        return MeasuredProfiles(read_readings(self.readings).values(), seed)


class AutoencoderOptions(_ProfileOptions, frozen=True):
    """Reconstructs a day through a linear code. The default sizes give 49,664 parameters."""

    hidden_size: Size = 192
    code_size: Size = 32

    def create_task(self, seed: int) -> SupervisedTask:
        source = self.create_source(seed)
        width = source.readings_per_day
        sizes = [width, self.hidden_size, self.code_size, self.hidden_size, width]
        network = DenseNetwork(sizes, differentiate_squared_error, linear_layers=[1])
        dataset = ProfileDataset(source, slice(None), slice(None), seed)
        return self.build_task(network, dataset, seed)


class ForecasterOptions(_ProfileOptions, frozen=True):
    """Predicts the last six hours of a day from the first eighteen."""

    hidden_size: Size = 64
    learning_rate: Scale = 0.1

    def create_task(self, seed: int) -> SupervisedTask:
        source = self.create_source(seed)
        input_size = source.readings_per_day * 3 // 4
        output_size = source.readings_per_day - input_size
        sizes = [input_size, self.hidden_size, self.hidden_size, output_size]
        network = DenseNetwork(sizes, differentiate_squared_error)
        dataset = ProfileDataset(source, slice(input_size), slice(input_size, None), seed)
        return self.build_task(network, dataset, seed)


class ProfileDataset:
    def __init__(
        self, source: ProfileSource, input_columns: slice, target_columns: slice, seed: int
    ) -> None:
        self._source, self._seed = source, seed
        self._input_columns, self._target_columns = input_columns, target_columns
        self.classes = source.classes

    def create_device_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        return self._source.create_device_rows(class_index, generator)

    def create_validation_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        return self._source.create_validation_rows(class_index, generator)

    def create_examples(self, rows: Array, drift: float) -> tuple[Array, Array]:
        if drift:
            rows = np.roll(rows, round(drift * self._source.readings_per_day / 24), axis=-1)
        return rows[..., self._input_columns], rows[..., self._target_columns]

    def compute_scores(self, network: Network, weights: Vector, rows: Array, drift: float) -> Array:
        """Return each row's mean squared error."""
        inputs, targets = self.create_examples(rows, drift)
        residuals = network.predict(weights, inputs) - targets
        scores: Array = np.vecdot(residuals, residuals) / residuals.shape[-1]
        return scores

    def create_anomalous_rows(self, rows: Array, generator: np.random.Generator) -> Array:
        anomalous = rows.copy()
        inject_anomalies(anomalous[:, self._target_columns], generator)
        return anomalous

    def score_model(self, network: Network, weights: Vector, drift: float) -> tuple[Array, Array]:
        """Each class has its own alarm threshold, or a poorly fitted class would score highest."""
        losses, recalls = [], []
        for rows in self._held_out_rows:
            normal, anomalous = self.compute_scores(network, weights, rows, drift)
            losses.append(float(normal.mean()))
            recalls.append(compute_recall(normal, anomalous))
        return np.array(losses), np.array(recalls)

    @cached_property
    def _held_out_rows(self) -> list[Array]:
        """For each class, the normal rows stacked on the same rows with anomalies."""
        generator = create_generator(self._seed, RandomStream.ANOMALIES)
        stacks = []
        for class_index in range(len(self.classes)):
            rows = self._source.get_held_out_rows(class_index)
            stacks.append(np.array([rows, self.create_anomalous_rows(rows, generator)]))
        return stacks


class DetectorTask(SupervisedTask):
    """Its devices also report each row's score, and those of copies with injected anomalies."""

    dataset: ProfileDataset

    def validate(self, jobs: Sequence[TrainingJob]) -> list[ValidationResult]:
        return list(map(self._score_job, jobs))

    def _score_job(self, job: TrainingJob) -> ValidationResult:
        rows, generator = self.select_validation_rows(job), np.random.default_rng(job.seed)
        anomalous = self.dataset.create_anomalous_rows(rows[:_INJECTED_ROW_COUNT], generator)
        weights = job.weights / np.float32(self.options.weight_scale)
        with np.errstate(all="ignore"):
            scores = self.dataset.compute_scores(
                self.network, weights, np.concatenate([rows, anomalous]), job.drift
            )
            normal_scores, anomaly_scores = np.split(scores, [len(rows)])
            loss = float(normal_scores.mean())
        return ValidationResult(loss, len(rows), normal_scores, anomaly_scores)


def inject_anomalies(rows: Array, generator: np.random.Generator) -> None:
    """Give the rows in turn a bypass that halves the load, a spike and a stuck register."""
    length = max(2, rows.shape[1] // 8)
    for index, row in enumerate(rows):
        start = generator.integers(max(1, len(row) - length + 1))
        window = row[start : start + length]
        if index % 3 == 0:
            window[:] = (window - 0.6) / 2
        elif index % 3 == 1:
            window[0] += generator.uniform(0.4, 1.2)
        else:
            window[:] = window[0]
