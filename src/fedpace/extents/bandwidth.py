"""The highest and the lowest bytes per second of background repair and scrubbing."""

import asyncio
import time
from collections.abc import Callable

# Repair then gets a third of what a full link delivers to the node, which is also the most that
# the node can miss as third copies.
_MINIMUM_SHARE = 0.5
_SAMPLE_SECONDS = 1.0


class BandwidthLimiter:
    def __init__(self, bytes_per_second: int) -> None:
        self._bytes_per_second, self._next_time = bytes_per_second, 0.0

    async def consume_bytes(self, byte_count: int) -> None:
        """Wait until the bytes of earlier calls are within the rate."""
        now = time.monotonic()
        start_time = max(self._next_time, now - 0.1)
        self._next_time = start_time + byte_count / self._bytes_per_second
        await asyncio.sleep(max(0.0, start_time - now))


class MinimumRate:
    """The rate that background transfers keep while devices overload the links.

    It follows the payloads that the node stores, which show what its links carry now.
    """

    def __init__(self, get_payload_bytes: Callable[[], int]) -> None:
        self._get_payload_bytes, self._bytes_per_second = get_payload_bytes, 0.0
        self._sample_time, self._sample_bytes = time.monotonic(), get_payload_bytes()

    def compute_rate(self) -> float:
        if (seconds := time.monotonic() - self._sample_time) >= _SAMPLE_SECONDS:
            byte_count = self._get_payload_bytes() - self._sample_bytes
            self._bytes_per_second = _MINIMUM_SHARE * byte_count / seconds
            self._sample_time += seconds
            self._sample_bytes += byte_count
        return self._bytes_per_second
