"""Finds a sudden drop in the rate of the fleet's check-ins.

The drop shows within a minute or two that devices have gone offline, but not whether their data is
distinct. The gate accepts nothing until `absence.py` has had the time to decide that. A trend is
too slow for a drop, and a periodic load raises the variance that a drop must exceed.
"""

import math
from itertools import pairwise

from fedpace.serving.census.state import CheckInRate, RateDrop

# Of `report_timeout_seconds`: the least time between totals, and the longest duration of a drop.
_INTERVAL_RATIO, _DURATION_RATIO = 1 / 60, 2.0
# In intervals: the latest window, the reference just before it, and the history. Admission can
# lower the rate by a quarter within 15 minutes, which a longer reference would take for a drop.
_WINDOW_LENGTHS, _REFERENCE_LENGTH, _HISTORY_LENGTH = (2, 4, 8), 8, 144
# A drop starts below the first share of the reference rate, is confirmed below the second, and ends
# above the third.
_START_RATIO, _CONFIRMATION_RATIO, _END_RATIO = 0.85, 0.86, 0.92
_START_SCORE = 4.0  # In standard errors of the difference between the two rates.


def compute_interval_seconds(report_timeout_seconds: float) -> float:
    return _INTERVAL_RATIO * report_timeout_seconds


def record_check_ins(
    rate: CheckInRate, count: int, time_seconds: float, report_timeout_seconds: float
) -> None:
    """Add `count` check-ins up to `time_seconds`, and start or end `rate.drop`."""
    rate.total_count += count
    if rate.totals and time_seconds < rate.totals[-1][0] - report_timeout_seconds:
        rate.totals, rate.drop = [], None  # The earlier totals have the times of a wrong clock.
    interval_seconds = compute_interval_seconds(report_timeout_seconds)
    if rate.totals and time_seconds - rate.totals[-1][0] < interval_seconds:
        return
    rate.totals = [*rate.totals[-_HISTORY_LENGTH:], (time_seconds, rate.total_count)]
    if (drop := rate.drop) is None:
        rate.drop = _find_drop(rate.totals)
        return
    # The window grows with the drop, because a short one would end it by chance.
    later_count = sum(seconds > drop.start_seconds for seconds, _ in rate.totals)
    length = min(drop.window_length + later_count, _REFERENCE_LENGTH)
    # During a trend, a false drop would never recover, so the first later window must confirm it.
    ratio = _CONFIRMATION_RATIO if later_count == _REFERENCE_LENGTH else _END_RATIO
    is_recovered = _list_rates(rate.totals, length)[0] >= ratio * drop.reference_rate
    if is_recovered or not is_drop_current(rate, time_seconds, report_timeout_seconds):
        rate.drop = None


def is_drop_current(rate: CheckInRate, now_seconds: float, report_timeout_seconds: float) -> bool:
    return rate.drop is not None and (
        now_seconds - rate.drop.start_seconds < _DURATION_RATIO * report_timeout_seconds
    )


def _find_drop(totals: list[tuple[float, int]]) -> RateDrop | None:
    """Admission lowers the rate in steps after a start, so a short history shows nothing."""
    if len(totals) <= _HISTORY_LENGTH:
        return None
    current_rate = _list_rates(totals, _WINDOW_LENGTHS[0])[0]
    for length in _WINDOW_LENGTHS:
        latest_rate, *earlier_rates = _list_rates(totals, length)
        reference_rate = _list_rates(totals[:-length], _REFERENCE_LENGTH)[0]
        # Successive differences measure the noise and a periodic load, but not a trend.
        squares = [(first - second) * (first - second) for first, second in pairwise(earlier_rates)]
        poisson_variance = reference_rate / (totals[-1][0] - totals[-1 - length][0])
        variance = max(math.fsum(squares) / (2 * len(squares)), poisson_variance)
        error = math.sqrt(variance * (1 + length / _REFERENCE_LENGTH))
        if max(latest_rate, current_rate) < _START_RATIO * reference_rate and (
            latest_rate < reference_rate - _START_SCORE * error
        ):
            return RateDrop(totals[-1][0], reference_rate, length)
    return None


def _list_rates(totals: list[tuple[float, int]], window_length: int) -> list[float]:
    """Return the check-ins per second of consecutive windows, latest first."""
    return [
        (end_count - start_count) / (end_seconds - start_seconds)
        for (end_seconds, end_count), (start_seconds, start_count) in pairwise(
            totals[::-window_length]
        )
    ]
