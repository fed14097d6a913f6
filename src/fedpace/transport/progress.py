"""Extends the timeout of a large transfer for as long as the network moves its bytes.

A timeout that restarts a progressing transfer adds load to a link that is already full.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager

from fedpace.transport.tcp_info import TcpInfo

# A transfer has stalled if it moves less than this, which is about 130 kbit/s.
_STALL_SECONDS, _MINIMUM_BYTES = 4.0, 64 << 10


class TransferProgress:
    """The progress of one or more calls. It asks the kernel only at a deadline."""

    def __init__(self, minimum_bytes: int = _MINIMUM_BYTES, max_seconds: float = math.inf) -> None:
        """After `max_seconds`, the transfer counts as stalled in any case."""
        self._minimum_bytes, self._end_time = minimum_bytes, time.monotonic() + max_seconds
        self._byte_counts: dict[Callable[[], TcpInfo], int] = {}  # At the last progress.
        self._progress_time = -math.inf

    def record_progress(self) -> None:
        self._progress_time = time.monotonic()

    @contextmanager
    def observe_connection(self, read_info: Callable[[], TcpInfo]) -> Iterator[None]:
        self._byte_counts[read_info] = read_info().transferred_bytes
        try:
            yield
        finally:
            del self._byte_counts[read_info]

    def compute_remaining_seconds(self) -> float:
        """Return the time until the transfer counts as stalled, which is negative afterward."""
        now = time.monotonic()
        for read_info, byte_count in self._byte_counts.items():
            if (info := read_info()).transferred_bytes >= byte_count + self._minimum_bytes:
                self._byte_counts[read_info] = info.transferred_bytes
                self._progress_time = max(self._progress_time, now - info.idle_seconds)
        return min(self._progress_time + _STALL_SECONDS, self._end_time) - now

    @asynccontextmanager
    async def limit_time(self, timeout_seconds: float) -> AsyncIterator[None]:
        """Raise TimeoutError once `timeout_seconds` have passed and the transfer has stalled."""
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def check_progress() -> None:
            nonlocal timer
            if (seconds := self.compute_remaining_seconds()) > 0:
                timer = loop.call_later(seconds, check_progress)
            else:
                timeout.reschedule(loop.time())

        async with asyncio.timeout(None) as timeout:
            timer = loop.call_later(timeout_seconds, check_progress)
            try:
                yield
            finally:
                timer.cancel()
