"""Decides when device requests must yield to publication and to background work.

They share every node's event loop, disk and network. Saturated nodes would otherwise acknowledge
updates faster than they resolve them, and each late step would make the next one larger. Every node
sees the same ledger, so all of them react without a message. See journal/overload.md.
"""

import asyncio
import time
from typing import NoReturn

import structlog

from fedpace.server.replica.replica import Replica
from fedpace.server.replica.view import SharedValues

POLL_SECONDS = 0.1
# Longer than an ordinary step, and than a takeover after a crash.
_OVERDUE_SECONDS = 3.0
# Commits are unlimited for this long after each version, or consecutive long steps would limit
# them permanently. A backlog of uploads commits at the full rate then, which sizes the next step.
_GRACE_SECONDS = 1.0
# Without a version the grace period repeats, or uploads would wait beyond a proxy's timeout.
_GRACE_INTERVAL_SECONDS = 8.0
# With fewer pending updates, the policy's fixed cost is much of a step, and a limit gains little.
_MINIMUM_PENDING_COUNT = 256
# A poll that is later than this shows a saturated event loop.
_SATURATED_LAG_SECONDS = 0.05
# A worker's loop is meant to be fully busy, and its lower priority adds to its lag.
_WORKER_LAG_SECONDS = 0.1
# A loop that is saturated for this share of a window is overloaded. Heartbeats, repair and etcd's
# rejoin starve then, even if versions are on time.
_OVERLOAD_SHARE = 0.6
_WINDOW_SECONDS = 10.0

_logger = structlog.get_logger()


class LoopSaturation:
    """The recent share of time in which this process's event loop ran a poll late."""

    def __init__(self, max_lag_seconds: float) -> None:
        self._max_lag_seconds, self.share = max_lag_seconds, 0.0

    def add_poll(self, elapsed_seconds: float) -> None:
        """`elapsed_seconds` is the time that a sleep of POLL_SECONDS took."""
        is_saturated = elapsed_seconds > POLL_SECONDS + self._max_lag_seconds
        self.share += (is_saturated - self.share) * min(elapsed_seconds / _WINDOW_SECONDS, 1.0)

    def is_overloaded(self) -> bool:
        return self.share > _OVERLOAD_SHARE


class WorkerBackpressure:
    """A worker also limits its requests for its own loop, which can lag while the ledger's is idle.

    Health checks and peers' copies pass through that loop too. Keep `run` running.
    """

    def __init__(self, shared: SharedValues) -> None:
        self._shared, self._saturation = shared, LoopSaturation(_WORKER_LAG_SECONDS)

    def is_limiting_requests(self) -> bool:
        return self._shared.is_limiting_requests or self._saturation.is_overloaded()

    async def run(self) -> NoReturn:
        next_log_time = 0.0
        while True:
            start_time = time.monotonic()
            await asyncio.sleep(POLL_SECONDS)
            self._saturation.add_poll((now := time.monotonic()) - start_time)
            if self._saturation.is_overloaded() and now >= next_log_time:
                next_log_time, share = now + _WINDOW_SECONDS, round(self._saturation.share, 2)
                _logger.warning("limiting requests", worker_saturated_share=share)


class Backpressure:
    """Keep `run` running."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self.is_limiting_commits = self.is_limiting_requests = False
        self.excess_seconds = 0.0  # By how much a version is overdue beyond the limits' threshold.
        self.total_seconds = 0.0  # Under either limit.
        self._version = replica.state.version
        self._version_time = self._step_start_time = self._poll_time = time.monotonic()
        self._saturation, self._next_log_time = LoopSaturation(_SATURATED_LAG_SECONDS), 0.0

    async def run(self, shared: SharedValues) -> NoReturn:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            self._update_limits()
            shared.is_limiting_commits = self.is_limiting_commits
            shared.is_limiting_requests = self.is_limiting_requests
            shared.excess_seconds = self.excess_seconds
            shared.link.step_seconds = self._poll_time - self._step_start_time

    def _update_limits(self) -> None:
        version, now = self._replica.state.version, time.monotonic()
        elapsed_seconds, self._poll_time = now - self._poll_time, now
        if self.is_limiting_requests:
            self.total_seconds += elapsed_seconds
        if version != self._version:
            self._version, self._version_time, self._step_start_time = version, now, now
        if self._replica.state.get_publication_time() >= self._replica.clock.get_time():
            self._step_start_time = now
        self._saturation.add_poll(elapsed_seconds)

        self.excess_seconds = self._compute_excess_seconds()
        is_overdue = self.excess_seconds > 0
        self.is_limiting_commits = (
            is_overdue
            and (now - self._version_time) % _GRACE_INTERVAL_SECONDS > _GRACE_SECONDS
            and self._replica.state.updates.pending_count >= _MINIMUM_PENDING_COUNT
        )
        self.is_limiting_requests = is_overdue or self._saturation.is_overloaded()
        # A held request times out at its client, so nothing else tells the operator why.
        if self.is_limiting_requests and now >= self._next_log_time:
            self._next_log_time = now + _WINDOW_SECONDS
            _logger.warning(
                "limiting requests",
                excess_seconds=round(self.excess_seconds, 1),
                saturated_share=round(self._saturation.share, 2),
            )

    def _compute_excess_seconds(self) -> float:
        replica, state = self._replica, self._replica.state
        # A version is due from the start of its parent's step. On a busy network a step takes
        # seconds whatever its size, and a limit would cost throughput without shortening it.
        allowed_seconds = _OVERDUE_SECONDS + min(replica.last_step_seconds, _OVERDUE_SECONDS)
        threshold_time = replica.clock.get_time() - allowed_seconds
        if state.get_publication_time() >= threshold_time:
            return 0.0  # Without a scan of the pending updates.
        return state.compute_overdue_seconds(threshold_time)
