"""Erases expired data from this node's files that garbage collection cannot delete.

Such a file has left the retained history, but its writer is down and has not closed it, or it also
holds weights that are still in use.
"""

from fedpace.extents.names import has_kind, has_weights, parse_file_name
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.ledger.erasure_clock import get_erasure_interval
from fedpace.ledger.machine import is_expired
from fedpace.ledger.records import StartRecord
from fedpace.maintenance.garbage import GarbageCollector, PinnedFile

_INTERVAL_SECONDS = 2.0


class ExpiredFileEraser:
    def __init__(self, store: ExtentStore, ledger: LedgerView, collector: GarbageCollector) -> None:
        self._disk, self._ledger, self._collector = store.locations.disk, ledger, collector
        self._open_names: set[str] = set()  # Expired, and open in the last pass.
        self._cleared_files: set[PinnedFile] = set()

    async def erase_expired_files(self) -> float:
        if self._ledger.state.metadata.erasure_clock is None:
            return _INTERVAL_SECONDS
        files = [item for item in self._collector.pinned_files if await self._is_expired(item)]
        for file in set(files) - self._cleared_files:
            # In an open model file, no extent before a committed one can still be committed.
            is_settled = file.is_closed or has_kind(file.name, "model")
            if has_weights(file.name) and file.live_extents and is_settled:
                await self._disk.run_read(
                    self._disk.files.clear_other_ranges, file.live_extents, file.is_closed
                )
        self._cleared_files = set(files)
        current_name = self._ledger.state.get_current_entry().training.extent.file_name
        open_names = {item.name for item in files if not item.is_closed} - {current_name}
        # A running writer closes its files by itself, within one pass.
        for file_name in open_names & self._open_names:
            await self._fence_writer(file_name)
        self._open_names = open_names
        return _INTERVAL_SECONDS

    async def _is_expired(self, file: PinnedFile) -> bool:
        """The margin lets the seal of the file's last extent expire first."""
        write_seconds = await self._disk.run_read(self._disk.files.read_write_time, file.name)
        metadata = self._ledger.state.metadata
        margin_seconds = 2 * get_erasure_interval(metadata.settings.retention)
        return write_seconds is not None and is_expired(metadata, write_seconds + margin_seconds)

    async def _fence_writer(self, file_name: str) -> None:
        """A writer that is only cut off starts a new incarnation when it returns."""
        state, name = self._ledger.state, parse_file_name(file_name)
        if (
            name is not None
            and state.format_version >= 3
            and state.incarnations.get(name.writer) == name.incarnation
        ):
            await self._ledger.commit_record(StartRecord(name.writer, is_fence=True))
