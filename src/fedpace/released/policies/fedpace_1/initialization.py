"""Whether a model is untrained, so that no step can make it worse.

No statistic of the updates separates an untrained model from a slightly perturbed good one; see
journal/policy-rate.md. A wrong "untrained" damages a model, while a wrong "trained" only delays
learning, so both tests on the weights must agree.
"""

import math

import numpy as np

from fedpace.model.arithmetic import compute_dot, multiply_matrices, sum_values
from fedpace.model.schema import Vector, split_tensors
from fedpace.policy.blocks import create_blocks
from fedpace.policy.interface import StepContext

# Random matrices score about 0 +- 3 on `_measure_concentration`, and trained ones 50 or more.
_MAX_RANDOM_CONCENTRATION = 12.0
_MIN_TESTED_SIDE = 8
# The largest of n uniform values is within 1 / n of their bound, on average.
_MAX_BOUND_GAP = 8.0


def detect_untrained(context: StepContext) -> bool:
    if not context.parameters.any():
        return True
    tensors = split_tensors(context.parameters, context.shapes)
    matrices = (context.parameters[block] for block in create_blocks(context.shapes))
    scores = [
        _measure_concentration(item) for item in matrices if min(item.shape) >= _MIN_TESTED_SIDE
    ]
    is_random = max(scores, default=math.inf) < _MAX_RANDOM_CONCENTRATION
    return is_random and any(map(_is_as_initialized, tensors))


def _is_as_initialized(tensor: Vector) -> bool:
    """Plain SGD leaves a matrix looking random, but its first steps erase these two patterns.

    Biases and normalization scales start as a constant. The exception is PyTorch, whose layers
    start uniform up to exactly 1 / sqrt(inputs).
    """
    if tensor.size == 0:
        return False
    if tensor.ndim < 2:
        return bool(tensor.min() == tensor.max()) and (tensor.size > 1 or not tensor.any())
    gap = 1 - float(np.abs(tensor).max()) * math.sqrt(tensor.size / len(tensor))
    return tensor.size >= _MIN_TESTED_SIDE**2 and -1e-6 < gap < _MAX_BOUND_GAP / tensor.size + 1e-6


def _measure_concentration(matrix: Vector) -> float:
    """Return how far the squared singular values are from those of independent random entries."""
    wide = min(matrix, matrix.T, key=len)
    gram = multiply_matrices(wide, wide.T)
    if not (trace := sum_values(gram.diagonal())):
        return 0.0
    side_sum = sum(matrix.shape)
    expected = (side_sum + 1) / matrix.size
    return (compute_dot(gram / trace, gram / trace) / expected - 1) * side_sum
