"""Exponential moving averages."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray


def blend_values(average: NDArray[Any], value: ArrayLike, share: float) -> NDArray[Any]:
    """Return `average + share * (value - average)` in the type of `average`."""
    result = np.array(value, average.dtype)
    result -= average
    result *= share
    result += average
    return result
