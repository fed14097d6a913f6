"""Slows this node's commits of uploads while a version is overdue.

Uploads and publication share every node's event loop, disk and network. Saturated nodes would
otherwise acknowledge updates faster than they resolve them, and each late step would make the next
one larger. Every node sees the same ledger, so all of them slow down without a message.
"""

import asyncio
import time

from fedpace.server.replication.replica import Replica

# Longer than an ordinary step, and than a takeover after a crash. See journal/overload.md.
_OVERDUE_SECONDS = 3.0
# Commits then start this many of their own durations apart. Idle nodes commit quickly, so a version
# that is overdue for another reason leaves them hundreds of uploads per second.
_SPACING_RATIO = 4.0
_MAX_SPACING_SECONDS = 2.0
_POLL_SECONDS = 0.1


class CommitThrottle:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._start_time = self._spacing_seconds = 0.0

    async def wait_before_commit(self) -> None:
        while (wait_seconds := self._start_time + self._spacing_seconds - time.monotonic()) > 0:
            if not self._is_version_overdue():
                break
            await asyncio.sleep(min(wait_seconds, _POLL_SECONDS))
        self._start_time = time.monotonic()

    def record_commit(self, duration_seconds: float) -> None:
        self._spacing_seconds = min(_SPACING_RATIO * duration_seconds, _MAX_SPACING_SECONDS)

    def _is_version_overdue(self) -> bool:
        state, now = self._replica.state, self._replica.clock.get_time()
        # The first test follows from the second, which scans the pending updates.
        return (
            now - state.get_publication_time() > _OVERDUE_SECONDS
            and state.compute_overdue_seconds(now) > _OVERDUE_SECONDS
        )
