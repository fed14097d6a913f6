"""Ledger time: seconds since the Unix epoch that ignore jumps of the wall clock."""

import time


class LedgerClock:
    """Starts at the wall clock, advances with the monotonic clock, and never trails a record."""

    def __init__(self) -> None:
        self._offset_seconds = time.time() - time.monotonic()
        self.lag_seconds = 0.0  # Behind a wall clock that has disagreed since the node's start.

    def get_time(self) -> float:
        return time.monotonic() + self._offset_seconds

    def set_time(self, time_seconds: float) -> None:
        """Only a node that has appended nothing yet may call this."""
        self._offset_seconds = time_seconds - time.monotonic()

    def advance_to(self, time_seconds: float) -> None:
        self._offset_seconds = max(self._offset_seconds, time_seconds - time.monotonic())
