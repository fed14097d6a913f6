"""Finds the meters, times and values in a CSV table of readings. Three layouts are accepted.

Long: a meter column, a time column and a value column.
Wide by meter: a meter column, and columns such as `V001`, `00:15` or `00:00-00:15` for whole days.
Wide by time: a time column, then one column per meter.
"""

import fnmatch
import math
import re
import unicodedata
from array import array
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache

import numpy as np

from fedpace.errors import InputError
from fedpace.files.csv_files import TOTAL_NAMES, CsvTable, normalize_column_name
from fedpace.files.numbers import AmbiguousNumberError, NumberParser
from fedpace.model.arithmetic import Float64Array
from fedpace.simulation.tasks.measured_profiles import MINIMUM_METER_COUNT
from fedpace.simulation.tasks.reading_days import arrange_days
from fedpace.simulation.tasks.reading_options import ReadingsOptions
from fedpace.simulation.tasks.reading_times import (
    DAY_SECONDS,
    TimeParser,
    join_time,
    order_reading_columns,
)

_END_COLUMNS = ("end", "end_time", "end_date")
_CHANNEL_COLUMNS = ("channel", "consumption_category", "direction", "register", "obis", "obis_code")
_VALUE_COLUMNS = ("value", "kwh", "reading", "consumption", "energy", "load", "power")
# In a column such as `Energy (export)` or `Reading (kvarh)`.
_OTHER_QUANTITY = re.compile(r"export|generat|feed|solar|reactive|var|vah")
_UNIT_COLUMNS = ("unit", "units", "uom")
# In a cell of any column, such as `Active Export Interval (kW)`.
_OTHER_CHANNEL = re.compile(r"\b(?:export|generation|feed.?in|reactive|kvarh?)\b", re.IGNORECASE)
# Words that tell one meter's columns apart: directions, phases, tariffs, quantities and units.
_QUANTITY_WORD = re.compile(
    r"(?<![a-z])(?:import|export|consum|produc|generat|deliver|return|solar|reactive|apparent|"
    r"volt|current|power|energy|frequency|temperature|gas|water|cost|price|peak|phase|tariff)"
    r"|(?<![a-z0-9])(?:[lt][1-3]|min|max|net|[km]?wh|[km]w|k?varh?|k?vah?|hz)(?![a-z0-9])"
    r"|(?<=[(\[])(?:[wva]|m3)(?=[)\]])"
)
_MISSING_VALUES = frozenset({"", "na", "n/a", "#n/a", "nan", "null", "none", "-"})


class ReadingsReader:
    def __init__(self, table: CsvTable, options: ReadingsOptions) -> None:
        self._table, self._options = table, options
        self._reading_indexes = order_reading_columns(table.columns)
        self._numbers = NumberParser(options.decimal_separator, table.delimiter)
        self._spellings: dict[str, str] = {}  # Each meter's name, by its casefolded form.
        self._times = TimeParser(options.time_format)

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
                seconds = self._parse_row_time(join_time(cells, time_indexes), line_number)
                start_days[meter].append(seconds // DAY_SECONDS)
        for meter, days in start_days.items():
            if (gap_days := np.diff(sorted(days)).min(initial=day_count)) < day_count:
                raise InputError(
                    f"{self._options.path}: a row holds {day_count} days at "
                    f"readings_per_day={width}, but two rows of meter {meter!r} start "
                    f"gap_days={gap_days} apart; set readings_per_day to the file's resolution"
                )
        return {meter: np.array(row).reshape(-1, width) for meter, row in values.items()}

    def _iterate_rows(
        self, meter_index: int | None, read_indexes: Sequence[int]
    ) -> Iterator[tuple[int, str, list[str]]]:
        """Yield the rows that `row_filter` selects, and refuse a meter's second channel or unit."""
        columns, allowed_values = self._table.columns, self._parse_row_filter()
        label_indexes = sorted(
            {*range(len(columns))} - {meter_index, *read_indexes, *allowed_values}
        )
        is_channel = [
            columns[index] in (*_CHANNEL_COLUMNS, *_UNIT_COLUMNS) for index in range(len(columns))
        ]
        # The first label of each meter in each column, and its cell.
        first_labels: dict[tuple[str, int], tuple[str, str]] = {}
        has_rows = False
        for line_number, cells in self._table.rows:
            if cells[0].casefold() in TOTAL_NAMES or any(
                cells[index].casefold() not in values for index, values in allowed_values.items()
            ):
                continue
            # The caller reports an empty name, after the errors of the time.
            name = "" if meter_index is None else cells[meter_index]
            meter, has_rows = name and self._get_meter(name, line_number), True
            for index in label_indexes:
                text = cells[index]
                if is_channel[index] and not text:
                    continue
                label = text.casefold() if is_channel[index] else _find_channel_word(text)
                first_label, first_text = first_labels.setdefault((meter, index), (label, text))
                if first_label != label:
                    raise self._create_error(
                        line_number,
                        f"meter {meter!r} has {first_text!r} and {text!r} in column "
                        f"{columns[index]!r}; to select one channel, set row_filter, such as "
                        f'row_filter={{"{columns[index]}"="{first_text}"}}',
                    )
            yield line_number, meter, cells
        if allowed_values and not has_rows:
            raise InputError(f"{self._options.path}: no row has {self._options.row_filter}")

    def _parse_row_filter(self) -> dict[int, set[str]]:
        allowed_values = {}
        for name, values in self._options.row_filter.items():
            if (index := self._find_column([name])) is None:
                raise InputError(
                    f"{self._options.path}: row_filter names {name!r}, which is none of "
                    f"{self._table.columns}"
                )
            texts = [values] if isinstance(values, str) else values
            allowed_values[index] = {text.strip().casefold() for text in texts}
        return allowed_values

    def _iterate_distinct_rows(
        self, meter_index: int, time_indexes: list[int]
    ) -> Iterator[tuple[int, str, list[str]]]:
        """Skip a repeated row, and refuse other readings for the same meter and date."""
        first_rows: dict[tuple[str, str], tuple[int, int]] = {}
        read_indexes = [*time_indexes, *self._reading_indexes]
        for line_number, name, cells in self._iterate_rows(meter_index, read_indexes):
            meter = self._get_meter(name, line_number)
            if (date := join_time(cells, time_indexes)) and meter.casefold() not in TOTAL_NAMES:
                row = line_number, hash(tuple(cells[index] for index in self._reading_indexes))
                first_line_number, first_hash = first_rows.setdefault((meter, date), row)
                if first_hash != row[1]:
                    raise self._create_error(
                        line_number,
                        f"meter {meter!r} has other readings for {date!r} in line "
                        f"{first_line_number}; set row_filter to select one channel",
                    )
                if first_line_number != line_number:
                    continue
            yield line_number, meter, cells

    def _read_time_rows(
        self, meter_index: int | None, time_indexes: list[int]
    ) -> dict[str, Float64Array]:
        series: dict[str, array[float]] = defaultdict(lambda: array("d"))
        columns, value_indexes = self._table.columns, self._find_values(meter_index, time_indexes)
        advice = "; if it is no meter, set meter_pattern" if meter_index is None else ""
        rows = self._iterate_rows(meter_index, [*time_indexes, *value_indexes])
        for line_number, name, cells in rows:
            seconds = self._parse_row_time(join_time(cells, time_indexes), line_number)
            for index in value_indexes:
                value = self._parse_value(cells, index, line_number, advice)
                meter = self._get_meter(
                    columns[index] if meter_index is None else name, line_number
                )
                if not math.isnan(value):
                    series[meter].extend((seconds, value, line_number))
        has_interval_ends = self._times.has_interval_ends
        return {
            meter: arrange_days(
                meter, np.reshape(points, (-1, 3)), self._options, has_interval_ends
            )
            for meter, points in series.items()
            if meter.casefold() not in TOTAL_NAMES
        }

    def _find_values(self, meter_index: int | None, time_indexes: list[int]) -> list[int]:
        """Return the index of the value column, or without a meter column, that of each meter."""
        columns = self._table.columns
        other_indexes = {meter_index, *time_indexes, *self._parse_row_filter()}
        indexes = [
            index
            for index, name in enumerate(columns)
            if index not in other_indexes and name not in _END_COLUMNS
        ]
        if meter_index is not None:
            return [self._choose_value_column(indexes)]
        if pattern := normalize_column_name(self._options.meter_pattern):
            if matches := [index for index in indexes if fnmatch.fnmatch(columns[index], pattern)]:
                return matches
            raise InputError(f"{self._options.path}: meter_pattern matches none of {columns}")
        advice = (
            f"If it holds one meter, join the files of at least {MINIMUM_METER_COUNT} meters, "
            "with a meter_id column"
        )
        if self._options.value_column or self._find_column(_VALUE_COLUMNS) in indexes:
            # A long file, whose meter column would otherwise be read as one meter's values.
            raise InputError(
                f"{self._options.path}: the file has a value column but no meter column; set "
                f"meter_column to one of {columns}. {advice}"
            )
        names = [columns[index] for index in indexes if columns[index] not in TOTAL_NAMES]
        # Names such as T1 to T9 number meters, not tariffs.
        if all(re.fullmatch(r"[a-z]\d+", name) for name in names):
            return indexes
        examples = {frozenset(_QUANTITY_WORD.findall(name)): name for name in names}
        if len(examples) > 1:
            raise InputError(
                f"{self._options.path}: the columns {list(examples.values())[:4]} look like "
                "different quantities, not meters; set meter_pattern to the columns that are "
                f"meters, such as '*_import', or '*' for all. {advice}"
            )
        return indexes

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
            return self._times.parse_time(text)
        except ValueError as error:
            raise self._create_error(
                line_number,
                f"time {text!r} does not match {self._options.time_format or 'ISO 8601'}; "
                "set time_format, for example to '%d.%m.%Y %H:%M' or '%m/%d/%Y %H:%M'",
            ) from error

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

    def _parse_value(
        self, cells: list[str], index: int, line_number: int, advice: str = ""
    ) -> float:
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
                line_number,
                f"expected a number below 1e30 in column {column!r}, got {text!r}{advice}",
            )
        return value

    def _create_error(self, line_number: int, message: str) -> InputError:
        return InputError(f"{self._options.path}, line {line_number}: {message}")


@lru_cache(maxsize=1024)
def _find_channel_word(text: str) -> str:
    return match[0].casefold() if (match := _OTHER_CHANNEL.search(text)) else ""
