"""`fedpace-2`, the default policy of release 0.2.0. Its histories must replay bit for bit."""

import math
from dataclasses import replace
from typing import NamedTuple

import msgspec

from fedpace.model.arithmetic import Float64Array, compute_norm
from fedpace.model.schema import Vector
from fedpace.policy.history import sum_base_offsets
from fedpace.policy.interface import PolicyState, StepContext, StepResult, UpdateBatch
from fedpace.policy.parts import load_part, store_part
from fedpace.released.policies.fedpace_3 import (
    optimizer,
    progress,
    rate,
    reversal,
    scheduling,
    signals,
    timing,
    weighting,
)
from fedpace.released.policies.fedpace_3.layout import Layout, create_layout
from fedpace.released.policies.fedpace_3.optimizer import OptimizerState, WeightedUpdates
from fedpace.released.policies.fedpace_3.options import PolicyOptions

_FALLBACK_KEY = "model.fallback"
# Replay compares the encoded state, so these keys and parts come first, in this order.
_STORAGE_ORDER = (
    f"model.start {_FALLBACK_KEY} model weighting signals rate progress reversal pacing schedule"
)


class _GuardState(NamedTuple):
    fallback: Vector  # Served while the model is held: the start's, or the last rollback's.
    reversal: reversal.ReversalState

    @classmethod
    def create(cls, parameters: Vector) -> "_GuardState":
        return cls(parameters, reversal.initialize_reversal(parameters))

    @classmethod
    def load(cls, state: PolicyState) -> "_GuardState":
        return cls(state[_FALLBACK_KEY], load_part(state, "reversal", reversal.ReversalState))

    def store(self) -> PolicyState:
        return {_FALLBACK_KEY: self.fallback} | store_part("reversal", self.reversal)


class DefaultPolicy2(PolicyOptions, frozen=True):
    def initialize_state(self, context: StepContext) -> PolicyState:
        saved = optimizer.initialize_optimizer(
            context.parameters,
            _create_full_layout(context),
            is_untrained=self.untrained_start and context.version == 0,
        )
        return (
            saved.store()
            | _GuardState.create(context.parameters).store()
            | timing.initialize_timing()
        )

    def resume_state(self, state: PolicyState, context: StepContext) -> PolicyState:
        saved = optimizer.resume_optimizer(OptimizerState.load(state), context.parameters)
        guard = _GuardState.create(context.parameters)
        return saved.store() | guard.store() | timing.resume_timing(state)

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        return signals.build_weight_rows(context, batch, _compute_weighting(state, context, batch))

    def compute_clipping(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        return _compute_weighting(state, context, batch).clipping

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        saved, guard = OptimizerState.load(state), _GuardState.load(state)
        factors = _compute_weighting(state, context, batch)
        saved = replace(saved, progress=progress.advance_progress(saved.progress, context, batch))
        parameters, share = context.parameters, 0.0
        if sums.any():
            offsets = sum_base_offsets(state, context, batch.staleness, weights[:2])
            updates = WeightedUpdates(factors, weights, sums, offsets)
            saved, step, has_drifted = optimizer.compute_step(
                saved,
                context,
                updates,
                _create_full_layout(context),
                weight_size=compute_norm(saved.model.average) / math.sqrt(len(parameters)),
                learning_rate=self.learning_rate,
                limits_fit=False,
            )
            if has_drifted:
                saved, guard = _restart_after_drift(saved, guard)
            saved, parameters, share = optimizer.move_model(saved, context, updates, step)
        saved, guard, parameters = _check_losses(saved, guard, batch, parameters)
        is_held = self.divergence_guard and not context.is_validated
        is_held = is_held and progress.is_diverging(saved.progress)

        mean = scheduling.Signals(weights[signals.MEAN], sums[signals.MEAN])
        entries, pace = timing.advance_timing(state, context, batch, mean, self)
        pace = msgspec.structs.replace(pace, is_model_held=is_held)
        entries |= replace(saved, weighting=factors.state).store() | guard.store()
        entries = _sort_entries(entries) | optimizer.advance_snapshots(state, context)
        if is_held:
            return StepResult(entries, parameters, pace, guard.fallback, 0.0)
        return StepResult(entries, parameters, pace, saved.model.average, share)


def _sort_entries(state: PolicyState) -> PolicyState:
    ranks = {name: rank for rank, name in enumerate(_STORAGE_ORDER.split())}
    keys = sorted(state, key=lambda key: ranks.get(key, ranks.get(key.split(".")[0], len(ranks))))
    return {key: state[key] for key in keys}


def _create_full_layout(context: StepContext) -> Layout:
    return create_layout(context.shapes, (True,) * len(context.shapes))


def _compute_weighting(
    state: PolicyState, context: StepContext, batch: UpdateBatch
) -> weighting.Weighting:
    saved = load_part(state, "weighting", weighting.WeightingState)
    age = load_part(state, "rate", rate.RateState).age
    return weighting.compute_weighting(saved, batch, age, compute_norm(context.parameters))


def _check_losses(
    saved: OptimizerState, guard: _GuardState, batch: UpdateBatch, parameters: Vector
) -> tuple[OptimizerState, _GuardState, Vector]:
    """Return the states and the training weights, after a reversal if the losses demand one."""
    is_current = weighting.compute_discount(batch, saved.rate.age) > 0.5
    state, verdict = reversal.advance_reversal(
        guard.reversal, batch.training_loss[is_current], saved.model.average
    )
    guard = guard._replace(reversal=state)
    if verdict is reversal.Verdict.SETTLE:
        saved = optimizer.restore_model(saved, saved.model.average)
        return replace(saved, rate=rate.halve_rate(saved.rate)), guard, saved.model.average
    if verdict is reversal.Verdict.REVERSE:
        return optimizer.restore_model(saved, state.best_average), guard, state.best_average
    if verdict is reversal.Verdict.DRIFT:
        saved, guard = _restart_after_drift(saved, guard)
    return saved, guard, parameters


def _restart_after_drift(
    saved: OptimizerState, guard: _GuardState
) -> tuple[OptimizerState, _GuardState]:
    if progress.is_diverging(saved.progress):
        return saved, guard  # The average may be damaged, and diverging jobs look like a trend.
    return optimizer.restart_after_drift(saved), _GuardState.create(saved.model.average)
