"""Consecutive Raft entries, as one member's WAL holds them. No I/O."""

from typing import Self

import msgspec

MEMBERSHIP_ENTRY = 1


class Entry(msgspec.Struct, array_like=True, gc=False):
    term: int
    index: int
    entry_type: int
    data: bytes


class LogTail(msgspec.Struct):
    """The `entries` that follow the entry whose (term, index) is `base`."""

    base: tuple[int, int]
    entries: list[Entry] = []

    def get_term(self, index: int) -> int | None:
        """Return the term of the entry at `index`, or None if that is outside this tail."""
        offset = index - self.base[1]
        if 0 < offset <= len(self.entries):
            return self.entries[offset - 1].term
        return self.base[0] if offset == 0 else None

    def add_entry(self, entry: Entry) -> None:
        """Replace the entries from its index on. After a gap, `entry` becomes the base."""
        if self.get_term(entry.index - 1) is None:
            self.base, self.entries = (entry.term, entry.index), []
        else:
            self.entries[entry.index - self.base[1] - 1 :] = [entry]

    def select_entries(self, after_index: int, max_bytes: int) -> Self:
        """Return the part after `after_index`, up to the entry that exceeds `max_bytes`."""
        term = self.get_term(after_index)
        base = self.base if term is None else (term, after_index)
        entries = []
        for entry in self.entries[base[1] - self.base[1] :]:
            entries.append(entry)
            max_bytes -= len(entry.data)
            if max_bytes < 0:
                break
        return type(self)(base, entries)
