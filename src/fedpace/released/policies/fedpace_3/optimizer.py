"""The preconditioned, delay-corrected step and the average of its results.

`fedpace-2` uses every function here, so a change of a result breaks its replay.
"""

import math
from dataclasses import dataclass, replace
from itertools import count, takewhile
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, compute_norm, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.averaging import blend_values
from fedpace.policy.history import select_snapshots, store_snapshot
from fedpace.policy.interface import PolicyState, StepContext
from fedpace.policy.parts import load_part, store_part
from fedpace.released.policies.fedpace_3 import (
    constraints,
    curvature,
    progress,
    rate,
    signals,
    weighting,
)
from fedpace.released.policies.fedpace_3.layout import Layout, initialize_blocks

# Older base models count as the oldest snapshot. Their updates have almost no weight.
_MAX_SNAPSHOT_AGE = 1024
# The curvature's gain is fitted over this many versions, plus a share of the schedule's age.
_MIN_REGRESSION_WINDOW, _REGRESSION_AGE_SHARE = 20, 0.2


class ModelState(NamedTuple):
    start: Vector  # The model at the start, or at the last drift.
    average: Vector
    is_updated: NDArray[np.bool_]  # Whether any update has changed each value.


@dataclass(frozen=True)
class OptimizerState:
    model: ModelState
    weighting: weighting.WeightingState
    signals: signals.SignalState
    rate: rate.RateState
    progress: progress.ProgressState
    blocks: tuple[curvature.BlockState, ...]

    @classmethod
    def load(cls, state: PolicyState) -> "OptimizerState":
        names = takewhile(state.__contains__, (f"block{index}" for index in count()))
        blocks = tuple(load_part(state, name, curvature.BlockState) for name in names)
        parts = {name: load_part(state, name, cls.__annotations__[name]) for name in _PART_NAMES}
        return cls(**parts, blocks=blocks)

    def store(self) -> PolicyState:
        state: PolicyState = {}
        for name in _PART_NAMES:
            state |= store_part(name, getattr(self, name))
        for index, block in enumerate(self.blocks):
            state |= store_part(f"block{index}", block)
        return state


_PART_NAMES = tuple(name for name in OptimizerState.__annotations__ if name != "blocks")


class WeightedUpdates(NamedTuple):
    """One version's updates, in the rows of `signals`."""

    factors: weighting.Weighting
    weights: Float64Array
    sums: Vector
    offsets: Vector  # The sums of (base model - current model), for the rows MEAN and STALE.


def initialize_optimizer(
    parameters: Vector, layout: Layout, *, is_untrained: bool
) -> OptimizerState:
    return OptimizerState(
        ModelState(parameters, parameters, np.zeros(len(parameters), np.bool_)),
        weighting.initialize_weighting(),
        signals.initialize_signals(parameters),
        rate.RateState(),
        progress.initialize_progress()._replace(has_improved=float(is_untrained)),
        initialize_blocks(layout),
    )


def resume_optimizer(saved: OptimizerState, parameters: Vector) -> OptimizerState:
    """Keep the curvature and the age. Sizes and losses may be those of a fault."""
    return replace(
        restore_model(saved, parameters),
        weighting=saved.weighting._replace(norms=np.empty(0)),
        rate=saved.rate._replace(weight_size=0.0, update_size=0.0, update_size_count=0.0),
        progress=progress.initialize_progress(),
    )


def restore_model(saved: OptimizerState, parameters: Vector) -> OptimizerState:
    model = saved.model._replace(average=parameters)
    return replace(saved, model=model, signals=signals.initialize_signals(parameters))


def restart_after_drift(saved: OptimizerState) -> OptimizerState:
    """The rate rises again, and the current model is protected as a starting model is."""
    return replace(
        saved,
        model=saved.model._replace(start=saved.model.average),
        rate=rate.restart_rate(saved.rate),
        progress=progress.initialize_progress(),
    )


def advance_snapshots(state: PolicyState, context: StepContext) -> PolicyState:
    max_age = min(_MAX_SNAPSHOT_AGE, context.max_staleness)
    return store_snapshot(select_snapshots(state), context, max_age)


def compute_step(
    saved: OptimizerState,
    context: StepContext,
    updates: WeightedUpdates,
    layout: Layout,
    *,
    weight_size: float,
    learning_rate: float,
    limits_fit: bool = True,
) -> tuple[OptimizerState, Vector, bool]:
    """Return the next state, the step, and whether the data has drifted."""
    factors, weights, sums, offsets = updates
    root_count = math.sqrt(layout.value_count)
    update_size = compute_norm(sums[signals.SAMPLES]) / root_count
    rate_state = rate.advance_rate(saved.rate, weight_size=weight_size, update_size=update_size)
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
    blocks, block_states, steps = layout.blocks, [], {}
    for index, (block, block_state) in enumerate(zip(blocks, saved.blocks, strict=True)):
        block_state, block_step = curvature.advance_block(
            block_state,
            rows[:, block],
            typical_norm=factors.typical_norm,
            regression_window=_MIN_REGRESSION_WINDOW + _REGRESSION_AGE_SHARE * rate_state.age,
            phase=index,
            limits_fit=limits_fit,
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
        learning_rate,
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
    return saved, step, has_drifted


def move_model(
    saved: OptimizerState, context: StepContext, updates: WeightedUpdates, step: Vector
) -> tuple[OptimizerState, Vector, float]:
    """Return the state and the training weights after `step`, and the average's share of them."""
    model, current, mean_update = saved.model, context.parameters, updates.sums[signals.MEAN]
    # The direction is normalized, so a version of few or very old updates needs this.
    mass = min(1.0, sum_values(updates.weights[signals.MEAN]))
    share = mass / rate.compute_averaging_window(saved.rate, updates.factors.state.mean_staleness)
    is_updated = model.is_updated | (mean_update != 0)
    step = constraints.tie_steps(context.shapes, current, mean_update, mass * step)
    parameters = constraints.apply_step_where_updated(current, step, is_updated)
    average_step = np.float32(share) * (parameters - model.average)
    average = constraints.apply_step_where_updated(model.average, average_step, is_updated)
    offset = saved.signals.momentum_offset - (parameters - current)
    saved = replace(
        saved,
        model=model._replace(average=average, is_updated=is_updated),
        signals=saved.signals._replace(momentum_offset=offset),
    )
    return saved, parameters, share
