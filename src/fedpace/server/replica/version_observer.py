"""Evidence that versions carry their true time, although another node's clock has lagged."""

import math
import time


class VersionObserver:
    """Compares each version's time with the moment at which this node applied it."""

    def __init__(self, version_time_seconds: float) -> None:
        self._start_seconds = self._end_seconds = version_time_seconds
        # The minimum of a version's time minus the monotonic time at which it was applied.
        self._minimum_offset_seconds = math.inf

    def observe_version(self, time_seconds: float) -> None:
        self._end_seconds = max(self._end_seconds, time_seconds)
        offset_seconds = time_seconds - time.monotonic()
        self._minimum_offset_seconds = min(self._minimum_offset_seconds, offset_seconds)

    def verify_period(self, now_seconds: float, tolerance_seconds: float) -> tuple[float, float]:
        """Return a period (start, end] of ledger time in which no version is backdated.

        `now_seconds` is the true time. A suspension of this node only makes versions seem newer.
        """
        if now_seconds - time.monotonic() > self._minimum_offset_seconds + tolerance_seconds:
            self._start_seconds, self._minimum_offset_seconds = self._end_seconds, math.inf
        return self._start_seconds, self._end_seconds
