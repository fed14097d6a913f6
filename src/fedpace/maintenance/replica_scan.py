"""Lists the retained extents that this node should hold, the most urgent first.

It holds the records of one large seal or a few small ones at a time, and skips what is unreadable.
"""

import asyncio
import random
from collections.abc import AsyncIterator, Callable, Iterable, Set
from typing import NamedTuple, TypeVar

from fedpace.errors import CorruptionError, FedpaceError
from fedpace.extents.placement import Placement
from fedpace.extents.runs import ByteRange
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView, read_sealed_records
from fedpace.history.retention import (
    Retention,
    exclude_policy_states,
    get_retention_start_sequence,
    iterate_extents,
)
from fedpace.history.seal_index import SealIndex, read_page
from fedpace.history.seal_spans import read_spans
from fedpace.ledger.records import Extent, Record, Seal, SealEntry
from fedpace.ledger.seal_pages import SharedExtentFilter
from fedpace.transport.buffers import CHUNK_BYTES, round_up_to_block

_Range = TypeVar("_Range", bound=ByteRange)

_MAX_GROUP_SEAL_COUNT = 16
_GROUP_RECORD_BYTES = 2 << 20
_DEFAULT_BATCH_BYTES = 4 * CHUNK_BYTES
# The event loop sorts and filters a whole batch at once.
_MAX_BATCH_EXTENT_COUNT = 8192


class VerifiedPrefix(NamedTuple):
    """This process has written or read back its copies of the records through `sequence`.

    Its copies are those that `placement` gives it. Failures are tracked separately, by file.
    """

    sequence: int
    placement: Placement


class ReplicaScan:
    """One pass over the history as of its creation.

    It omits the `verified` prefix, except for live extents, those in `suspect_files`, and those
    whose file has since been deleted or truncated.
    """

    def __init__(
        self,
        store: ExtentStore,
        ledger: LedgerView,
        retention: Retention,
        verified: VerifiedPrefix | None = None,
        suspect_files: Set[str] = frozenset(),
        is_selected: Callable[[ByteRange], bool] | None = None,
    ) -> None:
        """`is_selected` replaces the test of whether this node should hold an extent."""
        self._is_selected = is_selected or store.locations.is_holder
        self._verified, self._suspect_files = verified, suspect_files
        self._store, self._ledger, self._retention = store, ledger, retention
        self.retained = retention.capture_retained_set()
        self._index = SealIndex(self.retained.history.seals, self._read_page_if_possible)
        # For each part of the history that was skipped, whether it has no good copy anywhere.
        self.skipped_parts: dict[Extent | None, bool] = {}  # None: the start of replay.
        self.progress = 0.0  # Of `iterate_all_extents`, from 0 to 1.

    def iterate_all_extents(self) -> AsyncIterator[list[Extent]]:
        """Yield batches of every extent."""
        return self._iterate_batches(self._iterate_seals_from_random_start(), CHUNK_BYTES)

    def iterate_unconfirmed_extents(
        self, batch_bytes: int = _DEFAULT_BATCH_BYTES
    ) -> AsyncIterator[list[Extent]]:
        """Yield larger batches, from the newest seal to the oldest."""
        return self._iterate_batches(self._iterate_unconfirmed_seals(), batch_bytes)

    def _is_verified(self, sequence: int, item: ByteRange) -> bool:
        return (
            self._verified is not None
            and sequence <= self._verified.sequence
            and item.file_name not in self._suspect_files
            and self._store.locations.node_name in self._verified.placement.get_holders(item)
        )

    async def _select_unverified(self, items: Iterable[tuple[int, _Range]]) -> list[_Range]:
        """Each item is a record's sequence and one of its ranges."""
        verified: list[_Range] = []
        unverified: list[_Range] = []
        for sequence, item in items:
            (verified if self._is_verified(sequence, item) else unverified).append(item)
        if verified:
            disk = self._store.locations.disk
            unverified += await disk.run_read(lambda: disk.files.find_incomplete_ranges(verified))
        return unverified

    async def _iterate_unverified_extents(
        self, records: Iterable[tuple[int, Record]]
    ) -> AsyncIterator[list[Extent]]:
        async for batch in iterate_extents(records):
            yield exclude_policy_states(await self._select_unverified(batch))

    async def _iterate_batches(
        self, seals: AsyncIterator[Seal], target_bytes: int
    ) -> AsyncIterator[list[Extent]]:
        """A batch spans several seals if they are small, so that it needs few reads and fsyncs."""
        for extent_lists in (
            self._iterate_live_extents(),
            self._iterate_seal_extents(),
            self._iterate_unverified_extents(self.retained.decode_unsealed_records()),
            self._iterate_record_extents(seals),
            self._iterate_replay_extents(),  # Last, since only a hung archive may have them.
        ):
            batch: list[Extent] = []
            batch_bytes = 0
            async for extents in extent_lists:
                for extent in filter(self._is_selected, extents):
                    batch.append(extent)
                    batch_bytes += round_up_to_block(extent.length)
                    if batch_bytes >= target_bytes or len(batch) >= _MAX_BATCH_EXTENT_COUNT:
                        yield list(dict.fromkeys(batch))
                        batch, batch_bytes = [], 0
            if batch:
                yield list(dict.fromkeys(batch))

    async def _iterate_live_extents(self) -> AsyncIterator[list[Extent]]:
        yield self.retained.live_extents

    async def _iterate_seal_extents(self) -> AsyncIterator[list[Extent]]:
        # A seal's record follows the seal's sequence, and is at most that of the next seal.
        sequence, shared_filter = self.retained.sequence, SharedExtentFilter()
        async for entry in self._index.iterate_entries(lambda _: True, is_newest_first=True):
            extents = shared_filter.list_new_extents(entry, self.retained.first_snapshot_sequence)
            if isinstance(entry, Seal):
                extents = await self._select_unverified((sequence, item) for item in extents)
                sequence = entry.sequence
            yield extents

    async def _iterate_replay_extents(self) -> AsyncIterator[list[Extent]]:
        try:
            # Pruning may have moved on since the start.
            yield await self._retention.read_replay_extents(self._retention.capture_retained_set())
        except FedpaceError as error:
            self.skipped_parts[None] = isinstance(error, CorruptionError)

    async def _iterate_record_extents(
        self, seals: AsyncIterator[Seal]
    ) -> AsyncIterator[list[Extent]]:
        async for group in _group_seals(seals):
            for records in await asyncio.gather(*map(self._read_records_if_possible, group)):
                async for extents in self._iterate_unverified_extents(records):
                    yield extents

    async def _iterate_seals_from_random_start(self) -> AsyncIterator[Seal]:
        """This gives every seal a turn even if the node restarts during each pass."""
        retention_start_sequence, finished_count = self.retained.retention_start_sequence, 0
        total_count = await self._index.count_seals_after(retention_start_sequence)
        pivot = random.randint(
            retention_start_sequence, max(retention_start_sequence, self.retained.sequence)
        )
        for after_sequence, last_sequence in (
            (pivot, self.retained.sequence),
            (retention_start_sequence, pivot),
        ):
            async for seal in self._index.iterate_seals_after(after_sequence):
                if seal.sequence > last_sequence:
                    break
                yield seal
                finished_count += 1
                self.progress = finished_count / (max(total_count, finished_count) + 1)

    async def _iterate_unconfirmed_seals(self) -> AsyncIterator[Seal]:
        seals = self._index.iterate_seals(
            lambda entry: entry.sequence > self.retained.retention_start_sequence,
            is_newest_first=True,
        )
        async for group in _group_seals(seals):
            checks = map(self._has_all_spans, group)
            for seal, is_confirmed in zip(group, await asyncio.gather(*checks), strict=True):
                if not is_confirmed:
                    yield seal

    async def _has_all_spans(self, seal: Seal) -> bool:
        if seal.records.file_name in self._suspect_files:
            return False
        if (spans := await read_spans(self._store.read, seal)) is None:
            return False
        held_spans = filter(self._is_selected, spans)
        return not await self._select_unverified((seal.sequence, span) for span in held_spans)

    async def _read_records_if_possible(self, seal: Seal) -> Iterable[tuple[int, Record]]:
        if seal.sequence <= get_retention_start_sequence(self._ledger.state.metadata):
            return ()
        try:
            return await read_sealed_records(self._store.read, seal)
        except FedpaceError as error:
            self.skipped_parts[seal.records] = isinstance(error, CorruptionError)
            return ()

    async def _read_page_if_possible(self, extent: Extent) -> list[SealEntry]:
        try:
            return await read_page(self._store.read, extent)
        except FedpaceError as error:
            self.skipped_parts[extent] = isinstance(error, CorruptionError)
            return []


async def _group_seals(seals: AsyncIterator[Seal]) -> AsyncIterator[list[Seal]]:
    """Yield groups to read concurrently, since a busy event loop delays every read."""
    group: list[Seal] = []
    async for seal in seals:
        group.append(seal)
        record_bytes = sum(item.records.length for item in group)
        if len(group) == _MAX_GROUP_SEAL_COUNT or record_bytes >= _GROUP_RECORD_BYTES:
            yield group
            group = []
    if group:
        yield group
