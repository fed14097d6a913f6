"""What the headers say about the model, for a fleet that does not validate.

Both tests compare the first updates after a start with the latest ones.

- The model has improved once the reported losses, or else the smaller norms, have clearly fallen.
- Local training diverges if the first updates' steepness, norm / sqrt(loss), has a long upper
  tail. A stable job's squared norm is at most a constant times its loss, while a diverging one
  grows exponentially. Such updates lead away from a centrally trained model.
"""

from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, sum_values
from fedpace.policy.interface import StepContext, UpdateBatch
from fedpace.policy.recent import (
    append_recent,
    compute_quantiles,
    limit_outliers,
)

_SAMPLE_COUNT, _MIN_SAMPLE_COUNT = 64, 8
_IMPROVED_RATIO, _NORM_MARGIN = 0.85, 0.6
# Training diverges if this quantile of the steepness exceeds a multiple of the lower quartile.
_TAIL_PROBABILITY, _TAIL_RATIO = 0.85, 6.0


class ProgressState(NamedTuple):
    first_steepness: Float64Array
    first_norms: Float64Array
    recent_norms: Float64Array
    first_losses: Float64Array
    recent_losses: Float64Array
    has_improved: float = 0.0  # 1 from then on.


def initialize_progress() -> ProgressState:
    empty = np.empty(0)
    return ProgressState(empty, empty, empty, empty, empty)


def advance_progress(
    state: ProgressState, context: StepContext, batch: UpdateBatch
) -> ProgressState:
    if state.has_improved or any(trial.is_accepted for trial in context.trials):
        return state._replace(has_improved=1.0)
    is_used = batch.norm > 0
    norms = (batch.norm / np.sqrt(batch.work_fraction))[is_used]
    has_loss = batch.training_loss[is_used] > 0
    losses = batch.training_loss[is_used][has_loss].clip(1e-30, 1e30)
    recent_losses = append_recent(state.recent_losses, losses, _SAMPLE_COUNT)
    steepness = norms.copy()
    if len(losses):
        # One minibatch can have a loss near 0 by chance.
        ratios = losses / compute_quantiles(recent_losses, 0.5)[0]
        steepness[has_loss] /= np.sqrt((1 + 3 * ratios) / 4)
    state = ProgressState(
        _append_first(state.first_steepness, steepness),
        _append_first(state.first_norms, norms),
        append_recent(state.recent_norms, norms, _SAMPLE_COUNT),
        _append_first(state.first_losses, losses),
        recent_losses,
    )
    if len(state.first_losses) == _SAMPLE_COUNT:
        first, recent = map(_compute_robust_mean, (state.first_losses, state.recent_losses))
    elif len(state.first_norms) == _SAMPLE_COUNT:
        first, recent = (
            compute_quantiles(values, 0.1)[0] for values in (state.first_norms, state.recent_norms)
        )
        if recent <= first and is_diverging(state) and not _has_long_tail(state.recent_norms):
            # Norms that fell fast at the start also look like a long tail.
            state = state._replace(first_steepness=state.recent_norms)
        first *= _NORM_MARGIN  # Norms are the weaker evidence.
    else:
        return state
    return state._replace(has_improved=float(recent < _IMPROVED_RATIO * first))


def is_diverging(state: ProgressState) -> bool:
    """Return whether local training diverged at the start, and has not improved the model yet."""
    if state.has_improved or len(state.first_steepness) < _MIN_SAMPLE_COUNT:
        return False
    return _has_long_tail(state.first_steepness)


def _has_long_tail(values: Float64Array) -> bool:
    lower, upper = compute_quantiles(values, 0.25, _TAIL_PROBABILITY)
    return upper > _TAIL_RATIO * lower


def _append_first(first: Float64Array, values: Float64Array) -> Float64Array:
    return append_recent(first, values, 2 * _SAMPLE_COUNT)[:_SAMPLE_COUNT]


def _compute_robust_mean(losses: Float64Array) -> float:
    return sum_values(limit_outliers(losses)) / len(losses)
