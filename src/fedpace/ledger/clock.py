"""How ledger time relates to the wall clock, derived from each ClockRecord.

Ledger time counts only measured time, so it never decreases and no wall clock moves it. Wall time
is ledger time plus an offset, which changes with unmeasured downtime and with every step of the
wall clock, in either direction. Pacing uses ledger time, and the data cap's months use wall time.
Erasure needs the age by both.
"""

import bisect
import math
from typing import NamedTuple

import msgspec

from fedpace.ledger.records import ClockRecord
from fedpace.ledger.settings import RetentionSettings

# A smaller change of the offset is measurement error.
SKEW_SECONDS = 5.0
# A step of the wall clock starts a month only once the clock has kept it for this long.
CLOCK_CONFIRMATION_SECONDS = 3600.0
_MAX_READING_INTERVAL_SECONDS = 60.0
_MAX_ERASURE_INTERVAL_SECONDS = 3600.0
# Readings that are further apart mean that the ledger was unavailable.
MAX_READING_GAP_SECONDS = 2 * _MAX_READING_INTERVAL_SECONDS
# An entry needs a reboot, an outage or a step of the clock, so this covers years.
_MAX_ENTRY_COUNT = 256


class ClockPeriod(NamedTuple):
    """From the ledger time `start_seconds` on, wall time is ledger time plus `offset_seconds`."""

    start_seconds: float
    offset_seconds: float
    downtime_seconds: float = 0.0  # Just before the start, by the wall clock alone.


# Before any change, the two times are equal.
_FIRST_PERIOD = ClockPeriod(-math.inf, 0.0)


class ClockHistory(msgspec.Struct, forbid_unknown_fields=True):
    """It is empty before format 4, where ledger time stands for wall time."""

    reading: ClockRecord | None = None  # The latest one.
    periods: list[ClockPeriod] = []  # Oldest first.
    # Data with a ledger time in (start, end) may have been written as late as `end`.
    uncertain_intervals: list[tuple[float, float]] = []
    # The operator has confirmed the downtime before this ledger time as age.
    confirmed_seconds: float = 0.0

    @property
    def offset_seconds(self) -> float:
        return self.periods[-1].offset_seconds if self.periods else 0.0

    def add_reading(self, record: ClockRecord, latest_seconds: float, *, is_cluster: bool) -> bool:
        """Return False for a delayed record. `latest_seconds` is the latest time of any record."""
        previous = self.reading
        if previous is not None and record.time_seconds <= previous.time_seconds:
            return False
        self.reading = record
        # A node's clock follows the readings. Without them, a node whose virtual machine was
        # paused has nothing to correct the times of its records.
        if is_cluster and previous is not None and not record.follows_downtime:
            gap = previous.time_seconds, record.time_seconds
            if gap[1] - gap[0] > MAX_READING_GAP_SECONDS:
                self.add_uncertain_interval(*gap)
        if self.is_offset_changed(record):
            # Within one boot, ledger time already includes the downtime.
            is_measured = previous is not None and previous.boot_id == record.boot_id != ""
            is_downtime = record.follows_downtime and not is_measured
            self._add_period(record, max(record.time_seconds, latest_seconds), is_downtime)
        return True

    def is_offset_changed(self, record: ClockRecord) -> bool:
        return abs(record.wall_seconds - record.time_seconds - self.offset_seconds) > SKEW_SECONDS

    def add_uncertain_interval(self, start_seconds: float, end_seconds: float) -> None:
        intervals = self.uncertain_intervals
        intervals.append((start_seconds, end_seconds))
        if len(intervals) > _MAX_ENTRY_COUNT:  # Merging can only delay erasure.
            starts, ends = zip(*intervals[:2], strict=True)
            intervals[:2] = [(min(starts), max(ends))]

    def _add_period(self, record: ClockRecord, start_seconds: float, is_downtime: bool) -> None:
        periods, offset_seconds = self.periods, record.wall_seconds - record.time_seconds
        confirmed_seconds = start_seconds - CLOCK_CONFIRMATION_SECONDS
        # A lead that is withdrawn before its confirmation is forgotten.
        while (
            periods
            and periods[-1].start_seconds > confirmed_seconds
            and self.get_period(len(periods) - 1).offset_seconds < periods[-1].offset_seconds
            and offset_seconds < periods[-1].offset_seconds
        ):
            start_seconds, _, downtime_seconds = periods.pop()
            is_downtime = downtime_seconds > 0
        if not self.is_offset_changed(record):
            return
        # The correction of a clock that was set back in the last period is no downtime.
        baseline_seconds = max(item.offset_seconds for item in [_FIRST_PERIOD, *periods][-2:])
        downtime_seconds = max(0.0, offset_seconds - baseline_seconds) * is_downtime
        periods.append(ClockPeriod(start_seconds, offset_seconds, downtime_seconds))
        if len(periods) > _MAX_ENTRY_COUNT:  # Merging can only delay erasure.
            first, second = periods[:2]
            periods[:2] = [
                first._replace(offset_seconds=max(first.offset_seconds, second.offset_seconds))
            ]

    def count_periods(self, time_seconds: float) -> int:
        """Return how many periods have started by the ledger time `time_seconds`."""
        return bisect.bisect_right(self.periods, time_seconds, key=lambda item: item.start_seconds)

    def get_period(self, count: int) -> ClockPeriod:
        """Return the period that is in force once `count` have started."""
        return self.periods[count - 1] if count else _FIRST_PERIOD

    def convert_to_wall_time(self, time_seconds: float) -> float:
        """Return the best estimate, for reports. It omits a lead that has been corrected."""
        period = self.get_period(self.count_periods(time_seconds))
        return time_seconds + min(period.offset_seconds, self.offset_seconds)

    def convert_to_ledger_time(self, wall_seconds: float) -> float:
        """Return the latest ledger time at which the wall clock had not passed `wall_seconds`."""
        end_seconds = math.inf
        for period in reversed(self.periods):
            if (time_seconds := wall_seconds - period.offset_seconds) >= period.start_seconds:
                return min(time_seconds, end_seconds)
            end_seconds = period.start_seconds
        return min(wall_seconds, end_seconds)

    def has_reached_age(
        self, time_seconds: float, age_seconds: float, excluded_seconds: float = 0.0
    ) -> bool:
        """Return whether data of this ledger time is that old by both clocks at the last reading.

        `excluded_seconds` of the ledger time since then are no age.
        """
        if (reading := self.reading) is None:
            return False
        ends = (end for start, end in self.uncertain_intervals if start < time_seconds < end)
        write_seconds = max([time_seconds, *ends])
        count = self.count_periods(write_seconds)
        later_periods = self.periods[count:]
        confirmed_seconds = math.fsum(
            item.downtime_seconds
            for item in later_periods
            if item.start_seconds <= self.confirmed_seconds
        )
        elapsed_age = reading.time_seconds - write_seconds + confirmed_seconds - excluded_seconds
        # Data that was written while the clock was ahead counts from the correction.
        wall_age = reading.wall_seconds - min(
            [
                write_seconds + self.get_period(count).offset_seconds,
                *(item.start_seconds + item.offset_seconds for item in later_periods),
            ]
        )
        # The writer's clock may have trailed by up to the time since the previous reading.
        return min(elapsed_age, wall_age) >= age_seconds + _get_reading_interval(age_seconds)


def get_erasure_interval(retention: RetentionSettings) -> float:
    """Return the longest time between two seals, or 0 without erasure."""
    return min(retention.erase_after_seconds / 10, _MAX_ERASURE_INTERVAL_SECONDS)


def get_reading_interval(retention: RetentionSettings) -> float:
    """Return the time between two of the publisher's ClockRecords."""
    return _get_reading_interval(retention.erase_after_seconds or math.inf)


def _get_reading_interval(age_seconds: float) -> float:
    return min(age_seconds / 20, _MAX_READING_INTERVAL_SECONDS)
