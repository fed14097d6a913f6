"""The statistical tests of the gate. Each takes estimates, and knows nothing of time."""

import math
from collections.abc import Sequence

from fedpace.ledger.records import Decision
from fedpace.released.gate.state import Gate, Trend
from fedpace.released.gate.statistics import compute_mean_and_error
from fedpace.serving.state import Estimate

GROUP_REPORT_COUNT = 6
_FEW_REPORT_COUNT = 8
_SMALL_FLEET_COUNT = 16  # Below the capacity of `Gate.recent_validators`.
_POOLED_REPORT_COUNT = 24
# As shares of the served loss.
_MARGIN_RATIO = 0.01  # A regression of this size must be improbable after any number of reviews.
# The same if earlier trials provide part of the evidence, and earlier gains are twice as large.
_POOLED_MARGIN_RATIO, _FORMAT_2_POOLED_MARGIN_RATIO = 0.02, 0.1
_CLEAR_GAIN_RATIO = 0.1  # Such a gain on every device needs no further evidence.
_CLEAR_GAIN_TRIAL_COUNT = 3  # Nor does such a mean gain of a small fleet in this many trials.
_NEGLIGIBLE_GAIN_RATIO = 0.002
_POOLING_DECAY, _POOLED_DECISION_COUNT, _MAX_SCORE = 0.8, 24, 3.0


def is_better(
    estimate: Estimate, gate: Gate, *, tolerance: float, is_complete: bool, format_version: int = 3
) -> bool:
    """`is_complete` says that no more devices will be asked, so this is the last review."""
    count, difference, error = estimate.report_count, estimate.difference, estimate.standard_error
    scale = abs(estimate.served_loss)
    # A minority that reports false gains must not outweigh a regression on most devices.
    if estimate.median_difference > tolerance * scale:
        return False
    if (
        difference + _scale_critical_value(1.5, count) * error < 0
        and difference + _scale_critical_value(3, count) * error < _MARGIN_RATIO * scale
    ):
        return True
    if is_complete:
        # Five devices would pass the first test by chance in one of 15 trials.
        if count >= _FEW_REPORT_COUNT and difference + 2 * error < 0:
            return True
        if estimate.worse_count == 0 and estimate.median_difference < -_CLEAR_GAIN_RATIO * scale:
            return True
        if format_version >= 3 and _has_repeated_gain(estimate, gate):
            return True
    elif count < _POOLED_REPORT_COUNT:
        return False
    score = _compute_score(difference, error, count)
    max_ratio = _POOLED_MARGIN_RATIO if format_version >= 3 else _FORMAT_2_POOLED_MARGIN_RATIO
    margin_ratio = min(_MARGIN_RATIO + gate.gain_credit / 2, max_ratio)
    return (
        score < (0 if is_complete else -1)
        and difference + 2 * error < margin_ratio * scale
        and _pool_scores(score, gate.decisions) < -2
    )


def is_representative(estimate: Estimate, earlier: Sequence[Decision], served_version: int) -> bool:
    """Return False if the few devices that hold most of the served loss have not reported."""
    losses = [
        item.served_loss if item.served_version == served_version else item.candidate_loss
        for item in earlier
        if item.report_count and served_version in (item.served_version, item.candidate_version)
    ]
    return not losses or 2 * abs(estimate.served_loss) * len(losses) >= abs(math.fsum(losses))


def is_futile(estimate: Estimate) -> bool:
    """Return whether more reports are unlikely to show a gain that matters."""
    negligible_gain = _NEGLIGIBLE_GAIN_RATIO * abs(estimate.served_loss)
    return (
        estimate.report_count >= _POOLED_REPORT_COUNT
        and estimate.difference - estimate.standard_error >= -negligible_gain
    )


def is_significantly_worse(estimate: Estimate, tolerance: float) -> bool:
    count, excess = estimate.report_count, compute_excess(estimate, tolerance)
    if count >= GROUP_REPORT_COUNT and estimate.worse_count == count:
        return excess > 0  # A sign test, which heavy tails do not weaken.
    return count > 1 and excess > _scale_critical_value(2.2, count) * estimate.standard_error


def compute_excess(estimate: Estimate, tolerance: float) -> float:
    """Return by how much the regression exceeds the share `tolerance` of the served loss."""
    return estimate.difference - tolerance * abs(estimate.served_loss)


def sum_changes(trend: Trend, estimate: Estimate) -> tuple[float, float]:
    """Return a group's `accepted_change` and `accepted_variance` if `estimate` is accepted too."""
    scale = (abs(estimate.served_loss) + abs(estimate.candidate_loss)) / 2 or 1.0
    # One report has no standard error. No relative change exceeds 2.
    error = estimate.standard_error if estimate.report_count > 1 else abs(estimate.difference)
    error = min(error / scale, 2.0)
    change = estimate.difference / scale
    return trend.accepted_change + change, trend.accepted_variance + error * error


def is_cumulatively_worse(trend: Trend, estimate: Estimate, tolerance: float) -> bool:
    """Return whether `estimate` raises a group's accepted regressions above `tolerance`."""
    change, variance = sum_changes(trend, estimate)
    return (
        trend.accepted_change > math.sqrt(trend.accepted_variance)
        and estimate.difference > 0
        and change - 2 * math.sqrt(variance) > tolerance
    )


def is_improving(trend: Trend) -> bool:
    if len(trend.changes) < 3:
        return False
    mean, error = compute_mean_and_error(trend.changes)
    return mean + error < 0


def is_regressing(trend: Trend, tolerance: float) -> bool:
    if len(trend.changes) < 3:
        return False
    mean, error = compute_mean_and_error(trend.changes)
    return mean - 2 * error > tolerance


def _has_repeated_gain(estimate: Estimate, gate: Gate) -> bool:
    """A trial has most of a small fleet, so the spread between devices overstates its error."""
    trial, earlier = gate.get_open_trial(), gate.decisions[1 - _CLEAR_GAIN_TRIAL_COUNT :]
    if trial is None or len(earlier) + 1 < _CLEAR_GAIN_TRIAL_COUNT:
        return False
    results: list[Estimate | Decision] = [estimate, *earlier]
    return all(item.served_version == trial.served_version for item in earlier) and all(
        len(gate.recent_validators) < min(2 * item.report_count, _SMALL_FLEET_COUNT)
        and item.candidate_loss - item.served_loss < -_CLEAR_GAIN_RATIO * abs(item.served_loss)
        for item in results
    )


def _scale_critical_value(normal_value: float, count: int) -> float:
    """Approximate Student's quantile for `count` values, given the normal distribution's."""
    return normal_value * (1 + normal_value / max(count - 1, 0.1))


def _compute_score(difference: float, standard_error: float, count: int) -> float:
    """Return the clipped standard score. Without a standard error, only the sign counts."""
    if not standard_error:
        return float((difference > 0) - (difference < 0))
    score = difference / standard_error / _scale_critical_value(1, count)
    return max(-_MAX_SCORE, min(score, _MAX_SCORE))


def _pool_scores(score: float, earlier: Sequence[Decision]) -> float:
    """Return Stouffer's combined score, with weights that decay with the trials' age.

    Consecutive candidates are close to each other, so earlier trials say where training is going.
    """
    square_sum, weight = 1.0, 1.0
    for item in reversed(earlier[-_POOLED_DECISION_COUNT:]):
        if item.report_count:
            weight *= _POOLING_DECAY
            difference = item.candidate_loss - item.served_loss
            score += weight * _compute_score(difference, item.standard_error, item.report_count)
            square_sum += weight * weight
    return score / math.sqrt(square_sum)
