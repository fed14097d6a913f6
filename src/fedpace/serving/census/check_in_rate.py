"""Finds a sudden drop in the rate of the fleet's check-ins.

The drop shows within a minute or two that devices have gone offline, but not whether their data is
distinct. The gate accepts nothing until `absence.py` has had the time to decide that. A trend or a
periodic load raises the variance of the reference windows, and so is no drop.
"""

import math
from itertools import pairwise

from fedpace.serving.census.state import CheckInRate, RateDrop

# Of `report_timeout_seconds`: the least time between totals, and the longest duration of a drop.
_INTERVAL_RATIO, _DURATION_RATIO = 1 / 60, 2.0
# In intervals. The latest window is compared with the mean of `_REFERENCE_COUNT` earlier ones of
# its length, and with the deviation of all earlier ones from that mean.
_WINDOW_LENGTHS, _REFERENCE_COUNT = (2, 4, 8, 16), 8
_MAX_TOTAL_COUNT = 1 + (1 + _REFERENCE_COUNT) * _WINDOW_LENGTHS[-1]
# A drop starts below the first share of the reference rate, and ends above the second.
_START_RATIO, _END_RATIO = 0.85, 0.92
_START_SCORE = 3.5  # In standard deviations of the reference windows.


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
    rate.totals = [*rate.totals[1 - _MAX_TOTAL_COUNT :], (time_seconds, rate.total_count)]
    if (drop := rate.drop) is None:
        rate.drop = _find_drop(rate.totals)
    elif (
        not is_drop_current(rate, time_seconds, report_timeout_seconds)
        or _list_rates(rate.totals, drop.window_length)[0] >= _END_RATIO * drop.reference_rate
    ):
        rate.drop = None


def is_drop_current(rate: CheckInRate, now_seconds: float, report_timeout_seconds: float) -> bool:
    return rate.drop is not None and (
        now_seconds - rate.drop.start_seconds < _DURATION_RATIO * report_timeout_seconds
    )


def _find_drop(totals: list[tuple[float, int]]) -> RateDrop | None:
    """Admission lowers the rate in steps after a start, so a short history shows nothing."""
    if len(totals) < _MAX_TOTAL_COUNT:
        return None
    current_rate = _list_rates(totals, _WINDOW_LENGTHS[0])[0]
    for length in _WINDOW_LENGTHS:
        latest, *references = _list_rates(totals, length)
        mean = math.fsum(references[:_REFERENCE_COUNT]) / _REFERENCE_COUNT
        squares = [(item - mean) * (item - mean) for item in references]
        # A few windows can vary by less than a Poisson process does.
        poisson_variance = mean / (totals[-1][0] - totals[-1 - length][0])
        deviation = math.sqrt(max(math.fsum(squares) / (len(squares) - 1), poisson_variance))
        # Admission's waits lower the rate by a quarter within 15 minutes, but not in one window.
        limit = _START_RATIO * min(mean, references[0])
        is_low = latest < min(limit, mean - _START_SCORE * deviation)
        if is_low and current_rate < _START_RATIO * mean:
            return RateDrop(totals[-1][0], mean, length)
    return None


def _list_rates(totals: list[tuple[float, int]], window_length: int) -> list[float]:
    """Return the check-ins per second of consecutive windows, latest first."""
    return [
        (end_count - start_count) / (end_seconds - start_seconds)
        for (end_seconds, end_count), (start_seconds, start_count) in pairwise(
            totals[::-window_length]
        )
    ]
