"""What the policy has learned about the model: its blocks, their covariances and the curvature."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.blocks import Block
from fedpace.policy.interface import StepContext
from fedpace.policy.two_loop import covariance, curvature, kurtosis, layout, step
from fedpace.policy.two_loop.plan import FULL, RECENT_CONTRAST, SAMPLES, SINGLE, SLOW_CONTRAST, Plan
from fedpace.policy.two_loop.threads import map_parts

# The covariance averages over the first number of versions plus a share of all, up to the last.
_MIN_WINDOW, _WINDOW_SHARE, _MAX_WINDOW = 8, 0.05, 200
_MAX_REFINEMENT_PERIOD, _MAX_REFINED_COUNT, _MAX_MEASURED_COUNT = 16, 6, 16
_FIT_AGE_SHARE = 0.2


class Preconditioner(NamedTuple):
    is_trained: tuple[bool, ...]  # For each tensor.
    factors: tuple[covariance.Factors, ...] = ()  # For each block of the trained tensors.
    is_small: tuple[bool, ...] = ()  # Whether each block started so small that it must grow.
    initial_scales: tuple[float, ...] = ()  # Of each block.
    version_count: int = 0
    update_kurtosis: float = kurtosis.GAUSSIAN_KURTOSIS
    fits: tuple[curvature.GainFit, ...] = (curvature.GainFit(),) * 2  # Recent, then slow.


class BlockView(NamedTuple):
    indexes: Block
    factors: covariance.Factors
    spectrum: step.Spectrum
    is_small: bool
    initial_scale: float

    def rotate_vector(self, vector: Vector) -> Float64Array:
        return covariance.rotate_values(self.factors, vector[self.indexes])


def rotate_blocks(views: Sequence[BlockView], vector: Vector) -> list[Float64Array]:
    return map_parts(lambda view: view.rotate_vector(vector), views, len(vector))


def advance_preconditioner(
    state: Preconditioner, context: StepContext, plan: Plan, sums: Vector, offsets: Vector
) -> tuple[Preconditioner, list[BlockView]]:
    """`offsets` are the sums of (base model - current model) for `plan.base_weights`."""
    if not all(state.is_trained):
        mean_update = sums[FULL] / np.float32(
            max(plan.full_scale * sum_values(plan.full_shares), 1e-20)
        )
        state = _add_trained_tensors(state, context, mean_update)
    blocks = layout.create_trained_blocks(context.shapes, state.is_trained)
    count = state.version_count
    share = 1 / min(count + 1, _MIN_WINDOW + _WINDOW_SHARE * count, _MAX_WINDOW)
    # The bases are refined often while they are young, but only a few in each version.
    period = min(1 + count // _MIN_WINDOW, _MAX_REFINEMENT_PERIOD)
    # The blocks of a large model take turns, after the first version.
    stride = max(1, math.ceil(len(blocks) / _MAX_MEASURED_COUNT)) if count else 1
    period = stride * math.ceil(max(period, len(blocks) / _MAX_REFINED_COUNT) / stride)

    def advance_block(index: int) -> BlockView:
        block, factors = blocks[index], state.factors[index]
        if (count + index) % stride == 0:
            samples, is_due = sums[SAMPLES:].take(block, 1), (count + index) % period == 0
            factors = covariance.advance_factors(factors, samples, share, is_due)
        spectrum = step.compute_spectrum(covariance.compute_variances(factors), count)
        is_small, initial_scale = state.is_small[index], state.initial_scales[index]
        return BlockView(block, factors, spectrum, is_small, initial_scale)

    views = map_parts(advance_block, range(len(blocks)), len(context.parameters))
    state = state._replace(
        factors=tuple(view.factors for view in views),
        version_count=count + 1,
        update_kurtosis=kurtosis.advance_kurtosis(state.update_kurtosis, count, sums[SINGLE]),
        fits=tuple(
            _advance_fit(fit, views[count % stride :: stride], plan, sums[row], offsets[row])
            for fit, row in zip(state.fits, (RECENT_CONTRAST, SLOW_CONTRAST), strict=True)
        ),
    )
    return state, views


def _add_trained_tensors(
    state: Preconditioner, context: StepContext, mean_update: Vector
) -> Preconditioner:
    """A newly trained tensor changes the blocks, so the preconditioner then starts again."""
    shapes, parameters = context.shapes, context.parameters
    is_trained = layout.find_trained_tensors(shapes, state.is_trained, parameters, mean_update)
    if is_trained == state.is_trained:
        return state
    blocks = layout.create_trained_blocks(shapes, is_trained)
    return Preconditioner(
        is_trained,
        covariance.create_factors([block.shape for block in blocks]),
        tuple(step.is_block_small(parameters[block]) for block in blocks),
        tuple(step.compute_scale(step.remove_offsets(parameters[block])) for block in blocks),
    )


def _advance_fit(
    fit: curvature.GainFit,
    views: Sequence[BlockView],
    plan: Plan,
    update_change: Vector,
    base_change: Vector,
) -> curvature.GainFit:
    energy = agreement = mean_curvature = 0.0
    for view, rotated in zip(views, rotate_blocks(views, base_change), strict=True):
        curvatures = view.spectrum.curvatures
        energy += compute_dot(curvatures, np.square(rotated))
        agreement -= compute_dot(update_change[view.indexes], base_change[view.indexes])
        mean_curvature = max(mean_curvature, sum_values(curvatures) / curvatures.size)
    header = plan.state
    window_seconds = _FIT_AGE_SHARE * header.age_seconds + header.recent.lag_seconds
    # This is the energy of a base model that has moved by one update.
    min_energy = header.usual.median_norm * header.usual.median_norm * mean_curvature
    share = min(1.0, plan.timing.elapsed / window_seconds)
    return curvature.advance_fit(fit, energy, agreement, share, min_energy)
