"""Whether the reports on a candidate show that it is no worse than a reference.

Without losses, the update norms replace them. Norms also rise as a model leaves a saddle point,
so the mean updates' slopes can accept a candidate too. Neither is a bound on the loss.
"""

from typing import NamedTuple

from fedpace.model.arithmetic import compute_dot
from fedpace.model.schema import Vector
from fedpace.policy.default.recent import compute_quantiles
from fedpace.policy.default.reports import (
    CLOSED,
    LOSS,
    NORM,
    OPEN,
    OPEN_PROBES,
    REFERENCE,
    ReportTable,
    compare_groups,
    list_device_means,
)
from fedpace.policy.interface import HoldReason

MAX_LOSS_RATIO, _DAMAGED_LOSS_RATIO = 1.05, 1.15
# Without losses, a candidate with larger norms needs this many consecutive positive slope tests.
_MIN_DESCENT_COUNT, _SLOPE_POSITION = 2, 0.75
_TAIL_PROBABILITY, _TAIL_RATIO = 0.95, 5.0


class Verdict(NamedTuple):
    reason: HoldReason  # NONE: the candidate is accepted.
    ratio: float = 1.0  # Of the candidate's loss to the reference's.
    is_better: bool = False  # By more than the margin of error.
    has_losses: bool = False
    descent_count: float = 0.0
    is_training_damaged: bool = False


def judge_closed_window(
    table: ReportTable, move: Vector, loss_ratio: float, descent_count: float
) -> Verdict:
    """`move` is the candidate minus the served weights; the others are from `ServingState`."""
    losses = compare_groups(table, REFERENCE, CLOSED, LOSS)
    if not (comparison := losses or compare_groups(table, REFERENCE, CLOSED, NORM)):
        return Verdict(HoldReason.INCONCLUSIVE)
    ratio, margin = comparison
    reason = HoldReason.WORSE if ratio - margin > 1 else HoldReason.INCONCLUSIVE
    if loss_ratio * ratio + margin <= MAX_LOSS_RATIO:
        reason = HoldReason.NONE
    verdict = Verdict(reason, ratio, is_better=ratio + margin < 1, has_losses=bool(losses))
    if reason is HoldReason.WORSE and _is_training_damaged(table):
        return verdict._replace(is_training_damaged=True)
    if losses or not table.update_weights[:OPEN].all() or _compute_slope(table, move) <= 0:
        return verdict
    descent_count += 1
    is_descending = descent_count >= _MIN_DESCENT_COUNT and not _has_long_tail(table)
    if reason is not HoldReason.NONE and is_descending:
        return Verdict(HoldReason.NONE, 1 / loss_ratio, True, descent_count=descent_count)
    return verdict._replace(descent_count=descent_count)


def is_open_window_acceptable(table: ReportTable, verdict: Verdict) -> bool:
    """Return whether the reports so far show the open window no worse than the closed one."""
    comparison = compare_groups(table, CLOSED, OPEN, LOSS if verdict.has_losses else NORM)
    return comparison is not None and comparison.ratio <= min(1, MAX_LOSS_RATIO - comparison.margin)


def is_open_window_better(table: ReportTable, *, than_group: int) -> bool:
    losses = compare_groups(table, than_group, OPEN, LOSS)
    return losses is not None and losses.ratio + losses.margin < 1


def is_damage_recurring(table: ReportTable, verdict: Verdict) -> bool:
    """Just after a restart, a candidate equals the served weights, which shows no recovery."""
    losses = compare_groups(table, CLOSED, OPEN, LOSS)
    return not verdict.is_better and losses is not None and losses.ratio - losses.margin > 1


def _is_training_damaged(table: ReportTable) -> bool:
    """The open window and its probes have the same data, so no drift explains a difference."""
    losses = compare_groups(table, OPEN_PROBES, OPEN, LOSS)
    return losses is not None and losses.ratio - losses.margin > _DAMAGED_LOSS_RATIO


def _compute_slope(table: ReportTable, move: Vector) -> float:
    """Return a blend of the mean updates at both ends of `move`, projected on it.

    For a quadratic loss, it is positive if the loss still falls at `_SLOPE_POSITION`.
    """
    served_slope, candidate_slope = (
        compute_dot(table.update_sums[group], move) / float(table.update_weights[group])
        for group in (REFERENCE, CLOSED)
    )
    return served_slope + _SLOPE_POSITION * (candidate_slope - served_slope)


def _has_long_tail(table: ReportTable) -> bool:
    """Diverging or faulty jobs give the norms a long tail, and their mean is no gradient."""
    norms = (list_device_means(table, group, NORM) for group in (REFERENCE, CLOSED))
    quantiles = (compute_quantiles(values, 0.5, _TAIL_PROBABILITY) for values in norms)
    return any(upper > _TAIL_RATIO * median for median, upper in quantiles)
