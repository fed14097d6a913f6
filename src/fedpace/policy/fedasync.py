"""FedAsync (Xie et al., 2019): each device's trained model is mixed into the current one."""

from typing import Annotated

import msgspec
import numpy as np

from fedpace.model.arithmetic import Float64Array
from fedpace.model.schema import Vector
from fedpace.policy.baseline import BaselineOptions
from fedpace.policy.history import store_snapshot, sum_base_offsets
from fedpace.policy.interface import PolicyState, StepContext, StepResult, UpdateBatch


class FedAsync(BaselineOptions, frozen=True, kw_only=True):
    """x = (1 - a) * x + a * (base + update), with a = rate * discount(staleness).

    The updates of one version are mixed in one after another, in ledger order. Unlike in the
    paper, devices upload differences, so a base older than three versions is interpolated.
    """

    buffer_size: Annotated[int, msgspec.Meta(ge=1)] = 1
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.6

    def initialize_state(self, context: StepContext) -> PolicyState:
        return self.initialize_schedule(context)

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        shares = self.compute_rate(state) * self.compute_discount(batch.staleness)
        # Each later update scales an earlier one by 1 - a. cumprod multiplies in index order.
        retained = np.append(np.cumprod(1 - shares[:0:-1])[::-1], 1.0)
        return np.array([shares * retained])

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        offset = sum_base_offsets(state, context, batch.staleness, weights)[0]
        state = store_snapshot(state, context, context.max_staleness)
        return self.build_result(state, context, context.parameters + offset + sums[0])
