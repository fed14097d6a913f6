"""The layout of a seal's `receipts` extent, and of the `index` that locates its parts.

The receipts are in buckets by device index. From format 5 on, filters follow them. Each filter
covers consecutive identities in the order of (base version, device index), so the few late updates
of a seal share a few filters. Every part has its own checksum, so a lookup reads and verifies only
that part, from whichever node or archive has it.
"""

from bisect import bisect_right
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from fedpace.extents.checksum import compute_checksum
from fedpace.history.receipt_filter import ReceiptKey, build_filter
from fedpace.ledger.records import Extent, decode_value
from fedpace.ledger.rows import Rows
from fedpace.model.encoding import ByteBuffer

_FILTER_FORMAT_VERSION = 5
_RECEIPTS_PER_BUCKET = 256  # 17 KB.
_RECEIPTS_PER_BUCKET_IN_FORMAT_4 = 1024
# The first filter has the late updates, in 16 KB. Each next one is twice as large, up to 64 KB.
_RECEIPTS_IN_FIRST_FILTER, _MAX_RECEIPTS_PER_FILTER = 8192, 32768
# A tuple of two integers, and its pointer.
_IDENTITY_BYTES = 130

# The offset within the receipts extent, the length and the checksum of each part.
_Parts = list[tuple[int, int, int]]


class _FilteredIndex(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Up to format 4, the index is only the list `buckets`."""

    buckets: _Parts
    filters: _Parts
    # For each filter but the first: its lowest (base version, device index).
    filter_bounds: list[tuple[int, int]]


StoredIndex = _Parts | _FilteredIndex


class EncodedReceipts(NamedTuple):
    buffers: list[ByteBuffer]
    stored_index: StoredIndex


def encode_receipts(receipts: Rows, format_version: int) -> EncodedReceipts:
    """It takes about 0.6 s for a million receipts."""
    has_filters = format_version >= _FILTER_FORMAT_VERSION
    data, buckets = _sort_into_buckets(
        receipts, _RECEIPTS_PER_BUCKET if has_filters else _RECEIPTS_PER_BUCKET_IN_FORMAT_4
    )
    if not has_filters or not len(receipts):
        # The final byte keeps the extent non-empty.
        return EncodedReceipts([data, b"\0"] if len(receipts) else [b"\0"], buckets)
    index, buffers, offset = _FilteredIndex(buckets, [], []), list[ByteBuffer]([data]), len(data)
    device_indexes, base_versions = receipts["device_index"].copy(), receipts["base_version"].copy()
    order = np.lexsort((device_indexes, base_versions))
    start, receipt_count = 0, _RECEIPTS_IN_FIRST_FILTER
    while len(selected := order[start : start + receipt_count]):
        buffers.append(content := build_filter(device_indexes[selected], base_versions[selected]))
        index.filters.append((offset, len(content), compute_checksum(content)))
        offset += len(content)
        if start:
            first = selected[0]
            index.filter_bounds.append((int(base_versions[first]), int(device_indexes[first])))
        start += receipt_count
        receipt_count = min(2 * receipt_count, _MAX_RECEIPTS_PER_FILTER)
    return EncodedReceipts(buffers, index)


def _sort_into_buckets(receipts: Rows, receipts_per_bucket: int) -> tuple[memoryview, _Parts]:
    bucket_count = len(receipts) // receipts_per_bucket + 1
    buckets = receipts["device_index"] % bucket_count
    order = np.argsort(buckets, kind="stable")
    data = receipts.take(order).view(np.uint8).data
    offsets = np.searchsorted(buckets[order], np.arange(bucket_count + 1)) * receipts.itemsize
    parts = [
        (start, stop - start, compute_checksum(data[start:stop]))
        for start, stop in pairwise(offsets.tolist())
    ]
    return data, parts


class ReceiptIndex:
    """A decoded index. It numbers the parts: first the buckets, then the filters."""

    def __init__(self, receipts: Extent, content: bytes | memoryview) -> None:
        stored: StoredIndex = decode_value(content, StoredIndex)  # type: ignore[arg-type]
        index = _FilteredIndex(stored, [], []) if isinstance(stored, list) else stored
        self._receipts, self._filter_bounds = receipts, index.filter_bounds
        self._bucket_count, self.has_filters = len(index.buckets), bool(index.filters)
        self._parts = np.array(index.buckets + index.filters, np.uint64)
        self.byte_count = self._parts.nbytes + _IDENTITY_BYTES * len(self._filter_bounds)

    def get_bucket_number(self, key: ReceiptKey) -> int:
        return key.device_index % self._bucket_count

    def get_filter_number(self, key: ReceiptKey) -> int:
        """Without stored filters, return the bucket's number: a reader filters each bucket."""
        if not self.has_filters:
            return self.get_bucket_number(key)
        identity = key.base_version, key.device_index
        return self._bucket_count + bisect_right(self._filter_bounds, identity)

    def get_extent(self, part_number: int) -> Extent:
        offset, length, checksum = self._parts[part_number].tolist()
        return msgspec.structs.replace(
            self._receipts, offset=self._receipts.offset + offset, length=length, checksum=checksum
        )
