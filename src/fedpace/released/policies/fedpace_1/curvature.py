"""Delay compensation: how the stale updates would differ had they started from the current model.

Moving a block's weights by D changes its mean update by about -gain * A @ D @ B. The update
covariance has the structure of the curvature, so A is its input-side Kronecker factor and B the
square root of its output-side one. `gain` is regressed from recent versions.
"""

import math

import numpy as np

from fedpace.model.arithmetic import (
    Float64Array,
    compute_dot,
    compute_norm,
    compute_power,
    multiply_matrices,
    sum_rows,
    sum_values,
)
from fedpace.model.schema import Vector
from fedpace.policy.averaging import MovingAverages
from fedpace.policy.blocks import MAX_FACTOR_SIZE, Block
from fedpace.policy.interface import PolicyState
from fedpace.policy.orthogonalization import WEIGHT_TO_UPDATE_RATIO
from fedpace.released.policies.fedpace_1.weighting import Weighting, get_homogeneity

# Covariance samples per version. Each weighs an update by (weight * age)^_SAMPLE_EXPONENT.
_SAMPLE_COUNT = 2
_SAMPLE_EXPONENT = 0.75
_FACTOR_WINDOW = 11
# Relative to the mean eigenvalue, for directions that no recent sample covers.
_INPUT_RIDGE, _OUTPUT_RIDGE = 0.01, 0.03
# The root is the most expensive part, and changes slowly.
_ROOT_PERIOD = 32
_ROOT_ITERATION_COUNT = 14
# The regression compares how the stale mean update and its base deviate from their recent means.
_REGRESSION_AGE_EXPONENT = 1.75
_TREND_WINDOW, _REGRESSION_WINDOW = 7, 200
_MIN_BASE_CHANGE = 1e-6  # Relative to the base model.
# Errors in A and B bias the regression toward zero. Too little compensation oscillates, and more so
# with fewer fresh updates, so the fitted gain is multiplied by a ratio over the freshness.
# The first ratio holds if stale updates agree with fresh ones, and the second if they differ.
_HOMOGENEOUS_GAIN_RATIO, _HETEROGENEOUS_GAIN_RATIO = 0.85, 1.2
# Multiples of the prior gain. The fit is biased upward at low rates, and then stalls the model.
_MIN_GAIN_MULTIPLE, _MAX_GAIN_MULTIPLE = 0.75, 45.0
_MAX_CORRECTION_RATIO = 5.0  # Of the correction's norm to an update's.


def compute_sample_weights(weighting: Weighting) -> Float64Array:
    """Return rows of mixed sign that add up to 0, so that each sum samples the covariance."""
    sizes = compute_power(weighting.unclipped * weighting.ages, _SAMPLE_EXPONENT)
    sizes *= weighting.inverse_norms > 0
    signs = 1.0 - 2 * (np.arange(len(sizes)) >> np.arange(_SAMPLE_COUNT)[:, None] & 1)
    if np.count_nonzero(sizes) > 1:
        signs -= sum_rows((signs * sizes).T)[:, None] / sum_values(sizes)
    rows = signs * sizes
    return rows * (weighting.inverse_norms / (compute_norm(rows) or 1.0))


def compute_regression_weights(weighting: Weighting) -> Float64Array:
    """Return weights that add up to 1 and favour the stale updates, which need the correction."""
    weights = weighting.clipped * compute_power(weighting.ages, _REGRESSION_AGE_EXPONENT)
    return weights / sum_values(weights)


def compute_gain_ratio(state: PolicyState, freshness: float) -> float:
    """Return the multiplier of the fitted gains."""
    reduction = (_HETEROGENEOUS_GAIN_RATIO - _HOMOGENEOUS_GAIN_RATIO) * get_homogeneity(state)
    return (_HETEROGENEOUS_GAIN_RATIO - reduction) / freshness


def compute_correction(
    averages: MovingAverages,
    blocks: tuple[Block, ...],
    *,
    samples: Vector,
    stale_update: Vector,
    stale_base: Vector,
    base_offset: Vector,
    typical_norm: float,
    gain_ratio: float,
) -> Float64Array:
    """Advance the model, and return the correction of updates from `base_offset` + the model.

    `samples` are the sums for `compute_sample_weights`. `stale_update` and `stale_base` are the
    mean update and base model under `compute_regression_weights`.
    """
    update_change = stale_update - averages.advance("stale_update", stale_update, _TREND_WINDOW)
    base_change = stale_base - averages.advance("stale_base", stale_base, _TREND_WINDOW)
    # Until a second base model is reported, the change is rounding error and would fit any gain.
    if compute_norm(base_change) < _MIN_BASE_CHANGE * compute_norm(stale_base):
        base_change = np.zeros_like(base_change)
    corrections, statistics = [], []
    for index, block in enumerate(blocks):
        block_samples = samples[:, block]
        energy = compute_dot(block_samples, block_samples)
        left, right = _update_factors(averages, index, block_samples, energy)
        predicted, correction = _apply_factors(
            left, right, [base_change[block], base_offset[block]]
        )
        agreement = -compute_dot(update_change[block], predicted)
        statistics.append([energy, agreement, compute_dot(predicted, predicted)])
        corrections.append(correction)

    energies, *regression = np.array(statistics).T
    agreements, squares = averages.accumulate("regression", regression, _REGRESSION_WINDOW)
    fitted = np.divide(agreements, squares, out=np.zeros(len(blocks)), where=squares > 0)
    prior_gains = _compute_prior_gains(averages, blocks, energies, typical_norm)
    gains = np.maximum(gain_ratio * fitted, _MIN_GAIN_MULTIPLE * prior_gains)
    if averages.state["scheduled_rate"]:
        gains = np.minimum(gains, _MAX_GAIN_MULTIPLE * prior_gains)
    result = np.empty(len(base_offset))
    for block, gain, correction in zip(blocks, gains, corrections, strict=True):
        result[block] = gain * correction
    return result / max(1.0, compute_norm(result) / (_MAX_CORRECTION_RATIO * typical_norm))


def compute_square_root(matrix: Float64Array) -> Float64Array:
    """Return the root of a positive semidefinite matrix, by coupled Newton-Schulz iterations."""
    identity, norm = np.eye(len(matrix)), compute_norm(matrix) or 1.0
    # The shift keeps rounding from making an eigenvalue negative, which would diverge.
    root, inverse_root = matrix / norm + 2e-5 * identity, identity
    for _ in range(_ROOT_ITERATION_COUNT):
        factor = 1.5 * identity - 0.5 * multiply_matrices(inverse_root, root)
        root, inverse_root = (
            multiply_matrices(root, factor),
            multiply_matrices(factor, inverse_root),
        )
    return root * math.sqrt(norm)


def _update_factors(
    averages: MovingAverages, index: int, samples: Vector, energy: float
) -> tuple[Float64Array | None, Float64Array | None]:
    """Return A and B of one block. None stands for the identity, on a side that is too long."""
    left = right = None
    _, input_count, output_count = samples.shape
    if input_count <= MAX_FACTOR_SIZE:
        covariance = _update_covariance(averages, f"input.{index}", np.hstack([*samples]), energy)
        left = _normalize_factor(covariance, _INPUT_RIDGE)
    if output_count <= MAX_FACTOR_SIZE:
        covariance = _update_covariance(
            averages, f"output.{index}", np.vstack([*samples]).T, energy
        )
        name, count = f"output_root.{index}", averages.step_count
        # Blocks take turns, which spreads the cost over the versions.
        if (count + index) % _ROOT_PERIOD == 0 or count in (1, 2, 4, 8, 16):
            root = compute_square_root(covariance.astype(np.float64))
            averages.state[name] = root.astype(np.float32)
        right = _normalize_factor(averages.state[name], _OUTPUT_RIDGE)
    return left, right


def _update_covariance(
    averages: MovingAverages, name: str, columns: Vector, energy: float
) -> Vector:
    product = multiply_matrices(columns, columns.T) / (energy or 1.0)
    return averages.advance(name, product.astype(np.float32), _FACTOR_WINDOW)


def _normalize_factor(matrix: Vector, ridge: float) -> Float64Array:
    """Return `matrix` scaled to a mean eigenvalue of 1, plus `ridge` on the diagonal."""
    factor = matrix.astype(np.float64)
    factor *= len(matrix) / (sum_values(matrix.diagonal()) or 1.0)
    factor.flat[:: len(matrix) + 1] += ridge
    return factor


def _apply_factors(
    left: Float64Array | None, right: Float64Array | None, matrices: list[Vector]
) -> Float64Array:
    products = np.array(matrices, np.float64)
    if left is not None:
        products = multiply_matrices(left, products.swapaxes(0, 1).reshape(len(left), -1))
        products = products.reshape(len(left), len(matrices), -1).swapaxes(0, 1)
    return products if right is None else multiply_matrices(products, right)


def _compute_prior_gains(
    averages: MovingAverages, blocks: tuple[Block, ...], energies: Float64Array, norm: float
) -> Float64Array:
    """Return the gains that limit the movement before any feedback has arrived."""
    sizes = np.array([block.size for block in blocks])
    energies = averages.advance("block_energy", energies, _FACTOR_WINDOW)
    weight_norm = compute_norm(averages.state["scales"] * np.sqrt(sizes)) or 1.0
    relative_variances = energies / (sum_values(energies) or 1.0) * (sum_values(sizes) / sizes)
    return np.asarray(relative_variances * (norm / (WEIGHT_TO_UPDATE_RATIO * weight_norm)))
