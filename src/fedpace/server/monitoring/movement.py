"""Tells from three versions' weights whether training stands still, creeps or fluctuates."""

import asyncio

import numpy as np
from async_lru import alru_cache

from fedpace.ledger.state import LedgerState
from fedpace.model.encoding import decode_vector
from fedpace.model.schema import Vector
from fedpace.server.monitoring.losses import get_timeline
from fedpace.server.monitoring.progress import Movement
from fedpace.server.services import Services

# Two successive displacements have a cosine near 1 on a slope, and at most 0 around an optimum.
_STRAIGHT_COSINE = 0.9
# In versions. Over fewer than the first, momentum alone keeps the direction.
_MINIMUM_STRIDE, _MAX_STRIDE = 16, 2048


class MovementProbe:
    def __init__(self, services: Services) -> None:
        self._replica, self._versions = services.replica, services.versions
        self._get_movement = alru_cache(1)(self._read_movement)

    async def measure_movement(self) -> Movement:
        """Every node compares the same versions, and reads again only after half a stride."""
        versions = select_compared_versions(self._replica.state)
        return await self._get_movement(versions) if versions else Movement.UNKNOWN

    async def _read_movement(self, versions: range) -> Movement:
        vectors = []
        for version in versions:
            entry = await self._versions.find_entry_at_or_before(version)
            content = await self._versions.read_weights(entry.version, entry.training)
            vectors.append(decode_vector(self._replica.state.schema, content))
        return await asyncio.to_thread(classify_movement, *vectors)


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
