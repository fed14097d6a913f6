"""Decides when device requests must yield to publication and to background work.

They share every node's event loop, disk and network. Saturated nodes would otherwise acknowledge
updates faster than they resolve them, and each late step would make the next one larger. Every node
sees the same ledger, so all of them react without a message. See journal/overload.md.
"""

import asyncio
import math
import time
from typing import NoReturn

from fedpace.server.replication.replica import Replica

POLL_SECONDS = 0.1
# Longer than an ordinary step, and than a takeover after a crash. Commits are also unlimited for
# this long after each version, or consecutive long steps would limit them permanently.
_OVERDUE_SECONDS = 3.0
# A poll that is later than this shows a saturated event loop.
_SATURATED_LAG_SECONDS = 0.05
# A loop that is saturated for this share of a window is overloaded. Heartbeats, repair and etcd's
# rejoin starve then, even if versions are on time.
_OVERLOAD_SHARE = 0.6
_WINDOW_SECONDS = 10.0
# A limit hides the overload, so any saturation lowers it further, but only for this long after the
# last overload or overdue version. Periodic lag of another cause would otherwise keep it forever.
_EPISODE_SECONDS = 120.0
# Requests per second and endpoint. The limit halves with each 0.15 s of a saturated poll, at most
# four times, and grows with each other poll. At the maximum there is no limit.
_MINIMUM_RATE, _MAX_RATE = 40.0, 2560.0
_HALVING_SECONDS = 0.15
_MAX_HALVING_COUNT = 4
_GROWTH_RATIO = 1.03


class Backpressure:
    """Keep `run` running."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self.is_limiting_commits = False
        self.total_seconds = 0.0  # Under either limit.
        self._version = replica.state.metadata.version
        self._version_time = self._poll_time = time.monotonic()
        self._request_rate, self._saturated_share = _MAX_RATE, 0.0
        self._trigger_time = -math.inf

    def get_request_rate(self) -> float | None:
        """Return how many requests each endpoint may start per second, or None for any number."""
        return self._request_rate if self._request_rate < _MAX_RATE else None

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            self._update_limits()

    def _update_limits(self) -> None:
        state, now = self._replica.state, time.monotonic()
        elapsed_seconds, self._poll_time = now - self._poll_time, now
        is_limiting_requests = self.get_request_rate() is not None
        if self.is_limiting_commits or is_limiting_requests:
            self.total_seconds += elapsed_seconds
        if state.metadata.version != self._version:
            self._version, self._version_time = state.metadata.version, now
        is_overdue = (
            state.compute_overdue_seconds(self._replica.clock.get_time()) > _OVERDUE_SECONDS
        )
        self.is_limiting_commits = is_overdue and now - self._version_time > _OVERDUE_SECONDS

        is_saturated = elapsed_seconds > POLL_SECONDS + _SATURATED_LAG_SECONDS
        weight = min(elapsed_seconds / _WINDOW_SECONDS, 1.0)
        self._saturated_share += (is_saturated - self._saturated_share) * weight
        if is_overdue or self._saturated_share > _OVERLOAD_SHARE:
            self._trigger_time = now
        max_age_seconds = _EPISODE_SECONDS if is_limiting_requests else 0.0
        if is_saturated and now - self._trigger_time <= max_age_seconds:
            halving_count = min(elapsed_seconds / _HALVING_SECONDS, _MAX_HALVING_COUNT)
            rate = min(self._request_rate, _MAX_RATE / 2) * 0.5**halving_count
            self._request_rate = max(rate, _MINIMUM_RATE)
        else:
            self._request_rate = min(self._request_rate * _GROWTH_RATIO, _MAX_RATE)
