"""Bounds how many requests start in one iteration of the event loop.

An upload needs about twenty iterations to commit, and a heartbeat several. If each iteration also
started thousands of requests, both would time out, and the retries would add to the overload.
"""

import asyncio
import time
from collections import deque

from fedpace.protocol.reasons import Reason, RefusedError

# A few milliseconds of work.
_REQUESTS_PER_ITERATION = 16
# New requests are refused while the oldest one has waited this long.
_MAX_WAIT_SECONDS = 3.0


class RequestQueue:
    """First come, first served. Each endpoint has its own, so a burst on one delays no other."""

    def __init__(self) -> None:
        self._waiters: deque[tuple[float, asyncio.Future[None]]] = deque()
        self._started_count = 0  # In this iteration.

    def request_turn(self) -> asyncio.Future[None] | None:
        """Return None to start now, or a future to await first. Overload raises RefusedError."""
        if self._started_count < _REQUESTS_PER_ITERATION:
            if self._started_count == 0:
                asyncio.get_running_loop().call_soon(self._start_iteration)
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

    def _start_iteration(self) -> None:
        self._started_count = min(len(self._waiters), _REQUESTS_PER_ITERATION)
        for _ in range(self._started_count):
            if not (future := self._waiters.popleft()[1]).done():
                future.set_result(None)
        if self._started_count:
            asyncio.get_running_loop().call_soon(self._start_iteration)
