"""Tells from three versions' weights whether training stands still, creeps or fluctuates."""

import enum

import numpy as np

from fedpace.ledger.state import LedgerState
from fedpace.model.schema import Vector
from fedpace.monitoring.history import get_timeline

# Two successive displacements have a cosine near 1 on a slope, and at most 0 around an optimum.
_STRAIGHT_COSINE = 0.9
# In versions. Over fewer than the first, momentum alone keeps the direction.
_MINIMUM_STRIDE, _MAX_STRIDE = 16, 2048


class Movement(enum.Enum):
    """How the training weights changed over the latest versions."""

    UNKNOWN = enum.auto()
    NONE = enum.auto()
    STRAIGHT = enum.auto()
    IRREGULAR = enum.auto()


def select_compared_versions(state: LedgerState) -> range | None:
    """Return three equidistant versions since the last rollback, if there are enough."""
    first_version = max(get_timeline(state).restart_version, state.pruned_version)
    longest_stride = min(2 * (state.version - first_version) // 5, _MAX_STRIDE)
    if longest_stride < _MINIMUM_STRIDE:
        return None
    stride = 1 << (longest_stride.bit_length() - 1)
    last_version = state.version - state.version % (stride // 2)
    return range(last_version - 2 * stride, last_version + 1, stride)


def classify_movement(first: Vector, second: Vector, third: Vector) -> Movement:
    earlier, later = second.astype(np.float64) - first, third.astype(np.float64) - second
    if not earlier.any() and not later.any():
        return Movement.NONE
    limit = _STRAIGHT_COSINE * np.linalg.norm(earlier) * np.linalg.norm(later)
    return Movement.STRAIGHT if earlier @ later > limit else Movement.IRREGULAR
