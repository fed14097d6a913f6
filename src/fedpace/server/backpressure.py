"""Decides when device requests must yield to publication.

Both share every node's event loop, disk and network. Saturated nodes would otherwise acknowledge
updates faster than they resolve them, and each late step would make the next one larger. Every node
sees the same ledger, so all of them slow down without a message. See journal/overload.md.
"""

import asyncio
from typing import NoReturn

from fedpace.server.replication.replica import Replica

# Longer than an ordinary step, and than a takeover after a crash.
_OVERDUE_SECONDS = 3.0
# After this long with no new version, and no change of the quorum, load is not the cause.
_MAX_ACTIVE_SECONDS = 60.0
POLL_SECONDS = 0.1


class Backpressure:
    """Keep `run` running."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self.is_active = False
        self._conditions: tuple[bool, int, bool] | None = None
        self._change_time = 0.0

    async def run(self) -> NoReturn:
        while True:
            self._update_activation()
            await asyncio.sleep(POLL_SECONDS)

    def _update_activation(self) -> None:
        state, now = self._replica.state, self._replica.clock.get_time()
        is_overdue = state.compute_overdue_seconds(now) > _OVERDUE_SECONDS
        conditions = is_overdue, state.metadata.version, self._replica.has_quorum
        if conditions != self._conditions:
            self._conditions, self._change_time = conditions, now
        self.is_active = is_overdue and now - self._change_time < _MAX_ACTIVE_SECONDS
