"""One model of a block's curvature, which both preconditions the step and corrects for staleness.

The covariance of the updates has the structure of the curvature. As in SOAP (Vyas et al., 2024),
it is taken as diagonal in the eigenbases of its two Kronecker factors, with variances v. Then

    curvature = gain * v^3/4
    direction = (mean update + curvature * (base model - current model)) / v^3/4

The second term turns an update from an old model into one from the current model. `gain` is
regressed from how the updates have changed with their base models.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, multiply_matrices, sum_rows
from fedpace.model.schema import Vector
from fedpace.policy.averaging import blend_values
from fedpace.policy.orthogonalization import orthogonalize_matrix
from fedpace.released.policies.fedpace_3.eigenbasis import refine_basis

# In versions.
_COVARIANCE_WINDOW, _VARIANCE_WINDOW, _LENGTH_WINDOW, _ENERGY_WINDOW = 60, 40, 30, 8
_MIN_REFINEMENT_PERIOD, _MAX_REFINEMENT_PERIOD = 4, 32
# Relative to the mean variance. It limits the step along directions that no update explores.
_VARIANCE_FLOOR = 1e-3
_MAX_CORRECTION_RATIO = 5.0  # Of the correction's norm to an update's.
_MIN_REGRESSION_COUNT = 5
# Of the fit to the gain's bound. A block's first tiny movement can fit a million times that bound,
# which would keep the gain there for hundreds of versions.
_MAX_FIT_RATIO = 2.0
# The fit of a wide block is too low, so its correction is larger by this share.
_WIDE_CORRECTION_SHARE = 0.5
_WIDE_LENGTH = 64  # Of the shorter side of a wide block.
_MAX_LENGTH_RATIO = 4.0  # Of a direction's length to the recent mean.
_MIN_VARIANCE = 1e-30


class BlockState(NamedTuple):
    """A side without a basis has empty matrices."""

    input_covariance: Vector
    output_covariance: Vector
    input_basis: Vector
    output_basis: Vector
    variances: Vector  # In the bases, and in squared typical norms.
    version_count: float = 0.0  # Only versions that updated the block count.
    # The gain is the quotient of these two moving averages.
    agreement: float = 0.0
    energy: float = 0.0
    recent_energy: float = 0.0
    mean_deviation: float = 0.0  # Of a version's samples.
    mean_length: float = 0.0


class BlockStep(NamedTuple):
    direction: Float64Array  # Its root mean square is about 1.
    # The share of a Newton step that `direction` is, according to the fitted curvature.
    newton_share: float
    # The curvature's total, and the squared distance from the start that it weights.
    total_curvature: float
    weighted_distance: float
    trend_power: float  # The sum of the trend's squares, each over its variance.


class Signals(NamedTuple):
    """Vectors of the size of the model. The first rows of the argument of `advance_block`."""

    update: Vector  # The smoothed mean update.
    base_offset: Vector  # The equally smoothed mean base model, minus the current model.
    update_change: Vector  # The deviation of the stale updates from their recent mean.
    base_change: Vector  # That of their base models.
    displacement: Vector  # The current model minus the starting one.
    trend: Vector  # The mean update of the last few dozen versions.


_SIGNAL_COUNT = len(Signals._fields)


def initialize_block(shape: tuple[int, ...], basis_sizes: tuple[int, int]) -> BlockState:
    input_basis, output_basis = (np.eye(size, dtype=np.float32) for size in basis_sizes)
    return BlockState(
        0 * input_basis, 0 * output_basis, input_basis, output_basis, np.zeros(shape, np.float32)
    )


def compute_width_share(shape: tuple[int, ...]) -> float:
    """Return about 0 for a narrow block, and 1 for a wide one."""
    return min(1.0, min(shape) / _WIDE_LENGTH)


def advance_block(
    state: BlockState,
    rows: Vector,
    *,
    typical_norm: float,
    regression_window: float,
    phase: int,
    limits_fit: bool,
) -> tuple[BlockState, BlockStep | None]:
    """Return the next state and the step, which is None while no update has reached the block.

    `rows` holds the block's part of each of the Signals, then of the covariance samples, all
    divided by `typical_norm`. Blocks with different `phase` refine their bases in turn.
    """
    samples = rows[_SIGNAL_COUNT:]
    if samples.any():
        state = _update_bases(state, samples, phase)
    elif not state.version_count:
        return state, None
    rotated = _rotate_rows(rows, state.input_basis.T, state.output_basis)
    update, base_offset, update_change, base_change, displacement, trend = rotated[:_SIGNAL_COUNT]
    squares = sum_rows(np.square(rotated[_SIGNAL_COUNT:]))
    share = bool(samples.any()) / min(state.version_count, _VARIANCE_WINDOW)
    variances = blend_values(state.variances, squares, share)
    size = variances.size
    sample_deviation = math.sqrt(_sum_matrices(squares)[0] / size)
    mean_deviation = state.mean_deviation + share * (sample_deviation - state.mean_deviation)
    mean_variance = max(_sum_matrices(variances)[0] / size, _MIN_VARIANCE)
    roots = np.sqrt(variances.astype(np.float64) / mean_variance + _VARIANCE_FLOOR)
    profile = roots * np.sqrt(roots)

    # The curvature falls with the updates as training proceeds, so the gain is relative to them.
    deviation = math.sqrt(mean_variance)
    unit = typical_norm * deviation
    predicted, correction = profile * base_change * unit, profile * base_offset * unit
    agreement, energy, correction_energy, total, distance, trend_power = _sum_matrices(
        -predicted * update_change,
        predicted * predicted,
        correction * correction,
        profile,
        profile * displacement * displacement,
        np.square(trend / (roots * deviation)),
    )
    # Otherwise the large movements of the past, or of a burst, would outweigh the present.
    recent_energy = state.recent_energy + (energy - state.recent_energy) / _ENERGY_WINDOW
    share = 1 / (recent_energy or 1.0)
    agreement = state.agreement + (share * agreement - state.agreement) / regression_window
    energy = state.energy + (share * energy - state.energy) / regression_window
    gain = 0.0
    if agreement > 0 and energy > 0 and state.version_count > _MIN_REGRESSION_COUNT:
        # A stable job undoes at most the whole offset, and only in the versions that reach the
        # block. Without this bound, a small step inflates the fit, which shrinks the step further.
        activity = min(1.0, mean_deviation * mean_deviation / mean_variance)
        gain = min(agreement / energy, activity * size / (total * unit))
        if limits_fit:
            agreement = min(agreement, _MAX_FIT_RATIO * gain * energy)
    multiplier = gain * (1 + _WIDE_CORRECTION_SHARE * compute_width_share(update.shape))
    ratio = multiplier * math.sqrt(correction_energy / size) / deviation
    multiplier /= max(1.0, ratio / _MAX_CORRECTION_RATIO)
    direction = _precondition_update((update + multiplier * correction) / deviation, roots)

    length = math.sqrt(_sum_matrices(direction * direction)[0] / size)
    window = min(state.version_count, _LENGTH_WINDOW)
    mean_length = state.mean_length + (length - state.mean_length) / window
    divisor = max(mean_length, length / _MAX_LENGTH_RATIO, _MIN_VARIANCE)
    (direction,) = _rotate_rows(direction[None] / divisor, state.input_basis, state.output_basis.T)
    state = state._replace(
        variances=variances,
        agreement=agreement,
        energy=energy,
        recent_energy=recent_energy,
        mean_deviation=mean_deviation,
        mean_length=mean_length,
    )
    importance = deviation * math.sqrt(deviation)
    distance *= importance * typical_norm * typical_norm
    return state, BlockStep(direction, gain / divisor, importance * total, distance, trend_power)


def _precondition_update(update: Float64Array, roots: Float64Array) -> Float64Array:
    """Return a blend of the Newton direction and Muon's (Jordan et al., 2024), given sqrt(v).

    The first is better where noise limits progress. The second reacts at once to a direction that
    starts to oscillate, which matters for wide layers under long delays.
    """
    damped = update / np.sqrt(roots)
    newton, orthogonal = damped / roots, orthogonalize_matrix(damped)
    newton_energy, energy = _sum_matrices(newton * newton, orthogonal * orthogonal)
    ratio = math.sqrt(newton_energy / (energy or 1.0))
    return blend_values(newton, ratio * orthogonal, compute_width_share(update.shape))


def _update_bases(state: BlockState, samples: Vector, phase: int) -> BlockState:
    count = int(state.version_count) + 1
    period = min(max(count // 8, _MIN_REFINEMENT_PERIOD), _MAX_REFINEMENT_PERIOD)
    is_due = count <= 2 * _MIN_REFINEMENT_PERIOD or (count + phase) % period == 0
    window = min(count, _COVARIANCE_WINDOW)
    covariances, bases, variances = [], [], state.variances
    for covariance, basis in (
        (state.input_covariance, state.input_basis),
        (state.output_covariance, state.output_basis),
    ):
        if len(basis):
            columns = samples.swapaxes(0, 1).reshape(len(basis), -1)
            covariance = blend_values(covariance, multiply_matrices(columns, columns.T), 1 / window)
            if is_due:
                previous, basis = basis, refine_basis(basis, covariance, window * columns.shape[1])
                overlaps = np.square(multiply_matrices(basis.T, previous))
                variances = multiply_matrices(overlaps, variances).astype(np.float32)
        covariances.append(covariance)
        bases.append(basis)
        # The second iteration treats the output side as the first axis, and restores the layout.
        samples, variances = samples.swapaxes(1, 2), variances.T
    return BlockState._make((*covariances, *bases, variances, count, *state[6:]))


def _rotate_rows(rows: Vector | Float64Array, left: Vector, right: Vector) -> Float64Array:
    """Return `left @ row @ right` for each matrix in `rows`. An empty factor is the identity."""
    # A product is rounded relative to its largest input, so each row is scaled by itself first.
    exponents = np.frexp(np.abs(rows).max(axis=(1, 2), keepdims=True))[1]
    result: Float64Array = np.ldexp(rows, -exponents, dtype=np.float64)
    if len(left):
        result = multiply_matrices(left, result)
    if len(right):
        result = multiply_matrices(result, right)
    return np.ldexp(result, exponents)


def _sum_matrices(*matrices: Vector | Float64Array) -> list[float]:
    totals: list[float] = sum_rows(np.reshape(matrices, (len(matrices), -1)).T).tolist()
    return totals
