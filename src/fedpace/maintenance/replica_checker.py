"""Keeps this node's copies complete: the repair queue, the walk over the ledger, and the scrubber.

A walk reads back every retained extent that this node should hold, unless this process has already
verified it. Only a checksum proves a copy: a range without a hole may never have been written. A
walk runs at each start, since the disk may be old or empty, after falling behind a trim, after each
change of the placement, and after any failed repair. `node wait` requests one that reads everything
again, as the scrubber does slowly.
"""

import math
import time
from itertools import islice

import structlog

from fedpace.errors import CorruptionError, FedpaceError
from fedpace.extents.bandwidth import BandwidthLimiter
from fedpace.extents.config import StorageConfig
from fedpace.extents.local import MAX_CHECK_BYTES, describe_extent
from fedpace.extents.names import has_kind
from fedpace.extents.runs import build_span, split_into_contiguous_runs, split_into_reads
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.history.retention import Retention
from fedpace.ledger.records import Extent
from fedpace.maintenance.garbage import GarbageCollector
from fedpace.maintenance.replica_scan import ReplicaScan, VerifiedPrefix

_logger = structlog.get_logger()

_POLL_SECONDS = 0.2
_QUEUE_BATCH_SIZE = 128
# Several times the concurrent reads, since each batch waits for its check and its slowest read,
# which take seconds on busy event loops.
_WALK_BATCH_BYTES = 96 << 20
_MAX_RETRY_SECONDS = 60.0
_MAX_TRACKED_FAILURE_COUNT = 10_000
_MAX_LOGGED_RANGE_COUNT = 100  # An operator restores these from a backup.
# A smaller read costs about as much as one of this size.
_MINIMUM_READ_BYTES = 64 << 10
_MINIMUM_SCRUB_INTERVAL_SECONDS = 15.0
_SCRUB_INTERVAL_FACTOR = 20


class ReplicaChecker:
    def __init__(
        self,
        store: ExtentStore,
        ledger: LedgerView,
        retention: Retention,
        collector: GarbageCollector,
    ) -> None:
        self._store, self._ledger = store, ledger
        self._retention, self._collector = retention, collector
        self._scrub_limiter = BandwidthLimiter(store.config.scrub_bytes_per_second)
        # The next walk reads these files' extents even within the verified prefix.
        self._suspect_files: set[str] = set()
        self._verified: VerifiedPrefix | None = None
        # A prefix that is verified once the queue has handled what is due at the given time.
        self._queued_prefix: tuple[float, VerifiedPrefix] | None = None
        self._is_walk_complete = False
        self._skipped_parts: dict[Extent | None, bool] = {}  # Of the last walk.
        self._has_untracked = False  # Whether the last walk had more failures than `_failures`.
        # Of the last walk: whether every source answered that it has no good copy.
        self._failures: dict[Extent, bool] = {}
        # When a repair last found no good copy. A pruned extent is in no walk's failures.
        self._loss_times: dict[Extent, float] = {}
        self._hole_times: dict[str, float] = {}  # When a hole in each file last requested a walk.
        self._retry_seconds, self._retry_time = 0.0, math.inf
        self._had_free_space = True
        self._fetch_seconds = 0.0  # Of the current walk.
        # The first walk covers the records that were applied while catching up.
        store.repair_queue.clear()
        self._observed_state = ledger.state

    async def repair_queued_extents(self) -> float:
        store = self._store
        if self._ledger.state is not self._observed_state:
            # Behind a trim, a snapshot replaced the records that would have queued repairs.
            self._observed_state, store.repair_queue.needs_scan = self._ledger.state, True
        start_time = time.monotonic()
        if not (extents := store.repair_queue.take_due_extents(_QUEUE_BATCH_SIZE)):
            self._extend_verified_prefix(start_time)
            await self._request_walk_for_holes(start_time)
        if unconfirmed := [extent for extent in extents if not self._is_obsolete(extent)]:
            try:
                damaged = await store.repairer.find_damaged(
                    unconfirmed, are_checksums_trusted=False
                )
                await store.repairer.sync_copies(list(set(unconfirmed).difference(damaged)))
            except FedpaceError:
                store.repair_queue.needs_scan = True
                self._suspect_files.update(extent.file_name for extent in unconfirmed)
                raise
            # Each request for a missing copy queues a repair on the peer, which asks back.
            oldest_time = start_time - _MAX_RETRY_SECONDS
            await self._repair_or_request_walk(
                [item for item in damaged if self._loss_times.get(item, -math.inf) < oldest_time]
            )
        return 0.0 if extents else _POLL_SECONDS

    async def scan_if_needed(self) -> float:
        queue, status = self._store.repair_queue, self._store.status
        start_time, has_free_space = time.monotonic(), self._store.has_free_space()
        if has_free_space and not self._had_free_space and status.missing_count:
            queue.needs_scan = True  # The repairs that the full disk refused need no backoff.
        self._had_free_space = has_free_space
        if not queue.needs_scan and start_time < self._retry_time:
            return _POLL_SECONDS
        if not self._retention.is_manifest_known:
            await self._retention.refresh_manifest()
        status.is_repairing |= queue.needs_scan  # A retry of lost extents repairs nothing.
        queue.needs_scan, self._retry_time = False, start_time
        self._fetch_seconds = 0.0
        failure_count = await self._walk_history()
        duration_seconds = time.monotonic() - start_time
        status.missing_count = failure_count - status.lost_count
        status.is_repairing = status.missing_count > 0
        if not queue.needs_scan:
            self._store.uncounted_missing_count = 0
        if failure_count:
            self._retry_seconds = min(2 * self._retry_seconds or 1.0, _MAX_RETRY_SECONDS)
            self._retry_time = time.monotonic() + max(self._retry_seconds, duration_seconds)
        else:
            self._retry_seconds, self._retry_time = 0.0, math.inf
        # The pause bounds the cost of reading, and a slow link must not prolong it.
        return max(1.0, min(duration_seconds - self._fetch_seconds, _MAX_RETRY_SECONDS))

    async def scrub_history(self) -> float:
        status, start_time = self._store.status, time.monotonic()
        if status.is_repairing and not status.missing_count:
            return 1.0
        walk = ReplicaScan(self._store, self._ledger, self._retention)
        async for extents in walk.iterate_all_extents():
            status.scrub_progress = walk.progress
            await self._scrub_limiter.consume_bytes(_compute_read_cost(extents))
            extents = [extent for extent in extents if not self._is_obsolete(extent)]
            damaged = await self._store.repairer.find_damaged(extents)
            await self._repair_or_request_walk(damaged)
        status.scrub_count, status.scrub_progress = status.scrub_count + 1, 1.0
        return compute_scrub_interval(self._store.config, time.monotonic() - start_time)

    def _capture_prefix(self) -> VerifiedPrefix:
        return VerifiedPrefix(self._ledger.state.sequence, self._store.locations.placement)

    def _set_verified_prefix(self, prefix: VerifiedPrefix) -> None:
        self._verified, self._queued_prefix = prefix, None
        self._store.status.verified_sequence = prefix.sequence

    def _extend_verified_prefix(self, handled_time: float) -> None:
        """Every queued extent that was due at `handled_time` has been checked."""
        queue = self._store.repair_queue
        if queue.needs_scan or not self._is_walk_complete:
            return
        if not queue:
            self._set_verified_prefix(self._capture_prefix())
        elif self._queued_prefix is None:
            self._queued_prefix = queue.compute_due_time(), self._capture_prefix()
        elif handled_time >= self._queued_prefix[0]:
            self._set_verified_prefix(self._queued_prefix[1])

    async def _request_walk_for_holes(self, handled_time: float) -> None:
        """Most holes that reads found are filled by the queue, or by a walk that is running."""
        queue, disk = self._store.repair_queue, self._store.locations.disk
        ranges = queue.take_incomplete_ranges(handled_time)
        if not ranges or not self._is_walk_complete:
            return
        # Two nodes that lack the same range would otherwise keep requesting each other's walks.
        self._hole_times = {
            file_name: request_time
            for file_name, request_time in self._hole_times.items()
            if request_time > handled_time - _MAX_RETRY_SECONDS
        }
        for item in await disk.run_read(disk.files.find_incomplete_ranges, ranges):
            if item.file_name not in self._hole_times and not self._is_obsolete(item):
                self._hole_times[item.file_name] = handled_time
                self._suspect_files.add(item.file_name)
                queue.needs_scan = True

    async def _walk_history(self) -> int:
        """Return the number of extents that are still missing."""
        # A walk that raised has lost its suspect files.
        was_complete, self._is_walk_complete = self._is_walk_complete, False
        if not was_complete or self._store.repair_queue.needs_full_scan:
            self._verified, self._store.repair_queue.needs_full_scan = None, False
        prefix = self._capture_prefix()
        suspect_files = self._suspect_files | self._store.repair_queue.list_file_names()
        walk = ReplicaScan(
            self._store, self._ledger, self._retention, self._verified, suspect_files
        )
        self._suspect_files, untracked_count, lost_count = set(), 0, 0
        failures: dict[Extent, bool] = {}
        lost_file_names, previous_file_names = set[str](), set(self._store.lost_file_names)
        async for extents in walk.iterate_unconfirmed_extents(_WALK_BATCH_BYTES):
            damaged = await self._store.repairer.find_damaged(extents)
            for extent, error in (await self._restore_extents(damaged)).items():
                if extent in failures:
                    continue
                if is_lost := isinstance(error, CorruptionError):
                    # Pruning may overtake one walk, but the next then leaves those extents out.
                    lost_count += self._failures.get(
                        extent, self._has_untracked and extent.file_name in previous_file_names
                    )
                    lost_file_names.add(extent.file_name)
                    self._store.lost_file_names.add(extent.file_name)
                if len(failures) < _MAX_TRACKED_FAILURE_COUNT:
                    failures[extent] = is_lost
                else:
                    untracked_count += 1
        if self._verified is not None and self._skipped_parts.keys() - {None, *walk.skipped_parts}:
            # The prefix has a gap whose records may be readable now, so the next walk reads all.
            self._store.repair_queue.needs_scan = True
        elif prefix.placement is not self._store.locations.placement:
            # It omitted what this node stopped holding meanwhile. The change requested a new walk.
            self._is_walk_complete = self._verified is not None
            self._suspect_files |= suspect_files
        else:
            self._set_verified_prefix(prefix)
            self._is_walk_complete = True
        if lost_count > self._store.status.lost_count:
            runs = split_into_contiguous_runs(key for key, is_lost in failures.items() if is_lost)
            for run in islice(runs, _MAX_LOGGED_RANGE_COUNT):
                description = describe_extent(build_span(run))
                _logger.error("extents have no good copy", count=lost_count, example=description)
        # What could not be read is usually among the failures, unless this node is not its holder.
        skipped = {
            key: is_lost for key, is_lost in walk.skipped_parts.items() if key not in failures
        }
        if skipped.get(None) and failures:
            del skipped[None]
        lost_count += sum(skipped[key] and self._skipped_parts.get(key, False) for key in skipped)
        self._store.lost_file_names = lost_file_names
        # The next walk tries these again. If it omitted them, they would count as readable.
        self._suspect_files.update(key.file_name for key in walk.skipped_parts if key is not None)
        self._failures, self._skipped_parts = failures, walk.skipped_parts
        self._store.status.lost_count, self._has_untracked = lost_count, untracked_count > 0
        return untracked_count + len(failures) + len(skipped)

    async def _repair_or_request_walk(self, extents: list[Extent]) -> None:
        # Known failures are retried with a backoff. Otherwise two nodes that lack the same extent
        # would trigger each other's walks forever, each by asking the other for it.
        if failures := [
            extent
            for extent, error in (await self._repair_extents(extents)).items()
            if extent not in self._failures
            and not (isinstance(error, CorruptionError) and self._may_be_untracked(extent))
        ]:
            self._store.repair_queue.needs_scan = True
            self._store.uncounted_missing_count = len(failures)

    def _may_be_untracked(self, extent: Extent) -> bool:
        return self._has_untracked and extent.file_name in self._store.lost_file_names

    async def _restore_extents(self, extents: list[Extent]) -> dict[Extent, FedpaceError]:
        """Repair what a walk found. More may be missing until that walk has ended."""
        needed = [extent for extent in extents if not self._is_obsolete(extent)]
        new_extents = set(needed).difference(self._failures)
        if new_extents := {extent for extent in new_extents if not self._may_be_untracked(extent)}:
            self._store.uncounted_missing_count = len(new_extents)
        # Added before the writes, so that the forecast sees no peak.
        space = self._store.locations.disk.space
        space.restored_bytes += sum(extent.length for extent in needed)
        start_time = time.monotonic()
        failures = await self._repair_extents(needed)
        self._fetch_seconds += time.monotonic() - start_time
        space.restored_bytes -= sum(extent.length for extent in failures)
        return failures

    async def _repair_extents(self, extents: list[Extent]) -> dict[Extent, FedpaceError]:
        needed = [extent for extent in extents if not self._is_obsolete(extent)]
        failures = await self._store.repairer.repair_extents(needed)
        failures = {key: error for key, error in failures.items() if not self._is_obsolete(key)}
        self._suspect_files.update(extent.file_name for extent in failures)
        if len(self._loss_times) > _MAX_TRACKED_FAILURE_COUNT:
            self._loss_times.clear()
        for extent in needed:
            self._loss_times.pop(extent, None)
            if isinstance(failures.get(extent), CorruptionError):
                self._loss_times[extent] = time.monotonic()
        return failures

    def _is_obsolete(self, extent: Extent) -> bool:
        if has_kind(extent.file_name, "state"):
            return extent != self._ledger.state.get_current_entry().policy_state
        return self._collector.is_garbage(extent.file_name) or self._collector.is_erased(extent)


def compute_scrub_interval(config: StorageConfig, pass_seconds: float) -> float:
    interval_seconds = max(_SCRUB_INTERVAL_FACTOR * pass_seconds, _MINIMUM_SCRUB_INTERVAL_SECONDS)
    return min(interval_seconds, config.max_scrub_interval_seconds)


def _compute_read_cost(extents: list[Extent]) -> int:
    runs = split_into_reads(extents, MAX_CHECK_BYTES)
    return sum(max(build_span(run).length, _MINIMUM_READ_BYTES) for run in runs)
