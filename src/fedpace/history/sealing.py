"""Writes a seal: the records, receipts, versions and snapshot that replace a part of the log."""

import asyncio
from dataclasses import dataclass

import msgspec

from fedpace.extents.checksum import compute_checksum
from fedpace.extents.retried_appends import ExtentAppender
from fedpace.history.audit import list_attributions
from fedpace.history.reader import EncodedRecords
from fedpace.history.receipt_layout import StoredIndex, encode_receipts
from fedpace.history.seal_spans import encode_spans
from fedpace.history.table_blocks import StoredTables, TableCapture, capture_tables, write_tables
from fedpace.ledger.records import (
    FORMAT_VERSION,
    Extent,
    Member,
    Seal,
    SealEntry,
    SealPage,
    VersionEntry,
    encode_value,
)
from fedpace.ledger.rows import Rows
from fedpace.ledger.seal_pages import build_page, replace_with_page, select_page_entries
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.ledger.state import LedgerState
from fedpace.log.ledger_log import Manifest

# 32 MiB. A node copies, writes and reads one block at a time.
DEVICE_BLOCK_ROW_COUNT = 1 << 19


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

    format_version: int
    previous_sequence: int
    sequence: int
    update_count: int
    current_entry: VersionEntry
    records: EncodedRecords
    receipts: Rows
    versions: list[VersionEntry]
    snapshot: list[bytes]
    tables: TableCapture | None  # None if `snapshot` has every device and label.
    earlier_seals: list[SealEntry]


def capture_seal_contents(
    state: LedgerState, records: EncodedRecords, *, reuses_blocks: bool = False
) -> SealContents:
    """With `reuses_blocks`, the seal may depend on the table extents of the last one."""
    metadata, updates = state.metadata, state.updates
    previous = metadata.seals[-1] if metadata.seals else None
    sealed_version = previous.version if previous else -1
    update_count = state.get_sealed_update_count()
    row_count = max(len(state.devices), state.labels.row_count)
    has_blocks = metadata.format_version >= 2 and row_count > DEVICE_BLOCK_ROW_COUNT
    return SealContents(
        format_version=metadata.format_version,
        previous_sequence=previous.sequence if previous else 0,
        sequence=metadata.sequence,
        update_count=update_count,
        current_entry=state.get_current_entry(),
        records=records,
        receipts=updates.copy_receipts(update_count),
        versions=[entry for entry in metadata.versions.values() if entry.version > sealed_version],
        snapshot=encode_snapshot(state, DEVICE_BLOCK_ROW_COUNT if has_blocks else None),
        tables=(
            capture_tables(state, DEVICE_BLOCK_ROW_COUNT, reuses_blocks=reuses_blocks)
            if has_blocks
            else None
        ),
        earlier_seals=list(metadata.seals),
    )


async def write_seal(
    contents: SealContents, policy_state: bytes | memoryview | None, store: ExtentAppender
) -> Seal:
    """Make the contents durable. The seal counts only once a SealRecord or manifest names it.

    The seal gets its own copy of `policy_state`, since a version's is deleted once superseded.
    """
    receipts, index = await _write_receipts(contents.receipts, store, contents.format_version)
    spans = await encode_spans(contents.records)
    base_versions = contents.receipts["base_version"]
    # Before the snapshot, whose file number tells garbage collection that earlier files are closed.
    tables = await write_tables(contents.tables, store) if contents.tables else StoredTables()
    snapshot, metadata = await store.append("snapshot", contents.snapshot), contents.snapshot[0]
    return Seal(
        previous_sequence=contents.previous_sequence,
        sequence=contents.sequence,
        version=contents.current_entry.version,
        update_count=contents.update_count,
        base_version_range=(
            (int(base_versions.min()), int(base_versions.max())) if len(base_versions) else (0, -1)
        ),
        records=await store.append(
            "ledger", [encode_value(contents.records, contents.format_version)]
        ),
        pages=await _write_pages(list(contents.earlier_seals), store),
        spans=await store.append("ledger", [spans]),
        receipts=receipts,
        index=await store.append("ledger", [encode_value(index, contents.format_version)]),
        versions=await store.append(
            "ledger", [encode_value(contents.versions, contents.format_version)]
        ),
        snapshot=snapshot,
        snapshot_metadata=msgspec.structs.replace(
            snapshot, length=len(metadata), checksum=compute_checksum(metadata)
        ),
        policy_state=await store.append("snapshot", [policy_state]) if policy_state else None,
        device_blocks=tables.device_blocks,
        device_block_ages=tables.device_block_ages,
        device_changes=tables.device_changes,
        label_blocks=tables.label_blocks,
        has_attributions=bool(await asyncio.to_thread(list_attributions, contents.records)),
    )


async def _write_pages(entries: list[SealEntry], store: ExtentAppender) -> tuple[SealPage, ...]:
    pages: list[SealPage] = []
    while selected := select_page_entries(entries):
        pages.append(build_page(selected, await store.append("ledger", [encode_value(selected)])))
        replace_with_page(entries, pages[-1])
    return tuple(pages)


async def _write_receipts(
    receipts: Rows, store: ExtentAppender, format_version: int = FORMAT_VERSION
) -> tuple[Extent, StoredIndex]:
    buffers, index = await asyncio.to_thread(encode_receipts, receipts, format_version)
    return await store.append("ledger", buffers), index
