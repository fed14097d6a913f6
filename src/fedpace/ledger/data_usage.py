"""Each device's traffic in the current UTC calendar month, as its accepted updates report it."""

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.clock import CLOCK_CONFIRMATION_SECONDS, ClockHistory
from fedpace.ledger.rows import Rows

_Integers = TypeVar("_Integers", int, NDArray[np.int64])

# One request on a new TLS connection, with its TCP/IP packets; see journal/data-cap.md.
REQUEST_SENT_BYTES, REQUEST_RECEIVED_BYTES = 1700, 2500
# A body costs 1/16 more in its own direction, for packet headers and acknowledgements.
_FRAMING_DIVISOR = 16
# A job is a check-in, a download and an upload.
_JOB_REQUEST_COUNT = 3
_MAX_KIBIBYTES = _MAX_EARLIER_SECONDS = 2**32 - 1

MIN_MONTH_SECONDS = 28 * 86400
_MAX_COMPARED_PERIOD_COUNT = 4  # Each record of updates compares them.


class DataUsage(NamedTuple):
    """Of the month in which the device's last accepted update arrived."""

    uploaded_kibibytes: int = 0
    downloaded_kibibytes: int = 0


class EarlierUsage(NamedTuple):
    """What the last change of month removed from DataUsage, for a clock that returns to it."""

    earlier_kibibytes: int = 0  # Both directions.
    earlier_arrival_seconds: int = 0  # Of its last update, rounded down.


class Month(NamedTuple):
    """Every time is ledger time."""

    start_seconds: float
    end_seconds: float
    first_arrival_seconds: float  # A device's usage is this month's if its last update is later.
    is_over: bool = False  # The wall clock shows a later month, which has not been confirmed.


def get_month(clock: ClockHistory, now_seconds: float) -> Month:
    """Return the month in which traffic counts. A wall clock that is set back restores it."""
    return _find_month(clock, now_seconds, len(clock.periods))


def get_latest_month(clock: ClockHistory, now_seconds: float) -> Month:
    """Return the present month or, if it began later, that of a recent earlier offset.

    A device's usage from before it must stay apart, in case a clock that was set back returns.
    """
    counts = _list_recent_period_counts(clock, now_seconds)[-_MAX_COMPARED_PERIOD_COUNT:]
    months = (_find_month(clock, now_seconds, count) for count in reversed(counts))
    return max(months, key=lambda month: month.first_arrival_seconds)


def _list_recent_period_counts(clock: ClockHistory, now_seconds: float) -> range:
    return range(clock.count_periods(now_seconds - MIN_MONTH_SECONDS), len(clock.periods) + 1)


def _find_month(clock: ClockHistory, now_seconds: float, period_count: int) -> Month:
    """Return the month at `now_seconds` by the first `period_count` periods."""
    offset_seconds = clock.get_period(period_count).offset_seconds
    wall_start, wall_end = _get_month_of_day(int((now_seconds + offset_seconds) // 86400))
    start_seconds = wall_start - offset_seconds
    # Ledger time is never faster than true time, so the month cannot have begun before
    # `start_seconds`. Find the first period since then in which the wall clock had reached it.
    count = first_count = min(clock.count_periods(start_seconds), period_count)
    while count < period_count and (
        clock.periods[count].start_seconds + clock.get_period(count).offset_seconds <= wall_start
    ):
        count += 1
    period = clock.get_period(count)
    first_seconds = max(start_seconds, wall_start - period.offset_seconds)
    if count > first_count and first_seconds < period.start_seconds:  # It began with a step.
        first_seconds = min(
            period.start_seconds + CLOCK_CONFIRMATION_SECONDS,
            wall_start - clock.get_period(count - 1).offset_seconds,
        )
        if now_seconds < first_seconds:
            return _find_month(clock, period.start_seconds, count - 1)._replace(is_over=True)
    elif count < period_count and first_seconds + period.offset_seconds >= wall_end:
        # The clock was set back into this month, which must not give a new allowance.
        first_seconds = _find_month(clock, first_seconds, count).first_arrival_seconds
    return Month(start_seconds, wall_end - offset_seconds, first_seconds)


@functools.lru_cache(maxsize=4)
def _get_month_of_day(day: int) -> tuple[int, int]:
    month = np.datetime64(day, "D").astype("M8[M]")
    start, end = np.array([month, month + np.timedelta64(1, "M")]).astype("M8[s]").view(np.int64)
    return int(start), int(end)


def add_framing(body_bytes: _Integers) -> _Integers:
    return body_bytes + body_bytes // _FRAMING_DIVISOR


def compute_job_kibibytes(
    upload_bytes: _Integers, download_bytes: _Integers
) -> tuple[_Integers, _Integers]:
    """Return what a job with these bodies sends and receives, with the protocol's overhead."""
    sent_bytes = add_framing(upload_bytes) + _JOB_REQUEST_COUNT * REQUEST_SENT_BYTES
    received_bytes = add_framing(download_bytes) + _JOB_REQUEST_COUNT * REQUEST_RECEIVED_BYTES
    return -(-sent_bytes // 1024), -(-received_bytes // 1024)


@functools.lru_cache(maxsize=64)  # A fleet has few kinds of job.
def _get_job_kibibytes(upload_bytes: int, download_bytes: int) -> tuple[int, int]:
    return compute_job_kibibytes(upload_bytes, download_bytes)


def add_job(usage: Sequence[int], upload_bytes: int, download_bytes: int) -> tuple[int, int]:
    sent, received = _get_job_kibibytes(upload_bytes, download_bytes)
    sent, received = usage[0] + sent, usage[1] + received
    if sent + received > _MAX_KIBIBYTES:  # Cheaper than two calls of `min` for every update.
        return min(sent, _MAX_KIBIBYTES), min(received, _MAX_KIBIBYTES)
    return sent, received


def compute_month_age(clock: ClockHistory, now_seconds: float) -> float:
    """Return the age of the earliest month to which the wall clock may return.

    That is the present month by the lowest offset of the last MIN_MONTH_SECONDS.
    """
    counts = _list_recent_period_counts(clock, now_seconds)
    wall_seconds = now_seconds + min(clock.get_period(count).offset_seconds for count in counts)
    # An arrival time is rounded down, by less than a second.
    return wall_seconds - _get_month_of_day(int(wall_seconds // 86400))[0] + 1


def compute_earlier_usage(
    counters: Sequence[int], arrival_seconds: float, now_seconds: float, max_age_seconds: float
) -> EarlierUsage:
    """`counters` are a device's DataUsage and EarlierUsage, before its first update of a month.

    An EarlierUsage below `max_age_seconds` is kept in the sum, since the clock may return to it.
    """
    uploaded, downloaded, earlier, earlier_seconds = counters
    is_kept = now_seconds - earlier_seconds < max_age_seconds
    return EarlierUsage(
        min(uploaded + downloaded + earlier * is_kept, _MAX_KIBIBYTES),
        int(min(max(arrival_seconds, 0), _MAX_EARLIER_SECONDS)),
    )


def store_earlier_usage(
    devices: Rows, month: Month, now_seconds: float, max_age_seconds: float
) -> None:
    """As `compute_earlier_usage`, in place. Call it before `add_jobs`."""
    is_reset = devices["arrival_time_seconds"] < month.first_arrival_seconds
    if not is_reset.any():
        return
    rows = devices[is_reset]
    is_kept = now_seconds - rows["earlier_arrival_seconds"] < max_age_seconds
    total = rows["earlier_kibibytes"].astype(np.int64) * is_kept
    total += rows["uploaded_kibibytes"].astype(np.int64) + rows["downloaded_kibibytes"]
    devices["earlier_kibibytes"][is_reset] = np.minimum(total, _MAX_KIBIBYTES)
    times = rows["arrival_time_seconds"].clip(0, _MAX_EARLIER_SECONDS)
    devices["earlier_arrival_seconds"][is_reset] = times


def add_jobs(
    devices: Rows, month: Month, upload_bytes: NDArray[np.int64], download_bytes: NDArray[np.int64]
) -> None:
    """As `add_job`, in place, for device rows that still have their previous arrival time."""
    is_current = devices["arrival_time_seconds"] >= month.first_arrival_seconds
    amounts = compute_job_kibibytes(upload_bytes, download_bytes)
    for name, amount in zip(DataUsage._fields, amounts, strict=True):
        devices[name] = np.minimum(devices[name] * is_current + amount, _MAX_KIBIBYTES)


def get_monthly_bytes(devices: Rows, month: Month) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return the uploaded and the downloaded bytes of each of the device table's rows."""
    factors = 1024 * (devices["arrival_time_seconds"] >= month.first_arrival_seconds)
    uploaded, downloaded = (devices[name].astype(np.int64) for name in DataUsage._fields)
    earlier = devices["earlier_kibibytes"] * (
        devices["earlier_arrival_seconds"] >= month.first_arrival_seconds
    )
    # The earlier usage is one sum, and is divided like the later usage.
    earlier_uploaded = np.rint(earlier * (uploaded / np.maximum(uploaded + downloaded, 1)))
    uploaded += earlier_uploaded.astype(np.int64)
    downloaded += earlier - earlier_uploaded.astype(np.int64)
    return factors * uploaded, factors * downloaded
