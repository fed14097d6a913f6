"""Per-device state as NumPy rows over a dense index: 72 bytes per device with its search index."""

import array
import functools
import hashlib
import struct
import weakref
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from fedpace.ledger.data_usage import DataUsage, EarlierUsage, Month
from fedpace.ledger.key_index import DeviceKey, IntegerColumn, KeyIndex
from fedpace.ledger.rows import RowBuffer, Rows
from fedpace.policy.budget import DeviceHistory

DEVICE_DTYPE = np.dtype(
    [
        ("key_high", "<i8"),
        ("key_low", "<i8"),
        ("last_update", "<i8"),
        ("base_version", "<i8"),
        ("base_time_seconds", "<f8"),
        ("arrival_time_seconds", "<f8"),
        ("uploaded_kibibytes", "<u4"),
        ("downloaded_kibibytes", "<u4"),
        ("earlier_kibibytes", "<u4"),
        ("earlier_arrival_seconds", "<u4"),
    ]
)

_KEY_FORMAT = struct.Struct("<qq")
_create_tuple = tuple.__new__  # A named tuple's own constructor is a Python function.


class Device(NamedTuple):
    device_index: int
    last_update: int
    history: DeviceHistory
    usage: DataUsage = DataUsage()
    earlier_usage: Sequence[int] = EarlierUsage()

    def get_usage(self, month: Month) -> DataUsage:
        """Return what the cap counts. Only the sum of both directions is exact."""
        if not self.history.arrival_time_seconds >= month.first_arrival_seconds:
            return DataUsage()
        earlier_kibibytes, earlier_seconds = self.earlier_usage
        if earlier_seconds < month.first_arrival_seconds:
            return self.usage
        return DataUsage(self.usage[0], self.usage[1] + earlier_kibibytes)


@functools.lru_cache(maxsize=4096)  # An upload needs its key three times.
def compute_device_key(device_id: str) -> DeviceKey:
    """Return 128 bits of the identifier's BLAKE2b hash, which stand for it in the state."""
    return _KEY_FORMAT.unpack(_hash_device_id(device_id))


def compute_device_keys(device_ids: Sequence[str]) -> IntegerColumn:
    """Return one row of two values for each `compute_device_key`."""
    return np.frombuffer(b"".join(map(_hash_device_id, device_ids)), "<i8").reshape(-1, 2)


def _hash_device_id(device_id: str) -> bytes:
    return hashlib.blake2b(device_id.encode(), digest_size=16).digest()


class DeviceCapture:
    """The table as of one moment, without a copy: it saves only the rows that change afterwards."""

    def __init__(self, rows: RowBuffer) -> None:
        self._rows, self.count = rows, rows.count
        self._saved_rows = RowBuffer(np.empty(0, DEVICE_DTYPE))
        self._saved_indexes = array.array("q")

    def save_rows(self, indexes: IntegerColumn) -> None:
        self._saved_rows.append_rows(self._rows.array.take(indexes))
        self._saved_indexes.frombytes(indexes.tobytes())

    def copy_rows(self, start: int, stop: int) -> Rows:
        stop = min(stop, self.count)
        rows = self._rows.array[start:stop].view(np.uint8).copy().view(DEVICE_DTYPE)
        indexes = np.frombuffer(self._saved_indexes, np.int64)
        positions = np.flatnonzero((start <= indexes) & (indexes < stop))
        changed_indexes, first_positions = np.unique(indexes[positions], return_index=True)
        rows[changed_indexes - start] = self._saved_rows.array[positions[first_positions]]
        return rows


class DeviceTable:
    def __init__(self, rows: Rows | RowBuffer) -> None:
        """An array is copied, and a RowBuffer is taken over."""
        self._rows = rows if isinstance(rows, RowBuffer) else RowBuffer(rows)
        self._index = KeyIndex(self._rows)
        self.find_row = self._index.find_row
        self._captures: list[weakref.ref[DeviceCapture]] = []

    def __len__(self) -> int:
        return self._rows.count

    def get_rows(self) -> Rows:
        """Return a view. While one exists, the table can grow only by copying all its rows."""
        return self._rows.get_rows()

    def capture_rows(self) -> DeviceCapture:
        capture = DeviceCapture(self._rows)
        self._captures.append(weakref.ref(capture))
        return capture

    def find_device(self, key: DeviceKey) -> Device | None:
        index, row = self.find_row(key)
        if row is None:
            return None
        history, usage = _create_tuple(DeviceHistory, row[3:6]), _create_tuple(DataUsage, row[6:8])
        return _create_tuple(Device, (index, row[2], history, usage, row[8:]))

    def find_indexes(self, keys: IntegerColumn) -> IntegerColumn:
        """Return the index of each of `compute_device_keys`, or -1."""
        return self._index.find_indexes(keys[:, 0], keys[:, 1])

    def copy_rows(self, indexes: IntegerColumn, default_row: Rows) -> Rows:
        """Return the rows at `indexes`, with `default_row` for -1."""
        if not len(self):
            return default_row.repeat(len(indexes))
        rows = self._rows.get_rows().take(indexes)
        np.putmask(rows, indexes < 0, default_row)
        return rows

    def store_row(self, index: int, row: tuple[Any, ...]) -> None:
        """`index` is from `find_row`."""
        if index < self._rows.count:
            if self._captures:
                self._save_rows(np.array([index], np.int64))
            self._rows.set_row(index, row)
        else:
            self._rows.append_row(row)
            self._index.add_keys([row[:2]])

    def store_rows(self, indexes: IntegerColumn, rows: Rows) -> IntegerColumn:
        """Overwrite distinct devices, and add those whose index is -1. Return all their indexes."""
        is_new = indexes < 0
        known_indexes, new_rows = indexes[~is_new], rows.compress(is_new)
        self._save_rows(known_indexes)
        self._rows.array.put(known_indexes, rows.compress(~is_new))
        if not len(new_rows):
            return indexes
        indexes = np.where(is_new, len(self) - 1 + np.cumsum(is_new), indexes)
        self._rows.append_rows(new_rows)
        highs, lows = new_rows["key_high"].tolist(), new_rows["key_low"].tolist()
        self._index.add_keys(list(zip(highs, lows, strict=True)))
        return indexes

    def _save_rows(self, indexes: IntegerColumn) -> None:
        for reference in list(self._captures):
            if (capture := reference()) is None:
                self._captures.remove(reference)
            else:
                capture.save_rows(indexes)
