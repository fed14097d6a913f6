"""The jobs that ended without an accepted update, whose traffic no record counts.

The nodes keep them in memory, and tell each other. A device gets its wait with the answer that
follows the failure, so a node that has missed it shortens the wait to no less than that answer's.
"""

from collections import OrderedDict
from collections.abc import Callable

from fedpace.ledger.cap_budget import FailureHistory
from fedpace.ledger.data_usage import get_month
from fedpace.ledger.state import Metadata

# Twice a fleet of 120,000, in about 50 MB. Beyond it, the oldest entry is dropped.
_MAX_DEVICE_COUNT = 250_000


class FailedJobs:
    def __init__(self) -> None:
        self._histories: OrderedDict[int, FailureHistory] = OrderedDict()  # By hash of device_id.
        # Gets the device_id and its history, whenever another node may lack that.
        self.on_change: Callable[[str, FailureHistory], None] = lambda *_: None

    def record_failure(self, metadata: Metadata, device_id: str, now_seconds: float) -> None:
        """Only the first failure since the device's last job counts, as reports can repeat."""
        if not metadata.settings.scheduling.monthly_data_cap_bytes:
            return
        history = self.find_history(device_id)
        if history is not None and history.is_last_job:
            self.on_change(device_id, history)  # A node that lacks it may have offered a job.
            return
        count = _count_monthly_jobs(metadata, history, now_seconds)
        self._store_history(device_id, history := FailureHistory(count + 1, now_seconds, True))
        self.on_change(device_id, history)

    def record_job(self, device_id: str) -> None:
        if (history := self.find_history(device_id)) is not None and history.is_last_job:
            self._store_history(device_id, history := history._replace(is_last_job=False))
            self.on_change(device_id, history)

    def merge_history(self, metadata: Metadata, device_id: str, history: FailureHistory) -> None:
        """Take another node's `history` unless it is earlier, and correct a count that is low."""
        own = self.find_history(device_id)
        if own is None or _get_sort_key(history) >= _get_sort_key(own):
            count = max(history.job_count, _count_monthly_jobs(metadata, own, history.time_seconds))
            self._store_history(device_id, merged := history._replace(job_count=count))
            if count > history.job_count:
                self.on_change(device_id, merged)

    def find_history(self, device_id: str) -> FailureHistory | None:
        return self._histories.get(hash(device_id))

    def _store_history(self, device_id: str, history: FailureHistory) -> None:
        self._histories[hash(device_id)] = history
        if len(self._histories) > _MAX_DEVICE_COUNT:
            self._histories.popitem(last=False)


def _count_monthly_jobs(
    metadata: Metadata, history: FailureHistory | None, now_seconds: float
) -> int:
    month = get_month(metadata.clock, now_seconds)
    return history.job_count if history and history.time_seconds >= month.start_seconds else 0


def _get_sort_key(history: FailureHistory) -> tuple[float, bool]:
    return history.time_seconds, not history.is_last_job
