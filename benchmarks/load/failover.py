"""When the load generator leaves a silent node: the rule of `fedpace.client.transport`.

It uses a timer where the client uses a task, which would cost the generator too much CPU time.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from fedpace.client.retry import RetryPolicy

_Result = TypeVar("_Result")

POLICY = RetryPolicy()
_POLL_COUNT = 8  # The times that progress is measured within the failover timeout.


class NodeNotReadyError(OSError):
    """An attempt made no progress, and its node failed a readiness probe."""


@dataclass(slots=True)
class FailoverTimeout:
    """One device's timeout. Failovers double it, and each fast exchange halves it."""

    seconds: float = POLICY.failover_seconds
    failover_count: int = 0

    def record_failover(self, node_count: int) -> None:
        self.failover_count += 1
        if self.failover_count >= node_count // 2:
            self.failover_count = 0
            self.seconds = min(2 * self.seconds, POLICY.idle_timeout_seconds)

    def record_response(self, elapsed_seconds: float) -> None:
        self.failover_count = 0
        if elapsed_seconds < POLICY.failover_seconds:
            self.seconds = max(self.seconds / 2, POLICY.failover_seconds)


class Watchdog:
    """Watches one attempt, from before its TCP and TLS handshakes, which are not progress."""

    def __init__(
        self,
        timeout: FailoverTimeout,
        node_count: int,
        check_readiness: Callable[[float], asyncio.Task[bool]],
    ) -> None:
        self._timeout, self._node_count = timeout, node_count
        self._check_readiness, self._loop = check_readiness, asyncio.get_running_loop()
        self.measure_progress: Callable[[], object] = lambda: None  # Set once it is connected.
        self._progress: object = None
        self._is_finished = False

    async def run_attempt(self, attempt: Awaitable[_Result]) -> _Result:
        start_seconds = self._idle_since_seconds = self._loop.time()
        self._schedule_poll()
        try:
            async with asyncio.timeout(None) as self._expiry:
                result = await attempt
        except TimeoutError:
            if self._expiry.expired():
                raise NodeNotReadyError from None
            raise
        finally:
            self._is_finished = True
            self._timer.cancel()
        self._timeout.record_response(self._loop.time() - start_seconds)
        return result

    def _schedule_poll(self) -> None:
        self._timer = self._loop.call_later(self._timeout.seconds / _POLL_COUNT, self._poll_attempt)

    def _poll_attempt(self) -> None:
        if self._update_progress():
            self._idle_since_seconds = self._loop.time()
        if self._loop.time() < self._idle_since_seconds + self._timeout.seconds:
            self._schedule_poll()
        else:
            self._check_readiness(self._timeout.seconds).add_done_callback(self._handle_probe)

    def _handle_probe(self, probe: asyncio.Task[bool]) -> None:
        if self._is_finished or probe.cancelled():
            return
        if self._update_progress() or probe.result():
            self._idle_since_seconds = self._loop.time()
            self._schedule_poll()
        else:
            self._timeout.record_failover(self._node_count)
            self._expiry.reschedule(0)

    def _update_progress(self) -> bool:
        previous_progress, self._progress = self._progress, self.measure_progress()
        return self._progress != previous_progress
