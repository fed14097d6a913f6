"""Limits on the movement where the fitted curvature does not keep it stable.

The fit needs versions whose updates have different base models, and has one gain for all blocks.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, compute_norm
from fedpace.model.schema import Vector

_SECANT_WINDOW = 32  # In versions.
_TRAVEL_RATIO = 0.5
# A value whose updates are under this share of its block's moves by about its mean update.
_MIN_VALUE_SHARE = 0.1


class Secant(NamedTuple):
    """The means of -u * b and b * b, for changes u of the recent update and b of its base model."""

    agreement: float = 0.0
    energy: float = 0.0


def advance_secant(secant: Secant, update_change: Vector, base_change: Vector) -> Secant:
    agreement = -compute_dot(update_change, base_change)
    energy = compute_dot(base_change, base_change)
    return Secant(
        secant.agreement + (agreement - secant.agreement) / _SECANT_WINDOW,
        secant.energy + (energy - secant.energy) / _SECANT_WINDOW,
    )


def limit_movement(movement: Vector, update: Vector, secant: Secant) -> Vector:
    """Return `movement`, shortened if it would remove more than the whole error.

        removed share = (agreement / energy) * (movement . update) / (update . update)

    An oscillation dominates both factors as soon as it exceeds the noise.
    """
    removed = secant.agreement * max(0.0, compute_dot(movement, update))
    limit = secant.energy * compute_dot(update, update)
    return movement * np.float32(limit / removed) if removed > limit else movement


def limit_values(movement: Vector, update: Vector, sizes: Vector) -> Vector:
    """Return a block's `movement`, where `sizes` has the size of one update for each value.

    The step mixes the values of a block, which would also move one that is sensitive and therefore
    trained at a far lower rate than the others.
    """
    limit = np.float32(_MIN_VALUE_SHARE * compute_norm(sizes) / math.sqrt(sizes.size))
    if not (is_small := sizes < limit).any():
        return movement
    shares = np.square(np.square(np.minimum(sizes / limit, 1)))
    return np.where(is_small, update + shares * (movement - update), movement)


def limit_radius(radius: float, share: float, update: Float64Array, travel: Float64Array) -> float:
    """Return the radius of a block whose updates are small; `share` is below 1.

    Such a block is either sensitive, and trained at a low rate for that reason, or far from its
    optimum. Only in the second case does `update` continue `travel`, the block's recent movement.
    """
    progress = compute_dot(update, travel) / (compute_norm(update) * math.sqrt(update.size) or 1)
    return min(radius, share * radius + _TRAVEL_RATIO * max(0.0, progress))
