"""Searches seals for one receipt.

A late update can be in any seal whose range covers its base version, and one late update widens
that range. A search therefore skips seals by their filters, which it caches. A seal before format 5
stores none, so a filter is built from each of its buckets that was read in vain.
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
from fedpace.ledger.rows import Rows
from fedpace.ledger.updates import RECEIPT_DTYPE

# Two bytes per receipt. Of stored filters, mostly those of late updates are needed.
_FILTER_CACHE_BYTES = 32 << 20
# A tenth of a byte per receipt.
_INDEX_CACHE_BYTES = 8 << 20
_MAX_CONCURRENT_SEAL_COUNT = 16
# Most searches end in this many seals, so their buckets are read without a wait for the filter.
_LIKELY_SEAL_COUNT = 3


class ReceiptSearch:
    def __init__(self, read_extent: ReadExtentFunction) -> None:
        self._read_extent = read_extent
        self._indexes = SealCache[ReceiptIndex](_INDEX_CACHE_BYTES)
        self._filters = SealCache[bytes](_FILTER_CACHE_BYTES)

    async def find_receipt(self, seals: AsyncIterator[Seal], key: ReceiptKey) -> np.void | None:
        searched_count = 0
        async for group in self._group_candidates(seals, key):
            searched_count += len(group)
            row = await self._search_seals(group, key, searched_count <= _LIKELY_SEAL_COUNT)
            if row is not None:
                return row if row["base_version"] == key.base_version else None
        return None

    async def _group_candidates(
        self, seals: AsyncIterator[Seal], key: ReceiptKey
    ) -> AsyncIterator[list[Seal]]:
        """Groups grow, so a short search takes few reads, and a long one few round trips."""
        group: list[Seal] = []
        searched_count = 0
        async for seal in seals:
            if not self._is_seal_excluded(seal, key):
                group.append(seal)
                if len(group) >= min(2 * searched_count, _MAX_CONCURRENT_SEAL_COUNT):
                    yield group
                    group, searched_count = [], searched_count + len(group)
        if group:
            yield group

    def _is_seal_excluded(self, seal: Seal, key: ReceiptKey) -> bool:
        if (index := self._indexes.find_value(seal.index)) is None:
            return False
        receipt_filter = self._filters.find_value(_get_filter_key(seal, index, key))
        return receipt_filter is not None and is_excluded(receipt_filter, key)

    async def _search_seals(
        self, seals: list[Seal], key: ReceiptKey, is_likely: bool
    ) -> np.void | None:
        """A seal's error is raised only if no other seal decides."""
        if len(seals) == 1:
            return await self._search_seal(seals[0], key, is_likely)
        results = await asyncio.gather(
            *(self._search_seal(seal, key, is_likely) for seal in seals), return_exceptions=True
        )
        for result in results:
            if isinstance(result, np.void):
                return result
        for result in results:
            if isinstance(result, BaseException):
                raise result
        return None

    async def _search_seal(self, seal: Seal, key: ReceiptKey, is_likely: bool) -> np.void | None:
        """Return the receipt, or a later one of its device that proves that there is none."""
        index = await self._indexes.load_value(seal.index, lambda: self._read_index(seal))
        if not is_likely:
            await self._load_stored_filter(seal, index, key)
        if self._is_seal_excluded(seal, key):
            return None
        bucket = index.get_extent(index.get_bucket_number(key))
        content = await self._read_extent(bucket) if bucket.length else b""
        rows = np.frombuffer(content, RECEIPT_DTYPE)
        if (row := _find_deciding_row(rows, key)) is not None:
            return row
        if not index.has_filters:
            content = build_filter(rows["device_index"], rows["base_version"])
            self._filters.add_value(_get_filter_key(seal, index, key), content, len(content))
        elif is_likely:
            await self._load_stored_filter(seal, index, key)
        return None

    async def _load_stored_filter(self, seal: Seal, index: ReceiptIndex, key: ReceiptKey) -> None:
        """If the seal has no readable filter, its bucket decides."""

        async def read_filter() -> tuple[bytes, int]:
            extent = index.get_extent(index.get_filter_number(key))
            return bytes(await self._read_extent(extent)), extent.length

        if index.has_filters:
            with suppress(CorruptionError, UnavailableError):
                await self._filters.load_value(_get_filter_key(seal, index, key), read_filter)

    async def _read_index(self, seal: Seal) -> tuple[ReceiptIndex, int]:
        index = ReceiptIndex(seal.receipts, await self._read_extent(seal.index))
        return index, index.byte_count


def _get_filter_key(seal: Seal, index: ReceiptIndex, key: ReceiptKey) -> tuple[Extent, int]:
    return seal.index, index.get_filter_number(key)


def _find_deciding_row(rows: Rows, key: ReceiptKey) -> np.void | None:
    """A device's base versions increase, and each of its receipts names the previous one."""
    for index in (rows["device_index"] == key.device_index).nonzero()[0].tolist():
        row: np.void = rows[index]
        if row["base_version"] == key.base_version or (
            row["previous_base_version"] < key.base_version < row["base_version"]
        ):
            return row
    return None
