"""Protects a pretrained model on which the devices' local training diverges.

A centrally trained model is often sharper than the devices' learning rate allows, and their
updates lead away from it. A stable job's squared norm is at most a constant times the loss that
it started from, while a diverging one grows exponentially. So the steepness, norm / sqrt(loss),
gets a long upper tail. The updates cannot tell whether following them would still be a gain, so
the reported losses decide that in a trial. Without losses, there is no trial.
"""

import enum
import math

import numpy as np

from fedpace.model.arithmetic import (
    Float64Array,
    compute_dot,
    compute_exponential,
    compute_logarithm,
    sum_values,
)
from fedpace.policy.averaging import MovingAverages
from fedpace.policy.interface import PolicyState, UpdateBatch
from fedpace.released.policies.fedpace_1.weighting import Weighting

# An outlier exceeds a multiple of a quantile of the steepness: (probability, multiple). The lower
# quantile also works if most jobs diverge, but norms alone vary too much for it.
_LIMIT_WITH_LOSSES, _LIMIT_WITHOUT_LOSSES = (0.25, 5.5), (0.5, 4.0)
_QUANTILE_GAIN = 3.0
_MAX_OUTLIER_SHARE = 0.06  # Stable fleets have up to 4%.
# Added to each loss, relative to the median: one minibatch can have a loss near 0 by chance.
_LOSS_OFFSET = 0.3
_LOSS_RANGE = (1e-30, 1e30)  # Keeps every ratio of two losses finite.
_MAX_LOG_LOSS_RATIO, _MAX_DEVIATION = 4.0, 3.0
# A trial ends when the loss has changed by this share, plus a multiple of its standard error.
_MIN_LOSS_CHANGE, _STANDARD_ERROR_COUNT = 0.08, 3.5
_OUTDATED_LOSS_RATIO = 2.5
# In multiples of `window`. A failure must be noticed sooner than a gain.
_SHARE_WINDOWS, _LOSS_WINDOWS, _RECENT_LOSS_WINDOWS, _TRIAL_WINDOWS = 4, 6, 2, 600


class Guard(enum.IntEnum):
    OPEN = 0
    WAITING = 1  # The model is held until a trial can start.
    TRIAL = 2  # Only the training weights move.
    PASSED = 3  # For one version, whose training weights become the inference weights.
    FAILED = 4  # The model is held until the divergence ends.
    OUTDATED = 5  # Drift has ruined the held model, so the schedule restarts.

    @property
    def is_holding(self) -> bool:
        """Whether the training weights are set to the inference weights."""
        return self in (Guard.WAITING, Guard.FAILED)


def update_guard(
    averages: MovingAverages,
    batch: UpdateBatch,
    weighting: Weighting,
    *,
    window: float,
    has_seen_slow_devices: bool,
) -> Guard:
    """Return this version's guard, given a `window` of versions that holds 100 updates or more."""
    state, guard = averages.state, Guard(int(averages.state.get("guard", Guard.OPEN)))
    loss_ratios = _update_losses(averages, batch, weighting, window)
    _update_outlier_share(averages, batch.norm / np.sqrt(loss_ratios + _LOSS_OFFSET), window)
    previous = guard
    if guard == Guard.TRIAL:
        failing_loss = state["trial_loss"] * _compute_margin(state, "recent_loss")
        is_expired = averages.step_count > state["guard_step"] + _TRIAL_WINDOWS * window
        if is_expired or state["recent_loss"] > failing_loss:
            # The trial's weights may have had few outliers. The restored ones must prove it anew.
            guard, state["outlier_share"] = Guard.FAILED, np.array(1.0)
        elif state["mean_loss"] * _compute_margin(state, "mean_loss") < state["trial_loss"]:
            guard = Guard.PASSED
    elif averages.step_count < window or state.get("outlier_share", 0.0) <= _MAX_OUTLIER_SHARE:
        guard = Guard.OPEN
    elif guard == Guard.FAILED:
        if state["mean_loss"] > _OUTDATED_LOSS_RATIO * state["trial_loss"]:
            guard = Guard.OUTDATED
    else:
        is_measured = "mean_loss" in state and averages.step_count > _LOSS_WINDOWS * window
        guard = Guard.TRIAL if is_measured and has_seen_slow_devices else Guard.WAITING
        state["trial_loss"] = state.get("mean_loss", np.array(0.0))
    if guard != previous:
        state["guard"], state["guard_step"] = np.array(guard.value), state["step_count"]
    return guard


def _compute_margin(state: PolicyState, name: str) -> float:
    """Return the ratio from which an average differs from the loss before the trial."""
    error = math.sqrt(state[f"{name}_variance"] + state["mean_loss_variance"])
    return 1 + _MIN_LOSS_CHANGE + _STANDARD_ERROR_COUNT * error


def _update_losses(
    averages: MovingAverages, batch: UpdateBatch, weighting: Weighting, window: float
) -> Float64Array:
    """Return each loss over the recent median; 1 where it is missing or not positive."""
    ratios, has_loss = np.ones(len(batch.norm)), batch.training_loss > 0
    if has_loss.any():
        logarithms = compute_logarithm(batch.training_loss[has_loss].clip(*_LOSS_RANGE))
        center = averages.advance_scalar("log_loss", np.median(logarithms), window)
        ratios[has_loss] = compute_exponential(np.minimum(logarithms - center, _MAX_LOG_LOSS_RATIO))
        weights, unit = weighting.participation * has_loss, float(compute_exponential(center))
        loss = unit * compute_dot(weights, ratios) / sum_values(weights)
        # Each version is one sample, because its updates are not independent ones.
        deviation = min(loss / float(averages.state.get("recent_loss", loss)) - 1, _MAX_DEVIATION)
        for name, count in [("mean_loss", _LOSS_WINDOWS), ("recent_loss", _RECENT_LOSS_WINDOWS)]:
            averages.advance(name, loss, count * window)
            averages.accumulate_variance(f"{name}_variance", deviation * deviation, count * window)
    return ratios


def _update_outlier_share(averages: MovingAverages, steepness: Float64Array, window: float) -> None:
    if len(logarithms := compute_logarithm(steepness[steepness > 0])):
        level, ratio = _LIMIT_WITH_LOSSES if "log_loss" in averages.state else _LIMIT_WITHOUT_LOSSES
        # A running quantile, because a version may hold a single update.
        center = float(averages.state.get("log_steepness", np.median(logarithms)))
        excess = level - np.count_nonzero(logarithms < center) / len(logarithms)
        center = averages.advance_scalar("log_steepness", center + _QUANTILE_GAIN * excess, window)
        share = np.count_nonzero(logarithms > center + compute_logarithm(ratio)) / len(logarithms)
        averages.advance("outlier_share", share, _SHARE_WINDOWS * window)
