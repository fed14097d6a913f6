"""A lower bound on the step, for an optimum that moves after the step's scale was fixed.

The bound is a plain step along the mean update, divided by the staleness. That is stable at any
delay, and it applies only while the updates agree, so noise does not undo the annealing.
"""

from dataclasses import replace

import numpy as np

from fedpace.model.arithmetic import compute_norm, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.default import rate, signals
from fedpace.policy.default.optimizer import OptimizerState, WeightedUpdates

_DELAYED_RATE = 1.0  # A job that undoes its whole error is stable below pi / 2.
_MIN_TREND_NORM = 0.5  # In typical norms. Independent updates give at most about 0.16.


def apply_step_floor(
    state: OptimizerState, updates: WeightedUpdates, step: Vector, weight_size: float
) -> tuple[OptimizerState, Vector]:
    """While the bound applies, the scale follows `weight_size`: that growth is no diffusion."""
    trend_norm = compute_norm(state.signals.trend)
    if not rate.is_scale_fixed(state.rate) or trend_norm < _MIN_TREND_NORM:
        return state, step
    # The weights of partial jobs add up to more than 1.
    total_weight = max(1.0, sum_values(updates.weights[signals.MEAN]))
    plain_rate = _DELAYED_RATE / (total_weight * (1 + state.weighting.mean_staleness))
    min_norm = plain_rate * updates.factors.typical_norm * trend_norm
    if (norm := compute_norm(step)) >= min_norm:
        return state, step
    step = step + np.float32((1 - norm / min_norm) * plain_rate) * updates.sums[signals.MEAN]
    return replace(state, rate=state.rate._replace(weight_size=weight_size)), step
