"""The rate, as a share of its maximum: large while there is much to learn, and small otherwise.

It is the larger of two rates. The scheduled rate restarts on strong evidence (an untrained model,
or a jump in the update norms after drift) and then decays as 1 / sqrt(versions). The feedback
rate starts near zero, grows while updates confirm the recent movement, and falls otherwise. The
strength of the mean update cannot restart the schedule alone: an overshoot also raises it.
Before its first restart, the policy waits for the slow devices and obeys the divergence guard.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import (
    compute_dot,
    compute_exponential,
    compute_logarithm,
    sum_values,
)
from fedpace.model.schema import Vector
from fedpace.policy.averaging import MovingAverages
from fedpace.policy.interface import PolicyState, UpdateBatch
from fedpace.released.policies.fedpace_1.divergence import Guard
from fedpace.released.policies.fedpace_1.quantiles import get_quantile
from fedpace.released.policies.fedpace_1.weighting import Weighting

# The scheduled rate is 1 / sqrt(1 + versions / _DECAY_VERSIONS) after a full restart.
_DECAY_VERSIONS = 130
_MIN_RATE = 0.0003
# The signal, the mean cosine between updates, is measured over at least this much.
_MIN_SIGNAL_WINDOW, _MIN_SIGNAL_UPDATE_COUNT = 16, 100
# Subtracting this multiple of the expected noise makes a false signal rare.
_NOISE_MARGIN = 2.5
# The signal that restarts an untrained model, confirms a norm jump, and speeds up the feedback.
_UNTRAINED_SIGNAL, _DRIFT_SIGNAL, _STRONG_SIGNAL = 0.03, 0.005, 0.1
# Between these jumps, the schedule restarts at a rate from 0 to 1.
_MIN_NORM_JUMP, _FULL_NORM_JUMP = 1.4, 1.8
_MAX_LOG_NORM_DEVIATION = 1.5
# Movement is measured from the mean base model of this many versions.
_REFERENCE_WINDOW = 200
# Without a signal, the feedback rate takes at least this long to grow by a factor of e.
_MIN_GROWTH_VERSIONS, _TRIAL_GROWTH_VERSIONS = 40, 150
# Its limit rises with the signal. Updates also confirm a movement that only overfits.
_MAX_FEEDBACK_RATE, _FEEDBACK_RATE_PER_SIGNAL = 0.05, 3.0
_MAX_EARLY_RATE = 0.001  # Until the slow devices have reported.
# The rate is multiplied by (recent norm / peak norm)^exponent. The first versions are too noisy.
_NORM_EXPONENT, _MIN_NORM_FACTOR, _FIRST_PEAK_STEP = 0.4, 0.3, 4


class Rate(NamedTuple):
    relative_rate: float  # Above 0, and at most 1.
    progress_age: float  # About the versions since the model last improved fast.


def initialize_rate(is_untrained: bool) -> PolicyState:
    return {
        "is_untrained": np.array(is_untrained),
        "scheduled_rate": np.array(0.0),
        "feedback_rate": np.array(_MIN_RATE),
    }


def compute_signal_window(effective_count: float) -> float:
    return max(_MIN_SIGNAL_WINDOW, _MIN_SIGNAL_UPDATE_COUNT / effective_count)


def update_rate(
    averages: MovingAverages,
    batch: UpdateBatch,
    weighting: Weighting,
    *,
    relative_update: Vector,
    mean_base: Vector,
    window: float,
    has_seen_slow_devices: bool,
    guard: Guard,
) -> Rate:
    """Return this version's rate, given the mean update over the typical norm."""
    signal = _measure_signal(averages, batch, weighting, relative_update, window)
    movement = mean_base - averages.advance("reference", mean_base, _REFERENCE_WINDOW)
    agreement = averages.accumulate("agreement", compute_dot(relative_update, movement), window)

    state, share = averages.state, averages.trusted_share
    scheduled = float(state["scheduled_rate"])
    scheduled /= math.sqrt(1 + scheduled * scheduled * share / _DECAY_VERSIONS)
    if (state["is_untrained"] and signal > _UNTRAINED_SIGNAL) or guard == Guard.OUTDATED:
        scheduled = 1.0
    if scheduled or averages.step_count > 3 * window:
        state["is_untrained"] = np.array(False)

    has_seen_slow_devices |= scheduled > 0
    if not has_seen_slow_devices:
        signal = 0.0  # The fast devices alone agree on forgetting the slow ones' data.
    # A held model keeps its old norms, so that even a slow rise is drift.
    old_window = math.inf if guard != Guard.OPEN and has_seen_slow_devices else 4 * window
    norm_jump = _measure_norm_jump(averages, batch, weighting, window, old_window)
    if signal > _DRIFT_SIGNAL and _is_jump_reliable(averages, guard, norm_jump, window):
        restart = (norm_jump - _MIN_NORM_JUMP) / (_FULL_NORM_JUMP - _MIN_NORM_JUMP)
        scheduled = max(scheduled, min(1.0, restart))
    state["scheduled_rate"] = np.array(scheduled)
    if scheduled:
        # The versions since a full restart would have given this rate.
        state["schedule_age"] = np.array(_DECAY_VERSIONS * (1 / (scheduled * scheduled) - 1))

    strength = min(1.0, signal / _STRONG_SIGNAL)
    growth = _compute_growth(state, strength, guard)
    feedback = float(state["feedback_rate"])
    feedback *= 1 + share * growth if agreement > 0 else 1 / (1 + 2 * share * growth)
    # A longer window means fewer updates per version, whose noise the steps would follow.
    limit = _MAX_FEEDBACK_RATE * _MIN_SIGNAL_WINDOW / window
    limit = min(1.0, limit + _FEEDBACK_RATE_PER_SIGNAL * signal)
    limit = limit if has_seen_slow_devices else _MAX_EARLY_RATE
    feedback = _MIN_RATE if guard.is_holding else min(max(feedback, _MIN_RATE), limit)
    state["feedback_rate"] = np.array(feedback)
    rate = max(scheduled, feedback)
    # A strong confirmed signal means that older models are worse, even if the rate is low.
    progress = max(rate, strength * strength) if agreement > 0 else rate
    age = float(state.get("progress_age", math.inf)) + share
    age = min(age, _DECAY_VERSIONS / (progress * progress))
    state["relative_rate"], state["progress_age"] = np.array(rate), np.array(age)
    return Rate(rate * _update_norm_factor(averages), age)


def _is_jump_reliable(
    averages: MovingAverages, guard: Guard, norm_jump: float, window: float
) -> bool:
    """Diverging jobs are too noisy to show a partial jump, and a trial changes their norms."""
    if not guard.is_holding:
        return guard == Guard.OPEN
    delay = get_quantile(averages.state["age_histogram"], 0.9) + 2 * window
    return (
        norm_jump > _FULL_NORM_JUMP
        and averages.step_count > int(averages.state["guard_step"]) + delay
    )


def _compute_growth(state: PolicyState, strength: float, guard: Guard) -> float:
    """Return the feedback rate's relative growth per version.

    The rate must not outrun its feedback: that of the slowest devices, or of the fastest ones
    where the signal is too strong to come from missing the slow ones.
    """
    fast_age, slow_age = (get_quantile(state["age_histogram"], level) for level in (0.1, 0.98))
    if guard != Guard.OPEN:
        return 1 / max(_TRIAL_GROWTH_VERSIONS, 1.5 * slow_age)
    return 1 / max(_MIN_GROWTH_VERSIONS, 0.75 * slow_age) + strength * strength / (6 + 2 * fast_age)


def _measure_signal(
    averages: MovingAverages,
    batch: UpdateBatch,
    weighting: Weighting,
    relative_update: Vector,
    window: float,
) -> float:
    """Return a low estimate of the mean cosine between recent updates."""
    lengths = weighting.clipped * batch.norm / weighting.typical_norm
    mean = averages.accumulate("signal_sum", relative_update, window)
    length = float(averages.accumulate("signal_length", sum_values(lengths), window))
    noise = averages.accumulate_variance("signal_noise", compute_dot(lengths, lengths), window)
    excess = compute_dot(mean, mean) - _NOISE_MARGIN * float(noise)
    return excess / length / length if excess > 0 else 0.0


def _measure_norm_jump(
    averages: MovingAverages,
    batch: UpdateBatch,
    weighting: Weighting,
    window: float,
    old_window: float,
) -> float:
    """Return the recent geometric mean of the update norms over the one in `old_window`."""
    is_nonzero = weighting.inverse_norms > 0
    if not is_nonzero.any():
        return 1.0
    logarithms = compute_logarithm(np.where(is_nonzero, batch.norm, weighting.typical_norm))
    center = float(averages.state.get("old_log_norm", np.median(logarithms)))
    limited = logarithms.clip(center - _MAX_LOG_NORM_DEVIATION, center + _MAX_LOG_NORM_DEVIATION)
    mean = weighting.compute_mean(limited)
    recent = averages.advance_scalar("recent_log_norm", mean, window / 2)
    if old_window < math.inf or "old_log_norm" not in averages.state:
        averages.advance("old_log_norm", mean, old_window)
    return float(compute_exponential(recent - averages.state["old_log_norm"]))


def _update_norm_factor(averages: MovingAverages) -> float:
    """Return a factor that falls with the update norms, as a closer fit needs finer steps."""
    state = averages.state
    if "recent_log_norm" not in state or averages.step_count < _FIRST_PEAK_STEP:
        return 1.0
    recent = state["recent_log_norm"]
    state["peak_log_norm"] = np.array(max(recent, state.get("peak_log_norm", recent)))
    factor = compute_exponential(_NORM_EXPONENT * (recent - state["peak_log_norm"]))
    return max(float(factor), _MIN_NORM_FACTOR)
