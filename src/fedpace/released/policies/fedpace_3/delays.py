"""Separates the time that devices need from the time that an outage adds.

An idle period (a pause, downtime, a late launch, an outage of the whole fleet) is a long gap
between two versions. It is subtracted from every delay that spans it. After an outage of a part of
the fleet, updates arrive late without such a gap. They are measured only if they keep arriving.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array
from fedpace.policy.interface import StepContext, UpdateBatch
from fedpace.policy.recent import compute_quantiles
from fedpace.released.policies.fedpace_3.scheduling import ScheduleState

# A gap is idle above both the round trip and this many mean intervals. It counts as the latter.
_IDLE_INTERVAL_COUNT = 4.0
# The gap before the first version is idle above the first value, and counts as the second.
_FIRST_LIMIT_SECONDS, _FIRST_ACTIVE_SECONDS = 480.0, 60.0
_IDLE_PERIOD_COUNT = 32
# After this many idle periods of about its length, a gap is the fleet's radio window.
_RECURRENCE_COUNT, _RECURRENCE_RATIO = 2, 2.0
# Such a period counts for this many times `admitted_delay_seconds` of active time.
_RECURRENCE_AGE_RATIO = 2.0
# An update is late above both `admitted_delay_seconds` and this multiple of the slow delays.
_LATE_RATIO, _SLOW_QUANTILE = 2.0, 0.9
# If this share of the devices is refused within about `admitted_delay_seconds`, the pace covers
# the first multiple of that option, for the second multiple of it.
_REFUSED_SHARE, _EXTENSION_RATIO, _EXTENSION_DURATION_RATIO = 0.005, 8.0, 16.0


class DelayState(NamedTuple):
    idle_versions: Float64Array  # The version that was current in each recent idle period.
    idle_seconds: Float64Array
    gap_seconds: Float64Array  # Of the recent idle periods and radio windows.
    gap_ages: Float64Array  # The active seconds since each of those.
    late_seconds: float = 0.0  # For how long late updates have been arriving.
    stale_count: float = -1.0  # Of the previous step's context; -1 before the first.
    device_count: float = 0.0
    # A decaying count of the refused uploads, and of those that only the extension admitted.
    refused_count: float = 0.0
    extension_seconds: float = 0.0  # For how much longer the pace covers longer jobs.


def initialize_delays() -> DelayState:
    return DelayState(np.empty(0), np.empty(0), np.empty(0), np.empty(0))


def subtract_idle_time(
    state: DelayState,
    schedule: ScheduleState,
    context: StepContext,
    batch: UpdateBatch,
    admitted_delay_seconds: float,
) -> tuple[DelayState, StepContext, UpdateBatch]:
    """Return the next state, and `elapsed_seconds` and `delay_seconds` without idle periods."""
    active_seconds = _IDLE_INTERVAL_COUNT * schedule.interval_seconds
    limit_seconds = max(active_seconds, schedule.round_trip_seconds)
    if not schedule.version_count:
        limit_seconds, active_seconds = _FIRST_LIMIT_SECONDS, _FIRST_ACTIVE_SECONDS
    idle_seconds = context.elapsed_seconds - active_seconds
    is_gap = context.elapsed_seconds > limit_seconds
    ages = state.gap_ages + (active_seconds if is_gap else context.elapsed_seconds)
    is_recent = ages <= _RECURRENCE_AGE_RATIO * admitted_delay_seconds
    state = state._replace(gap_seconds=state.gap_seconds[is_recent], gap_ages=ages[is_recent])
    is_idle = is_gap and not (
        idle_seconds <= admitted_delay_seconds and _is_recurring(state, idle_seconds)
    )
    if is_gap:
        state = state._replace(
            gap_seconds=np.append(state.gap_seconds, idle_seconds)[-_IDLE_PERIOD_COUNT:],
            gap_ages=np.append(state.gap_ages, 0.0)[-_IDLE_PERIOD_COUNT:],
        )
    if is_idle:
        state = state._replace(
            idle_versions=np.append(state.idle_versions, context.version)[-_IDLE_PERIOD_COUNT:],
            idle_seconds=np.append(state.idle_seconds, idle_seconds)[-_IDLE_PERIOD_COUNT:],
        )
        context = replace(context, elapsed_seconds=active_seconds)
    delays, base_versions = batch.delay_seconds, context.version - batch.staleness
    for version, seconds in zip(state.idle_versions, state.idle_seconds, strict=True):
        # An update with a shorter delay arrived before the idle period, and was pending during it.
        delays = np.where((base_versions <= version) & (delays > seconds), delays - seconds, delays)
    return state, context, replace(batch, delay_seconds=delays)


def select_usual_delays(
    state: DelayState,
    recent_delays: Float64Array,
    context: StepContext,
    batch: UpdateBatch,
    admitted_delay_seconds: float,
) -> tuple[DelayState, UpdateBatch]:
    """Return the next state, and `batch` with the delays of a burst replaced by recent ones."""
    if not len(recent_delays):
        return state, batch
    (slow_seconds,) = compute_quantiles(recent_delays, _SLOW_QUANTILE)
    limit_seconds = max(admitted_delay_seconds, _LATE_RATIO * slow_seconds)
    is_late = batch.delay_seconds > limit_seconds
    late_count = int(np.count_nonzero(is_late))
    sign = 1 if late_count > (1 - _SLOW_QUANTILE) * len(is_late) else -1
    late_seconds = max(0.0, state.late_seconds + sign * context.elapsed_seconds)
    state = state._replace(late_seconds=min(late_seconds, 2 * limit_seconds))
    if late_seconds > limit_seconds:
        return state, batch
    delays = batch.delay_seconds.copy()
    # The oldest recent delays are those that this version displaces.
    delays[is_late] = np.resize(recent_delays, late_count)
    return state, replace(batch, delay_seconds=delays)


def extend_admitted_delay(
    state: DelayState, context: StepContext, batch: UpdateBatch, admitted_delay_seconds: float
) -> tuple[DelayState, float]:
    """Return the next state, and the delay that the staleness bound must cover.

    An upload beyond the bound is refused, so only the count of refusals shows its delay.
    """
    elapsed_seconds, count = max(0.0, context.elapsed_seconds), state.refused_count
    if elapsed_seconds:
        count *= admitted_delay_seconds / (admitted_delay_seconds + elapsed_seconds)
    if state.stale_count >= 0:
        count += max(0.0, context.stale_count - state.stale_count)
    if seconds := max(0.0, state.extension_seconds - elapsed_seconds):
        count += int(np.count_nonzero(batch.delay_seconds > admitted_delay_seconds))
    device_count = max(state.device_count, int(batch.device_index.max()) + 1)
    if count >= max(1.0, _REFUSED_SHARE * device_count):
        seconds = _EXTENSION_DURATION_RATIO * admitted_delay_seconds
    state = state._replace(
        stale_count=context.stale_count,
        device_count=device_count,
        refused_count=count,
        extension_seconds=seconds,
    )
    return state, admitted_delay_seconds * (_EXTENSION_RATIO if seconds else 1.0)


def _is_recurring(state: DelayState, idle_seconds: float) -> bool:
    ratios = state.gap_seconds / idle_seconds
    is_similar = (ratios > 1 / _RECURRENCE_RATIO) & (ratios < _RECURRENCE_RATIO)
    return int(np.count_nonzero(is_similar)) >= _RECURRENCE_COUNT
