"""Reads meter readings from CSV as one array of days per meter. Three layouts are accepted.

Long: a meter column, a time column and a value column.
Wide by meter: a meter column, then columns such as `V001` or `00:15` that hold whole days.
Wide by time: a time column, then one column per meter.
"""

import math
import re
from array import array
from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import datetime
from functools import lru_cache
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from fedpace.errors import InputError
from fedpace.model.csv_files import CsvTable, normalize_column_name, open_csv
from fedpace.simulation.tasks.networks import Array

_METER_COLUMNS = ("meter_id", "device_id", "meter", "device", "household", "vid", "lclid", "id")
_TIME_COLUMNS = ("timestamp", "datetime", "date_time", "time", "date")
_VALUE_COLUMNS = ("value", "kwh", "reading", "consumption", "energy", "load", "power")
_READING_COLUMN = re.compile(r"[a-z_]*(?P<number>\d{1,9})|\d{1,2}:\d{2}(:\d{2})?(_[ap]m)?")
_MISSING_VALUES = frozenset({"", "na", "n/a", "#n/a", "nan", "null", "none", "-"})
_TOTAL_NAMES = frozenset({"total", "sum"})  # A spreadsheet's summary row or column is no meter.
MAX_MISSING_SHARE = 0.1


class ReadingsOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An empty column name stands for the usual names, and an empty format for ISO 8601."""

    path: str
    readings_per_day: Annotated[int, msgspec.Meta(ge=8, le=1440)] = 96
    meter_column: str = ""
    time_column: str = ""
    value_column: str = ""
    time_format: str = ""


def read_readings(options: ReadingsOptions) -> dict[str, Array]:
    """Return each meter's days as rows, in order of meter name.

    Gaps are interpolated, and a day with more than MAX_MISSING_SHARE missing is dropped.
    """
    path = Path(options.path)
    meter_names = [options.meter_column] if options.meter_column else _METER_COLUMNS
    time_names = [options.time_column] if options.time_column else _TIME_COLUMNS
    key_names = meter_names if options.meter_column else [*meter_names, *time_names]
    with open_csv(path, key_names, "meter_column or time_column") as table:
        reader = _ReadingsReader(table, options)
        meter_index, time_index = reader.find_column(meter_names), reader.find_column(time_names)
        if meter_index is not None and reader.has_reading_columns():
            days = reader.read_day_rows(meter_index)
        elif time_index is not None:
            days = reader.read_time_rows(meter_index, time_index)
        else:
            raise InputError(
                f"{path}: expected a column of readings per time of day, or a time column named "
                f"{' or '.join(time_names)}; set time_column for another name"
            )
    meters = {
        meter: _fill_gaps(days[meter])
        for meter in sorted(days)
        if meter.casefold() not in _TOTAL_NAMES
    }
    meters = {meter: rows for meter, rows in meters.items() if len(rows)}
    if not meters:
        counts = [np.isfinite(rows).sum(axis=1).max() for rows in days.values()]
        raise InputError(
            f"{path}: no meter has a day with {1 - MAX_MISSING_SHARE:.0%} of "
            f"readings_per_day={options.readings_per_day} readings; the fullest day has "
            f"{max(counts, default=0)}. Set readings_per_day to the file's resolution"
        )
    return meters


class _ReadingsReader:
    def __init__(self, table: CsvTable, options: ReadingsOptions) -> None:
        self._table, self._options = table, options
        # Columns are sorted by number. Clock times and repeated numbers keep the file's order.
        matches = enumerate(map(_READING_COLUMN.fullmatch, table.columns))
        numbers = {index: int(match["number"] or 0) for index, match in matches if match}
        self._reading_indexes = sorted(numbers, key=numbers.__getitem__)
        if len(set(numbers.values())) < len(numbers):
            self._reading_indexes = list(numbers)
        # A long file repeats each time for every meter.
        self._parse_slot = lru_cache(maxsize=1 << 17)(self._compute_slot)

    def find_column(self, names: Sequence[str]) -> int | None:
        columns, candidates = self._table.columns, map(normalize_column_name, names)
        return next((columns.index(name) for name in candidates if name in columns), None)

    def has_reading_columns(self) -> bool:
        return 2 * len(self._reading_indexes) > len(self._table.columns)

    def read_day_rows(self, meter_index: int) -> dict[str, Array]:
        width, indexes = self._options.readings_per_day, self._reading_indexes
        if len(indexes) % width:
            raise InputError(
                f"{self._options.path}: found {len(indexes)} reading columns, which is "
                f"not a multiple of readings_per_day={width}; set it to the file's resolution"
            )
        values: dict[str, array[float]] = defaultdict(lambda: array("f"))
        for line_number, cells in self._table.rows:
            meter = self._get_meter(cells[meter_index], line_number)
            values[meter].extend(self._parse_value(cells[index], line_number) for index in indexes)
        return {meter: np.array(row).reshape(-1, width) for meter, row in values.items()}

    def read_time_rows(self, meter_index: int | None, time_index: int) -> dict[str, Array]:
        """Readings that share a slot, as in the hour that daylight saving repeats, are averaged."""
        series: dict[str, array[float]] = defaultdict(lambda: array("d"))
        for meter, slot, value in self._read_points(meter_index, time_index):
            if not math.isnan(value):
                series[meter].extend((slot, value))
        width, days = self._options.readings_per_day, {}
        for meter, points in series.items():
            slots, values = np.array(points[::2], np.int64), np.array(points[1::2])
            day_numbers, day_indexes = np.unique(slots // width, return_inverse=True)
            indexes, size = day_indexes * width + slots % width, len(day_numbers) * width
            with np.errstate(invalid="ignore"):
                means = np.bincount(indexes, values, size) / np.bincount(indexes, None, size)
            days[meter] = means.astype(np.float32).reshape(-1, width)
        return days

    def _read_points(
        self, meter_index: int | None, time_index: int
    ) -> Iterator[tuple[str, int, float]]:
        columns, time_indexes = self._table.columns, [time_index]
        if columns[time_index] == "time" and "date" in columns:
            time_indexes.insert(0, columns.index("date"))
        value_indexes = [index for index in range(len(columns)) if index not in time_indexes]
        if meter_index is not None:
            value_indexes.remove(meter_index)
            value_indexes = [self._choose_value_column(value_indexes)]
        elif len(value_indexes) > 1 and self.find_column(_VALUE_COLUMNS) is not None:
            # A long file, whose meter column would otherwise be read as one meter's values.
            raise InputError(f"{self._options.path}: set meter_column to one of {columns}")
        for line_number, cells in self._table.rows:
            if cells[0].casefold() in _TOTAL_NAMES:
                continue
            text = " ".join(cells[index] for index in time_indexes)
            try:
                slot = self._parse_slot(text)
            except ValueError as error:
                raise self._create_error(
                    line_number,
                    f"time {text!r} does not match {self._options.time_format or 'ISO 8601'}; "
                    "set time_format, for example to '%d.%m.%Y %H:%M' or '%m/%d/%Y %H:%M'",
                ) from error
            for index in value_indexes:
                meter = columns[index] if meter_index is None else cells[meter_index]
                value = self._parse_value(cells[index], line_number)
                yield self._get_meter(meter, line_number), slot, value

    def _choose_value_column(self, indexes: list[int]) -> int:
        name = self._options.value_column
        if not indexes:
            raise InputError(f"{self._options.path}: no column besides the meter and the time")
        if not name and len(indexes) == 1:
            return indexes[0]
        index = self.find_column([name] if name else _VALUE_COLUMNS)
        if index is None:
            names = [self._table.columns[index] for index in indexes]
            raise InputError(f"{self._options.path}: set value_column to one of {names}")
        return index

    def _compute_slot(self, text: str) -> int:
        """Slots follow the local time as written, because load follows the local day."""
        time_format, width = self._options.time_format, self._options.readings_per_day
        time = datetime.strptime(text, time_format) if time_format else datetime.fromisoformat(text)
        return time.toordinal() * width + (60 * time.hour + time.minute) * width // 1440

    def _get_meter(self, text: str, line_number: int) -> str:
        if not text:
            raise self._create_error(line_number, "the meter's name is empty")
        return " ".join(text.split())

    def _parse_value(self, text: str, line_number: int) -> float:
        try:
            value = float(text if self._table.delimiter == "," else text.replace(",", "."))
        except ValueError:
            value = math.nan if text.casefold() in _MISSING_VALUES else math.inf
        if abs(value) > 1e30:
            raise self._create_error(line_number, f"expected a number below 1e30, got {text!r}")
        return value

    def _create_error(self, line_number: int, message: str) -> InputError:
        return InputError(f"{self._options.path}, line {line_number}: {message}")


def _fill_gaps(days: Array) -> Array:
    days = days.compress(np.isnan(days).mean(axis=1) <= MAX_MISSING_SHARE, axis=0)
    for index in np.flatnonzero(np.isnan(days).any(axis=1)):
        day, is_known = days[index], ~np.isnan(days[index])
        day[:] = np.interp(np.arange(len(day)), np.flatnonzero(is_known), day[is_known])
    return days
