"""Bounds how many requests start in one iteration of the event loop.

An upload needs about twenty iterations to commit, a heartbeat several, and a version dozens. If
each iteration also started thousands of requests, all would time out, and the retries would add to
the overload. How many requests a node can afford depends on its CPU, so the quota adapts.
"""

import asyncio
import time
from collections import deque

from fedpace.protocol.reasons import Reason, RefusedError

# A few milliseconds of work on an idle core.
_MAX_QUOTA = 16
# A longer iteration halves the quota, and a shorter one adds a request. See journal/overload.md.
_MAX_ITERATION_SECONDS = 0.02
# New requests are refused while the oldest one has waited this long.
_MAX_WAIT_SECONDS = 3.0


class RequestQueue:
    """First come, first served. Each endpoint has its own, so a burst on one delays no other."""

    def __init__(self) -> None:
        self._waiters: deque[tuple[float, asyncio.Future[None]]] = deque()
        self._started_count = 0  # In this iteration.
        self._quota, self._iteration_start_time = _MAX_QUOTA, 0.0

    def request_turn(self) -> asyncio.Future[None] | None:
        """Return None to start now, or a future to await first. Overload raises RefusedError."""
        if self._started_count < self._quota:
            if self._started_count == 0:
                self._schedule_iteration()
            self._started_count += 1
            return None
        now = time.monotonic()
        if self._waiters and now - self._waiters[0][0] > _MAX_WAIT_SECONDS:
            raise RefusedError(
                Reason.OVERLOADED,
                f"{len(self._waiters)} requests have waited up to {_MAX_WAIT_SECONDS:g} seconds",
            )
        future = asyncio.get_running_loop().create_future()
        self._waiters.append((now, future))
        return future

    def _schedule_iteration(self) -> None:
        self._iteration_start_time = time.monotonic()
        asyncio.get_running_loop().call_soon(self._start_iteration)

    def _start_iteration(self) -> None:
        if time.monotonic() - self._iteration_start_time > _MAX_ITERATION_SECONDS:
            self._quota = max(self._quota // 2, 1)
        else:
            self._quota = min(self._quota + 1, _MAX_QUOTA)
        self._started_count = min(len(self._waiters), self._quota)
        for _ in range(self._started_count):
            if not (future := self._waiters.popleft()[1]).done():
                future.set_result(None)
        if self._started_count:
            self._schedule_iteration()
