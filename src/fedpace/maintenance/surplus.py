"""Deletes the copies that this node made for another node, once their holders have them again.

Such a copy never counted toward a write, since a present node holds every file that was written to
it. It is deleted only after every holder has read back all of the file's retained extents.

Nodes can disagree about the holders, so two rules keep them from each relying on the other's copy:

1. A node confirms a copy only while it is a holder by its own placement.
2. A node deletes only if its placement has not changed since before it asked for confirmations.

A node that confirmed therefore deletes only on later confirmations, which need copies that exist.
"""

import asyncio
import time

from fedpace.extents.bandwidth import BandwidthLimiter
from fedpace.extents.names import has_kind
from fedpace.extents.placement import COPY_COUNT, Placement
from fedpace.extents.runs import ByteRange
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.history.retention import Retention
from fedpace.maintenance.replica_scan import ReplicaScan

_POLL_SECONDS = 1.0
# A repair that was in flight during a pass can create a deleted file again.
_MAX_INTERVAL_SECONDS = 3600.0
_MAX_RETRY_SECONDS = 60.0


class SurplusCollector:
    def __init__(self, store: ExtentStore, ledger: LedgerView, retention: Retention) -> None:
        self._store, self._ledger, self._retention = store, ledger, retention
        self._rate_limiter = BandwidthLimiter(store.config.repair_bytes_per_second)
        self._placement: Placement | None = None  # Of the last pass.
        self._due_time = self._retry_seconds = 0.0

    async def collect_surplus(self) -> float:
        """Run a pass after each change of the placement, and again while it leaves any surplus."""
        locations, start_time = self._store.locations, time.monotonic()
        placement = locations.placement
        if (
            (placement is self._placement and start_time < self._due_time)
            or len(placement.present_nodes) <= COPY_COUNT
            or locations.node_name not in placement.present_nodes
            or not self._retention.is_manifest_known
            or self._store.is_repairing()
        ):
            return _POLL_SECONDS
        if placement is not self._placement:
            self._retry_seconds = 0.0
        is_finished = await self.delete_surplus_files()
        self._retry_seconds = min(2 * self._retry_seconds or 1.0, _MAX_RETRY_SECONDS)
        delay_seconds = _MAX_INTERVAL_SECONDS if is_finished else self._retry_seconds
        end_time = time.monotonic()
        self._placement = placement
        self._due_time = end_time + max(delay_seconds, end_time - start_time)
        return _POLL_SECONDS

    async def delete_surplus_files(self) -> bool:
        """Return whether none is left."""
        store, placement = self._store, self._store.locations.placement
        file_names = {
            name
            async for names in store.locations.disk.iterate_file_names()
            for name in names
            if not has_kind(name, "state")  # The next version supersedes it.
        }
        confirmed_names, unconfirmed_names = set[str](), set[str]()

        def is_surplus(item: ByteRange) -> bool:
            return (
                item.file_name in file_names
                and item.file_name not in unconfirmed_names
                and store.locations.node_name not in placement.get_holders(item)
            )

        scan = ReplicaScan(store, self._ledger, self._retention, is_selected=is_surplus)
        async for extents in scan.iterate_unconfirmed_extents():
            await self._rate_limiter.consume_bytes(sum(extent.length for extent in extents))
            names = sorted({name for item in extents for name in placement.get_holders(item)})
            batches = [[e for e in extents if name in placement.get_holders(e)] for name in names]
            for failures in await asyncio.gather(*map(store.list_unconfirmed, names, batches)):
                unconfirmed_names.update(extent.file_name for extent in failures)
            for extent in extents:
                is_durable = placement.domains.is_durable(placement.get_holders(extent))
                (confirmed_names if is_durable else unconfirmed_names).add(extent.file_name)
            if store.locations.placement is not placement:
                return False
        if scan.skipped_parts:  # They may refer to further extents of these files.
            return False
        # No scan lists the extents of an archive's gap, so none was confirmed.
        unconfirmed_names |= confirmed_names & scan.retained.unarchived_file_names
        for file_name in confirmed_names - unconfirmed_names:
            async with store.surplus_lock:
                if store.locations.placement is not placement:
                    return False
                await store.locations.disk.delete_file(file_name)
        return not unconfirmed_names
