"""The default policy: weighting, delay compensation, an orthogonalized step and averaging."""

import math
from typing import Annotated

import msgspec
import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, compute_power, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.adaptive import curvature, pacing, rate, weighting
from fedpace.policy.averaging import MovingAverages, blend_values
from fedpace.policy.blocks import create_blocks
from fedpace.policy.history import store_snapshot, sum_base_offsets
from fedpace.policy.interface import Pace, PolicyState, StepContext, StepResult, UpdateBatch
from fedpace.policy.orthogonalization import (
    LATEST_SHARE,
    apply_orthogonal_step,
    complete_scales,
    measure_scales,
)

# The rows of the weights and of their sums.
_MEAN, _STALE, _GROUPS, _SAMPLES = 0, 1, slice(2, 4), slice(4, None)

_MOMENTUM_WINDOW = 6.7
# How much of each step is subtracted from the momentum's base offset.
_TRANSPORT_SHARE = 0.8
_MIN_HISTORY_AGE = 1024
_STATISTICS_WINDOW = 50
_TYPICAL_FRESHNESS, _FRESHNESS_EXPONENT = 0.4, 1.25
_SATURATION_COUNT, _COUNT_EXPONENT = 40, 0.25
_AVERAGING_FRACTION, _AVERAGING_AGE_RATIO, _MAX_AVERAGING_WINDOW = 0.09, 0.6, 1000


class AdaptivePolicy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # The step at the full rate, relative to the weights, for typical delays and a large fleet.
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.054
    # The pace keeps a job of this length within the staleness bound before any has been seen.
    admitted_delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 5400.0
    # Check-in admits only enough devices for `target_update_count` updates per version.
    update_budget: bool = True
    target_update_count: Annotated[int, msgspec.Meta(ge=pacing.BUFFER_SIZE)] = 512

    def initialize_state(self, context: StepContext) -> PolicyState:
        return {
            "scales": measure_scales(context),
            "inference": context.parameters,
            **rate.initialize_rate(context),
        }

    def get_initial_pace(self) -> Pace:
        return Pace(pacing.BUFFER_SIZE, 0.0, 5.0)

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        factors = weighting.compute_weighting(state, batch)
        return np.vstack(
            [
                factors.clipped,
                curvature.compute_regression_weights(factors),
                weighting.compute_group_weights(factors) * factors.inverse_norms,
                curvature.compute_sample_weights(factors),
            ]
        )

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        factors, update_count = weighting.compute_weighting(state, batch), len(batch.norm)
        averages = MovingAverages(state, sum_values(factors.trust) / update_count)
        weighting.update_statistics(averages, batch, factors)
        share = weighting.estimate_parameter_share(batch, factors, sums[_MEAN], sums[_SAMPLES])
        norm = max(share * factors.typical_norm, weighting.MIN_NORM)
        weighting.update_heterogeneity(averages, factors, sums[_GROUPS] / np.float32(share))
        pace = pacing.update_pace(averages, context, batch, factors, self.admitted_delay_seconds)
        if self.update_budget:
            pace = pacing.add_budget(
                averages.state, context, pace, update_count, self.target_update_count
            )
        scales = complete_scales(state["scales"], norm * bool(sums.any()), len(context.parameters))
        averages.state["scales"] = scales

        shares = np.array([row / sum_values(row) for row in weights[[_MEAN, _STALE]]])
        offsets = sum_base_offsets(state, context, batch.staleness, shares)
        direction = _compute_direction(averages, context, factors, sums, offsets, norm)
        count, freshness, mean_age = _summarize_updates(averages, factors)
        relative_rate = rate.update_rate(
            averages,
            batch,
            factors,
            relative_update=sums[_MEAN] / np.float32(norm),
            mean_base=context.parameters + offsets[_MEAN],
            effective_count=count,
        )
        step_size = self.learning_rate * relative_rate * averages.trusted_share
        step_size *= float(compute_power(freshness / _TYPICAL_FRESHNESS, _FRESHNESS_EXPONENT))
        step_size *= float(compute_power(count / (count + _SATURATION_COUNT), _COUNT_EXPONENT))
        parameters = apply_orthogonal_step(context, scales, direction, step_size)
        step = parameters - context.parameters
        averages.state["offset"] = averages.state["offset"] - _TRANSPORT_SHARE * step

        # The schedule reaches this rate after `equivalent_age` versions.
        equivalent_age = rate.DECAY_VERSIONS / (relative_rate * relative_rate)
        window = _AVERAGING_FRACTION * equivalent_age + _AVERAGING_AGE_RATIO * mean_age
        window = min(window, _MAX_AVERAGING_WINDOW)
        inference = averages.accumulate("inference", parameters, window)
        history_age = max(_MIN_HISTORY_AGE, math.ceil(weighting.get_trusted_age(averages.state)))
        state = store_snapshot(averages.state, context, min(history_age, context.max_staleness))
        return StepResult(state, parameters, pace, inference, averages.trusted_share / window)


def _compute_direction(
    averages: MovingAverages,
    context: StepContext,
    factors: weighting.Weighting,
    sums: Vector,
    offsets: Vector,
    typical_norm: float,
) -> Vector:
    """Return the momentum of the mean update, corrected for the distance from its base models."""
    latest_offset = offsets[_MEAN] * np.float32(sum_values(factors.clipped))
    momentum = averages.accumulate("momentum", sums[_MEAN], _MOMENTUM_WINDOW)
    offset = averages.accumulate("offset", latest_offset, _MOMENTUM_WINDOW)
    direction = blend_values(momentum, sums[_MEAN], LATEST_SHARE)
    direction += curvature.compute_correction(
        averages,
        create_blocks(context.shapes),
        samples=sums[_SAMPLES],
        stale_update=sums[_STALE],
        stale_base=context.parameters + offsets[_STALE],
        base_offset=blend_values(offset, latest_offset, LATEST_SHARE),
        typical_norm=typical_norm,
    )
    return direction


def _summarize_updates(averages: MovingAverages, factors: weighting.Weighting) -> list[float]:
    """Return the recent effective update count, mean of age^-1/2 and mean age."""
    shares = factors.unclipped / sum_values(factors.unclipped)
    values = [
        1 / compute_dot(shares, shares),
        factors.compute_mean(1 / np.sqrt(factors.ages)),
        factors.compute_mean(factors.ages),
    ]
    return list(map(float, averages.advance("update_summary", values, _STATISTICS_WINDOW)))
