"""The size of a step, and the schedule's age, which anneals it.

    step size = learning_rate * scale / sqrt(1 + age / 50)

The scale is the size of the weights. Without evidence that large steps are safe, it is limited by
the distance travelled, as in DoG (Ivgi et al., 2023) but measured with the curvature. Noise around
a good model does not add up in that measure, so such a model keeps the steps of plain FedBuff.
"""

import math
from typing import NamedTuple

from fedpace.policy.interface import TrialResult

_RATE_RATIO = 0.75  # Of the first steps' relative size to the option `learning_rate`.
_WARM_UP_COUNT, _ANNEALING_AGE, _MAX_AGE = 5, 50, 20_000
# The scale is at least a multiple of the first updates' size, so that zero weights can grow.
_UPDATE_SCALE_RATIO, _FIRST_UPDATE_COUNT = 10.0, 30
# Without evidence, the scale is at most this multiple of the distance and of the updates' size.
_DISTANCE_RATIO = 3.0
_MAX_NEWTON_SHARE = 0.5
# The inference weights average over this share of the age, plus a share of the mean staleness.
_AVERAGING_SHARE, _STALENESS_SHARE, _MAX_AVERAGING_WINDOW = 0.15, 0.4, 1000
# The data has drifted when the trend's power exceeds its settled value by this ratio.
_DRIFT_RATIO, _SETTLED_WINDOW = 2.5, 100
# A candidate that is worse by this many standard errors multiplies the age.
_REJECTION_ERROR_COUNT, _REJECTION_AGE_RATIO = 2.0, 1.5


class RateState(NamedTuple):
    age: float = 0.0  # In versions.
    update_size: float = 0.0  # The root mean square of the first updates' values.
    update_size_count: float = 0.0
    settled_trend_power: float = 0.0
    last_trial_version: float = -1.0


def advance_rate(
    state: RateState, update_size: float, trials: tuple[TrialResult, ...]
) -> RateState:
    """Count a version whose updates' values have the root mean square `update_size`."""
    if not update_size:
        return state
    age = state.age + 1
    for trial in trials:
        if trial.candidate_version > state.last_trial_version:
            state = state._replace(last_trial_version=trial.candidate_version)
            excess = trial.candidate_loss - trial.baseline_loss
            if excess > _REJECTION_ERROR_COUNT * trial.standard_error:
                age *= _REJECTION_AGE_RATIO
    if (count := state.update_size_count + 1) <= _FIRST_UPDATE_COUNT:
        mean_size = state.update_size + (update_size - state.update_size) / count
        state = state._replace(update_size=mean_size, update_size_count=count)
    return state._replace(age=min(age, _MAX_AGE))


def detect_drift(state: RateState, trend_power: float, value_count: int) -> tuple[RateState, bool]:
    """Return the state, restarted if the updates have suddenly begun to agree, and whether so."""
    settled = state.settled_trend_power
    # The mean of few values is noisy.
    ratio = _DRIFT_RATIO * (1 + 8 / math.sqrt(value_count))
    if state.age > _SETTLED_WINDOW and trend_power > ratio * settled > 0:
        return state._replace(age=_WARM_UP_COUNT, settled_trend_power=trend_power), True
    settled += (trend_power - settled) / min(max(state.age / 2, 1), _SETTLED_WINDOW)
    return state._replace(settled_trend_power=settled), False


def compute_step_size(
    state: RateState, learning_rate: float, *, weight_size: float, distance: float | None
) -> float:
    """Sizes are root mean squares. `distance` is None where large steps are known to be safe."""
    scale = _compute_length(weight_size, _UPDATE_SCALE_RATIO * state.update_size)
    if distance is not None:
        scale = min(scale, _DISTANCE_RATIO * _compute_length(distance, state.update_size))
    schedule = min(1.0, state.age / _WARM_UP_COUNT) / math.sqrt(1 + state.age / _ANNEALING_AGE)
    return _RATE_RATIO * learning_rate * scale * schedule


def limit_step_size(step_size: float, newton_share: float) -> float:
    """A normalized step would otherwise keep overshooting as the updates vanish."""
    return step_size / _compute_length(1.0, step_size * newton_share / _MAX_NEWTON_SHARE)


def compute_averaging_window(state: RateState, mean_staleness: float) -> float:
    window = _AVERAGING_SHARE * state.age + _STALENESS_SHARE * (1 + mean_staleness)
    return min(max(window, 1.0), _MAX_AVERAGING_WINDOW)


def _compute_length(first: float, second: float) -> float:
    """`math.hypot` is not rounded the same way by every Python."""
    return math.sqrt(first * first + second * second)
