"""Weighting, delay compensation, an orthogonalized step and averaging, as in release 0.1.0."""

import math
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, compute_power, sum_values
from fedpace.model.schema import Vector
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
from fedpace.released.policies.fedpace_1 import curvature, dynamics, pacing, rate, weighting
from fedpace.released.policies.fedpace_1.divergence import Guard, update_guard
from fedpace.released.policies.fedpace_1.initialization import detect_untrained

# The rows of the weights and of their sums.
_MEAN, _STALE, _GROUPS, _SAMPLES = 0, 1, slice(2, 4), slice(4, None)

# Windows are in versions. The constants were tuned on seeds 0 to 4; see journal/policy-speedup.md.
_MOMENTUM_WINDOW = 5
_SUMMARY_WINDOW = 50
# How much of each step is subtracted from the momentum's base offset.
_TRANSPORT_SHARE = 0.9
# Snapshots reach back this far even while all updates are fresh, for slow ones still in flight.
_MIN_HISTORY_AGE = 1024
# Freshness is the weighted mean of (1 + staleness)^-1/2 over its value in a typical mixed fleet.
_TYPICAL_INVERSE_ROOT_AGE = 0.4
# The step is multiplied by min(freshness, _MAX_FRESHNESS)^_FRESHNESS_EXPONENT, and by
# (count / (count + _HALF_STEP_COUNT))^_COUNT_EXPONENT for the effective update count.
_MAX_FRESHNESS, _FRESHNESS_EXPONENT = 1.2, 1.5
_HALF_STEP_COUNT, _COUNT_EXPONENT = 4, 0.7
# The inference weights average over a fraction of the progress age, plus part of the staleness.
_AVERAGING_FRACTION, _AVERAGING_AGE_RATIO, _MAX_AVERAGING_WINDOW = 0.08, 0.4, 1000


class _Summary(NamedTuple):
    """Of the recent versions' updates."""

    effective_count: float
    freshness: float
    mean_age: float


class LegacyPolicy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # The step at the full rate, relative to the weights, for typical delays and a large fleet.
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.1
    # The pace keeps a job of this length within the staleness bound before any has been seen.
    admitted_delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e12)] = 5400.0
    # Check-in admits only enough devices for `target_update_count` updates per version.
    update_budget: bool = True
    target_update_count: Annotated[int, msgspec.Meta(ge=pacing.BUFFER_SIZE)] = 512
    # A pretrained model stays unchanged while the devices' local training diverges on it.
    divergence_guard: bool = True
    # Declares version 0 untrained, which saves about two hours where the weights cannot show it.
    # It damages a trained model; see journal/pretrained-models.md.
    untrained_start: bool = False

    def initialize_state(self, context: StepContext) -> PolicyState:
        is_untrained = (self.untrained_start and context.version == 0) or detect_untrained(context)
        return {
            "scales": measure_scales(context),
            "inference": context.parameters,
            **rate.initialize_rate(is_untrained),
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
                weighting.compute_group_weights(factors, batch),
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
        factors = weighting.compute_weighting(state, batch)
        averages = MovingAverages(state, sum_values(factors.trust) / len(batch.norm))
        weighting.update_statistics(averages, batch, factors)
        share = weighting.estimate_parameter_share(batch, factors, sums[_MEAN], sums[_SAMPLES])
        weighting.update_heterogeneity(averages, batch, factors, sums[_GROUPS] / np.float32(share))
        norm = max(share * factors.typical_norm, weighting.MIN_NORM)
        if sums.any():
            averages.state["scales"] = complete_scales(state["scales"], norm, sums.shape[1])
        slowdown = pacing.measure_slowdown(state, context, len(batch.norm))
        summary = _summarize_updates(averages, factors, slowdown)

        shares = np.array([row / sum_values(row) for row in weights[[_MEAN, _STALE]]])
        offsets = sum_base_offsets(state, context, batch.staleness, shares)
        gains = dynamics.compute_gains(state, summary.mean_age)
        transient = gains.transient * dynamics.update_transient_offset(averages, context.parameters)
        direction = _compute_direction(
            averages,
            context,
            factors,
            sums=sums,
            offsets=offsets,
            transient_offset=transient,
            typical_norm=norm,
            gain_ratio=curvature.compute_gain_ratio(state, summary.freshness),
        )
        window = rate.compute_signal_window(summary.effective_count)
        has_seen_slow = pacing.has_seen_slow_devices(averages.state, self.admitted_delay_seconds)
        has_seen_slow &= averages.step_count > 2 * window  # The guard needs that many updates.
        guard = Guard.OPEN
        # Once the schedule has started, the model is untrained or outdated: nothing to protect.
        if self.divergence_guard and not state["scheduled_rate"]:
            guard = update_guard(
                averages, batch, factors, window=window, has_seen_slow_devices=has_seen_slow
            )
        relative_rate, progress_age = rate.update_rate(
            averages,
            batch,
            factors,
            relative_update=sums[_MEAN] / np.float32(norm),
            mean_base=context.parameters + offsets[_MEAN],
            window=window,
            has_seen_slow_devices=has_seen_slow,
            guard=guard,
        )
        inference_share = _compute_inference_share(averages, guard, progress_age, summary)
        if guard.is_holding:
            parameters = state["inference"]
        else:
            step_size = self._compute_step_size(summary) * relative_rate * averages.trusted_share
            scales, lag = averages.state["scales"], context.parameters - state["inference"]
            parameters = apply_orthogonal_step(context, scales, direction, step_size)
            # The inference weights lag by one averaging window, so they give the mean recent step.
            parameters += gains.momentum * inference_share * lag
            parameters += gains.pull * averages.trusted_share * offsets[_MEAN]
        step = parameters - context.parameters
        averages.state["offset"] = averages.state["offset"] - _TRANSPORT_SHARE * step

        inference = averages.state["inference"] = blend_values(
            state["inference"], parameters, inference_share
        )
        pace = pacing.update_pace(averages, context, batch, factors, self.admitted_delay_seconds)
        if self.update_budget:
            count_ratio = self.target_update_count / len(batch.norm)
            pace = pacing.add_budget(averages.state, context, pace, count_ratio)
        pace = msgspec.structs.replace(pace, is_model_held=guard != Guard.OPEN)
        history_age = max(_MIN_HISTORY_AGE, math.ceil(weighting.get_trusted_age(averages.state)))
        state = store_snapshot(averages.state, context, min(history_age, context.max_staleness))
        return StepResult(state, parameters, pace, inference, inference_share)

    def _compute_step_size(self, summary: _Summary) -> float:
        """Return the step at the full rate: smaller for staler or fewer updates."""
        count = summary.effective_count
        bases = [min(summary.freshness, _MAX_FRESHNESS), count / (count + _HALF_STEP_COUNT)]
        delay_factor, count_factor = compute_power(bases, [_FRESHNESS_EXPONENT, _COUNT_EXPONENT])
        return float(self.learning_rate * delay_factor * count_factor)


def _compute_inference_share(
    averages: MovingAverages, guard: Guard, progress_age: float, summary: _Summary
) -> float:
    """Return how far the inference weights move toward the training weights."""
    if guard != Guard.OPEN:
        return float(guard == Guard.PASSED)
    window = _AVERAGING_FRACTION * progress_age + _AVERAGING_AGE_RATIO * summary.mean_age
    return averages.trusted_share / min(window, _MAX_AVERAGING_WINDOW)


def _summarize_updates(
    averages: MovingAverages, factors: weighting.Weighting, slowdown: float
) -> _Summary:
    """A slower pace lowers the staleness but not the delay, so freshness uses the requested one."""
    shares = factors.unclipped / sum_values(factors.unclipped)
    latest = _Summary(
        effective_count=1 / compute_dot(shares, shares),
        freshness=compute_dot(shares, 1 / np.sqrt(slowdown * factors.ages))
        / _TYPICAL_INVERSE_ROOT_AGE,
        mean_age=compute_dot(shares, factors.ages),
    )
    return _Summary(*averages.advance("update_summary", latest, _SUMMARY_WINDOW).tolist())


def _compute_direction(
    averages: MovingAverages,
    context: StepContext,
    factors: weighting.Weighting,
    *,
    sums: Vector,
    offsets: Vector,
    transient_offset: Vector,
    typical_norm: float,
    gain_ratio: float,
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
        base_offset=blend_values(offset, latest_offset, LATEST_SHARE) + transient_offset,
        typical_norm=typical_norm,
        gain_ratio=gain_ratio,
    )
    return direction
