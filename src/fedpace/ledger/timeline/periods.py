"""Keeps the list of periods bounded, by merging neighbours.

A period's length stays about proportional to its distance from the present, or from the start of
training if that is nearer: the last minutes and the first, steep fall of the loss both stay sharp.
"""

import heapq
from collections.abc import Iterable, Sequence
from typing import TypeVar

from fedpace.ledger.timeline.state import Period, SpeedTotals, sum_losses

MAX_PERIOD_COUNT = 256
_MERGE_COUNT = 32
# The start gets less resolution than the present: its distance counts four times, and is at least
# this share of the whole history.
_START_DISTANCE_RATIO, _MINIMUM_START_SHARE = 4.0, 0.001

_Key = TypeVar("_Key", int, str)
_Total = TypeVar("_Total", int, SpeedTotals)


def merge_periods(periods: Sequence[Period]) -> Period:
    """`periods` must be in order, and not empty."""
    first, last, gain = periods[0], periods[-1], 0.0
    for period in periods:  # From Python 3.12 on, `sum` rounds floats differently.
        gain += period.validation_gain
    return Period(
        first.start_seconds,
        last.end_seconds,
        first.first_version,
        last.last_version,
        last.restart_version,
        _sum_by_key(period.speeds for period in periods),
        _sum_by_key(period.staleness_counts for period in periods),
        sum(period.abnormal_count for period in periods),
        sum_losses(period.validation_loss for period in periods),
        gain,
        sum_losses(period.hook_loss for period in periods),
        sum_losses(period.withheld_loss for period in periods),
        sum_losses(period.uncut_loss for period in periods),
        sum(period.cut_count for period in periods),
        sum(period.discarded_count for period in periods),
        _sum_by_key(period.refusal_counts for period in periods),
    )


def limit_periods(periods: list[Period]) -> list[Period]:
    if len(periods) <= MAX_PERIOD_COUNT:
        return periods
    start_seconds, end_seconds = periods[0].start_seconds, periods[-1].end_seconds

    def compute_cost(index: int) -> tuple[bool, float]:
        """Merging across a rollback would mix the losses of two models, so it comes last."""
        first, second = periods[index - 1], periods[index]
        start_distance = max(
            _START_DISTANCE_RATIO * (second.end_seconds - start_seconds),
            _MINIMUM_START_SHARE * (end_seconds - start_seconds),
        )
        distance = min(end_seconds - first.start_seconds, start_distance)
        span_seconds = second.end_seconds - first.start_seconds
        is_restart = first.restart_version != second.restart_version
        return is_restart, span_seconds / distance if distance else 0.0

    merged_indexes = set[int]()
    for index in heapq.nsmallest(_MERGE_COUNT, range(1, len(periods)), key=compute_cost):
        if not merged_indexes & {index - 1, index + 1}:
            merged_indexes.add(index)
    limited: list[Period] = []
    for index, period in enumerate(periods):
        is_merged = index in merged_indexes
        limited.append(merge_periods([limited.pop(), period]) if is_merged else period)
    return limited


def _sum_by_key(tables: Iterable[dict[_Key, _Total]]) -> dict[_Key, _Total]:
    totals: dict[_Key, _Total] = {}
    for table in tables:
        for key, value in table.items():
            totals[key] = totals[key] + value if key in totals else value
    return dict(sorted(totals.items()))
