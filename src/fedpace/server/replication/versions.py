"""Looks up published versions, and caches the weights that devices download."""

from functools import partial

from async_lru import alru_cache

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import StoredWeights, VersionEntry
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.replication.replica import Replica
from fedpace.storage.checkpoints import read_weights
from fedpace.storage.extents.store import ExtentStore
from fedpace.storage.seal_reader import SealReader

# Enough for the versions published during an 80-second download, and two of the largest models.
_CACHE_BYTES = 16 << 20
_CACHED_VERSION_RANGE = (2, 64)


class VersionCatalog:
    def __init__(self, replica: Replica, store: ExtentStore, seal_reader: SealReader) -> None:
        self._replica, self._seal_reader = replica, seal_reader
        self._last_read: tuple[StoredWeights | None, bytes] = None, b""
        lower, upper = _CACHED_VERSION_RANGE
        count = _CACHE_BYTES // (4 * replica.state.metadata.schema.size)
        self._read_weights = alru_cache(min(max(count, lower), upper))(
            partial(read_weights, store.read)
        )

    async def get_entry(self, version: int) -> VersionEntry:
        """Return a version's entry. NOT_FOUND is raised only after a read barrier."""
        if version > self._replica.state.metadata.version:
            await self._replica.synchronize()
        if version < 0 or (entry := await self.find_entry_at_or_before(version)).version != version:
            raise RefusedError(Reason.NOT_FOUND, f"version={version} was not published")
        return entry

    async def find_entry_at_or_before(self, version: int) -> VersionEntry:
        """Version 0 always exists, but an import can skip later numbers."""
        metadata = self._replica.state.metadata
        if (entry := metadata.versions.get(version)) is not None:
            return entry
        if earlier_versions := [number for number in metadata.versions if number < version]:
            return metadata.versions[earlier_versions[-1]]
        return await self._seal_reader.find_version_at_or_before(list(metadata.seals), version)

    async def read_weights(self, version: int, weights: StoredWeights) -> bytes:
        if weights is self._last_read[0]:  # Almost every download, at a tenth of the cache's cost.
            return self._last_read[1]
        try:
            content = await self._read_weights(weights)
        except (CorruptionError, UnavailableError):
            if version < self._replica.state.metadata.pruned_version:
                raise RefusedError(Reason.PRUNED, f"version={version} was pruned") from None
            raise
        self._last_read = weights, content
        return content
