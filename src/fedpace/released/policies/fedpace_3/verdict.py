"""Whether the reports on a candidate show that it is no worse than a reference.

Without losses, the update norms replace them. Norms also rise as a model leaves a saddle point,
so the mean updates' slopes can accept a candidate too. Neither is a bound on the loss.
"""

import math
from functools import partial
from typing import NamedTuple

from fedpace.model.arithmetic import compute_norm
from fedpace.model.schema import Vector
from fedpace.policy.interface import HoldReason
from fedpace.policy.recent import compute_quantiles
from fedpace.released.policies.fedpace_3.comparison import compare_groups
from fedpace.released.policies.fedpace_3.reports import (
    ACCEPTED,
    CLOSED,
    LOSS,
    NORM,
    OPEN,
    OPEN_PROBES,
    REFERENCE,
    TAIL_RATIO,
    TAIL_SHARE,
    ReportTable,
    count_reports,
    list_device_means,
    project_mean_update,
    select_probed_devices,
)

_REFERENCES = (REFERENCE, ACCEPTED)
MAX_LOSS_RATIO, _DAMAGED_LOSS_RATIO = 1.05, 1.15
# Without losses, a candidate with larger norms needs this many consecutive positive slope tests.
_MIN_DESCENT_COUNT, _SLOPE_POSITION = 2, 0.75
# Training has diverged if this quantile of its losses exceeds a multiple of every probe's loss.
_DIVERGENCE_PROBABILITY, _DIVERGED_LOSS_RATIO, _MIN_DIVERGENCE_COUNT = 0.1, 4.0, 3
# Above this `extreme_share`, a slope must exceed this share of the median norm.
_MAX_EXTREME_SHARE, _MIN_SLOPE_SHARE = 0.005, 0.01
_MIN_PROBED_COUNT = 8  # Of the devices that can show a reference to be outdated.


class Verdict(NamedTuple):
    reason: HoldReason  # NONE: the candidate is accepted.
    ratio: float = 1.0  # Of the candidate's loss to the reference's.
    is_better: bool = False  # By more than the margin of error.
    has_losses: bool = False
    descent_count: float = 0.0
    is_training_damaged: bool = False
    group: int | None = None  # The reference of `ratio`. None: too few reports for any.


def judge_closed_window(
    table: ReportTable, move: Vector, loss_ratio: float, descent_count: float
) -> Verdict:
    """`move` is the candidate minus the served weights; the others are from `ServingState`."""
    measured, inherited = (_compare_window(table, group, loss_ratio) for group in _REFERENCES)
    verdict = inherited if measured.group is None else measured
    # A window's losses include the noise of training, which an average lacks. So probes can show
    # it as worse, while the windows from which the served weights came show it as equal.
    is_tolerated = measured.reason is not HoldReason.WORSE or measured.ratio <= _DAMAGED_LOSS_RATIO
    if inherited.reason is HoldReason.NONE and is_tolerated and not measured.is_better:
        verdict = inherited
    if verdict.reason is HoldReason.WORSE and _is_training_damaged(table):
        return verdict._replace(is_training_damaged=True)
    if verdict.has_losses or verdict.group is None:
        return verdict
    groups = [verdict.group, CLOSED]
    if not (slope := _compute_slope(table, groups, move)) > 0:
        return verdict
    verdict = verdict._replace(descent_count=descent_count + 1)
    is_descending = verdict.descent_count >= _MIN_DESCENT_COUNT
    is_descending = is_descending and slope > _compute_min_slope(table) * compute_norm(move)
    if verdict.reason is HoldReason.NONE or not is_descending or _has_long_tail(table, groups):
        return verdict
    return verdict._replace(reason=HoldReason.NONE, ratio=1 / loss_ratio, is_better=True)


def _compare_window(table: ReportTable, group: int, loss_ratio: float) -> Verdict:
    losses = compare_groups(table, group, CLOSED, LOSS)
    comparison = losses or compare_groups(table, group, CLOSED, NORM)
    if not comparison or math.isinf(comparison.margin):
        return Verdict(HoldReason.INCONCLUSIVE)
    ratio, margin = comparison
    reason = HoldReason.WORSE if ratio - margin > 1 else HoldReason.INCONCLUSIVE
    if loss_ratio * ratio + margin <= MAX_LOSS_RATIO:
        reason = HoldReason.NONE
    return Verdict(reason, ratio, ratio + margin < 1, bool(losses), group=group)


def is_open_window_acceptable(table: ReportTable, verdict: Verdict) -> bool:
    """Return whether the open window is so far no worse than the closed one, or than its probes."""
    comparisons = (
        compare_groups(table, CLOSED, OPEN, LOSS if verdict.has_losses else NORM),
        compare_groups(table, OPEN_PROBES, OPEN, LOSS),
    )
    return any(item.ratio <= min(1, MAX_LOSS_RATIO - item.margin) for item in comparisons if item)


def is_open_window_better(table: ReportTable, *, than_group: int) -> bool:
    losses = compare_groups(table, than_group, OPEN, LOSS)
    return losses is not None and losses.ratio + losses.margin < 1


def has_served_loss_fallen(table: ReportTable) -> bool:
    """Return whether new data has lowered it. Older references then favor any candidate."""
    return _is_loss_above_probes(table, REFERENCE, MAX_LOSS_RATIO)


def is_acceptance_outdated(table: ReportTable) -> bool:
    """Return whether the probes are clearly below both their reference and the open window."""
    is_higher = partial(_is_loss_above_probes, table)
    if count_reports(table, REFERENCE):
        return has_served_loss_fallen(table) and is_higher(OPEN, 1.0)
    # The noise of training raises both windows above the probes too, so the limits are wider.
    return is_higher(ACCEPTED, _DAMAGED_LOSS_RATIO) and is_higher(OPEN, MAX_LOSS_RATIO)


def _is_loss_above_probes(table: ReportTable, group: int, ratio: float) -> bool:
    """Slow devices rarely report on the open window's probes in time, so none is required."""
    if len((probed := select_probed_devices(table)).devices) < _MIN_PROBED_COUNT:
        return False
    losses = compare_groups(probed, OPEN_PROBES, group, LOSS)
    return losses is not None and losses.ratio - losses.margin > ratio


def is_damage_recurring(table: ReportTable, verdict: Verdict) -> bool:
    """Just after a restart, a candidate equals the served weights, which shows no recovery."""
    return not verdict.is_better and is_loss_rising(table)


def is_loss_rising(table: ReportTable) -> bool:
    losses = compare_groups(table, CLOSED, OPEN, LOSS)
    return losses is not None and losses.ratio - losses.margin > 1


def _is_training_damaged(table: ReportTable) -> bool:
    """The open window and its probes have the same data, so no drift explains a difference."""
    losses = compare_groups(table, OPEN_PROBES, OPEN, LOSS)
    if losses is not None:
        return losses.ratio - losses.margin > _DAMAGED_LOSS_RATIO
    # In a small fleet, a speed class rarely has enough reports on one window's probes.
    probes, others = (list_device_means(table, group, LOSS) for group in (OPEN_PROBES, OPEN))
    if min(len(probes), len(others)) < _MIN_DIVERGENCE_COUNT:
        return False
    (lower,) = compute_quantiles(others, _DIVERGENCE_PROBABILITY)
    return lower > _DIVERGED_LOSS_RATIO * float(abs(probes).max())


def _compute_slope(table: ReportTable, groups: list[int], move: Vector) -> float:
    """Return a blend of the mean updates at both ends of `move`, projected on it.

    For a quadratic loss, it is positive if the loss still falls at `_SLOPE_POSITION`.
    """
    served_slope, candidate_slope = (project_mean_update(table, group, move) for group in groups)
    return served_slope + _SLOPE_POSITION * (candidate_slope - served_slope)


def _compute_min_slope(table: ReportTable) -> float:
    """A few diverging jobs in a hundred bias the mean update, which then proves no small slope."""
    if table.extreme_share <= _MAX_EXTREME_SHARE:
        return 0.0
    return _MIN_SLOPE_SHARE * compute_quantiles(table.recent_norms, 0.5)[0]


def _has_long_tail(table: ReportTable, groups: list[int]) -> bool:
    """Diverging or faulty jobs give the norms a long tail, and their mean is no gradient."""
    # A device's mean hides the tail if any device's job can diverge.
    norms = [table.recent_norms, *(list_device_means(table, group, NORM) for group in groups)]
    quantiles = (compute_quantiles(values, 0.5, 1 - TAIL_SHARE) for values in norms)
    return any(upper > TAIL_RATIO * median for median, upper in quantiles)
