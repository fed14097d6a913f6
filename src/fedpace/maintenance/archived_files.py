"""This node's files that hold archived history.

An ArchiveRecord shows only what one node once saw. The object may have been damaged since, or be in
storage that this node does not share. So `DeletionVerifier` reads it just before the deletion.
"""

import math
from dataclasses import dataclass, field

from fedpace.extents.store import ExtentStore
from fedpace.history.retention import RetainedSet
from fedpace.history.seal_index import open_intact_seal_index
from fedpace.history.seal_spans import read_prunable_ranges
from fedpace.ledger.records import Seal


@dataclass
class ArchivedFile:
    name: str
    # Those that refer to it, oldest first. Of the seals that share a table extent, only the last.
    seals: list[Seal] = field(default_factory=list)
    # Of consecutive failed verifications.
    failure_count: int = 0
    retry_time: float = -math.inf

    def is_pruned(self, pruned_sequence: int) -> bool:
        return self.seals[-1].sequence <= pruned_sequence


class ArchivedFiles:
    """It reads each archived seal's spans once, and tracks only the files that exist here."""

    def __init__(self, store: ExtentStore) -> None:
        self._store = store
        self._files: dict[str, ArchivedFile] = {}
        self._indexed_sequence = 0

    async def find_file(self, file_name: str, retained: RetainedSet) -> ArchivedFile | None:
        """Return None only if no archived seal that is not pruned refers to the file."""
        if retained.retention_start_sequence < self._indexed_sequence:
            self._files, self._indexed_sequence = {}, 0
        self._indexed_sequence = max(self._indexed_sequence, retained.history.pruned_sequence)
        if self._indexed_sequence < retained.retention_start_sequence:
            await self._index_seals(retained)
        return self._files.get(file_name)

    def remove_file(self, file_name: str) -> None:
        self._files.pop(file_name, None)

    async def _index_seals(self, retained: RetainedSet) -> None:
        index = open_intact_seal_index(retained.history.seals, self._store.read)
        async for seal in index.iterate_seals_after(self._indexed_sequence):
            if seal.sequence > retained.retention_start_sequence:
                break
            names = {item.file_name for item in await read_prunable_ranges(self._store.read, seal)}
            table_extents = {extent.file_name: extent for extent in seal.get_table_extents()}
            for name in await self._store.locations.disk.run_read(self._select_existing, names):
                seals = self._files.setdefault(name, ArchivedFile(name)).seals
                if seals and table_extents.get(name) in seals[-1].get_table_extents():
                    seals.pop()
                seals.append(seal)
            self._indexed_sequence = seal.sequence
        self._indexed_sequence = retained.retention_start_sequence

    def _select_existing(self, file_names: set[str]) -> list[str]:
        files = self._store.locations.disk.files
        return [name for name in file_names if files.read_write_time(name) is not None]
