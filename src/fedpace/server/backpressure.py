"""Decides when device requests must yield to publication.

Both share every node's event loop, disk and network. Saturated nodes would otherwise acknowledge
updates faster than they resolve them, and each late step would make the next one larger. Every node
sees the same ledger, so all of them react without a message. See journal/overload.md.
"""

import asyncio
import math
import time
from typing import NoReturn

from fedpace.server.replication.replica import Replica

POLL_SECONDS = 0.1
# Longer than an ordinary step, and than a takeover after a crash. It counts from the previous
# version at the earliest, so consecutive long steps each leave this much time at the full rate.
_OVERDUE_SECONDS = 3.0
# A timer that is later than this shows a saturated event loop. Limiting requests hides that sign,
# so the limit lasts for a fixed time.
_SATURATED_LAG_SECONDS = 0.02
_REQUEST_LIMIT_SECONDS = 1.0


class Backpressure:
    """Keep `run` running."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self.is_limiting_commits = self.is_limiting_requests = False
        self.total_seconds = 0.0  # Of limiting commits.
        self._version = replica.state.metadata.version
        self._version_time = self._poll_time = time.monotonic()
        self._saturation_time = -math.inf

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            self._update_limits()

    def _update_limits(self) -> None:
        state, now = self._replica.state, time.monotonic()
        elapsed_seconds, self._poll_time = now - self._poll_time, now
        if self.is_limiting_commits:
            self.total_seconds += elapsed_seconds
        if elapsed_seconds > POLL_SECONDS + _SATURATED_LAG_SECONDS:
            self._saturation_time = now
        if state.metadata.version != self._version:
            self._version, self._version_time = state.metadata.version, now
        self.is_limiting_commits = (
            now - self._version_time > _OVERDUE_SECONDS
            and state.compute_overdue_seconds(self._replica.clock.get_time()) > _OVERDUE_SECONDS
        )
        is_saturated = now - self._saturation_time < _REQUEST_LIMIT_SECONDS
        self.is_limiting_requests = self.is_limiting_commits and is_saturated
