"""Which extents the nodes must keep on their disks.

The floor is the later of the pruned and the archived sequence. The nodes keep:

- the extents of every valid record after the floor, except superseded policy states;
- the pending payloads, the current version, and the inference weights on offer or on trial;
- the same three as of the seal at which replay starts, and that seal's snapshot;
- every snapshot from the floor or the manifest on, whichever is earlier;
- the records, receipts, versions and pages of every seal;
- the files of which the archive lacks an extent.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable, Iterator
from dataclasses import dataclass

from fedpace.extents.names import has_kind
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import History, LedgerView, capture_history
from fedpace.history.seal_index import ReadExtentFunction, SealIndex, open_seal_index
from fedpace.ledger.records import ALL_NODES, Extent, Record, Seal, SealRecord, decode_record
from fedpace.ledger.snapshot import decode_snapshot_metadata
from fedpace.ledger.state import Metadata

# Decoding this many records takes about a millisecond of the event loop.
_RECORDS_PER_BATCH = 256


@dataclass(frozen=True)
class RetainedSet:
    """The above, as of one sequence number. `history` leads to the records after the floor."""

    sequence: int
    retention_start_sequence: int
    first_snapshot_sequence: int
    history: History
    seals: SealIndex
    live_extents: list[Extent]
    incarnations: dict[str, int]
    closed_file_numbers: dict[str, int]
    unarchived_file_names: set[str]

    def decode_unsealed_records(self, after_sequence: int = 0) -> Iterator[tuple[int, Record]]:
        """Yield the records after the last seal and `after_sequence`, newest first."""
        for sequence, data in reversed(self.history.records):
            if sequence <= after_sequence:
                break
            yield sequence, decode_record(data)


class Retention:
    def __init__(self, store: ExtentStore, ledger: LedgerView) -> None:
        self._store, self.ledger = store, ledger
        self._replay_start: tuple[int, list[Extent]] | None = None  # With `pruned_sequence`.
        # A lower bound on the manifest's sequence, which only increases.
        self._manifest_sequence = 0
        # Until this is set, the retained set includes snapshots that were deleted long ago.
        self.is_manifest_known = False

    async def refresh_manifest(self) -> None:
        if self._manifest_sequence < get_retention_start_sequence(self.ledger.state.metadata):
            self._manifest_sequence = await self.ledger.read_manifest_sequence()
        self.is_manifest_known = True

    def capture_retained_set(self) -> RetainedSet:
        """Return everything but the extents of `read_replay_extents`."""
        metadata = self.ledger.state.metadata
        history = capture_history(self.ledger.state, self.ledger.get_unsealed_records())
        retention_start_sequence = get_retention_start_sequence(metadata)
        return RetainedSet(
            metadata.sequence,
            retention_start_sequence,
            min(retention_start_sequence, self._manifest_sequence),
            history,
            open_seal_index(history.seals, self._store.read),
            list_live_extents(metadata),
            dict(metadata.incarnations),
            dict(metadata.closed_file_numbers),
            {file_name for _, file_name in metadata.list_archive_gaps()},
        )

    def is_file_in_use(self, file_name: str) -> bool:
        """Return whether it has a gap or a live extent now, as an archived file can have again."""
        metadata = self.ledger.state.metadata
        return any(name == file_name for _, name in metadata.list_archive_gaps()) or any(
            extent.file_name == file_name for extent in list_live_extents(metadata)
        )

    async def read_replay_extents(self, retained: RetainedSet) -> list[Extent]:
        """Return what replay needs from before the first replayable seal, and that seal."""
        history = retained.history
        if self._replay_start is None or self._replay_start[0] != history.pruned_sequence:
            seal = await history.find_start_seal(self._store.read)
            extents = await list_replay_extents(self._store.read, seal)
            self._replay_start = history.pruned_sequence, extents
        return self._replay_start[1]


async def list_replay_extents(read_extent: ReadExtentFunction, seal: Seal) -> list[Extent]:
    """Return what a replay that starts at `seal` needs, apart from the later records."""
    metadata = decode_snapshot_metadata(await read_extent(seal.snapshot_metadata))
    return [*seal.get_extents(), *exclude_policy_states(list_live_extents(metadata))]


def get_retention_start_sequence(metadata: Metadata) -> int:
    return max(metadata.pruned_sequence, metadata.archived_sequences.get(ALL_NODES, 0))


def list_live_extents(metadata: Metadata) -> list[Extent]:
    """Return what the next publication and the next download need."""
    current_extents = metadata.versions[metadata.version].get_extents()
    inference_extents = [weights.extent for weights in metadata.list_live_inference().values()]
    extents = [*current_extents, *inference_extents, *metadata.segments.values()]
    return list(dict.fromkeys(extents))


async def iterate_extents(
    records: Iterable[tuple[int, Record]],
) -> AsyncIterator[list[tuple[int, Extent]]]:
    """Yield the records' extents with their sequence numbers, in batches.

    The extents of seals are left out, since `RetainedSet.first_snapshot_sequence` decides on those.
    """
    batch: list[tuple[int, Extent]] = []
    for record_count, (sequence, record) in enumerate(records, 1):
        if not isinstance(record, SealRecord):
            batch += [(sequence, extent) for extent in record.get_extents()]
        if record_count % _RECORDS_PER_BATCH == 0:
            yield batch
            batch = []
            await asyncio.sleep(0)
    yield batch


async def iterate_history_extents(
    records: Iterable[tuple[int, Record]],
) -> AsyncIterator[list[Extent]]:
    """Yield the payloads and models that the records refer to, in batches."""
    async for batch in iterate_extents(records):
        yield exclude_policy_states(extent for _, extent in batch)


def exclude_policy_states(extents: Iterable[Extent]) -> list[Extent]:
    return [extent for extent in extents if not has_kind(extent.file_name, "state")]
