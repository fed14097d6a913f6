"""Each update's weight, from its header alone.

    weight = participation * discount * work_fraction^-1/2 * clipping / usual total

The discount is mild, because the step corrects for staleness and a steep discount would silence
the data that only slow devices hold.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.policy.interface import UpdateBatch
from fedpace.policy.recent import append_recent, compute_quantiles

# The discount is 1/2 at this share of the schedule's age plus _AGE_OFFSET versions.
_RECENT_AGE_SHARE, _AGE_OFFSET = 0.4, 30
# Participation is the square root of the device's gap between jobs over the median gap.
_MIN_GAP_RATIO, _FIRST_GAP_RATIO, _MAX_GAP_RATIO = 0.1, 3.0, 6.0
# A multiple of the median norm. Poorly fitted data has the large updates, so tight clipping would
# ignore rare devices, and make a classifier overconfident. It falls to 1 with the discount, because
# an update from a much worse model is large for that reason alone.
_CLIP_RATIO = 10.0
# An update is abnormal above both this multiple of the median and this share of the weights' norm.
_ABNORMAL_RATIO, _ABNORMAL_WEIGHT_SHARE = 4.0, 0.5
_MIN_MEDIAN_COUNT = 3
# A version carries at most this many times the usual total weight.
_MAX_TOTAL_RATIO = 2.0
_BURST_AGE_RATIO = 4.0
_NORM_COUNT, _GAP_COUNT, _VERSION_WINDOW = 64, 256, 20
# Smaller norms count as zero, so that their inverses fit in float32 with room to spare.
_MIN_NORM = 1e-20


class WeightingState(NamedTuple):
    norms: Float64Array  # Recent non-zero norms, scaled to a whole job.
    gaps: Float64Array  # Recent gaps between a device's jobs, in seconds.
    usual_total: float = 0.0  # Of a version's weights before their division; 0 before the first.
    mean_staleness: float = 0.0
    version_count: float = 0.0
    device_count: float = 0.0


class Weighting(NamedTuple):
    """One version's weights, and the state after it."""

    weights: Float64Array  # They add up to about 1.
    typical_norm: float  # Positive.
    # The multiplier that limits each update to the usual size; 0 for an abnormal update.
    clipping: Float64Array
    state: WeightingState
    size_ratio: float  # Of the version's total before its division, to the usual one.
    reduction: float  # `weights` are divided by this for a very large or very old version.
    discount: Float64Array


def initialize_weighting() -> WeightingState:
    return WeightingState(np.empty(0), np.empty(0))


def compute_weighting(
    state: WeightingState, batch: UpdateBatch, schedule_age: float, weight_norm: float
) -> Weighting:
    """`schedule_age` is the number of versions over which the model has been settling."""
    # The noise of a partial job falls with the square root of its work.
    scaling = 1 / np.sqrt(batch.work_fraction)
    norms = batch.norm * scaling
    recent_norms = append_recent(state.norms, norms[norms > _MIN_NORM], _NORM_COUNT)
    (typical_norm,) = compute_quantiles(recent_norms, 0.5) if len(recent_norms) else (1.0,)
    gaps = append_recent(state.gaps, batch.gap_seconds[batch.gap_seconds > 0], _GAP_COUNT)
    discount = compute_discount(batch, schedule_age)
    shares = _compute_participation(gaps, batch) * discount
    limits = typical_norm * (1 + _CLIP_RATIO * np.square(np.square(discount)))
    abnormal_norm = _compute_abnormal_norm(len(recent_norms), typical_norm, weight_norm)
    clipping = np.where(norms > abnormal_norm, 0.0, limits / np.maximum(norms, limits))

    # Dividing by the version's own total would cancel the discount when all of it is stale.
    total, count = sum_values(shares), state.version_count + 1
    divisor = max(state.usual_total or total, total / _MAX_TOTAL_RATIO)
    gain = 1 / min(count, _VERSION_WINDOW)
    # A version that is mostly far older than usual is a burst. It counts little.
    usual_age = _BURST_AGE_RATIO * (1 + state.mean_staleness) if state.version_count else math.inf
    (median_age,) = compute_quantiles((1 + batch.staleness).astype(np.float64), 0.5)
    burst_ratio = max(1.0, median_age / usual_age)
    divisor *= burst_ratio * burst_ratio
    staleness = compute_dot(shares, batch.staleness) / total / burst_ratio
    counted_total = min(total, _MAX_TOTAL_RATIO * (state.usual_total or total))
    usual_total = state.usual_total or total
    state = WeightingState(
        recent_norms,
        gaps,
        state.usual_total + gain * (counted_total - state.usual_total),
        state.mean_staleness + gain * (staleness - state.mean_staleness),
        count,
        max(state.device_count, int(batch.device_index.max()) + 1),
    )
    weights = shares * scaling * clipping / divisor
    return Weighting(
        weights, typical_norm, clipping, state, total / usual_total, divisor / usual_total, discount
    )


def compute_discount(batch: UpdateBatch, schedule_age: float) -> Float64Array:
    """An update from before the model's last large change describes another model."""
    ratios = (1 + batch.staleness) / (_RECENT_AGE_SHARE * (schedule_age + _AGE_OFFSET))
    return np.asarray(1 / (1 + ratios * ratios * ratios))


def compute_device_weights(factors: Weighting, batch: UpdateBatch) -> Float64Array:
    """Return weights without a discount, with which every device counts about equally."""
    participation = _compute_participation(factors.state.gaps, batch)
    return participation * participation * factors.clipping / np.sqrt(batch.work_fraction)


def _compute_participation(gaps: Float64Array, batch: UpdateBatch) -> Float64Array:
    """A device that contributes rarely gets more weight each time.

    The whole ratio would remove the bias toward frequent devices, but add too much noise.
    """
    if not len(gaps):
        return np.full(len(batch.norm), np.sqrt(_FIRST_GAP_RATIO))
    ratios = np.clip(
        batch.gap_seconds / compute_quantiles(gaps, 0.5)[0], _MIN_GAP_RATIO, _MAX_GAP_RATIO
    )
    return np.sqrt(np.where(np.isnan(ratios), _FIRST_GAP_RATIO, ratios))


def _compute_abnormal_norm(norm_count: int, typical_norm: float, weight_norm: float) -> float:
    """Faulty firmware sends weights or garbage. Clipped, those would keep pushing one way."""
    weight_limit = _ABNORMAL_WEIGHT_SHARE * weight_norm
    if norm_count < _MIN_MEDIAN_COUNT:
        return weight_limit  # The first update would be its own median.
    return max(_ABNORMAL_RATIO * typical_norm, weight_limit)
