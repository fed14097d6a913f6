"""The options. They include all those of `fedpace-3`, which an upgraded installation keeps."""

from typing import Annotated

import msgspec


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # The step radius is proportional to it.
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.1
    # The pace keeps a job of this length within the staleness bound before any has been seen.
    admitted_delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 5400.0
    # Check-in admits only as many devices as help, and at most `target_update_count` per version.
    update_budget: bool = True
    target_update_count: Annotated[int, msgspec.Meta(ge=1)] = 512
    divergence_guard: bool = True  # Under the default's name, false switches the probes off.
    # This one has no effect.
    untrained_start: bool = False
