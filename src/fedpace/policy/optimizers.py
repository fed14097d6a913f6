"""Server optimizers of the baselines. Each maps a mean update to a step direction."""

from typing import Annotated, Literal

import msgspec
import numpy as np

from fedpace.model.arithmetic import compute_norm
from fedpace.model.schema import Vector
from fedpace.policy.averaging import blend_values
from fedpace.policy.baseline import BaselineOptions
from fedpace.policy.interface import PolicyState, StepContext, StepResult
from fedpace.policy.orthogonalization import (
    LATEST_SHARE,
    apply_orthogonal_step,
    complete_scales,
    measure_scales,
)

_Decay = Annotated[float, msgspec.Meta(ge=0, lt=1)]
_ADAM_EPSILON = 1e-8


class OptimizerOptions(BaselineOptions, frozen=True, kw_only=True):
    """With m and v the bias-corrected moving averages of the mean update and of its square:

    sgd: x += rate * m. adam: x += rate * m / (sqrt(v) + 1e-8). orthogonal: the default policy's
    server optimizer (`fedpace.policy.orthogonalization`), with a rate relative to the weights.
    """

    # "sgd", "adam", or "orthogonal", which is Muon's step with a rate relative to the weights.
    optimizer: Literal["sgd", "adam", "orthogonal"] = "sgd"
    momentum: _Decay = 0.0  # The decay of the first moment.
    second_moment_decay: _Decay = 0.99  # The decay of Adam's second moment.

    def initialize_state(self, context: StepContext) -> PolicyState:
        state = self.initialize_schedule(context)
        if self.momentum:
            state |= _initialize_moment("first", context.parameters)
        if self.optimizer == "adam":
            state |= _initialize_moment("second", context.parameters)
        if self.optimizer == "orthogonal":
            state["scales"] = measure_scales(context)
        return state

    def apply_direction(
        self, state: PolicyState, context: StepContext, mean_update: Vector
    ) -> StepResult:
        """Return the result of one optimizer step along `mean_update`."""
        state, direction, rate = dict(state), mean_update, self.compute_rate(state)
        if self.momentum:
            direction = _advance_moment(state, "first", mean_update, self.momentum)
        if self.optimizer == "orthogonal":
            direction = blend_values(direction, mean_update, LATEST_SHARE)
            scales = complete_scales(state["scales"], compute_norm(direction), len(direction))
            parameters = apply_orthogonal_step(context, scales, direction, rate)
            return self.build_result(state | {"scales": scales}, context, parameters)
        if self.optimizer == "adam":
            square = mean_update * mean_update
            second = _advance_moment(state, "second", square, self.second_moment_decay)
            direction = np.asarray(direction / (np.sqrt(second) + _ADAM_EPSILON), np.float32)
        return self.build_result(state, context, context.parameters + np.float32(rate) * direction)


def _initialize_moment(name: str, parameters: Vector) -> PolicyState:
    return {f"{name}_moment": np.zeros_like(parameters), f"{name}_mass": np.array(0.0)}


def _advance_moment(state: PolicyState, name: str, value: Vector, decay: float) -> Vector:
    """Replace the bias-corrected average `name` in `state`, and return it."""
    mass = decay * float(state[f"{name}_mass"]) + (1 - decay)
    state[f"{name}_mass"] = np.array(mass)
    state[f"{name}_moment"] = blend_values(state[f"{name}_moment"], value, (1 - decay) / mass)
    return state[f"{name}_moment"]
