"""The interval between versions.

It is a fixed fraction of the measured delays, so staleness does not depend on the upload rate and
no spiral can form.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array
from fedpace.policy.interface import Pace, StepContext, UpdateBatch
from fedpace.policy.recent import append_recent, compute_quantiles

BUFFER_SIZE = 4
# The interval is the geometric mean of the delays' 10th and 90th percentiles, over this count.
_VERSIONS_PER_DELAY = 32
# A partial buffer waits for this many intervals.
_MAX_INTERVAL_RATIO = 15
# The staleness bound covers this many times the 98th percentile of the delays.
_DELAY_MARGIN = 3
# A delay includes up to one interval before the job starts. Pacing for a smaller bound than this
# would let the two lengthen each other without limit.
_MIN_BOUND = 24
_MIN_INTERVAL_SECONDS, _MAX_FIRST_INTERVAL_SECONDS = 1e-3, 60.0
_MAX_INTERVAL_JUMP, _INTERVAL_WINDOW = 4.0, 4
_DELAY_COUNT = 2048

INITIAL_PACE = Pace(BUFFER_SIZE, 0.0, 5.0)


class PacingState(NamedTuple):
    delays: Float64Array  # Of the recent updates, in seconds.
    interval_seconds: float = 0.0  # The mean of the recent ones; 0 before the first.
    age_seconds: float = 0.0


def initialize_pacing() -> PacingState:
    return PacingState(np.empty(0))


def advance_pacing(
    state: PacingState, context: StepContext, batch: UpdateBatch, admitted_delay_seconds: float
) -> tuple[PacingState, Pace]:
    """Return the next state, and the pace without a deadline or a job rate."""
    # An idle period or a clock jump makes every delay in flight huge, but not its staleness.
    limit = _MAX_INTERVAL_JUMP * state.interval_seconds or _MAX_FIRST_INTERVAL_SECONDS
    elapsed = min(max(context.elapsed_seconds, _MIN_INTERVAL_SECONDS), limit)
    previous = state.interval_seconds or elapsed
    mean_interval = previous + (elapsed - previous) / _INTERVAL_WINDOW
    max_delays = (1 + batch.staleness) * _MAX_INTERVAL_JUMP * mean_interval
    delays = np.clip(batch.delay_seconds, _MIN_INTERVAL_SECONDS, max_delays)
    state = PacingState(
        append_recent(state.delays, delays, _DELAY_COUNT),
        mean_interval,
        state.age_seconds + elapsed,
    )
    fast, slow, slowest = compute_quantiles(state.delays, 0.1, 0.9, 0.98)
    # A refused update is never measured, so the bound must also cover delays not seen yet. None
    # of them can exceed the training time so far.
    covered = max(_DELAY_MARGIN * slowest, min(2 * state.age_seconds, admitted_delay_seconds))
    bound = max(context.max_staleness, _MIN_BOUND)
    interval = max(math.sqrt(fast * slow) / _VERSIONS_PER_DELAY, covered / bound)
    max_delay_seconds = (1 + context.max_staleness) * max(mean_interval, interval)
    return state, Pace(
        BUFFER_SIZE, interval, _MAX_INTERVAL_RATIO * interval, max_delay_seconds=max_delay_seconds
    )
