"""Spaces this node's commits of uploads while it is under backpressure."""

import asyncio
import time

from fedpace.server.backpressure import POLL_SECONDS, Backpressure

# Commits start this many of their own durations apart. Idle nodes commit quickly, so they lose
# little when a version is overdue for another reason than load.
_SPACING_RATIO = 4.0
_MAX_SPACING_SECONDS = 2.0


class CommitThrottle:
    def __init__(self, backpressure: Backpressure) -> None:
        self._backpressure = backpressure
        self._start_time = self._spacing_seconds = 0.0

    async def wait_before_commit(self) -> None:
        while self._backpressure.is_limiting_commits and (
            (wait_seconds := self._start_time + self._spacing_seconds - time.monotonic()) > 0
        ):
            await asyncio.sleep(min(wait_seconds, POLL_SECONDS))
        self._start_time = time.monotonic()

    def record_commit(self, duration_seconds: float) -> None:
        self._spacing_seconds = min(_SPACING_RATIO * duration_seconds, _MAX_SPACING_SECONDS)
