"""What an update counts for, from its header alone.

    weight = participation * discount * scaling

The discount is flat over the delays of ordinary jobs, so slow devices have their full weight.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array
from fedpace.policy.interface import UpdateBatch

# These are multiples of the median norm. Poorly fitted data has the large updates, so tight
# clipping would ignore rare devices.
_CLIP_RATIO, _ABNORMAL_RATIO = 10.0, 4.0
_ABNORMAL_WEIGHT_SHARE, _MIN_MEDIAN_COUNT = 0.5, 3
# Doubtful updates add at most this many median norms to the mean update. If they are wrong, the
# others' squared gradient rises by about its square.
_MAX_DOUBTFUL_SHARE = 0.15
_MAX_PARTICIPATION = 6.0
_MIN_WORK_FRACTION = 1 / 32
_RECENT_COUNT, _MAX_ADDED_COUNT = 128, 16
# A smaller norm counts as zero, so that its inverse fits in float32.
MIN_NORM = 1e-20


class WeightingState(NamedTuple):
    norms: Float64Array = np.empty(0)  # The recent non-zero norms, scaled to a whole job.
    gaps: Float64Array = np.empty(0)  # The recent times between two jobs of a device.
    work_fractions: Float64Array = np.empty(0)

    @property
    def median_norm(self) -> float:
        return compute_quantile(self.norms, 0.5) if len(self.norms) else 1.0


def advance_weighting(
    state: WeightingState, batch: UpdateBatch, is_current: NDArray[np.bool_]
) -> WeightingState:
    """`is_current` is false for updates from before a restart, whose norms are another model's."""
    norms = _compute_whole_norms(batch)
    return WeightingState(
        _append_values(state.norms, norms[is_current & (norms > MIN_NORM)]),
        _append_values(state.gaps, batch.gap_seconds[batch.gap_seconds > 0]),
        _append_values(state.work_fractions, _get_work_fractions(batch)),
    )


def compute_discount(ages: Float64Array, horizon_seconds: float) -> Float64Array:
    """Return 1 / (1 + (age / horizon)^4)."""
    return np.asarray(1 / (1 + np.square(np.square(ages / horizon_seconds))))


def compute_participation(
    state: WeightingState, batch: UpdateBatch, slow_seconds: float
) -> Float64Array:
    """Return each device's gap between jobs over the median gap, so that devices count equally.

    Speed explains a difference of at most `slow_seconds`. The rest is the chance of admission.
    """
    if not len(state.gaps):
        return np.ones(len(batch.norm))
    median = compute_quantile(state.gaps, 0.5)
    excess = np.clip(np.nan_to_num(batch.gap_seconds - median), -slow_seconds, slow_seconds)
    return np.clip(1 + excess / median, 1 / _MAX_PARTICIPATION, _MAX_PARTICIPATION)


def compute_clipping(
    state: WeightingState,
    batch: UpdateBatch,
    discount: Float64Array,
    weight_norm: float,
    usual_weight_norm: float = 0.0,
) -> Float64Array:
    """Return the multiplier that limits each update's norm; 0 for an abnormal update.

    The limit falls to the median with the discount, because an update from a much worse model is
    large for that reason alone. Faulty firmware sends weights or garbage, which would keep pushing
    in one direction if they were only clipped.

    Weights below `usual_weight_norm` may have to grow through exactly those updates. An update that
    is abnormal only because the weights are small is doubtful, and is clipped to the median or
    less. Weights below half of `usual_weight_norm` give no unit, so no update is abnormal.
    """
    norms, median = _compute_whole_norms(batch), state.median_norm
    limits = median * (1 + _CLIP_RATIO * np.square(np.square(discount)))
    abnormal_norm = _ABNORMAL_WEIGHT_SHARE * weight_norm
    if len(state.norms) >= _MIN_MEDIAN_COUNT:  # The first update would be its own median.
        doubtful_norm = max(abnormal_norm, _ABNORMAL_RATIO * median)
        share = np.count_nonzero(state.norms > doubtful_norm) / len(state.norms)
        limit = median * _MAX_DOUBTFUL_SHARE / max(share, _MAX_DOUBTFUL_SHARE)
        limits = np.where(norms > doubtful_norm, limit, limits)
        usual_limit = _ABNORMAL_WEIGHT_SHARE * usual_weight_norm
        abnormal_norm = math.inf if weight_norm < usual_limit else max(doubtful_norm, usual_limit)
    return np.where(norms > abnormal_norm, 0.0, limits / np.maximum(norms, limits))


def extend_usual_norm(
    state: WeightingState, weight_norm: float, usual_norm: float, previous_norm: float
) -> float:
    """Return `usual_norm`, or more while weights that started small have doubtful updates.

    They then count as small until they have grown so far that no recent update is abnormal.
    """
    if weight_norm >= _ABNORMAL_WEIGHT_SHARE * max(usual_norm, previous_norm):
        return usual_norm
    largest_norm = float(state.norms.max(initial=0))
    return max(usual_norm, largest_norm / (_ABNORMAL_WEIGHT_SHARE * _ABNORMAL_WEIGHT_SHARE))


def compute_work_scaling(state: WeightingState, batch: UpdateBatch) -> Float64Array:
    """Return the multiplier that gives each job the noise of one with the median work.

    The median job is not scaled, because the step assumes that it removes at most its whole error.
    """
    ratios = _get_work_fractions(batch) / compute_quantile(state.work_fractions, 0.5)
    return np.asarray(np.minimum(1, ratios / _MIN_WORK_FRACTION) / np.sqrt(ratios))


def compute_quantile(values: Float64Array, probability: float) -> float:
    rank = round(probability * (len(values) - 1))
    return float(np.partition(values, rank)[rank])


def _get_work_fractions(batch: UpdateBatch) -> Float64Array:
    """The ledger stores float32, in which a tiny positive fraction is 0."""
    return np.maximum(batch.work_fraction, MIN_NORM)


def _compute_whole_norms(batch: UpdateBatch) -> Float64Array:
    return np.asarray(batch.norm / np.sqrt(_get_work_fractions(batch)))


def _append_values(recent: Float64Array, values: Float64Array) -> Float64Array:
    """A large version adds only a sample, so that a burst cannot replace the recent values."""
    return np.append(recent, values[:: 1 + len(values) // _MAX_ADDED_COUNT])[-_RECENT_COUNT:]
