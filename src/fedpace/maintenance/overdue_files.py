"""Reports payloads that this node still stores long after they expired, whatever the cause.

It reads only the directory and the clocks, so it also notices a job that hangs or misses a file.
"""

import time

from fedpace.errors import FedpaceError
from fedpace.extents.names import has_kind
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.ledger.clock import get_erasure_interval
from fedpace.ledger.machine import is_expired
from fedpace.maintenance.garbage import GarbageCollector

# The deadline that docs/guides/privacy.md states, in erasure intervals after the expiry.
_DEADLINE_INTERVAL_COUNT = 5
# A node that has just started, or has just applied a shorter age, gets this long to catch up.
CONFIRMATION_SECONDS = 30.0
_POLL_SECONDS = 2.0


class OverdueFileMonitor:
    def __init__(self, store: ExtentStore, ledger: LedgerView, collector: GarbageCollector) -> None:
        self._disk, self._ledger, self._collector = store.locations.disk, ledger, collector
        self._overdue_names: list[str] = []  # Of the last scan, except those deleted since.
        self._scan_time = -float("inf")

    async def check_files(self) -> float:
        """Scan once per erasure interval, and raise while a file of the last scan remains."""
        retention = self._ledger.state.settings.retention
        if not retention.erase_after_days:
            self._overdue_names = []
            return _POLL_SECONDS
        while self._overdue_names and not await self._select_overdue(self._overdue_names[-1:]):
            self._overdue_names.pop()
        elapsed_seconds = time.monotonic() - self._scan_time
        if not self._overdue_names and elapsed_seconds >= get_erasure_interval(retention):
            self._overdue_names = [
                name
                async for names in self._disk.iterate_file_names()
                for name in await self._select_overdue(names)
            ]
            self._scan_time = time.monotonic()
        elif self._overdue_names and elapsed_seconds >= CONFIRMATION_SECONDS:
            raise FedpaceError(
                f"erasure is late: this node still has expired payloads in up to "
                f"{len(self._overdue_names)} files, such as {self._overdue_names[-1]}, although "
                f"retention.erase_after_days={retention.erase_after_days:g}"
            )
        return _POLL_SECONDS

    async def _select_overdue(self, file_names: list[str]) -> list[str]:
        """A file with a pending payload, or one that starts replay, is cleared and not deleted."""
        names = [name for name in file_names if has_kind(name, "payload")]
        read_time = self._disk.files.read_write_time
        write_times = await self._disk.run_read(lambda: list(map(read_time, names)))
        overdue_names = [
            name
            for name, seconds in zip(names, write_times, strict=True)
            if seconds is not None and self._is_overdue(seconds)
        ]
        if not overdue_names:
            return []
        live_names = {file.name for file in self._collector.pinned_files if file.live_extents}
        return [name for name in overdue_names if name not in live_names]

    def _is_overdue(self, write_seconds: float) -> bool:
        """Both clocks must agree, since the modification time is from this machine's."""
        metadata = self._ledger.state.metadata
        retention = metadata.settings.retention
        write_seconds += _DEADLINE_INTERVAL_COUNT * get_erasure_interval(retention)
        return time.time() - write_seconds >= retention.erase_after_seconds and is_expired(
            metadata, metadata.clock.convert_to_ledger_time(write_seconds)
        )
