"""Measures by how much erasure is late, and says why.

Erasure takes the latest time at which data may have been written. The report takes the earliest.
"""

from collections.abc import Iterable, Iterator

from fedpace.errors import CorruptionError
from fedpace.history.reader import EncodedRecords
from fedpace.history.seal_index import ReadExtentFunction
from fedpace.ledger.clock import MAX_READING_GAP_SECONDS, get_erasure_interval, get_reading_interval
from fedpace.ledger.machine import get_rules, is_expired
from fedpace.ledger.records import (
    BatchRecord,
    ClockRecord,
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


async def read_first_write_time(
    read_extent: ReadExtentFunction, seal: Seal, after_seconds: float
) -> float | None:
    """Return the time of the seal's first upload or version after `after_seconds`."""
    times = _iterate_times(await _read_intact_records(read_extent, seal))
    return next((item for item in times if item > after_seconds), None)


async def read_last_upload_time(read_extent: ReadExtentFunction, seal: Seal) -> float:
    """Return 0 if the seal has no upload.

    A node that resumes from a pause can date an upload before it has applied the latest reading.
    """
    upload_seconds = reading_seconds = 0.0
    for _, data in reversed(await _read_intact_records(read_extent, seal)):
        match record := decode_record(data):
            case SegmentRecord() | BatchRecord():
                upload_seconds = upload_seconds or record.time_seconds
            case ClockRecord() if upload_seconds:
                return max(upload_seconds, record.time_seconds)
            case ClockRecord():
                reading_seconds = record.time_seconds
    return upload_seconds and max(upload_seconds, reading_seconds - MAX_READING_GAP_SECONDS)


def is_expired_by_wall_time(metadata: Metadata, write_seconds: float) -> bool:
    """As `is_expired`, for a modification time.

    What an installation archived after its backup lies in the downtime of the import. Once that is
    confirmed, the rest of it counts as age.
    """
    clock, age_seconds = metadata.clock, metadata.settings.retention.erase_after_seconds
    time_seconds = clock.convert_to_ledger_time(write_seconds)
    period = clock.get_period(clock.count_periods(time_seconds))
    if not (age_seconds and time_seconds == period.start_seconds <= clock.confirmed_seconds):
        return is_expired(metadata, time_seconds)
    rest_seconds = min(
        clock.convert_to_wall_time(time_seconds) - write_seconds, period.downtime_seconds
    )
    rest_seconds = max(rest_seconds - get_reading_interval(metadata.settings.retention), 0.0)
    return get_rules(metadata).has_reached_age(
        metadata, time_seconds, max(age_seconds - rest_seconds, 0.0)
    )


def describe_delay(metadata: Metadata, record: EraseRecord, oldest_seconds: float) -> str | None:
    """`record` is not valid yet, and would erase data from the ledger time `oldest_seconds` on."""
    retention = metadata.settings.retention

    def compute_delay(time_seconds: float) -> float:
        convert_time = metadata.clock.convert_to_wall_time
        age_seconds = convert_time(metadata.get_latest_time()) - convert_time(time_seconds)
        return age_seconds - retention.erase_after_seconds

    tolerance_seconds = _TOLERATED_INTERVAL_COUNT * get_erasure_interval(retention)
    if (delay_seconds := compute_delay(oldest_seconds)) <= tolerance_seconds:
        return None
    cause = (
        f"the data expires with the newer seal of version {record.version}. It catches up by itself"
    )
    newest_seconds = max(record.version_time_seconds, record.upload_time_seconds)
    if compute_delay(newest_seconds) > tolerance_seconds:
        cause = (
            "downtime or a jump of the clock does not count as age. If it was downtime, set "
            f"retention.erase_after_days=0 and then {retention.erase_after_days:g} again"
        )
    return f"erasure is {delay_seconds / 86400:.4g} days late, because {cause}"


async def _read_intact_records(read_extent: ReadExtentFunction, seal: Seal) -> EncodedRecords:
    """Lost records must not block erasure."""
    try:
        return decode_value(await read_extent(seal.records), EncodedRecords)
    except CorruptionError:
        return []


def _iterate_times(records: Iterable[tuple[int, bytes]]) -> Iterator[float]:
    for _, data in records:
        match record := decode_record(data):
            case SegmentRecord() | BatchRecord() | RollbackRecord():
                yield record.time_seconds
            case PublicationRecord():
                yield record.entry.time_seconds
