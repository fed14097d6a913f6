"""The stored form of the state: a length, the metadata, the unresolved updates, the devices."""

import struct

import msgspec
import numpy as np

from fedpace.ledger.devices import DEVICE_DTYPE, DeviceTable
from fedpace.ledger.records import decode_value, encode_value
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.updates import UPDATE_DTYPE, UpdateTable

_LENGTH_FORMAT = struct.Struct("<Q")


class _Header(msgspec.Struct):
    metadata: Metadata
    first_update: int
    update_count: int


def encode_snapshot(state: LedgerState) -> list[bytes]:
    """Return consecutive parts of a snapshot. It omits the updates before the first pending one."""
    updates = state.updates
    rows = updates.get_range(updates.first_pending_number, updates.next_number)
    header = encode_value(_Header(state.metadata, updates.first_pending_number, len(rows)))
    return [
        _LENGTH_FORMAT.pack(len(header)) + header,
        rows.tobytes(),
        state.devices.get_rows().tobytes(),
    ]


def decode_snapshot_metadata(data: bytes | memoryview) -> Metadata:
    """The first part from `encode_snapshot` is enough."""
    return _decode_header(data)[0].metadata


def decode_snapshot(data: bytes | memoryview) -> LedgerState:
    header, offset = _decode_header(data)
    updates = np.frombuffer(data, UPDATE_DTYPE, header.update_count, offset)
    devices = np.frombuffer(memoryview(data)[offset + updates.nbytes :], DEVICE_DTYPE)
    return LedgerState(
        header.metadata, DeviceTable(devices), UpdateTable(updates, header.first_update)
    )


def _decode_header(data: bytes | memoryview) -> tuple[_Header, int]:
    """Return the header and the offset at which it ends."""
    offset = _LENGTH_FORMAT.size + _LENGTH_FORMAT.unpack_from(data)[0]
    return decode_value(memoryview(data)[_LENGTH_FORMAT.size : offset], _Header), offset
