"""The default policy: a preconditioned, delay-corrected step, and an average that is served."""

import math
from dataclasses import dataclass, replace
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, compute_norm, sum_values
from fedpace.model.schema import Vector
from fedpace.policy import scheduling
from fedpace.policy.averaging import blend_values
from fedpace.policy.blocks import create_blocks
from fedpace.policy.default import (
    constraints,
    curvature,
    pacing,
    progress,
    rate,
    reversal,
    signals,
    weighting,
)
from fedpace.policy.default.eigenbasis import select_basis_sizes
from fedpace.policy.default.parts import load_part, store_part
from fedpace.policy.history import select_snapshots, store_snapshot, sum_base_offsets
from fedpace.policy.interface import Pace, PolicyState, StepContext, StepResult, UpdateBatch

# Older base models count as the oldest snapshot. Their updates have almost no weight.
_MAX_SNAPSHOT_AGE = 1024
# The curvature's gain is fitted over this many versions, plus a share of the schedule's age.
_MIN_REGRESSION_WINDOW, _REGRESSION_AGE_SHARE = 20, 0.2


class ModelState(NamedTuple):
    start: Vector  # The model at the start, or at the last drift.
    fallback: Vector  # Served while the model is held: `start`, or the last rollback's.
    average: Vector
    is_updated: NDArray[np.bool_]  # Whether any update has changed each value.


@dataclass(frozen=True)
class _State:
    model: ModelState
    weighting: weighting.WeightingState
    signals: signals.SignalState
    rate: rate.RateState
    progress: progress.ProgressState
    reversal: reversal.ReversalState
    pacing: pacing.PacingState
    schedule: scheduling.ScheduleState
    blocks: tuple[curvature.BlockState, ...]

    @classmethod
    def load(cls, state: PolicyState, context: StepContext) -> "_State":
        block_count = len(create_blocks(context.shapes))
        blocks = (load_part(state, f"block{i}", curvature.BlockState) for i in range(block_count))
        parts = {name: load_part(state, name, cls.__annotations__[name]) for name in _PART_NAMES}
        return cls(**parts, blocks=tuple(blocks))

    def store(self) -> PolicyState:
        state: PolicyState = {}
        for name in _PART_NAMES:
            state |= store_part(name, getattr(self, name))
        for index, block in enumerate(self.blocks):
            state |= store_part(f"block{index}", block)
        return state


_PART_NAMES = tuple(name for name in _State.__annotations__ if name != "blocks")


class DefaultPolicy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # The first steps, relative to the weights.
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.1
    # The pace keeps a job of this length within the staleness bound before any has been seen.
    admitted_delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 5400.0
    # Check-in admits only as many devices as help, and at most `target_update_count` per version.
    update_budget: bool = True
    target_update_count: Annotated[int, msgspec.Meta(ge=1)] = 512
    # Without validation, the starting model stays served while local training diverges on it.
    divergence_guard: bool = True
    # Off, since it damages a trained model. For an untrained one whose devices do not validate,
    # it gives the full rate from the first version; see journal/policy-rate-protection.md.
    untrained_start: bool = False

    def initialize_state(self, context: StepContext) -> PolicyState:
        parameters = context.parameters
        sizes = select_basis_sizes(context.shapes)
        shapes = (block.shape for block in create_blocks(context.shapes))
        is_untrained = self.untrained_start and context.version == 0
        return _State(
            ModelState(parameters, parameters, parameters, np.zeros(len(parameters), np.bool_)),
            weighting.initialize_weighting(),
            signals.initialize_signals(parameters),
            rate.RateState(),
            progress.initialize_progress()._replace(has_improved=float(is_untrained)),
            reversal.initialize_reversal(parameters),
            pacing.initialize_pacing(),
            scheduling.ScheduleState(),
            tuple(map(curvature.initialize_block, shapes, sizes)),
        ).store()

    def resume_state(self, state: PolicyState, context: StepContext) -> PolicyState:
        """Keep the curvature, the age and the pace. Sizes and losses may be those of a fault."""
        saved = _State.load(state, context)
        saved = replace(saved, model=saved.model._replace(fallback=context.parameters))
        return replace(
            _restore_model(saved, context.parameters),
            weighting=saved.weighting._replace(norms=np.empty(0)),
            rate=saved.rate._replace(weight_size=0.0, update_size=0.0, update_size_count=0.0),
            progress=progress.initialize_progress(),
            reversal=reversal.initialize_reversal(context.parameters),
            schedule=saved.schedule._replace(age_seconds=0.0),
        ).store()

    def get_initial_pace(self) -> Pace:
        return self._add_schedule(pacing.INITIAL_PACE, scheduling.INITIAL_SCHEDULE)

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
        saved = _State.load(state, context)
        factors = _compute_weighting(state, context, batch)
        saved = replace(saved, progress=progress.advance_progress(saved.progress, context, batch))
        parameters, share = context.parameters, 0.0
        if sums.any():
            offsets = sum_base_offsets(state, context, batch.staleness, weights[:2])
            saved, step = self._compute_step(saved, context, batch, factors, weights, sums, offsets)
            # The direction is normalized, so a version of few or very old updates needs this.
            mass = min(1.0, sum_values(weights[signals.MEAN]))
            share = mass / rate.compute_averaging_window(saved.rate, factors.state.mean_staleness)
            saved, parameters = _move_model(saved, context, sums[signals.MEAN], mass * step, share)
        saved, parameters = _check_losses(saved, batch, parameters)
        is_held = self.divergence_guard and not context.is_validated
        is_held = is_held and progress.is_diverging(saved.progress)

        pacing_state, pace = pacing.advance_pacing(
            saved.pacing, context, batch, self.admitted_delay_seconds
        )
        schedule_state, schedule = scheduling.advance_schedule(
            saved.schedule,
            context,
            batch,
            scheduling.Signals(weights[signals.MEAN], sums[signals.MEAN]),
        )
        pace = msgspec.structs.replace(self._add_schedule(pace, schedule), is_model_held=is_held)
        saved = replace(
            saved, weighting=factors.state, pacing=pacing_state, schedule=schedule_state
        )
        max_age = min(_MAX_SNAPSHOT_AGE, context.max_staleness)
        state = store_snapshot(saved.store() | select_snapshots(state), context, max_age)
        if is_held:
            return StepResult(state, parameters, pace, saved.model.fallback, 0.0)
        return StepResult(state, parameters, pace, saved.model.average, share)

    def _compute_step(
        self,
        saved: _State,
        context: StepContext,
        batch: UpdateBatch,
        factors: weighting.Weighting,
        weights: Float64Array,
        sums: Vector,
        offsets: Vector,
    ) -> tuple[_State, Vector]:
        root_count = math.sqrt(len(context.parameters))
        rate_state = rate.advance_rate(
            saved.rate,
            weight_size=compute_norm(saved.model.average) / root_count,
            update_size=compute_norm(sums[signals.SAMPLES]) / root_count,
        )
        signal_state, vectors = signals.advance_signals(
            saved.signals,
            context,
            sums,
            offsets,
            start=saved.model.start,
            typical_norm=factors.typical_norm,
        )
        samples = signals.center_samples(weights, sums, vectors.trend)
        rows = np.vstack([*vectors, samples]) / np.float32(factors.typical_norm)
        blocks, block_states, steps = create_blocks(context.shapes), [], {}
        for index, (block, block_state) in enumerate(zip(blocks, saved.blocks, strict=True)):
            block_state, block_step = curvature.advance_block(
                block_state,
                rows[:, block],
                typical_norm=factors.typical_norm,
                regression_window=_MIN_REGRESSION_WINDOW + _REGRESSION_AGE_SHARE * rate_state.age,
                phase=index,
            )
            block_states.append(block_state)
            if block_step:
                steps[index] = block_step

        total_curvature = sum_values([item.total_curvature for item in steps.values()])
        weighted_distance = sum_values([item.weighted_distance for item in steps.values()])
        distance = math.sqrt(weighted_distance / (total_curvature or 1.0))
        is_safe = context.is_validated or saved.progress.has_improved
        step_size = rate.compute_step_size(
            rate_state,
            self.learning_rate,
            distance=None if is_safe else distance,
            base_distance=compute_norm(vectors.base_offset) / root_count,
            width_share=max(curvature.compute_width_share(block.shape) for block in blocks),
        )
        step = np.zeros_like(context.parameters)
        for index, item in steps.items():
            step[blocks[index]] = (
                rate.limit_step_size(rate_state, step_size, item.newton_share) * item.direction
            )
        plain_share = rate.compute_plain_share(factors.state.device_count)
        step = blend_values(
            step, rate.compute_plain_rate(rate_state, distance) * sums[signals.MEAN], plain_share
        )
        value_count = max(1, int(np.count_nonzero(saved.model.is_updated)))
        trend_power = sum_values([item.trend_power for item in steps.values()])
        rate_state, has_drifted = rate.detect_drift(rate_state, trend_power, value_count)
        saved = replace(saved, rate=rate_state, signals=signal_state, blocks=tuple(block_states))
        return _restart_after_drift(saved) if has_drifted else saved, step

    def _add_schedule(self, pace: Pace, schedule: scheduling.Schedule) -> Pace:
        job_rate = schedule.job_rate_per_second if self.update_budget else 0.0
        if pace.minimum_interval_seconds:
            job_rate = min(job_rate, self.target_update_count / pace.minimum_interval_seconds)
        schedule = schedule._replace(job_rate_per_second=job_rate)
        return msgspec.structs.replace(pace, **schedule._asdict())


def _compute_weighting(
    state: PolicyState, context: StepContext, batch: UpdateBatch
) -> weighting.Weighting:
    saved = load_part(state, "weighting", weighting.WeightingState)
    age = load_part(state, "rate", rate.RateState).age
    return weighting.compute_weighting(saved, context, batch, age)


def _check_losses(saved: _State, batch: UpdateBatch, parameters: Vector) -> tuple[_State, Vector]:
    """Return the state and the training weights, after a reversal if the losses demand one."""
    is_current = weighting.compute_discount(batch, saved.rate.age) > 0.5
    state, verdict = reversal.advance_reversal(
        saved.reversal, batch.training_loss[is_current], saved.model.average
    )
    saved = replace(saved, reversal=state)
    if verdict is reversal.Verdict.SETTLE:
        saved = _restore_model(saved, saved.model.average)
        return replace(saved, rate=rate.halve_rate(saved.rate)), saved.model.average
    if verdict is reversal.Verdict.REVERSE:
        return _restore_model(saved, state.best_average), state.best_average
    return _restart_after_drift(saved) if verdict is reversal.Verdict.DRIFT else saved, parameters


def _restore_model(saved: _State, parameters: Vector) -> _State:
    model = saved.model._replace(average=parameters)
    return replace(saved, model=model, signals=signals.initialize_signals(parameters))


def _restart_after_drift(saved: _State) -> _State:
    """The rate rises again, and the current model is protected as a starting model is."""
    if progress.is_diverging(saved.progress):
        return saved  # The average may be damaged, and diverging jobs also look like a trend.
    average = saved.model.average
    return replace(
        saved,
        model=saved.model._replace(start=average, fallback=average),
        rate=rate.restart_rate(saved.rate),
        progress=progress.initialize_progress(),
        reversal=reversal.initialize_reversal(average),
    )


def _move_model(
    saved: _State, context: StepContext, mean_update: Vector, step: Vector, average_share: float
) -> tuple[_State, Vector]:
    """Return the state and the training weights after `step`."""
    model, current = saved.model, context.parameters
    is_updated = model.is_updated | (mean_update != 0)
    step = constraints.tie_steps(context.shapes, current, mean_update, step)
    parameters = constraints.apply_step_where_updated(current, step, is_updated)
    average_step = np.float32(average_share) * (parameters - model.average)
    average = constraints.apply_step_where_updated(model.average, average_step, is_updated)
    offset = saved.signals.momentum_offset - (parameters - current)
    return replace(
        saved,
        model=model._replace(average=average, is_updated=is_updated),
        signals=saved.signals._replace(momentum_offset=offset),
    ), parameters
