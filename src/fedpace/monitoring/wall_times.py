"""Converts the ledger times in a report to wall times, which are what an operator reads."""

from typing import Any, TypeVar, cast

import msgspec

from fedpace.ledger.clock import ClockHistory
from fedpace.ledger.state import LedgerState

_Report = TypeVar("_Report")

# Every other field in seconds is a duration.
_TIME_SUFFIXES = ("time_seconds", "start_seconds", "end_seconds", "last_upload_seconds")


def convert_to_wall_times(clock: ClockHistory, report: _Report) -> _Report:
    """`report` is a structure, or a list of them. It is not changed."""

    def convert_value(name: str, value: Any) -> Any:
        if isinstance(value, float) and name.endswith(_TIME_SUFFIXES):
            return clock.convert_to_wall_time(value)
        if isinstance(value, list):
            return [convert_value("", item) for item in value]
        if isinstance(value, msgspec.Struct):
            fields = msgspec.structs.asdict(value).items()
            return type(value)(**{key: convert_value(key, item) for key, item in fields})
        return value

    return cast(_Report, convert_value("", report)) if clock.periods else report


def compute_version_age(state: LedgerState, now_seconds: float) -> float:
    """Return the current version's age in seconds, with the downtime that ledger time omits."""
    convert_time, version_seconds = (
        state.metadata.clock.convert_to_wall_time,
        state.get_current_entry().time_seconds,
    )
    # A wall clock that was set back must not make the version younger.
    return max(
        convert_time(now_seconds) - convert_time(version_seconds), now_seconds - version_seconds
    )
