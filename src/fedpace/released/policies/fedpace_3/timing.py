"""The pace and the schedule, with their entries of the policy state."""

from fedpace.policy.interface import Pace, PolicyState, StepContext, UpdateBatch
from fedpace.policy.parts import load_part, store_part
from fedpace.released.policies.fedpace_3 import pacing, scheduling
from fedpace.released.policies.fedpace_3.options import PolicyOptions


def initialize_timing() -> PolicyState:
    pacing_state = store_part("pacing", pacing.initialize_pacing())
    return pacing_state | store_part("schedule", scheduling.ScheduleState())


def resume_timing(state: PolicyState) -> PolicyState:
    """Return the entries after a rollback."""
    pacing_state = load_part(state, "pacing", pacing.PacingState)
    schedule = load_part(state, "schedule", scheduling.ScheduleState)._replace(age_seconds=0.0)
    return store_part("pacing", pacing_state) | store_part("schedule", schedule)


def advance_timing(
    state: PolicyState,
    context: StepContext,
    batch: UpdateBatch,
    signals: scheduling.Signals,
    options: PolicyOptions,
) -> tuple[PolicyState, Pace]:
    pacing_state = load_part(state, "pacing", pacing.PacingState)
    pacing_state, pace = pacing.advance_pacing(
        pacing_state, context, batch, options.admitted_delay_seconds
    )
    schedule_state, schedule = scheduling.advance_schedule(
        load_part(state, "schedule", scheduling.ScheduleState), context, batch, signals
    )
    entries = store_part("pacing", pacing_state) | store_part("schedule", schedule_state)
    return entries, options.add_schedule(pace, schedule)
