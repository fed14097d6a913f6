"""An upper bound on the step of a block whose updates are far smaller than the other blocks'.

Every block's direction has the same size. But devices may train a tensor at a low rate because the
loss is very sensitive to it. Such a block starts with about FedBuff's step, which then grows with
the distance that the block has travelled.
"""

import math

import numpy as np

from fedpace.model.arithmetic import compute_norm, sum_values
from fedpace.model.schema import Vector
from fedpace.released.policies.fedpace_3.layout import Layout
from fedpace.released.policies.fedpace_3.optimizer import OptimizerState

_MAX_SIZE_SHARE = 0.02  # Of the largest root mean square of a block's updates.
_DELAYED_RATE, _DISTANCE_SHARE = 2.0, 0.1


def apply_step_ceiling(
    state: OptimizerState, layout: Layout, step: Vector, typical_norm: float
) -> Vector:
    variances = (block.variances.ravel() for block in state.blocks)
    sizes = [typical_norm * math.sqrt(sum_values(values) / len(values)) for values in variances]
    max_size, step = _MAX_SIZE_SHARE * max(sizes), step.copy()
    plain_rate = _DELAYED_RATE / (1 + state.weighting.mean_staleness)
    for block, size in zip(layout.blocks, sizes, strict=True):
        if size >= max_size:
            continue
        indexes = block.ravel()
        distance = compute_norm(state.model.average[indexes] - state.model.start[indexes])
        max_norm = plain_rate * size * math.sqrt(len(indexes)) + _DISTANCE_SHARE * distance
        if (norm := compute_norm(step[indexes])) > max_norm:
            step[indexes] *= np.float32(max_norm / norm)
    return step
