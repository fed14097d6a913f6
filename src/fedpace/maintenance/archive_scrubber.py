"""Reads the archived history back, since the archive holds its only copy."""

import random
import time

import structlog

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.bandwidth import BandwidthLimiter
from fedpace.extents.local import describe_extent
from fedpace.extents.reader import ArchiveReader
from fedpace.extents.runs import build_span, split_into_reads
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.history.seal_index import open_intact_seal_index
from fedpace.history.seal_spans import read_prunable_extents
from fedpace.ledger.records import ALL_NODES, ArchiveGapRecord, Extent, Seal
from fedpace.maintenance.replica_checker import compute_scrub_interval

_logger = structlog.get_logger()

_MAX_TRACKED_COUNT = 1000
_MAX_GAP_COUNT = 1000  # Below the ledger's limit, at which the archiver would stop.
_MAX_UNREADABLE_RUN_COUNT = 256  # More end the pass: an earlier archive is probably down.
_RECHECK_SECONDS = 5.0
_RECHECK_COUNT = 16


class ArchiveScrubber:
    """Only the publisher scrubs, since every node would read the same objects."""

    def __init__(self, store: ExtentStore, ledger: LedgerView) -> None:
        self._store, self._ledger = store, ledger
        self._archive_reader = ArchiveReader(store.locations)
        self._limiter = BandwidthLimiter(store.config.scrub_bytes_per_second)
        # By the first extent: runs that failed although the archive answers, with their seal.
        self._unreadable_runs: dict[Extent, tuple[Seal, list[Extent]]] = {}

    async def scrub_archive(self) -> float:
        metadata, start_time = self._ledger.state.metadata, time.monotonic()
        first, last = metadata.pruned_sequence, metadata.archived_sequences.get(ALL_NODES, 0)
        if first < last and metadata.publisher in (None, self._store.locations.node_name):
            index = open_intact_seal_index(metadata.seals, self._store.read)
            # This gives every seal a turn even if no pass finishes.
            pivot = random.randint(first, last)
            for after_sequence, last_sequence in ((pivot, last), (first, pivot)):
                async for seal in index.iterate_seals_after(after_sequence):
                    if seal.sequence > last_sequence:
                        break
                    await self._scrub_seal(seal)
        return compute_scrub_interval(self._store.config, time.monotonic() - start_time)

    async def recheck_lost_extents(self) -> float:
        """Stop reporting what was pruned or restored. Raise while an object is unreadable."""
        lost = self._store.lost_archived_extents
        for extent in [key for key, sequence in lost.items() if self._is_pruned(sequence)]:
            del lost[extent]
        for extent in random.sample(list(lost), min(len(lost), _RECHECK_COUNT)):
            if (await self._store.read_extents([extent]))[0] is not None:
                lost.pop(extent, None)
        for extent, (seal, run) in list(self._unreadable_runs.items()):
            if not self._is_pruned(seal.sequence):
                await self._scrub_run(seal, run)
            del self._unreadable_runs[extent]
        return min(_RECHECK_SECONDS, self._store.config.max_scrub_interval_seconds)

    def _is_pruned(self, sequence: int) -> bool:
        return sequence <= self._ledger.state.metadata.pruned_sequence

    async def _scrub_seal(self, seal: Seal) -> None:
        try:
            extents = await read_prunable_extents(self._store.read, seal)
        except CorruptionError:
            return  # The voters hold and report sealed records.
        for run in split_into_reads(extents):
            gaps = self._ledger.state.metadata.list_archive_gaps()
            if self._is_pruned(seal.sequence) or is_gap_limit_reached(self._ledger):
                return
            # Each file needs its gap, or the nodes would delete a backup that an operator restores.
            if is_loss_limit_reached(self._store) and (seal.sequence, run[0].file_name) in gaps:
                continue
            await self._limiter.consume_bytes(build_span(run).length)
            try:
                await self._scrub_run(seal, run)
            except UnavailableError:
                await self._store.locations.check_current_archive(run[0].file_name)
                if len(self._unreadable_runs) >= _MAX_UNREADABLE_RUN_COUNT:
                    raise
                self._unreadable_runs[run[0]] = seal, run

    async def _scrub_run(self, seal: Seal, run: list[Extent]) -> None:
        """A gap also makes a node keep its good copy until the publisher has archived it again."""
        results = await self._archive_reader.read_run(run)
        failed = [extent for extent in run if not isinstance(results[extent], memoryview)]
        repairable_extent = None
        for extent, data in zip(failed, await self._store.read_extents(failed), strict=True):
            if data is None:
                await commit_gap(self._store, self._ledger, seal, extent)
                if is_loss_limit_reached(self._store):
                    return
            else:  # A bad sector gives the same error as an outage.
                repairable_extent = extent
        if repairable_extent is not None:  # A run is in one file, so it needs one gap.
            # A gap from an outage would make `node wait` wait for its end.
            await self._store.locations.check_current_archive(repairable_extent.file_name)
            await commit_gap(self._store, self._ledger, seal, repairable_extent, is_lost=False)


async def commit_gap(
    store: ExtentStore, ledger: LedgerView, seal: Seal, extent: Extent, *, is_lost: bool = True
) -> bool:
    """Log that the archive lacks `extent`. Return whether it is pruned, or its file is kept."""
    gap = seal.sequence, extent.file_name
    await ledger.run_read_barrier()  # Another node may have erased it, or filled the gap.
    metadata = ledger.state.metadata
    if seal.sequence <= metadata.pruned_sequence:
        return True
    if is_lost:
        report_loss(store, seal, extent)
    return gap in metadata.archive_gaps or (
        await ledger.commit_record(ArchiveGapRecord(*gap, metadata.settings.retention.archive_url))
    )


def is_gap_limit_reached(ledger: LedgerView) -> bool:
    """Return whether the remaining gaps are reserved for the archiver."""
    return len(ledger.state.metadata.list_archive_gaps()) >= _MAX_GAP_COUNT


def is_loss_limit_reached(store: ExtentStore) -> bool:
    """Return whether `report_loss` counts no further extent."""
    return len(store.lost_archived_extents) >= _MAX_TRACKED_COUNT


def report_loss(store: ExtentStore, seal: Seal, extent: Extent) -> None:
    lost = store.lost_archived_extents
    if extent not in lost and not is_loss_limit_reached(store):
        lost[extent] = seal.sequence
        _logger.error("archived extent is lost", extent=describe_extent(extent))
