"""The covariance of one block's updates, as the Kronecker product of one factor for each side.

    variance[i, j] = row_variances[i] * column_variances[j] / their total

The indexes refer to the factors' eigenvectors, which subspace iteration tracks as in SOAP (Vyas
et al., 2024). A side without a basis has a diagonal factor.
"""

import math
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, multiply_matrices, sum_rows, sum_values
from fedpace.model.schema import Shape
from fedpace.policy.blocks import MAX_FACTOR_SIZE

# The bases have at most this many entries per parameter, at 3 bytes each with their factors.
# A small model may have one basis of the largest size.
_ENTRIES_PER_PARAMETER = 4.25
_UNIT = 32767  # Bases and correlations are stored as multiples of its inverse.
_RIDGE, _PANEL_SIZE = 1e-3, 16
TINY = 1e-60


class Factor(NamedTuple):
    variances: NDArray[np.float32]
    basis: NDArray[np.int16]  # Its columns are the eigenvectors. Empty: the identity.
    correlations: NDArray[np.int16]  # Between the eigenvectors, below the diagonal.


Factors = tuple[Factor, Factor]


def create_factors(shapes: Sequence[Shape]) -> tuple[Factors, ...]:
    """Return each block's factors. The long sides of thin blocks are the first to get no basis."""
    budget = _ENTRIES_PER_PARAMETER * sum(rows * columns for rows, columns in shapes)
    budget = max(budget, MAX_FACTOR_SIZE * MAX_FACTOR_SIZE)
    sides = [(index, axis) for index in range(len(shapes)) for axis in (0, 1)]
    factors = {}
    for index, axis in sorted(
        sides, key=lambda side: shapes[side[0]][side[1]] / shapes[side[0]][1 - side[1]]
    ):
        length = shapes[index][axis]
        size = length if 1 < length <= MAX_FACTOR_SIZE and length * length <= budget else 0
        budget -= size * size
        factors[index, axis] = Factor(
            np.zeros(length, np.float32),
            _UNIT * np.eye(size, dtype=np.int16),
            np.zeros(size * (size - 1) // 2, np.int16),
        )
    return tuple((factors[index, 0], factors[index, 1]) for index in range(len(shapes)))


def rotate_values(factors: Factors, values: NDArray[np.floating]) -> Float64Array:
    """Return a block's `values` in the eigenbases."""
    return _multiply_sides(factors[0].basis.T, values, factors[1].basis)


def restore_values(factors: Factors, values: Float64Array) -> Float64Array:
    """Undo `rotate_values`."""
    return _multiply_sides(factors[0].basis, values, factors[1].basis.T)


def compute_variances(factors: Factors) -> Float64Array:
    rows, columns = (factor.variances.astype(np.float64) for factor in factors)
    return np.asarray(rows[:, None] * (columns / (sum_values(columns) + TINY)))


def advance_factors(
    factors: Factors, samples: NDArray[np.floating], share: float, refines_bases: bool
) -> Factors:
    """Move the covariance by `share` toward the sum of the outer products of `samples`."""
    rotated = [rotate_values(factors, sample) for sample in samples]
    return (
        _advance_factor(factors[0], np.hstack(rotated), share, refines_bases),
        _advance_factor(factors[1], np.vstack(rotated).T, share, refines_bases),
    )


def orthonormalize_rows(matrix: Float64Array) -> Float64Array:
    """Return the result of the Gram-Schmidt process, computed by halves."""
    if len(matrix) <= _PANEL_SIZE:
        columns = np.array(matrix.T, order="C")
        for index in range(len(matrix)):
            column, rest = columns[:, index, None], columns[:, index:]
            products = sum_rows(column * rest)
            rest[:, 1:] -= column * (products[1:] / (products[0] + TINY))
        return _normalize_rows(columns.T)
    first, second = np.array_split(matrix, 2)
    first = orthonormalize_rows(first)
    for _ in range(2):  # The second pass removes the rounding error of the first.
        second = _normalize_rows(second)
        second -= multiply_matrices(multiply_matrices(second, first.T), first)
    return np.vstack([first, orthonormalize_rows(second)])


def _advance_factor(
    factor: Factor, columns: Float64Array, share: float, refines_basis: bool
) -> Factor:
    variances = factor.variances.astype(np.float64)
    if not factor.basis.size:
        variances += share * (sum_rows(np.square(columns).T) - variances)
        return factor._replace(variances=variances.astype(np.float32))
    is_lower, basis = _get_lower_mask(len(variances)), factor.basis
    matrix, roots = np.zeros(basis.shape), np.sqrt(variances)
    matrix[is_lower] = factor.correlations
    matrix = (matrix + matrix.T) * (roots[:, None] * (roots / _UNIT))
    np.fill_diagonal(matrix, variances)
    matrix += share * (multiply_matrices(columns, columns.T) - matrix)
    if refines_basis and matrix.any():
        basis, matrix = _refine_basis(basis, matrix)
    variances = np.maximum(matrix.diagonal(), 0)
    inverses = 1 / np.sqrt(variances + TINY)
    correlations = _quantize_values((matrix * (inverses[:, None] * inverses))[is_lower])
    return Factor(variances.astype(np.float32), basis, correlations)


def _refine_basis(
    basis: NDArray[np.int16], matrix: Float64Array
) -> tuple[NDArray[np.int16], Float64Array]:
    """Return the basis after one step of subspace iteration, and `matrix` in that basis."""
    diagonal = matrix.diagonal()
    ridge = _RIDGE * sum_values(diagonal) / len(matrix) * np.eye(len(matrix))
    # Equal updates leave only rounding errors, whose squares would vanish beside TINY.
    rows = np.ldexp(matrix + ridge, -math.frexp(float(diagonal.max()))[1])
    rotation = orthonormalize_rows(rows[np.argsort(-diagonal, kind="stable")])
    refined = multiply_matrices(basis, rotation.T) / _UNIT
    # One Newton-Schulz step keeps the rounding errors of many refinements from adding up.
    gram = multiply_matrices(refined.T, refined)
    refined = 1.5 * refined - 0.5 * multiply_matrices(refined, gram)
    matrix = multiply_matrices(multiply_matrices(rotation, matrix), rotation.T)
    return _quantize_values(refined), matrix


def _multiply_sides(
    left: NDArray[np.int16], values: NDArray[np.floating], right: NDArray[np.int16]
) -> Float64Array:
    result = np.asarray(values, np.float64)
    if left.size:
        result = multiply_matrices(left, result) / _UNIT
    return multiply_matrices(result, right) / _UNIT if right.size else result


def _normalize_rows(matrix: Float64Array) -> Float64Array:
    return np.asarray(matrix / np.sqrt(sum_rows(np.square(matrix).T) + TINY)[:, None])


def _quantize_values(values: Float64Array) -> NDArray[np.int16]:
    return np.rint(np.clip(values, -1, 1) * _UNIT).astype(np.int16)


@cache
def _get_lower_mask(size: int) -> NDArray[np.bool_]:
    return np.tri(size, k=-1, dtype=np.bool_)
