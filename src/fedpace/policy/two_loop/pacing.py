"""The interval between versions, the job rate and the deadline.

The interval is a fixed fraction of the measured delays. Staleness thus does not grow with the
upload rate, so fast devices cannot push slow ones past the bound. The unit of the job rate and the
deadline is the round trip: the delay of the slow updates.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import compute_dot, compute_exponential, sum_values
from fedpace.policy.interface import Pace, StepContext, UpdateBatch
from fedpace.policy.two_loop.clock import Timing
from fedpace.policy.two_loop.options import Options
from fedpace.policy.two_loop.weighting import compute_quantile

_MIN_BUFFER_SIZE, _MAX_BUFFER_SIZE, _DEVICES_PER_UPDATE = 4, 32, 64
# The active devices' count is noisy, so it limits the buffer only beyond this multiple.
_ACTIVE_MARGIN, _MAX_ACTIVE_COUNT = 1.5, 2.0 * _MAX_BUFFER_SIZE * _DEVICES_PER_UPDATE
_VERSIONS_PER_DELAY, _MAX_INTERVAL_RATIO = 32, 15
# The staleness bound covers this multiple of the slowest delays.
_DELAY_MARGIN = 3
# A delay includes up to one interval. Pacing for a smaller bound than this would let the two
# lengthen each other without limit.
_MIN_BOUND = 24
# Once this share of the devices has been refused within about `admitted_delay_seconds`, the bound
# covers the first multiple of that option, for the second multiple of it.
_REFUSED_SHARE, _EXTENSION_RATIO, _EXTENSION_DURATION_RATIO = 0.005, 8, 16
# The values for the job rate and the deadline come from journal/admission.md and deadlines.md.
_INITIAL_JOB_RATE, _INITIAL_DEADLINE_SECONDS, _STARTUP_ROUND_COUNT = 10.0, 120.0, 3
_MAX_JOB_MULTIPLE, _MIN_JOB_MULTIPLE, _DECAY_ROUND_COUNT = 200.0, 8.0, 40.0
_MIN_NOISE_COUNT, _MAX_NOISE_COUNT = 32.0, 64.0
_DEADLINE_SHARE, _DEADLINE_AGE_SHARE = 0.6, 1 / 64
_DEADLINE_NOISE_MULTIPLE, _MIN_DEADLINE_COUNT, _MAX_DEADLINE_COUNT = 8.0, 100.0, 4096.0
_VERSION_WINDOW, MAX_JUMP_RATIO, _SLOW_QUANTILE = 20, 4.0, 0.9


class Delays(NamedTuple):
    """Averages over the recent versions, in training seconds."""

    version_count: int = 0
    device_count: int = 0
    update_count: float = 0.0  # Per version.
    fast_seconds: float = 0.0  # The 10th percentile.
    round_trip_seconds: float = 0.0  # The 90th percentile.
    # The mean weighted by the delay, over a time in which a burst counts for little.
    slowest_seconds: float = 0.0
    late_seconds: float = 0.0  # For how long late updates have been arriving.
    active_count: float = _MAX_ACTIVE_COUNT  # The devices that still upload.


class Refusals(NamedTuple):
    stale_count: int  # That of the previous step's context.
    recent_count: float = 0.0
    extension_seconds: float = 0.0  # For how much longer the bound covers longer jobs.


def get_initial_pace(options: Options) -> Pace:
    job_rate = _INITIAL_JOB_RATE if options.update_budget else 0.0
    schedule = {"job_rate_per_second": job_rate, "deadline_seconds": _INITIAL_DEADLINE_SECONDS}
    return Pace(_MIN_BUFFER_SIZE, 0.0, 5.0, **schedule)  # type: ignore[arg-type]


def advance_delays(delays: Delays, batch: UpdateBatch, timing: Timing, options: Options) -> Delays:
    """Late updates count only once they have kept arriving, since an outage also delays them."""
    admitted = options.admitted_delay_seconds
    limit = max(admitted, _DELAY_MARGIN * delays.round_trip_seconds)
    sign = 1 if compute_quantile(timing.delays, _SLOW_QUANTILE) > limit else -1
    late_seconds = _clip_value(delays.late_seconds + sign * timing.elapsed, 0, 2 * admitted)
    usual, values, count = timing.delays, timing.delays, delays.version_count + 1
    if delays.version_count and late_seconds < admitted:
        usual = np.where(values > limit, delays.fast_seconds, values)
        values = np.where(values > limit, delays.round_trip_seconds, values)
    share = 2 / (min(count, 2 * _VERSION_WINDOW - 1) + 1)

    def blend_value(mean: float, value: float) -> float:
        return mean + share * (min(value, MAX_JUMP_RATIO * mean or value) - mean)

    slowest = compute_dot(values, values) / sum_values(values)
    slow_share = min(
        1.0, timing.elapsed / min(max(slowest, delays.slowest_seconds), timing.now / 4)
    )
    # Each active device's gaps add up to the elapsed time. A first gap began with the training.
    gap_seconds = sum_values(np.where(np.isnan(batch.gap_seconds), timing.now, batch.gap_seconds))
    active_count = _MAX_ACTIVE_COUNT
    if gap_seconds < active_count * timing.elapsed:
        active_count = gap_seconds / timing.elapsed
    return Delays(
        count,
        max(delays.device_count, int(batch.device_index.max()) + 1),
        blend_value(delays.update_count, len(values)),
        blend_value(delays.fast_seconds, compute_quantile(usual, 1 - _SLOW_QUANTILE)),
        blend_value(delays.round_trip_seconds, compute_quantile(values, _SLOW_QUANTILE)),
        delays.slowest_seconds + slow_share * (slowest - delays.slowest_seconds),
        late_seconds,
        delays.active_count + (active_count - delays.active_count) / _VERSION_WINDOW,
    )


def advance_refusals(
    refusals: Refusals, context: StepContext, delays: Delays, elapsed: float, options: Options
) -> Refusals:
    """An upload beyond the bound is refused, so only the count of refusals shows its delay."""
    admitted = options.admitted_delay_seconds
    count = refusals.recent_count * admitted / (admitted + elapsed)
    count += max(0, context.stale_count - refusals.stale_count)
    seconds = max(0.0, refusals.extension_seconds - elapsed)
    if count >= max(1.0, _REFUSED_SHARE * delays.device_count):
        seconds = _EXTENSION_DURATION_RATIO * admitted
    return Refusals(context.stale_count, count, seconds)


def compute_interval(
    delays: Delays, refusals: Refusals, max_staleness: int, now_seconds: float, options: Options
) -> float:
    admitted = options.admitted_delay_seconds
    # Without refusals, no delay that has not been seen yet can exceed the training time so far.
    unseen = min(2 * now_seconds, admitted)
    unseen = _EXTENSION_RATIO * admitted if refusals.extension_seconds else unseen
    covered = max(_DELAY_MARGIN * delays.slowest_seconds, unseen)
    usual = math.sqrt(delays.fast_seconds * delays.round_trip_seconds) / _VERSIONS_PER_DELAY
    return max(usual, covered / max(max_staleness, _MIN_BOUND))


def compute_buffer(delays: Delays, interval_seconds: float) -> tuple[int, float]:
    """Return the buffer size, and the interval after which a partial buffer is published."""
    device_count = min(delays.device_count, _ACTIVE_MARGIN * delays.active_count)
    size = _clip_value(device_count / _DEVICES_PER_UPDATE, _MIN_BUFFER_SIZE, _MAX_BUFFER_SIZE)
    return int(size), _MAX_INTERVAL_RATIO * interval_seconds


def compute_job_rate(
    delays: Delays, noise_count: float, round_count: float, interval: float, options: Options
) -> float:
    """The jobs per round trip are `noise_count` times a multiple that decays with the age."""
    if not options.update_budget:
        return 0.0
    multiple = _MAX_JOB_MULTIPLE * float(compute_exponential(-round_count / _DECAY_ROUND_COUNT))
    job_count = max(multiple, _MIN_JOB_MULTIPLE)
    job_count *= _clip_value(noise_count, _MIN_NOISE_COUNT, _MAX_NOISE_COUNT)
    # At first, the slow updates may not have arrived, so the round trip is underestimated.
    limit = _INITIAL_JOB_RATE if round_count < _STARTUP_ROUND_COUNT else math.inf
    return min(job_count / delays.round_trip_seconds, options.target_update_count / interval, limit)


def compute_deadline(
    delays: Delays, noise_count: float, age_seconds: float, interval_seconds: float
) -> float:
    """Return a share of the round trip, or more where samples are scarce or the model has settled.

    A delay that shorter training does not remove, such as a radio window, raises the deadline.
    """
    count = _DEADLINE_NOISE_MULTIPLE * noise_count
    count = _clip_value(count, _MIN_DEADLINE_COUNT, _MAX_DEADLINE_COUNT)
    return max(
        _DEADLINE_SHARE * delays.round_trip_seconds,
        count * interval_seconds / delays.update_count,
        _DEADLINE_AGE_SHARE * age_seconds,
    )


def _clip_value(value: float, minimum: float, maximum: float) -> float:
    return min(max(value, minimum), maximum)
