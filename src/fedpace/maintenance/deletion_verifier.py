"""Reads a file's extents from the archives before this node deletes its copy.

It is a separate job, so that a hung archive does not delay the deletion of pruned or erased files.
"""

import asyncio
import math
import time
from collections import defaultdict
from dataclasses import replace

import structlog

from fedpace.errors import FedpaceError, UnavailableError
from fedpace.extents.local import describe_extent
from fedpace.extents.reader import ArchiveReader
from fedpace.extents.runs import split_into_reads
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.history.seal_spans import read_prunable_extents
from fedpace.ledger.records import Extent, Seal
from fedpace.maintenance.archive_scrubber import commit_gap, is_gap_limit_reached
from fedpace.maintenance.archived_files import ArchivedFile
from fedpace.maintenance.archiver import split_into_objects
from fedpace.maintenance.garbage import GarbageCollector

_logger = structlog.get_logger()

_INTERVAL_SECONDS = 0.2
_MAX_READ_BYTES = 8 << 20
_READ_TIMEOUT_SECONDS = 60.0  # A hung earlier archive must not hold up the current one's files.
_OMISSION_SECONDS = 600.0
_BASE_RETRY_SECONDS = 5.0
_MAX_RETRY_SECONDS = 300.0

_SealExtents = dict[Seal, set[Extent]]


class DeletionVerifier:
    def __init__(self, store: ExtentStore, ledger: LedgerView, collector: GarbageCollector) -> None:
        self._store, self._ledger, self._collector = store, ledger, collector
        self._read_error_time = -math.inf
        self._failures: dict[str, str] = {}  # By file name, those that a gap did not repair.

    async def verify_files(self) -> float:
        """Raise while this node keeps a file that it could otherwise delete."""
        groups: defaultdict[int, list[ArchivedFile]] = defaultdict(list)
        for file in self._collector.unverified_files.values():
            groups[file.seals[-1].sequence].append(file)
        for sequence in sorted(groups):  # This holds the extents of about one seal at a time.
            await self._verify_group(self._select_due_files(groups[sequence]))
        disk = self._store.locations.disk
        for file_name, cause in list(self._failures.items()):
            if await disk.run_read(disk.files.read_write_time, file_name) is not None:
                raise UnavailableError(f"this node keeps file={file_name}: {cause}")
            del self._failures[file_name]
        return _INTERVAL_SECONDS

    def _select_due_files(self, files: list[ArchivedFile]) -> list[ArchivedFile]:
        metadata = self._ledger.state.metadata
        gap_names = {file_name for _, file_name in metadata.list_archive_gaps()}
        return [
            file
            for file in files
            if file.name not in gap_names
            and file.retry_time <= time.monotonic()
            and not file.is_pruned(metadata.pruned_sequence)
        ]

    async def _verify_group(self, files: list[ArchivedFile]) -> None:
        if not files:
            return
        await self._store.locations.check_current_archive(files[0].name)
        extents: dict[str, _SealExtents] = {file.name: {} for file in files}
        causes: dict[str, str] = {}
        for seal in {seal for file in files for seal in file.seals}:
            if seal.sequence <= self._ledger.state.metadata.pruned_sequence:
                continue
            selected = {file.name: set[Extent]() for file in files if seal in file.seals}
            try:
                for extent in await read_prunable_extents(self._store.read, seal):
                    if extent.file_name in selected:
                        selected[extent.file_name].add(extent)
            except FedpaceError as error:
                causes.update(dict.fromkeys(selected, f"its seal is unreadable: {error}"))
            for file_name, file_extents in selected.items():
                extents[file_name][seal] = file_extents
        for file in files:
            if file.name in causes:
                self._record_failure(file, causes[file.name], has_gap=False)
            else:
                await self._verify_file(file, extents[file.name])

    async def _verify_file(self, file: ArchivedFile, extents: _SealExtents) -> None:
        failed_extent, has_gap = None, True
        for seal, seal_extents in extents.items():
            if (extent := await self._find_unreadable_extent(seal_extents)) is None:
                continue
            # An outage is no reason to upload the file again.
            await self._store.locations.check_current_archive(file.name)
            failed_extent = extent
            has_gap &= not is_gap_limit_reached(self._ledger) and await commit_gap(
                self._store, self._ledger, seal, extent, is_lost=False
            )
        if failed_extent is None:
            file.failure_count = 0
            self._failures.pop(file.name, None)
            await self._collector.delete_verified_file(file.name)
        elif not file.is_pruned(self._ledger.state.metadata.pruned_sequence):
            cause = (
                f"it cannot read {describe_extent(failed_extent)} from the archive, "
                "which must be intact and the same storage on every node"
            )
            self._record_failure(file, cause, has_gap=has_gap)

    async def _find_unreadable_extent(self, extents: set[Extent]) -> Extent | None:
        for object_extents in split_into_objects(extents):
            for run in split_into_reads(object_extents, _MAX_READ_BYTES):
                timeout_seconds = _READ_TIMEOUT_SECONDS * max(1, run[0].length / _MAX_READ_BYTES)
                try:
                    async with asyncio.timeout(timeout_seconds):
                        results = await self._create_reader().read_run(run)
                except TimeoutError:
                    self._read_error_time = time.monotonic()
                    return run[0]
                for extent, result in results.items():
                    if isinstance(result, UnavailableError):
                        self._read_error_time = time.monotonic()
                    if not isinstance(result, memoryview):
                        return extent
        return None

    def _create_reader(self) -> ArchiveReader:
        """After an error it omits the earlier archives, so that a hung one costs one timeout."""
        locations = self._store.locations
        url = locations.current_archive_url
        if (
            url in locations.archives
            and time.monotonic() < self._read_error_time + _OMISSION_SECONDS
        ):
            locations = replace(locations, archives={url: locations.archives[url]})
        return ArchiveReader(locations)

    def _record_failure(self, file: ArchivedFile, cause: str, *, has_gap: bool) -> None:
        """The publisher fills a gap, so the first one of a file needs no operator."""
        if not file.failure_count:
            _logger.warning("archived file is kept", file=file.name, cause=cause)
        if file.failure_count or not has_gap:
            self._failures[file.name] = cause
        delay_seconds = min(_BASE_RETRY_SECONDS * file.failure_count**2, _MAX_RETRY_SECONDS)
        file.retry_time = time.monotonic() + delay_seconds
        file.failure_count += 1
