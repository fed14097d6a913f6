"""A lower bound on the weights' norm, for a model that starts near 0.

That norm sets the step size and the limit for abnormal updates. If only a minority's data needs
large weights, its updates would stay abnormal, and the weights would never grow. Unlike faulty
updates, those come with equally large losses.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array
from fedpace.policy.default.recent import append_recent, compute_quantiles
from fedpace.policy.interface import UpdateBatch

_REPORT_COUNT, _MIN_REPORT_COUNT = 64, 32
_GROUP_PROBABILITY = 0.95  # A smaller share of the updates cannot set the bound.
# Multiples of the median norm. Data in a wrong unit gives updates above the last.
_LARGE_UPDATE_RATIO, _SMALL_MODEL_RATIO, _MAX_UPDATE_RATIO = 10.0, 15.0, 200.0
# Multiples of `large_norm`: for the limit for abnormal updates, and for the step size.
_WEIGHT_NORM_RATIO, _SCALE_RATIO = 2.0, 10.0


class GrowthState(NamedTuple):
    norms: Float64Array  # Of the recent updates with a positive loss, scaled to a whole job.
    losses: Float64Array  # Of the same updates.
    large_norm: float = 0.0  # The highest so far of a group whose losses match its norms.


def initialize_growth() -> GrowthState:
    return GrowthState(np.empty(0), np.empty(0))


def advance_growth(state: GrowthState, batch: UpdateBatch, start_norm: float) -> GrowthState:
    """`start_norm` is that of the trained values of the starting model."""
    is_used = (batch.training_loss > 0) & (batch.norm > 0)
    job_norms = batch.norm / np.sqrt(batch.work_fraction)
    norms = append_recent(state.norms, job_norms[is_used], _REPORT_COUNT)
    losses = append_recent(state.losses, batch.training_loss[is_used], _REPORT_COUNT)
    state = state._replace(norms=norms, losses=losses)
    if len(norms) < _MIN_REPORT_COUNT:
        return state
    median_norm, median_loss = (compute_quantiles(values, 0.5)[0] for values in (norms, losses))
    if start_norm > _SMALL_MODEL_RATIO * median_norm:
        return state
    max_norms = median_norm * np.minimum(losses / median_loss, _MAX_UPDATE_RATIO)
    is_valid = (norms > _LARGE_UPDATE_RATIO * median_norm) & (norms <= max_norms)
    (large_norm,) = compute_quantiles(norms * is_valid, _GROUP_PROBABILITY)
    return state._replace(large_norm=max(state.large_norm, large_norm))


def compute_min_weight_norm(state: GrowthState) -> float:
    return _WEIGHT_NORM_RATIO * state.large_norm


def compute_min_scale(state: GrowthState, value_count: int) -> float:
    return _SCALE_RATIO * state.large_norm / math.sqrt(value_count)
