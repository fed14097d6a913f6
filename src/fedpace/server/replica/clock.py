"""A node's ledger time, which advances with the kernel's monotonic clock."""

import functools
import time
from pathlib import Path

from fedpace.ledger.records import ClockRecord
from fedpace.ledger.state import Metadata

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
# Linux's boot clock also counts a suspension.
_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def read_uptime() -> float:
    return time.clock_gettime(_CLOCK_ID)


@functools.cache
def read_boot_id() -> str:
    """Return an empty string except on Linux."""
    try:
        return _BOOT_ID_PATH.read_text().strip()
    except OSError:
        return ""


class LedgerClock:
    """It never trails an applied record."""

    def __init__(self) -> None:
        self.offset_seconds = time.time() - read_uptime()

    def get_time(self) -> float:
        return read_uptime() + self.offset_seconds

    def advance_to(self, time_seconds: float) -> None:
        self.offset_seconds = max(self.offset_seconds, time_seconds - read_uptime())

    def resume_from(self, metadata: Metadata, wall_seconds: float) -> None:
        """Continue from the last record, plus any time that the kernel has measured since.

        Only a process that has logged no ledger time yet may call this.
        """
        time_seconds, reading = metadata.get_latest_time(), metadata.clock.reading
        if reading is not None and reading.boot_id and reading.boot_id == read_boot_id():
            # Clones of a virtual machine share a boot_id, so the wall clock must agree.
            elapsed_seconds = min(
                read_uptime() - reading.uptime_seconds, wall_seconds - reading.wall_seconds
            )
            time_seconds = max(time_seconds, reading.time_seconds + elapsed_seconds)
        self.offset_seconds = time_seconds - read_uptime()

    def create_reading(self, wall_seconds: float, *, follows_downtime: bool = False) -> ClockRecord:
        uptime_seconds = read_uptime()
        time_seconds = uptime_seconds + self.offset_seconds
        return ClockRecord(
            time_seconds, wall_seconds, read_boot_id(), uptime_seconds, follows_downtime
        )
