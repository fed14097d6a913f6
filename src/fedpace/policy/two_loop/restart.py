"""Returns to earlier weights if the gate's trials show that training does harm.

One radius does not suit every model: a large step can move it to where its gradients vanish. The
excess loss grows with the square of the radius, so a far worse candidate restarts training with

    radius multiplier *= sqrt(served loss / candidate loss) / 2

Faulty local training diverges exponentially at any radius. Once every upload exceeds
`max_update_norm`, no step runs that could recover. After a worse candidate, training therefore also
restarts whenever the updates have grown tenfold, without waiting for the next trial.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.schema import Vector
from fedpace.policy.interface import StepContext, TrialResult
from fedpace.policy.two_loop.weighting import WeightingState

_MAX_LOSS_RATIO, _MAX_NORM_RATIO = 3.0, 10.0
_MIN_SCORE = 3.0  # In standard errors.
_MIN_MULTIPLIER, _RECOVERY_RATIO = 1e-4, 1.25
_EMPTY = np.zeros(0, np.float32)


class RestartState(NamedTuple):
    # The first weights, or the inference weights when the gate found harm. An acceptance drops it,
    # and so does any other change of the served weights if `is_served`.
    start: Vector
    version: int  # Trials of candidates up to this version have been considered.
    radius_multiplier: float = 1.0
    is_served: bool = True  # Whether `start` is the served weights.
    is_harmful: bool = False  # Whether the latest trial found a worse candidate.
    min_norm: float = math.inf  # The lowest median norm since the last acceptance or restart.


def discard_replaced_start(
    state: RestartState, context: StepContext, last_version: int
) -> RestartState:
    """`last_version` is the one that the policy's last step published, or that it starts from."""
    change_version = context.served_change_version
    if state.is_served and change_version is not None and change_version >= last_version:
        return RestartState(_EMPTY, state.version, state.radius_multiplier, False)
    return state


def review_training(
    state: RestartState, context: StepContext, average: Vector, usual: WeightingState
) -> tuple[RestartState, bool]:
    """Return the state, and whether training must return to `state.start`."""
    if not context.is_gated:
        # A hook or a pin can keep `start` served until validators appear.
        is_served = state.is_served and context.served_change_version is not None
        start = state.start if is_served else _EMPTY
        return RestartState(start, context.version, state.radius_multiplier, is_served), False
    for trial in context.trials:
        if trial.candidate_version <= state.version:
            continue
        state = state._replace(version=trial.candidate_version, is_harmful=_is_worse(trial))
        if trial.is_accepted:
            multiplier = min(1.0, _RECOVERY_RATIO * state.radius_multiplier)
            state = RestartState(_EMPTY, state.version, multiplier, False)
        elif state.is_harmful and not len(state.start):
            state = state._replace(start=average)
        elif state.is_harmful and state.is_served and _is_far_worse(trial):
            share = math.sqrt(trial.baseline_loss / trial.candidate_loss) / 2
            multiplier = max(share * state.radius_multiplier, _MIN_MULTIPLIER)
            return RestartState(state.start, context.version, multiplier, is_harmful=True), True
    if not len(usual.norms):
        return state, False
    if state.is_harmful and usual.median_norm > _MAX_NORM_RATIO * state.min_norm:
        return state._replace(min_norm=math.inf), True
    return state._replace(min_norm=min(state.min_norm, usual.median_norm)), False


def _is_worse(trial: TrialResult) -> bool:
    excess = trial.candidate_loss - trial.baseline_loss
    return excess > _MIN_SCORE * trial.standard_error or trial.slope_score > _MIN_SCORE


def _is_far_worse(trial: TrialResult) -> bool:
    return trial.candidate_loss > _MAX_LOSS_RATIO * trial.baseline_loss > 0
