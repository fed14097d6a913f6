"""Looks up the receipts and versions that seals hold."""

import asyncio
from bisect import bisect_right
from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np
from async_lru import alru_cache

from fedpace.errors import InvariantError, UnavailableError
from fedpace.ledger.records import Extent, SealEntry, VersionEntry, decode_value
from fedpace.storage.seal_index import ReadExtentFunction, SealIndex, read_page
from fedpace.storage.sealing import RECEIPT_DTYPE, BucketIndex
from fedpace.storage.slots import NewestFirstSlots

_CACHED_INDEX_COUNT = 64
_CACHED_PAGE_COUNT = 16
# A receipt takes one read per seal that may have it. If all lookups shared the disk, a burst of
# late retries would finish none of them before its client's timeout.
_MAX_LOOKUP_COUNT = 8
_MAX_WAIT_SECONDS = 10.0


class SealReader:
    """Lookups in sealed history, with bounded caches of pages and indexes."""

    def __init__(self, read_extent: ReadExtentFunction) -> None:
        self._read_extent = read_extent
        self._get_page = alru_cache(_CACHED_PAGE_COUNT)(partial(read_page, read_extent))
        self._get_index = alru_cache(_CACHED_INDEX_COUNT)(self._read_index)
        self._get_versions = alru_cache(1)(self._read_versions)
        self._lookup_slots = NewestFirstSlots(_MAX_LOOKUP_COUNT)

    async def find_receipt(
        self, seals: Sequence[SealEntry], device_index: int, base_version: int
    ) -> np.void | None:
        deadline = asyncio.get_running_loop().time() + _MAX_WAIT_SECONDS
        try:
            async with self._lookup_slots.hold_slot(deadline):
                return await self._search_seals(seals, device_index, base_version)
        except TimeoutError:
            raise UnavailableError(
                f"no lookup of a sealed receipt could start within {_MAX_WAIT_SECONDS:g} seconds"
            ) from None

    async def _search_seals(
        self, seals: Sequence[SealEntry], device_index: int, base_version: int
    ) -> np.void | None:
        async for seal in SealIndex(seals, self._get_page).iterate_seals(
            lambda entry: entry.base_version_range[0] <= base_version <= entry.base_version_range[1]
        ):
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

    async def find_version_at_or_before(
        self, seals: Sequence[SealEntry], version: int
    ) -> VersionEntry:
        """`version` must be from 0 to that of the last seal."""
        index = SealIndex(seals, self._get_page)
        if seal := await index.find_first_seal(lambda entry: entry.version >= version):
            entries = await self._get_versions(seal.versions)
            if entry_count := bisect_right(entries, version, key=lambda entry: entry.version):
                return entries[entry_count - 1]
        if seal := await index.find_seal_before(lambda entry: entry.version >= version):
            return await self.find_version_at_or_before(seals, seal.version)
        raise InvariantError(f"no seal lists a version at or before version={version}")

    async def _read_index(self, extent: Extent) -> BucketIndex:
        return decode_value(await self._read_extent(extent), BucketIndex)

    async def _read_versions(self, extent: Extent) -> list[VersionEntry]:
        return decode_value(await self._read_extent(extent), list[VersionEntry])
