"""The devices whose last job ended without an accepted update, whose traffic no record counts.

Only this node knows them. A device gets its wait with the answer that follows the failure, so
another node or a restart shortens the wait to no less than that answer's.
"""

from collections import OrderedDict

# Twice a fleet of 120,000, in about 35 MB. Beyond it, the oldest entry is dropped.
_MAX_DEVICE_COUNT = 250_000


class FailedJobs:
    def __init__(self) -> None:
        self._times: OrderedDict[int, float] = OrderedDict()  # By the hash of device_id.

    def record_failure(self, device_id: str, now_seconds: float) -> None:
        """Only the first failure since the device's last job counts, as reports can repeat."""
        self._times.setdefault(hash(device_id), now_seconds)
        if len(self._times) > _MAX_DEVICE_COUNT:
            self._times.popitem(last=False)

    def record_job(self, device_id: str) -> None:
        self._times.pop(hash(device_id), None)

    def find_failure_time(self, device_id: str) -> float | None:
        return self._times.get(hash(device_id))
