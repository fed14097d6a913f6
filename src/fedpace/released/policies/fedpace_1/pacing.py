"""The interval between versions, and the share of check-ins that are told to train.

The interval is a fixed fraction of the measured delays, so staleness does not depend on the
upload rate and no spiral can form.
"""

import math

import numpy as np

from fedpace.model.arithmetic import compute_exponential, compute_power
from fedpace.policy.averaging import MovingAverages
from fedpace.policy.interface import Pace, PolicyState, StepContext, UpdateBatch
from fedpace.released.policies.fedpace_1.quantiles import add_to_histogram, get_quantile
from fedpace.released.policies.fedpace_1.weighting import Weighting

BUFFER_SIZE = 9
# The interval is q10^0.4 * q90^0.6 / 40, for those percentiles of the delay.
_VERSIONS_PER_DELAY = 40
_FAST_DELAY_EXPONENT = 0.4
# A partial buffer waits for this many intervals.
_MAX_INTERVAL_RATIO = 5
# The staleness bound covers this many times the 98th percentile of the delays.
_DELAY_MARGIN = 3
# A delay includes up to one interval before the job starts. Pacing for a smaller bound than this
# would let the two lengthen each other without limit.
_MIN_BOUND = 24
_MIN_INTERVAL_SECONDS, _MAX_FIRST_INTERVAL_SECONDS = 1e-3, 60.0
_MAX_INTERVAL_JUMP = 4.0
_MIN_ADMISSION_SHARE = 1e-4
# A smaller slowdown is ordinary publication latency.
_MIN_SLOWDOWN = 1.5
_SEEN_GAP_COUNT, _SEEN_AGE_RATIO, _SEEN_AGE_RATIO_WITHOUT_GAP = 4, 1.5, 10


def update_pace(
    averages: MovingAverages,
    context: StepContext,
    batch: UpdateBatch,
    weighting: Weighting,
    admitted_delay_seconds: float,
) -> Pace:
    """Return the pace without an update budget."""
    # An idle period or a clock jump makes every delay in flight huge, but not its staleness.
    limit = _MAX_FIRST_INTERVAL_SECONDS
    if "interval" in averages.state:
        limit = _MAX_INTERVAL_JUMP * float(averages.state["interval"])
    elapsed = min(max(context.elapsed_seconds, _MIN_INTERVAL_SECONDS), limit)
    max_delays = weighting.ages * _MAX_INTERVAL_JUMP * averages.advance("interval", elapsed, 4)
    delays = np.minimum(batch.delay_seconds, max_delays)
    add_to_histogram(averages.state, "delay_histogram", delays, weighting.participation)

    histogram = averages.state["delay_histogram"]
    fast, slow, slowest = (get_quantile(histogram, level) for level in (0.1, 0.9, 0.98))
    typical = slow * float(compute_power(fast / slow, _FAST_DELAY_EXPONENT))
    # A refused update is never measured, so the bound must also cover delays not seen yet. None
    # of them can exceed the training time so far.
    age_seconds = float(averages.state.get("age_seconds", 0.0)) + elapsed
    averages.state["age_seconds"] = np.array(age_seconds)
    covered_seconds = max(_DELAY_MARGIN * slowest, min(2 * age_seconds, admitted_delay_seconds))
    bound = max(context.max_staleness, _MIN_BOUND)
    interval = max(typical / _VERSIONS_PER_DELAY, covered_seconds / bound)
    averages.state["requested_interval"] = np.array(interval)
    return Pace(BUFFER_SIZE, interval, _MAX_INTERVAL_RATIO * interval)


def has_seen_slow_devices(state: PolicyState, admitted_delay_seconds: float) -> bool:
    """Return whether the updates since the policy's start can stand for the whole fleet.

    They cannot while the stalest ones are almost as old as the start itself. A fleet may also have
    nothing between its fast and its slow devices, so the fast ones must have reported repeatedly.
    """
    age_ratio = float(state["step_count"]) / get_quantile(state["age_histogram"], 0.995)
    age_seconds = float(state.get("age_seconds", 0.0))
    if "log_gap" in state:
        has_waited = age_seconds > _SEEN_GAP_COUNT * float(compute_exponential(state["log_gap"]))
    else:
        has_waited = age_ratio > _SEEN_AGE_RATIO_WITHOUT_GAP
    return age_ratio > _SEEN_AGE_RATIO and (has_waited or age_seconds > admitted_delay_seconds)


def measure_slowdown(state: PolicyState, context: StepContext, update_count: int) -> float:
    """Return how many requested versions this one replaces, if settings or load slow the pace."""
    interval_count = context.elapsed_seconds / float(state.get("requested_interval", math.inf))
    slowdown = min(interval_count, update_count / BUFFER_SIZE)
    return slowdown if slowdown > _MIN_SLOWDOWN else 1.0


def add_budget(state: PolicyState, context: StepContext, pace: Pace, count_ratio: float) -> Pace:
    """Return `pace` with a budget, given the target update count over this version's count."""
    # Arrivals lag admissions by the delay, so a faster controller would oscillate.
    gain = 0.5 / (2 + get_quantile(state["age_histogram"], 0.5))
    ratio = min(max(count_ratio, 0.25), 4.0)
    share = float(state.get("admission_share", 1.0) * compute_power(ratio, gain))
    share = min(max(share, _MIN_ADMISSION_SHARE), 1.0)
    state["admission_share"] = np.array(share)
    return Pace(
        pace.buffer_size,
        pace.minimum_interval_seconds,
        pace.maximum_interval_seconds,
        minimum_gap_seconds=(1 - share) * get_quantile(state["delay_histogram"], 0.9),
        admission_share=share,
        max_delay_seconds=(1 + context.max_staleness)
        * max(float(state["interval"]), pace.minimum_interval_seconds),
    )
