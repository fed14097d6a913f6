"""FedBuff (Nguyen et al., 2022): the discounted buffer mean as a server step."""

import msgspec
import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_power
from fedpace.model.schema import Vector
from fedpace.policy.interface import Pace, PolicyState, StepContext, StepResult, UpdateBatch


class FedBuff(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """x += learning_rate * m, where m averages the mean of (1 + staleness)^-exponent * update."""

    buffer_size: int = 10
    exponent: float = 0.5
    learning_rate: float = 1.0
    momentum: float = 0.0

    def initialize_state(self, context: StepContext) -> PolicyState:
        return {"momentum": np.zeros_like(context.parameters)}

    def get_initial_pace(self) -> Pace:
        return Pace(self.buffer_size, 0.0, 60.0)

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        return compute_power(1 + batch.staleness, -self.exponent)[None] / len(batch.staleness)

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        momentum = self.momentum * state["momentum"] + (1 - self.momentum) * sums[0]
        parameters = context.parameters + self.learning_rate * momentum
        return StepResult({"momentum": momentum}, parameters, self.get_initial_pace())
