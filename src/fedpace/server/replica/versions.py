"""Looks up published versions, and caches the weights that devices download.

Recent versions and the inference weights on offer have their own cache and wait for no slot, so a
burst of downloads of old versions neither evicts nor delays them.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from async_lru import alru_cache

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.history.checkpoints import read_weights
from fedpace.history.seal_reader import SealReader
from fedpace.ledger.records import StoredWeights, VersionEntry
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.runtime.slots import ReadSlots
from fedpace.server.replica.replica import Replica

# Enough for the versions published during an 80-second download, and two of the largest models.
_CACHE_BYTES = 16 << 20
_CACHED_VERSION_RANGE = (2, 64)
# Responses in progress may hold this many times as many old versions as one cache.
_RETAINED_COUNT_FACTOR = 8


@dataclass
class _RetainedWeights:
    content: bytes
    response_count: int = 0


class VersionCatalog:
    def __init__(self, replica: Replica, store: ExtentStore, seal_reader: SealReader) -> None:
        self._replica, self._store, self._seal_reader = replica, store, seal_reader
        self._last_read: tuple[StoredWeights | None, bytes] = None, b""
        lower, upper = _CACHED_VERSION_RANGE
        count = _CACHE_BYTES // (4 * replica.state.metadata.schema.size)
        self._cached_count = min(max(count, lower), upper)
        self._get_recent_weights = alru_cache(self._cached_count)(partial(read_weights, store.read))
        self._get_old_weights = alru_cache(self._cached_count)(self._read_old_weights)
        # Only a sealed version can be in an archive, whose outage would occupy every slot.
        self._sealed_slots = ReadSlots("read of a sealed version")
        self._unsealed_slots = ReadSlots("read of an old version")
        self._retained: dict[StoredWeights, _RetainedWeights] = {}

    async def get_entry(self, version: int) -> VersionEntry:
        """Return a version's entry. NOT_FOUND is raised only after a read barrier."""
        if version > self._replica.state.metadata.version:
            await self._replica.run_read_barrier()
        if version < 0 or (entry := await self.find_entry_at_or_before(version)).version != version:
            raise RefusedError(Reason.NOT_FOUND, f"version={version} was not published")
        return entry

    async def find_entry_at_or_before(self, version: int) -> VersionEntry:
        """Version 0 always exists, but an import can skip later numbers."""
        metadata = self._replica.state.metadata
        if (entry := metadata.versions.get(version)) is not None:
            return entry
        if version > next(iter(metadata.versions)):
            return metadata.versions[
                max(number for number in metadata.versions if number < version)
            ]
        return await self._seal_reader.find_version_at_or_before(list(metadata.seals), version)

    async def read_weights(self, version: int, weights: StoredWeights) -> bytes:
        if weights is self._last_read[0]:  # Almost every download, at a tenth of the cache's cost.
            return self._last_read[1]
        metadata = self._replica.state.metadata
        try:
            if self._is_recent(version):
                self._last_read = weights, await self._get_recent_weights(weights)
                return self._last_read[1]
            if (retained := self._retained.get(weights)) is not None:
                return retained.content
            return await self._get_old_weights(weights, version <= metadata.get_last_seal().version)
        except (CorruptionError, UnavailableError):
            if version < self._replica.state.metadata.pruned_version:
                raise RefusedError(Reason.PRUNED, f"version={version} was pruned") from None
            raise

    def retain_weights(
        self, version: int, weights: StoredWeights, content: bytes
    ) -> Callable[[], None] | None:
        """Share and count an old version's `content` until the returned function is called."""
        if self._is_recent(version):
            return None
        self._retained.setdefault(weights, _RetainedWeights(content)).response_count += 1
        return partial(self._release_weights, weights)

    def _release_weights(self, weights: StoredWeights) -> None:
        retained = self._retained[weights]
        retained.response_count -= 1
        if not retained.response_count:
            del self._retained[weights]

    def _is_recent(self, version: int) -> bool:
        metadata = self._replica.state.metadata
        return (
            version > metadata.version - self._cached_count or version == metadata.inference_version
        )

    async def _read_old_weights(self, weights: StoredWeights, is_sealed: bool) -> bytes:
        async with (self._sealed_slots if is_sealed else self._unsealed_slots).hold_slot():
            if len(self._retained) >= _RETAINED_COUNT_FACTOR * self._cached_count:
                raise UnavailableError(f"this node is sending {len(self._retained)} old versions")
            return await read_weights(self._store.read, weights)
