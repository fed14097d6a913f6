"""Maps a version's weighted sums to the next model.

    update = recent mean update + transported correction
    target = recent mean base model + update + preconditioned step
    model = target + momentum

The step starts from the base models, not from the current model, so steps do not add up while
their feedback is pending. The correction is the full window's mean update minus the recent one's.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import compute_dot, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.blocks import Block
from fedpace.policy.interface import StepContext, UpdateBatch
from fedpace.policy.two_loop import covariance, curvature, growth, layout, step
from fedpace.policy.two_loop.plan import (
    FULL,
    RECENT,
    RECENT_CONTRAST,
    SAMPLES,
    SINGLE,
    SLOW_CONTRAST,
    Plan,
)
from fedpace.policy.two_loop.storage import HalfVector
from fedpace.policy.two_loop.trajectory import Trajectory, extend_trajectory, sum_base_offsets
from fedpace.policy.two_loop.weighting import compute_quantile

# The radius of the step is the first multiple of learning_rate * (lag / age)^(3/4), and that of
# the correction the second multiple of learning_rate * (slow lag / age)^(1/2).
_RADIUS, _CORRECTION_RADIUS = 9.0, 90.0
_TRANSPORT_RATIO = 2.5  # Of the fitted curvature, which the coarse base models bias downward.
_MOMENTUM, _MOMENTUM_AGE_SHARE = 0.7, 0.04
_AVERAGING_AGE_SHARE, _FIT_AGE_SHARE = 0.08, 0.2
# Fewer devices than this get only the plain step, and twice as many get the whole radius.
_MIN_DEVICE_COUNT = 8
_PD = 2.0
_MAX_WARM_UP_COUNT = 200
# A block whose updates are under this share of the largest block's gets a smaller radius.
_MIN_UPDATE_SHARE = 0.01
_MAX_REFINEMENT_PERIOD, _MAX_REFINED_COUNT = 16, 8


class Loops(NamedTuple):
    """Each model is stored as its offset from the current one."""

    recent_update: HalfVector
    recent_base: HalfVector
    correction: HalfVector
    slow_base: HalfVector
    lagged_target: HalfVector
    correction_variance: float = 0.0  # The squared norm that noise alone gives the correction.


class Preconditioner(NamedTuple):
    is_trained: tuple[bool, ...]  # For each tensor.
    factors: tuple[covariance.Factors, ...] = ()  # For each block of the trained tensors.
    # Whether each block started far below a usual initialization, so that it must grow.
    is_small: tuple[bool, ...] = ()
    version_count: int = 0
    kurtosis: float = growth.GAUSSIAN_KURTOSIS
    fits: tuple[curvature.GainFit, ...] = (curvature.GainFit(),) * 2  # Recent, then slow.


class ModelState(NamedTuple):
    average: Vector
    updated_bits: NDArray[np.uint8]  # Whether each value has had an update.
    loops: Loops
    trajectory: Trajectory
    preconditioner: Preconditioner


class _Means(NamedTuple):
    recent_update: Vector
    recent_base: Vector
    correction: Vector
    slow_base: Vector
    correction_variance: float


def start_model(
    parameters: Vector, now_seconds: float, preconditioner: Preconditioner
) -> ModelState:
    zero = HalfVector.from_vector(np.zeros_like(parameters))
    loops, bits = Loops(zero, zero, zero, zero, zero), np.packbits(np.zeros(len(parameters), bool))
    return ModelState(parameters, bits, loops, Trajectory(np.array([now_seconds])), preconditioner)


def advance_model(
    state: ModelState,
    context: StepContext,
    batch: UpdateBatch,
    plan: Plan,
    sums: Vector,
    learning_rate: float,
) -> tuple[ModelState, Vector, float]:
    """Return the state, the next training weights, and the target's share of the average."""
    current, timing = context.parameters, plan.timing
    offsets = sum_base_offsets(state.trajectory, timing.base_times, plan.base_weights, len(current))
    means = _advance_means(state.loops, batch, plan, sums, offsets)
    preconditioner = _advance_preconditioner(state.preconditioner, context, plan, sums, offsets)
    blocks = layout.create_trained_blocks(context.shapes, preconditioner.is_trained)
    spectra = [
        step.compute_spectrum(covariance.compute_variances(x)) for x in preconditioner.factors
    ]
    preconditioner = _advance_fits(preconditioner, blocks, spectra, plan, sums, offsets)
    movement = _compute_movement(
        preconditioner, blocks, spectra, plan, means, state.average, learning_rate
    )
    layout.tie_tensors(context.shapes, current, sums[FULL], movement)

    is_updated = np.unpackbits(state.updated_bits, count=len(current)).view(bool)
    is_updated |= (sums[FULL] != 0) | (sums[RECENT] != 0)
    target = (means.recent_base + movement) * is_updated
    lag, age = plan.state.recent.lag_seconds, plan.state.age_seconds
    # The lagged target trails by `period`, so the momentum is a share of the movement in one lag.
    period, lagged = 2 * lag + _MOMENTUM_AGE_SHARE * age, state.loops.lagged_target.to_vector()
    velocity = (target - lagged) / np.float32(period)
    change = target + np.float32(_MOMENTUM * lag * (1 - lag / age)) * velocity
    lagged += np.float32(min(timing.elapsed, lag)) * velocity
    parameters = np.where(is_updated, current + change, current)
    change = parameters - current
    share = min(1.0, timing.elapsed / (_AVERAGING_AGE_SHARE * age))
    average = state.average + np.float32(share) * (current - state.average + target)

    vectors = (
        means.recent_update,
        means.recent_base - change,
        means.correction,
        means.slow_base - change,
        lagged - change,
    )
    loops = Loops._make([*map(HalfVector.from_vector, vectors), means.correction_variance])
    max_age_seconds = 2 * max(lag, plan.state.full.lag_seconds)
    trajectory = extend_trajectory(state.trajectory, change, timing.now, max_age_seconds)
    average = np.where(is_updated, average, current)
    return (
        ModelState(average, np.packbits(is_updated), loops, trajectory, preconditioner),
        parameters,
        share,
    )


def _advance_means(
    loops: Loops, batch: UpdateBatch, plan: Plan, sums: Vector, offsets: Vector
) -> _Means:
    def advance_mean(mean: HalfVector, share: float, total: Vector) -> Vector:
        return np.float32(1 - share) * mean.to_vector() + total

    recent_shares = plan.base_weights[RECENT]
    recent_share, full_share = sum_values(recent_shares), sum_values(plan.full_shares)
    recent_update = advance_mean(loops.recent_update, recent_share, sums[RECENT])
    innovation = sums[FULL] - np.float32(full_share) * recent_update
    errors = (
        (plan.full_shares - recent_shares * (full_share / recent_share)) * plan.scaling * batch.norm
    )
    retention = (1 - full_share) * (1 - full_share)
    return _Means(
        recent_update,
        advance_mean(loops.recent_base, recent_share, offsets[RECENT]),
        advance_mean(loops.correction, full_share, innovation),
        advance_mean(loops.slow_base, sum_values(plan.base_weights[FULL]), offsets[FULL]),
        retention * loops.correction_variance + compute_dot(errors, errors),
    )


def _advance_preconditioner(
    state: Preconditioner, context: StepContext, plan: Plan, sums: Vector, offsets: Vector
) -> Preconditioner:
    if not all(state.is_trained):
        base = context.parameters + offsets[RECENT] / np.float32(
            max(sum_values(plan.base_weights[RECENT]), 1e-30)
        )
        flags = layout.find_trained_tensors(
            context.shapes,
            state.is_trained,
            base,
            sums[RECENT] / np.float32(max(sum_values(plan.base_weights[RECENT]), 1e-30)),
        )
        if flags != state.is_trained:
            blocks = layout.create_trained_blocks(context.shapes, flags)
            state = Preconditioner(
                flags,
                covariance.create_factors([block.shape for block in blocks]),
                tuple(step.is_block_small(context.parameters[block]) for block in blocks),
            )
    blocks, count = (
        layout.create_trained_blocks(context.shapes, state.is_trained),
        state.version_count,
    )
    share = 1 / min(count + 1, 8 + count / 20, 200)
    # The bases are refined often while they are young, but only a few in each version.
    period = max(min(1 + count // 8, _MAX_REFINEMENT_PERIOD), len(blocks) // _MAX_REFINED_COUNT)
    factors = tuple(
        covariance.advance_factors(
            item, sums[SAMPLES:, block], share, (count + index) % period == 0
        )
        for index, (item, block) in enumerate(zip(state.factors, blocks, strict=True))
    )
    kurtosis = growth.advance_kurtosis(state.kurtosis, count, sums[SINGLE])
    return state._replace(factors=factors, version_count=count + 1, kurtosis=kurtosis)


def _advance_fits(
    state: Preconditioner,
    blocks: tuple[Block, ...],
    spectra: list[step.Spectrum],
    plan: Plan,
    sums: Vector,
    offsets: Vector,
) -> Preconditioner:
    norms = plan.state.usual.norms
    norm = compute_quantile(norms, 0.5) if len(norms) else 0.0
    window_seconds = _FIT_AGE_SHARE * plan.state.age_seconds + plan.state.recent.lag_seconds
    share, fits = min(1.0, plan.timing.elapsed / window_seconds), []
    # This is the energy of a base model that has moved by one update.
    min_energy = (
        norm
        * norm
        * max((sum_values(x.curvatures) / x.curvatures.size for x in spectra), default=0.0)
    )
    for fit, row in zip(state.fits, (RECENT_CONTRAST, SLOW_CONTRAST), strict=True):
        energy = agreement = 0.0
        for block, factors, spectrum in zip(blocks, state.factors, spectra, strict=True):
            offset = offsets[row][block]
            squares = np.square(covariance.rotate_values(factors, offset))
            energy += compute_dot(spectrum.curvatures, squares)
            agreement -= compute_dot(sums[row][block], offset)
        fits.append(curvature.advance_fit(fit, energy, agreement, share, min_energy))
    return state._replace(fits=tuple(fits))


def _compute_movement(
    state: Preconditioner,
    blocks: tuple[Block, ...],
    spectra: list[step.Spectrum],
    plan: Plan,
    means: _Means,
    average: Vector,
    learning_rate: float,
) -> Vector:
    """Return the target minus the recent mean base model."""
    movement, header = means.recent_update.copy(), plan.state
    if not blocks:
        return movement
    max_curvature = max(float(item.curvatures.max()) for item in spectra)
    recent_gain, slow_gain = (curvature.compute_gain(fit, max_curvature) for fit in state.fits)
    corrections = [
        covariance.rotate_values(factors, means.correction[block])
        for block, factors in zip(blocks, state.factors, strict=True)
    ]
    lag, slow_lag, age = header.recent.lag_seconds, header.full.lag_seconds, header.age_seconds
    slow_gain *= _TRANSPORT_RATIO * header.full.slow_mass / header.full.mass
    slow_gain *= max(0.0, 1 - lag / slow_lag)
    slow_gain *= step.compute_signal_share(corrections, spectra, means.correction_variance)
    radius = _RADIUS * learning_rate * math.sqrt(lag / age * math.sqrt(lag / age))
    radius *= min(max(header.delays.device_count / _MIN_DEVICE_COUNT - 1, 0.0), 1.0)
    warm_up_count = min(2 * header.delays.device_count, _MAX_WARM_UP_COUNT)
    radius *= header.progress.update_count / (header.progress.update_count + warm_up_count)
    correction_radius = _CORRECTION_RADIUS * learning_rate * math.sqrt(slow_lag / age)
    min_variance = _MIN_UPDATE_SHARE * _MIN_UPDATE_SHARE * max(x.mean_variance for x in spectra)
    distance = means.recent_base - means.slow_base
    for block, factors, spectrum, correction, is_small in zip(
        blocks, state.factors, spectra, corrections, state.is_small, strict=True
    ):
        scale = step.compute_scale(average[block])
        offset = covariance.rotate_values(factors, distance[block])
        update = covariance.rotate_values(factors, means.recent_update[block])
        update += step.transport_correction(
            correction, offset, spectrum, slow_gain, correction_radius * scale
        )
        scale *= min(1.0, spectrum.mean_variance / min_variance)
        update = update / (1 + _PD * recent_gain * spectrum.curvatures) + step.compute_step(
            update, spectrum, recent_gain, radius * scale
        )
        movement[block] = covariance.restore_values(factors, update)
        if radius and not is_small:
            movement[block] = growth.remove_growth(movement[block], average[block], state.kurtosis)
    return movement
