"""`fedpace-3`: a preconditioned, delay-corrected step, and an average that is served."""

import math
from dataclasses import replace

import msgspec
import numpy as np

from fedpace.model.arithmetic import Float64Array
from fedpace.model.schema import Vector
from fedpace.policy import scheduling
from fedpace.policy.default import active_timing as timing
from fedpace.policy.default import (
    layout,
    optimizer,
    policy_2,
    progress,
    signals,
    weighting,
)
from fedpace.policy.default.optimizer import OptimizerState, WeightedUpdates
from fedpace.policy.default.options import PolicyOptions
from fedpace.policy.default.policy_2 import GuardState
from fedpace.policy.history import sum_base_offsets
from fedpace.policy.interface import PolicyState, StepContext, StepResult, UpdateBatch

_TRAINED_KEY = "is_tensor_trained"


class DefaultPolicy(PolicyOptions, frozen=True):
    def initialize_state(self, context: StepContext) -> PolicyState:
        is_trained = np.zeros(len(context.shapes), np.bool_)
        saved = optimizer.initialize_optimizer(
            context.parameters,
            layout.create_layout(context.shapes, tuple(is_trained)),
            is_untrained=self.untrained_start and context.version == 0,
        )
        entries = saved.store() | {_TRAINED_KEY: is_trained} | timing.initialize_timing()
        return entries | GuardState.create(context.parameters).store()

    def resume_state(self, state: PolicyState, context: StepContext) -> PolicyState:
        saved = optimizer.resume_optimizer(OptimizerState.load(state), context.parameters)
        # The rollback may have undone the only update of a frozen value.
        is_updated = np.zeros_like(saved.model.is_updated)
        saved = replace(saved, model=saved.model._replace(is_updated=is_updated))
        entries = saved.store() | {_TRAINED_KEY: state[_TRAINED_KEY]} | timing.resume_timing(state)
        return entries | GuardState.create(context.parameters).store()

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        factors = _compute_weighting(OptimizerState.load(state), context, batch)
        return signals.build_weight_rows(context, batch, factors)

    def compute_clipping(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        return _compute_weighting(OptimizerState.load(state), context, batch).clipping

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        saved, guard = OptimizerState.load(state), GuardState.load(state)
        factors = _compute_weighting(saved, context, batch)
        # A stable job's norm grows with its sample count, which is no sign of divergence.
        sizes = np.sqrt(np.maximum(batch.sample_count, 1) / batch.work_fraction)
        scaled = replace(batch, norm=batch.norm / sizes)
        saved = replace(saved, progress=progress.advance_progress(saved.progress, context, scaled))
        parameters, share, was_trained = context.parameters, 0.0, state[_TRAINED_KEY]
        is_trained = was_trained | layout.find_updated_tensors(context.shapes, sums[signals.MEAN])
        if sums[signals.MEAN].any():
            trained = layout.create_layout(context.shapes, tuple(is_trained))
            if (is_trained != was_trained).any():
                previous = layout.create_layout(context.shapes, tuple(was_trained))
                saved = replace(
                    saved, blocks=layout.transfer_blocks(saved.blocks, previous, trained)
                )
            offsets = sum_base_offsets(state, context, batch.staleness, weights[:2])
            updates = WeightedUpdates(factors, weights, sums, offsets)
            is_updated = saved.model.is_updated | (sums[signals.MEAN] != 0)
            saved, step, has_drifted = optimizer.compute_step(
                saved,
                context,
                updates,
                trained,
                weight_size=layout.compute_weight_size(saved.model.average[is_updated]),
                learning_rate=self.learning_rate,
            )
            if has_drifted:
                saved, guard = policy_2.restart_after_drift(saved, guard)
            saved, parameters, share = optimizer.move_model(saved, context, updates, step)
        saved, guard, parameters = policy_2.check_losses(saved, guard, batch, parameters)
        is_held = self.divergence_guard and not context.is_validated
        is_held = is_held and progress.is_diverging(saved.progress)

        mean = scheduling.Signals(weights[signals.MEAN], sums[signals.MEAN])
        entries, pace = timing.advance_timing(state, context, batch, mean, self)
        pace = msgspec.structs.replace(pace, is_model_held=is_held)
        entries |= replace(saved, weighting=factors.state).store() | guard.store()
        entries |= optimizer.advance_snapshots(state, context) | {_TRAINED_KEY: is_trained}
        if is_held:
            return StepResult(entries, parameters, pace, guard.fallback, 0.0)
        return StepResult(entries, parameters, pace, saved.model.average, share)


def _compute_weighting(
    saved: OptimizerState, context: StepContext, batch: UpdateBatch
) -> weighting.Weighting:
    # Before the first step, any value may be trained.
    is_updated = saved.model.is_updated
    values = context.parameters[is_updated] if is_updated.any() else context.parameters
    weight_norm = layout.compute_weight_size(values) * math.sqrt(len(values))
    return weighting.compute_weighting(saved.weighting, batch, saved.rate.age, weight_norm)
