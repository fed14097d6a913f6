"""Keeps the structure that the devices' training keeps: frozen values and tied tensors.

A preconditioned step mixes the values of a block and normalizes their size, so it would move a
frozen value, separate tied tensors, and amplify a frozen tensor's weight decay or rounding errors.
"""

import math
from collections.abc import Iterator
from functools import lru_cache
from itertools import accumulate, compress, pairwise

import numpy as np

from fedpace.model.arithmetic import compute_dot, compute_norm, sum_values
from fedpace.model.schema import Shape, Vector
from fedpace.policy.blocks import Block, create_blocks
from fedpace.policy.two_loop.step import compute_scale

# A tensor is trained once its update differs from a multiple of its values by more than the first
# share of the update, times the spread of the values, plus the second share of the values.
_DECAY_TOLERANCE, _ROUNDING_TOLERANCE = 0.05, 2e-7
_UNEQUAL_SPREAD = 0.17  # Of the magnitudes, relative to their root mean square.


def find_trained_tensors(
    shapes: tuple[Shape, ...], was_trained: tuple[bool, ...], parameters: Vector, update: Vector
) -> tuple[bool, ...]:
    """`update` is a weighted mean of updates."""
    return tuple(
        flag or _is_trained(parameters[part], update[part])
        for flag, part in zip(was_trained, _generate_slices(shapes), strict=True)
    )


@lru_cache(maxsize=4)
def create_trained_blocks(
    shapes: tuple[Shape, ...], is_trained: tuple[bool, ...]
) -> tuple[Block, ...]:
    """Return the blocks that the model would have without its other tensors."""
    if not any(is_trained):
        return ()
    indexes = np.flatnonzero(np.repeat(is_trained, list(map(math.prod, shapes))))
    return tuple(indexes[block] for block in create_blocks(tuple(compress(shapes, is_trained))))


@lru_cache(maxsize=4)
def compute_usual_norm(shapes: tuple[Shape, ...], is_trained: tuple[bool, ...]) -> float:
    """Return the norm of the trained tensors after a usual initialization; of all if none is."""
    blocks = create_trained_blocks(shapes, is_trained) or create_blocks(shapes)
    scales = [compute_scale(np.zeros(block.shape)) for block in blocks]
    return math.sqrt(compute_dot(np.square(scales), [block.size for block in blocks]))


def tie_tensors(
    shapes: tuple[Shape, ...], parameters: Vector, update: Vector, step: Vector
) -> None:
    """Make `step` equal for the tensors that are equal in both `parameters` and `update`."""
    first_slices: dict[tuple[bytes, bytes], slice] = {}
    for part in _generate_slices(shapes):
        key = parameters[part].tobytes(), update[part].tobytes()
        step[part] = step[first_slices.setdefault(key, part)]


def _is_trained(values: Vector, update: Vector) -> bool:
    if not update.any():
        return False
    if not (square := compute_dot(values, values)):
        return True
    # Training also shrinks values of one magnitude alike, such as a new normalization's scales. An
    # update is therefore decay only if it follows the differences between the magnitudes.
    total = sum_values(np.abs(values))
    spread = math.sqrt(max(0.0, 1 - total * total / (len(values) * square)))
    difference, rounding = spread * compute_norm(update), _ROUNDING_TOLERANCE * math.sqrt(square)
    are_unequal = spread > _UNEQUAL_SPREAD or difference > 2 * rounding
    decay = min(0.0, compute_dot(update, values) / square) if are_unequal else 0.0
    limit = _DECAY_TOLERANCE * difference + rounding
    return compute_norm(update - np.float32(decay) * values) > limit


def _generate_slices(shapes: tuple[Shape, ...]) -> Iterator[slice]:
    return (slice(*pair) for pair in pairwise(accumulate(map(math.prod, shapes), initial=0)))
