"""Looks up the receipts and versions that seals hold."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence

import msgspec
import numpy as np
from async_lru import alru_cache

from fedpace.ledger.records import Extent, Seal, VersionEntry, decode_value
from fedpace.storage.history import ReadExtentFunction
from fedpace.storage.sealing import RECEIPT_DTYPE, BucketIndex

_CACHED_INDEX_COUNT = 64


class SealReader:
    """Lookups in sealed history, with a bounded cache of indexes."""

    def __init__(self, read_extent: ReadExtentFunction) -> None:
        self._read_extent = read_extent
        self._get_index = alru_cache(_CACHED_INDEX_COUNT)(self._read_index)
        self._get_versions = alru_cache(1)(self._read_versions)

    async def find_receipt(
        self, seals: Sequence[Seal], device_index: int, base_version: int
    ) -> np.void | None:
        for seal in seals:
            if not seal.base_version_range[0] <= base_version <= seal.base_version_range[1]:
                continue
            index = await self._get_index(seal.index)
            offset, length, checksum = index[device_index % len(index)]
            if length == 0:
                continue
            bucket = msgspec.structs.replace(
                seal.receipts,
                offset=seal.receipts.offset + offset,
                length=length,
                checksum=checksum,
            )
            rows = np.frombuffer(await self._read_extent(bucket), RECEIPT_DTYPE)
            is_match = (rows["device_index"] == device_index) & (
                rows["base_version"] == base_version
            )
            if is_match.any():
                receipt: np.void = rows[is_match][0]
                return receipt
        return None

    async def find_version_at_or_before(self, seals: Sequence[Seal], version: int) -> VersionEntry:
        """`version` must be from 0 to that of the last seal."""
        seal_index = bisect_left(seals, version, key=lambda seal: seal.version)
        entries = await self._get_versions(seals[seal_index].versions)
        if entry_count := bisect_right(entries, version, key=lambda entry: entry.version):
            return entries[entry_count - 1]
        return await self.find_version_at_or_before(seals, seals[seal_index - 1].version)

    async def _read_index(self, extent: Extent) -> BucketIndex:
        return decode_value(await self._read_extent(extent), BucketIndex)

    async def _read_versions(self, extent: Extent) -> list[VersionEntry]:
        return decode_value(await self._read_extent(extent), list[VersionEntry])
