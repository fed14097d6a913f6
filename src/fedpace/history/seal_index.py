"""Searches all seals, with one page per level in memory. See `fedpace.ledger.seal_pages`."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial

from fedpace.errors import CorruptionError
from fedpace.ledger.records import Extent, Seal, SealEntry, SealPage, decode_value

# Returns verified bytes, or raises UnavailableError or CorruptionError.
ReadExtentFunction = Callable[[Extent], Awaitable[bytes | memoryview]]
ReadPageFunction = Callable[[Extent], Awaitable[list[SealEntry]]]
# It must hold for a page whenever it holds for a seal below that page.
_Predicate = Callable[[SealEntry], bool]


async def read_page(read_extent: ReadExtentFunction, extent: Extent) -> list[SealEntry]:
    return decode_value(await read_extent(extent), list[SealEntry])


class SealIndex:
    """The seals as of its creation. Every method raises the error of a page that it cannot read."""

    def __init__(self, entries: Sequence[SealEntry], read_entries: ReadPageFunction) -> None:
        self._entries, self._read_entries = list(entries), read_entries

    async def iterate_entries(
        self, is_selected: _Predicate, *, is_newest_first: bool = False
    ) -> AsyncIterator[SealEntry]:
        """Yield the selected seals and pages. A page is yielded before it is read."""
        # The next entry is at the end.
        order = 1 if is_newest_first else -1
        stack = self._entries[::order]
        while stack:
            if is_selected(entry := stack.pop()):
                yield entry
                if isinstance(entry, SealPage):
                    stack += (await self._read_entries(entry.extent))[::order]

    async def iterate_seals(
        self, is_selected: _Predicate, *, is_newest_first: bool = False
    ) -> AsyncIterator[Seal]:
        async for entry in self.iterate_entries(is_selected, is_newest_first=is_newest_first):
            if isinstance(entry, Seal):
                yield entry

    async def iterate_seals_after(
        self, sequence: int, last_seal: Seal | None = None
    ) -> AsyncIterator[Seal]:
        async for seal in self.iterate_seals(lambda entry: entry.sequence > sequence):
            yield seal
            if seal == last_seal:
                return

    async def count_seals_after(self, sequence: int) -> int:
        count, entries = 0, self._entries
        while entries := [entry for entry in entries if entry.sequence > sequence]:
            first, *others = entries
            count += sum(entry.seal_count for entry in others)
            if isinstance(first, Seal):
                return count + 1
            entries = await self._read_entries(first.extent)
        return count

    async def find_first_seal(self, is_reached: _Predicate) -> Seal | None:
        """`is_reached` must hold for every seal after one for which it holds."""
        entries = self._entries
        while isinstance(entry := next(filter(is_reached, entries), None), SealPage):
            entries = await self._read_entries(entry.extent)
        return entry

    async def find_seal_before(self, is_reached: _Predicate) -> Seal | None:
        """Return the seal before that of `find_first_seal`, or the last if that finds none."""
        following = await self.find_first_seal(is_reached)
        sequence = following.previous_sequence if following else self._entries[-1].sequence
        seal = await self.find_first_seal(lambda entry: entry.sequence >= sequence)
        return None if seal == following else seal


def open_seal_index(entries: Sequence[SealEntry], read_extent: ReadExtentFunction) -> SealIndex:
    return SealIndex(entries, partial(read_page, read_extent))


def open_intact_seal_index(
    entries: Sequence[SealEntry], read_extent: ReadExtentFunction
) -> SealIndex:
    """Return an index that omits the seals of pages that have no intact copy."""

    async def read_intact_page(extent: Extent) -> list[SealEntry]:
        try:
            return await read_page(read_extent, extent)
        except CorruptionError:
            return []

    return SealIndex(entries, read_intact_page)
