"""Keeps the structure that the devices' training keeps: frozen values and tied tensors.

A preconditioned step mixes the values of a block, so it would break both.
"""

import math
from itertools import accumulate, pairwise

import numpy as np
from numpy.typing import NDArray

from fedpace.model.schema import Shape, Vector


def apply_step_where_updated(
    parameters: Vector, step: Vector, is_updated: NDArray[np.bool_]
) -> Vector:
    """Return `parameters + step`, with the bits of every other value unchanged."""
    return np.where(is_updated, parameters + step, parameters)


def tie_steps(
    shapes: tuple[Shape, ...], parameters: Vector, mean_update: Vector, step: Vector
) -> Vector:
    """Return `step`, made equal for tensors with equal values and equal updates."""
    step = step.copy()
    first_ranges: dict[tuple[bytes, bytes], slice] = {}
    for start, stop in pairwise(accumulate(map(math.prod, shapes), initial=0)):
        values = slice(start, stop)
        key = parameters[values].tobytes(), mean_update[values].tobytes()
        step[values] = step[first_ranges.setdefault(key, values)]
    return step
