"""Reading the whole history: the seals, then the records after the last of them."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.extents.local import describe_extent
from fedpace.history.seal_index import ReadExtentFunction, SealIndex, open_seal_index
from fedpace.ledger.machine import add_seal, apply_record
from fedpace.ledger.records import (
    Extent,
    Record,
    Seal,
    SealEntry,
    SealRecord,
    decode_record,
    decode_value,
)
from fedpace.ledger.seal_pages import get_last_seal
from fedpace.ledger.snapshot import SnapshotDecoder
from fedpace.ledger.state import LedgerState

MAX_GROUP_SIZE = 256
_GROUP_BYTES = 8 << 20
# Each group of seals is this much longer than the last, so a search that ends early reads little.
_SEAL_GROUP_GROWTH_FACTOR = 4
_MAX_PRUNING_RETRY_COUNT = 3

_Item = TypeVar("_Item")

# Valid records only, as (sequence, stored form).
EncodedRecords = list[tuple[int, bytes]]


class Clock(Protocol):
    def get_time(self) -> float: ...


class LedgerView(Protocol):
    """A node's applied state, and its way to append records."""

    @property
    def state(self) -> LedgerState:
        """The object is replaced when the node falls behind a trim, so do not keep it."""

    @property
    def clock(self) -> Clock:
        """Ledger time, which ignores jumps of the wall clock."""

    async def commit_record(self, record: Record) -> bool:
        """Append `record` and apply the log through it. Return whether it was valid.

        After UnavailableError the record may still take effect.
        """

    async def run_read_barrier(self) -> None:
        """Apply every record that was appended before this call: the read barrier."""

    async def confirm_applied_records(self) -> None:
        """Return once the applied records survive the loss of any failure domain."""

    async def read_manifest_sequence(self) -> int:
        """Return the sequence of the seal that a starting node loads."""

    def get_unsealed_records(self) -> EncodedRecords: ...


class History(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Leads to everything that an installation has recorded up to one sequence number."""

    seals: list[SealEntry]
    records: EncodedRecords
    version: int
    policy_state: Extent | None  # Of `version`.
    pruned_sequence: int
    # Only an export sets these two.
    has_payloads: bool = True
    missing_extent_count: int = 0

    async def find_start_seal(self, read_extent: ReadExtentFunction, version: int = 0) -> Seal:
        """Return the last seal at or before `version` from which replay can start, or the first."""
        index = open_seal_index(self.seals, read_extent)
        seal = (
            await index.find_seal_before(lambda item: item.version > version) if version else None
        )
        if seal is None or seal.sequence < self.pruned_sequence:
            seal = await index.find_first_seal(lambda item: item.sequence >= self.pruned_sequence)
        if seal is None:
            raise CorruptionError(f"no seal is at or after pruned_sequence={self.pruned_sequence}")
        return seal


class HistoryPrunedError(UnavailableError):
    """Pruning has passed the last seal of a history that was fetched earlier."""


class HistorySource(NamedTuple):
    """A history and access to its extents: a running installation, a directory or an export."""

    history: History
    # Returns verified bytes for each extent, or None where it is missing or corrupt.
    read_extents: Callable[[Sequence[Extent]], Awaitable[Sequence[bytes | memoryview | None]]]
    # Only a running installation has one. It returns the current `pruned_sequence`.
    read_pruned_sequence: Callable[[], Awaitable[int]] | None = None
    read_current_history: Callable[[], Awaitable[History]] | None = None  # Likewise.

    async def follow_pruning(self) -> "HistorySource | None":
        """Return the part of the history that is left, or None if no more has been pruned."""
        history = self.history
        if self.read_pruned_sequence is None:
            return None
        if (sequence := await self.read_pruned_sequence()) <= history.pruned_sequence:
            return None
        if sequence > history.seals[-1].sequence:
            raise HistoryPrunedError(
                f"retention deleted the history through version={history.version} while it was "
                "being read; keep more of it, or repeat the command while uploads are paused"
            )
        return self.skip_to_sequence(sequence)

    def skip_to_sequence(self, sequence: int) -> "HistorySource":
        """Return the part of the history from the seal at `sequence` on."""
        history = msgspec.structs.replace(self.history, pruned_sequence=sequence)
        return self._replace(history=history)

    async def retry_after_pruning(
        self, read_source: Callable[["HistorySource"], Awaitable[_Item]]
    ) -> _Item:
        """Call `read_source`, and again with the current history after a HistoryPrunedError."""
        source = self
        if self.read_current_history is not None:
            for _ in range(_MAX_PRUNING_RETRY_COUNT):
                with suppress(HistoryPrunedError):
                    return await read_source(source)
                source = source._replace(history=await self.read_current_history())
        return await read_source(source)

    async def read_extent(self, extent: Extent) -> bytes | memoryview:
        return require_content(extent, (await self.read_extents([extent]))[0])

    def open_seal_index(self) -> SealIndex:
        return open_seal_index(self.history.seals, self.read_extent)

    async def find_start_seal(self, version: int = 0) -> Seal:
        return await self.history.find_start_seal(self.read_extent, version)

    async def iterate_record_groups(
        self, seals: AsyncIterator[Seal]
    ) -> AsyncIterator[Iterator[tuple[Seal, EncodedRecords]]]:
        """Yield the seals' records, in groups of one request each.

        An iterator raises CorruptionError only once it reaches a seal whose records are lost.
        """

        def decode_contents(
            group: list[Seal], contents: Sequence[bytes | memoryview | None]
        ) -> Iterator[tuple[Seal, EncodedRecords]]:
            for seal, content in zip(group, contents, strict=True):
                yield seal, decode_value(require_content(seal.records, content), EncodedRecords)

        async for group in group_seals(seals):
            yield decode_contents(group, await self.read_extents([item.records for item in group]))

    async def read_records(
        self, state: LedgerState, last_seal: Seal | None = None
    ) -> AsyncIterator[tuple[int, Record]]:
        """Yield the valid records after a sealed `state`. Pass each to `replay_record`."""
        seals = self.open_seal_index().iterate_seals_after(state.metadata.sequence, last_seal)
        async for group in self.iterate_record_groups(seals):
            for seal, records in group:
                for item in decode_records(records):
                    yield item
                # An import adds its seal without a record, so seals are taken from the index.
                if not add_seal(state, seal):
                    raise CorruptionError(f"the seal at sequence={seal.sequence} is out of order")
                if seal == last_seal:
                    return
        for item in decode_records(self.history.records):
            yield item

    async def read_final_state(self) -> LedgerState:
        state = await self._read_last_intact_snapshot()
        async for sequence, record in self.read_records(state):
            replay_record(state, sequence, record)
        return state

    async def _read_last_intact_snapshot(self) -> LedgerState:
        last_seal = get_last_seal(self.history.seals)
        try:
            return await read_sealed_state(self.read_extent, last_seal)
        except CorruptionError:
            async for seal in self.open_seal_index().iterate_seals(
                lambda entry: entry.sequence >= self.history.pruned_sequence, is_newest_first=True
            ):
                if seal != last_seal:
                    with suppress(CorruptionError):
                        return await read_sealed_state(self.read_extent, seal)
            raise


def replay_record(state: LedgerState, sequence: int, record: Record) -> None:
    """Apply a record from `HistorySource.read_records` to the state that precedes it."""
    # A seal is added before its record here, and may be in a page by the time of a late duplicate.
    if not apply_record(state, sequence, record) and not isinstance(record, SealRecord):
        raise CorruptionError(f"the record with sequence={sequence} is invalid on replay")


def require_content(extent: Extent, content: bytes | memoryview | None) -> bytes | memoryview:
    if content is None:
        raise CorruptionError(f"no intact copy of {describe_extent(extent)}")
    return content


def group_extents(
    items: Iterable[_Item], get_extent: Callable[[_Item], Extent]
) -> Iterator[list[_Item]]:
    """Split `items` into groups whose extents suit one call of `read_extents`."""
    group: list[_Item] = []
    byte_count = 0
    for item in items:
        group.append(item)
        byte_count += get_extent(item).length
        if byte_count >= _GROUP_BYTES or len(group) == MAX_GROUP_SIZE:
            yield group
            group, byte_count = [], 0
    if group:
        yield group


def capture_history(state: LedgerState, unsealed_records: EncodedRecords) -> History:
    metadata, policy_state = state.metadata, state.get_current_entry().policy_state
    return History(
        list(metadata.seals),
        unsealed_records,
        metadata.version,
        policy_state,
        metadata.pruned_sequence,
    )


async def group_seals(seals: AsyncIterator[Seal]) -> AsyncIterator[list[Seal]]:
    """Split `seals` into groups whose records suit one call of `read_extents`.

    An unreadable page raises its error after the seals before it have been yielded.
    """
    group: list[Seal] = []
    byte_count, max_count = 0, 1
    try:
        async for seal in seals:
            group.append(seal)
            byte_count += seal.records.length
            if byte_count >= _GROUP_BYTES or len(group) == max_count:
                yield group
                group, byte_count = [], 0
                max_count = min(_SEAL_GROUP_GROWTH_FACTOR * max_count, MAX_GROUP_SIZE)
    except FedpaceError:
        if group:
            yield group
        raise
    if group:
        yield group


async def iterate_record_batches_backward(
    source: HistorySource, is_selected: Callable[[SealEntry], bool] = lambda _: True
) -> AsyncIterator[EncodedRecords]:
    """Yield the unsealed records, and then those of each selected seal from the newest on."""
    yield source.history.records
    seals = source.open_seal_index().iterate_seals(is_selected, is_newest_first=True)
    async for group in source.iterate_record_groups(seals):
        for _, records in group:
            yield records


async def read_sealed_records(
    read_extent: ReadExtentFunction, seal: Seal
) -> Iterator[tuple[int, Record]]:
    return decode_records(decode_value(await read_extent(seal.records), EncodedRecords))


async def read_sealed_state(read_extent: ReadExtentFunction, seal: Seal) -> LedgerState:
    """Return the state after `seal.sequence`, with the seal itself added."""
    decoder = SnapshotDecoder(await read_extent(seal.snapshot))
    for extent in seal.device_blocks:
        decoder.add_device_block(await read_extent(extent))
    for extent in seal.device_changes:
        decoder.apply_device_changes(await read_extent(extent))
    for extent in seal.label_blocks:
        decoder.add_label_block(await read_extent(extent))
    # Indexing millions of devices takes seconds.
    state = await asyncio.to_thread(decoder.build_state)
    add_seal(state, seal)
    return state


def decode_records(records: EncodedRecords) -> Iterator[tuple[int, Record]]:
    return ((sequence, decode_record(data)) for sequence, data in records)
