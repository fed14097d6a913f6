"""Saves an upload one round trip where etcd's leader is in a distant site.

Ordinarily the payload goes to that site, the confirmation returns, and then the record goes there.
Instead the record follows the payload at once, to a holder in the leader's failure domain. That
holder, the delegate, appends it after its own fsync. The writer has fsynced before it sends the
record, so the log still never refers to a payload that is not durable. See journal/sites.md.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import NoReturn

from fedpace.errors import UnavailableError
from fedpace.extents.copy_locations import CopyLocations
from fedpace.ledger.records import Extent, Member
from fedpace.log.etcd.log import EtcdLog
from fedpace.transport.calls import Call
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer

# Without extents it only measures the round trip. Release 0.3.0 has no handler.
_APPEND = Call[tuple[list[Extent], bytes], int]("append_stored", tuple[list[Extent], bytes], int)
# Below this round trip, larger batches gain more than the saved trip.
DISTANT_SECONDS = 0.01
# A failed delegate delays its uploads by the timeout. They then commit in the ordinary way.
_TIMEOUT_SECONDS, _RETRY_SECONDS = 1.0, 5.0
_REFRESH_SECONDS = 1.0


class Delegation:
    """Both ends of the call. Keep `run` running."""

    def __init__(
        self, log: EtcdLog, locations: CopyLocations, server: PeerServer, client: PeerClient
    ) -> None:
        self._log, self._locations, self._client = log, locations, client
        self._distant_leader: str | None = None
        # The least of all measurements, since a busy peer is not a distant one.
        self._round_trip_seconds = defaultdict[Member, float](lambda: math.inf)
        self._is_refresh_requested, self._retry_time = asyncio.Event(), 0.0
        serve_call(server, _APPEND, self._append_stored_record)

    def is_active(self) -> bool:
        return self._distant_leader is not None and time.monotonic() >= self._retry_time

    def request_refresh(self) -> None:
        """Call it after a slow write. An idle node, or one with near peers, then sends nothing."""
        self._is_refresh_requested.set()

    def find_delegate(self, extents: Collection[Extent]) -> Member | None:
        """Return a holder of all `extents` whose copy, with this node's, makes them durable."""
        placement, node_name = self._locations.placement, self._locations.node_name
        domains = placement.domains
        if not self.is_active() or any(node_name not in item.holders for item in extents):
            return None
        for name in sorted(set.intersection(*(set(item.holders) for item in extents))):
            is_near_leader = domains.count_domains([name, self._distant_leader or ""]) == 1
            if is_near_leader and domains.is_durable([node_name, name]):
                return placement.members[name]
        return None

    async def append_record(self, extents: list[Extent], record: bytes) -> int:
        """As `LedgerLog.append_record`. This node must have fsynced `extents`."""
        if (delegate := self.find_delegate(extents)) is None:
            raise UnavailableError("no holder is near etcd's leader")
        try:
            request = extents, record
            return await send_call(self._client, delegate, _APPEND, request, _TIMEOUT_SECONDS)
        except UnavailableError:
            self._retry_time = time.monotonic() + _RETRY_SECONDS
            raise

    async def run(self, report_distance: Callable[[bool], None]) -> NoReturn:
        while True:
            await self._is_refresh_requested.wait()
            self._is_refresh_requested.clear()
            leader = None
            with suppress(UnavailableError):
                leader = await self._find_distant_leader()
            self._distant_leader = leader
            report_distance(leader is not None)
            await asyncio.sleep(_REFRESH_SECONDS)

    async def _find_distant_leader(self) -> str | None:
        name, placement = await self._log.read_leader_name(), self._locations.placement
        if placement.domains.count_domains([name, self._locations.node_name]) < 2:
            return None
        member, start_time = placement.members[name], time.monotonic()
        if self._round_trip_seconds[member] >= DISTANT_SECONDS:
            await send_call(self._client, member, _APPEND, ([], b""), _TIMEOUT_SECONDS)
            seconds = min(self._round_trip_seconds[member], time.monotonic() - start_time)
            self._round_trip_seconds[member] = seconds
        return name if self._round_trip_seconds[member] >= DISTANT_SECONDS else None

    async def _append_stored_record(self, request: tuple[list[Extent], bytes]) -> int:
        extents, record = request
        if not extents:
            return 0
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                for extent in extents:
                    await self._locations.disk.wait_for_write(extent)
        except TimeoutError:
            raise UnavailableError(f"no copy within timeout_seconds={_TIMEOUT_SECONDS}") from None
        return await self._log.append_record(record)
