"""The bytes that a lookup of a sealed receipt reads and verifies."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.extents.checksum import compute_checksum
from fedpace.history.seal_reader import SealReader
from fedpace.history.sealing import _write_receipts
from fedpace.ledger.records import encode_value
from fedpace.ledger.updates import RECEIPT_DTYPE

_SEAL_COUNT, _RECEIPTS_PER_SEAL = 8, 4000
_MAX_BYTES_PER_LOOKUP = 2 * 1024 * RECEIPT_DTYPE.itemsize  # Two full buckets.


class MemoryStore:
    """One file in memory, which counts the bytes that are read."""

    def __init__(self, template_extent):
        self._template_extent, self._data, self.read_bytes = template_extent, bytearray(), 0
        self.read_count = 0

    async def append(self, kind, buffers):
        offset, data = len(self._data), b"".join(buffers)
        self._data += data
        return replace(
            self._template_extent, offset=offset, length=len(data), checksum=compute_checksum(data)
        )

    async def read_extent(self, extent):
        self.read_bytes += extent.length
        self.read_count += 1
        return bytes(self._data[extent.offset : extent.offset + extent.length])


@pytest.mark.timeout(20)
async def test_lookup_reads_at_most_two_buckets_if_several_seals_cover_its_base_version(
    start_maintained,
):
    """No receipt is cached: each lookup reads its own bucket, and few others."""
    cluster = await start_maintained(1)
    template_seal = cluster.metadata.get_last_seal()
    store, seals = MemoryStore(template_seal.receipts), []
    for seal_index in range(_SEAL_COUNT):
        rows = np.zeros(_RECEIPTS_PER_SEAL, RECEIPT_DTYPE)
        rows["device_index"] = seal_index * _RECEIPTS_PER_SEAL + np.arange(_RECEIPTS_PER_SEAL)
        receipts, bucket_index = await _write_receipts(rows, store)
        index = await store.append("ledger", [encode_value(bucket_index)])
        seals.append(
            replace(template_seal, receipts=receipts, index=index, base_version_range=(0, 0))
        )

    reader = SealReader(store.read_extent)
    device_indexes = range(0, _SEAL_COUNT * _RECEIPTS_PER_SEAL, 333)
    for device_index in device_indexes:
        assert (await reader.find_receipt(seals, device_index, 0))["device_index"] == device_index
    assert store.read_bytes // len(device_indexes) <= _MAX_BYTES_PER_LOOKUP
    assert 1 <= store.read_count / len(device_indexes) <= 1.5
