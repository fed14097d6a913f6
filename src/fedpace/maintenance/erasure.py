"""Retention by age: prunes the seals that have expired, and deletes their objects from archives.

Commit order: the EraseRecord, then the deletions, then the ArchiveErasureRecord. After a crash in
between, the next publisher repeats the deletions. Garbage collection deletes the nodes' copies.

An upload in flight or a copy from another archive can add expired objects later. So each archive is
also swept for the objects of all erased seals, after each start and then at intervals.

An import drops the records that followed its export, but not their objects. So a sweep also deletes
an object of this installation that no retained seal names, once it was modified long enough ago.
"""

import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from functools import partial

from fedpace.errors import CorruptionError, FedpaceError
from fedpace.extents.archive import Archive, MissingArchiveError, build_owner_name
from fedpace.extents.names import has_weights, parse_file_name
from fedpace.extents.runs import ByteRange, Span
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView, capture_history, decode_records, read_sealed_records
from fedpace.history.retention import iterate_history_extents, list_live_extents
from fedpace.history.seal_index import open_intact_seal_index
from fedpace.history.seal_reader import SealReader
from fedpace.history.seal_spans import read_spans
from fedpace.ledger.clock_jumps import compute_write_time
from fedpace.ledger.erasure_clock import get_erasure_interval
from fedpace.ledger.machine import is_erasable, is_expired
from fedpace.ledger.records import (
    ArchiveErasureRecord,
    EraseRecord,
    ErasureClockRecord,
    Extent,
    Seal,
)
from fedpace.ledger.settings import RetentionSettings
from fedpace.ledger.snapshot import decode_snapshot_metadata

_INTERVAL_SECONDS = 0.5
# Bounds the memory and the duration of a pass.
_MAX_SEAL_COUNT = 64
_REPORTED_DELAY_SECONDS = 3600.0
_SWEEP_INTERVAL_FACTOR = 10


class Eraser:
    """Any node may erase. Leaving it to the publisher only avoids duplicate work."""

    def __init__(self, store: ExtentStore, ledger: LedgerView) -> None:
        self._store, self._ledger = store, ledger
        self._seal_reader = SealReader(store.read)
        # The clock and settings of the last search that left nothing expired, and its last seal.
        self._searched: tuple[float, RetentionSettings, int] | None = None
        self._archives: dict[str, Archive] = {}
        self._sweep_times: dict[str, float] = {}  # By URL, when the next sweep is due.

    async def erase_expired_seals(self) -> float:
        """Log the newest seal whose last version is older than `retention.erase_after_days`."""
        metadata, now_seconds = self._ledger.state.metadata, self._ledger.clock.get_time()
        retention, clock = metadata.settings.retention, metadata.erasure_clock
        if not (retention.erase_after_days and self._is_publisher()):
            return _INTERVAL_SECONDS
        if clock is None or now_seconds >= clock.time_seconds + get_erasure_interval(retention):
            await self._ledger.commit_record(ErasureClockRecord(now_seconds))
            return 0.0
        searched = clock.time_seconds, retention, metadata.seals[-1].sequence
        if searched == self._searched:
            return _INTERVAL_SECONDS
        seals, expired_record, delay_seconds = list(metadata.seals), None, 0.0
        async for seal in self._iterate_seals(metadata.erased_sequence, seals[-1].sequence):
            try:
                entry = await self._seal_reader.find_version_at_or_before(seals, seal.version)
            except CorruptionError:
                continue  # It expires with the next seal whose time is known.
            record = EraseRecord(seal.sequence, seal.version, entry.time_seconds)
            if not is_erasable(metadata, record):
                write_seconds = compute_write_time(
                    metadata.clock_lags, entry.time_seconds, metadata.get_latest_time()
                )
                age_seconds = clock.time_seconds - write_seconds
                delay_seconds = age_seconds - retention.erase_after_seconds
                break
            expired_record = record
        if expired_record is not None:
            await self._ledger.commit_record(expired_record)
        if delay_seconds > _REPORTED_DELAY_SECONDS:
            raise FedpaceError(
                f"erasure is {delay_seconds / 86400:.1f} days late, because downtime or a jump of "
                "the clock does not count as age. If it was downtime, set "
                f"retention.erase_after_days=0 and then {retention.erase_after_days:g} again"
            )
        self._searched = None if expired_record else searched
        return _INTERVAL_SECONDS

    async def erase_archives(self) -> float:
        """An archive that fails delays no other; its error is raised at the end."""
        metadata, failure = self._ledger.state.metadata, None
        urls = metadata.list_used_archive_urls() if self._is_publisher() else []
        # A former archive must not become a source of reads, which it would fail if it is lost.
        known = self._archives | self._store.locations.archives
        self._archives = {url: known.get(url) or Archive(url) for url in urls}
        for archive in self._archives.values():
            try:
                await self._erase_unless_retired(archive)
            except FedpaceError as error:
                failure = error
        if failure is not None:
            raise failure
        return _INTERVAL_SECONDS

    def _is_publisher(self) -> bool:
        return self._ledger.state.metadata.publisher in (None, self._store.locations.node_name)

    async def _iterate_seals(
        self, after_sequence: int, last_sequence: float, max_count: float = _MAX_SEAL_COUNT
    ) -> AsyncIterator[Seal]:
        index, count = open_intact_seal_index(self._ledger.state.seals, self._store.read), 0
        async for seal in index.iterate_seals_after(after_sequence):
            if seal.sequence > last_sequence or count == max_count:
                return
            count += 1
            yield seal

    async def _erase_unless_retired(self, archive: Archive) -> None:
        metadata = self._ledger.state.metadata
        previous = metadata.get_archive_erasure(archive.url)
        try:
            if previous.sequence < metadata.erased_sequence:
                await self._erase_archive(archive, previous)
            if previous.sequence and time.monotonic() >= self._sweep_times.get(archive.url, 0.0):
                await self._sweep_archive(archive, previous.sequence)
        except MissingArchiveError:
            if not await self._store.locations.has_copied_marker(archive, self._archives.values()):
                raise

    async def _erase_archive(self, archive: Archive, previous: ArchiveErasureRecord) -> None:
        sequence = self._ledger.state.metadata.erased_sequence
        seals = [seal async for seal in self._iterate_seals(previous.sequence, sequence)]
        ranges: list[ByteRange] = [Span(*item, 1, ()) for item in previous.deferred_objects]
        for seal in seals:
            ranges += await self._list_erasable_ranges(seal)
            sequence = seal.sequence
        deferred_objects = await self._delete_objects(archive, ranges)
        await self._ledger.commit_record(
            ArchiveErasureRecord(archive.url, sequence, sorted(deferred_objects))
        )

    async def _sweep_archive(self, archive: Archive, erased_sequence: int) -> None:
        start_time, ranges = time.monotonic(), list[ByteRange]()
        metadata = self._ledger.state.metadata
        files = await archive.list_files(partial(is_expired, metadata))
        owner_names = set(files)
        async for seal in self._iterate_seals(0, erased_sequence, math.inf):
            seal_ranges = await self._list_erasable_ranges(seal)
            ranges += [item for item in seal_ranges if item.file_name in files]
            # Releases before 0.3.0 wrote no owner markers.
            names = filter(None, (parse_file_name(item.file_name) for item in seal_ranges))
            owner_names.update(build_owner_name(metadata.installation_id, item) for item in names)
        for file_name, starts in files.items():
            if (
                (name := parse_file_name(file_name)) is not None
                and name.kind != "ledger"
                and build_owner_name(metadata.installation_id, name) in owner_names
            ):
                ranges += [Span(file_name, start, 1, ()) for start in starts]
        if ranges:
            await self._delete_objects(archive, ranges)
        self._sweep_times[archive.url] = start_time + max(
            get_erasure_interval(self._ledger.state.settings.retention),
            _SWEEP_INTERVAL_FACTOR * (time.monotonic() - start_time),
        )

    async def _delete_objects(
        self, archive: Archive, ranges: list[ByteRange]
    ) -> set[tuple[str, int]]:
        """Delete the objects that start in `ranges`. Return those that are still needed."""
        erased_ranges = _group_by_file(ranges)
        retained_ranges = _group_by_file(
            [
                item
                async for item in self._iterate_retained_ranges()
                if item.file_name in erased_ranges
            ]
        )
        needed_extents = await self._list_needed_extents()
        needed_ranges = _group_by_file(needed_extents)
        separate_objects = {
            (extent.file_name, extent.offset, extent.offset + extent.length)
            for extent in needed_extents
            if extent.file_name in erased_ranges and await self._separate_model(archive, extent)
        }
        deferred_objects: set[tuple[str, int]] = set()

        def is_erased(file_name: str, start: int, end: int) -> bool:
            # An object starts and ends with extents of its own seal, and its gaps can cover other
            # seals' ranges. After a repeated append, its first extent is also in an earlier seal.
            if not _overlaps_any(erased_ranges[file_name], start, start + 1):
                return False
            needed = [
                item
                for item in needed_ranges[file_name]
                if (item.offset, item.offset + item.length) == (start, end)
                or (file_name, item.offset, item.offset + item.length) not in separate_objects
            ]
            if _overlaps_any(needed, start, end) or _overlaps_any(
                retained_ranges[file_name], end - 1, end
            ):
                deferred_objects.add((file_name, start))
                return False
            return True

        for file_name in erased_ranges:
            await archive.delete_objects(file_name, partial(is_erased, file_name))
        return deferred_objects

    async def _separate_model(self, archive: Archive, extent: Extent) -> bool:
        """Give needed weights their own object, since they may outlive the rest of theirs."""
        if not (has_weights(extent.file_name) and await archive.has_larger_object(extent)):
            return False
        if (data := await archive.read_extent(extent)) is None:
            return False
        await archive.write_range(extent.file_name, extent.offset, data)
        return True

    async def _iterate_retained_ranges(self) -> AsyncIterator[ByteRange]:
        # First, since these records may be sealed and archived meanwhile.
        records = decode_records(self._ledger.get_unsealed_records())
        async for extents in iterate_history_extents(records):
            for extent in extents:
                yield extent
        erased_sequence = self._ledger.state.metadata.erased_sequence
        async for seal in self._iterate_seals(erased_sequence, math.inf, math.inf):
            for item in await self._list_erasable_ranges(seal):
                yield item

    async def _list_erasable_ranges(self, seal: Seal) -> list[ByteRange]:
        """A seal that has lost both its spans and its records must not block the others."""
        ranges: list[ByteRange] = [*set(seal.get_extents()).difference(seal.get_ledger_extents())]
        if (spans := await read_spans(self._store.read, seal)) is not None:
            return ranges + spans
        try:
            records = await read_sealed_records(self._store.read, seal)
        except CorruptionError:
            return ranges
        return ranges + [item async for batch in iterate_history_extents(records) for item in batch]

    async def _list_needed_extents(self) -> list[Extent]:
        """Return what replay needs from before its first seal. Only an archive may have it."""
        seal = await capture_history(self._ledger.state, []).find_start_seal(self._store.read)
        metadata = decode_snapshot_metadata(await self._store.read(seal.snapshot_metadata))
        ranges = [*seal.get_extents(), *list_live_extents(metadata)]
        if metadata.settings.evaluation.hook:  # A later record may accept any of these.
            versions = metadata.versions.values()
            ranges += [
                entry.inference.extent
                for entry in versions
                if entry.version > metadata.inference_version
            ]
        return ranges


def _group_by_file(ranges: Iterable[ByteRange]) -> defaultdict[str, list[ByteRange]]:
    groups: defaultdict[str, list[ByteRange]] = defaultdict(list)
    for item in ranges:
        groups[item.file_name].append(item)
    return groups


def _overlaps_any(ranges: Iterable[ByteRange], start: int, end: int) -> bool:
    return any(start < item.offset + item.length and item.offset < end for item in ranges)
