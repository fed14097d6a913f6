"""Checks this node's copies, and fetches those that are missing or corrupt."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable, Sequence

import structlog

from fedpace.errors import FedpaceError
from fedpace.extents.allocation import COMMIT_TIMEOUT_SECONDS
from fedpace.extents.bandwidth import BandwidthLimiter
from fedpace.extents.copy_locations import CopyLocations
from fedpace.extents.local import describe_extent
from fedpace.extents.reader import ExtentReader
from fedpace.extents.remote import compute_timeout_seconds
from fedpace.extents.runs import split_into_reads
from fedpace.ledger.records import Extent
from fedpace.protocol.storage_status import StorageStatus
from fedpace.transport.background_transfers import run_in_background

_logger = structlog.get_logger()

# About 15 MB. When the queue overflows, a walk over the ledger finds what it dropped.
MAX_QUEUE_LENGTH = 50_000
# The third copy usually arrives just after its record, and then needs no repair.
_QUEUE_DELAY_SECONDS = 1.0
# A small run is limited by the event loop's latency, not by the network or the disk. These use at
# most half of the disk's write threads.
_CONCURRENT_SMALL_RUN_COUNT = 12
_SMALL_RUN_BYTES = 4 << 20
# A large extent is in memory as a whole.
_CONCURRENT_LARGE_RUN_COUNT = 4


class RepairQueue:
    """Extents that this node should hold and may not. `add_extent` is thread-safe."""

    def __init__(self, confirm_write: Callable[[Extent], bool]) -> None:
        self._confirm_write = confirm_write
        self._due_times: OrderedDict[Extent, float] = OrderedDict()
        self._due_extents: dict[Extent, None] = {}
        # By file name: a range with a hole that may be only a part of an extent, and its due time.
        self._incomplete_ranges: dict[str, tuple[Extent, float]] = {}
        self._taken_count = 0  # Of the last batch, which is in progress until the next is taken.
        # While this is set, some copies may be missing that the queue does not list.
        self.needs_scan = True
        self.needs_full_scan = False  # The next scan also reads the copies that were verified.

    def request_scan(self, *, is_full: bool) -> None:
        self.needs_scan = True
        self.needs_full_scan |= is_full

    def __len__(self) -> int:
        return len(self._due_times) + len(self._due_extents)

    def count_overdue_extents(self) -> int:
        """Leave out the newest entries, whose copy is probably still on its way."""
        return len(self._due_extents) + self._taken_count

    def list_file_names(self) -> set[str]:
        return {extent.file_name for extent in [*self._due_times, *self._due_extents]}

    def compute_due_time(self) -> float:
        """Return the monotonic time by which every extent added so far is due."""
        return time.monotonic() + _QUEUE_DELAY_SECONDS

    def add_extent(self, extent: Extent) -> None:
        if len(self) >= MAX_QUEUE_LENGTH:
            self.needs_scan = True
        else:
            self._due_times.setdefault(extent, self.compute_due_time())

    def add_incomplete_range(self, extent: Extent) -> None:
        """It is thread-safe. Only a walk may repair this range, since it knows the whole extent.

        Writing one part would fill the rest of its first and last block with zeros, and the parts
        in those blocks would then count as stored and corrupt.
        """
        if len(self._incomplete_ranges) < MAX_QUEUE_LENGTH:
            self._incomplete_ranges.setdefault(extent.file_name, (extent, self.compute_due_time()))

    def take_incomplete_ranges(self, time_seconds: float) -> list[Extent]:
        """Return those that were due at the monotonic `time_seconds`."""
        items = self._incomplete_ranges.copy().items()
        names = [name for name, (_, due_time) in items if due_time <= time_seconds]
        return [self._incomplete_ranges.pop(name)[0] for name in names]

    def take_due_extents(self, max_count: int) -> list[Extent]:
        """Return the newest first, since a publication is more likely to need those."""
        now = time.monotonic()
        while self._due_times:
            extent, due_time = self._due_times.popitem(last=False)
            if due_time > now:
                self._due_times[extent] = due_time
                self._due_times.move_to_end(extent, last=False)
                break
            if not self._confirm_write(extent):
                self._due_extents[extent] = None
        self._taken_count = min(max_count, len(self._due_extents))
        return [self._due_extents.popitem()[0] for _ in range(self._taken_count)]

    def clear(self) -> None:
        self._due_times.clear()
        self._due_extents.clear()


class Repairer:
    def __init__(
        self,
        locations: CopyLocations,
        reader: ExtentReader,
        status: StorageStatus,
        bytes_per_second: int,
    ) -> None:
        self._disk, self._reader, self._status = locations.disk, reader, status
        self._locations = locations
        self._rate_limiter = BandwidthLimiter(bytes_per_second)
        self._small_run_slots = asyncio.Semaphore(_CONCURRENT_SMALL_RUN_COUNT)
        self._large_run_slots = asyncio.Semaphore(_CONCURRENT_LARGE_RUN_COUNT)
        self._reported_extents: set[Extent] = set()  # Corrupt, and not repaired yet.
        self._suspect_extents: set[Extent] = set()  # Of the last check with untrusted checksums.
        self._hold_end_times: dict[str, float] = {}  # By file name.
        self._fetches: dict[tuple[Extent, ...], asyncio.Future[dict[Extent, FedpaceError]]] = {}

    async def verify_copy(self, extent: Extent) -> None:
        """Read the copy back, repairing it first if necessary.

        That yields to other traffic only down to twice the rate that the caller's timeout needs.
        """
        self._hold_file(extent.file_name)
        if await self.find_damaged([extent]):
            rate = 2 * extent.length / compute_timeout_seconds(extent.length)
            with self._locations.peers.background.require_rate(rate):
                failures = await self._fetch_copies([extent])
            if failures:
                raise failures[extent]
        else:
            await self.sync_copies([extent])
        self._hold_file(extent.file_name)

    def is_file_held(self, file_name: str) -> bool:
        """Return whether a caller of `verify_copy` may still commit a record that relies on it."""
        return time.monotonic() < self._hold_end_times.get(file_name, 0.0)

    def _hold_file(self, file_name: str) -> None:
        now = time.monotonic()
        self._hold_end_times = {key: end for key, end in self._hold_end_times.items() if end > now}
        self._hold_end_times[file_name] = now + COMMIT_TIMEOUT_SECONDS

    async def sync_copies(self, extents: Sequence[Extent]) -> None:
        for file_name in {extent.file_name for extent in extents if extent.length}:
            await self._disk.run_read(self._disk.files.sync_file, file_name)

    async def find_damaged(
        self, extents: Sequence[Extent], *, are_checksums_trusted: bool = True
    ) -> list[Extent]:
        """Return the extents that cannot be read here with their checksum.

        A checksum from a request may be wrong. It shows corruption only once another copy has it.
        """
        if not extents:
            return []
        damaged = await self._disk.run_read(self._disk.files.find_damaged_extents, extents)
        corrupt = {extent for extent, is_corrupt in damaged.items() if is_corrupt}
        if are_checksums_trusted:
            self._report_corruption(corrupt)
        else:
            self._suspect_extents = corrupt
        return list(damaged)

    def _report_corruption(self, extents: set[Extent]) -> None:
        for extent in extents - self._reported_extents:
            if len(self._reported_extents) < MAX_QUEUE_LENGTH:
                self._reported_extents.add(extent)
            self._status.corrupt_count += 1
            _logger.warning("local copy is corrupt", extent=describe_extent(extent))

    async def repair_extents(self, extents: Sequence[Extent]) -> dict[Extent, FedpaceError]:
        """Fetch a copy of each extent, at the repair rate. Return the failures."""
        failures: dict[Extent, FedpaceError] = {}

        async def repair_run(run: list[Extent]) -> None:
            byte_count = sum(extent.length for extent in run)
            is_small = byte_count <= _SMALL_RUN_BYTES
            async with self._small_run_slots if is_small else self._large_run_slots:
                await self._rate_limiter.consume_bytes(byte_count)
                failures.update(await self._fetch_copies(run))

        await asyncio.gather(*map(repair_run, split_into_reads(extents)))
        return failures

    async def _fetch_copies(self, run: list[Extent]) -> dict[Extent, FedpaceError]:
        """A caller of `verify_copy` asks again after its timeout, which starts no second fetch."""
        key = tuple(run)
        if (earlier := self._fetches.get(key)) is not None:
            await asyncio.wait([earlier])
            return await self._fetch_copies(run) if earlier.cancelled() else earlier.result()
        self._fetches[key] = asyncio.get_running_loop().create_future()
        future = self._fetches[key]
        try:
            future.set_result(await self._fetch_run(run))
            return future.result()
        finally:
            del self._fetches[key]
            future.cancel()

    async def _fetch_run(self, run: list[Extent]) -> dict[Extent, FedpaceError]:
        try:
            self._disk.check_space_for(run[0].file_name)
            if self._locations.node_name in self._locations.list_exempt_nodes():
                self._disk.space.check_free_space()
            with run_in_background():
                results = await self._reader.read_run(run, includes_local=False)
            copies = {key: data for key, data in results.items() if isinstance(data, memoryview)}
            self._report_corruption(self._suspect_extents.intersection(copies))
            self._suspect_extents.difference_update(copies)
            if copies:
                await self._disk.write_extents(copies)
        except FedpaceError as error:
            return dict.fromkeys(run, error)
        self._status.repaired_count += len(copies)
        self._reported_extents.difference_update(copies)
        return {key: error for key, error in results.items() if isinstance(error, FedpaceError)}
