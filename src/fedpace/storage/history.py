"""Reading the whole history: the seals, then the records after the last of them."""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from fedpace.errors import CorruptionError
from fedpace.ledger.machine import add_seal, apply_record
from fedpace.ledger.records import Extent, Record, Seal, decode_record, decode_value
from fedpace.ledger.snapshot import decode_snapshot
from fedpace.ledger.state import LedgerState
from fedpace.storage.extents.local import describe_extent

MAX_GROUP_SIZE = 256
_GROUP_BYTES = 8 << 20

_Item = TypeVar("_Item")

# Returns verified bytes, or raises UnavailableError or CorruptionError.
ReadExtentFunction = Callable[[Extent], Awaitable[bytes | memoryview]]
# Valid records only, as (sequence, stored form).
EncodedRecords = list[tuple[int, bytes]]


class LedgerView(Protocol):
    """A node's applied state, and its way to append records."""

    @property
    def state(self) -> LedgerState:
        """The object is replaced when the node falls behind a trim, so do not keep it."""

    async def commit_record(self, record: Record) -> bool:
        """Append `record` and apply the log through it. Return whether it was valid.

        After UnavailableError the record may still take effect.
        """

    async def synchronize(self) -> None:
        """Apply every record that was appended before this call: the read barrier."""

    async def read_manifest_sequence(self) -> int:
        """Return the sequence of the seal that a starting node loads."""

    def get_unsealed_records(self) -> EncodedRecords: ...


class History(msgspec.Struct, frozen=True):
    """Leads to everything that an installation has recorded up to one sequence number."""

    seals: list[Seal]
    records: EncodedRecords
    version: int
    policy_state: Extent | None  # Of `version`.
    pruned_sequence: int

    def find_start_seal(self, version: int = 0) -> Seal:
        """Return the last seal at or before `version` from which replay can start, or the first."""
        seals = [seal for seal in self.seals if seal.sequence >= self.pruned_sequence]
        return next(
            (seal for seal in reversed(seals) if version and seal.version <= version), seals[0]
        )


class HistorySource(NamedTuple):
    """A history and access to its extents: a running installation, a directory or an export."""

    history: History
    # Returns verified bytes for each extent, or None where it is missing or corrupt.
    read_extents: Callable[[Sequence[Extent]], Awaitable[Sequence[bytes | memoryview | None]]]

    async def read_extent(self, extent: Extent) -> bytes | memoryview:
        return require_content(extent, (await self.read_extents([extent]))[0])

    async def read_records(self, start_seal: Seal) -> AsyncIterator[tuple[int, Record]]:
        """Yield the valid records after `start_seal`."""
        for seal in self.history.seals:
            if seal.sequence > start_seal.sequence:
                for item in await read_sealed_records(self.read_extent, seal):
                    yield item
        for item in _decode_records(self.history.records):
            yield item

    def apply_record(self, state: LedgerState, sequence: int, record: Record) -> None:
        """Apply a record from `read_records` to the state that precedes it."""
        # An import adds its seal without a record, so seals are taken from the list.
        seals = self.history.seals
        while len(state.metadata.seals) < len(seals):
            if (seal := seals[len(state.metadata.seals)]).sequence >= sequence:
                break
            if not add_seal(state, seal):
                raise CorruptionError(f"the seal at sequence={seal.sequence} is out of order")
        if not apply_record(state, sequence, record):
            raise CorruptionError(f"the record with sequence={sequence} is invalid on replay")

    async def read_final_state(self) -> LedgerState:
        state = await read_sealed_state(self.read_extent, self.history.seals[-1])
        async for sequence, record in self.read_records(self.history.seals[-1]):
            self.apply_record(state, sequence, record)
        return state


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


async def read_sealed_records(
    read_extent: ReadExtentFunction, seal: Seal
) -> Iterator[tuple[int, Record]]:
    return _decode_records(decode_value(await read_extent(seal.records), EncodedRecords))


async def read_sealed_state(read_extent: ReadExtentFunction, seal: Seal) -> LedgerState:
    """Return the state after `seal.sequence`, with the seal itself added."""
    state = decode_snapshot(await read_extent(seal.snapshot))
    add_seal(state, seal)
    return state


def _decode_records(records: EncodedRecords) -> Iterator[tuple[int, Record]]:
    return ((sequence, decode_record(data)) for sequence, data in records)
