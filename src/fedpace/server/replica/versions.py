"""Looks up published versions, and caches the weights that devices download.

Recent versions and the served inference weights have their own cache and wait for no slot, so a
burst of downloads of old versions neither evicts nor delays them.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from async_lru import alru_cache

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.history.checkpoints import encode_compact_form, read_weights
from fedpace.history.seal_reader import SealReader
from fedpace.ledger.records import ALL_NODES, StoredWeights, VersionEntry
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.runtime.slots import ReadSlots
from fedpace.server.replica.replica import Replica

# Enough for the versions published during an 80-second download, and two of the largest models.
_CACHE_BYTES = 16 << 20
_CACHED_VERSION_RANGE = (2, 64)
# Responses in progress may hold this many times as many old versions as one cache.
_RETAINED_COUNT_FACTOR = 8
# Old versions are requested in bursts, such as after an outage. Their cache empties afterwards.
_OLD_WEIGHTS_SECONDS = 15.0


class _Form(NamedTuple):
    weights: StoredWeights
    is_compact: bool


@dataclass
class _RetainedWeights:
    content: bytes
    response_count: int = 0


class VersionCatalog:
    def __init__(self, replica: Replica, store: ExtentStore, seal_reader: SealReader) -> None:
        self._replica, self._store, self._seal_reader = replica, store, seal_reader
        # In float32, and in compact form.
        self._last_reads: list[tuple[StoredWeights | None, bytes]] = [(None, b"")] * 2
        lower, upper = _CACHED_VERSION_RANGE
        count = _CACHE_BYTES // (4 * replica.state.schema.size)
        self._cached_count = min(max(count, lower), upper)
        # One for each form. In a shared cache, float32 weights would also fill the compact share.
        self._recent_caches = [alru_cache(self._cached_count)(self._read_form) for _ in range(2)]
        self._get_old_weights = alru_cache(self._cached_count, ttl=_OLD_WEIGHTS_SECONDS)(
            self._read_old_weights
        )
        # Separate, since a hung archive would occupy every slot.
        self._archive_slots = ReadSlots("read of an archived version")
        self._disk_slots = ReadSlots("read of an old version")
        self._retained: dict[_Form, _RetainedWeights] = {}

    async def get_entry(self, version: int) -> VersionEntry:
        """Return a version's entry. NOT_FOUND is raised only after a read barrier."""
        if version > self._replica.state.version:
            await self._replica.run_read_barrier()
        if version < 0 or (entry := await self.find_entry_at_or_before(version)).version != version:
            raise RefusedError(Reason.NOT_FOUND, f"version={version} was not published")
        return entry

    async def find_entry_at_or_before(self, version: int) -> VersionEntry:
        """Version 0 always exists, but an import can skip later numbers."""
        state = self._replica.state
        if (entry := state.versions.get(version)) is not None:
            return entry
        if version > next(iter(state.versions)):
            return state.versions[max(number for number in state.versions if number < version)]
        return await self._seal_reader.find_version_at_or_before(list(state.seals), version)

    async def find_weights(self, version: int, digest: bytes) -> StoredWeights:
        """Return the weights of `version` that have `digest`, in float32 or in compact form."""
        live = self._replica.state.list_live_inference().get(version)
        if live is not None and _has_digest(live, digest):
            return live
        entry = await self.get_entry(version)
        for weights in (entry.training, entry.inference):
            if _has_digest(weights, digest):
                return weights
        raise RefusedError(
            Reason.NOT_FOUND, f"version={version} has no weights with digest={digest.hex()}"
        )

    async def read_weights(
        self, version: int, weights: StoredWeights, *, is_compact: bool = False
    ) -> bytes:
        self.check_not_pruned(version, weights)
        last_weights, content = self._last_reads[is_compact]
        if weights is last_weights:  # Almost every download, at a tenth of the cache's cost.
            return content
        form = _Form(weights, is_compact)
        try:
            if self._is_recent(version):
                content = await self._recent_caches[is_compact](form)
                self._last_reads[is_compact] = weights, content
                return content
            if (retained := self._retained.get(form)) is not None:
                return retained.content
            return await self._get_old_weights(form, self._may_be_archived(version))
        except (CorruptionError, UnavailableError):
            self.check_not_pruned(version, weights)
            raise

    def check_not_pruned(self, version: int, weights: StoredWeights | None = None) -> None:
        """The ledger decides. A cache or a file can outlive a version, or hold zeros for it."""
        state = self._replica.state
        if version >= state.pruned_version:
            return
        live = state.list_live_inference().get(version)
        if live is None or weights not in (None, live):
            raise RefusedError(Reason.PRUNED, f"version={version} was pruned") from None

    def retain_weights(
        self, version: int, weights: StoredWeights, content: bytes, *, is_compact: bool = False
    ) -> Callable[[], None] | None:
        """Share and count an old version's `content` until the returned function is called."""
        if self._is_recent(version):
            return None
        form = _Form(weights, is_compact)
        self._retained.setdefault(form, _RetainedWeights(content)).response_count += 1
        return partial(self._release_weights, form)

    def _release_weights(self, form: _Form) -> None:
        retained = self._retained[form]
        retained.response_count -= 1
        if not retained.response_count:
            del self._retained[form]

    def _is_recent(self, version: int) -> bool:
        state = self._replica.state
        return (
            version > state.version - self._cached_count or version in state.list_live_inference()
        )

    def _may_be_archived(self, version: int) -> bool:
        """It is also True for the rest of a page of seals that is partly archived."""
        metadata = self._replica.state.metadata
        sequence = metadata.archived_sequences.get(ALL_NODES, 0)
        return sequence > 0 and all(
            version <= entry.version for entry in metadata.seals if entry.sequence >= sequence
        )

    async def _read_old_weights(self, form: _Form, may_be_archived: bool) -> bytes:
        disk, extents = self._store.locations.disk, [form.weights.extent]
        needs_archive = may_be_archived and bool(
            await disk.run_read(lambda: disk.files.find_incomplete_ranges(extents))
        )
        async with (self._archive_slots if needs_archive else self._disk_slots).hold_slot():
            if len(self._retained) >= _RETAINED_COUNT_FACTOR * self._cached_count:
                raise UnavailableError(f"this node is sending {len(self._retained)} old versions")
            return await self._read_form(form)

    async def _read_form(self, form: _Form) -> bytes:
        content = await read_weights(self._store.read, form.weights)
        if not form.is_compact or (compact := form.weights.compact) is None:
            return content
        schema = self._replica.state.schema
        return await asyncio.to_thread(encode_compact_form, schema, content, compact)


def _has_digest(weights: StoredWeights, digest: bytes) -> bool:
    return digest == weights.digest or (
        weights.compact is not None and digest == weights.compact.digest
    )
