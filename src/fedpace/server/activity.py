"""This process's recent activity, for status and metrics. Bounded, and lost at a restart."""

from bisect import bisect_right
from collections import Counter, deque

import numpy as np
from numpy.typing import NDArray
from prometheus_client import Histogram

from fedpace.ledger.rows import Rows
from fedpace.ledger.state import Metadata
from fedpace.ledger.updates import Outcome
from fedpace.policy.admission import JobAdmission
from fedpace.protocol.admin_messages import DELAY_BUCKETS, RecentRefusal
from fedpace.protocol.reasons import HTTP_STATUS, RETRYABLE_STATUSES, Reason
from fedpace.rollout.failures import FailureTally
from fedpace.server.failed_jobs import FailedJobs

# Holds a whole reconnect burst of 15,000 refusals.
_RECENT_REFUSAL_COUNT = 20_000
_RECENT_UPDATE_COUNT = 50_000
_DELAY_BOUNDS = list(DELAY_BUCKETS.values())


class Activity:
    def __init__(self) -> None:
        self.response_counts: Counter[tuple[str, int]] = Counter()  # By route and status.
        self.refusal_counts: Counter[Reason] = Counter()
        self.worker_restart_count = 0
        self.delay_refusal_counts = [0] * len(_DELAY_BOUNDS)
        self.recent_refusals: deque[RecentRefusal] = deque(maxlen=_RECENT_REFUSAL_COUNT)
        self.admission = JobAdmission()
        self.presence_keys: set[int] = set()  # For the next PresenceRecord.
        self.unlogged_check_in_count = 0  # For the same record.
        self.failures = FailureTally()
        self.failed_jobs = FailedJobs()  # Only under a data cap.
        self.commit_seconds = Histogram(
            "fedpace_segment_commit_seconds",
            "Time to store a batch of uploads and apply its record.",
            registry=None,
        )
        self._staleness = np.zeros(_RECENT_UPDATE_COUNT, np.int64)  # A ring buffer.
        self._update_count = 0

    def get_recent_staleness(self) -> NDArray[np.int64]:
        return self._staleness[: self._update_count]

    def record_refused_connection(self) -> None:
        self.refusal_counts[Reason.OVERLOADED] += 1
        self.response_counts["connection", HTTP_STATUS[Reason.OVERLOADED]] += 1

    def record_refusal(self, refusal: RecentRefusal, delay_seconds: float) -> None:
        self.recent_refusals.append(refusal)
        if HTTP_STATUS[refusal.reason] not in RETRYABLE_STATUSES:
            self.delay_refusal_counts[bisect_right(_DELAY_BOUNDS, delay_seconds)] += 1

    def record_publication(self, metadata: Metadata, rows: Rows) -> None:
        """`rows` are the updates that the current version resolved."""
        applied = rows["base_version"][rows["outcome"] == Outcome.APPLIED.value]
        base_versions = applied[-_RECENT_UPDATE_COUNT:]
        indexes = (self._update_count + np.arange(len(base_versions))) % _RECENT_UPDATE_COUNT
        self._staleness[indexes] = metadata.compute_staleness(base_versions, metadata.version - 1)
        self._update_count += len(base_versions)
