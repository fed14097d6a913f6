"""Parses the times of readings: in cells, and in the names of columns."""

import re
import zoneinfo
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime, timedelta
from functools import cache, lru_cache
from itertools import pairwise

DAY_SECONDS = 86400
_CLOCK_TIME = r"\d{1,2}:\d{2}(?::\d{2})?(?:_?[ap]m)?"
_READING_COLUMN = re.compile(
    rf"[a-z_]*(?P<number>\d{{1,9}})"
    rf"|(?P<start>{_CLOCK_TIME})(?:(?:_|_to_|_?\u2013_?){_CLOCK_TIME})?"
)
_TIME_WITHOUT_DATE = re.compile(r"\d{1,2}:\d{2}(?:[:.\d]*)(?: ?[ap]m|z|[+-][\d:]+)?", re.IGNORECASE)
_HOUR_24 = re.compile(r"(?<![\d:])24(?=(?:[:.]?00)*(?!\d))")


class TimeParser:
    """Converts times to seconds. It ignores a UTC offset, because load follows the local day."""

    def __init__(self, time_format: str) -> None:
        self._format = time_format
        self._has_hour_24 = self._has_hour_0 = False
        # A long file repeats each time for every meter.
        self.parse_time = lru_cache(maxsize=1 << 17)(self._compute_seconds)

    @property
    def has_interval_ends(self) -> bool:
        """Whether the days end at 24:00 instead of starting at 00:00."""
        return self._has_hour_24 and not self._has_hour_0

    def _compute_seconds(self, text: str) -> int:
        """Raise ValueError if `text` does not match the format."""
        for match in _HOUR_24.finditer(text):
            # `strptime` has no hour 24. It is the hour if replacing it changes the result by hours.
            with suppress(ValueError):
                first, second = (
                    self._convert_text(text[: match.start()] + hour + text[match.end() :])
                    for hour in ("22", "23")
                )
                if second - first == 3600 and (second + 3600) % DAY_SECONDS == 0:
                    self._has_hour_24 = True
                    return second + 3600
        seconds = self._convert_text(text)
        self._has_hour_0 |= seconds % DAY_SECONDS == 0
        return seconds

    def _convert_text(self, text: str) -> int:
        time = (
            datetime.strptime(text, self._format) if self._format else datetime.fromisoformat(text)
        )
        return time.toordinal() * DAY_SECONDS + 3600 * time.hour + 60 * time.minute + time.second


def convert_to_datetime(seconds: int) -> datetime:
    return datetime.min + timedelta(seconds=max(seconds - DAY_SECONDS, 0))


@lru_cache(maxsize=1024)
def is_repeated_time(seconds: int) -> bool:
    """Return whether daylight saving repeats an interval that starts or ends then, in any zone."""
    return any(
        zone.utcoffset(time) > zone.utcoffset(time.replace(fold=1))  # type: ignore[operator]
        for time in map(convert_to_datetime, (seconds, seconds - 1))
        for zone in _load_zones()
    )


@cache
def _load_zones() -> list[zoneinfo.ZoneInfo]:
    return list(map(zoneinfo.ZoneInfo, zoneinfo.available_timezones()))


def order_reading_columns(columns: Sequence[str]) -> list[int]:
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


def join_time(cells: list[str], time_indexes: list[int]) -> str:
    """Return the time column's text, after the date column's if the time has no date."""
    text = cells[time_indexes[-1]] if time_indexes else ""
    if len(time_indexes) > 1 and (text.isdigit() or _TIME_WITHOUT_DATE.fullmatch(text)):
        # ISO 8601 needs two digits for the hour, which spreadsheets omit.
        return f"{cells[time_indexes[0]]} {'0' if text[1:2] == ':' else ''}{text}"
    return text
