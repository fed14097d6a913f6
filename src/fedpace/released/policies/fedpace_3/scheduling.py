"""How long devices should train, and how many jobs the fleet should start.

The unit of time is the round trip: the delay of the slow updates, after which the model has heard
from every kind of device. Progress is limited by the round trip where updates are plentiful, and
by their number where they are scarce. The constants come from journal/deadlines.md and
journal/admission.md.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.interface import StepContext, UpdateBatch

# The round trip is the mean of this quantile of each version's delays, over this many versions.
_SLOW_QUANTILE, _VERSION_WINDOW = 0.9, 20
# A burst or an idle period counts as at most this many times the current estimate.
_MAX_JUMP_RATIO = 4.0
_MIN_SECONDS = 1e-3

# The deadline is this share of the round trip. A delay that shorter training does not remove, such
# as a radio window, thus raises the deadline.
_DEADLINE_SHARE = 0.6
# Where samples are scarcer than time, a deadline only loses them. It is therefore long enough for
# this multiple of the noise scale to arrive, within these bounds on the update count.
_DEADLINE_NOISE_MULTIPLE, _MIN_DEADLINE_COUNT, _MAX_DEADLINE_COUNT = 8.0, 100.0, 4096.0
# A settled model changes slowly, and whole jobs then give the most samples per byte.
_DEADLINE_AGE_SHARE = 1 / 64

# The jobs per round trip are a multiple of the noise scale. The multiple decays exponentially, with
# a time constant in round trips.
_MIN_NOISE_SCALE, _MAX_NOISE_SCALE = 32.0, 64.0
_MAX_MULTIPLE, _MIN_MULTIPLE, _DECAY_ROUND_TRIPS = 200.0, 8.0, 40.0
# Until then the slow updates may not have arrived, and the round trip is underestimated.
_STARTUP_ROUND_TRIPS = 3.0
# The age restarts when the recent signal exceeds the settled one by this ratio. Their windows are
# in round trips.
_DRIFT_RATIO, _RECENT_WINDOW, _SETTLED_WINDOW = 3.0, 1.0, 8.0
_MIN_SIGNAL_SHARE, _ERROR_RATIO = 0.01, 2.0
# The signal is heavy-tailed: two large, similar updates give a version 1,000 times the usual one.
# These limit a version's signal and power relative to the usual ones, and its share of the recent.
_MAX_SIGNAL_RATIO, _MAX_POWER_RATIO, _MAX_RECENT_SHARE = 8.0, 4.0, 1 / 8


class Schedule(NamedTuple):
    """The values of the fields of `Pace` with these names."""

    job_rate_per_second: float
    deadline_seconds: float


# Before the first update nothing is known, so these two suit meters.
INITIAL_SCHEDULE = Schedule(job_rate_per_second=10.0, deadline_seconds=120.0)


class Signals(NamedTuple):
    weights: Float64Array  # Non-negative; one per update of the batch.
    weighted_sum: Vector  # Of the updates, with `weights`.
    limits_outliers: bool = False  # Whether a drift takes several versions. Not in `fedpace-2`.


class ScheduleState(NamedTuple):
    """All zero at the start. Store it as one float64 array."""

    version_count: float = 0.0
    round_trip_seconds: float = 0.0
    interval_seconds: float = 0.0
    update_count: float = 0.0  # Per version.
    total_seconds: float = 0.0
    age_seconds: float = 0.0  # Since the start or the last drift. Set it to 0 after a rollback.
    convergence: float = 0.0  # Rises toward 1 with the round trips since then.
    # The signal is the squared norm of the expected update, and the power the expected squared
    # norm. Their ratio is the noise scale: the number of updates whose mean is half noise
    # (McCandlish et al., 2018).
    recent_signal: float = 0.0
    settled_signal: float = 0.0
    settled_power: float = 0.0


def advance_schedule(
    state: ScheduleState, context: StepContext, batch: UpdateBatch, signals: Signals
) -> tuple[ScheduleState, Schedule]:
    """Return the state and the schedule after the version that applies `batch`."""
    state, elapsed_seconds = _measure_timing(state, context, batch)
    state = _measure_noise(state, batch, signals, elapsed_seconds)
    noise_scale = get_noise_scale(state)
    update_count = _clip_value(
        _DEADLINE_NOISE_MULTIPLE * noise_scale, _MIN_DEADLINE_COUNT, _MAX_DEADLINE_COUNT
    )
    deadline_seconds = max(
        _DEADLINE_SHARE * state.round_trip_seconds,
        update_count * state.interval_seconds / state.update_count,
        _DEADLINE_AGE_SHARE * state.age_seconds,
    )
    multiple = max(_MIN_MULTIPLE, _MAX_MULTIPLE * (1 - state.convergence))
    job_count = multiple * _clip_value(noise_scale, _MIN_NOISE_SCALE, _MAX_NOISE_SCALE)
    job_rate = job_count / state.round_trip_seconds
    if state.total_seconds < _STARTUP_ROUND_TRIPS * state.round_trip_seconds:
        job_rate = min(job_rate, INITIAL_SCHEDULE.job_rate_per_second)
    return state, Schedule(job_rate, deadline_seconds)


def get_noise_scale(state: ScheduleState) -> float:
    """Return 0 before the first measurement, and infinity if the updates show no signal."""
    if state.settled_signal <= 0:
        return math.inf if state.settled_power else 0.0
    return state.settled_power / state.settled_signal


def _measure_timing(
    state: ScheduleState, context: StepContext, batch: UpdateBatch
) -> tuple[ScheduleState, float]:
    """Return the state, and the time since the last version without any idle period."""
    count, version_count = len(batch.delay_seconds), state.version_count + 1
    rank = math.ceil(_SLOW_QUANTILE * (count - 1))
    delay_seconds = max(float(np.partition(batch.delay_seconds, rank)[rank]), _MIN_SECONDS)
    elapsed_seconds = max(context.elapsed_seconds, _MIN_SECONDS)
    if state.version_count:
        delay_seconds = min(delay_seconds, _MAX_JUMP_RATIO * state.round_trip_seconds)
        elapsed_seconds = min(elapsed_seconds, _MAX_JUMP_RATIO * state.round_trip_seconds)
    elif delay_seconds > _MAX_JUMP_RATIO * INITIAL_SCHEDULE.deadline_seconds:
        # The first delays include the time for which version 0 waited for the fleet.
        delay_seconds = elapsed_seconds = _MAX_JUMP_RATIO * INITIAL_SCHEDULE.deadline_seconds
    share = 2 / (min(version_count, 2 * _VERSION_WINDOW - 1) + 1)
    round_trip_seconds = _blend_values(state.round_trip_seconds, delay_seconds, share)
    convergence = state.convergence if state.age_seconds else 0.0
    decay_seconds = elapsed_seconds + _DECAY_ROUND_TRIPS * round_trip_seconds
    return state._replace(
        version_count=version_count,
        convergence=_blend_values(convergence, 1.0, elapsed_seconds / decay_seconds),
        total_seconds=state.total_seconds + elapsed_seconds,
        age_seconds=state.age_seconds + elapsed_seconds,
        round_trip_seconds=round_trip_seconds,
        interval_seconds=_blend_values(state.interval_seconds, elapsed_seconds, share),
        update_count=_blend_values(state.update_count, count, share),
    ), elapsed_seconds


def _measure_noise(
    state: ScheduleState, batch: UpdateBatch, signals: Signals, elapsed_seconds: float
) -> ScheduleState:
    """The signal is the mean product of two different updates, which their noise does not bias."""
    lengths = signals.weights * batch.norm
    total, square_total = sum_values(signals.weights), compute_dot(signals.weights, signals.weights)
    if 2 * square_total > total * total or not lengths.any():
        return state  # The version has less than the weight of two updates.
    own_products = compute_dot(lengths, lengths)
    all_products = compute_dot(signals.weighted_sum, signals.weighted_sum)
    signal = (all_products - own_products) / (total * total - square_total)
    # While the averages are young, they cover the last half of the age.
    recent_share, settled_share = (
        min(1.0, elapsed_seconds / min(window * state.round_trip_seconds, state.age_seconds / 2))
        for window in (_RECENT_WINDOW, _SETTLED_WINDOW)
    )
    recent_signal, power = signal, own_products / square_total
    if signals.limits_outliers and state.settled_power:
        limit = _MAX_SIGNAL_RATIO * _compute_usual_signal(state)
        recent_signal = _clip_value(signal, -limit, limit)
        recent_share = min(recent_share, _MAX_RECENT_SHARE)
        if power > (max_power := _MAX_POWER_RATIO * state.settled_power):
            signal, power = signal * max_power / power, max_power
    state = state._replace(
        recent_signal=_blend_values(state.recent_signal, recent_signal, recent_share),
        settled_signal=_blend_values(state.settled_signal, signal, settled_share),
        settled_power=_blend_values(state.settled_power, power, settled_share),
    )
    if state.recent_signal > _DRIFT_RATIO * _compute_usual_signal(state):
        age_seconds = min(state.age_seconds, _RECENT_WINDOW * state.round_trip_seconds)
        return state._replace(age_seconds=age_seconds, convergence=0.0)
    return state


def _compute_usual_signal(state: ScheduleState) -> float:
    # A converged model's signal is lost in the error of its estimate, which falls with the number
    # of products in the recent window.
    version_count = _RECENT_WINDOW * state.round_trip_seconds / state.interval_seconds
    product_count = max(1.0, version_count * state.update_count * (state.update_count - 1))
    error_share = max(_MIN_SIGNAL_SHARE, _ERROR_RATIO / math.sqrt(product_count))
    return max(state.settled_signal, error_share * state.settled_power)


def _blend_values(average: float, value: float, share: float) -> float:
    return average + share * (value - average)


def _clip_value(value: float, minimum: float, maximum: float) -> float:
    return min(max(value, minimum), maximum)
