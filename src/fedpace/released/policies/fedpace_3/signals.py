"""The weighted sums that the policy asks for, and their moving averages."""

from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_norm, sum_rows, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.averaging import blend_values
from fedpace.policy.interface import StepContext, UpdateBatch
from fedpace.released.policies.fedpace_3.curvature import Signals
from fedpace.released.policies.fedpace_3.weighting import Weighting

# The rows of the weights and of their sums.
MEAN, STALE, SAMPLES = 0, 1, slice(2, None)

_SAMPLE_COUNT = 4
ROW_COUNT = 2 + _SAMPLE_COUNT
_SAMPLE_CLIP_RATIO = 2.5  # Of the median norm.
# In versions.
_MOMENTUM_WINDOW, _CHANGE_WINDOW, _TREND_WINDOW = 2, 7, 20
_MIN_BASE_CHANGE = 1e-3  # Relative to the distance from the current model.
_LATEST_SHARE = 0.5  # Of the smoothed update; the rest is momentum.


class SignalState(NamedTuple):
    momentum: Vector
    momentum_offset: Vector  # The base model of `momentum`, minus the current model.
    stale_update: Vector
    stale_base: Vector
    trend: Vector  # In typical norms.


def initialize_signals(parameters: Vector) -> SignalState:
    zeros = np.zeros_like(parameters)
    return SignalState(zeros, zeros, zeros, parameters, zeros)


def build_weight_rows(
    context: StepContext, batch: UpdateBatch, weighting: Weighting
) -> Float64Array:
    """Return the weights of the mean update, of the stale updates, and of the covariance samples.

    Each update enters one sample with a pseudo-random sign, as in a count sketch. The samples'
    outer products then add up to the updates' second moment, in expectation.
    """
    weights, count = weighting.weights, len(batch.norm)
    rows = np.zeros((ROW_COUNT, count))
    if not (total := sum_values(weights)):
        return rows
    stale_weights = weights * (1 + batch.staleness)
    rows[MEAN], rows[STALE] = weights, stale_weights / sum_values(stale_weights)
    seeds = (batch.device_index + 7919 * context.version) % (1 << 31)
    signs = 1 - 2 * (seeds * seeds % (1 << 31) * 2654435761 >> 40 & 1)
    limit = _SAMPLE_CLIP_RATIO * weighting.typical_norm
    sizes = np.sqrt(weights / total) * limit / np.maximum(batch.norm, limit)
    indexes = np.arange(count)
    rows[2 + indexes % _SAMPLE_COUNT, indexes] = signs * sizes
    return rows


def center_samples(weights: Float64Array, sums: Vector, mean_update: Vector) -> Vector:
    """Return the covariance samples without the mean update, which is signal and not curvature."""
    totals = sum_rows(weights[SAMPLES].T).astype(np.float32)
    return sums[SAMPLES] - totals[:, None] * mean_update


def advance_signals(
    state: SignalState,
    context: StepContext,
    sums: Vector,
    offsets: Vector,
    *,
    start: Vector,
    typical_norm: float,
) -> tuple[SignalState, Signals]:
    """`offsets` are the sums of (base model - current model) for the rows MEAN and STALE."""
    stale_base, norm = context.parameters + offsets[STALE], np.float32(typical_norm)
    # One large update must not look like a trend.
    trend_divisor = np.float32(max(typical_norm, compute_norm(sums[MEAN])))
    change_share = 1 / _CHANGE_WINDOW if state.stale_update.any() else 1.0
    state = SignalState(
        blend_values(state.momentum, sums[MEAN], 1 / _MOMENTUM_WINDOW),
        blend_values(state.momentum_offset, offsets[MEAN], 1 / _MOMENTUM_WINDOW),
        blend_values(state.stale_update, sums[STALE], change_share),
        blend_values(state.stale_base, stale_base, change_share),
        blend_values(state.trend, sums[MEAN] / trend_divisor, 1 / _TREND_WINDOW),
    )
    base_change = stale_base - state.stale_base
    # Until a second base model is reported, the change is rounding error and would fit any gain.
    if compute_norm(base_change) < _MIN_BASE_CHANGE * compute_norm(offsets[STALE]):
        base_change = np.zeros_like(base_change)
    return state, Signals(
        update=blend_values(state.momentum, sums[MEAN], _LATEST_SHARE),
        base_offset=blend_values(state.momentum_offset, offsets[MEAN], _LATEST_SHARE),
        update_change=sums[STALE] - state.stale_update,
        base_change=base_change,
        displacement=context.parameters - start,
        trend=state.trend * norm,
    )
