"""Retention by age: prunes the seals that have expired, and deletes their objects from archives.

Commit order: the EraseRecord, then the deletions, then the ArchiveErasureRecord. After a crash in
between, the next publisher repeats the deletions. Garbage collection deletes the nodes' copies.
"""

from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from functools import partial

from fedpace.errors import FedpaceError
from fedpace.extents.archive import Archive
from fedpace.extents.runs import ByteRange, Span
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView, capture_history, read_sealed_records
from fedpace.history.retention import iterate_history_extents, list_live_extents
from fedpace.history.seal_index import open_seal_index
from fedpace.history.seal_reader import SealReader
from fedpace.history.seal_spans import read_spans
from fedpace.ledger.erasure_clock import get_erasure_interval
from fedpace.ledger.machine import is_erasable
from fedpace.ledger.records import (
    ArchiveErasureRecord,
    EraseRecord,
    ErasureClockRecord,
    Seal,
    SealEntry,
)
from fedpace.ledger.settings import RetentionSettings
from fedpace.ledger.snapshot import decode_snapshot_metadata

_INTERVAL_SECONDS = 0.5
# Bounds the memory and the duration of a pass.
_MAX_SEAL_COUNT = 64
_REPORTED_DELAY_SECONDS = 3600.0


class Eraser:
    """Any node may erase. Leaving it to the publisher only avoids duplicate work."""

    def __init__(self, store: ExtentStore, ledger: LedgerView) -> None:
        self._store, self._ledger = store, ledger
        self._seal_reader = SealReader(store.read)
        # The clock and settings of the last search that left nothing expired, and its last seal.
        self._searched: tuple[float, RetentionSettings, int] | None = None
        # By URL, the last sequence and the ranges of this process's last pass.
        self._previous_passes: dict[str, tuple[int, list[ByteRange]]] = {}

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
            entry = await self._seal_reader.find_version_at_or_before(seals, seal.version)
            record = EraseRecord(seal.sequence, seal.version, entry.time_seconds)
            if not is_erasable(metadata, record):
                age_seconds = clock.time_seconds - entry.time_seconds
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
        urls = dict.fromkeys([*metadata.archive_urls, metadata.settings.retention.archive_url])
        for url in filter(None, urls):
            previous = metadata.get_archive_erasure(url)
            if self._is_publisher() and previous.sequence < metadata.erased_sequence:
                try:
                    await self._erase_archive(self._store.locations.add_archive(url), previous)
                except FedpaceError as error:
                    failure = error
        if failure is not None:
            raise failure
        return _INTERVAL_SECONDS

    def _is_publisher(self) -> bool:
        return self._ledger.state.metadata.publisher in (None, self._store.locations.node_name)

    async def _iterate_seals(self, after_sequence: int, last_sequence: int) -> AsyncIterator[Seal]:
        index, count = open_seal_index(self._ledger.state.seals, self._store.read), 0
        async for seal in index.iterate_seals_after(after_sequence):
            if seal.sequence > last_sequence or count == _MAX_SEAL_COUNT:
                return
            count += 1
            yield seal

    async def _erase_archive(self, archive: Archive, previous: ArchiveErasureRecord) -> None:
        erased_sequence = self._ledger.state.metadata.erased_sequence
        seals = [seal async for seal in self._iterate_seals(previous.sequence, erased_sequence)]
        ranges: list[ByteRange] = [Span(*item, 1, ()) for item in previous.deferred_objects]
        for seal in seals:
            ranges += await self._list_erasable_ranges(seal)
        needed_ranges = _group_by_file(await self._list_needed_ranges())
        deferred_objects: set[tuple[str, int]] = set()

        def is_erased(erased: list[ByteRange], start: int, end: int) -> bool:
            # An object starts at an extent of its own seal. Its gaps can cover other seals' ranges.
            if not _overlaps_any(erased, start, start + 1):
                return False
            file_name = erased[0].file_name
            if is_needed := _overlaps_any(needed_ranges[file_name], start, end):
                deferred_objects.add((file_name, start))
            return not is_needed

        repeated_ranges = await self._list_previous_ranges(previous)
        for file_name, erased in _group_by_file([*repeated_ranges, *ranges]).items():
            await archive.delete_objects(file_name, partial(is_erased, erased))
        self._previous_passes[archive.url] = seals[-1].sequence, ranges
        await self._ledger.commit_record(
            ArchiveErasureRecord(archive.url, seals[-1].sequence, sorted(deferred_objects))
        )

    async def _list_previous_ranges(self, previous: ArchiveErasureRecord) -> list[ByteRange]:
        """An upload in flight may have followed the last pass's deletions, so they are repeated.

        After a restart or a takeover, they are those of the most seals that a pass can cover.
        """
        sequence, ranges = self._previous_passes.get(previous.url, (0, []))
        if sequence == previous.sequence:
            return ranges
        index = open_seal_index(self._ledger.state.seals, self._store.read)
        sequence, ranges = previous.sequence, []
        for _ in range(_MAX_SEAL_COUNT):
            seal = await index.find_first_seal(partial(_reaches_sequence, sequence))
            if sequence <= 0 or seal is None:
                break
            ranges += await self._list_erasable_ranges(seal)
            sequence = seal.previous_sequence
        return ranges

    async def _list_erasable_ranges(self, seal: Seal) -> list[ByteRange]:
        ranges: list[ByteRange] = [*set(seal.get_extents()).difference(seal.get_ledger_extents())]
        if (spans := await read_spans(self._store.read, seal)) is not None:
            return ranges + spans
        records = await read_sealed_records(self._store.read, seal)
        return ranges + [item async for batch in iterate_history_extents(records) for item in batch]

    async def _list_needed_ranges(self) -> list[ByteRange]:
        """Return what replay needs from before its first seal. Only an archive may have it."""
        seal = await capture_history(self._ledger.state, []).find_start_seal(self._store.read)
        metadata = decode_snapshot_metadata(await self._store.read(seal.snapshot_metadata))
        ranges: list[ByteRange] = [*seal.get_extents(), *list_live_extents(metadata)]
        if metadata.settings.evaluation.hook:  # A later record may accept any of these.
            versions = metadata.versions.values()
            ranges += [
                entry.inference.extent
                for entry in versions
                if entry.version > metadata.inference_version
            ]
        return ranges


def _reaches_sequence(sequence: int, entry: SealEntry) -> bool:
    return entry.sequence >= sequence


def _group_by_file(ranges: Iterable[ByteRange]) -> defaultdict[str, list[ByteRange]]:
    groups: defaultdict[str, list[ByteRange]] = defaultdict(list)
    for item in ranges:
        groups[item.file_name].append(item)
    return groups


def _overlaps_any(ranges: Iterable[ByteRange], start: int, end: int) -> bool:
    return any(start < item.offset + item.length and item.offset < end for item in ranges)
