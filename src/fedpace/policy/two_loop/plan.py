"""Everything about a version that follows from its headers, above all the rows of weights."""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, sum_rows
from fedpace.policy.interface import StepContext, UpdateBatch
from fedpace.policy.two_loop import bursts, pacing, weighting, windows
from fedpace.policy.two_loop.clock import Clock, Timing, advance_clock
from fedpace.policy.two_loop.curvature import compute_contrast
from fedpace.policy.two_loop.options import Options
from fedpace.policy.two_loop.progress import Progress, advance_age

# These are the rows of the weights, of their sums, and of the sums of base models. Row SINGLE
# selects one update, and the rows from SAMPLES on have random signs.
FULL, RECENT, RECENT_CONTRAST, SLOW_CONTRAST, SINGLE, SAMPLES = range(6)
# An update that is older than this share of the model's age describes another model.
_HORIZON_AGE_SHARE, _LARGE_HORIZON_AGE_SHARE, _LARGE_DEVICE_COUNT = 1 / 2, 1 / 3, 2048
# The age counts as at most this many lags, so that an old model can still follow a slow drift.
_MAX_ROUND_COUNT = 1000.0
_MAX_SAMPLE_COUNT, _UPDATES_PER_SAMPLE = 4, 32


class HeaderState(NamedTuple):
    clock: Clock
    refusals: pacing.Refusals
    weight_norm: float
    start_version: int  # The trajectory has no earlier base model, so its updates get no weight.
    delays: pacing.Delays = pacing.Delays()
    progress: Progress = Progress()
    usual: weighting.WeightingState = weighting.WeightingState()
    recent: windows.RecentWindow = windows.RecentWindow()
    full: windows.FullWindow = windows.FullWindow()
    batch_times: Float64Array = np.empty(0)
    usual_weight_norm: float = 0.0  # Of the trained tensors, after a usual initialization.

    @property
    def age_seconds(self) -> float:
        lag_seconds = self.recent.lag_seconds
        age_seconds = self.progress.age_seconds
        return min(max(age_seconds, lag_seconds), _MAX_ROUND_COUNT * lag_seconds or age_seconds)


class Plan(NamedTuple):
    state: HeaderState  # After the version.
    timing: Timing
    update_weights: Float64Array
    # The first rows of `update_weights` without the scaling. Row FULL has only the slow updates.
    base_weights: Float64Array
    full_shares: Float64Array
    full_scale: float  # Row FULL of `update_weights` over `full_shares` * `scaling`.
    scaling: Float64Array
    clipping: Float64Array  # For the running statistics.


def plan_version(
    state: HeaderState, context: StepContext, batch: UpdateBatch, options: Options
) -> Plan:
    clock, timing = advance_clock(state.clock, context, batch, options.admitted_delay_seconds)
    earlier_delays = state.delays
    delays = pacing.advance_delays(state.delays, batch, timing, options)
    is_current = context.version - batch.staleness >= state.start_version
    state = state._replace(
        clock=clock,
        delays=delays,
        refusals=pacing.advance_refusals(state.refusals, context, delays, timing.elapsed, options),
        progress=advance_age(state.progress, delays, timing.elapsed, len(batch.norm)),
        usual=weighting.advance_weighting(state.usual, batch, is_current),
    )
    usual_seconds = 2 * max(options.admitted_delay_seconds, delays.slowest_seconds)
    horizon = compute_horizon(
        state.progress.age_seconds, delays.device_count, state.full.period_seconds
    )
    horizon = min(horizon, usual_seconds)
    discount = weighting.compute_discount(timing.now - timing.base_times, horizon)
    late_discount = weighting.compute_discount(timing.now - timing.base_times, usual_seconds)
    participation = weighting.compute_participation(state.usual, batch, usual_seconds / 2)
    batch_times, weights = bursts.discount_burst(
        state.batch_times, earlier_delays, timing, participation * discount * late_discount
    )
    full, full_shares, slow_shares = windows.advance_full_window(
        state.full, timing, weights, horizon / 2
    )
    round_count = state.age_seconds / (state.recent.lag_seconds or state.age_seconds)
    recent, recent_shares = windows.advance_recent_window(
        state.recent, timing, clock.interval_seconds, round_count
    )
    clipping = weighting.compute_clipping(
        state.usual, batch, late_discount, state.weight_norm, state.usual_weight_norm
    )
    clipping *= is_current
    scaling = clipping * weighting.compute_work_scaling(state.usual, batch)
    contrasts = [
        compute_contrast(weights * (clipping > 0), timing)
        for weights in (np.sqrt(recent_shares), slow_shares)
    ]
    # A share stays in the window for its duration, so this is an update's whole effect.
    full_scale = 1 + full.duration_seconds / clock.interval_seconds
    update_weights = np.array([full_scale * full_shares, recent_shares, *contrasts]) * scaling
    samples = _compute_sample_weights(delays.version_count, batch.norm) * (clipping > 0)
    return Plan(
        state._replace(full=full, recent=recent, batch_times=batch_times),
        timing,
        np.vstack([update_weights, clipping * (np.arange(len(scaling)) == 0), samples]),
        np.array([slow_shares, recent_shares, *contrasts]),
        full_shares,
        full_scale,
        scaling,
        clipping * late_discount,
    )


def compute_horizon(age_seconds: float, device_count: int, period_seconds: float) -> float:
    """Return the age at which an update has half its weight, while the model is young.

    A large fleet has enough newer updates. A gateway that uploads every `period_seconds` has none.
    """
    horizon = _HORIZON_AGE_SHARE * age_seconds
    if device_count < _LARGE_DEVICE_COUNT:
        return horizon
    return min(horizon, max(_LARGE_HORIZON_AGE_SHARE * age_seconds, 2 * period_seconds))


def _compute_sample_weights(version_count: int, norms: Float64Array) -> Float64Array:
    """Return rows whose sums together have the covariance of one update of unit norm."""
    count = min(_MAX_SAMPLE_COUNT, max(1, len(norms) // _UPDATES_PER_SAMPLE))
    # This is SplitMix64's finalizer, since NumPy's generators may change between its releases.
    bits = np.arange(count * len(norms), dtype=np.uint64) + np.uint64(version_count << 32)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        bits = (bits ^ (bits >> np.uint64(shift))) * np.uint64(multiplier)
    signs = np.where(bits >> np.uint64(63), 1.0, -1.0).reshape(count, -1)
    if len(norms) > 2:
        signs -= sum_rows(signs.T)[:, None] / len(norms)  # The mean update is no noise.
    inverses = (norms > weighting.MIN_NORM) / np.maximum(norms, weighting.MIN_NORM)
    return np.asarray(signs * inverses / math.sqrt(signs.size))
