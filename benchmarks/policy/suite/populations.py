"""Synthetic device data. A drift is an angle that turns the true model towards another one."""

import math
from typing import Literal, NamedTuple

import numpy as np

from benchmarks.policy.suite.autodiff import Array
from benchmarks.policy.suite.task import CLASSES, Rows

TargetKind = Literal["real", "label", "binary"]


class DataConditions(NamedTuple):
    generator: np.random.Generator  # Draws the true model.
    scale: float  # Of the inputs.
    noise: float
    skew: float


def rotate_pair(pair: Array, drift: float) -> Array:
    """Return pair[0] turned towards pair[1] by the angle `drift`."""
    return math.cos(drift) * pair[0] + math.sin(drift) * pair[1]


def draw_categories(generator: np.random.Generator, shares: Array, shape: tuple[int, ...]) -> Array:
    totals = shares.cumsum()
    return totals.searchsorted(generator.random(shape) * totals[-1])


def draw_choices(generator: np.random.Generator, logits: Array) -> Array:
    return (logits + generator.gumbel(size=logits.shape)).argmax(-1)


def draw_labels(
    generator: np.random.Generator, label_count: int, class_index: int, skew: float, row_count: int
) -> Array:
    """Each class prefers a third of the labels, and each device has Dirichlet label shares."""
    prior = np.where(np.arange(label_count) % len(CLASSES) == class_index, 1.0, 0.15)
    shares = generator.dirichlet(prior / prior.mean() * 0.3 / skew**2)
    return draw_categories(generator, shares, (row_count,))


def draw_targets(
    generator: np.random.Generator, signals: Array, kind: TargetKind, noise: float
) -> Array:
    """`signals` has unit scale, and `noise` is relative to it."""
    if kind == "label":
        return (signals + 0.6 * noise * generator.gumbel(size=signals.shape)).argmax(-1)
    if kind == "binary":
        return (signals + 0.6 * noise * generator.logistic(size=signals.shape) > 0).astype("f4")
    return (signals + noise * generator.standard_normal(signals.shape)).astype(np.float32)


class Sensors:
    """Mixes independent factors into correlated features with unequal units and an offset."""

    def __init__(
        self, generator: np.random.Generator, count: int, scale: float, condition_number: float
    ) -> None:
        rotation = np.linalg.qr(generator.standard_normal((count, count)))[0]
        mixing = np.geomspace(1, 1 / condition_number, count)[:, None] * rotation
        units = scale * generator.lognormal(0, 0.3, count)
        self._mixing = mixing * units / np.linalg.norm(mixing, axis=0)
        self._offset = 0.3 * units * generator.standard_normal(count)

    def measure_factors(self, factors: Array) -> Array:
        return (factors @ self._mixing + self._offset).astype(np.float32)


class TeacherPopulation:
    """Targets come from a random network, linear if `hidden_count=0`, times `target_scale`."""

    def __init__(
        self,
        generator: np.random.Generator,
        sensors: Sensors,
        shape: tuple[int, int, int],  # Feature, hidden and output count.
        kind: TargetKind,
        noise: float,
        skew: float,
        target_scale: float = 1.0,
    ) -> None:
        feature_count, hidden_count, output_count = shape
        self._sensors, self._kind, self._noise, self._skew = sensors, kind, noise, skew
        self._target_scale = target_scale
        self._means = 0.6 * generator.standard_normal((len(CLASSES), feature_count))
        self._hidden = generator.normal(0, feature_count**-0.5, (feature_count, hidden_count))
        self._biases = generator.normal(0, 0.5, hidden_count)
        width = hidden_count or feature_count
        self._outputs = generator.normal(0, width**-0.5, (2, width, output_count))
        # A model that fits the other classes does not quite fit this one.
        self._class_outputs = generator.normal(
            0, 0.1 * width**-0.5, (len(CLASSES), width, output_count)
        )

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        mean = self._means[class_index]
        mean = mean + self._skew * generator.standard_normal(len(mean))
        factors = (mean + generator.standard_normal((row_count, len(mean)))) / math.hypot(
            1, self._skew
        )
        features = factors
        if self._biases.size:
            features = 1.5 * (np.abs(factors @ self._hidden + self._biases) - 0.95)
        signals = features @ (rotate_pair(self._outputs, drift) + self._class_outputs[class_index])
        signals += 0.5 * self._skew * self._noise * generator.standard_normal(signals.shape[1])
        targets = draw_targets(generator, signals, self._kind, self._noise)
        if self._kind == "real":
            targets *= self._target_scale
        return self._sensors.measure_factors(factors), targets


class ClusterPopulation:
    """Each label is a mixture of Gaussian clusters of unequal frequency; 2% of labels are wrong."""

    def __init__(
        self,
        generator: np.random.Generator,
        sensors: Sensors,
        shape: tuple[int, int, int],  # Label, cluster and feature count.
        noise: float,
        skew: float,
    ) -> None:
        self._sensors, self._noise, self._skew = sensors, 0.6 + noise, skew
        self._centers = generator.standard_normal((2, *shape))
        self._cluster_shares = 1 / np.arange(1, shape[1] + 1)

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        label_count = self._centers.shape[1]
        labels = draw_labels(generator, label_count, class_index, self._skew, row_count)
        clusters = draw_categories(generator, self._cluster_shares, (row_count,))
        factors = rotate_pair(self._centers[:, labels, clusters], drift)
        factors += self._noise * generator.standard_normal(factors.shape)
        is_wrong = generator.random(row_count) < 0.02
        labels = np.where(is_wrong, generator.integers(label_count, size=row_count), labels)
        return self._sensors.measure_factors(factors / math.hypot(1, self._noise)), labels


class MotifPopulation:
    """A noisy two-channel signal contains its label's motif at a random position."""

    shape, _MOTIF_LENGTH = (19, 2), 9

    def __init__(
        self,
        generator: np.random.Generator,
        label_count: int,
        scale: float,
        noise: float,
        skew: float,
    ) -> None:
        self._motifs = generator.standard_normal((2, label_count, self._MOTIF_LENGTH, 2))
        self._scale, self._noise, self._skew = scale, 0.4 + 0.5 * noise, skew

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        labels = draw_labels(generator, self._motifs.shape[1], class_index, self._skew, row_count)
        signals = self._noise * generator.standard_normal((row_count, *self.shape))
        starts = generator.integers(self.shape[0] - self._MOTIF_LENGTH + 1, size=(row_count, 1))
        positions = np.arange(row_count)[:, None], starts + np.arange(self._MOTIF_LENGTH)
        signals[positions] += rotate_pair(self._motifs, drift)[labels]
        gain = self._scale * generator.lognormal(0, 0.2 * self._skew)
        return (gain * signals).astype(np.float32), labels


class DynamicsPopulation:
    """Targets are read from the last state of a nonlinear system that the inputs drive."""

    shape, _STATE_COUNT = (5, 3), 12

    def __init__(
        self,
        generator: np.random.Generator,
        output_count: int,
        kind: TargetKind,
        scale: float,
        noise: float,
        skew: float,
    ) -> None:
        count, channel_count = self._STATE_COUNT, self.shape[1]
        self._transition = 1.1 * np.linalg.qr(generator.standard_normal((count, count)))[0]
        self._drive = generator.normal(0, 0.4, (channel_count, count))
        self._outputs = generator.normal(0, 1.4 * count**-0.5, (2, count, output_count))
        self._means = generator.normal(0, 0.6, (len(CLASSES), channel_count))
        self._kind, self._scale, self._noise, self._skew = kind, scale, noise, skew

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        mean = self._means[class_index] + generator.normal(0, 0.5 * self._skew, self.shape[1])
        inputs = mean + generator.standard_normal((row_count, *self.shape))
        state = np.zeros((row_count, self._STATE_COUNT))
        for step in range(self.shape[0]):
            state = np.tanh(state @ self._transition + inputs[:, step] @ self._drive)
        signals = state @ rotate_pair(self._outputs, drift)
        targets = draw_targets(generator, signals, self._kind, self._noise)
        return (self._scale * inputs).astype(np.float32), targets


class TokenPopulation:
    """Rows hold Zipf-distributed tokens. Targets follow their mean vector, or the product of two.

    Each class has its own order of token frequencies, and the last 5% of tokens never occur.
    """

    _RANK = 4

    def __init__(
        self,
        generator: np.random.Generator,
        shape: tuple[int, int, int],  # Vocabulary size, tokens per row and output count.
        kind: TargetKind,
        noise: float,
        skew: float,
    ) -> None:
        vocabulary_size, self._token_count, output_count = shape
        used_count = round(0.95 * vocabulary_size)
        self._shares = [1 / (3 + generator.permutation(used_count)) for _ in CLASSES]
        self._vectors = generator.standard_normal((2, used_count, self._RANK))
        self._outputs = generator.normal(0, self._RANK**-0.5, (self._RANK, output_count))
        self._kind, self._noise, self._skew = kind, noise, skew

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        shares = self._shares[class_index]
        shares = shares * generator.lognormal(0, 1.5 * self._skew, len(shares))
        tokens = draw_categories(generator, shares, (row_count, self._token_count))
        vectors = rotate_pair(self._vectors[:, tokens], drift)
        if self._token_count == 2:
            signals = vectors.prod(1).sum(1, keepdims=True) * self._RANK**-0.5
        else:
            signals = vectors.sum(1) @ self._outputs * self._token_count**-0.5
        return tokens.astype(np.int16), draw_targets(generator, signals, self._kind, self._noise)


class StyledPopulation:
    """Each device has a style: its class's, plus its own in proportion to the skew."""

    def __init__(self, conditions: DataConditions, style_size: int) -> None:
        self._scale, self._noise, self._skew = conditions[1:]
        self._styles = conditions.generator.normal(0, 0.6, (len(CLASSES), style_size))

    def _draw_style(self, generator: np.random.Generator, class_index: int) -> Array:
        style = self._styles[class_index]
        return style + 0.6 * self._skew * generator.standard_normal(len(style))


class RegimePopulation(StyledPopulation):
    """The inputs make one of several hidden linear regimes likely."""

    feature_count = 10

    def __init__(
        self, conditions: DataConditions, regime_count: int, output_count: int, sharpness: float
    ) -> None:
        super().__init__(conditions, self.feature_count)
        generator, count = conditions.generator, self.feature_count
        self._gates = generator.normal(0, sharpness * count**-0.5, (count, regime_count))
        self._slopes = generator.normal(0, 3 * count**-0.5, (2, regime_count, count, output_count))
        self._offsets = generator.normal(0, 2, (regime_count, output_count))

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        inputs = generator.standard_normal((row_count, self.feature_count))
        inputs += self._draw_style(generator, class_index)
        regimes = draw_choices(generator, inputs @ self._gates)
        slopes = rotate_pair(self._slopes, drift)[regimes]
        targets = np.einsum("rf,rfo->ro", inputs, slopes) + self._offsets[regimes]
        targets += (0.3 + self._noise) * generator.standard_normal(targets.shape)
        return (self._scale * inputs).astype(np.float32), targets.astype(np.float32)
