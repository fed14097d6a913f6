"""Bounds how many requests start in one iteration of the event loop, or under backpressure.

An upload needs about twenty iterations to commit, and a heartbeat several. If each iteration also
started thousands of requests, both would time out, and the retries would add to the overload.
"""

import asyncio
import math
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
# A refusal costs CPU time too, and a waiting request none. But the refusal must arrive within the
# 20 s timeouts of deploy/nginx.conf and of the C client's host platform.
_MAX_HOLD_SECONDS = 16.0
# The limit outlasts backpressure while there is a backlog, which would saturate the loop again.
# Only for this long: a load that needs the whole loop would never let the backlog end.
_MAX_EXTENSION_SECONDS = 20.0


class RequestQueue:
    """Each endpoint has its own, so a burst on one delays no other.

    Requests normally start in the order of their arrival. Under backpressure the newest start
    first: a long queue would otherwise serve only clients that have left.
    """

    def __init__(self, is_limiting_requests: Callable[[], bool]) -> None:
        self._is_limiting_requests = is_limiting_requests
        self._waiters: deque[tuple[float, asyncio.Future[None]]] = deque()
        self._started_count = 0  # In this period.
        self._is_limited, self._limit_deadline = False, 0.0

    def acquire_admission(self) -> asyncio.Future[None] | None:
        """Return None to start now, or a future to await first.

        Under overload this call or the future raises RefusedError.
        """
        now = time.monotonic()
        if self._is_limiting_requests():
            self._is_limited, self._limit_deadline = True, now + _MAX_EXTENSION_SECONDS
        elif not self._waiters or now > self._limit_deadline:
            self._is_limited = False
        if self._started_count < _BATCH_SIZE and not self._waiters:
            if self._started_count == 0:
                asyncio.get_running_loop().call_soon(self._end_batch)
            self._started_count += 1
            return None
        if not self._is_limited and self._waiters and now - self._waiters[0][0] > _MAX_WAIT_SECONDS:
            raise RefusedError(
                Reason.OVERLOADED,
                f"{len(self._waiters)} requests wait, the oldest for over {_MAX_WAIT_SECONDS:g} s",
            )
        future = asyncio.get_running_loop().create_future()
        self._waiters.append((now, future))
        return future

    def has_held_requests(self) -> bool:
        """Return whether more than one batch waits for idle time."""
        return self._is_limited and len(self._waiters) > _BATCH_SIZE

    def refuse_requests(self, reason: Reason, message: str, before_time: float = math.inf) -> None:
        """Fail the future of each waiting request that arrived before `before_time`."""
        while self._waiters and self._waiters[0][0] < before_time:
            if not (future := self._waiters.popleft()[1]).done():
                future.set_exception(RefusedError(reason, message))

    def _end_batch(self) -> None:
        """Runs after the iteration in which a batch started."""
        if self._is_limited:
            self._set_idle_timer(time.monotonic() + _MAX_PERIOD_SECONDS)
        else:
            self._start_batch()

    def _set_idle_timer(self, deadline: float) -> None:
        late_time = time.monotonic() + _IDLE_TIMER_SECONDS + _MAX_TIMER_LAG_SECONDS

        def handle_timer() -> None:
            if late_time < (now := time.monotonic()) < deadline:
                self._set_idle_timer(deadline)
                return
            message = f"the request could not start within {_MAX_HOLD_SECONDS:g} s"
            self.refuse_requests(Reason.OVERLOADED, message, now - _MAX_HOLD_SECONDS)
            self._start_batch()

        asyncio.get_running_loop().call_later(_IDLE_TIMER_SECONDS, handle_timer)

    def _start_batch(self) -> None:
        take_waiter = self._waiters.pop if self._is_limited else self._waiters.popleft
        self._started_count = min(len(self._waiters), _BATCH_SIZE)
        for _ in range(self._started_count):
            if not (future := take_waiter()[1]).done():
                future.set_result(None)
        if self._started_count:
            asyncio.get_running_loop().call_soon(self._end_batch)
