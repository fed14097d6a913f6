"""The transitions of ledger time before format 4, where it followed the wall clock."""

from fedpace.ledger import records
from fedpace.ledger.clock import SKEW_SECONDS, get_erasure_interval
from fedpace.ledger.records import ClockRecord, Record
from fedpace.ledger.state import Metadata
from fedpace.released import clock_jumps
from fedpace.released.erasure_clock import ErasureClock, sum_periods


def apply_clock_record(metadata: Metadata, record: Record) -> bool:
    match record:
        case records.ErasureClockRecord() if metadata.settings.retention.erase_after_days:
            metadata.erasure_clock = metadata.erasure_clock or ErasureClock(record.time_seconds)
            metadata.erasure_clock.advance_to(record.time_seconds, metadata.settings.retention)
        case records.ClockJumpRecord():
            return _apply_clock_jump(metadata, record.start_seconds, record.end_seconds)
        case records.ClockLagRecord(start, lag, wall):
            metadata.time_seconds = max(metadata.time_seconds, start)
            clock_jumps.update_lags(
                metadata.clock_lags,
                start,
                lag,
                wall,
                record.verified_period,
                is_jump_pending=record.is_jump_pending,
            )
        case _:
            return False
    return True


def apply_import_time(metadata: Metadata, time_seconds: float) -> None:
    if time_seconds - metadata.get_latest_time() > clock_jumps.TOLERANCE_SECONDS:
        _apply_clock_jump(metadata, 0.0, time_seconds)


def _apply_clock_jump(metadata: Metadata, start: float, end: float) -> bool:
    if end <= (start := max(start, metadata.get_latest_time())):
        return False
    clock_jumps.add_jump(metadata.clock_jumps, (start, end))
    clock_jumps.end_lags(metadata.clock_lags, end)
    metadata.time_seconds = end
    if (clock := metadata.erasure_clock) is not None:  # It must not skip the jump a second time.
        clock.advance_to(start, metadata.settings.retention)
        clock.time_seconds = max(clock.time_seconds, end)
    return True


def has_reached_age(metadata: Metadata, time_seconds: float, age_seconds: float) -> bool:
    clock, now_seconds = metadata.erasure_clock, metadata.get_latest_time()
    write_seconds = clock_jumps.compute_write_time(metadata.clock_lags, time_seconds, now_seconds)
    jump_seconds = sum_periods(metadata.clock_jumps, write_seconds)
    if not metadata.settings.retention.erase_after_days:
        return now_seconds - write_seconds - jump_seconds >= age_seconds
    return (
        clock is not None and clock.compute_age_seconds(write_seconds) >= age_seconds + jump_seconds
    )


def convert_to_format_4(metadata: Metadata) -> None:
    """Keep what the old records say about the age of existing data."""
    now_seconds = metadata.time_seconds = metadata.get_latest_time()
    if metadata.erasure_clock is not None:
        metadata.clock_jumps += metadata.erasure_clock.skipped_periods
    for lag in metadata.clock_lags:
        # A lag that ledger time has not made up for adds no false age, and now never will.
        end_seconds = lag.end_seconds
        if end_seconds is not None and end_seconds <= now_seconds + clock_jumps.TOLERANCE_SECONDS:
            metadata.clock.add_uncertain_interval(lag.start_seconds, end_seconds)
    metadata.erasure_clock, metadata.clock_lags = None, []


def build_clock_records(metadata: Metadata, reading: ClockRecord) -> list[Record]:
    """Express a reading in format 3, for a rolling or postponed upgrade.

    Ledger time must follow the wall clock, as on nodes of release 0.3.0. A jump is no age.
    """
    now_seconds, retention = reading.time_seconds, metadata.settings.retention
    if reading.follows_downtime and reading.wall_seconds > now_seconds + SKEW_SECONDS:
        return [records.ClockJumpRecord(now_seconds, reading.wall_seconds)]
    clock = metadata.erasure_clock
    is_due = clock is None or now_seconds >= clock.time_seconds + get_erasure_interval(retention)
    return [records.ErasureClockRecord(now_seconds)] * bool(retention.erase_after_days and is_due)


def build_lag_records(
    reading: ClockRecord, start_seconds: float, lag_seconds: float
) -> list[Record]:
    """Return the start and the end of a lag that the node has just made up for."""
    now_seconds = reading.time_seconds
    return [
        records.ClockLagRecord(start_seconds, lag_seconds, now_seconds),
        records.ClockLagRecord(now_seconds, 0.0, now_seconds),
    ]
