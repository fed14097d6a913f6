"""A lower bound on the step, for an optimum that moves after the step's scale was fixed.

The bound is a plain step along the mean update, divided by the staleness. That is stable at any
delay, and it applies only while the updates agree, so noise does not undo the annealing. If they
keep agreeing for several round trips, a job removes little of its error, and the bound rises.
"""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, compute_norm, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.interface import UpdateBatch
from fedpace.policy.recent import append_recent
from fedpace.released.policies.fedpace_3 import rate, signals
from fedpace.released.policies.fedpace_3.optimizer import OptimizerState, WeightedUpdates
from fedpace.released.policies.fedpace_3.options import DEFAULT_LEARNING_RATE

_DELAYED_RATE = 1.0  # A job that undoes its whole error is stable below pi / 2.
_MIN_TREND_NORM = 0.5  # In typical norms. Independent updates give at most about 0.16.
_RECENT_UPDATE_COUNT, _STANDARD_ERROR_COUNT = 64, 2.0
# The bound gains one multiple per this many round trips. A whole error is undone in about two.
_AGREEMENT_ROUND_TRIP_COUNT, _MAX_MULTIPLIER, _MIN_COSINE = 2.0, 4.0, 0.7


class FloorState(NamedTuple):
    recent_devices: Float64Array  # The indexes, of about the updates that the trend averages.
    direction: Vector  # A unit vector; empty while the updates do not agree.
    agreement_count: float = 0.0  # Of the consecutive versions with a trend along `direction`.


def initialize_floor() -> FloorState:
    return FloorState(np.zeros(0), np.zeros(0, np.float32))


def advance_floor(
    floor: FloorState, state: OptimizerState, batch: UpdateBatch, updates: WeightedUpdates
) -> FloorState:
    indexes = batch.device_index.astype(np.float64)
    devices = append_recent(floor.recent_devices, indexes, _RECENT_UPDATE_COUNT)
    margin, trend = (
        _compute_sampling_margin(devices, state.weighting.device_count),
        state.signals.trend,
    )
    trend_norm = compute_norm(trend)
    if not rate.is_scale_fixed(state.rate) or trend_norm < max(_MIN_TREND_NORM, margin):
        return initialize_floor()._replace(recent_devices=devices)
    # The updates of an oscillation agree too, but their direction turns.
    if floor.agreement_count and compute_dot(trend, floor.direction) > _MIN_COSINE * trend_norm:
        return FloorState(devices, floor.direction, floor.agreement_count + 1)
    return FloorState(devices, trend / np.float32(trend_norm), 1.0)


def apply_step_floor(
    state: OptimizerState,
    updates: WeightedUpdates,
    step: Vector,
    *,
    floor: FloorState,
    weight_size: float,
    learning_rate: float,
) -> tuple[OptimizerState, Vector]:
    """While the bound applies, the scale follows `weight_size`: that growth is no diffusion."""
    if not floor.agreement_count:
        return state, step
    round_trip = 1 + state.weighting.mean_staleness
    multiplier = floor.agreement_count / (_AGREEMENT_ROUND_TRIP_COUNT * round_trip)
    plain_rate = min(1.0, _DELAYED_RATE * min(max(multiplier, 1.0), _MAX_MULTIPLIER) / round_trip)
    # The weights of partial jobs add up to more than 1.
    plain_rate /= max(1.0, sum_values(updates.weights[signals.MEAN]))
    plain_rate *= min(1.0, learning_rate / DEFAULT_LEARNING_RATE)
    min_norm = plain_rate * updates.factors.typical_norm * compute_norm(state.signals.trend)
    if (norm := compute_norm(step)) >= min_norm:
        return state, step
    step = step + np.float32((1 - norm / min_norm) * plain_rate) * updates.sums[signals.MEAN]
    return replace(state, rate=state.rate._replace(weight_size=weight_size)), step


def _compute_sampling_margin(recent_devices: Float64Array, device_count: float) -> float:
    """Return the trend that a few of the fleet's devices can cause with their own data alone."""
    shares = np.unique(recent_devices, return_counts=True)[1] / len(recent_devices)
    variance = max(0.0, compute_dot(shares, shares) - 1 / device_count)
    return _STANDARD_ERROR_COUNT * math.sqrt(variance)
