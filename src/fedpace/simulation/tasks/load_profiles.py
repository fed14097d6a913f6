"""Synthetic daily load profiles of six customer classes.

A profile is a base load plus a few periodic bumps whose height, time and width vary. Half of that
variance is fixed per household, so that devices of one class differ too.
"""

from typing import NamedTuple

import numpy as np

from fedpace.simulation.tasks.interface import MINORITY, DataClass
from fedpace.simulation.tasks.networks import Array
from fedpace.simulation.tasks.supervised import VALIDATION_ROW_COUNT, RandomStream, create_generator

READINGS_PER_DAY = 96
NOISE_DEVIATION = 0.05
_HELD_OUT_ROW_COUNT = 256
_HOURS = np.linspace(0, 24, READINGS_PER_DAY, endpoint=False, dtype=np.float32)


class _Bump(NamedTuple):
    height: float
    hour: float
    width_hours: float
    hour_range: float  # The peak moves by up to this much.
    cycles_per_day: float = 1
    flatness: float = 0  # 0 is a bell curve, and 1 has a flat top with steep edges.


_CLASSES = {
    DataClass("residential", 0.28): [_Bump(1.1, 7, 0.8, 1.5), _Bump(1.7, 19, 1.5, 2)],
    DataClass("solar", 0.16): [_Bump(-1.5, 13, 2.5, 1), _Bump(1.2, 20, 1.1, 1.5)],
    DataClass("electric_vehicle", 0.13): [_Bump(1.9, 2.5, 1.5, 1.5, 1, 1), _Bump(1, 18, 1.2, 2)],
    DataClass("office", 0.13): [_Bump(1.7, 13, 3.6, 1.5, 1, 1), _Bump(-0.5, 12.5, 0.6, 1)],
    DataClass("heat_pump", 0.17, MINORITY): [_Bump(1.2, 1, 0.6, 0.8, 8), _Bump(1, 5.5, 1, 1.5)],
    DataClass("dairy", 0.13, MINORITY): [
        _Bump(1.7, 4, 0.55, 1.2, 2),
        _Bump(1.2, 10.5, 1.2, 1.5, 1, 1),
    ],
}
_BUMPS = np.array(list(_CLASSES.values()), np.float32)
_FACTOR_SHAPE = (3, _BUMPS.shape[1], 1)  # The height, time and width of each bump.


class SyntheticProfiles:
    classes = tuple(_CLASSES)
    readings_per_day = READINGS_PER_DAY

    def __init__(self, seed: int) -> None:
        self._seed = seed

    def create_device_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        day_factors, household_factors = _draw_device_factors(generator)
        return _generate_profiles(class_index, day_factors + household_factors, generator)

    def create_validation_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        """Return further days of the same household."""
        _, household_factors = _draw_device_factors(generator)
        (generator,) = generator.spawn(1)
        factors = _draw_factors(VALIDATION_ROW_COUNT, generator) + household_factors
        return _generate_profiles(class_index, factors, generator)

    def get_held_out_rows(self, class_index: int) -> Array:
        generator = create_generator(self._seed, RandomStream.HELD_OUT, class_index)
        factors = _draw_factors(_HELD_OUT_ROW_COUNT, generator)
        factors += _draw_factors(_HELD_OUT_ROW_COUNT, generator)  # Each of another household.
        return _generate_profiles(class_index, factors, generator)


def _draw_factors(count: int, generator: np.random.Generator) -> Array:
    return generator.standard_normal((count, *_FACTOR_SHAPE), np.float32)


def _draw_device_factors(generator: np.random.Generator) -> tuple[Array, Array]:
    """Return the factors of each of a device's training days, and those of its household."""
    day_count = min(max(round(generator.lognormal(np.log(45), 0.6)), 16), 200)
    return _draw_factors(day_count, generator), _draw_factors(1, generator)


def _generate_profiles(class_index: int, factors: Array, generator: np.random.Generator) -> Array:
    """Return one day for each row of `factors`."""
    height_factor, hour_factor, width_factor = np.tanh(0.5 * factors).swapaxes(0, 1)
    height, hour, width, hour_range, cycles, flatness = _BUMPS[class_index].T[..., None]
    phase = (_HOURS - (hour + hour_range * hour_factor)) * (cycles / 24)
    phase -= np.rint(phase)
    exponent = np.square(phase * (17 / (cycles * width * (1 + 0.3 * width_factor))))
    exponent *= (flatness - 1) - flatness * np.square(exponent)
    # The floor keeps the exponential away from slow subnormal results.
    bumps = np.exp(np.maximum(exponent, -30)) * (height * (1 + 0.5 * height_factor))
    rows: Array = bumps.sum(axis=1) - 0.2
    rows += NOISE_DEVIATION * generator.standard_normal(rows.shape, np.float32)
    return rows
