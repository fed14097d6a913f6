"""Bounds how many requests start in one iteration of the event loop, or under backpressure.

An upload needs about twenty iterations to commit, and a heartbeat several. If each iteration also
started thousands of requests, both would time out, and the retries would add to the overload.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from fedpace.protocol.reasons import Reason, RefusedError

# Requests that start together: a few milliseconds of work.
_BATCH_SIZE = 16
# Without backpressure, new requests are refused while the oldest one has waited this long.
_MAX_WAIT_SECONDS = 3.0
# Under backpressure, a batch starts after a timer that was not late, so on a loop with idle time.
# Without that idle time, a step's threads hardly get the GIL.
_IDLE_TIMER_SECONDS, _MAX_TIMER_LAG_SECONDS = 0.01, 0.005
# A loop that never becomes idle still starts 20 requests per second.
_MAX_PERIOD_SECONDS = 0.8
# A refusal costs CPU time too, and a waiting request none. Common timeouts are 30 s or longer.
_MAX_HOLD_SECONDS = 20.0


class RequestQueue:
    """Each endpoint has its own, so a burst on one delays no other.

    Requests normally start in the order of their arrival. Under backpressure the newest start
    first: a long queue would otherwise serve only clients that have left.
    """

    def __init__(self, is_limiting_requests: Callable[[], bool]) -> None:
        self._is_limiting_requests = is_limiting_requests
        self._waiters: deque[tuple[float, asyncio.Future[None]]] = deque()
        self._started_count = 0  # In this period.
        self._is_limited = False

    def request_turn(self) -> asyncio.Future[None] | None:
        """Return None to start now, or a future to await first.

        Under overload this call or the future raises RefusedError.
        """
        # The limit lasts until the backlog is gone, which would otherwise saturate the loop again.
        self._is_limited = self._is_limiting_requests() or (
            self._is_limited and bool(self._waiters)
        )
        if self._started_count < _BATCH_SIZE and not self._waiters:
            if self._started_count == 0:
                self._schedule_period()
            self._started_count += 1
            return None
        now = time.monotonic()
        if not self._is_limited and self._has_waited(_MAX_WAIT_SECONDS, now):
            raise self._create_refusal(_MAX_WAIT_SECONDS)
        future = asyncio.get_running_loop().create_future()
        self._waiters.append((now, future))
        return future

    def _has_waited(self, seconds: float, now: float) -> bool:
        return bool(self._waiters) and now - self._waiters[0][0] > seconds

    def _create_refusal(self, seconds: float) -> RefusedError:
        message = f"{len(self._waiters)} requests wait, the oldest for over {seconds:g} s"
        return RefusedError(Reason.OVERLOADED, message)

    def _schedule_period(self) -> None:
        if self._is_limited:
            self._set_idle_timer(time.monotonic() + _MAX_PERIOD_SECONDS)
        else:
            asyncio.get_running_loop().call_soon(self._start_period)

    def _set_idle_timer(self, deadline: float) -> None:
        late_time = time.monotonic() + _IDLE_TIMER_SECONDS + _MAX_TIMER_LAG_SECONDS

        def handle_timer() -> None:
            if late_time < time.monotonic() < deadline:
                self._set_idle_timer(deadline)
            else:
                self._start_period()

        asyncio.get_running_loop().call_later(_IDLE_TIMER_SECONDS, handle_timer)

    def _start_period(self) -> None:
        if self._is_limited:
            self._refuse_oldest_requests()
        take_waiter = self._waiters.pop if self._is_limited else self._waiters.popleft
        self._started_count = min(len(self._waiters), _BATCH_SIZE)
        for _ in range(self._started_count):
            if not (future := take_waiter()[1]).done():
                future.set_result(None)
        if self._started_count:
            self._schedule_period()

    def _refuse_oldest_requests(self) -> None:
        now = time.monotonic()
        while self._has_waited(_MAX_HOLD_SECONDS, now):
            refusal = self._create_refusal(_MAX_HOLD_SECONDS)
            if not (future := self._waiters.popleft()[1]).done():
                future.set_exception(refusal)
