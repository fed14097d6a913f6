"""The orthogonalized step of Muon (Jordan et al., 2024)."""

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_norm, multiply_matrices
from fedpace.model.schema import Shape, Vector, join_tensors, split_tensors

_LINEAR, _CUBIC, _QUINTIC = 3.4445, -4.775, 2.0315
_ITERATION_COUNT = 5


def orthogonalize_matrix(matrix: Float64Array) -> Float64Array:
    """Return `matrix` with each singular value above 0.3% of its norm moved to 0.7 to 1.2."""
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize_matrix(matrix.T).T
    norm = compute_norm(matrix)
    if norm == 0:
        return matrix
    matrix = matrix / norm
    if len(matrix) == 1:
        return matrix
    for _ in range(_ITERATION_COUNT):
        gram = multiply_matrices(matrix, matrix.T)
        polynomial = _CUBIC * gram + _QUINTIC * multiply_matrices(gram, gram)
        matrix = _LINEAR * matrix + multiply_matrices(polynomial, matrix)
    return matrix


def orthogonalize_layers(vector: Vector, shapes: tuple[Shape, ...]) -> Vector:
    return join_tensors(
        orthogonalize_matrix(tensor.reshape(len(tensor), -1).astype(np.float64))
        for tensor in map(np.atleast_1d, split_tensors(vector, shapes))
    )
