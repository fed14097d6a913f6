"""The stored form of the state: a length, the metadata, the unsealed updates, labels and devices.

Format 2 has only the pending updates, followed by their numbers. Format 1 has every update from
the first pending one on. A large fleet's devices and labels continue in further blocks.
A set of device changes has the rows, followed by their indexes.
"""

import struct
import sys

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.devices import DEVICE_DTYPE, DeviceTable
from fedpace.ledger.records import decode_value, encode_value
from fedpace.ledger.rows import RowBuffer, Rows, convert_rows
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.updates import UPDATE_DTYPE, UpdateTable
from fedpace.released.formats import format_1, format_2, format_3
from fedpace.rollout.label_table import LabelTable

_LENGTH_FORMAT = struct.Struct("<Q")
_COMPARED_ROW_COUNT = 1 << 16
_INDEX_DTYPE = np.dtype("<u4")
_RELEASED_UPDATE_DTYPES = {2: format_2.UPDATE_DTYPE, 3: format_3.UPDATE_DTYPE}
_RELEASED_DEVICE_DTYPES = {
    1: format_1.DEVICE_DTYPE,
    2: format_2.DEVICE_DTYPE,
    3: format_2.DEVICE_DTYPE,
}


class SnapshotHeader(msgspec.Struct, forbid_unknown_fields=True):
    metadata: Metadata
    first_update: int  # `UpdateTable.first_number`.
    update_count: int
    label_bytes: int = 0  # From format 4 on.


class SnapshotDecoder:
    """Takes the snapshot, and then each further block of device rows or labels."""

    def __init__(self, data: bytes | memoryview) -> None:
        header, offset = _decode_header(data)
        self._metadata, count = header.metadata, header.update_count
        update_dtype, number_count = UPDATE_DTYPE, count
        if header.metadata.format_version == 1:
            update_dtype, number_count = format_1.UPDATE_DTYPE, 0
        else:
            update_dtype = _RELEASED_UPDATE_DTYPES.get(header.metadata.format_version, UPDATE_DTYPE)
        rows = np.frombuffer(data, update_dtype, count, offset)
        numbers = np.frombuffer(data, "<i8", number_count, offset + rows.nbytes)
        self._updates = UpdateTable(convert_rows(rows, UPDATE_DTYPE), header.first_update, numbers)
        remainder = memoryview(data)[offset + rows.nbytes + numbers.nbytes :]
        self._labels = LabelTable()
        self.add_label_block(remainder[: header.label_bytes])
        self._devices = RowBuffer(np.empty(0, DEVICE_DTYPE))
        self.add_device_block(remainder[header.label_bytes :])

    def add_device_block(self, data: bytes | memoryview) -> None:
        dtype = _RELEASED_DEVICE_DTYPES.get(self._metadata.format_version, DEVICE_DTYPE)
        self._devices.append_rows(convert_rows(np.frombuffer(data, dtype), DEVICE_DTYPE))

    def apply_device_changes(self, data: bytes | memoryview) -> None:
        """Call it after the last `add_device_block`, for the oldest changes first."""
        count = len(data) // (DEVICE_DTYPE.itemsize + _INDEX_DTYPE.itemsize)
        rows = np.frombuffer(data, DEVICE_DTYPE, count)
        self._devices.get_rows().put(np.frombuffer(data, _INDEX_DTYPE, count, rows.nbytes), rows)

    def add_label_block(self, data: bytes | memoryview) -> None:
        self._labels.add_block(data)

    def build_state(self) -> LedgerState:
        return LedgerState(self._metadata, DeviceTable(self._devices), self._updates, self._labels)


def convert_devices_to_format(rows: Rows, format_version: int) -> Rows:
    dtype = _RELEASED_DEVICE_DTYPES.get(format_version, DEVICE_DTYPE)
    return format_1.remove_added_columns(rows, dtype)


def encode_device_changes(indexes: NDArray[np.uint32], rows: Rows) -> list[memoryview]:
    return [rows.view(np.uint8).data, indexes.astype(_INDEX_DTYPE).view(np.uint8).data]


def encode_snapshot(state: LedgerState, device_count: int | None = None) -> list[bytes]:
    """Return consecutive parts of a snapshot; with `device_count`, that many and no labels."""
    updates, format_version = state.updates, state.metadata.format_version
    devices = convert_devices_to_format(state.devices.get_rows()[:device_count], format_version)
    if format_version == 1:
        rows = updates.get_range(updates.first_pending_number, updates.next_number)
        rows, numbers = format_1.remove_added_columns(rows, format_1.UPDATE_DTYPE), b""
    else:
        pending_numbers = updates.get_pending_numbers()
        rows, numbers = updates.copy_rows(pending_numbers), pending_numbers.astype("<i8").tobytes()
        if format_version in _RELEASED_UPDATE_DTYPES:
            rows = format_1.remove_added_columns(rows, _RELEASED_UPDATE_DTYPES[format_version])
    labels = next(state.labels.iterate_blocks(sys.maxsize), []) if device_count is None else []
    counts = state.get_sealed_update_count(), len(rows), sum(map(len, labels))
    header = encode_value(SnapshotHeader(state.metadata, *counts), format_version)
    header = _LENGTH_FORMAT.pack(len(header)) + header
    return [header, rows.tobytes(), b"".join([numbers, *labels]), devices.tobytes()]


def decode_snapshot_metadata(data: bytes | memoryview) -> Metadata:
    """The first part from `encode_snapshot` is enough."""
    return _decode_header(data)[0].metadata


def decode_snapshot(data: bytes | memoryview) -> LedgerState:
    return SnapshotDecoder(data).build_state()


def are_states_equal(first: LedgerState, second: LedgerState) -> bool:
    """Compare what the two snapshots would hold, bit for bit, without copying the device tables."""
    return (
        encode_snapshot(first, 0) == encode_snapshot(second, 0)
        and first.labels == second.labels
        and len(first.devices) == len(second.devices)
        and all(
            _get_device_bytes(first, start) == _get_device_bytes(second, start)
            for start in range(0, len(first.devices), _COMPARED_ROW_COUNT)
        )
    )


def _get_device_bytes(state: LedgerState, start: int) -> bytes:
    return state.devices.get_rows()[start : start + _COMPARED_ROW_COUNT].tobytes()


def _decode_header(data: bytes | memoryview) -> tuple[SnapshotHeader, int]:
    """Return the header and the offset at which it ends."""
    offset = _LENGTH_FORMAT.size + _LENGTH_FORMAT.unpack_from(data)[0]
    return decode_value(memoryview(data)[_LENGTH_FORMAT.size : offset], SnapshotHeader), offset
