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
from collections.abc import AsyncIterator, Iterable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.extents.archive import Archive, MissingArchiveError, list_marked_owners
from fedpace.extents.names import has_kind, has_weights, parse_file_name
from fedpace.extents.runs import ByteRange, Span
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView, capture_history, decode_records
from fedpace.history.retention import iterate_history_extents, list_live_extents
from fedpace.history.seal_index import open_intact_seal_index
from fedpace.history.seal_reader import SealReader
from fedpace.history.seal_spans import read_prunable_ranges
from fedpace.ledger.clock import get_erasure_interval
from fedpace.ledger.machine import is_erasable, is_expired
from fedpace.ledger.records import (
    ArchiveErasureRecord,
    EraseRecord,
    Extent,
    Seal,
)
from fedpace.ledger.snapshot import decode_snapshot_metadata
from fedpace.ledger.state import Metadata
from fedpace.maintenance.archive_owners import find_owners
from fedpace.maintenance.erasure_delay import (
    describe_delay,
    is_expired_by_wall_time,
    read_first_write_time,
    read_last_upload_time,
)
from fedpace.maintenance.replay_start import move_replay_start

_INTERVAL_SECONDS = 0.5
# Bounds the memory and the duration of a pass.
_MAX_SEAL_COUNT = 64
_SWEEP_INTERVAL_FACTOR = 10
_REPORTED_NAME_COUNT = 5


class Eraser:
    """Any node may erase. Leaving it to the publisher only avoids duplicate work."""

    def __init__(self, store: ExtentStore, ledger: LedgerView) -> None:
        self._store, self._ledger = store, ledger
        self._seal_reader = SealReader(store.read)
        # The time, control epoch and last seal of the last search that left nothing expired.
        self._searched: tuple[float, int, int] | None = None
        # Of the last search: the first record that was not valid, and the oldest time of its data.
        self._next_erasure: tuple[EraseRecord, float] | None = None
        # The newest expired seal. A search continues from it while its erasure has to wait.
        self._expired: tuple[Seal, EraseRecord] | None = None
        self._unowned_names: dict[str, list[str]] = {}  # By URL, expired files of its last sweep.
        # By URL, why its last pass could not erase some objects, as when the archive is full.
        self._deferral_causes: dict[str, str] = {}
        self._archives: dict[str, Archive] = {}
        self._sweep_times: dict[str, float] = {}  # By URL, when the next sweep is due.

    async def erase_expired_seals(self) -> float:
        """Log the newest seal whose last version is older than `retention.erase_after_days`."""
        metadata = self._ledger.state.metadata
        retention, reading = metadata.settings.retention, metadata.clock.reading
        if not (retention.erase_after_days and self._is_publisher()):
            return _INTERVAL_SECONDS
        now_seconds = reading.time_seconds if reading else metadata.get_latest_time()
        searched = now_seconds, metadata.control_epoch, metadata.seals[-1].sequence
        if searched == self._searched:
            return _INTERVAL_SECONDS
        seals, next_erasure = list(metadata.seals), None
        sequence, upload_seconds = metadata.erased_sequence, metadata.erased_upload_seconds
        if self._expired is not None and _is_due(metadata, self._expired[1]):
            sequence, upload_seconds = (
                self._expired[0].sequence,
                self._expired[1].upload_time_seconds,
            )
        else:
            self._expired = None
        async for seal in self._iterate_seals(sequence, seals[-1].sequence):
            try:
                record = await self._build_record(seal, upload_seconds)
            except CorruptionError:
                continue  # It expires with the next seal whose time is known.
            if not _is_due(metadata, record):
                next_erasure = record, await self._read_oldest_time(seal, record, upload_seconds)
                break
            self._expired, upload_seconds = (seal, record), record.upload_time_seconds
        if self._expired is not None:
            await move_replay_start(self._store, self._ledger, *self._expired)
        self._searched, self._next_erasure = None if self._expired else searched, next_erasure
        return _INTERVAL_SECONDS

    async def check_deadline(self) -> float:
        """Raise while expired data remains although no other job fails."""
        if (description := self._describe_delay()) is not None:
            raise FedpaceError(description)
        for url in self._archives:
            if cause := self._deferral_causes.get(url):
                raise FedpaceError(f"some expired objects stay until the next pass: {cause}")
            if names := self._unowned_names.get(url):
                raise FedpaceError(
                    f"archive_url={url} has {len(names)} expired files of an unknown installation, "
                    f"such as {', '.join(names[:_REPORTED_NAME_COUNT])}; delete them if they are "
                    "this one's, or else move them"
                )
        return _INTERVAL_SECONDS

    def _describe_delay(self) -> str | None:
        metadata = self._ledger.state.metadata
        if self._next_erasure is None or not self._is_publisher():
            return None
        record, oldest_seconds = self._next_erasure
        is_stored = record.sequence > (
            metadata.erased_sequence
            if metadata.list_used_archive_urls()
            else metadata.pruned_sequence
        )
        if not is_stored or _is_due(metadata, record):
            return None
        return describe_delay(metadata, record, oldest_seconds)

    async def _read_version_time(self, seal: Seal) -> float:
        seals = list(self._ledger.state.seals)
        return (await self._seal_reader.find_version_at_or_before(seals, seal.version)).time_seconds

    async def _build_record(self, seal: Seal, earlier_upload_seconds: float) -> EraseRecord:
        version_seconds = await self._read_version_time(seal)
        upload_seconds = await read_last_upload_time(self._store.read, seal)
        upload_seconds = max(upload_seconds, earlier_upload_seconds)
        return EraseRecord(seal.sequence, seal.version, version_seconds, upload_seconds)

    async def _read_oldest_time(
        self, seal: Seal, record: EraseRecord, earlier_upload_seconds: float
    ) -> float:
        """Return the ledger time of the oldest data that is erased together with `seal`."""
        index = open_intact_seal_index(self._ledger.state.seals, self._store.read)
        previous = await index.find_first_seal(lambda item: item.sequence >= seal.previous_sequence)
        previous_seconds = earlier_upload_seconds
        if previous is not None:
            with suppress(CorruptionError):
                previous_seconds = await self._read_version_time(previous)
        if earlier_upload_seconds > previous_seconds:  # It was pending at the previous seal.
            return earlier_upload_seconds
        first_seconds = await read_first_write_time(self._store.read, seal, previous_seconds)
        return first_seconds or record.version_time_seconds

    async def erase_archives(self) -> float:
        """An archive that fails delays no other; its error is raised at the end."""
        metadata, failure = self._ledger.state.metadata, None
        urls, current_url = (
            metadata.list_used_archive_urls(),
            metadata.settings.retention.archive_url,
        )
        if not self._is_publisher():  # An earlier directory may never have been shared storage.
            urls = [url for url in urls if url != current_url and Path(url).is_absolute()]
        # A former archive must not become a source of reads, which it would fail if it is lost.
        known = self._archives | self._store.locations.archives
        self._archives = {url: known.get(url) or Archive(url) for url in urls}
        for archive in self._archives.values():
            try:
                await self._erase_unless_retired(archive)
            except FedpaceError as error:
                failure = error
                if archive.url != current_url and archive.url in str(error):
                    advice = "if it is gone for good, add it to retention.retired_archive_urls"
                    failure = type(error)(f"{error}; {advice}")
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
            if previous.sequence < metadata.erased_sequence and self._is_publisher():
                await self._erase_archive(archive, previous)
            if previous.sequence and time.monotonic() >= self._sweep_times.get(archive.url, 0.0):
                await self._sweep_archive(archive, previous.sequence)
        except MissingArchiveError:
            if self._is_publisher() and not await self._store.locations.has_copied_marker(
                archive, self._archives.values()
            ):
                raise

    async def _erase_archive(self, archive: Archive, previous: ArchiveErasureRecord) -> None:
        sequence = self._ledger.state.metadata.erased_sequence
        seals = [seal async for seal in self._iterate_seals(previous.sequence, sequence)]
        ranges: list[ByteRange] = [Span(*item, 1, ()) for item in previous.deferred_objects]
        for seal in seals:
            ranges += await read_prunable_ranges(self._store.read, seal)
            sequence = seal.sequence
        deferred_objects = await self._delete_objects(archive, ranges)
        await self._ledger.commit_record(
            ArchiveErasureRecord(archive.url, sequence, sorted(deferred_objects))
        )

    async def _sweep_archive(self, archive: Archive, erased_sequence: int) -> None:
        start_time, ranges = time.monotonic(), list[ByteRange]()
        self._deferral_causes.pop(archive.url, None)
        metadata = self._ledger.state.metadata
        files = await archive.list_files(partial(is_expired_by_wall_time, metadata))
        # The archive has its own clock, so only a current state tells which objects are retained.
        await self._ledger.run_read_barrier()
        owners, sealed_lengths = list_marked_owners(files), dict[str, int]()
        async for seal in self._iterate_seals(0, math.inf, math.inf):
            seal_ranges = await read_prunable_ranges(self._store.read, seal)
            if seal.sequence <= erased_sequence:
                ranges += [item for item in seal_ranges if item.file_name in files]
            # Releases before 0.3.0 wrote no owner markers.
            names = filter(None, (parse_file_name(item.file_name) for item in seal_ranges))
            owners.update((item.process_name, metadata.installation_id) for item in names)
            for extent in seal.get_ledger_extents():
                length = sealed_lengths.get(extent.file_name, 0)
                sealed_lengths[extent.file_name] = max(length, extent.offset + extent.length)
        for file_name in await self._select_own_files(archive, files, owners, sealed_lengths):
            ranges += [Span(file_name, start, 1, ()) for start in files[file_name]]
        if ranges:
            is_late = self._describe_delay() is not None
            await self._delete_objects(archive, ranges, separates_payloads=is_late)
        self._sweep_times[archive.url] = start_time + max(
            get_erasure_interval(self._ledger.state.settings.retention),
            _SWEEP_INTERVAL_FACTOR * (time.monotonic() - start_time),
        )

    async def _select_own_files(
        self,
        archive: Archive,
        files: dict[str, list[int]],
        known_owners: dict[str, str],
        sealed_lengths: dict[str, int],
    ) -> list[str]:
        """Return this installation's files that have expired objects."""
        own_id, owners = self._ledger.state.metadata.installation_id, known_owners
        names = list(filter(None, map(parse_file_name, sorted(files))))
        expired = [name for name in names if name.kind != "ledger" and files[str(name)]]
        if any(name.process_name not in owners for name in expired):
            owners = await find_owners(archive, own_id, names, known_owners, sealed_lengths)
            for process_name in owners.keys() - known_owners.keys():
                if owners[process_name] == own_id:  # Its snapshots are about to be deleted.
                    try:
                        await archive.write_owner_marker(own_id, process_name)
                    except UnavailableError as error:
                        self._deferral_causes[archive.url] = str(error)
                        expired = [name for name in expired if name.process_name != process_name]
        is_shared = any(item != own_id for item in owners.values())
        unowned = [str(name) for name in expired if name.process_name not in owners]
        self._unowned_names[archive.url] = [] if is_shared else unowned
        return [str(name) for name in expired if owners.get(name.process_name) == own_id]

    async def _delete_objects(
        self, archive: Archive, ranges: list[ByteRange], *, separates_payloads: bool = False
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
        needed_extents = await self._list_needed_extents(retained_ranges)
        needed_ranges = _group_by_file(needed_extents)
        separate_objects = {
            (extent.file_name, extent.offset, extent.offset + extent.length)
            for extent in needed_extents
            if extent.file_name in erased_ranges
            and (
                has_weights(extent.file_name)
                or (separates_payloads and has_kind(extent.file_name, "payload"))
            )
            and await self._separate_extent(archive, extent)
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

    async def _separate_extent(self, archive: Archive, extent: Extent) -> bool:
        """Give a needed extent its own object, since it may outlive the rest of its present one.

        A failure keeps only that object, because deleting the others may free a full archive.
        """
        if not await archive.has_larger_object(extent):
            return False
        try:
            if (data := await archive.read_extent(extent)) is None:
                return False
            await archive.write_range(extent.file_name, extent.offset, data)
        except UnavailableError as error:
            self._deferral_causes[archive.url] = str(error)
            return False
        return True

    async def _iterate_retained_ranges(self) -> AsyncIterator[ByteRange]:
        # First, since these records may be sealed and archived meanwhile.
        records = decode_records(self._ledger.get_unsealed_records())
        async for extents in iterate_history_extents(records):
            for extent in extents:
                yield extent
        erased_sequence = self._ledger.state.metadata.erased_sequence
        async for seal in self._iterate_seals(erased_sequence, math.inf, math.inf):
            for item in await read_prunable_ranges(self._store.read, seal):
                yield item

    async def _list_needed_extents(
        self, retained_ranges: Mapping[str, list[ByteRange]]
    ) -> list[Extent]:
        """Return what replay needs from before its first seal. Only an archive may have it."""
        seal = await capture_history(self._ledger.state, []).find_start_seal(self._store.read)
        metadata = decode_snapshot_metadata(await self._store.read(seal.snapshot_metadata))
        ranges = [*seal.get_extents(), *list_live_extents(metadata)]
        # The hook may have accepted one of these after the seal. No future record can: it needs
        # `pruned_version` or the hook's candidate, which is live or in a retained record.
        for entry in metadata.versions.values() if metadata.settings.evaluation.hook else ():
            extent = entry.inference.extent
            items = retained_ranges.get(extent.file_name, ())
            if entry.version > metadata.inference_version and _overlaps_any(
                items, extent.offset, extent.offset + extent.length
            ):
                ranges.append(extent)
        return ranges


def _is_due(metadata: Metadata, record: EraseRecord) -> bool:
    """Wait for a pending update that expires soon, since it would otherwise hold up pruning."""
    gap_seconds = record.upload_time_seconds - record.version_time_seconds
    is_near = 0 < gap_seconds <= get_erasure_interval(metadata.settings.retention)
    return is_erasable(metadata, record) and (
        not is_near or is_expired(metadata, record.upload_time_seconds)
    )


def _group_by_file(ranges: Iterable[ByteRange]) -> defaultdict[str, list[ByteRange]]:
    groups: defaultdict[str, list[ByteRange]] = defaultdict(list)
    for item in ranges:
        groups[item.file_name].append(item)
    return groups


def _overlaps_any(ranges: Iterable[ByteRange], start: int, end: int) -> bool:
    return any(start < item.offset + item.length and item.offset < end for item in ranges)
