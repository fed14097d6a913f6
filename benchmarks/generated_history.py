"""Gives a new installation a long sealed history in seconds, where uploads would take an hour."""

import asyncio
import os
from pathlib import Path

import msgspec

from fedpace.deployment.node_files import load_node_config
from fedpace.extents.checksum import compute_checksum
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import EncodedRecords, read_sealed_state
from fedpace.history.sealing import Root, capture_seal_contents, write_seal
from fedpace.ledger.machine import add_seal, apply_record
from fedpace.ledger.records import Record, SegmentRecord, StartRecord, decode_value, encode_value
from fedpace.ledger.state import LedgerState
from fedpace.log.ledger_log import Manifest
from fedpace.server.bootstrap import open_offline_store, write_bootstrap
from fedpace.server.directory import NodeDirectory
from fedpace.transport.buffers import BLOCK_BYTES

_SEGMENT_BYTES = 1024


def generate_history(directory: Path, *, seal_count: int, records_per_seal: int) -> None:
    """Each record names a stored segment of 1 KiB without updates. No node may have started."""
    directories = [NodeDirectory(path) for path in sorted(directory.glob("node*"))]
    member = load_node_config(directories[0]).get_own_member()
    manifest = decode_value(directories[0].bootstrap_path.read_bytes(), Manifest)

    async def write_seals() -> None:
        async with open_offline_store(directories[0], member) as store:
            state = await read_sealed_state(store.read, decode_value(manifest.data, Root).seal)
            for _ in range(seal_count - 1):
                records = await _write_segments(store, state, member.name, records_per_seal)
                add_seal(
                    state, await write_seal(capture_seal_contents(state, records), None, store)
                )
            records = await _write_segments(store, state, member.name, records_per_seal)
            await write_bootstrap(directories, store, state, records)

    asyncio.run(write_seals())


async def _write_segments(
    store: ExtentStore, state: LedgerState, node_name: str, segment_count: int
) -> EncodedRecords:
    """Store the segments with one write, at the offsets that separate writes would give them."""
    segments = [os.urandom(_SEGMENT_BYTES) for _ in range(segment_count)]
    whole = await store.append("payload", [item.ljust(BLOCK_BYTES, b"\0") for item in segments])
    incarnation = state.metadata.sequence + 1
    records: list[Record] = [StartRecord(node_name)]
    for index, segment in enumerate(segments):
        extent = msgspec.structs.replace(
            whole,
            offset=whole.offset + index * BLOCK_BYTES,
            length=len(segment),
            checksum=compute_checksum(segment),
        )
        records.append(SegmentRecord(node_name, incarnation, 0.0, extent, []))
    for sequence, record in enumerate(records, incarnation):
        apply_record(state, sequence, record)
    return list(enumerate(map(encode_value, records), incarnation))
