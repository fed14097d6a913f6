"""Spaces this node's commits of uploads while it is under backpressure."""

import asyncio
import time

from fedpace.server.backpressure import POLL_SECONDS
from fedpace.server.replica.view import SharedValues

# Commits start this many of their own durations apart, so slower nodes yield more.
_SPACING_RATIO = 4.0
# A node's own commits can be fast while their copies saturate the publisher. So the spacing is also
# at least this share of the version's delay.
_EXCESS_RATIO = 0.5
_MAX_SPACING_SECONDS = 2.0


class CommitThrottle:
    def __init__(self, backpressure: SharedValues) -> None:
        self._backpressure = backpressure
        self._start_time = self._duration_seconds = 0.0

    async def wait_before_commit(self) -> None:
        while self._backpressure.is_limiting_commits and (
            (wait_seconds := self._start_time + self._compute_spacing() - time.monotonic()) > 0
        ):
            await asyncio.sleep(min(wait_seconds, POLL_SECONDS))
        self._start_time = time.monotonic()

    def record_commit(self, duration_seconds: float) -> None:
        self._duration_seconds = duration_seconds

    def _compute_spacing(self) -> float:
        seconds: float = max(
            _SPACING_RATIO * self._duration_seconds,
            _EXCESS_RATIO * self._backpressure.excess_seconds,
        )
        return min(seconds, _MAX_SPACING_SECONDS)
