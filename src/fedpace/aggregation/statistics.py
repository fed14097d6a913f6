"""The step of the running statistics, from format 3 on.

An update is m * (the device's statistic - the base version's), where m in (0, 1] depends on the
firmware's momentum and step count, and is unknown. The statistics are a moving average of

    base version's statistic + gain * update

which is the device's statistic if gain * m = 1. It includes the base, so the updates in flight
cannot overshoot together at any delay. A lower gain lags the parameters by 1 / (gain * m) delays,
so the gain rises while the mean update persists from one period to the next, and falls otherwise.

They count as lagging while the gain must rise and the mean update is large beside the single ones.
That ratio is the statistics' error over the spread between the devices, whatever m is.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.history import store_snapshot, sum_base_offsets
from fedpace.policy.interface import PolicyState, StepContext, StepResult, UpdateBatch
from fedpace.policy.parts import load_part, store_part
from fedpace.policy.recent import append_recent, compute_quantiles

# The state is stored beside the policy's, under this prefix.
_PREFIX = "fedpace.statistics."
# A device's share is its gap between jobs over the median gap, so that devices count equally.
_MIN_GAP_RATIO, _MAX_GAP_RATIO, _GAP_COUNT = 0.1, 16.0, 256
_VERSION_WINDOW, _MAX_TOTAL_RATIO = 8, 2.0
# A period lasts one mean staleness, and until this share of its updates have its versions as bases.
_FRESH_SHARE = 0.125
# Of a period's mean update to the previous one's, as the median over the values. It is about
# 1 - gain * m, and 0 for noise. The gain doubles above the first, and falls below the second.
_RISING_RATIO, _FALLING_RATIO = 0.75, 0.25
_MAX_GAIN = 100.0  # For one local step at the default momentum of Keras.
# A gain that needs fewer doublings leaves a lag of a few delays, which averaging hides.
_LAGGING_RISE_COUNT = 3
_FIRST_PERIOD_COUNT = 4  # In these, the parameters' first steps disturb the ratio.
# Once the gain has adapted, only the second ratio starts another lag.
_LAGGING_NORM_RATIO, _RENEWED_NORM_RATIO = 0.5, 0.9
CLIP_RATIO, _NORM_COUNT = 10.0, 64  # A multiple of the median norm.


class StatisticsState(NamedTuple):
    gaps: Float64Array  # Recent gaps between a device's jobs, in seconds.
    norms: Float64Array  # Of the statistics of the recent updates.
    previous_mean: Vector  # The mean update of the last finished period.
    period_sum: Vector  # The weighted sum of the current period's updates.
    values: Vector  # The statistics if the current version is a probe; else empty.
    period_version: float  # The first version of the current period.
    period_norm: float = 0.0  # The weighted sum of its updates' norms.
    period_weight: float = 0.0
    fresh_weight: float = 0.0  # The part of `period_weight` with bases from `period_version` on.
    gain: float = 1.0
    usual_total: float = 0.0  # Of a version's shares times (1 + staleness).
    period_count: float = 0.0
    may_lag: float = 0.0  # 1 from a period with a large mean update until the gain stops rising.
    rise_count: float = 0.0  # The doublings of the gain while `may_lag`.
    matching_version: float = 0.0  # The first version after the last lag.


@dataclass(frozen=True)
class StatisticsPlan:
    weights: Float64Array  # Of each update in the average. They add up to at most 1.
    period_share: float  # About 1 / (1 + mean staleness).
    state: StatisticsState
    offsets: Vector  # The weighted sum of (base version's statistics - the current ones).
    snapshots: PolicyState


def exclude_statistics(state: PolicyState) -> PolicyState:
    return {key: value for key, value in state.items() if not key.startswith(_PREFIX)}


def update_context(saved: PolicyState, context: StepContext) -> StepContext:
    """Return `context` with `statistics_version`, and with the statistics that a probe replaced."""
    state = _load_state(_select_entries(saved), context)
    may_lag = state.may_lag or (not state.period_count and state.period_norm)
    return replace(
        context,
        statistics=state.values if len(state.values) else context.statistics,
        statistics_version=context.version + 1 if may_lag else int(state.matching_version),
    )


def plan_statistics(
    saved: PolicyState,
    context: StepContext,
    batch: UpdateBatch,
    clipping: Float64Array,
    norms: Float64Array,
) -> StatisticsPlan:
    """`clipping` is the policy's factor for each update, and `norms` cover only the statistics."""
    entries = _select_entries(saved)
    state = _load_state(entries, context)
    if norms.any():
        state = state._replace(norms=append_recent(state.norms, norms[norms > 0], _NORM_COUNT))
        limit = CLIP_RATIO * compute_quantiles(state.norms, 0.5)[0]
        clipping = np.minimum(clipping, limit / np.maximum(norms, limit))
    gaps = append_recent(state.gaps, batch.gap_seconds[batch.gap_seconds > 0], _GAP_COUNT)
    ratios = batch.gap_seconds / (compute_quantiles(gaps, 0.5)[0] if len(gaps) else np.nan)
    shares = np.where(np.isnan(ratios), 1.0, np.clip(ratios, _MIN_GAP_RATIO, _MAX_GAP_RATIO))
    total, share_total = compute_dot(shares, 1 + batch.staleness), sum_values(shares)
    usual_total = state.usual_total or total
    # Dividing by the version's own total would count a version of slow updates less.
    divisor = max(usual_total, total / _MAX_TOTAL_RATIO, share_total)
    usual_total += (min(total, _MAX_TOTAL_RATIO * usual_total) - usual_total) / _VERSION_WINDOW
    is_fresh = context.version - batch.staleness >= state.period_version
    weights = clipping * shares / divisor
    state = state._replace(
        period_norm=state.period_norm + compute_dot(weights, norms),
        gaps=gaps,
        usual_total=usual_total,
        period_weight=state.period_weight + share_total / divisor,
        fresh_weight=state.fresh_weight + sum_values(shares * is_fresh) / divisor,
    )
    context = replace(context, parameters=context.statistics)
    (offsets,) = sum_base_offsets(entries, context, batch.staleness, weights[None])
    snapshots = store_snapshot(entries, context, context.max_staleness)
    return StatisticsPlan(weights, share_total / divisor, state, offsets, snapshots)


def advance_statistics(
    plan: StatisticsPlan, context: StepContext, update_sum: Vector, is_variance: NDArray[np.bool_]
) -> tuple[Vector, StatisticsState]:
    """Return the next statistics and state. `update_sum` has `plan.weights`."""
    state = plan.state._replace(period_sum=plan.state.period_sum + update_sum)
    if state.period_weight >= 1 and state.fresh_weight >= _FRESH_SHARE * state.period_weight:
        state = _finish_period(state, context.version + 1)
    values = context.statistics
    step = plan.offsets + np.float32(state.gain) * update_sum
    # The gain may at most halve the variance that the devices have reached, which is not negative.
    own_sum = np.float32(min(1.0, sum_values(plan.weights))) * values
    min_step = np.maximum(own_sum + plan.offsets + update_sum, 0) / 2 - own_sum
    step = np.where(is_variance, np.maximum(step, min_step), step)
    return np.where(step == 0, values, values + step), state


def store_statistics(
    plan: StatisticsPlan, state: StatisticsState, values: Vector, result: StepResult
) -> PolicyState:
    """`state` and `values` are from `advance_statistics`."""
    state = state._replace(values=values if result.is_probe else values[:0])
    entries = plan.snapshots | store_part("state", state)
    return {_PREFIX + key: array for key, array in entries.items()}


def _select_entries(saved: PolicyState) -> PolicyState:
    return {key[len(_PREFIX) :]: saved[key] for key in saved if key.startswith(_PREFIX)}


def _load_state(entries: PolicyState, context: StepContext) -> StatisticsState:
    if entries:
        return load_part(entries, "state", StatisticsState)
    zeros = np.zeros_like(context.statistics)
    return StatisticsState(np.empty(0), np.empty(0), zeros, zeros, zeros[:0], context.version)


def _finish_period(state: StatisticsState, version: int) -> StatisticsState:
    total, previous = state.period_sum, state.previous_mean
    mean, gain, ratio = total / np.float32(state.period_weight), state.gain, _RISING_RATIO
    if (is_changed := previous != 0).any():
        ratios = np.divide(mean[is_changed], previous[is_changed], dtype=np.float64)
        (ratio,) = compute_quantiles(ratios, 0.5)
    if ratio > _RISING_RATIO:
        gain = min(2 * gain, _MAX_GAIN)
    elif ratio < _FALLING_RATIO:
        gain = max(gain / (2 if ratio > -1 else 4), 1.0)
    has_adapted = state.matching_version and not state.may_lag
    max_norm = state.period_norm * (_RENEWED_NORM_RATIO if has_adapted else _LAGGING_NORM_RATIO)
    is_large = math.sqrt(compute_dot(total, total)) > max_norm
    has_lagged = state.rise_count >= _LAGGING_RISE_COUNT
    is_catching_up = (
        has_lagged and ratio >= _FALLING_RATIO
    ) or state.period_count < _FIRST_PERIOD_COUNT
    may_lag = is_large and (ratio > _RISING_RATIO or is_catching_up) and state.gain < _MAX_GAIN
    return state._replace(
        previous_mean=mean,
        period_sum=np.zeros_like(total),
        period_version=version,
        period_norm=0.0,
        period_weight=0.0,
        fresh_weight=0.0,
        gain=gain,
        period_count=state.period_count + 1,
        may_lag=float(may_lag),
        rise_count=state.rise_count + (gain > state.gain) if may_lag else 0.0,
        matching_version=version if has_lagged else state.matching_version,
    )
