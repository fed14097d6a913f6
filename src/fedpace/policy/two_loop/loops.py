"""The moving averages of the updates and of their base models.

    correction = the full window's mean of (update - recent mean update)

The recent mean is fast, but represents only fast devices. Adding the correction gives a
complementary filter: over a long time every update counts equally, and so does every device.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.two_loop.plan import FULL, RECENT, HeaderState, Plan
from fedpace.policy.two_loop.stability import Secant, advance_secant
from fedpace.policy.two_loop.storage import HalfVector
from fedpace.policy.two_loop.threads import map_parts


class Loops(NamedTuple):
    """Each model is an offset from the current one."""

    recent_update: Vector
    recent_base: Vector
    correction: Vector
    slow_base: Vector  # The mean base model of the full window's slow updates.
    correction_variance: float  # The squared norm that noise alone gives the correction.
    # The sums of share^2 * norm^2 and of share^2 over the recent window's updates.
    recent_power: float
    recent_square_mass: float
    secant: Secant

    def compute_recent_variance(self) -> float:
        """Return the squared norm that noise alone gives `recent_update`."""
        mean_power = self.recent_square_mass * compute_dot(self.recent_update, self.recent_update)
        if mean_power >= self.recent_power or self.recent_square_mass >= 1:
            return 0.0
        return (self.recent_power - mean_power) / (1 - self.recent_square_mass)

    def compute_update_sizes(self, header: HeaderState, sample: Vector) -> Vector:
        """Return the largest of three estimates of each value's magnitude in one update.

        `sample` is like an update of unit norm. The means cover the values that few jobs change.
        """
        sizes = np.abs(sample) * np.float32(header.usual.median_norm)
        for mean, window in ((self.recent_update, header.recent), (self.correction, header.full)):
            np.maximum(sizes, np.abs(mean) * np.float32(math.sqrt(window.mass)), out=sizes)
        return sizes


class StoredLoops(NamedTuple):
    vectors: tuple[HalfVector, ...]
    correction_variance: float = 0.0
    recent_power: float = 0.0
    recent_square_mass: float = 0.0
    secant: Secant = Secant()


def start_loops(size: int) -> StoredLoops:
    return StoredLoops((HalfVector.from_vector(np.zeros(size, np.float32)),) * 4)


def advance_loops(
    stored: StoredLoops, plan: Plan, norms: Float64Array, sums: Vector, offsets: Vector
) -> Loops:
    def advance_mean(mean: Vector, share: float, total: Vector) -> Vector:
        return np.float32(1 - share) * mean + total

    vectors = map_parts(HalfVector.to_vector, stored.vectors, sums.shape[1])
    update, base, correction, slow_base = vectors
    recent_shares = plan.base_weights[RECENT]
    recent_share, full_share = sum_values(recent_shares), sum_values(plan.full_shares)
    recent_update = advance_mean(update, recent_share, sums[RECENT])
    recent_base = advance_mean(base, recent_share, offsets[RECENT])
    innovation = sums[FULL] / np.float32(plan.full_scale) - np.float32(full_share) * recent_update
    errors = (plan.full_shares - full_share / recent_share * recent_shares) * plan.scaling * norms
    retention = (1 - full_share) * (1 - full_share)
    recent_norms = recent_shares * plan.scaling * norms
    recent_retention = (1 - recent_share) * (1 - recent_share)
    return Loops(
        recent_update,
        recent_base,
        advance_mean(correction, full_share, innovation),
        advance_mean(slow_base, sum_values(plan.base_weights[FULL]), offsets[FULL]),
        retention * stored.correction_variance + compute_dot(errors, errors),
        recent_retention * stored.recent_power + compute_dot(recent_norms, recent_norms),
        recent_retention * stored.recent_square_mass + compute_dot(recent_shares, recent_shares),
        advance_secant(stored.secant, recent_update - update, recent_base - base),
    )


def store_loops(loops: Loops, change: Vector) -> StoredLoops:
    """Return the stored form, after the current model has moved by `change`."""
    update, recent_base, correction, slow_base = loops[:4]
    vectors = update, recent_base - change, correction, slow_base - change
    return StoredLoops(tuple(map_parts(HalfVector.from_vector, vectors, len(change))), *loops[4:])
