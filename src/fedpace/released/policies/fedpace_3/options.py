"""The options that `fedpace-2` and `fedpace-3` share, and the limits that they set on the pace."""

from typing import Annotated

import msgspec

from fedpace.policy.interface import Pace
from fedpace.released.policies.fedpace_3 import pacing, scheduling

DEFAULT_LEARNING_RATE = 0.1


class PolicyOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # The first steps, relative to the weights.
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=1)] = DEFAULT_LEARNING_RATE
    # The pace keeps a job of this length within the staleness bound before any has been seen.
    admitted_delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 5400.0
    # Check-in admits only as many devices as help, and at most `target_update_count` per version.
    update_budget: bool = True
    target_update_count: Annotated[int, msgspec.Meta(ge=1)] = 512
    # Without validation, the served model is held while the reports on newer weights are worse.
    divergence_guard: bool = True
    # Off, since it damages a trained model. For an untrained one whose devices do not validate,
    # it gives the full rate from the first version; see journal/policy-rate-protection.md.
    untrained_start: bool = False

    def get_initial_pace(self) -> Pace:
        return self.add_schedule(pacing.INITIAL_PACE, scheduling.INITIAL_SCHEDULE)

    def add_schedule(self, pace: Pace, schedule: scheduling.Schedule) -> Pace:
        job_rate = schedule.job_rate_per_second if self.update_budget else 0.0
        if pace.minimum_interval_seconds:
            job_rate = min(job_rate, self.target_update_count / pace.minimum_interval_seconds)
        schedule = schedule._replace(job_rate_per_second=job_rate)
        return msgspec.structs.replace(pace, **schedule._asdict())
