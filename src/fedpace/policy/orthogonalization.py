"""The default server optimizer: the orthogonalized step of Muon (Jordan et al., 2024).

Each block moves by `rate` times its own initial root mean square, whatever the size of the
direction, so neither the unit of the weights nor that of the updates matters.
"""

import math

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_norm, multiply_matrices
from fedpace.model.schema import Vector
from fedpace.policy.blocks import create_blocks
from fedpace.policy.interface import StepContext

# The latest mean update's share of the direction; the rest is momentum.
LATEST_SHARE = 0.55
# Typical of the weight norm over the update norm when training starts.
WEIGHT_TO_UPDATE_RATIO = 14.0

# Muon's Newton-Schulz polynomial.
_LINEAR, _CUBIC, _QUINTIC = 3.4445, -4.775, 2.0315
_ITERATION_COUNT = 5
# A block's scale is at least this share of the median block's, and its current size over the ratio.
_MIN_RELATIVE_SCALE = 0.3
_MAX_GROWTH_RATIO = 4.0
_WEIGHT_DECAY = 0.3


def measure_scales(context: StepContext) -> Float64Array:
    """Return each block's root mean square, raised for a zero-initialized or tiny block."""
    blocks = create_blocks(context.shapes)
    scales = np.array([_compute_root_mean_square(context.parameters[block]) for block in blocks])
    if not scales.any():
        return scales
    return np.asarray(np.maximum(scales, _MIN_RELATIVE_SCALE * np.median(scales[scales > 0])))


def complete_scales(scales: Float64Array, update_norm: float, parameter_count: int) -> Float64Array:
    """Return `scales` or, for a model that started as all zeros, a guess from the updates."""
    if scales.any():
        return scales
    return np.full_like(scales, WEIGHT_TO_UPDATE_RATIO * update_norm / math.sqrt(parameter_count))


def apply_orthogonal_step(
    context: StepContext, scales: Float64Array, direction: Vector, rate: float
) -> Vector:
    """Return the next parameters. A block whose direction is zero, a frozen layer, is unchanged."""
    parameters = context.parameters.copy()
    for block, scale in zip(create_blocks(context.shapes), scales.tolist(), strict=True):
        step, weights = orthogonalize_matrix(direction[block].astype(np.float64)), parameters[block]
        if not (step_size := _compute_root_mean_square(step)):
            continue
        size = _compute_root_mean_square(weights)
        step *= rate * max(scale, size / _MAX_GROWTH_RATIO) / step_size
        # Decay acts only on growth, so it cannot shrink a pretrained block below its initial norm.
        retained = 1 - rate * _WEIGHT_DECAY * (1 - scale / size) if size > scale else 1.0
        parameters[block] = retained * weights + step
    return parameters


def orthogonalize_matrix(matrix: Float64Array) -> Float64Array:
    """Return `matrix` with each singular value above 0.2% of its norm moved to 0.68 to 1.21."""
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize_matrix(matrix.T).T
    matrix = matrix / (compute_norm(matrix) or 1.0)
    for _ in range(_ITERATION_COUNT if len(matrix) > 1 else 0):
        gram = multiply_matrices(matrix, matrix.T)
        polynomial = _CUBIC * gram + _QUINTIC * multiply_matrices(gram, gram)
        matrix = _LINEAR * matrix + multiply_matrices(polynomial, matrix)
    return matrix


def _compute_root_mean_square(values: Float64Array | Vector) -> float:
    return compute_norm(values) / math.sqrt(values.size)
