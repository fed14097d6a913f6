"""Real readings: the Swiss households of the R package ResidentialEnergyConsumption.

FEDPACE_HOUSEHOLDS names a CSV file, optionally compressed, with a header and the columns
household, week and 672 quarter-hour readings. Each household has seven consecutive rows.
"""

import os
from functools import cache
from typing import Literal

import numpy as np

from benchmarks.policy.suite.autodiff import Array
from benchmarks.policy.suite.task import CLASSES, VALIDATION_ROW_COUNT, Rows

PATH_VARIABLE = "FEDPACE_HOUSEHOLDS"
_DAY_COUNT = 49


def get_skip_reason() -> str | None:
    return None if os.environ.get(PATH_VARIABLE) else f"{PATH_VARIABLE} is not set"


@cache
def _read_households(path: str) -> list[Array]:
    """Return each class's hourly kWh as (household, day, hour), by rising share of night load."""
    readings = np.loadtxt(path, np.float32, delimiter=",", skiprows=1, usecols=range(2, 674))
    loads = readings.clip(0).reshape(-1, _DAY_COUNT, 24, 4).sum(-1)
    loads = loads[loads.sum(2).min(1) > 0]
    loads = loads[np.argsort(loads[..., :6].sum((1, 2)) / loads.sum((1, 2)), kind="stable")]
    boundaries = np.cumsum([item.share for item in CLASSES[:-1]]) * len(loads)
    return np.split(loads, boundaries.astype(int))


class HouseholdPopulation:
    """A row is a day, or the following day's forecast. Every fifth household is held out.

    Devices may share a household, but its validation days are the same for all of them.
    """

    def __init__(self, target: Literal["same_day", "next_day"], is_logarithmic: bool) -> None:
        self._classes = _read_households(os.environ[PATH_VARIABLE])
        self._day_offset, self._is_logarithmic = int(target == "next_day"), is_logarithmic

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        households = self._classes[class_index]
        is_selected = (np.arange(len(households)) % 5 == 2) == is_held_out
        index = generator.choice(np.flatnonzero(is_selected))
        days = np.random.default_rng(index).permutation(_DAY_COUNT - 1)
        generator.shuffle(days[0 if is_held_out else VALIDATION_ROW_COUNT :])
        days, loads = days[:row_count], households[index]
        loads = np.roll(loads / loads.mean(), round(4 * drift), axis=1)
        if self._is_logarithmic:
            loads = np.log1p(loads)
        return loads[days], loads[days + self._day_offset]
