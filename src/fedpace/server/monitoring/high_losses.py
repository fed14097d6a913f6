"""Recognizes a group of devices whose training losses are far above the median."""

from collections.abc import Sequence

from fedpace.ledger.timeline.state import Period
from fedpace.protocol.admin_messages import DELAY_BUCKETS

# Fewer high losses than these are taken for defects.
_MINIMUM_COUNT, _MINIMUM_SHARE = 5, 0.02
_FIRST_REPORT_COUNT = 100
# Of a group's latest share of the reports. Below the first it is absent, above the second present.
_ABSENT_RATIO, _PRESENT_RATIO = 0.6, 0.95
_MAX_CHECK_IN_SECONDS, _MAX_DELAY_SECONDS = 3600.0, 86400.0


def compute_group_share(high_count: int, report_count: int) -> float:
    """Return `high_count / report_count`, or 0 if that is too few for a group."""
    is_group = high_count >= max(_MINIMUM_COUNT, _MINIMUM_SHARE * report_count)
    return high_count / report_count if is_group else 0.0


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
