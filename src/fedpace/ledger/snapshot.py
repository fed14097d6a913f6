"""The stored form of the state: a length, the metadata, the unresolved updates, the devices."""

import struct

import msgspec
import numpy as np

from fedpace.ledger import format_1
from fedpace.ledger.devices import DEVICE_DTYPE, DeviceTable
from fedpace.ledger.records import decode_value, encode_value
from fedpace.ledger.rows import convert_rows
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.updates import UPDATE_DTYPE, UpdateTable

_LENGTH_FORMAT = struct.Struct("<Q")


class SnapshotHeader(msgspec.Struct, forbid_unknown_fields=True):
    metadata: Metadata
    first_update: int
    update_count: int


def encode_snapshot(state: LedgerState) -> list[bytes]:
    """Return consecutive parts of a snapshot. It omits the updates before the first pending one."""
    updates = state.updates
    rows = updates.get_range(updates.first_pending_number, updates.next_number)
    devices, format_version = state.devices.get_rows(), state.metadata.format_version
    header = encode_value(
        SnapshotHeader(state.metadata, updates.first_pending_number, len(rows)), format_version
    )
    if format_version == 1:
        rows = format_1.remove_added_columns(rows, format_1.UPDATE_DTYPE)
        devices = format_1.remove_added_columns(devices, format_1.DEVICE_DTYPE)
    return [_LENGTH_FORMAT.pack(len(header)) + header, rows.tobytes(), devices.tobytes()]


def decode_snapshot_metadata(data: bytes | memoryview) -> Metadata:
    """The first part from `encode_snapshot` is enough."""
    return _decode_header(data)[0].metadata


def decode_snapshot(data: bytes | memoryview) -> LedgerState:
    header, offset = _decode_header(data)
    update_dtype, device_dtype = UPDATE_DTYPE, DEVICE_DTYPE
    if header.metadata.format_version == 1:
        update_dtype, device_dtype = format_1.UPDATE_DTYPE, format_1.DEVICE_DTYPE
    updates = np.frombuffer(data, update_dtype, header.update_count, offset)
    devices = np.frombuffer(memoryview(data)[offset + updates.nbytes :], device_dtype)
    return LedgerState(
        header.metadata,
        DeviceTable(convert_rows(devices, DEVICE_DTYPE)),
        UpdateTable(convert_rows(updates, UPDATE_DTYPE), header.first_update),
    )


def _decode_header(data: bytes | memoryview) -> tuple[SnapshotHeader, int]:
    """Return the header and the offset at which it ends."""
    offset = _LENGTH_FORMAT.size + _LENGTH_FORMAT.unpack_from(data)[0]
    return decode_value(memoryview(data)[_LENGTH_FORMAT.size : offset], SnapshotHeader), offset
