"""A per-device request limit. It never looks at addresses, since fleets sit behind gateways."""

import time

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.config import Limits


class RateLimiter:
    """Allows `device_request_burst` requests per fixed window. Memory covers one window."""

    def __init__(self, limits: Limits) -> None:
        self._max_count = limits.device_request_burst
        self._window_seconds = limits.device_request_burst / limits.device_requests_per_second
        self._window_end = 0.0
        self._counts: dict[str, int] = {}

    def try_request(self, device_id: str) -> bool:
        """Count the request, and return whether it is within the limit."""
        if (now := time.monotonic()) >= self._window_end:
            self._window_end, self._counts = now + self._window_seconds, {}
        count = self._counts[device_id] = self._counts.get(device_id, 0) + 1
        return count <= self._max_count

    def count_request(self, device_id: str) -> None:
        if not self.try_request(device_id):
            raise RefusedError(
                Reason.RATE_LIMITED,
                f"a device may send {self._max_count} requests in {self._window_seconds:g} seconds",
            )
