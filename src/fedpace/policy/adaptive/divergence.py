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
from fedpace.policy.adaptive.weighting import Weighting
from fedpace.policy.averaging import MovingAverages
from fedpace.policy.interface import PolicyState, UpdateBatch

# An outlier is four times steeper than the median. Stable fleets have up to 4% of them.
_LOG_OUTLIER_RATIO, _MAX_OUTLIER_SHARE = 1.386, 0.06
# Added to each loss, relative to the median: one minibatch can have a loss near 0 by chance.
_LOSS_OFFSET = 0.3
_LOSS_RANGE = (1e-30, 1e30)  # Keeps every ratio of two losses finite.
_MAX_LOG_LOSS_RATIO, _MAX_DEVIATION = 4.0, 3.0
# A trial ends when the loss has changed by this share, plus a multiple of its standard error.
_MIN_LOSS_CHANGE, _STANDARD_ERROR_COUNT = 0.08, 3.5
# In multiples of `window`. A failure must be noticed sooner than a gain.
_SHARE_WINDOWS, _LOSS_WINDOWS, _RECENT_LOSS_WINDOWS, _TRIAL_WINDOWS = 4, 6, 2, 600


class Guard(enum.IntEnum):
    OPEN = 0
    WAITING = 1  # The model is held until a trial can start.
    TRIAL = 2  # Only the training weights move.
    PASSED = 3  # For one version, whose training weights become the inference weights.
    FAILED = 4  # The model is held until the divergence ends.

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
    if guard == Guard.TRIAL:
        is_expired = averages.step_count > state["trial_step"] + _TRIAL_WINDOWS * window
        if is_expired or _compare_loss(state, "recent_loss") > 0:
            # The trial's weights may have had few outliers. The restored ones must prove it anew.
            guard, state["outlier_share"] = Guard.FAILED, np.array(1.0)
        elif _compare_loss(state, "mean_loss") < 0:
            guard = Guard.PASSED
    elif state.get("outlier_share", 0.0) <= _MAX_OUTLIER_SHARE:
        guard = Guard.OPEN
    elif guard != Guard.FAILED:
        is_measured = "mean_loss" in state and averages.step_count > _LOSS_WINDOWS * window
        guard = Guard.TRIAL if is_measured and has_seen_slow_devices else Guard.WAITING
        if guard == Guard.TRIAL:
            state["trial_loss"], state["trial_step"] = state["mean_loss"], state["step_count"]
    state["guard"] = np.array(guard.value)
    return guard


def _compare_loss(state: PolicyState, name: str) -> int:
    """Return whether an average is clearly above (1) or below (-1) the loss before the trial."""
    error = math.sqrt(state[f"{name}_variance"] + state["mean_loss_variance"])
    limit = 1 + _MIN_LOSS_CHANGE + _STANDARD_ERROR_COUNT * error
    ratio = float(state[name] / state["trial_loss"])
    return int(ratio > limit) - int(ratio * limit < 1)


def _update_losses(
    averages: MovingAverages, batch: UpdateBatch, weighting: Weighting, window: float
) -> Float64Array:
    """Return each loss over the recent median; 1 where it is missing or not positive."""
    ratios, has_loss = np.ones(len(batch.norm)), batch.training_loss > 0
    if has_loss.any():
        logarithms = compute_logarithm(batch.training_loss[has_loss].clip(*_LOSS_RANGE))
        center = averages.advance_scalar("log_loss", np.median(logarithms), window)
        ratios[has_loss] = compute_exponential(np.minimum(logarithms - center, _MAX_LOG_LOSS_RATIO))
        weights = weighting.participation * has_loss
        unit = float(compute_exponential(center))
        loss = unit * compute_dot(weights, ratios) / sum_values(weights)
        # Each version is one sample, because its updates are not independent ones.
        deviation = min(loss / float(averages.state.get("recent_loss", loss)) - 1, _MAX_DEVIATION)
        for name, count in [("mean_loss", _LOSS_WINDOWS), ("recent_loss", _RECENT_LOSS_WINDOWS)]:
            averages.advance(name, loss, count * window)
            averages.accumulate_variance(f"{name}_variance", deviation * deviation, count * window)
    return ratios


def _update_outlier_share(averages: MovingAverages, steepness: Float64Array, window: float) -> None:
    if len(logarithms := compute_logarithm(steepness[steepness > 0])):
        center = averages.advance_scalar("log_steepness", np.median(logarithms), window)
        share = np.count_nonzero(logarithms > center + _LOG_OUTLIER_RATIO) / len(logarithms)
        averages.accumulate("outlier_share", share, _SHARE_WINDOWS * window)
