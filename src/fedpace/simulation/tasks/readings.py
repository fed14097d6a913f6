"""Reads meter readings from CSV as one array of days per meter. Three layouts are accepted.

Long: a meter column, a time column and a value column.
Wide by meter: a meter column, and columns such as `V001`, `00:15` or `00:00-00:15` for whole days.
Wide by time: a time column, then one column per meter.
"""

import math
import re
import unicodedata
from array import array
from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import datetime
from functools import lru_cache
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.errors import InputError
from fedpace.files.csv_files import (
    TOTAL_NAMES,
    CsvTable,
    MissingHeaderError,
    normalize_column_name,
    open_csv,
)
from fedpace.files.numbers import AmbiguousNumberError, DecimalSeparator, NumberParser
from fedpace.model.arithmetic import Float64Array
from fedpace.simulation.tasks.measured_profiles import MINIMUM_METER_COUNT
from fedpace.simulation.tasks.networks import Array

_METER_COLUMNS = ("meter_id", "device_id", "meter", "device", "household", "vid", "lclid", "id")
_TIME_COLUMNS = ("timestamp", "datetime", "date_time", "time", "start_time", "date")
_END_COLUMNS = ("end", "end_time", "end_date")
_CHANNEL_COLUMNS = ("channel", "consumption_category", "direction", "register", "obis", "obis_code")
_VALUE_COLUMNS = ("value", "kwh", "reading", "consumption", "energy", "load", "power")
# In a column such as `Energy (export)` or `Reading (kvarh)`.
_OTHER_QUANTITY = re.compile(r"export|generat|feed|solar|reactive|var|vah")
_CLOCK_TIME = r"\d{1,2}:\d{2}(?::\d{2})?(?:_?[ap]m)?"
_READING_COLUMN = re.compile(
    rf"[a-z_]*(?P<number>\d{{1,9}})"
    rf"|(?P<start>{_CLOCK_TIME})(?:(?:_|_to_|_?\u2013_?){_CLOCK_TIME})?"
)
_TIME_WITHOUT_DATE = re.compile(r"\d{1,2}:\d{2}(?:[:.\d]*)(?: ?[ap]m|z|[+-][\d:]+)?", re.IGNORECASE)
# Its header record, or the records of a meter and of a day.
_NEM12_RECORDS = re.compile(r"^\W?100\W+NEM1[23]\b|^\W?200\W.*\n\W?300\W+\d{8}\W", re.MULTILINE)
_DAY_SECONDS = 86400
_MISSING_VALUES = frozenset({"", "na", "n/a", "#n/a", "nan", "null", "none", "-"})
MAX_MISSING_SHARE = 0.1
# Of a meter's times. Daylight saving repeats 1/24 of one day, and corrections a few more.
_MAX_CONFLICT_SHARE = 0.25


class ReadingsOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An empty column name stands for the usual names, and an empty format for ISO 8601."""

    path: str
    readings_per_day: Annotated[int, msgspec.Meta(ge=8, le=1440)] = 96
    meter_column: str = ""
    time_column: str = ""
    value_column: str = ""
    time_format: str = ""
    # Empty: the file's numbers must show it, and have no thousands separators.
    decimal_separator: DecimalSeparator = ""
    # Whether values are register totals. None: they are not, and a file that looks so is refused.
    cumulative: bool | None = None


def read_readings(options: ReadingsOptions) -> dict[str, Array]:
    """Return each meter's days as rows, in order of meter name.

    Gaps are interpolated, and a day with more than MAX_MISSING_SHARE missing is dropped.
    """
    path = Path(options.path)
    meter_names = [options.meter_column] if options.meter_column else _METER_COLUMNS
    time_names = [options.time_column] if options.time_column else _TIME_COLUMNS
    key_names = meter_names if options.meter_column else [*meter_names, *time_names]
    is_named = bool(options.meter_column or options.time_column)
    try:
        with open_csv(
            path, key_names, "meter_column or time_column", allows_unnamed_key=not is_named
        ) as table:
            days = _ReadingsReader(table, options).read_days(meter_names, time_names)
    except AmbiguousNumberError as error:
        raise InputError(f"{path}, {error}") from error
    except MissingHeaderError as error:
        if _NEM12_RECORDS.search("".join(error.first_lines)):
            raise InputError(
                f"{path}: the NEM12 and NEM13 formats are not supported; convert one channel to "
                "CSV with the columns meter_id, timestamp and kwh"
            ) from error
        raise
    days = {meter: days[meter] for meter in sorted(days) if meter.casefold() not in TOTAL_NAMES}
    meters = _select_complete_days(days, options)
    if options.cumulative is None and 2 * sum(map(_is_cumulative, meters.values())) > len(meters):
        raise InputError(
            f"{path}: the readings of most meters never fall during a day, as a register's do; "
            "set cumulative=true to use their differences, or cumulative=false to use them as given"
        )
    # float32 would round a register of 100,000 kWh to 8 Wh, so differences are taken first.
    return {
        meter: (_compute_consumption(rows) if options.cumulative else rows).astype(np.float32)
        for meter, rows in meters.items()
    }


class _ReadingsReader:
    def __init__(self, table: CsvTable, options: ReadingsOptions) -> None:
        self._table, self._options = table, options
        self._reading_indexes = _order_reading_columns(table.columns)
        self._numbers = NumberParser(options.decimal_separator, table.delimiter)
        self._spellings: dict[str, str] = {}  # Each meter's name, by its casefolded form.
        # A long file repeats each time for every meter.
        self._parse_time = lru_cache(maxsize=1 << 17)(self._compute_seconds)

    def read_days(
        self, meter_names: Sequence[str], time_names: Sequence[str]
    ) -> dict[str, Float64Array]:
        meter_index, time_index = self._find_column(meter_names), self._find_column(time_names)
        if not self._table.columns[self._table.key_index]:
            time_index = self._table.key_index
        has_time = time_index is not None or not self._options.time_column
        if meter_index is not None and has_time and self._has_reading_columns():
            days = self._read_day_rows(meter_index, self._find_time_indexes(time_index))
        elif time_index is not None:
            days = self._read_time_rows(meter_index, self._find_time_indexes(time_index))
        else:
            raise InputError(
                f"{self._options.path}: expected a column of readings per time of day, or a time "
                f"column named {' or '.join(time_names)}; set time_column for another name"
            )
        self._numbers.validate_marks()
        return days

    def _find_column(self, names: Sequence[str]) -> int | None:
        """A unit after the name, as in `Energy (kWh)`, is optional in `names`."""
        candidates, columns = list(map(normalize_column_name, names)), self._table.columns
        for known in (columns, [re.sub(r"_?[(\[].*", "", column) for column in columns]):
            if name := next((name for name in candidates if name in known), None):
                matches = [
                    column for column, item in zip(columns, known, strict=True) if item == name
                ]
                if len(matches) > 1:
                    raise InputError(
                        f"{self._options.path}: the columns {matches} all match {name!r}; set "
                        "value_column, time_column or meter_column to a full name, or keep only one"
                    )
                return known.index(name)
        return None

    def _find_time_indexes(self, time_index: int | None) -> list[int]:
        """Return the index of any separate date column, then `time_index`."""
        if time_index is None:
            return []
        name = self._table.columns[time_index]
        names = [name.replace("time", "date")] if "time" in name else []
        date_index = self._find_column([*names, "date"])
        return [time_index] if date_index in (None, time_index) else [date_index or 0, time_index]

    def _has_reading_columns(self) -> bool:
        return 2 * len(self._reading_indexes) > len(self._table.columns)

    def _read_day_rows(self, meter_index: int, time_indexes: list[int]) -> dict[str, Float64Array]:
        width, indexes = self._options.readings_per_day, self._reading_indexes
        if len(indexes) % width:
            raise InputError(
                f"{self._options.path}: found {len(indexes)} reading columns, which is "
                f"not a multiple of readings_per_day={width}; set it to the file's resolution"
            )
        clock_times = {name for index in indexes if ":" in (name := self._table.columns[index])}
        if len(clock_times) > width:
            raise InputError(
                f"{self._options.path}: the header has {len(clock_times)} times of day, but "
                f"readings_per_day={width}; set it to the file's resolution"
            )
        values: dict[str, array[float]] = defaultdict(lambda: array("d"))
        start_days: dict[str, list[int]] = defaultdict(list)
        day_count = len(indexes) // width
        for line_number, meter, cells in self._iterate_distinct_rows(meter_index, time_indexes):
            values[meter].extend(self._parse_value(cells, index, line_number) for index in indexes)
            if day_count > 1 and time_indexes and meter.casefold() not in TOTAL_NAMES:
                seconds = self._parse_row_time(_join_time(cells, time_indexes), line_number)
                start_days[meter].append(seconds // _DAY_SECONDS)
        for meter, days in start_days.items():
            if (gap_days := np.diff(sorted(days)).min(initial=day_count)) < day_count:
                raise InputError(
                    f"{self._options.path}: a row holds {day_count} days at "
                    f"readings_per_day={width}, but two rows of meter {meter!r} start "
                    f"gap_days={gap_days} apart; set readings_per_day to the file's resolution"
                )
        return {meter: np.array(row).reshape(-1, width) for meter, row in values.items()}

    def _iterate_distinct_rows(
        self, meter_index: int, time_indexes: list[int]
    ) -> Iterator[tuple[int, str, list[str]]]:
        """Skip a repeated row, and refuse a meter's second channel, such as solar generation."""
        channel_index = self._find_column(_CHANNEL_COLUMNS)
        channels: dict[str, str] = {}
        first_rows: dict[tuple[str, str], tuple[int, int]] = {}
        for line_number, cells in self._table.rows:
            meter = self._get_meter(cells[meter_index], line_number)
            channel = "" if channel_index is None else cells[channel_index].casefold()
            if channels.setdefault(meter, channel) != channel:
                raise self._create_error(
                    line_number,
                    f"meter {meter!r} has the channels {channels[meter]!r} and {channel!r}; "
                    "keep the rows of one channel",
                )
            if (date := _join_time(cells, time_indexes)) and meter.casefold() not in TOTAL_NAMES:
                row = line_number, hash(tuple(cells[index] for index in self._reading_indexes))
                first_line_number, first_hash = first_rows.setdefault((meter, date), row)
                if first_hash != row[1]:
                    raise self._create_error(
                        line_number,
                        f"meter {meter!r} has other readings for {date!r} in line "
                        f"{first_line_number}; keep the rows of one channel",
                    )
                if first_line_number != line_number:
                    continue
            yield line_number, meter, cells

    def _read_time_rows(
        self, meter_index: int | None, time_indexes: list[int]
    ) -> dict[str, Float64Array]:
        """Readings that share a slot, as in the hour that daylight saving repeats, are averaged."""
        series: dict[str, array[float]] = defaultdict(lambda: array("d"))
        for meter, seconds, value in self._read_points(meter_index, time_indexes):
            if not math.isnan(value):
                series[meter].extend((seconds, value))
        width, days = self._options.readings_per_day, {}
        for meter, points in series.items():
            times, values = np.array(points[::2], np.int64), np.array(points[1::2])
            self._validate_single_series(meter, times, values)
            slots = times * width // _DAY_SECONDS
            day_numbers, day_indexes = np.unique(slots // width, return_inverse=True)
            indexes, size = day_indexes * width + slots % width, len(day_numbers) * width
            with np.errstate(invalid="ignore"):
                means = np.bincount(indexes, values, size) / np.bincount(indexes, None, size)
            days[meter] = means.reshape(-1, width)
        return days

    def _validate_single_series(
        self, meter: str, times: NDArray[np.int64], values: Float64Array
    ) -> None:
        """Refuse interleaved series, such as import and export, whose mean has no meaning."""
        _, first_indexes, inverse = np.unique(times, return_index=True, return_inverse=True)
        conflict_count = np.count_nonzero(values != values[first_indexes][inverse])
        if conflict_count > _MAX_CONFLICT_SHARE * len(first_indexes):
            raise InputError(
                f"{self._options.path}: meter {meter!r} has {len(times)} readings for "
                f"{len(first_indexes)} distinct times; keep the rows of one channel, and include "
                "the time of day in the time column"
            )

    def _read_points(
        self, meter_index: int | None, time_indexes: list[int]
    ) -> Iterator[tuple[str, int, float]]:
        columns = self._table.columns
        value_indexes = [
            index
            for index, name in enumerate(columns)
            if index not in (meter_index, *time_indexes) and name not in _END_COLUMNS
        ]
        if meter_index is not None:
            value_indexes = [self._choose_value_column(value_indexes)]
        elif self._options.value_column or self._find_column(_VALUE_COLUMNS) in value_indexes:
            # A long file, whose meter column would otherwise be read as one meter's values.
            raise InputError(
                f"{self._options.path}: the file has a value column but no meter column; set "
                f"meter_column to one of {columns}. If it holds one meter, join the files of "
                f"at least {MINIMUM_METER_COUNT} meters, with a meter_id column"
            )
        for line_number, cells in self._table.rows:
            if cells[0].casefold() in TOTAL_NAMES:
                continue
            seconds = self._parse_row_time(_join_time(cells, time_indexes), line_number)
            for index in value_indexes:
                meter = columns[index] if meter_index is None else cells[meter_index]
                value = self._parse_value(cells, index, line_number)
                yield self._get_meter(meter, line_number), seconds, value

    def _choose_value_column(self, indexes: list[int]) -> int:
        name = self._options.value_column
        if not indexes:
            raise InputError(f"{self._options.path}: no column besides the meter and the time")
        if not name and len(indexes) == 1:
            return indexes[0]
        index = self._find_column([name] if name else _VALUE_COLUMNS)
        if index is None or (not name and _OTHER_QUANTITY.search(self._table.columns[index])):
            names = [self._table.columns[index] for index in indexes]
            raise InputError(f"{self._options.path}: set value_column to one of {names}")
        return index

    def _parse_row_time(self, text: str, line_number: int) -> int:
        if not text.strip():
            raise self._create_error(line_number, "the time is empty")
        try:
            return self._parse_time(text)
        except ValueError as error:
            raise self._create_error(
                line_number,
                f"time {text!r} does not match {self._options.time_format or 'ISO 8601'}; "
                "set time_format, for example to '%d.%m.%Y %H:%M' or '%m/%d/%Y %H:%M'",
            ) from error

    def _compute_seconds(self, text: str) -> int:
        """Ignores a UTC offset, because load follows the local day."""
        time_format = self._options.time_format
        time = datetime.strptime(text, time_format) if time_format else datetime.fromisoformat(text)
        return time.toordinal() * _DAY_SECONDS + 3600 * time.hour + 60 * time.minute + time.second

    def _get_meter(self, text: str, line_number: int) -> str:
        if not text:
            raise self._create_error(line_number, "the meter's name is empty")
        meter = " ".join(unicodedata.normalize("NFKC", text).split())
        if (first := self._spellings.setdefault(meter.casefold(), meter)) != meter:
            raise self._create_error(
                line_number,
                f"the meters {first!r} and {meter!r} differ only in letter case; "
                "spell them alike, or rename one",
            )
        return meter

    def _parse_value(self, cells: list[str], index: int, line_number: int) -> float:
        text = cells[index]
        try:
            value = self._numbers.parse_number(text, line_number)
        except AmbiguousNumberError:
            raise
        except ValueError:
            value = math.nan if text.casefold() in _MISSING_VALUES else math.inf
        if abs(value) > 1e30:
            column = self._table.columns[index]
            raise self._create_error(
                line_number, f"expected a number below 1e30 in column {column!r}, got {text!r}"
            )
        return value

    def _create_error(self, line_number: int, message: str) -> InputError:
        return InputError(f"{self._options.path}, line {line_number}: {message}")


def _order_reading_columns(columns: Sequence[str]) -> list[int]:
    """Return the indexes of the reading columns, by number or time of day.

    The file's order stays if these repeat, or if the day only starts later, as in 0:30 ... 0:00.
    """
    positions = {
        index: int(match["number"]) if match["number"] else _parse_clock_seconds(match["start"])
        for index, match in enumerate(map(_READING_COLUMN.fullmatch, columns))
        if match
    }
    values = list(positions.values())
    descent_count = sum(first > second for first, second in pairwise([*values, *values[:1]]))
    is_rotated_day = descent_count == 1 and any(":" in columns[index] for index in positions)
    if is_rotated_day or len(set(values)) < len(values):
        return list(positions)
    return sorted(positions, key=positions.__getitem__)


def _parse_clock_seconds(text: str) -> int:
    hour, minute, second, *_ = *map(int, re.findall(r"\d+", text)), 0
    if text.endswith("m"):
        hour = hour % 12 + 12 * text.endswith("pm")
    return 3600 * hour + 60 * minute + second


def _join_time(cells: list[str], time_indexes: list[int]) -> str:
    """Return the time column's text, after the date column's if the time has no date."""
    text = cells[time_indexes[-1]] if time_indexes else ""
    if len(time_indexes) > 1 and (text.isdigit() or _TIME_WITHOUT_DATE.fullmatch(text)):
        # ISO 8601 needs two digits for the hour, which spreadsheets omit.
        return f"{cells[time_indexes[0]]} {'0' if text[1:2] == ':' else ''}{text}"
    return text


def _select_complete_days(
    days: dict[str, Float64Array], options: ReadingsOptions
) -> dict[str, Float64Array]:
    """Refuse a file in which most meters would be dropped, as one of mixed resolutions."""
    if not days:
        raise InputError(f"{options.path} has no readings below its header")
    meters = {meter: filled for meter, rows in days.items() if len(filled := _fill_gaps(rows))}
    if 2 * len(meters) < len(days):
        dropped = [rows for meter, rows in days.items() if meter not in meters]
        raise InputError(
            f"{options.path}: {len(dropped)} of {len(days)} meters have no day with "
            f"{1 - MAX_MISSING_SHARE:.0%} of readings_per_day={options.readings_per_day} readings; "
            f"their fullest day has {max(np.isfinite(rows).sum(axis=1).max() for rows in dropped)}"
            ". Set readings_per_day to the file's lowest resolution"
        )
    return meters


def _is_cumulative(days: Float64Array) -> bool:
    is_rising = (np.diff(days, axis=1) >= 0).all(axis=1) & (np.ptp(days, axis=1) > 0)
    return bool(2 * is_rising.sum() > len(days))


def _compute_consumption(days: Float64Array) -> Float64Array:
    """Return each reading's difference to the next. The day's last one repeats its predecessor."""
    return np.pad(np.diff(days, axis=1), ((0, 0), (0, 1)), mode="edge")


def _fill_gaps(days: Float64Array) -> Float64Array:
    days = days.compress(np.isnan(days).mean(axis=1) <= MAX_MISSING_SHARE, axis=0)
    for index in np.flatnonzero(np.isnan(days).any(axis=1)):
        day, is_known = days[index], ~np.isnan(days[index])
        day[:] = np.interp(np.arange(len(day)), np.flatnonzero(is_known), day[is_known])
    return days
