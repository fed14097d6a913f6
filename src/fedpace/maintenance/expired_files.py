"""Erases expired data from this node's files that garbage collection cannot delete.

Such a file has left the retained history, but its writer is down and has not closed it, or it also
holds weights or payloads that are still in use.
"""

import math
import time

from fedpace.extents.names import has_kind, has_weights, parse_file_name
from fedpace.extents.runs import ByteRange
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.history.retention import get_retention_start_sequence
from fedpace.history.seal_index import open_intact_seal_index
from fedpace.history.seal_spans import read_prunable_ranges
from fedpace.ledger.clock import get_erasure_interval
from fedpace.ledger.machine import is_expired
from fedpace.ledger.records import StartRecord
from fedpace.maintenance.garbage import GarbageCollector, PinnedFile

_INTERVAL_SECONDS = 2.0


class ExpiredFileEraser:
    def __init__(self, store: ExtentStore, ledger: LedgerView, collector: GarbageCollector) -> None:
        self._disk, self._ledger, self._collector = store.locations.disk, ledger, collector
        self._open_names: set[str] = set()  # Expired, and open in the last pass.
        self._read_extent = store.read
        # With the `pruned_sequence` from which more of the file can be cleared.
        self._cleared_files: dict[PinnedFile, float] = {}
        # By file name: a sequence after its last reference, and the ledger time when that was
        # erased. A repair or a copy resets the modification time, but not these.
        self._floor_sequences: dict[str, int] = {}
        self._erasure_times: dict[str, float] = {}
        # By file name: its modification time, by the wall clock and in ledger time.
        self._observations: dict[str, tuple[float, float]] = {}

    async def erase_expired_files(self) -> float:
        metadata = self._ledger.state.metadata
        if not metadata.settings.retention.erase_after_days:
            return _INTERVAL_SECONDS
        erased_names = self._list_erased_names(metadata.get_latest_time())
        for name in self._observations.keys() - {
            item.name for item in self._collector.pinned_files
        }:
            del self._observations[name]
        # A later start of replay needs extents that the `live_extents` of this pass do not include.
        pruned_sequence = self._collector.pinned_pruned_sequence
        files = [
            item
            for item in self._collector.pinned_files
            if item.name in erased_names or await self._is_expired(item)
        ]
        self._cleared_files = {
            item: self._cleared_files.get(item, 0) for item in filter(self._is_clearable, files)
        }
        for file, sequence in self._cleared_files.items():
            if sequence <= pruned_sequence:
                self._cleared_files[file] = await self._clear_file(file, pruned_sequence)
        current_name = self._ledger.state.get_current_entry().training.extent.file_name
        open_names = {item.name for item in files if not item.is_closed} - {current_name}
        # A running writer closes its files by itself, within one pass.
        for file_name in open_names & self._open_names:
            await self._fence_writer(file_name)
        self._open_names = open_names
        return _INTERVAL_SECONDS

    async def _clear_file(self, file: PinnedFile, pruned_sequence: int) -> float:
        """Keep what is archived but not pruned, since its readers take zeros for corruption.

        Return the sequence of the first seal whose data was kept, or infinity.
        """
        metadata, first_sequence = self._ledger.state.metadata, math.inf
        kept_ranges = list[ByteRange](file.live_extents)
        index = open_intact_seal_index(metadata.seals, self._read_extent)
        async for seal in index.iterate_seals_after(pruned_sequence):
            if seal.sequence > get_retention_start_sequence(metadata):
                break
            for span in await read_prunable_ranges(self._read_extent, seal):
                if span.file_name == file.name:
                    kept_ranges.append(span)
                    first_sequence = min(first_sequence, seal.sequence)
        await self._disk.run_read(self._disk.files.clear_other_ranges, kept_ranges, file.is_closed)
        return first_sequence

    def _list_erased_names(self, now_seconds: float) -> set[str]:
        """Return the files whose records were erased, and that the next steps did not release."""
        metadata = self._ledger.state.metadata
        floor_sequence = get_retention_start_sequence(metadata)
        self._floor_sequences = {
            item.name: self._floor_sequences.get(item.name, floor_sequence)
            for item in self._collector.pinned_files
            if item.live_extents
        }
        self._erasure_times = {
            name: self._erasure_times.get(name, now_seconds)
            for name, sequence in self._floor_sequences.items()
            if 0 < sequence <= metadata.erased_sequence
        }
        oldest_seconds = now_seconds - self._get_margin_seconds()
        return {name for name, seconds in self._erasure_times.items() if seconds <= oldest_seconds}

    def _get_margin_seconds(self) -> float:
        return 2 * get_erasure_interval(self._ledger.state.settings.retention)

    def _is_clearable(self, file: PinnedFile) -> bool:
        metadata = self._ledger.state.metadata
        if not file.live_extents:
            return False
        if has_kind(file.name, "payload"):
            # A read of an archived payload that is not pruned would take zeros for corruption.
            is_pruned = metadata.pruned_sequence == get_retention_start_sequence(metadata)
            return file.is_closed and is_pruned
        # In an open model file, no extent before a committed one can still be committed.
        return has_weights(file.name) and (file.is_closed or has_kind(file.name, "model"))

    async def _is_expired(self, file: PinnedFile) -> bool:
        """The margin lets the seal of the file's last extent expire first."""
        write_seconds = await self._disk.run_read(self._disk.files.read_write_time, file.name)
        metadata = self._ledger.state.metadata
        margin_seconds = self._get_margin_seconds()
        return write_seconds is not None and is_expired(
            metadata, self._convert_to_ledger_time(file.name, write_seconds) + margin_seconds
        )

    def _convert_to_ledger_time(self, file_name: str, write_seconds: float) -> float:
        """Add the lead of ledger time over the wall clock as of the first reading."""
        observation = self._observations.get(file_name)
        if observation is None or observation[0] != write_seconds:
            ledger_seconds = self._ledger.clock.get_time() - max(0.0, time.time() - write_seconds)
            observation = self._observations[file_name] = write_seconds, ledger_seconds
        clock = self._ledger.state.metadata.clock
        return max(clock.convert_to_ledger_time(write_seconds), observation[1])

    async def _fence_writer(self, file_name: str) -> None:
        """A writer that is only cut off starts a new incarnation when it returns."""
        state, name = self._ledger.state, parse_file_name(file_name)
        if name is not None and state.incarnations.get(name.writer) == name.incarnation:
            await self._ledger.commit_record(StartRecord(name.writer, is_fence=True))
