"""Recognizes normalized local updates, such as Adam's, which need smaller steps.

    step share = min(1, kurtosis / 3)

The mean of such updates follows the median gradient, not the mean. Most jobs of a classifier gain
from larger logits, and the rare job that loses far more counts no more than they do. Large steps
follow that bias, so the loss falls and then rises again.
"""

import numpy as np

from fedpace.model.arithmetic import compute_dot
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


def compute_step_share(kurtosis: float) -> float:
    """The plain step is multiplied by the result, and the radius by its square."""
    return min(1.0, kurtosis / GAUSSIAN_KURTOSIS)
