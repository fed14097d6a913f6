"""Spreads the updates of a group that uploads all at once over the following versions.

One step carries at most a usual version's weight, so a batch would otherwise lose most of its own.
A batch is spread only if it recurs: its devices took their base models when an earlier batch
arrived or, with an admitted delay, at any time after one. Any other is a burst after an outage, and
counts little. So does one from before the model's last large change.
"""

from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.averaging import blend_values
from fedpace.policy.interface import StepContext, UpdateBatch
from fedpace.policy.recent import compute_quantiles
from fedpace.released.policies.fedpace_3.optimizer import WeightedUpdates
from fedpace.released.policies.fedpace_3.signals import MEAN
from fedpace.released.policies.fedpace_3.weighting import Weighting

_MIN_SIZE_RATIO = 3.0  # Of a batch's total weight to a usual version's.
_BATCH_COUNT = 256
# The earlier batch is within this share of the staleness, and has this share of the updates.
_STALENESS_TOLERANCE, _MIN_EARLIER_SHARE = 0.125, 0.25
_MIN_DISCOUNT = 0.5


class BacklogState(NamedTuple):
    means: Vector  # The deferred updates' mean, and their mean base model. Empty without any.
    batches: Float64Array  # The version and the update count of each recent batch.
    weight: float = 0.0  # In usual versions.
    remaining_version_count: float = 0.0


def initialize_backlog() -> BacklogState:
    return BacklogState(np.zeros(0, np.float32), np.zeros((0, 2)))


def compute_multiplier(
    state: BacklogState,
    context: StepContext,
    batch: UpdateBatch,
    factors: Weighting,
    admitted_delay_seconds: float,
) -> float:
    """Return the ratio of the version's whole weight to the part that its own step applies."""
    staleness, (versions, counts) = _compute_median_staleness(batch), state.batches.T
    # The number of versions from each earlier batch to this one's base models.
    leads, tolerance = context.version - staleness - versions, _STALENESS_TOLERANCE * staleness
    (delay_seconds,) = compute_quantiles(batch.delay_seconds, 0.5)
    is_admitted = factors.size_ratio > _MIN_SIZE_RATIO and delay_seconds <= admitted_delay_seconds
    is_earlier = (leads >= -tolerance) & ((leads <= tolerance) | is_admitted)
    is_recurring = sum_values(counts[is_earlier]) >= _MIN_EARLIER_SHARE * len(batch.norm)
    (discount,) = compute_quantiles(factors.discount, 0.5)
    return factors.reduction if is_recurring and discount >= _MIN_DISCOUNT else 1.0


def advance_backlog(
    state: BacklogState,
    context: StepContext,
    batch: UpdateBatch,
    updates: WeightedUpdates,
    multiplier: float,
) -> tuple[BacklogState, WeightedUpdates]:
    """Return the next state, and `updates` with this step's part of the batch and the backlog."""
    factors, weights, sums, offsets = updates
    if factors.size_ratio > _MIN_SIZE_RATIO:
        batches = np.vstack([state.batches, [context.version, len(batch.norm)]])
        state = state._replace(batches=batches[-_BATCH_COUNT:])
    weights, sums, offsets = weights.copy(), sums.copy(), offsets.copy()
    if multiplier > 1 and (total := sum_values(weights[MEAN])) > 1e-20:
        means = np.array([sums[MEAN] / total, context.parameters + offsets[MEAN] / total])
        weight = total * (1 - 1 / multiplier)
        share = weight / (state.weight + weight)
        # The updates are released at the rate at which they would have arrived one by one.
        version_count = max(1 + _compute_median_staleness(batch), weight)
        state = state._replace(
            means=blend_values(state.means, means, share) if state.weight else means,
            weight=state.weight + weight,
            remaining_version_count=share * version_count
            + (1 - share) * state.remaining_version_count,
        )
        for rows in (weights, sums, offsets):
            rows[MEAN] /= multiplier
    if state.weight:
        weight = state.weight / max(1.0, state.remaining_version_count)
        update, base = state.means
        share = weight / (1 + weight)
        sums[MEAN] = blend_values(sums[MEAN], update, share)
        offsets[MEAN] = blend_values(offsets[MEAN], base - context.parameters, share)
        state = state._replace(
            weight=state.weight - weight, remaining_version_count=state.remaining_version_count - 1
        )
    if not state.weight:
        state = initialize_backlog()._replace(batches=state.batches)
    return state, WeightedUpdates(factors, weights, sums, offsets)


def _compute_median_staleness(batch: UpdateBatch) -> float:
    return compute_quantiles(batch.staleness.astype(np.float64), 0.5)[0]
