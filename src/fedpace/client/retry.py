"""Which node to try next, and when. No I/O: time is an argument."""

import math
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
# While no check-in has said whether there is a cap, the delay doubles this much more slowly. It
# is then about a fifth of the outage's duration, and a month's outage has about 120 attempts.
_UNKNOWN_CAP_FAILURES_PER_DOUBLING = 4
_REQUEST_BYTES = 4200  # What `interval_seconds` allows for.
# The share of its bytes that each successive corrupt download waits for. The rest is three
# downloads, which the cap's reserve covers.
_CORRUPTION_SHARES = (0.0, 1 / 64, 1 / 8, 1.0)
_MAX_CORRUPTION_DELAY_SECONDS = 31 * 86400.0
_MINIMUM_BODY_BYTES, _MAX_LOST_BODY_COUNT = 256, 16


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
    # The limit of that doubling, unless a data cap raises it.
    maximum_backoff_seconds: float = 30.0

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if not (value > 0 or (name == "deadline_seconds" and value == 0)):
                raise InputError(f"{name} must be positive, got {value}")


class TransientError(Exception):
    """One attempt failed, and another may succeed. The request may have taken effect."""

    request_count = 1  # Of the attempt: 2 if a node answered an offset query before it failed.
    corrupt_byte_count = 0  # Of a complete download with the wrong digest.

    def __init__(
        self, message: str, *, reason: Reason | None = None, retry_after_seconds: float = 0.0
    ) -> None:
        super().__init__(message)
        self.reason, self.retry_after_seconds = reason, retry_after_seconds


class DataCapBackoff:
    """Bounds the traffic of retries under a data cap. It spans calls, until one gets its answer.

    An `interval_seconds` is the latest check-in's `retry_interval_seconds`: 0 without a cap, and
    None before the first check-in, as after a restart during an outage.
    """

    def __init__(self, policy: RetryPolicy, node_count: int) -> None:
        self._exempt_count = min(_EXEMPT_FAILURES_PER_NODE * node_count, _MAX_EXEMPT_FAILURES)
        self._policy = policy
        self._corruption_count = 0
        self.record_answer()

    def record_answer(self) -> None:
        self._failure_count = self._lost_body_count = self._highest_offset = 0
        self._transfer_path = ""

    def record_offset(self, transfer_path: str, offset: int) -> bool:
        """Return whether `offset` is progress, which only a transfer's new maximum is.

        Each call of a resumed upload reports its offset again, and nodes can report other ones.
        """
        if offset <= (self._highest_offset if transfer_path == self._transfer_path else 0):
            return False
        self._transfer_path, self._highest_offset, self._failure_count = transfer_path, offset, 0
        return True

    def record_failure(self, interval_seconds: float | None, request_count: int) -> float:
        """Return the least delay. It doubles up to `interval_seconds` for each request."""
        counted_failures = self._failure_count - self._exempt_count
        self._failure_count += 1
        if counted_failures < 0:
            return 0.0
        if interval_seconds is None:
            seconds, maximum_seconds = self._policy.initial_backoff_seconds, math.inf
            doubling_count = counted_failures // _UNKNOWN_CAP_FAILURES_PER_DOUBLING
        else:
            seconds = min(_INITIAL_CAP_DELAY_SECONDS, self._policy.maximum_backoff_seconds)
            maximum_seconds, doubling_count = interval_seconds * request_count, counted_failures
        seconds *= 2.0 ** min(doubling_count, 64)
        return min(seconds, maximum_seconds, MAX_RETRY_AFTER_SECONDS)

    def record_corrupt_download(self, interval_seconds: float | None, byte_count: int) -> float:
        """Return the least delay, which grows to the interval of as many bytes in requests."""
        share = _CORRUPTION_SHARES[self._corruption_count]
        self._corruption_count = min(self._corruption_count + 1, len(_CORRUPTION_SHARES) - 1)
        seconds = (interval_seconds or 0.0) * (1 + byte_count // _REQUEST_BYTES)
        return share * min(seconds, _MAX_CORRUPTION_DELAY_SECONDS)

    def record_intact_download(self) -> None:
        """It cancels only one corrupt download, since another path may stay corrupt."""
        self._corruption_count = max(self._corruption_count - 1, 0)

    def record_body(self, *, is_acknowledged: bool) -> None:
        self._lost_body_count = min(
            max(self._lost_body_count + (-1 if is_acknowledged else 1), 0), _MAX_LOST_BODY_COUNT
        )

    def limit_body(self, interval_seconds: float | None, byte_count: int) -> int:
        """Halve `byte_count` for each lost body after the first, which a failover explains.

        An outage of any length then wastes at most three times `byte_count`, and a minimum body
        for each attempt. Each acknowledged body doubles the result again.
        """
        if interval_seconds == 0:
            return byte_count
        halving_count = max(self._lost_body_count - 1, 0)
        return max(byte_count >> halving_count, min(byte_count, _MINIMUM_BODY_BYTES))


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
