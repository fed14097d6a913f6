"""The timing of `fedpace-3`: the pace and the schedule, measured without outages."""

import msgspec

from fedpace.policy.interface import Pace, PolicyState, StepContext, UpdateBatch
from fedpace.policy.parts import load_part, store_part
from fedpace.released.policies.fedpace_3 import delays, pacing, scheduling, timing
from fedpace.released.policies.fedpace_3.options import PolicyOptions


def initialize_timing() -> PolicyState:
    return timing.initialize_timing() | store_part("delays", delays.initialize_delays())


def resume_timing(state: PolicyState) -> PolicyState:
    """Return the entries after a rollback."""
    delay_state = load_part(state, "delays", delays.DelayState)
    return timing.resume_timing(state) | store_part("delays", delay_state)


def advance_timing(
    state: PolicyState,
    context: StepContext,
    batch: UpdateBatch,
    signals: scheduling.Signals,
    options: PolicyOptions,
) -> tuple[PolicyState, Pace]:
    admitted_seconds = options.admitted_delay_seconds
    delay_state, context, batch = delays.subtract_idle_time(
        load_part(state, "delays", delays.DelayState),
        load_part(state, "schedule", scheduling.ScheduleState),
        context,
        batch,
        admitted_seconds,
    )
    delay_state, covered_seconds = delays.extend_admitted_delay(
        delay_state, context, batch, admitted_seconds
    )
    options = msgspec.structs.replace(options, admitted_delay_seconds=covered_seconds)
    recent_delays = load_part(state, "pacing", pacing.PacingState).delays
    delay_state, batch = delays.select_usual_delays(
        delay_state, recent_delays, context, batch, admitted_seconds
    )
    signals = signals._replace(limits_outliers=True)
    entries, pace = timing.advance_timing(state, context, batch, signals, options)
    return entries | store_part("delays", delay_state), pace
