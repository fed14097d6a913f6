"""Recognizes a group of devices whose training losses are far above the median."""

from collections.abc import Sequence

from fedpace.ledger.timeline.state import Period

# Fewer high losses than these are taken for defects.
_MINIMUM_COUNT, _MINIMUM_SHARE = 5, 0.02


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
