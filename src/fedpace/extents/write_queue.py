"""Bounds the writes in flight to one holder, and tracks whether that holder works."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from fedpace.errors import UnavailableError
from fedpace.transport.background_transfers import is_in_background
from fedpace.transport.peers import PeerStoppedError

# This much memory, and this many connections, are all that a paused holder can occupy for each
# kind of write.
_MAX_ACTIVE_BYTES = 48 << 20
_MAX_ACTIVE_COUNT = 32
_STALL_SECONDS = 2.0
# After a refused connection. A write whose quorum is complete by then does not try that holder.
_RETRY_DELAY_SECONDS = 0.2


@dataclass
class _ActiveWrites:
    start_times: dict[object, float] = field(default_factory=dict)  # Oldest first.
    byte_count: int = 0


class WriteQueue:
    def __init__(self) -> None:
        self.has_failed = False  # Whether the latest write failed.
        # Background writes are slow by intent, so they neither stall nor delay the others.
        self._foreground, self._background = _ActiveWrites(), _ActiveWrites()
        self._retry_time = 0.0
        self._released = asyncio.Event()

    def is_failing(self) -> bool:
        oldest_time = next(iter(self._foreground.start_times.values()), None)
        is_stalled = oldest_time is not None and time.monotonic() - oldest_time > _STALL_SECONDS
        return self.has_failed or is_stalled

    @contextlib.asynccontextmanager
    async def admit_write(self, byte_count: int) -> AsyncIterator[None]:
        """Wait for capacity. A holder that has failed gets one write at a time until one works."""
        if self.has_failed and (delay_seconds := self._retry_time - time.monotonic()) > 0:
            await asyncio.sleep(delay_seconds)
        writes = self._background if is_in_background() else self._foreground
        while writes.start_times and (
            self.has_failed
            or len(writes.start_times) >= _MAX_ACTIVE_COUNT
            or writes.byte_count + byte_count > _MAX_ACTIVE_BYTES
        ):
            self._released.clear()
            await self._released.wait()
        key = object()
        writes.start_times[key] = time.monotonic()
        writes.byte_count += byte_count
        try:
            yield
        except UnavailableError as error:
            self.has_failed = True
            if isinstance(error, PeerStoppedError):
                self._retry_time = time.monotonic() + _RETRY_DELAY_SECONDS
            raise
        else:
            self.has_failed = False
        finally:
            del writes.start_times[key]
            writes.byte_count -= byte_count
            self._released.set()
