"""Which node to try next, and when. No I/O: time is an argument."""

import random
from dataclasses import dataclass

from fedpace.errors import InputError
from fedpace.protocol.reasons import Reason

# Another node would give the same answer, or would only take over the excess load.
_CLUSTER_WIDE_REASONS = frozenset({Reason.PAUSED, Reason.OVERLOADED, Reason.RATE_LIMITED})
MAX_RETRY_AFTER_SECONDS = 86400.0  # A wrong value must not silence a device for ever.
# The data cap does not delay these failures, which outlast a failover or a restart.
_EXEMPT_FAILURES_PER_NODE, _MAX_EXEMPT_FAILURES = 8, 24
_INITIAL_CAP_DELAY_SECONDS = 16.0


@dataclass(frozen=True, kw_only=True)
class RetryPolicy:
    # No retry starts later than this after the call, or after a transfer's latest progress.
    # 0: one attempt. math.inf: no deadline.
    deadline_seconds: float = 600.0
    # After this long without a byte, the node gets a readiness probe with the same timeout. The
    # request moves to another node only if that fails, so a busy node's work is not repeated.
    failover_seconds: float = 2.0
    # After this long without a byte, the request is retried even if the node is ready.
    idle_timeout_seconds: float = 60.0
    # The upper bound of the random delay. It doubles each time every node has failed.
    initial_backoff_seconds: float = 0.25
    maximum_backoff_seconds: float = 30.0

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if not (value > 0 or (name == "deadline_seconds" and value == 0)):
                raise InputError(f"{name} must be positive, got {value}")


class TransientError(Exception):
    """One attempt failed, and another may succeed. The request may have taken effect."""

    def __init__(
        self, message: str, *, reason: Reason | None = None, retry_after_seconds: float = 0.0
    ) -> None:
        super().__init__(message)
        self.reason, self.retry_after_seconds = reason, retry_after_seconds


class DataCapBackoff:
    """The least delay of a retry under a data cap. It spans calls, until one gets its answer."""

    def __init__(self, policy: RetryPolicy, node_count: int) -> None:
        self._exempt_count = min(_EXEMPT_FAILURES_PER_NODE * node_count, _MAX_EXEMPT_FAILURES)
        self._initial_seconds = min(_INITIAL_CAP_DELAY_SECONDS, policy.maximum_backoff_seconds)
        self._failure_count = self._offset = 0

    def record_answer(self) -> None:
        self._failure_count = self._offset = 0

    def record_progress(self, offset: int) -> None:
        """The same `offset` again is no progress: each call of a resumed upload reports it."""
        if offset != self._offset:
            self._failure_count, self._offset = 0, offset

    def record_failure(self, interval_seconds: float) -> float:
        """Return a delay that doubles up to the check-in's `retry_interval_seconds`."""
        doubling_count = min(self._failure_count - self._exempt_count, 64)
        self._failure_count += 1
        if doubling_count < 0:
            return 0.0
        delay_seconds = self._initial_seconds * 2.0**doubling_count
        return min(delay_seconds, interval_seconds, MAX_RETRY_AFTER_SECONDS)


class RetrySchedule:
    """The attempts of one call. Nodes take turns, and none is tried before its Retry-After."""

    def __init__(self, policy: RetryPolicy, node_count: int, generator: random.Random) -> None:
        self._policy, self._generator = policy, generator
        self._earliest_seconds = [0.0] * node_count
        self._backoff_seconds = min(policy.initial_backoff_seconds, policy.maximum_backoff_seconds)
        self.failure_count = 0

    def schedule_retry(
        self,
        node_index: int,
        error: TransientError,
        now_seconds: float,
        minimum_delay_seconds: float = 0.0,
    ) -> tuple[int, float]:
        """Record a failure of `node_index`; return the next node's index and the delay."""
        earliest, node_count = self._earliest_seconds, len(self._earliest_seconds)
        for index in range(node_count) if error.reason in _CLUSTER_WIDE_REASONS else [node_index]:
            earliest[index] = max(earliest[index], now_seconds + error.retry_after_seconds)
        jitter_seconds = self._generator.uniform(0, self._backoff_seconds)
        self.failure_count += 1
        if self.failure_count % node_count == 0:
            self._backoff_seconds = min(
                2 * self._backoff_seconds, self._policy.maximum_backoff_seconds
            )
        # Strict rotation: preferring nodes without a Retry-After would pin the call to a dead one.
        next_index = (node_index + 1) % node_count
        delay_seconds = max(earliest[next_index] - now_seconds, minimum_delay_seconds, 0.0)
        return next_index, delay_seconds + jitter_seconds
