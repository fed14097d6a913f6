"""The step of the running statistics, from format 3 on.

An update is m * (the device's statistic - the base version's), where m in (0, 1] depends on the
firmware's momentum and step count, and is unknown. The statistics are a moving average of

    base version's statistic + gain * update

which is the device's statistic if gain * m = 1. It includes the base, so the updates in flight
cannot overshoot together at any delay. A lower gain lags the parameters by 1 / (gain * m) delays,
so the gain rises while the mean update keeps its signs, and falls otherwise.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.default.parts import load_part, store_part
from fedpace.policy.default.recent import append_recent, compute_quantiles
from fedpace.policy.history import store_snapshot, sum_base_offsets
from fedpace.policy.interface import PolicyState, StepContext, UpdateBatch

# The state is stored beside the policy's, under this prefix.
_PREFIX = "fedpace.statistics."
# A device's share is its gap between jobs over the median gap, so that devices count equally.
_MIN_GAP_RATIO, _MAX_GAP_RATIO, _GAP_COUNT = 0.1, 16.0, 256
_VERSION_WINDOW, _MAX_TOTAL_RATIO = 8, 2.0
# A period lasts one mean staleness, and until this share of its updates have its versions as bases.
_FRESH_SHARE = 0.125
# Noise keeps a value's sign for three periods with probability 1/4, and an oscillation never does.
_STEADY_SHARE, _MIN_GAIN_FACTOR = 0.5, 0.5
_MAX_GAIN = 100.0  # For one local step at the default momentum of Keras.
CLIP_RATIO, _NORM_COUNT = 10.0, 64  # A multiple of the median norm.


class StatisticsState(NamedTuple):
    gaps: Float64Array  # Recent gaps between a device's jobs, in seconds.
    norms: Float64Array  # Of the statistics of the recent updates.
    period_sums: Vector  # Of the updates of the last three periods; the last is unfinished.
    period_version: float  # The first version of the last period.
    period_weight: float = 0.0
    fresh_weight: float = 0.0  # The part of `period_weight` with bases from `period_version` on.
    gain: float = 1.0
    usual_total: float = 0.0  # Of a version's shares times (1 + staleness).


@dataclass(frozen=True)
class StatisticsPlan:
    weights: Float64Array  # Of each update in the average. They add up to at most 1.
    period_share: float  # About 1 / (1 + mean staleness).
    state: StatisticsState
    offsets: Vector  # The weighted sum of (base version's statistics - the current ones).
    snapshots: PolicyState


def exclude_statistics(state: PolicyState) -> PolicyState:
    return {key: value for key, value in state.items() if not key.startswith(_PREFIX)}


def plan_statistics(
    saved: PolicyState,
    context: StepContext,
    batch: UpdateBatch,
    clipping: Float64Array,
    norms: Float64Array,
) -> StatisticsPlan:
    """`clipping` is the policy's factor for each update, and `norms` cover only the statistics."""
    entries = {key[len(_PREFIX) :]: saved[key] for key in saved if key.startswith(_PREFIX)}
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
    state = state._replace(
        gaps=gaps,
        usual_total=usual_total,
        period_weight=state.period_weight + share_total / divisor,
        fresh_weight=state.fresh_weight + sum_values(shares * is_fresh) / divisor,
    )
    weights, context = clipping * shares / divisor, replace(context, parameters=context.statistics)
    (offsets,) = sum_base_offsets(entries, context, batch.staleness, weights[None])
    snapshots = store_snapshot(entries, context, context.max_staleness)
    return StatisticsPlan(weights, share_total / divisor, state, offsets, snapshots)


def advance_statistics(
    plan: StatisticsPlan, context: StepContext, update_sum: Vector, is_variance: NDArray[np.bool_]
) -> tuple[Vector, PolicyState]:
    """Return the next statistics and the entries to store. `update_sum` has `plan.weights`."""
    state, values = plan.state, context.statistics
    step = plan.offsets + np.float32(state.gain) * update_sum
    # No device's variance is negative, whatever the gain implies.
    min_step = np.float32(-min(1.0, sum_values(plan.weights))) * values
    step = np.where(is_variance, np.maximum(step, min_step), step)
    state = state._replace(period_sums=state.period_sums.copy())
    state.period_sums[-1] += update_sum
    if state.period_weight >= 1 and state.fresh_weight >= _FRESH_SHARE * state.period_weight:
        state = _finish_period(state, context.version + 1)
    entries = plan.snapshots | store_part("state", state)
    values = np.where(step == 0, values, values + step)
    return values, {_PREFIX + key: array for key, array in entries.items()}


def _load_state(entries: PolicyState, context: StepContext) -> StatisticsState:
    if entries:
        return load_part(entries, "state", StatisticsState)
    sums = np.zeros((3, len(context.statistics)), np.float32)
    return StatisticsState(np.empty(0), np.empty(0), sums, context.version)


def _finish_period(state: StatisticsState, version: int) -> StatisticsState:
    sums = state.period_sums
    steady_count = int(np.count_nonzero((sums > 0).all(axis=0) | (sums < 0).all(axis=0)))
    steady_share = steady_count / max(1, int(np.count_nonzero(sums[-1])))
    factor = max(steady_share / _STEADY_SHARE, _MIN_GAIN_FACTOR)
    return state._replace(
        period_sums=np.vstack([sums[1:], np.zeros_like(sums[-1])]),
        period_version=version,
        period_weight=0.0,
        fresh_weight=0.0,
        gain=min(max(state.gain * factor, 1.0), _MAX_GAIN),
    )
