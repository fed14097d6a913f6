"""The eigenvectors of one side of a block's update covariance, tracked by orthogonal iteration.

LAPACK's results differ between CPUs, so the iteration is built on reproducible arithmetic.
"""

import math
from functools import lru_cache

import numpy as np

from fedpace.model.arithmetic import Float64Array, multiply_matrices, sum_rows, sum_values
from fedpace.model.schema import Shape, Vector
from fedpace.policy.blocks import MAX_FACTOR_SIZE, create_blocks

# All covariances together hold at most this many values per parameter, plus the allowance.
_MAX_VALUES_PER_PARAMETER, _VALUE_ALLOWANCE = 3, 1 << 14
# Off-diagonal entries are halved when there are this many samples per dimension.
_SHRINKAGE_SAMPLE_RATIO = 0.5
# Relative to the mean eigenvalue. It keeps the iteration's matrix at full rank.
_RIDGE = 1e-3


@lru_cache(maxsize=4)
def select_basis_sizes(shapes: tuple[Shape, ...]) -> tuple[tuple[int, int], ...]:
    """Return the size of each block's input and output basis, or 0 for a side without one.

    The long sides of thin blocks cost the most memory per parameter, and are the first to go.
    """
    blocks = create_blocks(shapes)
    sides = sorted(
        (length * length / block.size, index, axis)
        for index, block in enumerate(blocks)
        for axis, length in enumerate(block.shape)
        if 1 < length <= MAX_FACTOR_SIZE
    )
    budget = _MAX_VALUES_PER_PARAMETER * sum(block.size for block in blocks) + _VALUE_ALLOWANCE
    sizes = [[0, 0] for _ in blocks]
    for _, index, axis in sides:
        length = blocks[index].shape[axis]
        if length * length <= budget:
            budget -= length * length
            sizes[index][axis] = length
    return tuple((input_size, output_size) for input_size, output_size in sizes)


def refine_basis(basis: Vector, covariance: Vector, sample_count: float) -> Vector:
    """Return the orthonormal columns of `basis` after one iteration toward the eigenvectors."""
    size, diagonal = len(covariance), covariance.diagonal().astype(np.float64)
    if not (mean := sum_values(diagonal) / size):
        return basis
    shrinkage = sample_count / (sample_count + _SHRINKAGE_SAMPLE_RATIO * size)
    matrix = covariance.astype(np.float64) * (shrinkage / mean)
    matrix.flat[:: size + 1] = diagonal / mean + _RIDGE
    product = multiply_matrices(matrix, basis)
    # The iteration converges to decreasing eigenvalues, and stalls if it starts in another order.
    order = np.argsort(-sum_rows(product * basis), kind="stable")
    return orthonormalize_columns(product[:, order]).astype(np.float32)


def orthonormalize_columns(matrix: Float64Array) -> Float64Array:
    """Return Q of the QR decomposition of a full-rank matrix, by modified Gram-Schmidt."""
    columns = matrix.copy()
    for index in range(columns.shape[1]):
        column, later_columns = columns[:, index : index + 1], columns[:, index + 1 :]
        products = sum_rows(column * columns[:, index:])
        square = float(products[0]) or 1.0
        later_columns -= column * (products[1:] / square)
        column /= math.sqrt(square)
    return columns
