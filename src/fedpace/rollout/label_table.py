"""Each labelled device's index into the catalog of label sets, in 12 bytes per device.

The table is apart from the device table, since a device has labels before its first update. Eight
bits of a device's key select a shard, which holds another 64. Two of forty million devices
therefore share a row with a probability of 2e-7.

A shard is an immutable byte string: its sorted keys, then each other column. A seal can thus write
the table without a copy while later records replace shards.
"""

import struct
from bisect import bisect_left
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.key_index import DeviceKey, IntegerColumn

SHARD_COUNT = 256
# `release_tag` keeps a device in the canary channel after a change of its labels.
LABEL_DTYPE = np.dtype([("key", "<i8"), ("set_index", "<u2"), ("release_tag", "<u2")])
_COLUMN_NAMES = ("key", "set_index", "release_tag")
_HEADER_FORMAT = struct.Struct("<II")  # In a block: a shard's index and its length in bytes.

Block = list[bytes]
Columns = dict[str, NDArray[np.integer]]


class LabelTable:
    def __init__(self) -> None:
        self._shards = [b""] * SHARD_COUNT
        self._columns = [_split_columns(b"")] * SHARD_COUNT
        self.row_count = 0

    def __eq__(self, other: object) -> bool:
        return isinstance(other, LabelTable) and self._shards == other._shards

    def find_row(self, key: DeviceKey) -> tuple[int, int]:
        """Return `set_index` and `release_tag`. Both are 0 for a device without a row."""
        keys, set_indexes, release_tags = self._columns[key[1] % SHARD_COUNT]
        position = bisect_left(keys, key[0])
        if position < len(keys) and keys[position] == key[0]:
            return set_indexes[position], release_tags[position]
        return 0, 0

    def has_rows(self, high_keys: IntegerColumn, low_keys: IntegerColumn) -> NDArray[np.bool_]:
        """Return which of the devices with these halves of their keys have a row."""
        has_row = np.zeros(len(high_keys), np.bool_)
        if not self.row_count:
            return has_row
        shard_indexes = (low_keys % SHARD_COUNT).astype(np.uint8)
        order = np.argsort(shard_indexes, kind="stable")
        stops = np.cumsum(np.bincount(shard_indexes, minlength=SHARD_COUNT))
        for indexes, columns in zip(np.split(order, stops[:-1]), self._columns, strict=True):
            if len(keys := np.frombuffer(columns[0], LABEL_DTYPE["key"])):
                queries = high_keys[indexes]
                has_row[indexes] = keys.take(keys.searchsorted(queries), mode="clip") == queries
        return has_row

    def get_columns(self, shard_index: int) -> Columns:
        """Return read-only views of one shard's columns."""
        columns = zip(_COLUMN_NAMES, self._columns[shard_index], strict=True)
        return {name: np.frombuffer(column, LABEL_DTYPE[name]) for name, column in columns}

    def replace_shard(self, shard_index: int, shard: bytes) -> None:
        self.row_count += (len(shard) - len(self._shards[shard_index])) // LABEL_DTYPE.itemsize
        self._shards[shard_index], self._columns[shard_index] = shard, _split_columns(shard)

    def iterate_blocks(self, block_bytes: int) -> Iterator[Block]:
        """Yield the stored form, in blocks that end with the shard that reaches `block_bytes`."""
        block: Block = []
        for index, shard in enumerate(self._shards):
            if shard:
                block += [_HEADER_FORMAT.pack(index, len(shard)), shard]
            if block and (index == SHARD_COUNT - 1 or sum(map(len, block)) >= block_bytes):
                yield block
                block = []

    def add_block(self, data: bytes | memoryview) -> None:
        offset = 0
        while offset < len(data):
            index, length = _HEADER_FORMAT.unpack_from(data, offset)
            offset += _HEADER_FORMAT.size + length
            self.replace_shard(index, bytes(data[offset - length : offset]))


def encode_shard(columns: Columns) -> bytes:
    return b"".join(columns[name].data for name in _COLUMN_NAMES)


def _split_columns(shard: bytes) -> tuple[memoryview, memoryview, memoryview]:
    """For one key, `bisect` on a memoryview is several times faster than NumPy."""
    count, view = len(shard) // LABEL_DTYPE.itemsize, memoryview(shard)
    return (
        view[: 8 * count].cast("q"),
        view[8 * count : 10 * count].cast("H"),
        view[10 * count :].cast("H"),
    )
