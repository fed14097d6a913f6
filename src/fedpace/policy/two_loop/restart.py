"""Returns to the starting weights if the first steps were far too large.

One radius does not suit every model: a large step can move it to where its gradients vanish. The
gate's trials show that. The excess loss grows with the square of the radius, so

    radius multiplier *= sqrt(served loss / candidate loss) / 2
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.schema import Vector
from fedpace.policy.interface import StepContext

_MIN_LOSS_RATIO, _MIN_SCORE = 3.0, 3.0
_MIN_MULTIPLIER, _RECOVERY_RATIO = 1e-4, 1.25


class RestartState(NamedTuple):
    start: Vector  # The served weights. Empty without a gate, and once it has accepted others.
    version: int  # Trials of candidates up to this version have been considered.
    radius_multiplier: float = 1.0


def review_trials(state: RestartState, context: StepContext) -> tuple[RestartState, bool]:
    """Return the state, and whether training must return to `state.start`."""
    empty = np.zeros(0, np.float32)
    if not context.is_gated:
        state = state._replace(start=empty)
    for trial in context.trials:
        if trial.candidate_version <= state.version:
            continue
        state = state._replace(version=trial.candidate_version)
        limit = max(
            _MIN_LOSS_RATIO * trial.baseline_loss,
            trial.baseline_loss + _MIN_SCORE * trial.standard_error,
        )
        if trial.is_accepted:
            multiplier = min(1.0, _RECOVERY_RATIO * state.radius_multiplier)
            state = state._replace(start=empty, radius_multiplier=multiplier)
        elif len(state.start) and trial.candidate_loss > limit and trial.baseline_loss > 0:
            multiplier = (
                state.radius_multiplier * math.sqrt(trial.baseline_loss / trial.candidate_loss) / 2
            )
            if multiplier > _MIN_MULTIPLIER:
                return RestartState(state.start, context.version, multiplier), True
    return state, False
