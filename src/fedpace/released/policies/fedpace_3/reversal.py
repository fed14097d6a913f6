"""Undoes a stretch of training after which the devices report clearly higher losses.

Updates need not be gradients. A local optimizer such as Adam biases them, and following that bias
raises the loss without any sign in the updates themselves. The losses are those of the training
weights, which can rise while their average improves, so each period with a high loss goes one step
further:

1. Training continues from the average, at half the rate. The served model does not change.
2. The average was worse too, so the model returns to its best average.
3. That was no better either, so the data caused the rise.
"""

import enum
import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.recent import append_recent, limit_outliers

_PERIOD_LOSS_COUNT = 256
# A period's mean loss has risen if it exceeds the lowest one by this share and standard errors.
_MAX_RISE, _STANDARD_ERROR_COUNT = 0.15, 3.0


class Verdict(enum.Enum):
    CONTINUE = enum.auto()
    SETTLE = enum.auto()  # Training must continue from the current average.
    REVERSE = enum.auto()  # The model must return to `best_average`.
    DRIFT = enum.auto()  # The last reversal did not bring the loss back.


class ReversalState(NamedTuple):
    losses: Float64Array  # Of the current period.
    best_average: Vector  # The inference weights at the end of the period with the lowest loss.
    best_loss: float = 0.0  # 0 before the first period has ended.
    best_variance: float = 0.0  # Of `best_loss`.
    drift_loss: float = 0.0  # After a reversal, a higher first period shows drift. Otherwise 0.
    has_settled: float = 0.0  # 1 in the period after SETTLE.


def initialize_reversal(average: Vector) -> ReversalState:
    return ReversalState(np.empty(0), average)


def advance_reversal(
    state: ReversalState, losses: Float64Array, average: Vector
) -> tuple[ReversalState, Verdict]:
    losses = append_recent(state.losses, losses[losses > 0], _PERIOD_LOSS_COUNT)
    if len(losses) < _PERIOD_LOSS_COUNT:
        return state._replace(losses=losses), Verdict.CONTINUE
    losses = limit_outliers(losses)
    mean = sum_values(losses) / len(losses)
    variance = compute_dot(losses - mean, losses - mean) / (len(losses) * len(losses))
    if not 0 < state.best_loss <= mean:
        verdict = Verdict.DRIFT if 0 < state.drift_loss < mean else Verdict.CONTINUE
        return ReversalState(np.empty(0), average, mean, variance), verdict
    error = math.sqrt(variance + state.best_variance)
    if mean > (1 + _MAX_RISE) * state.best_loss + _STANDARD_ERROR_COUNT * error:
        if not state.has_settled:
            return state._replace(losses=np.empty(0), has_settled=1.0), Verdict.SETTLE
        drift_loss = (state.best_loss + mean) / 2
        return ReversalState(
            np.empty(0), state.best_average, drift_loss=drift_loss
        ), Verdict.REVERSE
    return state._replace(losses=np.empty(0), has_settled=0.0), Verdict.CONTINUE
