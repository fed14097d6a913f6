"""Moves old records from the log into sealed files.

Commit order: the files, then the SealRecord, then a read-back on every holder, then the manifest
and the trim in one transaction. After a crash in between, the next publisher continues from the
ledger's last seal. A node stops writing a seal's files when it loses publication.
"""

import asyncio
import math
import time
from collections.abc import Collection
from typing import NamedTuple

import structlog

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.retried_appends import RetriedAppends
from fedpace.extents.store import ExtentStore
from fedpace.history.seal_index import open_seal_index
from fedpace.history.sealing import SealContents, build_manifest, capture_seal_contents, write_seal
from fedpace.ledger import records
from fedpace.ledger.clock import get_erasure_interval
from fedpace.ledger.records import Extent, SealRecord, decode_record
from fedpace.ledger.state import LedgerState
from fedpace.model.encoding import get_max_payload_length
from fedpace.runtime.failpoints import reach_failpoint
from fedpace.server.publication.cancellation import run_while
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from fedpace.server.replica.replica import Replica
from fedpace.transport.background_transfers import run_in_background

# etcd's file keeps the size of the longest interval between two seals. _MAX_VERSION_COUNT versions
# of one update each have about this size, so a small fleet's intervals are equal at any load.
_SMALL_FLEET_SEAL_BYTES = 1 << 20
# A snapshot is 56 bytes per device. The first value keeps that near half of the records that it
# replaces. The second keeps it within six times, and overrides `seal_bytes`.
_TARGET_SEAL_BYTES_PER_DEVICE = 100
_MINIMUM_SEAL_BYTES_PER_DEVICE = 10
# A snapshot also has up to `max_staleness` version entries, of about 620 bytes each.
_SEAL_BYTES_PER_VERSION_ENTRY = 125
# A starting node reads 7,000 to 17,000 records per second from etcd, however small they are.
_MAX_RECORD_COUNT = 20_000
# An unsealed update takes 250 bytes of memory, and twice that during its seal. Only a fleet of
# over ten million devices reaches this count before its threshold in bytes.
_MAX_UPDATE_COUNT = 1_000_000
# About that many updates. It bounds the memory of other records, such as a whole fleet's labels.
_MAX_FLEET_SEAL_BYTES = 128 << 20
# An unsealed version takes about 2 KB of memory, which only matters where versions are tiny.
_MAX_VERSION_COUNT = 1000
# With a holder missing, this many seals stay in the log before two domains are enough for a trim.
_PRESSURE_SEAL_COUNT = 4
# Time for the other nodes to apply the sealed records, so that they need not load the snapshot.
_TRIM_DELAY_SECONDS = 1.0
# Erasure can be turned on later, and a seal expires with its last version.
_MAX_UNSEALED_SECONDS = 86400.0
# Above the delay after a failed seal, and below the time after which a standby takes over.
_MAX_PUBLICATION_DELAY_SECONDS = 4.0
_SUSPENDED_POLL_SECONDS = 1.0
# These continue without uploads, and neither add stored data nor end a model's use.
_IDLE_RECORD_TYPES = (
    records.ClockRecord,
    records.ErasureClockRecord,
    records.SealRecord,
    records.CloseRecord,
    records.ArchiveRecord,
    records.PruneRecord,
    records.EraseRecord,
    records.ArchiveErasureRecord,
    records.RefusalRecord,
    records.PresenceRecord,
    records.FailureRecord,
    records.JobRecord,
    records.JobBatchRecord,
    records.ReadRecord,
)

_logger = structlog.get_logger()


def compute_seal_threshold(state: LedgerState) -> int:
    """Return the size of the unsealed records, in bytes, at which a seal is due."""
    # A device's labels take about a fifth of the space of its row.
    device_count = len(state.devices) + state.labels.row_count // 5
    target_bytes = max(
        _SMALL_FLEET_SEAL_BYTES,
        _TARGET_SEAL_BYTES_PER_DEVICE * device_count,
        _SEAL_BYTES_PER_VERSION_ENTRY * len(state.versions),
    )
    return max(
        min(target_bytes, state.settings.seal_bytes),
        min(_MINIMUM_SEAL_BYTES_PER_DEVICE * device_count, _MAX_FLEET_SEAL_BYTES),
    )


def _can_free_space(state: LedgerState, payload_bytes: int) -> bool:
    """A seal copies the policy state. With an archive, it then replaces the previous copy."""
    policy_state = state.get_current_entry().policy_state
    return (
        policy_state is None
        or payload_bytes >= policy_state.length
        or bool(state.settings.retention.archive_url and not state.metadata.segments)
    )


class _Draft(NamedTuple):
    incarnation: int
    contents: SealContents
    policy_state: memoryview | None
    appends: RetriedAppends


class Sealer:
    def __init__(self, replica: Replica, store: ExtentStore, monitor: HeartbeatMonitor) -> None:
        self._replica, self._store, self._monitor = replica, store, monitor
        # Kept after a failure or a cancellation, so that a retry writes no second set of files.
        self._draft: _Draft | None = None
        self._trimmed_sequence = 0  # A lower bound: another voter may have trimmed further.
        # In ledger time: this process's last seal that kept no superseded device rows.
        self._full_seal_seconds = -math.inf
        self._has_unverified_extents = False  # In the last read-back before a trim.

    async def seal_if_due(self) -> None:
        """If another node takes over, return once it has sealed or this node has finished.

        The draft holds memory until then. It is resumed if publication returns first, so seals
        also finish while takeovers are more frequent than a seal takes.
        """
        if self._draft is None or not self._is_current(self._draft):
            self._draft = await self._capture_draft() if self._is_seal_due() else None
        while self._draft is not None and self._is_current(self._draft):
            if not self._is_publisher():
                await self._replica.wait_for_change(_SUSPENDED_POLL_SECONDS)
            elif await self._commit_draft(self._draft):
                break
        self._draft = None

    def _is_publisher(self) -> bool:
        return self._replica.state.publisher in (None, self._replica.node_name)

    def _is_current(self, draft: _Draft) -> bool:
        """Return whether the ledger could still accept the seal of `draft`."""
        return (
            draft.incarnation == self._replica.incarnation
            and draft.contents.previous_sequence == self._replica.state.seals[-1].sequence
        )

    async def wait_for_overdue_seal(self) -> None:
        """Keep the first version after an outage out of the seal of the versions before it."""
        deadline = time.monotonic() + _MAX_PUBLICATION_DELAY_SECONDS
        while self._is_overdue(self._replica.state.version) and time.monotonic() < deadline:
            await self._replica.wait_for_change(deadline - time.monotonic())

    def _is_overdue(self, version: int) -> bool:
        """Return whether `version` is unsealed, and older than a seal should span."""
        state, retention = self._replica.state, self._replica.state.settings.retention
        if version <= state.seals[-1].version or version not in state.versions:
            return False
        clock = state.metadata.clock
        now_seconds = clock.convert_to_wall_time(self._replica.clock.get_time())
        write_seconds = clock.convert_to_wall_time(state.versions[version].time_seconds)
        return now_seconds - write_seconds >= (
            get_erasure_interval(retention) or _MAX_UNSEALED_SECONDS
        )

    async def _capture_draft(self) -> _Draft | None:
        replica, incarnation = self._replica, self._replica.incarnation
        # A seal that reuses no block replaces a lost one from memory, and lets old rows expire.
        reuses_blocks = not (self._has_unverified_extents or self._is_erasure_seal_due())
        contents = capture_seal_contents(
            replica.state, replica.get_unsealed_records(), reuses_blocks=reuses_blocks
        )
        extent = contents.current_entry.policy_state
        try:
            policy_state = None if extent is None else await self._store.read(extent)
        except CorruptionError:
            # A newer version deletes this policy state. The next call captures that version.
            await replica.run_read_barrier()
            if replica.state.get_current_entry().policy_state != extent:
                return None
            raise
        return _Draft(incarnation, contents, policy_state, RetriedAppends(self._store.writer))

    async def _commit_draft(self, draft: _Draft) -> bool:
        """Return False if the write was cancelled before the record."""
        replica, (incarnation, contents, policy_state, appends) = self._replica, draft
        appends.start_attempt()
        with run_in_background():
            seal = await run_while(
                lambda: self._is_publisher() and self._is_current(draft),
                write_seal(contents, policy_state, appends),
            )
        if seal is None:
            _logger.info("seal cancelled", sequence=contents.sequence)
            return False
        reach_failpoint("seal.after_files")
        if await replica.commit_record(SealRecord(replica.node_name, incarnation, seal)):
            if not seal.device_changes:
                self._full_seal_seconds = replica.clock.get_time()
            _logger.info("sealed", sequence=seal.sequence, version=seal.version)
        reach_failpoint("seal.after_append")
        return True

    async def trim_if_due(self) -> None:
        replica = self._replica
        if replica.state.seals[-1].sequence <= self._trimmed_sequence:
            return
        self._trimmed_sequence = await replica.read_manifest_sequence()
        state, manifest = replica.state, build_manifest(replica.state)
        index = open_seal_index(state.seals, self._store.read)
        seals = [seal async for seal in index.iterate_seals_after(self._trimmed_sequence)]
        if not replica.is_embedded:
            await asyncio.sleep(_TRIM_DELAY_SECONDS)
        if not seals:
            return
        # Only the newest snapshot is needed to start; older ones may already be pruned.
        extents = [
            *(extent for seal in seals[:-1] for extent in seal.get_ledger_extents()),
            *seals[-1].get_extents(),
        ]

        def has_enough_copies(extent: Extent, names: Collection[str]) -> bool:
            locations = self._store.locations
            return locations.placement.domains.is_durable(names) and (
                len(seals) >= _PRESSURE_SEAL_COUNT
                or {*names, *locations.list_exempt_nodes()} >= set(self._store.get_holders(extent))
            )

        for extent in extents:
            reachable_names = filter(self._monitor.is_reachable, self._store.get_holders(extent))
            if not has_enough_copies(extent, list(reachable_names)):
                return
        verified_names = await self._store.verify_copies(extents)
        is_durable = self._store.locations.placement.domains.is_durable
        self._has_unverified_extents = not all(map(is_durable, verified_names.values()))
        for extent, names in verified_names.items():
            if not has_enough_copies(extent, names):
                raise UnavailableError(
                    f"a trim needs file={extent.file_name} on {self._store.get_holders(extent)}, "
                    f"but only {sorted(names)} verified it"
                )
        await replica.log.trim_records(manifest)
        reach_failpoint("seal.after_trim")
        self._trimmed_sequence = manifest.sequence

    def _is_erasure_seal_due(self) -> bool:
        interval_seconds = get_erasure_interval(self._replica.state.settings.retention)
        return 0 < interval_seconds <= self._replica.clock.get_time() - self._full_seal_seconds

    def _has_expiring_records(self) -> bool:
        """An idle ledger still logs clock readings, but another snapshot would erase nothing."""
        return not all(
            isinstance(decode_record(data), _IDLE_RECORD_TYPES)
            for _, data in self._replica.get_unsealed_records()
        )

    def _is_seal_due(self) -> bool:
        state = self._replica.state
        settings = state.settings
        # Pruning proceeds by whole seals, and 8 MiB of records can stand for 20 GB of payloads.
        prune_count = settings.retention.prune_after_versions
        version_count = state.version - state.seals[-1].version
        if version_count >= _MAX_VERSION_COUNT or (
            prune_count and version_count > prune_count // 2
        ):
            return True
        # Erasure also proceeds by whole seals.
        if self._is_erasure_seal_due():
            if (
                version_count
                or state.get_last_seal().device_changes
                or self._has_expiring_records()
            ):
                return True
            self._full_seal_seconds = self._replica.clock.get_time()  # The last one still serves.
        # Only sealed payloads can be archived or pruned, and a full disk brings no more records.
        resolved_count = state.count_sealable_updates()
        payload_bytes = resolved_count * get_max_payload_length(state.schema)
        if self._store.is_disk_space_low(payload_bytes) and _can_free_space(state, payload_bytes):
            return True
        if resolved_count >= _MAX_UPDATE_COUNT:
            return True
        record_count = state.sequence - state.seals[-1].sequence
        threshold_bytes = compute_seal_threshold(state)
        return (
            self._replica.unsealed_bytes >= threshold_bytes
            or record_count >= _MAX_RECORD_COUNT
            or self._is_overdue(state.seals[-1].version + 1)
        )
