"""Per-device state as NumPy rows over a dense index: 68 bytes per device with its search index."""

import functools
import hashlib
import struct
from bisect import bisect_left
from typing import NamedTuple

import numpy as np

from fedpace.ledger.data_usage import DataUsage, Month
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
    ]
)

DeviceKey = tuple[int, int]

_KEY_FORMAT = struct.Struct("<qq")
_MINIMUM_MERGE_COUNT = 200_000


class Device(NamedTuple):
    device_index: int
    last_update: int
    history: DeviceHistory
    usage: DataUsage = DataUsage()

    def get_usage(self, month: Month) -> DataUsage:
        return (
            self.usage if self.history.arrival_time_seconds >= month.start_seconds else DataUsage()
        )


@functools.lru_cache(maxsize=4096)  # An upload needs its key three times.
def compute_device_key(device_id: str) -> DeviceKey:
    """Return 128 bits of the identifier's BLAKE2b hash, which stand for it in the state."""
    return _KEY_FORMAT.unpack(hashlib.blake2b(device_id.encode(), digest_size=16).digest())


class DeviceTable:
    """New keys wait in a dictionary until there are enough to merge into a sorted array."""

    def __init__(self, rows: Rows) -> None:
        self._rows = RowBuffer(rows)
        self._recent_indexes: dict[DeviceKey, int] = {}
        self._sorted_indexes = np.argsort(rows["key_high"]).astype(np.uint32)
        self._sorted_keys = rows["key_high"][self._sorted_indexes].astype(np.int64, copy=False)

    def __len__(self) -> int:
        return self._rows.count

    def get_rows(self) -> Rows:
        return self._rows.get_rows()

    def find_device(self, key: DeviceKey) -> Device | None:
        index = self._recent_indexes.get(key)
        if index is None and (index := self._search_sorted_keys(key)) is None:
            return None
        row = self._rows.array.item(index)
        return Device(index, row[2], DeviceHistory(*row[3:6]), DataUsage(*row[6:]))

    def store_device(self, key: DeviceKey, device: Device) -> None:
        """Overwrite a device, or add one whose `device_index` is the table's length."""
        row = (*key, device.last_update, *device.history, *device.usage)
        if device.device_index < self._rows.count:
            self._rows.array[device.device_index] = row
            return
        self._rows.append_row(row)
        self._recent_indexes[key] = device.device_index
        if len(self._recent_indexes) >= _MINIMUM_MERGE_COUNT:
            self._merge_recent_keys()

    def _search_sorted_keys(self, key: DeviceKey) -> int | None:
        keys = self._sorted_keys.data
        position = bisect_left(keys, key[0])
        while position < len(keys) and keys[position] == key[0]:
            index: int = self._sorted_indexes.item(position)
            if self._rows.array.item(index)[1] == key[1]:
                return index
            position += 1
        return None

    def _merge_recent_keys(self) -> None:
        first_index = len(self._sorted_keys)
        keys = self.get_rows()["key_high"][first_index:]
        order = np.argsort(keys)
        positions = np.searchsorted(self._sorted_keys, keys[order])
        self._sorted_keys = np.insert(self._sorted_keys, positions, keys[order])
        self._sorted_indexes = np.insert(self._sorted_indexes, positions, order + first_index)
        self._recent_indexes.clear()
