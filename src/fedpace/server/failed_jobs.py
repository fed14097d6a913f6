"""The jobs that ended without an accepted update, whose traffic no record counts.

Only this node knows them. A device gets its wait with the answer that follows the failure, so
another node or a restart shortens the wait to no less than that answer's.
"""

from collections import OrderedDict

from fedpace.ledger.cap_budget import FailureHistory
from fedpace.ledger.data_usage import get_month
from fedpace.ledger.state import Metadata

# Twice a fleet of 120,000, in about 50 MB. Beyond it, the oldest entry is dropped.
_MAX_DEVICE_COUNT = 250_000


class FailedJobs:
    def __init__(self) -> None:
        self._histories: OrderedDict[int, FailureHistory] = OrderedDict()  # By hash of device_id.

    def record_failure(self, metadata: Metadata, device_id: str, now_seconds: float) -> None:
        """Only the first failure since the device's last job counts, as reports can repeat."""
        if not metadata.settings.scheduling.monthly_data_cap_bytes:
            return
        history = self._histories.get(key := hash(device_id))
        if history is not None and history.is_last_job:
            return
        month = get_month(metadata.clock, now_seconds)
        count = history.job_count if history and history.time_seconds >= month.start_seconds else 0
        self._histories[key] = FailureHistory(count + 1, now_seconds, is_last_job=True)
        if len(self._histories) > _MAX_DEVICE_COUNT:
            self._histories.popitem(last=False)

    def record_job(self, device_id: str) -> None:
        if (history := self._histories.get(key := hash(device_id))) is not None:
            self._histories[key] = history._replace(is_last_job=False)

    def find_history(self, device_id: str) -> FailureHistory | None:
        return self._histories.get(hash(device_id))
