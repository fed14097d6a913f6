"""Training time: real time without idle periods, such as a pause, an outage or a clock jump.

    elapsed = min(real elapsed, max(4 * mean interval, recent idle period))

The second term lets a gap that recurs, such as an hourly radio window, count as training time.
"""

from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array
from fedpace.policy.interface import StepContext, UpdateBatch

_MAX_INTERVAL_RATIO, _INTERVAL_WINDOW = 4.0, 8
# The time before the first version includes the wait for the fleet's launch.
_MAX_FIRST_SECONDS, _MIN_SECONDS = 60.0, 1e-3
_MAX_KNOT_COUNT = 96


class Clock(NamedTuple):
    # The publication times of some versions, which are sparser with age. The last is the current.
    versions: Float64Array
    times: Float64Array
    interval_seconds: float = 0.0  # The mean of the recent intervals; 0 before the first.
    idle_seconds: float = 0.0


class Timing(NamedTuple):
    """The times of one version and its updates, in training seconds."""

    now: float
    elapsed: float
    base_times: Float64Array  # When each update's base version was published.
    delays: Float64Array  # From `base_times` to the arrival.


def start_clock(version: int) -> Clock:
    return Clock(np.array([float(version)]), np.zeros(1))


def is_launch_wait(clock: Clock, context: StepContext) -> bool:
    """Return whether the clock's only interval was mostly the wait for the fleet's launch.

    The jobs on the first version would then count as slow, although they are the newest.
    """
    limit = _MAX_INTERVAL_RATIO * max(context.elapsed_seconds, _MIN_SECONDS)
    return len(clock.times) == 2 and clock.interval_seconds > limit


def advance_clock(
    clock: Clock, context: StepContext, batch: UpdateBatch, admitted_delay_seconds: float
) -> tuple[Clock, Timing]:
    real_seconds = max(context.elapsed_seconds, _MIN_SECONDS)
    limit = max(_MAX_INTERVAL_RATIO * clock.interval_seconds, clock.idle_seconds)
    elapsed = min(real_seconds, limit or _MAX_FIRST_SECONDS)
    idle_seconds = clock.idle_seconds / (1 + elapsed / max(admitted_delay_seconds, _MIN_SECONDS))
    if clock.interval_seconds and idle_seconds < real_seconds <= admitted_delay_seconds:
        idle_seconds = real_seconds
    interval = clock.interval_seconds or elapsed
    now = float(clock.times[-1]) + elapsed
    versions = np.append(clock.versions, max(context.version, clock.versions[-1]) + 1)
    times, bases = np.append(clock.times, now), versions[-1] - 1 - batch.staleness
    base_times = _interpolate_times(versions, times, bases)
    delays = np.maximum(np.minimum(batch.delay_seconds, now - base_times), _MIN_SECONDS)
    if len(versions) > _MAX_KNOT_COUNT:
        index = find_redundant_knot(times)
        versions, times = np.delete(versions, index), np.delete(times, index)
    clock = Clock(versions, times, interval + (elapsed - interval) / _INTERVAL_WINDOW, idle_seconds)
    return clock, Timing(now, elapsed, base_times, delays)


def find_redundant_knot(times: Float64Array) -> int:
    """Return the inner index whose removal leaves the smallest gap, relative to its age."""
    ages = 2 * times[-1] - times[-2] - times
    return 1 + int(np.argmin(ages[:-2] / ages[2:]))


def _interpolate_times(
    versions: Float64Array, times: Float64Array, queries: Float64Array
) -> Float64Array:
    """`np.interp` may use fused multiply-add, so its bits depend on the build."""
    upper = np.clip(versions.searchsorted(queries), 1, len(versions) - 1)
    shares = np.minimum((versions[upper] - queries) / (versions[upper] - versions[upper - 1]), 1)
    return np.asarray(times[upper] - shares * (times[upper] - times[upper - 1]))
