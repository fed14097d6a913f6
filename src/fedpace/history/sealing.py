"""Writes a seal: the records, receipts, versions and snapshot that replace a part of the log.

Receipts are bucketed by device index. Each bucket has its own checksum, so a lookup reads and
verifies about 64 KiB, from whichever node or archive has it.
"""

import asyncio
from dataclasses import dataclass
from itertools import pairwise

import msgspec
import numpy as np

from fedpace.extents.checksum import compute_checksum
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import EncodedRecords
from fedpace.history.seal_spans import encode_spans
from fedpace.ledger.records import Member, Seal, SealEntry, SealPage, VersionEntry, encode_value
from fedpace.ledger.rows import Rows
from fedpace.ledger.seal_pages import build_page, replace_with_page, select_page_entries
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.ledger.state import LedgerState
from fedpace.ledger.updates import RECEIPT_FIELDS
from fedpace.log.ledger_log import Manifest

RECEIPT_DTYPE = np.dtype(RECEIPT_FIELDS)
_RECEIPTS_PER_BUCKET = 1024

# The offset within the receipts extent, the length and the checksum of each bucket.
BucketIndex = list[tuple[int, int, int]]


class Root(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The manifest's data: what a node without any state needs to fetch the snapshot."""

    seal: Seal
    members: dict[str, Member]
    archive_url: str


def build_manifest(state: LedgerState) -> Manifest:
    metadata = state.metadata
    root = Root(metadata.get_last_seal(), metadata.members, metadata.settings.retention.archive_url)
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
    earlier_seals: list[SealEntry]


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
        earlier_seals=list(metadata.seals),
    )


async def write_seal(
    contents: SealContents, policy_state: bytes | memoryview | None, store: ExtentStore
) -> Seal:
    """Make the contents durable. The seal counts only once a SealRecord or manifest names it.

    The seal gets its own copy of `policy_state`, since a version's is deleted once superseded.
    """
    receipts, index = await asyncio.to_thread(_encode_receipts, contents.updates)
    spans = await encode_spans(contents.records)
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
        pages=await _write_pages(list(contents.earlier_seals), store),
        spans=await store.append("ledger", [spans]),
        receipts=await store.append("ledger", [receipts]),
        index=await store.append("ledger", [encode_value(index)]),
        versions=await store.append("ledger", [encode_value(contents.versions)]),
        snapshot=snapshot,
        snapshot_metadata=msgspec.structs.replace(
            snapshot, length=len(metadata), checksum=compute_checksum(metadata)
        ),
        policy_state=await store.append("snapshot", [policy_state]) if policy_state else None,
    )


async def _write_pages(entries: list[SealEntry], store: ExtentStore) -> tuple[SealPage, ...]:
    pages: list[SealPage] = []
    while selected := select_page_entries(entries):
        pages.append(build_page(selected, await store.append("ledger", [encode_value(selected)])))
        replace_with_page(entries, pages[-1])
    return tuple(pages)


def _encode_receipts(updates: Rows) -> tuple[bytes, BucketIndex]:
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
