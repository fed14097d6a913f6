"""Limits a process's concurrent repair and export transfers by the congestion of the node's link.

They yield at half the congestion at which devices do, so they take what devices leave. Nothing is
refused, and one transfer may always run for half of the time.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial

# A limit below 1 is the share of the time in which one transfer runs.
_MINIMUM_LIMIT, _INITIAL_LIMIT, _MAX_LIMIT = 0.5, 4.0, 64.0
_MAX_CONGESTION = 0.5
_DECREASE_RATIO, _INCREASE_RATIO = 0.8, 1.1
# A slot expires, so that a paused peer or a slow reader does not block the other transfers.
_LEASE_SECONDS, _LEASE_BYTES_PER_SECOND = 1.0, 1e6


class BackgroundWindow:
    """It has no limit until the first call of `update_limit`, so none on an embedded node."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self.limit, self._get_time = math.inf, get_time
        # The start and expiry time of each slot in use.
        self._leases: dict[asyncio.Future[None], tuple[float, float]] = {}
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._resume_time = -math.inf

    @asynccontextmanager
    async def hold_slot(self, byte_count: int) -> AsyncIterator[None]:
        release_slot = await self.acquire_slot(byte_count)
        try:
            yield
        finally:
            release_slot()

    async def acquire_slot(self, byte_count: int) -> Callable[[], None]:
        """Wait in the order of arrival. Return the function that ends the transfer."""
        future = asyncio.get_running_loop().create_future()
        self._waiters.append((byte_count, future))
        self._start_waiters()
        try:
            await future
        except BaseException:
            self._release_slot(future)
            raise
        return partial(self._release_slot, future)

    def needs_signal(self) -> bool:
        return bool(self._leases or self._waiters)

    def update_limit(self, now: float, congestion: float) -> None:
        if self.limit == math.inf:
            self.limit = _INITIAL_LIMIT
        if congestion > _MAX_CONGESTION:
            limit = min(self.limit, max(len(self._leases), _INITIAL_LIMIT))
            self.limit = max(limit * _DECREASE_RATIO, _MINIMUM_LIMIT)
        elif self._waiters or self.limit < _INITIAL_LIMIT:
            self.limit = min(self.limit * _INCREASE_RATIO, _MAX_LIMIT)
        self._leases = {key: lease for key, lease in self._leases.items() if lease[1] > now}
        self._start_waiters()

    def _release_slot(self, future: asyncio.Future[None]) -> None:
        if (lease := self._leases.pop(future, None)) is not None and self.limit < 1:
            now = self._get_time()
            self._resume_time = now + (now - lease[0]) * (1 / self.limit - 1)
        self._start_waiters()

    def _start_waiters(self) -> None:
        now = self._get_time()
        if self.limit < 1 and now < self._resume_time:
            return
        while self._waiters and len(self._leases) + 1 <= max(self.limit, 1):
            byte_count, future = self._waiters.popleft()
            if not future.done():
                lease_seconds = _LEASE_SECONDS + byte_count / _LEASE_BYTES_PER_SECOND
                self._leases[future] = now, now + lease_seconds
                future.set_result(None)
