"""Limits the bytes per second of background repair and scrubbing."""

import asyncio
import time


class BandwidthLimiter:
    def __init__(self, bytes_per_second: int) -> None:
        self._bytes_per_second, self._next_time = bytes_per_second, 0.0

    async def consume_bytes(self, byte_count: int) -> None:
        """Wait until the bytes of earlier calls are within the rate."""
        now = time.monotonic()
        start_time = max(self._next_time, now - 0.1)
        self._next_time = start_time + byte_count / self._bytes_per_second
        await asyncio.sleep(max(0.0, start_time - now))
