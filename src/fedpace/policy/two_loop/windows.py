"""The weights of the two moving averages of the updates.

The recent window weighs an update by exp(-age / T), so it holds mostly fast devices. The full
window weighs every update equally from its arrival on, so it represents the fleet but is late.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import (
    Float64Array,
    compute_dot,
    compute_exponential,
    sum_rows,
    sum_values,
)
from fedpace.policy.two_loop.clock import Timing

# The count at which noise and lag cost the same is this times the root of the round count.
_NOISE_COUNT = 16.0
# The full window lasts this share of the slow updates' lag.
_FULL_WINDOW_SHARE = 0.3
_RETENTION = 0.97  # Per version, of the statistics from which T is chosen.
# The candidates for T, from 1 ms to 12 days.
_CANDIDATES = compute_exponential(np.arange(-28, 56) / 4)
_MAX_SAMPLE_COUNT, _MIN_MASS = 32, 1e-100


class RecentWindow(NamedTuple):
    # For each candidate, a version's usual sum of the weights, their squares and weight * age.
    moments: Float64Array = np.zeros((3, len(_CANDIDATES)))
    version_count: float = 0.0
    mass: float = 0.0
    lag_seconds: float = 0.0  # The mean age of the window's base models.


class FullWindow(NamedTuple):
    mass: float = 0.0
    slow_mass: float = 0.0
    # These two have a longer memory, so that they include a gateway that uploads once an hour.
    delay_total: float = 0.0
    square_delay_total: float = 0.0
    silence_seconds: float = 0.0  # Since the last slow update.
    period_seconds: float = 0.0  # The longest recent silence that a slow update has ended.

    @property
    def lag_seconds(self) -> float:
        """The mean delay, weighted by the delay, which is that of the slow updates."""
        return self.square_delay_total / self.delay_total

    @property
    def duration_seconds(self) -> float:
        """A gateway's batch must last until its next one."""
        return max(_FULL_WINDOW_SHARE * self.lag_seconds, self.period_seconds)


def advance_recent_window(
    window: RecentWindow, timing: Timing, interval_seconds: float, round_count: float
) -> tuple[RecentWindow, Float64Array]:
    """Return the window and each update's share of it."""
    ages = timing.now - timing.base_times
    sample = ages[:: math.ceil(len(ages) / _MAX_SAMPLE_COUNT), None]
    decays = _compute_decay(sample / _CANDIDATES)
    moments = sum_rows(np.stack([decays, decays * decays, decays * sample], 1))
    window = window._replace(
        moments=_RETENTION * window.moments + moments * (len(ages) / len(sample)),
        version_count=_RETENTION * window.version_count + 1,
    )
    seconds = select_window_seconds(window, interval_seconds, _NOISE_COUNT * math.sqrt(round_count))
    weights = _compute_decay(ages / seconds)
    retained = window.mass * _compute_retention(timing.elapsed, seconds)
    mass = retained + sum_values(weights)
    age_total = retained * (window.lag_seconds + timing.elapsed) + compute_dot(weights, ages)
    return window._replace(mass=mass, lag_seconds=age_total / mass), weights / mass


def select_window_seconds(
    window: RecentWindow, interval_seconds: float, noise_count: float
) -> float:
    """Return the T that minimizes lag * (1 + noise_count / the effective update count)."""
    mass, square_mass, age_mass = window.moments
    renewal = 1 - _compute_decay(interval_seconds / _CANDIDATES)
    counts = mass * mass / square_mass / window.version_count * (2 - renewal) / renewal
    lags = interval_seconds / renewal + age_mass / mass
    costs = lags * (1 + noise_count / counts)
    # A candidate far below every age gives all updates the least weight, so it has no meaning.
    costs[mass < math.sqrt(_MIN_MASS)] = math.inf
    return float(_CANDIDATES[np.argmin(costs)])


def advance_full_window(
    window: FullWindow, timing: Timing, weights: Float64Array, memory_seconds: float
) -> tuple[FullWindow, Float64Array, Float64Array]:
    """Return the window, each update's share of it, and each one's share of its slow part."""
    delays, retention = timing.delays, _compute_retention(timing.elapsed, memory_seconds)
    window = window._replace(
        delay_total=retention * window.delay_total + compute_dot(weights, delays),
        square_delay_total=retention * window.square_delay_total
        + compute_dot(weights, delays * delays),
    )
    squares = np.square(window.lag_seconds / 2 / delays)
    slow_weights = weights / (1 + squares * squares * squares)
    silence = window.silence_seconds + timing.elapsed
    period = window.period_seconds * _compute_retention(timing.elapsed, 4 * memory_seconds)
    if (squares < 1).any():
        silence, period = 0.0, max(period, window.silence_seconds)
    window = window._replace(silence_seconds=silence, period_seconds=period)
    retention = _compute_retention(timing.elapsed, window.duration_seconds)
    window = window._replace(
        mass=retention * window.mass + sum_values(weights),
        slow_mass=retention * window.slow_mass + sum_values(slow_weights),
    )
    return window, weights / window.mass, slow_weights / window.slow_mass


def _compute_retention(elapsed_seconds: float, window_seconds: float) -> float:
    """Return about exp(-elapsed_seconds / window_seconds)."""
    ratio = elapsed_seconds / window_seconds
    return 1 / (1 + ratio + ratio * ratio / 2)


def _compute_decay(exponents: Float64Array) -> Float64Array:
    return np.maximum(compute_exponential(-exponents), _MIN_MASS)
