"""Retention by version: moves the start of replay, and keeps `retention.prune_after_versions`."""

from fedpace.errors import CorruptionError
from fedpace.extents.names import parse_file_name
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.history.seal_index import open_intact_seal_index, open_seal_index
from fedpace.history.seal_reader import SealReader
from fedpace.ledger.machine import is_prunable
from fedpace.ledger.records import PruneRecord, SealEntry
from fedpace.maintenance.replay_start import move_replay_start


class Pruner:
    """Any node may prune. Leaving it to the publisher only avoids duplicate records.

    The state machine counts the version numbers that an import skipped if the format is below 3,
    or if release 0.1.0 imported. So they are also looked up in the seals.
    """

    def __init__(self, store: ExtentStore, ledger: LedgerView) -> None:
        self._store, self._ledger = store, ledger
        self._searched_sequence = 0
        self._skipped_counts: dict[int, int] = {}  # By the version that an import published.

    async def prune_history(self) -> None:
        metadata = self._ledger.state.metadata
        is_publisher = metadata.publisher in (None, self._store.locations.node_name)
        if not (is_publisher and metadata.settings.retention.prune_after_versions):
            return
        await self._find_skipped_versions()
        seal = await open_seal_index(metadata.seals, self._store.read).find_seal_before(
            lambda entry: not self._is_prunable(entry)
        )
        if seal is not None and seal.sequence > metadata.pruned_sequence:
            record = PruneRecord(seal.sequence, seal.version)
            await move_replay_start(self._store, self._ledger, seal, record)

    def _is_prunable(self, entry: SealEntry) -> bool:
        metadata = self._ledger.state.metadata
        skipped_count = sum(
            count for version, count in self._skipped_counts.items() if version > entry.version
        )
        version_count = metadata.version - entry.version - skipped_count
        return version_count >= metadata.settings.retention.prune_after_versions and is_prunable(
            metadata, entry.sequence, entry.version
        )

    async def _find_skipped_versions(self) -> None:
        """An import's version ends a seal, which it writes with incarnation 0."""
        metadata = self._ledger.state.metadata
        seals, previous_version = list(metadata.seals), metadata.pruned_version
        sequence = max(self._searched_sequence, metadata.pruned_sequence)
        index = open_intact_seal_index(seals, self._store.read)
        async for seal in index.iterate_seals_after(sequence):
            name = parse_file_name(seal.versions.file_name)
            if name is not None and name.incarnation == 0 and seal.version > previous_version:
                previous_version = await self._find_previous_version(
                    seals, seal.version, previous_version
                )
                self._skipped_counts[seal.version] = seal.version - previous_version - 1
            self._searched_sequence, previous_version = seal.sequence, seal.version

    async def _find_previous_version(
        self, seals: list[SealEntry], version: int, minimum_version: int
    ) -> int:
        """Return `minimum_version` if the list of versions is lost."""
        reader = SealReader(self._store.read)
        try:
            return (await reader.find_version_at_or_before(seals, version - 1)).version
        except CorruptionError:
            return minimum_version
