"""The options. They include all those of `fedpace-3`, which an upgraded installation keeps."""

from typing import Annotated

import msgspec

DEFAULT_LEARNING_RATE = 0.1


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # The step radius is proportional to it. Below the default, so is the whole step.
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=1)] = DEFAULT_LEARNING_RATE
    # The pace keeps a job of this length within the staleness bound before any has been seen.
    admitted_delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 5400.0
    update_budget: bool = True  # Whether the policy sets a job rate.
    # The job rate gives at most about this many updates per version.
    target_update_count: Annotated[int, msgspec.Meta(ge=1)] = 512
    divergence_guard: bool = True  # Under the default's name, false switches the probes off.
    untrained_start: bool = False  # It has an effect only under `fedpace-3`.
