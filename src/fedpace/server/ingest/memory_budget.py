"""Bounds the bytes of upload bodies that one process holds in memory."""

import asyncio
from collections import deque

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.transport.held_requests import hold_request

_TIMEOUT_SECONDS = 20.0
# The least that a body counts for, which bounds the number of bodies of a small model.
_MINIMUM_BYTES = 16 << 10


class MemoryBudget:
    """Waiters are served in order, those with a complete body first. One body always fits."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes, self._used_bytes = max_bytes, 0
        self._queues: tuple[deque[tuple[int, asyncio.Future[None]]], ...] = deque(), deque()

    def is_contended(self) -> bool:
        return any(self._queues)

    async def acquire_bytes(self, byte_count: int, *, is_body_complete: bool) -> None:
        byte_count = max(byte_count, _MINIMUM_BYTES)
        if not self.is_contended() and self._has_capacity(byte_count):
            self._used_bytes += byte_count
            return
        future = asyncio.get_running_loop().create_future()
        self._queues[not is_body_complete].append((byte_count, future))
        self._wake_waiters()
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                await hold_request(future)
        except BaseException as error:
            if not future.cancel() and not future.cancelled() and not future.exception():
                self.release_bytes(byte_count)  # They were granted just before the timeout.
            if not isinstance(error, TimeoutError):
                raise
            raise RefusedError(
                Reason.OVERLOADED, "uploads in progress fill upload_memory_bytes"
            ) from None

    def release_bytes(self, byte_count: int) -> None:
        self._used_bytes -= max(byte_count, _MINIMUM_BYTES)
        self._wake_waiters()

    def _has_capacity(self, byte_count: int) -> bool:
        return not self._used_bytes or self._used_bytes + byte_count <= self._max_bytes

    def _wake_waiters(self) -> None:
        for queue in self._queues:
            while queue:
                byte_count, future = queue[0]
                if not future.done():
                    if not self._has_capacity(byte_count):
                        return
                    self._used_bytes += byte_count
                    future.set_result(None)
                queue.popleft()
