"""Writes a seal, and looks up the receipts and versions that seals hold.

Receipts are bucketed by device index. Each bucket has its own checksum, so a lookup reads and
verifies about 64 KiB, from whichever node or archive has it.
"""

import asyncio
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

import msgspec
import numpy as np
from async_lru import alru_cache

from fedpace.ledger.records import Extent, Member, Seal, VersionEntry, decode_value, encode_value
from fedpace.ledger.rows import Rows
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.ledger.state import LedgerState
from fedpace.ledger.updates import RECEIPT_FIELDS
from fedpace.storage.extents.checksum import compute_checksum
from fedpace.storage.extents.store import ExtentStore
from fedpace.storage.history import EncodedRecords, ReadExtentFunction
from fedpace.storage.ledger_log import Manifest

RECEIPT_DTYPE = np.dtype(RECEIPT_FIELDS)
_RECEIPTS_PER_BUCKET = 1024
_CACHED_INDEX_COUNT = 64

# The offset within the receipts extent, the length and the checksum of each bucket.
_BucketIndex = list[tuple[int, int, int]]


class Root(msgspec.Struct, frozen=True):
    """The manifest's data: what a node without any state needs to fetch the snapshot."""

    seal: Seal
    members: dict[str, Member]
    archive_url: str


def build_manifest(state: LedgerState) -> Manifest:
    metadata = state.metadata
    root = Root(metadata.seals[-1], metadata.members, metadata.settings.retention.archive_url)
    return Manifest(root.seal.sequence, encode_value(root))


@dataclass(frozen=True)
class SealContents:
    """A copy of what the next seal holds, taken between two records."""

    previous_sequence: int
    sequence: int
    update_count: int
    current_entry: VersionEntry
    records: EncodedRecords
    updates: Rows
    versions: list[VersionEntry]
    snapshot: list[bytes]


def capture_seal_contents(state: LedgerState, records: EncodedRecords) -> SealContents:
    metadata, updates = state.metadata, state.updates
    previous = metadata.seals[-1] if metadata.seals else None
    sealed_version = previous.version if previous else -1
    return SealContents(
        previous_sequence=previous.sequence if previous else 0,
        sequence=metadata.sequence,
        update_count=updates.first_pending_number,
        current_entry=state.get_current_entry(),
        records=records,
        updates=updates.copy_rows(np.arange(updates.first_number, updates.first_pending_number)),
        versions=[entry for entry in metadata.versions.values() if entry.version > sealed_version],
        snapshot=encode_snapshot(state),
    )


async def write_seal(
    contents: SealContents, policy_state: bytes | memoryview | None, store: ExtentStore
) -> Seal:
    """Make the contents durable. The seal counts only once a SealRecord or manifest names it.

    The seal gets its own copy of `policy_state`, since a version's is deleted once superseded.
    """
    receipts, index = await asyncio.to_thread(_encode_receipts, contents.updates)
    base_versions = contents.updates["base_version"]
    snapshot, metadata = await store.append("snapshot", contents.snapshot), contents.snapshot[0]
    return Seal(
        previous_sequence=contents.previous_sequence,
        sequence=contents.sequence,
        version=contents.current_entry.version,
        update_count=contents.update_count,
        base_version_range=(
            (int(base_versions.min()), int(base_versions.max())) if len(base_versions) else (0, -1)
        ),
        records=await store.append("ledger", [encode_value(contents.records)]),
        receipts=await store.append("ledger", [receipts]),
        index=await store.append("ledger", [encode_value(index)]),
        versions=await store.append("ledger", [encode_value(contents.versions)]),
        snapshot=snapshot,
        snapshot_metadata=msgspec.structs.replace(
            snapshot, length=len(metadata), checksum=compute_checksum(metadata)
        ),
        policy_state=await store.append("snapshot", [policy_state]) if policy_state else None,
    )


def _encode_receipts(updates: Rows) -> tuple[bytes, _BucketIndex]:
    bucket_count = len(updates) // _RECEIPTS_PER_BUCKET + 1
    buckets = updates["device_index"] % bucket_count
    order = np.argsort(buckets, kind="stable")
    receipts = np.empty(len(updates), RECEIPT_DTYPE)
    for name, _ in RECEIPT_FIELDS:
        receipts[name] = updates[name][order]
    data = receipts.tobytes()
    offsets = np.searchsorted(buckets[order], np.arange(bucket_count + 1)) * receipts.itemsize
    index = [
        (start, stop - start, compute_checksum(memoryview(data)[start:stop]))
        for start, stop in pairwise(offsets.tolist())
    ]
    # The final byte keeps the extent non-empty.
    return data + b"\0", index


class SealReader:
    """Lookups in sealed history, with a bounded cache of indexes."""

    def __init__(self, read_extent: ReadExtentFunction) -> None:
        self._read_extent = read_extent
        self._get_index = alru_cache(_CACHED_INDEX_COUNT)(self._read_index)
        self._get_versions = alru_cache(1)(self._read_versions)

    async def find_receipt(
        self, seals: Sequence[Seal], device_index: int, base_version: int
    ) -> np.void | None:
        for seal in seals:
            if not seal.base_version_range[0] <= base_version <= seal.base_version_range[1]:
                continue
            index = await self._get_index(seal.index)
            offset, length, checksum = index[device_index % len(index)]
            if length == 0:
                continue
            bucket = msgspec.structs.replace(
                seal.receipts,
                offset=seal.receipts.offset + offset,
                length=length,
                checksum=checksum,
            )
            rows = np.frombuffer(await self._read_extent(bucket), RECEIPT_DTYPE)
            is_match = (rows["device_index"] == device_index) & (
                rows["base_version"] == base_version
            )
            if is_match.any():
                receipt: np.void = rows[is_match][0]
                return receipt
        return None

    async def find_version_at_or_before(self, seals: Sequence[Seal], version: int) -> VersionEntry:
        """`version` must be from 0 to that of the last seal."""
        seal_index = bisect_left(seals, version, key=lambda seal: seal.version)
        entries = await self._get_versions(seals[seal_index].versions)
        if entry_count := bisect_right(entries, version, key=lambda entry: entry.version):
            return entries[entry_count - 1]
        return await self.find_version_at_or_before(seals, seals[seal_index - 1].version)

    async def _read_index(self, extent: Extent) -> _BucketIndex:
        return decode_value(await self._read_extent(extent), _BucketIndex)

    async def _read_versions(self, extent: Extent) -> list[VersionEntry]:
        return decode_value(await self._read_extent(extent), list[VersionEntry])
