"""Bounds how many requests start in one iteration of the event loop, or under backpressure.

An upload needs about twenty iterations to commit, and a heartbeat several. If each iteration also
started thousands of requests, both would time out, and the retries would add to the overload.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from fedpace.protocol.reasons import Reason, RefusedError

# Returns the requests per second that a queue may start, or None for any number.
RateFunction = Callable[[], float | None]


class _Quota(NamedTuple):
    request_count: int
    period_seconds: float  # 0: one iteration.
    held_count: int  # This many requests can wait for any time before one is refused.


# A few milliseconds of work.
_NORMAL_QUOTA = _Quota(16, 0.0, 0)
# Under a rate limit, the loop must become idle, or a step's threads hardly get the GIL.
# A refusal costs CPU time too, and a waiting request none.
_LIMITED_REQUEST_COUNT = 4
_LIMITED_HELD_COUNT = 1200
# New requests are refused while the oldest one has waited this long.
_MAX_WAIT_SECONDS = 3.0


class RequestQueue:
    """First come, first served. Each endpoint has its own, so a burst on one delays no other."""

    def __init__(self, get_rate: RateFunction) -> None:
        self._get_rate = get_rate
        self._waiters: deque[tuple[float, asyncio.Future[None]]] = deque()
        self._started_count = 0  # In this period.

    def request_turn(self) -> asyncio.Future[None] | None:
        """Return None to start now, or a future to await first. Overload raises RefusedError."""
        request_count, _, held_count = self._get_quota()
        if self._started_count < request_count and not self._waiters:
            if self._started_count == 0:
                self._schedule_period()
            self._started_count += 1
            return None
        now = time.monotonic()
        if len(self._waiters) > held_count and now - self._waiters[0][0] > _MAX_WAIT_SECONDS:
            raise RefusedError(
                Reason.OVERLOADED,
                f"{len(self._waiters)} requests wait, the oldest for over {_MAX_WAIT_SECONDS:g} s",
            )
        future = asyncio.get_running_loop().create_future()
        self._waiters.append((now, future))
        return future

    def _get_quota(self) -> _Quota:
        if (rate := self._get_rate()) is None:
            return _NORMAL_QUOTA
        return _Quota(_LIMITED_REQUEST_COUNT, _LIMITED_REQUEST_COUNT / rate, _LIMITED_HELD_COUNT)

    def _schedule_period(self) -> None:
        loop = asyncio.get_running_loop()
        if period_seconds := self._get_quota().period_seconds:
            loop.call_later(period_seconds, self._start_period)
        else:
            loop.call_soon(self._start_period)

    def _start_period(self) -> None:
        self._started_count = min(len(self._waiters), self._get_quota().request_count)
        for _ in range(self._started_count):
            if not (future := self._waiters.popleft()[1]).done():
                future.set_result(None)
        if self._started_count:
            self._schedule_period()
