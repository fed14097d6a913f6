"""The age of the model, which sets the step radius, and the drift that lowers it.

The signal is the mean product of two different updates, which their noise does not bias. The power
is the mean squared norm. Their ratio is the number of updates whose mean is half noise (McCandlish
et al., 2018).
"""

import math
from typing import NamedTuple

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.two_loop.pacing import Delays

# A drift raises the signal of the last round trip to this multiple of that of the settled window.
_DRIFT_RATIO, _SETTLED_ROUND_COUNT = 3.0, 8.0
# It lowers the age to the first number of round trips, if the age exceeds the second.
_RESTART_ROUND_COUNT, _MIN_DRIFT_ROUND_COUNT = 4.0, 16.0
# The signal is heavy-tailed, so one version counts as at most this multiple of the usual one.
_MAX_VERSION_RATIO = 8.0
_MIN_SIGNAL_SHARE = 0.01


class Progress(NamedTuple):
    age_seconds: float = 0.0
    round_count: float = 0.0  # The age in round trips.
    update_count: int = 0
    recent_signal: float = 0.0
    settled_signal: float = 0.0
    settled_power: float = 0.0

    @property
    def noise_count(self) -> float:
        if self.settled_signal <= 0:
            return math.inf if self.settled_power else 0.0
        return self.settled_power / self.settled_signal


def advance_age(progress: Progress, delays: Delays, elapsed: float, count: int) -> Progress:
    return progress._replace(
        update_count=progress.update_count + count,
        age_seconds=progress.age_seconds + elapsed,
        round_count=progress.round_count + elapsed / max(delays.round_trip_seconds, elapsed),
    )


def measure_signal(
    progress: Progress,
    delays: Delays,
    elapsed: float,
    weights: Float64Array,
    norms: Float64Array,
    weighted_sum: Vector,
) -> Progress:
    """Return `progress` with the signal of one version, and a lower age if the data has drifted."""
    total, square_total = sum_values(weights), compute_dot(weights, weights)
    own_products = compute_dot(weights * norms, weights * norms)
    if 1.5 * square_total > total * total or not own_products:
        return progress  # The version has no second update of a similar weight.
    signal = (compute_dot(weighted_sum, weighted_sum) - own_products) / (
        total * total - square_total
    )
    power, round_trip = own_products / square_total, delays.round_trip_seconds
    # A converged model's signal is lost in the error of its estimate.
    product_count = max(1.0, round_trip / elapsed * len(norms) * (len(norms) - 1))
    error = max(_MIN_SIGNAL_SHARE, 2 / math.sqrt(product_count)) * progress.settled_power
    usual = max(progress.settled_signal, error) or abs(signal)
    if progress.settled_power and power > (
        max_power := _MAX_VERSION_RATIO * progress.settled_power
    ):
        signal, power = signal * max_power / power, max_power
    limited = min(max(signal, -_MAX_VERSION_RATIO * usual), _MAX_VERSION_RATIO * usual)
    recent_share = min(elapsed / round_trip, 1 / _MAX_VERSION_RATIO)
    share = min(1.0, elapsed / min(_SETTLED_ROUND_COUNT * round_trip, progress.age_seconds / 2))
    progress = progress._replace(
        recent_signal=progress.recent_signal + recent_share * (limited - progress.recent_signal),
        settled_signal=progress.settled_signal + share * (signal - progress.settled_signal),
        settled_power=progress.settled_power + share * (power - progress.settled_power),
    )
    is_settled = progress.age_seconds > _MIN_DRIFT_ROUND_COUNT * round_trip
    if is_settled and progress.recent_signal > _DRIFT_RATIO * usual:
        age_seconds = _RESTART_ROUND_COUNT * round_trip
        return progress._replace(age_seconds=age_seconds, round_count=_RESTART_ROUND_COUNT)
    return progress
