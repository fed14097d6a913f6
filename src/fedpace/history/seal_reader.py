"""Looks up the receipts and versions that seals hold."""

from bisect import bisect_right
from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np
from async_lru import alru_cache

from fedpace.errors import InvariantError
from fedpace.history.seal_index import ReadExtentFunction, SealIndex, read_page
from fedpace.history.sealing import BucketIndex
from fedpace.ledger.records import Extent, SealEntry, VersionEntry, decode_value
from fedpace.ledger.updates import RECEIPT_DTYPE
from fedpace.runtime.slots import ReadSlots

_CACHED_INDEX_COUNT = 64
_CACHED_PAGE_COUNT = 16
# A list has up to 1,000 versions, in about 400 KB.
_CACHED_VERSION_LIST_COUNT = 4
_VERSION_DECODER = msgspec.msgpack.Decoder(VersionEntry)


class SealReader:
    """Lookups in sealed history, with bounded caches of pages and indexes."""

    def __init__(self, read_extent: ReadExtentFunction) -> None:
        self._read_extent = read_extent
        self._get_page = alru_cache(_CACHED_PAGE_COUNT)(partial(read_page, read_extent))
        self._get_index = alru_cache(_CACHED_INDEX_COUNT)(self._read_index)
        self._get_versions = alru_cache(_CACHED_VERSION_LIST_COUNT)(self._read_versions)
        self._receipt_slots = ReadSlots("lookup of a sealed receipt")
        self._version_slots = ReadSlots("lookup of a sealed version")

    async def find_receipt(
        self, seals: Sequence[SealEntry], device_index: int, base_version: int
    ) -> np.void | None:
        async with self._receipt_slots.hold_slot():
            return await self._search_receipts(seals, device_index, base_version)

    async def find_version_at_or_before(
        self, seals: Sequence[SealEntry], version: int
    ) -> VersionEntry:
        """`version` must be from 0 to that of the last seal."""
        async with self._version_slots.hold_slot():
            return await self._search_versions(seals, version)

    async def _search_receipts(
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

    async def _search_versions(self, seals: Sequence[SealEntry], version: int) -> VersionEntry:
        index = SealIndex(seals, self._get_page)
        if seal := await index.find_first_seal(lambda entry: entry.version >= version):
            entries = await self._get_versions(seal.versions)
            if entry_count := bisect_right(entries, version, key=_decode_version_number):
                return _VERSION_DECODER.decode(entries[entry_count - 1])
        if seal := await index.find_seal_before(lambda entry: entry.version >= version):
            return await self._search_versions(seals, seal.version)
        raise InvariantError(f"no seal lists a version at or before version={version}")

    async def _read_index(self, extent: Extent) -> BucketIndex:
        return decode_value(await self._read_extent(extent), BucketIndex)

    async def _read_versions(self, extent: Extent) -> list[msgspec.Raw]:
        """Leave the entries encoded: a binary search decodes only ten of a thousand."""
        return decode_value(bytes(await self._read_extent(extent)), list[msgspec.Raw])


def _decode_version_number(encoded_entry: msgspec.Raw) -> int:
    return _VERSION_DECODER.decode(encoded_entry).version
