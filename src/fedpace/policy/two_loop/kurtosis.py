"""Recognizes normalized local updates, such as Adam's, whose mean is biased.

    sign share = 3 - kurtosis, limited to the range from 0 to 1
    step share = kurtosis / 3, at most 1, and 1 if the updates agree

The mean of such updates follows the median gradient, not the mean. Most jobs of a classifier gain
from larger logits, and the rare job that loses far more counts no more than they do. The weights
then grow without limit, so the loss falls and rises again. Under such updates, a block's radius
does not follow its growth, the growth decays, and vectors, such as normalization gains, move less.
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


def compute_sign_share(kurtosis: float) -> float:
    return min(max(GAUSSIAN_KURTOSIS - kurtosis, 0.0), 1.0)


def compute_step_share(kurtosis: float, noise_share: float = 1.0) -> float:
    """The plain step is multiplied by the result, and a vector's radius by its square.

    Far from the optimum, the bias is small beside the signal, and `noise_share` is low.
    """
    return 1 - min(1.0, 2 * noise_share) * max(0.0, 1 - kurtosis / GAUSSIAN_KURTOSIS)
