"""Three terms that let the step be larger than the delays alone would allow.

Where some devices are fast and their data stands for the fleet, the last few steps are compensated
more strongly, and the slow movement gets momentum. Where all devices are about equally slow, the
model is pulled toward their base models instead. All three act only as far as the scheduled rate
is in force, so a pretrained model has none of them before its first drift.
"""

from typing import NamedTuple

import numpy as np

from fedpace.model.schema import Vector
from fedpace.policy.averaging import MovingAverages
from fedpace.policy.interface import PolicyState
from fedpace.released.policies.fedpace_1.quantiles import get_quantile
from fedpace.released.policies.fedpace_1.weighting import get_homogeneity

# Delays are uniform if their 10th percentile is at least this share of their 90th.
_UNIFORM_DELAY_RATIO = 0.55
# The fitted gain describes slow movement, which is mostly along flat directions. The last few steps
# change the updates several times more, and the difference grows as the rate falls.
_TRANSIENT_RATIO, _MIN_TRANSIENT_RATE = 2.45, 0.1
_POSITION_WINDOW, _DEVIATION_WINDOW = 7, 12
_MOMENTUM = 0.65
# The pull is this share of the base offset per mean age. The offset limits it for fresh updates.
_PULL, _PULL_AGE_OFFSET = 1.2, 10


class Gains(NamedTuple):
    """Each is 0 where its term does not apply."""

    transient: float  # Multiplies `update_transient_offset`, relative to the base offset.
    momentum: float  # Multiplies the mean recent step.
    pull: float  # Multiplies the mean base model minus the model.


def compute_gains(state: PolicyState, mean_age: float) -> Gains:
    if not state["scheduled_rate"]:
        return Gains(0.0, 0.0, 0.0)
    rate = float(state["relative_rate"])
    scheduled_share = float(state["scheduled_rate"]) / rate
    fast, slow = (get_quantile(state["delay_histogram"], level) for level in (0.1, 0.9))
    uniformity = min(1.0, fast / (_UNIFORM_DELAY_RATIO * slow))
    fast_share = scheduled_share * (1 - uniformity) * get_homogeneity(state)
    return Gains(
        transient=fast_share * _TRANSIENT_RATIO / max(rate, _MIN_TRANSIENT_RATE),
        momentum=fast_share * _MOMENTUM,
        pull=scheduled_share * uniformity * _PULL / (mean_age + _PULL_AGE_OFFSET),
    )


def update_transient_offset(averages: MovingAverages, parameters: Vector) -> Vector:
    """Return the offset that undoes the recent steps, apart from their steady part.

    It is a second-order high-pass filter, so a model that moves at a constant velocity gets 0.
    """
    deviation = parameters - averages.advance("position", parameters, _POSITION_WINDOW)
    return np.asarray(averages.accumulate("deviation", deviation, _DEVIATION_WINDOW) - deviation)
