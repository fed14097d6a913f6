"""Writes the device and label tables of a large fleet, reusing blocks of the previous seal.

From format 4 on, a seal stores the device rows that changed since the previous seal, and rewrites
only the oldest blocks. It lists every block and every set of changes that its state needs, so
retention never follows a reference to another seal. Only consecutive seals share an extent.

Each set of changes has every row that changed in its interval. Applying a suffix of the sets in
order is therefore correct also for a block that was written after some of them.
"""

import asyncio
import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.extents.checksum import create_hasher
from fedpace.extents.retried_appends import ExtentAppender
from fedpace.ledger.devices import DEVICE_DTYPE, DeviceCapture
from fedpace.ledger.records import Extent, Seal
from fedpace.ledger.rows import Rows
from fedpace.ledger.snapshot import convert_devices_to_format, encode_device_changes
from fedpace.ledger.state import LedgerState
from fedpace.rollout.label_table import Block

# Rows rewritten per changed row. The changes that a start reads are about the table's size over it.
_REWRITE_FACTOR = 2
# Every block is rewritten within this many seals with changes. It bounds a seal's list of extents,
# and the number of snapshots that one lost block makes unreadable.
MAX_BLOCK_AGE = 32


class StoredTables(NamedTuple):
    """The fields of the same names in `Seal`."""

    device_blocks: tuple[Extent, ...] = ()
    device_block_ages: tuple[int, ...] = ()
    device_changes: tuple[Extent, ...] = ()
    label_blocks: tuple[Extent, ...] = ()


class _Delta(NamedTuple):
    """The device rows that changed after the seal `previous`. An index may repeat."""

    previous: Seal
    indexes: NDArray[np.uint32]
    rows: Rows


@dataclass(frozen=True)
class TableCapture:
    """The tables as of one sequence number. The snapshot has the first `block_row_count` rows."""

    format_version: int
    block_row_count: int
    seal_count: int
    devices: DeviceCapture
    label_blocks: list[Block]
    delta: _Delta | None  # None if no block may be reused.


def capture_tables(
    state: LedgerState, block_row_count: int, *, reuses_blocks: bool
) -> TableCapture:
    return TableCapture(
        format_version=state.format_version,
        block_row_count=block_row_count,
        seal_count=sum(entry.seal_count for entry in state.seals),
        devices=state.devices.capture_rows(),
        label_blocks=list(state.labels.iterate_blocks(block_row_count * DEVICE_DTYPE.itemsize)),
        delta=_capture_delta(state) if reuses_blocks and state.format_version >= 4 else None,
    )


def _capture_delta(state: LedgerState) -> _Delta | None:
    """A device's row changes only when an update of that device is added to `state.updates`."""
    previous, updates = state.get_last_seal(), state.updates
    if updates.first_number > previous.update_count:
        return None
    indexes = updates.get_range(previous.update_count, updates.next_number)["device_index"].copy()
    return _Delta(previous, indexes, state.devices.get_rows().take(indexes))


async def write_tables(tables: TableCapture, store: ExtentAppender) -> StoredTables:
    changes, changed_row_count = None, 0
    if (delta := tables.delta) is not None and len(delta.indexes):
        changes, changed_row_count = await asyncio.to_thread(_encode_delta, delta)
    blocks, ages, row_count = [], [], tables.block_row_count
    reused_blocks = _select_reused_blocks(tables, changed_row_count)
    for index, start in enumerate(range(row_count, tables.devices.count, row_count)):
        if index in reused_blocks:
            extent, age = reused_blocks[index]
        else:
            rows = tables.devices.copy_rows(start, start + row_count)
            rows = convert_devices_to_format(rows, tables.format_version)
            extent, age = await store.append("snapshot", [rows.view(np.uint8).data]), 0
        blocks.append(extent)
        ages.append(age)
    label_blocks = await _write_label_blocks(tables, store)
    if delta is None or not any(ages):
        return StoredTables(tuple(blocks), label_blocks=label_blocks)
    device_changes = delta.previous.device_changes
    if changes is not None:
        device_changes += (await store.append("snapshot", changes),)
    return StoredTables(tuple(blocks), tuple(ages), device_changes[-max(ages) :], label_blocks)


def _encode_delta(delta: _Delta) -> tuple[list[memoryview], int]:
    """Return the stored form and its number of rows."""
    indexes, positions = np.unique(delta.indexes, return_index=True)
    return encode_device_changes(indexes, delta.rows.take(positions)), len(indexes)


def _select_reused_blocks(
    tables: TableCapture, changed_row_count: int
) -> dict[int, tuple[Extent, int]]:
    """Return by block index the previous seal's extent, and its age in the new seal."""
    if tables.delta is None:
        return {}
    blocks, row_count = tables.delta.previous.device_blocks, tables.block_row_count
    ages = tables.delta.previous.device_block_ages or (0,) * len(blocks)
    rewritten_count, age_increment = 0, 0
    if changed_row_count:
        block_count = max(
            _REWRITE_FACTOR * changed_row_count / row_count, len(blocks) / MAX_BLOCK_AGE
        )
        rewritten_count, age_increment = math.ceil(block_count), 1

    def has_current_length(index: int) -> bool:
        """False if the block has grown, or has the shorter rows of an earlier format."""
        current_count = min(row_count, tables.devices.count - (index + 1) * row_count)
        return blocks[index].length == current_count * DEVICE_DTYPE.itemsize

    oldest_first = sorted(range(len(blocks)), key=lambda index: -ages[index])
    return {
        index: (blocks[index], ages[index] + age_increment)
        for index in filter(has_current_length, oldest_first[rewritten_count:])
    }


async def _write_label_blocks(tables: TableCapture, store: ExtentAppender) -> tuple[Extent, ...]:
    previous_blocks = tables.delta.previous.label_blocks if tables.delta else ()
    reusable_extents = {(item.length, item.checksum): item for item in previous_blocks}
    extents = []
    for index, block in enumerate(tables.label_blocks):
        extent = None
        if reusable_extents and (tables.seal_count + index) % MAX_BLOCK_AGE:
            extent = reusable_extents.get(await asyncio.to_thread(_compute_block_key, block))
        extents.append(extent or await store.append("snapshot", block))
    return tuple(extents)


def _compute_block_key(block: Block) -> tuple[int, int]:
    """Return the length and the checksum that an extent of `block` has."""
    hasher = create_hasher()
    for part in block:
        hasher.update(part)
    return sum(map(len, block)), hasher.intdigest()
