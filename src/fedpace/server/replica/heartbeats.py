"""Which members answer, as a hint for assigning work. Safety never depends on it."""

import asyncio
import itertools
import math
from collections.abc import Callable, Collection

import msgspec

from fedpace.errors import UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.ledger.records import Member
from fedpace.server.replica.replica import Replica
from fedpace.transport.calls import Call
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer, PeerStoppedError

INTERVAL_SECONDS = 0.25
_TIMEOUT_SECONDS = 1.5
# Each interval probes all voters, and this many of the other members in turn.
_OTHER_MEMBER_COUNT = 12


class Heartbeat(msgspec.Struct, frozen=True):
    can_publish: bool
    # The publisher, if it is another node and its last heartbeat to the sender had `can_publish`.
    healthy_publisher: str | None = None
    available_bytes: float = math.inf  # Above the reserve of the sender's disk.
    is_repairing: bool = False
    can_write: bool = True  # A full disk counts as writable.


_HEARTBEAT = Call[None, Heartbeat]("heartbeat", None, Heartbeat)


def select_members(members: Collection[Member], round_index: int) -> list[Member]:
    others = [member for member in members if not member.is_voter]
    round_count = math.ceil(len(others) / _OTHER_MEMBER_COUNT) or 1
    voters = [member for member in members if member.is_voter]
    return voters + others[round_index % round_count :: round_count]


class HeartbeatMonitor:
    """Every node answers heartbeats. Voters also send them, since only voters publish."""

    def __init__(
        self, replica: Replica, peer_client: PeerClient | None, store: ExtentStore | None = None
    ) -> None:
        self._store = store  # Reports its free space, and learns that of the others.
        self._replica, self._peer_client = replica, peer_client
        self._heartbeats: dict[str, Heartbeat | None] = {}
        self._stopped_names: set[str] = set()
        self.check_own_disk: Callable[[], bool] = lambda: True  # Returns whether it takes writes.

    def register_handler(self, peer_server: PeerServer, can_publish: Callable[[], bool]) -> None:
        async def answer_heartbeat(_: None) -> Heartbeat:
            publisher = self._replica.state.publisher
            heartbeat = self._heartbeats.get(publisher) if publisher else None
            is_healthy = heartbeat is not None and heartbeat.can_publish
            space = self._store.locations.disk.space if self._store else None
            available_bytes = space.get_available_bytes() if space else math.inf
            return Heartbeat(
                can_publish(),
                publisher if is_healthy else None,
                available_bytes,
                is_repairing=self._is_repairing(),
                can_write=self.check_own_disk(),
            )

        serve_call(peer_server, _HEARTBEAT, answer_heartbeat)

    def is_reachable(self, name: str) -> bool:
        """A member counts as reachable until a heartbeat fails."""
        return name not in self._heartbeats or self._heartbeats[name] is not None

    def has_answered(self, name: str) -> bool:
        """As `is_reachable`, but False before the member's first answer."""
        return name == self._replica.node_name or self._heartbeats.get(name) is not None

    def can_hold_copies(self, name: str) -> bool:
        """As `is_reachable`, but False while the member's disk takes no write."""
        if name == self._replica.node_name:
            return self.check_own_disk()
        heartbeat = self._heartbeats.get(name, Heartbeat(can_publish=True))
        return heartbeat is not None and heartbeat.can_write

    def has_all_copies(self, name: str) -> bool:
        if name == self._replica.node_name:
            return not self._is_repairing()
        return (heartbeat := self._heartbeats.get(name)) is not None and not heartbeat.is_repairing

    def _is_repairing(self) -> bool:
        return self._store is not None and self._store.is_repairing()

    def is_full(self, name: str) -> bool:
        return self._store is not None and self._store.locations.is_full(name)

    def is_stopped(self, name: str) -> bool:
        """Return whether the member's host refused the last heartbeat's connection."""
        return name in self._stopped_names

    def can_publish(self, name: str) -> bool:
        """Return the member's own answer, or if it is unreachable, that of the other voters."""
        if (heartbeat := self._heartbeats.get(name, Heartbeat(can_publish=True))) is not None:
            return heartbeat.can_publish
        return any(item and item.healthy_publisher == name for item in self._heartbeats.values())

    async def run(self) -> None:
        probes: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            for round_index in itertools.count():
                for member in select_members(self._replica.state.members.values(), round_index):
                    is_idle = (name := member.name) not in probes or probes[name].done()
                    if name != self._replica.node_name and self._peer_client and is_idle:
                        probes[name] = group.create_task(
                            self._probe_member(self._peer_client, member)
                        )
                await asyncio.sleep(INTERVAL_SECONDS)

    async def _probe_member(self, peer_client: PeerClient, member: Member) -> None:
        try:
            heartbeat = await send_call(peer_client, member, _HEARTBEAT, None, _TIMEOUT_SECONDS)
            self._heartbeats[member.name] = heartbeat
            if self._store is not None:
                self._store.locations.peer_available_bytes[member.name] = heartbeat.available_bytes
        except UnavailableError as error:
            self._heartbeats[member.name] = None
            if isinstance(error, PeerStoppedError):
                self._stopped_names.add(member.name)
                return
        self._stopped_names.discard(member.name)
