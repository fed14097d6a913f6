"""Measures by how much erasure is late, and says why.

Erasure takes the latest time at which data may have been written. The report takes the earliest.
"""

from collections.abc import Iterable, Iterator

from fedpace.errors import CorruptionError
from fedpace.history.reader import EncodedRecords
from fedpace.history.seal_index import ReadExtentFunction
from fedpace.ledger.clock_jumps import compute_earliest_wall_time, compute_write_time
from fedpace.ledger.erasure_clock import get_erasure_interval, sum_periods
from fedpace.ledger.records import (
    BatchRecord,
    EraseRecord,
    PublicationRecord,
    RollbackRecord,
    Seal,
    SegmentRecord,
    decode_record,
    decode_value,
)
from fedpace.ledger.state import Metadata

# An update waits for its version and then for its seal. A third interval is slack.
_TOLERATED_INTERVAL_COUNT = 3
_LAG_CAUSE = "a clock lagged, so the data may be newer than it seems. It catches up by itself"


async def read_first_write_time(
    read_extent: ReadExtentFunction, seal: Seal, after_seconds: float
) -> float | None:
    """Return the time of the seal's first upload or version after `after_seconds`."""
    times = _iterate_times(await _read_intact_records(read_extent, seal), includes_versions=True)
    return next((item for item in times if item > after_seconds), None)


async def read_last_upload_time(read_extent: ReadExtentFunction, seal: Seal) -> float:
    """Return 0 if the seal has no upload."""
    records = reversed(await _read_intact_records(read_extent, seal))
    return next(_iterate_times(records, includes_versions=False), 0.0)


def describe_delay(
    metadata: Metadata, record: EraseRecord, oldest_seconds: float, now_seconds: float
) -> str | None:
    """`record` is not valid yet, and would erase data from the ledger time `oldest_seconds` on."""
    lags, retention = metadata.clock_lags, metadata.settings.retention
    if (clock := metadata.erasure_clock) is None:
        return None
    lag_seconds = compute_earliest_wall_time(lags, now_seconds) - now_seconds
    due_seconds = compute_earliest_wall_time(lags, oldest_seconds) + retention.erase_after_seconds
    delay_seconds = clock.time_seconds + lag_seconds - due_seconds
    if delay_seconds <= _TOLERATED_INTERVAL_COUNT * get_erasure_interval(retention):
        return None
    newest_seconds = max(record.version_time_seconds, record.upload_time_seconds)
    write_seconds = compute_write_time(lags, newest_seconds, metadata.get_latest_time())
    earliest_seconds = compute_earliest_wall_time(lags, newest_seconds)
    periods = [*metadata.clock_jumps, *clock.skipped_periods]
    _, cause = max(
        (
            sum_periods(periods, write_seconds),
            "downtime or a jump of the clock does not count as age. If it was downtime, set "
            f"retention.erase_after_days=0 and then {retention.erase_after_days:g} again",
        ),
        (
            lag_seconds,
            "ledger time trails the wall clock. If that is right, as after a suspension, restart "
            "a node once and wait an hour; otherwise correct the clock",
        ),
        (write_seconds - earliest_seconds, _LAG_CAUSE),
        (
            earliest_seconds + retention.erase_after_seconds - due_seconds,
            f"the data expires with the newer seal of version {record.version}. It catches up by "
            "itself",
        ),
    )
    verb = "may be up to" if cause == _LAG_CAUSE else "is"
    return f"erasure {verb} {delay_seconds / 86400:.4g} days late, because {cause}"


async def _read_intact_records(read_extent: ReadExtentFunction, seal: Seal) -> EncodedRecords:
    """Lost records must not block erasure."""
    try:
        return decode_value(await read_extent(seal.records), EncodedRecords)
    except CorruptionError:
        return []


def _iterate_times(
    records: Iterable[tuple[int, bytes]], *, includes_versions: bool
) -> Iterator[float]:
    for _, data in records:
        match record := decode_record(data):
            case SegmentRecord() | BatchRecord():
                yield record.time_seconds
            case RollbackRecord() if includes_versions:
                yield record.time_seconds
            case PublicationRecord() if includes_versions:
                yield record.entry.time_seconds
