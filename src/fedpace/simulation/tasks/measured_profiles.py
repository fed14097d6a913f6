"""Turns a user's meter readings into device data, classes and a held-out set."""

from collections.abc import Iterable

import numpy as np

from fedpace.errors import InputError
from fedpace.simulation.tasks.interface import MINORITY, DataClass
from fedpace.simulation.tasks.networks import Array
from fedpace.simulation.tasks.supervised import VALIDATION_ROW_COUNT, RandomStream, create_generator

MINIMUM_METER_COUNT = 6
_HELD_OUT_SHARE = 0.2
_MAX_HELD_OUT_DAY_COUNT = 768
_MAX_DEVICE_DAY_COUNT = 28
_VALIDATION_DAYS = np.s_[1::8]


class MeasuredProfiles:
    """The meters with the highest share of load between 00:00 and 06:00 form the minority class.

    A fifth of each class's meters are held out. A device holds random days of one other meter, so
    a fleet may be larger than the file. Every eighth day of a meter is only for validation.
    """

    classes = (DataClass("day_load", 0.7), DataClass("night_load", 0.3, MINORITY))

    def __init__(self, meters: Iterable[Array], seed: int) -> None:
        # Export to the grid counts as no load. A constant day has nothing to learn from.
        loads = [np.maximum(days, 0) for days in meters]
        loads = [days[np.ptp(days, axis=1) > 0] for days in loads]
        loads = [days / days.mean() for days in loads if len(days)]
        if len(loads) < MINIMUM_METER_COUNT:
            raise InputError(
                f"the readings need at least {MINIMUM_METER_COUNT} meters with a varying, positive "
                f"load, found {len(loads)}"
            )
        self.readings_per_day = loads[0].shape[1]
        loads.sort(key=lambda days: days[:, : days.shape[1] // 4].mean())
        profiles = [np.log1p(days) - 0.6 for days in loads]
        boundary = round(self.classes[0].share * len(profiles))
        generator = create_generator(seed, RandomStream.HELD_OUT)
        self._training_meters, self._held_out_rows = [], []
        for members in (profiles[:boundary], profiles[boundary:]):
            shuffled = [members[index] for index in generator.permutation(len(members))]
            count = max(1, round(_HELD_OUT_SHARE * len(members)))
            rows = generator.permutation(np.concatenate(shuffled[:count]))
            self._held_out_rows.append(rows[:_MAX_HELD_OUT_DAY_COUNT])
            self._training_meters.append(shuffled[count:])

    def create_device_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        days = np.delete(self._draw_meter(class_index, generator), _VALIDATION_DAYS, axis=0)
        rows: Array = days[generator.permutation(len(days))[:_MAX_DEVICE_DAY_COUNT]]
        return rows

    def create_validation_rows(self, class_index: int, generator: np.random.Generator) -> Array:
        days = self._draw_meter(class_index, generator)[_VALIDATION_DAYS]
        if len(days) == 0:  # The meter has one day, which it trains on.
            days = self._held_out_rows[class_index]
        rows: Array = days[generator.permutation(len(days))[:VALIDATION_ROW_COUNT]]
        return rows

    def get_held_out_rows(self, class_index: int) -> Array:
        return self._held_out_rows[class_index]

    def _draw_meter(self, class_index: int, generator: np.random.Generator) -> Array:
        meters = self._training_meters[class_index]
        days: Array = meters[generator.integers(len(meters))]
        return days
