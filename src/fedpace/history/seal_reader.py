"""Looks up the receipts and versions that seals hold."""

from bisect import bisect_right
from collections.abc import Sequence

import msgspec
import numpy as np

from fedpace.errors import InvariantError
from fedpace.extents.reader import MAX_LOOKUPS_PER_PEER
from fedpace.history.receipt_filter import compute_receipt_key
from fedpace.history.receipt_search import ReceiptSearch
from fedpace.history.seal_cache import SealCache
from fedpace.history.seal_index import ReadExtentFunction, SealIndex, read_page
from fedpace.ledger.records import Extent, Seal, SealEntry, VersionEntry, decode_value
from fedpace.runtime.slots import ReadSlots

# A page of 16 seals takes about 50 KB, which is four times its stored form.
_PAGE_CACHE_BYTES, _PAGE_EXPANSION_FACTOR = 8 << 20, 4
# A list has up to 1,000 versions, in about 400 KB.
_VERSION_CACHE_BYTES = 2 << 20
_VERSION_DECODER = msgspec.msgpack.Decoder(VersionEntry)


class SealReader:
    """Lookups in sealed history, with caches that are bounded in bytes."""

    def __init__(self, read_extent: ReadExtentFunction) -> None:
        self._read_extent, self._receipt_search = read_extent, ReceiptSearch(read_extent)
        self._pages = SealCache[list[SealEntry]](_PAGE_CACHE_BYTES)
        self._version_lists = SealCache[list[msgspec.Raw]](_VERSION_CACHE_BYTES)
        self._receipt_slots = ReadSlots("lookup of a sealed receipt", MAX_LOOKUPS_PER_PEER)
        self._version_slots = ReadSlots("lookup of a sealed version")

    async def find_receipt(
        self,
        seals: Sequence[SealEntry],
        device_index: int,
        base_version: int,
        minimum_update_number: int = -1,
    ) -> np.void | None:
        """If the update exists, its number must be at least `minimum_update_number`."""

        def may_hold_receipt(entry: SealEntry) -> bool:
            lower, upper = entry.base_version_range
            return lower <= base_version <= upper and (
                not isinstance(entry, Seal) or entry.update_count > minimum_update_number
            )

        async with self._receipt_slots.hold_slot():
            return await self._receipt_search.find_receipt(
                SealIndex(seals, self._load_page).iterate_seals(may_hold_receipt),
                compute_receipt_key(device_index, base_version),
            )

    async def find_version_at_or_before(
        self, seals: Sequence[SealEntry], version: int
    ) -> VersionEntry:
        """`version` must be from 0 to that of the last seal."""
        async with self._version_slots.hold_slot():
            return await self._search_versions(seals, version)

    async def _search_versions(self, seals: Sequence[SealEntry], version: int) -> VersionEntry:
        index = SealIndex(seals, self._load_page)
        if seal := await index.find_first_seal(lambda entry: entry.version >= version):
            entries = await self._load_versions(seal.versions)
            if entry_count := bisect_right(entries, version, key=_decode_version_number):
                return _VERSION_DECODER.decode(entries[entry_count - 1])
        if seal := await index.find_seal_before(lambda entry: entry.version >= version):
            return await self._search_versions(seals, seal.version)
        raise InvariantError(f"no seal lists a version at or before version={version}")

    async def _load_page(self, extent: Extent) -> list[SealEntry]:
        async def read_entries() -> tuple[list[SealEntry], int]:
            entries = await read_page(self._read_extent, extent)
            return entries, _PAGE_EXPANSION_FACTOR * extent.length

        return await self._pages.load_value(extent, read_entries)

    async def _load_versions(self, extent: Extent) -> list[msgspec.Raw]:
        """Leave the entries encoded: a binary search decodes only ten of a thousand."""

        async def read_entries() -> tuple[list[msgspec.Raw], int]:
            content = bytes(await self._read_extent(extent))
            return decode_value(content, list[msgspec.Raw]), len(content)

        return await self._version_lists.load_value(extent, read_entries)


def _decode_version_number(encoded_entry: msgspec.Raw) -> int:
    return _VERSION_DECODER.decode(encoded_entry).version
