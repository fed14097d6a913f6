"""Maps a version's weighted sums to the next training and inference weights.

    target = recent mean base model + movement
    training weights = target + 0.7 * the target's change during one lag
    inference weights = the mean target over 8% of the age

The movement starts from the base models, not from the current model, so steps do not add up while
their feedback is pending.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.schema import Vector
from fedpace.policy.blocks import Block
from fedpace.policy.interface import StepContext, UpdateBatch
from fedpace.policy.two_loop.layout import tie_tensors
from fedpace.policy.two_loop.loops import StoredLoops, advance_loops, start_loops, store_loops
from fedpace.policy.two_loop.movement import compute_movement
from fedpace.policy.two_loop.plan import FULL, RECENT, SAMPLES, Plan
from fedpace.policy.two_loop.preconditioner import Preconditioner, advance_preconditioner
from fedpace.policy.two_loop.stability import limit_values
from fedpace.policy.two_loop.storage import HalfVector
from fedpace.policy.two_loop.threads import map_parts
from fedpace.policy.two_loop.trajectory import Trajectory, extend_trajectory, sum_base_offsets

_MOMENTUM, _MOMENTUM_AGE_SHARE = 0.7, 0.04
_AVERAGING_AGE_SHARE = 0.08


class ModelState(NamedTuple):
    average: Vector
    updated_bits: NDArray[np.uint8]
    lagged_target: HalfVector  # Its offset from the current model.
    loops: StoredLoops
    trajectory: Trajectory
    preconditioner: Preconditioner
    lagged_seconds: float = 0.0  # The mean age of `lagged_target`.

    def get_updated_mask(self) -> NDArray[np.bool_]:
        """Return whether each value has had an update since the start or the last rollback."""
        return np.unpackbits(self.updated_bits, count=len(self.average)).view(np.bool_)


def start_model(
    parameters: Vector, now_seconds: float, preconditioner: Preconditioner
) -> ModelState:
    loops, bits = start_loops(len(parameters)), np.packbits(np.zeros(len(parameters), np.bool_))
    trajectory = Trajectory(np.array([now_seconds]))
    return ModelState(parameters, bits, loops.vectors[0], loops, trajectory, preconditioner)


def advance_model(
    state: ModelState,
    context: StepContext,
    batch: UpdateBatch,
    plan: Plan,
    sums: Vector,
    learning_rate: float,
    movement_multiplier: float,
) -> tuple[ModelState, Vector, float]:
    """Return the state, the next training weights, and the target's share of the average."""
    current, timing, header = context.parameters, plan.timing, plan.state
    offsets = sum_base_offsets(
        state.trajectory, timing.base_times, plan.base_weights, context.shapes
    )
    loops = advance_loops(state.loops, plan, batch.norm, sums, offsets)
    preconditioner, views = advance_preconditioner(
        state.preconditioner, context, plan, sums, offsets
    )
    is_updated = state.get_updated_mask() | (sums[FULL] != 0) | (sums[RECENT] != 0)
    lead = current - state.average
    target = compute_movement(
        preconditioner,
        views,
        header,
        loops,
        state.average,
        lead,
        learning_rate,
        context.format_version,
    )
    sizes = loops.compute_update_sizes(header, sums[SAMPLES])

    def limit_block(block: Block) -> None:
        target[block] = limit_values(target[block], loops.recent_update[block], sizes[block])

    map_parts(limit_block, (view.indexes for view in views), len(target))
    target *= np.float32(movement_multiplier)
    target += loops.recent_base
    target *= is_updated
    tie_tensors(context.shapes, current, sums[FULL], target)

    lag, age = header.recent.lag_seconds, header.age_seconds
    lagged = state.lagged_target.to_vector()
    lagged_seconds, travel = state.lagged_seconds + timing.elapsed, target - lagged
    momentum = np.float32(_MOMENTUM * (1 - lag / age) * min(1.0, lag / lagged_seconds)) * travel
    lagged_share = min(timing.elapsed, lag) / (2 * lag + _MOMENTUM_AGE_SHARE * age)
    lagged += np.float32(lagged_share) * travel
    parameters = np.where(is_updated, current + (target + momentum), current)
    share = min(1.0, timing.elapsed / (_AVERAGING_AGE_SHARE * age))
    average = state.average + np.float32(share) * (lead + target)

    change, max_age_seconds = parameters - current, 2 * max(lag, header.full.lag_seconds)
    state = ModelState(
        np.where(is_updated, average, current),
        np.packbits(is_updated),
        HalfVector.from_vector(lagged - change),
        store_loops(loops, change),
        extend_trajectory(state.trajectory, change, context.shapes, timing.now, max_age_seconds),
        preconditioner,
        (1 - lagged_share) * lagged_seconds,
    )
    return state, parameters, share
