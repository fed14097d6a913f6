"""Keeps the state's list of seals short, by moving older entries into stored pages.

The list is the top of an append-only tree. PAGE_ENTRY_COUNT seals become one page, as many such
pages become one page of the next level, and so on. No page is ever rewritten. The list holds the
recent seals and at most PAGE_ENTRY_COUNT entries per level; a million seals need five levels.
"""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import groupby

from fedpace.errors import InvariantError
from fedpace.ledger.records import Extent, Seal, SealEntry, SealPage

PAGE_ENTRY_COUNT = 16
# Most late retries, trims and prunes concern these, and then need no read of a page.
RECENT_SEAL_COUNT = 16


def get_last_seal(entries: Sequence[SealEntry]) -> Seal:
    if isinstance(entry := entries[-1], SealPage):
        raise InvariantError(f"the last seal, at sequence={entry.sequence}, must not be in a page")
    return entry


def list_kept_extents(entry: SealEntry, first_snapshot_sequence: int) -> list[Extent]:
    """Return the entry's extents, without those of a snapshot before the given sequence."""
    if isinstance(entry, Seal) and entry.sequence >= first_snapshot_sequence:
        return entry.get_extents()
    return entry.get_ledger_extents()


class SharedExtentFilter:
    """Omits the table extents that a walk over the seals, in either order, has already seen."""

    def __init__(self) -> None:
        self._seen_extents: set[Extent] = set()  # Only consecutive seals share an extent.

    def list_new_extents(self, entry: SealEntry, first_snapshot_sequence: int) -> list[Extent]:
        """Return `list_kept_extents` without the table extents of the last kept snapshot."""
        extents = list_kept_extents(entry, first_snapshot_sequence)
        new_extents = [extent for extent in extents if extent not in self._seen_extents]
        if isinstance(entry, Seal) and entry.sequence >= first_snapshot_sequence:
            self._seen_extents = set(entry.get_table_extents())
        return new_extents


def select_page_entries(entries: Sequence[SealEntry]) -> list[SealEntry]:
    """Return the entries of the next page, or none if no level has enough."""
    for _, group in groupby(entries[:-RECENT_SEAL_COUNT], key=lambda entry: entry.seal_count):
        if len(level := list(group)) >= PAGE_ENTRY_COUNT:
            return level[:PAGE_ENTRY_COUNT]
    return []


def build_page(entries: Sequence[SealEntry], extent: Extent) -> SealPage:
    """`extent` holds the encoded `entries`."""
    ranges = [entry.base_version_range for entry in entries]
    bounds = [bound for lower, upper in ranges if lower <= upper for bound in (lower, upper)]
    return SealPage(
        sequence=entries[-1].sequence,
        version=entries[-1].version,
        base_version_range=(min(bounds, default=0), max(bounds, default=-1)),
        seal_count=sum(entry.seal_count for entry in entries),
        extent=extent,
    )


def replace_with_page(entries: list[SealEntry], page: SealPage) -> None:
    """Replace the entries that `page` covers exactly. If there are none, nothing changes."""
    start = stop = bisect_right(entries, page.sequence, key=lambda entry: entry.sequence)
    seal_count = 0
    while start > 0 and seal_count < page.seal_count:
        start -= 1
        seal_count += entries[start].seal_count
    if seal_count == page.seal_count and entries[stop - 1].sequence == page.sequence:
        entries[start:stop] = [page]
