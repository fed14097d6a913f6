"""FedBuff (Nguyen et al., 2022): the discounted buffer mean drives a server optimizer."""

from fedpace.model.arithmetic import Float64Array
from fedpace.model.schema import Vector
from fedpace.policy.interface import PolicyState, StepContext, StepResult, UpdateBatch
from fedpace.policy.optimizers import OptimizerOptions


class FedBuff(OptimizerOptions, frozen=True, kw_only=True):
    """The mean update is the sum of discount(staleness) * update, divided by the update count."""

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        return self.compute_discount(batch.staleness)[None] / len(batch.staleness)

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        return self.apply_direction(state, context, sums[0])
