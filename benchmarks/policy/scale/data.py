"""Generators of synthetic rows. Each result has the axes household, row and column.

The constants of a distribution come from fixed seeds, and everything else from `Sample.generator`.
"""

import math
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.random import Generator, default_rng
from numpy.typing import NDArray

from fedpace.simulation.tasks.interface import MINORITY
from fedpace.simulation.tasks.load_profiles import SyntheticProfiles

Array = NDArray[np.floating]
Indexes = NDArray[np.integer]
CLASSES = SyntheticProfiles.classes


class Sample(NamedTuple):
    generator: Generator
    class_index: int
    household_count: int
    row_count: int
    is_pretraining: bool = False

    @property
    def is_minority(self) -> bool:
        return CLASSES[self.class_index].group == MINORITY

    @property
    def shape(self) -> tuple[int, int]:
        return self.household_count, self.row_count

    def draw_row_noise(self, *shape: int) -> Array:
        return draw_normal(self.generator, *self.shape, *shape)

    def draw_household_noise(self, *shape: int) -> Array:
        return draw_normal(self.generator, self.household_count, 1, *shape)

    def draw_labels(self, shares: Array) -> Indexes:
        """Return a column of labels, with probabilities proportional to `shares`."""
        cumulative = shares.cumsum(-1)
        draws = self.generator.random((*self.shape, 1), np.float32) * cumulative[..., -1:]
        return np.minimum((cumulative < draws).sum(-1, keepdims=True), shares.shape[-1] - 1)

    def draw_label_shares(self, concentration: float, label_count: int) -> Array:
        return self.generator.gamma(concentration, size=(self.household_count, 1, label_count))

    def draw_softmax_labels(self, logits: Array) -> Indexes:
        return self.draw_labels(np.exp(logits - logits.max(-1, keepdims=True)))

    def draw_tokens(self, token_count: int, length: int) -> Indexes:
        """Return Zipf-distributed tokens. Half of the draws use the class's own ranking."""
        shares, shape = 1 / np.arange(3, token_count + 3), (*self.shape, length)
        ranks = self.generator.choice(token_count, shape, p=shares / shares.sum())
        ranking = default_rng([17, self.class_index, token_count]).permutation(token_count)
        return np.where(self.generator.random(shape) < 0.5, ranks, ranking[ranks])


def draw_normal(generator: Generator, *shape: int) -> Array:
    return generator.standard_normal(shape, np.float32)


def join_columns(*parts: Array | Indexes) -> Array:
    return np.concatenate(parts, -1, dtype=np.float16, casting="unsafe")


def apply_teacher(values: Array, *sizes: int) -> Array:
    """Apply a fixed random tanh network with the given output `sizes`."""
    sizes = (values.shape[-1], *sizes)
    constants = default_rng([13, *sizes])
    for index, (input_size, output_size) in enumerate(pairwise(sizes)):
        values = np.tanh(1.5 * values) if index else values
        values = values @ (draw_normal(constants, input_size, output_size) / math.sqrt(input_size))
    return values


def generate_profiles(sample: Sample) -> Array:
    """Return daily load profiles of 96 readings, each a sum of three periodic peaks."""
    hours = np.arange(96, dtype=np.float32) / 96
    profiles = 0.05 * sample.draw_row_noise(96) - 0.2
    for height, center, width, cycles in default_rng([7, sample.class_index]).random((3, 4), "f"):
        noise = sample.draw_row_noise(3) + sample.draw_household_noise(3)
        shift, stretch, gain = np.split(np.tanh(0.5 * noise), 3, -1)
        phase = (hours - center - 0.06 * shift) * (1 + int(4 * cycles) * sample.is_minority)
        phase = (phase - np.rint(phase)) / ((0.04 + 0.1 * width) * (1 + 0.3 * stretch))
        profiles += (0.7 + height) * (1 + 0.5 * gain) * np.exp(-np.minimum(phase**2, 30))
    return profiles


def generate_features(sample: Sample, width: int, decay: float = 0.6) -> Array:
    """Return Gaussian rows with a power-law spectrum, and offsets by class and household."""
    constants = default_rng([11, width])
    mixing = np.linalg.qr(draw_normal(constants, width, width))[0]
    spectrum = np.arange(1, width + 1, dtype=np.float32) ** -decay
    values = sample.draw_row_noise(width) + 0.6 * sample.draw_household_noise(width)
    values += 0.8 * draw_normal(constants, len(CLASSES), width)[sample.class_index]
    return 0.7 * (values * spectrum / np.sqrt(np.mean(spectrum**2))) @ mixing
