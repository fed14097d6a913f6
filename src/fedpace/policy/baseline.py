"""What the published baselines share: a fixed buffer size, rate decay and inference averaging."""

import math
from typing import Annotated

import msgspec
import numpy as np

from fedpace.model.schema import Vector
from fedpace.policy.averaging import blend_values
from fedpace.policy.discount import DiscountOptions
from fedpace.policy.interface import Pace, PolicyState, StepContext, StepResult

_NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e12)]


class BaselineOptions(DiscountOptions, frozen=True, kw_only=True):
    """The defaults switch decay and averaging off, as in the papers."""

    buffer_size: Annotated[int, msgspec.Meta(ge=1)] = 10  # The updates per version.
    # A partial buffer is published after this long, so that every update is resolved.
    maximum_interval_seconds: Annotated[float, msgspec.Meta(gt=0, le=1e12)] = 60.0
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=1e12)] = 1.0  # The server's rate.
    # The rate is divided by sqrt(1 + decay_per_hour * hours of training).
    decay_per_hour: _NonNegative = 0.0
    # The inference weights average over this fraction of the training time so far; 0: no average.
    averaging_fraction: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    # The longest period of that average.
    max_averaging_seconds: Annotated[float, msgspec.Meta(gt=0)] = 1800.0

    def get_initial_pace(self) -> Pace:
        return Pace(self.buffer_size, 0.0, self.maximum_interval_seconds)

    def initialize_schedule(self, context: StepContext) -> PolicyState:
        """Return the state that `compute_rate` and `build_result` read."""
        state: PolicyState = {"age_seconds": np.array(0.0)}
        if self.averaging_fraction:
            state["average"] = context.parameters
        return state

    def compute_rate(self, state: PolicyState) -> float:
        hours = float(state["age_seconds"]) / 3600
        return self.learning_rate / math.sqrt(1 + self.decay_per_hour * hours)

    def build_result(
        self, state: PolicyState, context: StepContext, parameters: Vector
    ) -> StepResult:
        """Return the result of a step to `parameters`, with the clock and average advanced."""
        elapsed_seconds = max(0.0, context.elapsed_seconds)
        age_seconds = float(state["age_seconds"]) + elapsed_seconds
        state = state | {"age_seconds": np.array(age_seconds)}
        share = 1.0
        if self.averaging_fraction:
            window_seconds = min(self.averaging_fraction * age_seconds, self.max_averaging_seconds)
            share = elapsed_seconds / window_seconds if elapsed_seconds < window_seconds else 1.0
            state["average"] = blend_values(state["average"], parameters, share)
        return StepResult(state, parameters, self.get_initial_pace(), state.get("average"), share)
