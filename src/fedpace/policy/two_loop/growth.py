"""Keeps normalized local updates, such as Adam's, from inflating the weights.

The mean of such updates follows the median gradient, not the mean. Most jobs of a classifier gain
from larger logits, and the rare job that loses far more counts no more than they do. A fast server
thus makes the model overconfident. The step therefore may not enlarge a block.
"""

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot
from fedpace.model.schema import Vector

# The values of an update have a kurtosis of 1 for signs, 3 for a Gaussian, and more under SGD.
GAUSSIAN_KURTOSIS = 3.0
_KURTOSIS_WINDOW = 1000


def advance_kurtosis(kurtosis: float, version_count: int, update: Vector) -> float:
    """Return the recent mean kurtosis of single updates' non-zero values."""
    squares = np.square(update, dtype=np.float64)
    if not (total := compute_dot(update, update)):
        return kurtosis
    value = int(np.count_nonzero(update)) * compute_dot(squares, squares) / total / total
    limited = min(value, 2 * GAUSSIAN_KURTOSIS)
    return kurtosis + (limited - kurtosis) / min(version_count + 1, _KURTOSIS_WINDOW)


def remove_growth(step: Float64Array, values: Float64Array, kurtosis: float) -> Float64Array:
    """Return `step` without its outward component along `values`, if `kurtosis` is 2 or less."""
    share = min(1.0, GAUSSIAN_KURTOSIS - kurtosis)
    if share <= 0 or (product := compute_dot(step, values)) <= 0:
        return step
    return step - np.float64(share * product / compute_dot(values, values)) * values
