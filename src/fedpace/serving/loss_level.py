"""The level of the ordinary updates' training losses, and its lowest earlier value.

Those losses are 3 to 20 times as many as the probes', so they show a slow rise that no trial can.
They compare different times, which a daily cycle or a drift also changes. A rise therefore refuses
nothing. It only stops slopes from deciding without the probes' concurrent losses.
"""

import math

from fedpace.ledger.records import DecisionReason, Evidence
from fedpace.serving.estimates import (
    compute_mean,
    compute_quantile,
    compute_tail_mean,
    compute_tail_ratio,
    limit_loss,
)
from fedpace.serving.state import LossLevel, ServingGate

_RECENT_COUNT, _LATEST_COUNT = 256, 16
# A lower second ratio would cancel every trial of harmful training before it has a result.
_DIVERGED_RATIO, _RUNAWAY_RATIO = 4.0, 1e4
_MAX_DELAY_SHARE = 1 / 4  # Of the time since the first device appeared.
# The level averages this share of the losses so far, within these limits.
_WINDOW_SHARE, _MIN_WINDOW_COUNT, _MAX_WINDOW_COUNT = 1 / 10, 32, 4096
_MIN_LOWEST_COUNT = 24
_HEAVY_TAIL_RATIO = 5.0  # Of the mean magnitude to the median one.
_INFLUENCE_RATIO = 10.0  # Of the 80th percentile of the recent magnitudes.
# The lowest of many noisy levels is too low, so each counts with its upper bound.
_LOWEST_NORMAL_VALUE, _RISE_NORMAL_VALUE, _MIN_RISE_RATIO = 1.5, 1.0, 0.01
_EXCLUDING_NORMAL_VALUE, _MATERIAL_RATIO = 2.0, 0.05
_MIN_EXCLUDING_COUNT = 256  # With fewer losses, the level lags the policy's average.
# Claimed gains and accepted harm put the served loss a little above the lowest level anyway.
_MIN_SERVED_COUNT, _CHANGE_NORMAL_VALUE, _MIN_CHANGE_RATIO = 4, 2.2, 0.05
# The level must fall by this share of an accepted gain. It has shown a large gain long before.
_CLAIM_SHARE, _MAX_CLAIM_RATIO = 0.5, 0.05


def record_losses(
    gate: ServingGate, reports: list[tuple[int, float, float]], now_seconds: float
) -> list[tuple[int, float]]:
    """`reports` are the base versions, delays and losses of a version's ordinary updates.

    Return the base versions and the limited losses that the level includes.
    """
    if gate.loss_level.start_seconds is None:
        gate.loss_level.start_seconds = now_seconds
    if not (reports := reports[-_RECENT_COUNT:]):
        return []
    latest = [(delay_seconds, limit_loss(loss)) for _, delay_seconds, loss in reports]
    level, gate.recent_losses = gate.loss_level, (gate.recent_losses + latest)[-_RECENT_COUNT:]
    delays, losses = zip(*gate.recent_losses, strict=True)
    limit = _INFLUENCE_RATIO * compute_quantile(list(map(abs, losses)), 0.8)
    age_seconds = now_seconds - (gate.first_device_seconds or 0.0)
    # A late update has the loss of an earlier model, which would look like a rise.
    max_seconds = max(_MAX_DELAY_SHARE * age_seconds, 2 * compute_quantile(delays, 0.1))
    max_seconds = min(compute_quantile(delays, 0.5), max_seconds)
    included = [
        (version, max(-limit, min(limit_loss(loss), limit)))
        for version, delay_seconds, loss in reports
        if delay_seconds <= max_seconds
    ]
    for _, loss in included:
        level.count += 1
        share, error = 1 / _get_window_count(level), loss - level.mean
        level.mean += share * error
        level.variance = (1 - share) * (level.variance + share * error * error)
    if level.count >= _MIN_LOWEST_COUNT:
        bound = level.mean + _LOWEST_NORMAL_VALUE * compute_level_error(level)
        if level.lowest is None or bound < level.lowest:
            level.lowest, level.claimed_gain = bound, 0.0
        level.reference = level.mean if level.reference is None else level.reference
    return included


def record_norms(gate: ServingGate, norms: list[float]) -> None:
    """`norms` are of a version's ordinary updates without a loss, per root of the work fraction."""
    squares = [limit_loss(norm * norm) for norm in norms[-_RECENT_COUNT:]]
    gate.recent_square_norms = (gate.recent_square_norms + squares)[-_RECENT_COUNT:]


def compute_fleet_loss(gate: ServingGate) -> float:
    """Return the mean magnitude of the recent losses, late ones included, or 0 without any."""
    return compute_tail_mean([loss for _, loss in gate.recent_losses])


def has_heavy_tail(gate: ServingGate) -> bool:
    """Return whether a few devices hold most of the recent losses."""
    return compute_tail_ratio([loss for _, loss in gate.recent_losses]) > _HEAVY_TAIL_RATIO


def record_claimed_gain(level: LossLevel, gain_ratio: float) -> None:
    """Lower the expected level. Under local Adam, slopes keep showing gains on a plateau."""
    if level.lowest is not None and gain_ratio > 0:
        gain = _CLAIM_SHARE * min(gain_ratio, _MAX_CLAIM_RATIO) * abs(level.mean)
        level.lowest, level.claimed_gain = level.lowest - gain, level.claimed_gain + gain


def has_level_risen(level: LossLevel) -> bool:
    return _is_level_above(level, level.lowest)


def _is_level_above(level: LossLevel, limit: float | None) -> bool:
    margin = max(_RISE_NORMAL_VALUE * compute_level_error(level), _MIN_RISE_RATIO * abs(level.mean))
    return limit is not None and level.mean - margin > limit


def is_rise_excluded(level: LossLevel) -> bool:
    """Return whether the level is certainly not materially above `level.reference`."""
    error = compute_level_error(level)
    return level.count >= _MIN_EXCLUDING_COUNT and is_near_reference(level, level.mean, error)


def is_near_reference(level: LossLevel, mean: float, standard_error: float) -> bool:
    limit = mean + _EXCLUDING_NORMAL_VALUE * standard_error - _MATERIAL_RATIO * abs(mean)
    return level.reference is not None and limit < level.reference


def are_losses_serving(gate: ServingGate) -> bool:
    """Return whether `loss_review` has served candidates, and is likely to continue."""
    level = gate.loss_level
    return (
        gate.baseline is not None
        and bool(gate.queue)
        and is_rise_excluded(level)
        and not is_above_reference(level)
    )


def is_above_reference(level: LossLevel) -> bool:
    return _is_level_above(level, level.reference)


def get_level(level: LossLevel) -> float | None:
    return level.mean if level.count >= _MIN_LOWEST_COUNT else None


def has_data_changed(level: LossLevel, served_losses: list[float]) -> bool:
    """Return whether probes of the served weights show the level's rise too."""
    if level.lowest is None or len(served_losses) < _MIN_SERVED_COUNT:
        return False
    served = compute_mean(served_losses)
    limit = level.lowest + level.claimed_gain + _MIN_CHANGE_RATIO * abs(level.mean)
    return served.value >= level.mean and served.get_lower_bound(_CHANGE_NORMAL_VALUE) > limit


def has_training_diverged(gate: ServingGate) -> bool:
    """Training that is far worse than the served weights rarely recovers by itself.

    A trial can end too late: once all updates exceed the bound on their norm, no step follows.
    """
    losses, lowest = [loss for _, loss in gate.recent_losses], gate.loss_level.lowest
    latest = compute_quantile(losses[-_LATEST_COUNT:] or [0.0], 0.5)
    if gate.has_found_harm and lowest is not None and latest > _RUNAWAY_RATIO * lowest > 0:
        return True
    return any(
        item.reason == DecisionReason.WORSE
        and item.evidence == Evidence.PROBES
        and item.candidate_loss > _DIVERGED_RATIO * item.served_loss > 0
        for item in gate.decisions[-1:]
    )


def _get_window_count(level: LossLevel) -> float:
    count = min(max(_WINDOW_SHARE * level.count, _MIN_WINDOW_COUNT), _MAX_WINDOW_COUNT)
    return min(count, level.count)


def compute_level_error(level: LossLevel) -> float:
    """An exponential mean over n values has the variance of a plain mean of 2 n."""
    return math.sqrt(level.variance / max(1, min(2 * _get_window_count(level), level.count)))
