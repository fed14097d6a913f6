"""Finds a device's row from its key, in 8 bytes per device.

A sorted entry holds the top 32 bits of a key above the row's index. New keys wait in a dictionary
until there are enough to merge.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.rows import RowBuffer

DeviceKey = tuple[int, int]
IntegerColumn = NDArray[np.int64]

_ENTRY_DTYPE = np.dtype([("entry", "<i8")])
_INDEX_MASK = 2**32 - 1
_PREFIX_MASK = ~_INDEX_MASK
_MINIMUM_MERGE_COUNT = 200_000
# Bounds the temporary arrays of a merge.
_BLOCK_ROW_COUNT = 1 << 20


class KeyIndex:
    """Indexes the columns `key_high` and `key_low` of `rows`, to which its owner only appends."""

    def __init__(self, rows: RowBuffer) -> None:
        self._rows, self._entries = rows, RowBuffer(np.empty(0, _ENTRY_DTYPE))
        self._recent_indexes: dict[DeviceKey, int] = {}
        self._merge_new_rows()

    def find_row(self, key: DeviceKey) -> tuple[int, tuple[Any, ...] | None]:
        """Return the index and the row with `key`, or the number of rows and None."""
        rows = self._rows
        if (index := self._recent_indexes.get(key)) is not None:
            return index, rows.get_row(index)
        entries, prefix = self._sorted_entries, key[0] & _PREFIX_MASK
        position = int(entries.searchsorted(prefix))
        while (
            position < len(entries) and (entry := entries.item(position)) & _PREFIX_MASK == prefix
        ):
            if (row := rows.get_row(entry & _INDEX_MASK))[:2] == key:
                return entry & _INDEX_MASK, row
            position += 1
        return rows.count, None

    def find_indexes(self, highs: IntegerColumn, lows: IntegerColumn) -> IntegerColumn:
        """Return the index of each key, or -1."""
        entries, indexes = self._sorted_entries, np.full(len(highs), -1, np.int64)
        row_highs, row_lows = self._rows.array["key_high"], self._rows.array["key_low"]
        remaining, prefixes = np.arange(len(highs)), highs & _PREFIX_MASK
        positions = np.searchsorted(entries, prefixes)
        while len(remaining) and len(entries):
            found = entries.take(positions, mode="clip")
            has_prefix = (found & _PREFIX_MASK == prefixes[remaining]) & (positions < len(entries))
            remaining, candidates = remaining[has_prefix], found[has_prefix] & _INDEX_MASK
            is_match = (row_highs[candidates] == highs[remaining]) & (
                row_lows[candidates] == lows[remaining]
            )
            indexes[remaining[is_match]] = candidates[is_match]
            remaining, positions = remaining[~is_match], positions[has_prefix][~is_match] + 1
        if self._recent_indexes and len(absent := np.flatnonzero(indexes < 0)):
            keys = zip(highs[absent].tolist(), lows[absent].tolist(), strict=True)
            indexes[absent] = [self._recent_indexes.get(key, -1) for key in keys]
        return indexes

    def add_keys(self, keys: list[DeviceKey]) -> None:
        """`keys` are those of the rows that were just appended."""
        for index, key in enumerate(keys, self._rows.count - len(keys)):
            self._recent_indexes[key] = index
        if len(self._recent_indexes) >= _MINIMUM_MERGE_COUNT:
            self._merge_new_rows()

    def _merge_new_rows(self) -> None:
        self._sorted_entries = np.empty(0, np.int64)  # A view would prevent growth in place.
        sorted_count = self._entries.count
        for start in range(sorted_count, self._rows.count, _BLOCK_ROW_COUNT):
            highs = self._rows.get_rows()["key_high"][start : start + _BLOCK_ROW_COUNT]
            block = highs & _PREFIX_MASK | np.arange(start, start + len(highs))
            self._entries.append_rows(block.view(_ENTRY_DTYPE))
        entries = self._entries.get_rows().view(np.int64)
        entries[sorted_count:].sort()
        if sorted_count:
            entries.sort(kind="stable")  # Timsort merges the two runs, and copies only the shorter.
        self._sorted_entries = entries
        self._recent_indexes.clear()
