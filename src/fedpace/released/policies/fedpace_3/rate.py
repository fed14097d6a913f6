"""The size of a step, and the schedule's age, which anneals it.

    step size = learning_rate * scale / sqrt(1 + age / 35)

The scale is the size of the weights. Without evidence that large steps are safe, it is limited by
the distance travelled, as in DoG (Ivgi et al., 2023) but measured with the curvature. Noise around
a good model does not add up in that measure, so such a model keeps the steps of plain FedBuff.
"""

import math
from typing import NamedTuple

_WARM_UP_COUNT, _ANNEALING_AGE, _MAX_AGE = 5, 35, 20_000
# Later growth of the weights is often mere diffusion, and following it would undo the annealing.
_MAX_SCALING_AGE = 200
# The scale is at least a multiple of the first updates' size, so that zero weights can grow.
_UPDATE_SCALE_RATIO, _FIRST_UPDATE_COUNT = 15.0, 30
_MAX_UPDATE_SIZE_DROP = 10.0
# Without evidence, the scale is at most this multiple of the distance and of the updates' size.
_DISTANCE_RATIO = 4.0
_MAX_NEWTON_SHARE = 1.0
# The step halves when the model is this share of the scale from the updates' base models. The
# share anneals with the rate. Wide layers need the second value, or they oscillate.
_NARROW_TRUST_RADIUS, _WIDE_TRUST_RADIUS = 0.6, 0.15
_SMALL_FLEET_SIZE = 8
# About FedBuff's discount at the staleness of a small fleet.
_PLAIN_RATE = 0.5
_NEAR_START_SHARE = 0.2  # Of the weights' size.
# The inference weights average over this share of the age, plus a share of the mean staleness.
_AVERAGING_SHARE, _STALENESS_SHARE, _MAX_AVERAGING_WINDOW = 0.12, 0.4, 1000
# The data has drifted when the trend's power exceeds its settled value by this ratio.
_DRIFT_RATIO, _SETTLED_WINDOW = 4.0, 100
# Drift divides the age by this ratio. A younger schedule follows drift by itself, and each wave of
# updates from slow devices with their own data would restart it.
_DRIFT_AGE_RATIO, _MIN_DRIFT_AGE = 8, 1000


class RateState(NamedTuple):
    age: float = 0.0  # In versions.
    weight_size: float = 0.0
    update_size: float = 0.0  # The root mean square of the first updates' values.
    update_size_count: float = 0.0
    settled_trend_power: float = 0.0


def advance_rate(state: RateState, *, weight_size: float, update_size: float) -> RateState:
    """Count a version, given the root mean squares of the model and of an update."""
    if not update_size:
        return state
    age = state.age + 1
    if age <= _MAX_SCALING_AGE or not 0 < state.weight_size <= weight_size:
        state = state._replace(weight_size=weight_size)
    if (count := state.update_size_count + 1) <= _FIRST_UPDATE_COUNT:
        # A faulty first update must not set the scale for good.
        previous = min(state.update_size, _MAX_UPDATE_SIZE_DROP * update_size)
        mean_size = previous + (update_size - previous) / count
        state = state._replace(update_size=mean_size, update_size_count=count)
    return state._replace(age=min(age, _MAX_AGE))


def is_scale_fixed(state: RateState) -> bool:
    return state.age > _MAX_SCALING_AGE


def is_annealed(state: RateState) -> bool:
    """Return whether the rate is too low to follow a drift without `restart_rate`."""
    return state.age > _MIN_DRIFT_AGE


def advance_warm_up(state: RateState) -> RateState:
    """Count a version without a step. Half of the warm-up remains for the curvature's estimate."""
    return state._replace(age=state.age + (state.age + 1 <= _WARM_UP_COUNT / 2))


def detect_drift(state: RateState, trend_power: float, value_count: int) -> tuple[RateState, bool]:
    """Return the next state, and whether the updates have suddenly begun to agree."""
    settled = state.settled_trend_power
    # The mean of few values is noisy.
    ratio = _DRIFT_RATIO * (1 + 8 / math.sqrt(value_count))
    if is_annealed(state) and trend_power > ratio * settled > 0:
        return state._replace(settled_trend_power=trend_power), True
    settled += (trend_power - settled) / min(max(state.age / 2, 1), _SETTLED_WINDOW)
    return state._replace(settled_trend_power=settled), False


def restart_rate(state: RateState) -> RateState:
    return state._replace(age=max(state.age / _DRIFT_AGE_RATIO, _WARM_UP_COUNT))


def halve_rate(state: RateState) -> RateState:
    return state._replace(age=min(4 * state.age, _MAX_AGE))


def compute_step_size(
    state: RateState,
    learning_rate: float,
    *,
    distance: float | None,
    base_distance: float,
    width_share: float,
) -> float:
    """Sizes are root mean squares. `distance` is None where large steps are known to be safe.

    `base_distance` is how far the model has moved since the updates' base models. `width_share`
    goes from 0 for a model of narrow blocks to 1 for one of wide blocks.
    """
    scale = _compute_length(state.weight_size, _UPDATE_SCALE_RATIO * state.update_size)
    annealing = 1 / math.sqrt(1 + state.age / _ANNEALING_AGE)
    radius = _NARROW_TRUST_RADIUS + width_share * (_WIDE_TRUST_RADIUS - _NARROW_TRUST_RADIUS)
    ratio = base_distance / (radius * annealing * scale) if scale else 0.0
    learning_rate /= 1 + ratio * ratio * ratio
    if distance is not None:
        scale = min(scale, _DISTANCE_RATIO * _compute_length(distance, state.update_size))
    schedule = min(1.0, state.age / _WARM_UP_COUNT) * annealing
    return learning_rate * scale * schedule


def limit_step_size(state: RateState, step_size: float, newton_share: float) -> float:
    """A normalized step would otherwise keep overshooting as the updates vanish."""
    limit = _MAX_NEWTON_SHARE / math.sqrt(1 + state.age / _MAX_SCALING_AGE)
    return step_size / _compute_length(1.0, step_size * newton_share / limit)


def compute_plain_share(device_count: float) -> float:
    """Return the share of a step that is FedBuff's: all of it in a very small fleet.

    The optimum of a few devices is far from the population's in exactly the flat directions along
    which preconditioning moves fast.
    """
    return min(max(2 - device_count / _SMALL_FLEET_SIZE, 0.0), 1.0)


def compute_plain_rate(state: RateState, distance: float) -> float:
    """Return the multiplier of the mean update in FedBuff's share of a step.

    It anneals only for a model that stays near its start, where a few devices mostly overfit.
    """
    ratio = distance / (_NEAR_START_SHARE * state.weight_size) if state.weight_size else 1.0
    return _PLAIN_RATE * min(1.0, 1 / (1 + state.age / _ANNEALING_AGE) + ratio * ratio)


def compute_averaging_window(state: RateState, mean_staleness: float) -> float:
    window = _AVERAGING_SHARE * state.age + _STALENESS_SHARE * (1 + mean_staleness)
    return min(max(window, 1.0), _MAX_AVERAGING_WINDOW)


def _compute_length(first: float, second: float) -> float:
    """`math.hypot` is not rounded the same way by every Python."""
    return math.sqrt(first * first + second * second)
