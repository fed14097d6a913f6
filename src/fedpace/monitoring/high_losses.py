"""Recognizes a group of devices whose training losses are far above the median."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedpace.ledger.timeline.state import Period
from fedpace.model.arithmetic import Float64Array
from fedpace.protocol.admin_messages import DELAY_BUCKETS

# Fewer high losses than these are taken for defects.
_MINIMUM_COUNT, _MINIMUM_SHARE = 5, 0.02
# In an estimate, high losses begin to count above these, and count fully from the minimums on.
_IGNORED_COUNT, _IGNORED_SHARE = 2, 0.01
# A short window's share scatters, so it must be this much higher to show a new group.
_RECENT_REPORT_COUNT, _RECENT_SHARE_RATIO, _SHARE_REPORT_COUNT = 200, 2.5, 2000
# An estimate covers about this many high losses, within this many reports.
_AVERAGED_HIGH_COUNT, _MAX_AVERAGED_COUNT = 16, 1000
_FIRST_REPORT_COUNT = 100
# Of a group's latest share of the reports. Below the first it is absent, above the second present.
_ABSENT_RATIO, _PRESENT_RATIO = 0.6, 0.95
_MAX_CHECK_IN_SECONDS, _MAX_DELAY_SECONDS = 3600.0, 86400.0


class HighLossGroup(NamedTuple):
    """The periods are in descending order."""

    weight: float  # Of the full values in an estimate, from 0 to 1.
    share: float  # Of the reports.
    recent_periods: Sequence[Period]
    sample_periods: Sequence[Period]  # Those with enough of the group's reports for a mean.


def compute_group_share(high_count: int, report_count: int) -> float:
    """Return `high_count / report_count`, or 0 if that is too few for a group."""
    is_group = high_count >= max(_MINIMUM_COUNT, _MINIMUM_SHARE * report_count)
    return high_count / report_count if is_group else 0.0


def _compute_group_weight(high_count: int, report_count: float) -> float:
    """Return 0 for defects and 1 for a group, with a gradual transition."""
    lower = max(_IGNORED_COUNT, _IGNORED_SHARE * report_count)
    upper = max(_MINIMUM_COUNT, _MINIMUM_SHARE * report_count)
    return min(max((high_count - lower) / (upper - lower), 0.0), 1.0)


def find_latest_group(periods: Sequence[Period]) -> HighLossGroup:
    recent, longer = (
        _take_first_reports(periods[::-1], count)
        for count in (_RECENT_REPORT_COUNT, _SHARE_REPORT_COUNT)
    )
    recent_count, high_count = (sum(item.cut_count for item in part) for part in (recent, longer))
    weight = max(
        _compute_group_weight(recent_count, _RECENT_SHARE_RATIO * count_losses(recent)),
        _compute_group_weight(high_count, count_losses(longer)),
    )
    if not weight:
        return HighLossGroup(0.0, 0.0, recent, recent)
    share = high_count / count_losses(longer)
    count = _AVERAGED_HIGH_COUNT / max(share, recent_count / count_losses(recent))
    count = min(max(count, _RECENT_REPORT_COUNT), _MAX_AVERAGED_COUNT)
    return HighLossGroup(weight, share, recent, _take_first_reports(longer, count))


def _is_consistent(high_count: int, expected_count: float) -> bool:
    return abs(high_count - expected_count) <= 3 * math.sqrt(expected_count)


def lacks_group_by_chance(losses: Float64Array, limit: float, group: HighLossGroup) -> bool:
    """Return whether none of `losses` exceeds `limit`, and `group` is rare enough for that."""
    is_absent = group.weight > 0 and not np.any(np.abs(losses) > limit)
    return is_absent and _is_consistent(0, group.share * len(losses))


def estimate_sample_mean(losses: Float64Array, limit: float, group: HighLossGroup) -> float:
    """`losses` are too few to show the share above `limit`, unless they contradict `group`."""
    cut = losses.clip(-limit, limit)
    high_count, expected_count = int(np.count_nonzero(cut != losses)), group.share * len(losses)
    excess = float(np.mean(losses - cut))
    if _is_consistent(high_count, expected_count) and 0 < high_count < _AVERAGED_HIGH_COUNT:
        excess *= expected_count / high_count
    weight = max(_compute_group_weight(high_count, _RECENT_SHARE_RATIO * len(losses)), group.weight)
    return interpolate_means(float(cut.mean()), float(cut.mean()) + excess, weight)


def interpolate_means(cut_mean: float, full_mean: float, weight: float) -> float:
    """The means can be orders of magnitude apart, so equal signs are interpolated geometrically."""
    if cut_mean * full_mean > 0:
        return cut_mean * math.pow(full_mean / cut_mean, weight)
    return cut_mean + weight * (full_mean - cut_mean)


def compute_cut_share(periods: Sequence[Period]) -> float:
    return compute_group_share(sum(item.cut_count for item in periods), count_losses(periods))


def compute_discarded_share(periods: Sequence[Period]) -> float:
    return compute_group_share(sum(item.discarded_count for item in periods), count_losses(periods))


def count_losses(periods: Sequence[Period]) -> int:
    """Return 0 for periods before format 3."""
    return sum(
        item.discarded_count + (item.uncut_loss.count if item.uncut_loss else 0) for item in periods
    )


def _take_first_reports(periods: Sequence[Period], report_count: float) -> Sequence[Period]:
    count = 0
    for length, period in enumerate(periods, 1):
        if (count := count + count_losses([period])) >= report_count:
            return periods[:length]
    return periods


def select_baseline(periods: Sequence[Period], latest: Period) -> Sequence[Period]:
    """Return the first reports that include the group in `latest`, which may be a slow one."""

    def compute_share(window: Sequence[Period]) -> float:
        return compute_cut_share(window) + compute_discarded_share(window)

    share = compute_share([latest])
    report_count = max(_FIRST_REPORT_COUNT, (_MINIMUM_COUNT + 1) / (share or 1))
    first = _take_first_reports(periods, report_count)
    if compute_share(first) >= _ABSENT_RATIO * share:
        return first
    delay_seconds = max(
        seconds
        for bucket, seconds in enumerate(DELAY_BUCKETS.values())
        if bucket in latest.speeds
        and latest.speeds[bucket].applied_count >= _MINIMUM_SHARE * latest.applied_count
    )
    # A group that appears after every device has had time to report is a rise.
    max_seconds = _MAX_CHECK_IN_SECONDS + min(delay_seconds, _MAX_DELAY_SECONDS)
    windows = (
        _take_first_reports(periods[index:], report_count)
        for index, period in enumerate(periods)
        if period.start_seconds - periods[0].end_seconds <= max_seconds
    )
    return next((item for item in windows if compute_share(item) >= _PRESENT_RATIO * share), first)
