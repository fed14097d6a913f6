"""Searches seals for one receipt.

A late update can be in any seal whose range covers its base version, and one late update widens
that range. A read of a bucket that lacks the receipt therefore leaves a filter in the cache, with
which later searches skip the read. The filter is stored in the seal, or else built from the bucket.
Only verified bytes exclude a seal, so a damaged one causes an error and never a wrong "absent".
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress

import numpy as np

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.history.receipt_filter import ReceiptKey, build_filter, is_excluded
from fedpace.history.receipt_layout import ReceiptIndex
from fedpace.history.seal_cache import SealCache
from fedpace.history.seal_index import ReadExtentFunction
from fedpace.ledger.records import Extent, Seal
from fedpace.ledger.updates import RECEIPT_DTYPE

# Two bytes per receipt. Of stored filters, mostly those of late updates are needed.
_FILTER_CACHE_BYTES = 32 << 20
# A tenth of a byte per receipt.
_INDEX_CACHE_BYTES = 8 << 20
_MAX_CONCURRENT_SEAL_COUNT = 16


class ReceiptSearch:
    def __init__(self, read_extent: ReadExtentFunction) -> None:
        self._read_extent = read_extent
        self._indexes = SealCache[ReceiptIndex](_INDEX_CACHE_BYTES)
        self._filters = SealCache[bytes](_FILTER_CACHE_BYTES)  # By the index and the part's number.

    async def find_receipt(self, seals: AsyncIterator[Seal], key: ReceiptKey) -> np.void | None:
        async for group in self._group_candidates(seals, key):
            if (row := await self._search_seals(group, key)) is not None:
                return row if row["base_version"] == key.base_version else None
        return None

    async def _group_candidates(
        self, seals: AsyncIterator[Seal], key: ReceiptKey
    ) -> AsyncIterator[list[Seal]]:
        """Groups grow, so a long search takes few round trips and at most 1.5 times the reads."""
        group: list[Seal] = []
        searched_count = 0
        async for seal in seals:
            if not self._is_seal_excluded(seal, key):
                group.append(seal)
                if len(group) >= min(searched_count // 2, _MAX_CONCURRENT_SEAL_COUNT):
                    yield group
                    group, searched_count = [], searched_count + len(group)
        if group:
            yield group

    def _is_seal_excluded(self, seal: Seal, key: ReceiptKey) -> bool:
        if (index := self._indexes.find_value(seal.index)) is None:
            return False
        receipt_filter = self._filters.find_value((seal.index, index.get_filter_number(key)))
        return receipt_filter is not None and is_excluded(receipt_filter, key)

    async def _search_seals(self, seals: list[Seal], key: ReceiptKey) -> np.void | None:
        """A seal's error is raised only if no other seal decides."""
        if len(seals) == 1:
            return await self._search_seal(seals[0], key)
        results = await asyncio.gather(
            *(self._search_seal(seal, key) for seal in seals), return_exceptions=True
        )
        for result in results:
            if isinstance(result, np.void):
                return result
        for result in results:
            if isinstance(result, BaseException):
                raise result
        return None

    async def _search_seal(self, seal: Seal, key: ReceiptKey) -> np.void | None:
        """Return the receipt, or a later one of its device that proves that there is none."""
        was_searched = self._indexes.find_value(seal.index) is not None
        index = await self._indexes.load_value(seal.index, lambda: self._read_index(seal))
        if self._is_seal_excluded(seal, key):  # Another search has added the filter meanwhile.
            return None
        bucket = index.get_extent(index.get_bucket_number(key))
        rows = np.frombuffer(
            await self._read_extent(bucket) if bucket.length else b"", RECEIPT_DTYPE
        )
        for row in rows[rows["device_index"] == key.device_index]:
            base_version = row["base_version"]
            # A device's base versions increase, and each receipt names the previous one.
            if base_version == key.base_version or (
                row["previous_base_version"] < key.base_version < base_version
            ):
                receipt: np.void = row
                return receipt
        filter_key = seal.index, (filter_number := index.get_filter_number(key))
        if not index.has_filters:
            receipt_filter = build_filter(rows["device_index"], rows["base_version"])
            self._filters.add_value(filter_key, receipt_filter, len(receipt_filter))
        elif was_searched:  # In a history far above the caches, the filter would not be used again.
            with suppress(CorruptionError, UnavailableError):
                extent = index.get_extent(filter_number)
                await self._filters.load_value(filter_key, lambda: self._read_filter(extent))
        return None

    async def _read_index(self, seal: Seal) -> tuple[ReceiptIndex, int]:
        index = ReceiptIndex(seal.receipts, await self._read_extent(seal.index))
        return index, index.byte_count

    async def _read_filter(self, extent: Extent) -> tuple[bytes, int]:
        return bytes(await self._read_extent(extent)), extent.length
