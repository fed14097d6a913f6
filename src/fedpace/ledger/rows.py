"""A growable NumPy array of fixed-size rows."""

import functools
import mmap
import struct
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

Rows = NDArray[np.void]

_MINIMUM_GROWTH = 1024
_MINIMUM_MAPPING_BYTES = 32 << 20
_FORMAT_CODES = {"uint8": "B", "uint32": "I", "int64": "q", "float32": "f", "float64": "d"}
# The value of a column in rows that were stored without it, where that value is not 0.
_COLUMN_DEFAULTS = {"work_fraction": 1, "parameter_norm": -1, "statistic_norm": -1}


class RowBuffer:
    """`array[:count]` holds the rows. Appending may replace `array`, so keep no view across it."""

    def __init__(self, rows: Rows) -> None:
        self.array, self.count = np.empty(0, rows.dtype), 0
        self._mapping: mmap.mmap | None = None
        # For one row, `struct` is several times faster than NumPy.
        self._format, self._bytes = _get_row_format(rows.dtype), memoryview(b"")
        self.append_rows(rows)

    def get_rows(self) -> Rows:
        return self.array[: self.count]

    def get_row(self, index: int) -> tuple[Any, ...]:
        return self._format.unpack_from(self._bytes, index * self._format.size)

    def set_row(self, index: int, row: tuple[Any, ...]) -> None:
        self._format.pack_into(self._bytes, index * self._format.size, *row)

    def append_row(self, row: tuple[Any, ...]) -> None:
        if self.count == len(self.array):
            self._grow_array(self.count)
        self.set_row(self.count, row)
        self.count += 1

    def append_rows(self, rows: Rows) -> None:
        if (count := self.count + len(rows)) > len(self.array):
            self._grow_array(count)
        # Copying as bytes is several times faster than NumPy's field-by-field copy.
        self.array[self.count : count].view(np.uint8)[:] = rows.view(np.uint8)
        self.count = count

    def _grow_array(self, count: int) -> None:
        self._bytes = memoryview(b"")
        self._allocate_array(count)
        self._bytes = self.array.view(np.uint8).data

    def _allocate_array(self, count: int) -> None:
        # Untouched pages of the spare capacity cost no resident memory.
        dtype, capacity = self.array.dtype, count + max(_MINIMUM_GROWTH, count // 2)
        byte_count = capacity * dtype.itemsize
        if self._mapping is not None:
            del self.array  # A mapping cannot be resized while an array refers to it.
            # The kernel moves the pages, so the rows are never in memory twice.
            with suppress(BufferError, SystemError):  # A view exists, or there is no mremap.
                self._mapping.resize(byte_count)
            self.array = np.frombuffer(self._mapping, dtype)
            if len(self.array) == capacity:
                return
        previous_rows = self.get_rows()
        if byte_count < _MINIMUM_MAPPING_BYTES:
            self.array = np.empty(capacity, dtype)
        else:
            self._mapping = mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE)
            self.array = np.frombuffer(self._mapping, dtype)
        self.array[: self.count].view(np.uint8)[:] = previous_rows.view(np.uint8)


@functools.cache
def _get_row_format(dtype: np.dtype[np.void]) -> struct.Struct:
    columns = [dtype[name] for name in dtype.names or ()]
    codes = [
        f"{item.itemsize}s" if item.kind == "V" else _FORMAT_CODES[item.name] for item in columns
    ]
    return struct.Struct("<" + "".join(codes))


def get_column_default(name: str) -> int:
    return _COLUMN_DEFAULTS.get(name, 0)


def convert_rows(rows: Rows, dtype: np.dtype[np.void]) -> Rows:
    """Return `rows` as `dtype`. Columns are matched by name, and absent ones get their default."""
    if rows.dtype == dtype:
        return rows
    converted = np.empty(len(rows), dtype)
    for name in dtype.names or ():
        is_present = name in (rows.dtype.names or ())
        converted[name] = rows[name] if is_present else get_column_default(name)
    return converted
