"""Each update's weight: participation * trust * recency * (age + offset)^-exponent * clipping.

The exponent follows the measured difference between stale and fresh updates. If they agree on
average, stale ones add only delay and are discounted. If not, slow devices hold their own data.
"""

import math
from dataclasses import dataclass

import numpy as np

from fedpace.model.arithmetic import (
    Float64Array,
    compute_dot,
    compute_exponential,
    compute_logarithm,
    compute_norm,
    compute_power,
    sum_rows,
    sum_values,
)
from fedpace.model.schema import Vector
from fedpace.policy.averaging import MovingAverages
from fedpace.policy.interface import PolicyState, UpdateBatch
from fedpace.released.policies.fedpace_1.quantiles import add_to_histogram, get_quantile

# The minimum keeps the weight strictly decreasing in staleness.
_MIN_EXPONENT, _EXPONENT_RANGE = 0.02, 0.7
_AGE_OFFSET = 3
# At the full rate, this heterogeneity leaves half of _EXPONENT_RANGE.
_HETEROGENEITY_SCALE, _MIN_HETEROGENEITY_RATE = 0.06, 0.04
_HETEROGENEITY_WINDOW = 150
# Recency is 1/2 at this share of the schedule's age plus the offset.
_RECENT_AGE_SHARE, _SCHEDULE_AGE_OFFSET = 0.33, 30
# Participation is (gap ratio + offset)^exponent. The ratio is the time since the device's previous
# job over the typical such time. An exponent of 1 would remove the bias but add too much noise.
# It is higher where slow devices hold their own data.
_PARTICIPATION_EXPONENT, _PARTICIPATION_EXPONENT_RANGE = 0.6, 0.2
_GAP_RATIO_OFFSET, _FIRST_GAP_RATIO, _MAX_GAP_RATIO = 0.2, 3.0, 4.0
_MIN_GAP_SECONDS = 1e-3
# Multiples of the typical norm, to which an update is clipped in the step and in the statistics.
_CLIP_RATIO, _MAX_NORM_RATIO = 1.5, 3.0
# A version carries at most this many times the usual total weight.
_MAX_TOTAL_RATIO = 2.0
# Smaller norms count as zero, so that their inverses fit in float32 with room to spare.
MIN_NORM = 1e-20


@dataclass(frozen=True)
class Weighting:
    """One value per update, apart from `typical_norm`."""

    ages: Float64Array  # 1 + staleness.
    participation: Float64Array
    trust: Float64Array
    recency: Float64Array
    unclipped: Float64Array  # participation * trust * recency * discount.
    clipped: Float64Array  # The weights in the receipts. They add up to about 1.
    inverse_norms: Float64Array  # 0 for an all-zero update.
    typical_norm: float  # Positive.

    def compute_mean(self, values: Float64Array) -> float:
        return compute_dot(self.unclipped, values) / sum_values(self.unclipped)


def compute_weighting(state: PolicyState, batch: UpdateBatch) -> Weighting:
    ages = (1 + batch.staleness).astype(np.float64)
    participation = _compute_participation(state, batch.gap_seconds)
    trust = np.ones(len(ages))
    if "age_histogram" in state:
        trust = 1 / (1 + np.square(np.square(np.square(ages / get_trusted_age(state)))))
    recency = _compute_recency(state, ages)
    exponent = _MIN_EXPONENT + _EXPONENT_RANGE * get_homogeneity(state)
    discount = compute_power((ages + _AGE_OFFSET) / _AGE_OFFSET, -exponent)
    unclipped = participation * trust * recency * discount

    is_nonzero = batch.norm > MIN_NORM
    inverse_norms = is_nonzero / np.maximum(batch.norm, MIN_NORM)
    typical_norm = float(state.get("typical_norm", 0.0))
    if not typical_norm:
        typical_norm = float(np.median(batch.norm[is_nonzero])) if is_nonzero.any() else 1.0
    clipping = 1 / np.maximum(1, batch.norm / (_CLIP_RATIO * typical_norm))
    # Dividing by the version's own total would cancel the discount when all of it is stale.
    total = sum_values(unclipped)
    divisor = max(float(state.get("typical_total", total)), total / _MAX_TOTAL_RATIO)
    clipped = unclipped * clipping / divisor
    return Weighting(
        ages, participation, trust, recency, unclipped, clipped, inverse_norms, typical_norm
    )


def get_trusted_age(state: PolicyState) -> float:
    """Return the age at which trust is 1/2. At three times that age it is 1/6,562."""
    return 2 * get_quantile(state["age_histogram"], 0.98) + 4


def get_homogeneity(state: PolicyState) -> float:
    """Return 1 if stale and fresh updates agree on average, and about 0 if they differ."""
    # While the model moves fast, delay alone makes the two groups differ.
    rate = max(float(state.get("relative_rate", 1.0)), _MIN_HETEROGENEITY_RATE)
    ratio = float(state.get("heterogeneity", 0.0)) / (_HETEROGENEITY_SCALE * math.sqrt(rate))
    return 1 / (1 + ratio * ratio)


def compute_group_weights(weighting: Weighting, batch: UpdateBatch) -> Float64Array:
    """Return rows that sum the fresh and the stale updates, in units of the typical norm.

    Clipping is loose, because the updates of poorly fitted data are the large ones.
    """
    divisors = np.maximum(weighting.typical_norm, batch.norm / _MAX_NORM_RATIO)
    return _compute_memberships(weighting) / divisors


def estimate_parameter_share(
    batch: UpdateBatch, weighting: Weighting, mean_update: Vector, samples: Vector
) -> float:
    """Return about how much of the header norms the parameters account for; 1 for most models.

    A header's norm also covers running statistics, which can be thousands of times larger. For
    unit-length updates, the squares of the mean and of the covariance samples add up to about 1.
    """
    length = compute_dot(weighting.clipped, batch.norm)
    coherence = compute_norm(mean_update) / (length or 1.0)
    share = math.sqrt(2 * (coherence * coherence + compute_dot(samples, samples)))
    return min(1.0, max(share, MIN_NORM)) if share else 1.0


def update_statistics(averages: MovingAverages, batch: UpdateBatch, weighting: Weighting) -> None:
    """Advance what `compute_weighting` reads, apart from the heterogeneity."""
    add_to_histogram(averages.state, "age_histogram", weighting.ages, weighting.participation)
    averages.advance_scalar("typical_total", sum_values(weighting.unclipped), 20)
    if len(norms := batch.norm[weighting.inverse_norms > 0]):
        limited = np.minimum(norms, _MAX_NORM_RATIO * weighting.typical_norm)
        averages.advance_scalar("typical_norm", sum_values(limited) / len(limited), 10)
    if len(gaps := batch.gap_seconds[~np.isnan(batch.gap_seconds)]):
        logarithms = compute_logarithm(np.maximum(gaps, _MIN_GAP_SECONDS))
        averages.advance_scalar("log_gap", sum_values(logarithms) / len(gaps), 50)


def update_heterogeneity(
    averages: MovingAverages, batch: UpdateBatch, weighting: Weighting, sums: Vector
) -> None:
    """Estimate the squared distance between the two groups' mean updates.

    `sums` has one row per group. Sampling noise is subtracted, so equal groups give about 0.
    """
    window = _HETEROGENEITY_WINDOW
    totals = averages.accumulate(
        "group_totals", sum_rows(_compute_memberships(weighting).T), window
    )
    fresh, stale = averages.accumulate("group_sums", sums, window) / totals[:, None]
    lengths = (compute_group_weights(weighting, batch) * batch.norm).T
    products = sum_rows(lengths[:, :, None] * lengths[:, None, :])
    covariance = averages.accumulate_variance("group_variance", products, window)
    signed_inverses = np.array([1, -1]) / totals
    noise = compute_dot(covariance, signed_inverses[:, None] * signed_inverses)
    difference = fresh - stale
    heterogeneity = max(0.0, compute_dot(difference, difference) - noise)
    averages.state["heterogeneity"] = np.array(heterogeneity)


def _compute_memberships(weighting: Weighting) -> Float64Array:
    """Return how much each update counts as fresh (row 0) and as stale (row 1)."""
    ages = weighting.ages
    return np.array([1 / np.sqrt(ages), ages * ages * weighting.recency]) * weighting.trust


def _compute_recency(state: PolicyState, ages: Float64Array) -> Float64Array:
    """The model changes most just after a restart, so updates from then describe another model."""
    if "schedule_age" not in state:
        return np.ones(len(ages))
    ratios = ages / (_RECENT_AGE_SHARE * (float(state["schedule_age"]) + _SCHEDULE_AGE_OFFSET))
    return 1 / (1 + ratios * ratios * ratios * np.sqrt(ratios))


def _compute_participation(state: PolicyState, gap_seconds: Float64Array) -> Float64Array:
    """A device that contributes rarely gets more weight each time."""
    gaps = np.maximum(gap_seconds, _MIN_GAP_SECONDS)
    ratios = np.ones(len(gaps))
    if "log_gap" in state:
        ratios = np.minimum(gaps / compute_exponential(state["log_gap"]), _MAX_GAP_RATIO)
    ratios[np.isnan(gap_seconds)] = _FIRST_GAP_RATIO
    increase = _PARTICIPATION_EXPONENT_RANGE * (1 - get_homogeneity(state))
    return compute_power(ratios + _GAP_RATIO_OFFSET, _PARTICIPATION_EXPONENT + increase)
