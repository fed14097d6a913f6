"""What this node knows about the roster: its own file, and newer ones that it has heard of.

A roster from another node only selects whom to call. It is never stored: an empty disk that copied
a former voter's roster would act as a second old disk.
"""

import asyncio
import contextlib
import random
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial

import msgspec
import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.records import VOTER_COUNT, Member
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gate_messages import ROSTER_CALL, RosterMessage, SupervisorStatus
from fedpace.log.etcd.roster import FIXED_EPOCH, Roster, read_roster_file, write_roster_file
from fedpace.log.etcd.threads import run_to_completion
from fedpace.transport.peers import PeerClient

_logger = structlog.get_logger()

_CALL_TIMEOUT_SECONDS = 2.0
_OPTIONAL_TIMEOUT_SECONDS = 1.0  # A lost node delays every cold start by this.
# The spare nodes that one search asks. All of them would cost N squared calls in an outage.
_ASKED_SPARE_COUNT = 4


class RosterTracker:
    """`peer_client` must check no identity: every voter that this node knows may be gone."""

    def __init__(
        self,
        directory: MemberDirectory,
        own_member: Member,
        configured_voters: Sequence[Member],
        peer_client: PeerClient,
        on_change: Callable[[], None],
    ) -> None:
        self._directory, self._own_member = directory, own_member
        self._peer_client, self._on_change = peer_client, on_change
        self.stored = read_roster_file(directory.roster_path)
        self.newest = self.stored or Roster(tuple(configured_voters))
        # From `node.toml` or the ledger, which have a moved node's address before the roster does.
        self._other_addresses = {voter.name: voter for voter in configured_voters}
        self._moved_voters: dict[str, Member] = {}
        self._write_lock = asyncio.Lock()

    @property
    def stored_epoch(self) -> int:
        return self.stored.epoch if self.stored else FIXED_EPOCH

    def list_voters(self) -> list[Member]:
        """Return the voters of the newest roster, each at the address where it answers."""
        addresses = self._moved_voters | {self._own_member.name: self._own_member}
        return [addresses.get(voter.name, voter) for voter in self.newest.voters]

    def is_outdated(self, members: Mapping[str, Member]) -> bool:
        """Return whether the file lists other nodes or addresses than the ledger's `members`."""
        if self.stored is None:
            return False
        return self.stored.nodes.keys() != members.keys() or not all(
            _is_listed(member, self.stored) for member in members.values()
        )

    def set_ledger_members(self, members: Iterable[Member]) -> None:
        self._other_addresses = {member.name: member for member in members if member.is_voter}
        if self.newest.epoch == FIXED_EPOCH:
            self._set_newest(Roster(tuple(self._other_addresses.values())))

    def adopt_roster(self, roster: Roster | None) -> None:
        if roster is not None and roster.epoch > self.newest.epoch:
            self._set_newest(roster)

    async def store_roster(self, roster: Roster) -> None:
        """`roster` must have been read after a barrier, and after the one stored before it."""
        if roster.epoch > self.newest.epoch or roster.cluster_token != self.newest.cluster_token:
            self._set_newest(roster)
        try:
            await self._write_roster(roster)
        except OSError as error:  # `stored` stays behind, which prevents a promotion.
            _logger.warning("cannot store the roster", cause=str(error))

    async def store_cold_start_roster(self, roster: Roster) -> None:
        """`roster` must follow from the newest log of a cold start. A failure changes nothing."""
        try:
            await self._write_roster(roster)
        except OSError as error:
            raise UnavailableError(
                f"node={self._own_member.name} cannot store the roster: {error}"
            ) from error
        self.adopt_roster(roster)

    async def _write_roster(self, roster: Roster) -> None:
        async with self._write_lock:
            if roster != self.stored and not (self.stored and self.stored.overrides(roster)):
                await run_to_completion(
                    partial(write_roster_file, self._directory.roster_path, roster)
                )
                self.stored = roster

    async def search_roster(self) -> None:
        """Ask the known voters, and some other nodes if one of them does not answer."""
        roster = self.newest
        voters = [voter for voter in roster.voters if voter.name != self._own_member.name]
        replies = await self._ask_nodes(voters)
        moved_voters = {}
        if len(replies) < len(voters):
            spares = random.sample(roster.spares, min(len(roster.spares), _ASKED_SPARE_COUNT))
            nodes = {node.name: node for node in spares} | self._other_addresses
            others = [node for node in nodes.values() if node not in voters]
            moved_voters = {
                name: reply.member
                for name, reply in (await self._ask_nodes(others)).items()
                if name not in replies
            }
        if self.newest == roster:
            previous_voters, self._moved_voters = self.list_voters(), moved_voters
            if self.list_voters() != previous_voters:
                self._on_change()

    async def ask_spares(self) -> None:
        """Learn of a later roster from any spare node that answers, before a cold start.

        Two old disks exceed the fault bound, and would otherwise start as their earlier cluster.
        """
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_OPTIONAL_TIMEOUT_SECONDS):
                await self._ask_nodes(self.newest.spares)

    async def can_join_cold_start(self, node: Member) -> bool:
        """Return whether a roster with `node` would need no node that does not answer."""
        spares = [spare for spare in self.newest.spares if spare.name != node.name]
        replies = await self._ask_nodes([node, *spares])
        reply = replies.get(node.name)
        return reply is not None and (reply.roster is not None or len(replies) > len(spares))

    async def confirm_roster(
        self, statuses: Mapping[str, SupervisorStatus], *, has_old_disk: bool = False
    ) -> None:
        """Raise unless a cold start may use the newest roster, whose nodes reported `statuses`.

        No node outside a roster votes until two nodes of it have stored a later one. Only one of
        those disks can be old. If one is empty, the later roster may be on any node.

        With `has_old_disk`, the logs prove that one disk is old, and a second could be too. Half of
        the spare nodes must then answer. A pair lasts only while no spare does, so it needs none.
        """
        roster = self.newest
        epochs = [status.roster_epoch for status in statuses.values()]
        if max(epochs) > roster.epoch:
            await self.search_roster()
            raise UnavailableError(f"a node has a later roster than epoch={roster.epoch}")
        if FIXED_EPOCH in epochs:
            await self._require_spares(statuses, len(roster.spares), "an empty disk")
        elif has_old_disk and len(roster.voters) == VOTER_COUNT and not roster.is_provisional:
            await self._require_spares(statuses, len(roster.spares) // 2, "an old disk")

    async def _require_spares(
        self, statuses: Mapping[str, SupervisorStatus], required_count: int, fault: str
    ) -> None:
        """Raise unless `required_count` spare nodes know no later roster, or are declared lost."""
        roster = self.newest
        lost_names = {name for status in statuses.values() for name in status.lost_names}
        replies = await self._ask_nodes(roster.spares)
        if self.newest != roster:
            raise UnavailableError(f"a node has a later roster than epoch={roster.epoch}")
        absent_names = {spare.name for spare in roster.spares} - replies.keys() - lost_names
        if (missing_count := required_count - len(roster.spares) + len(absent_names)) > 0:
            count = f"{missing_count} of " if missing_count < len(absent_names) else ""
            raise UnavailableError(
                f"a voter has {fault}, so a cold start also needs "
                f"{count}{' and '.join(sorted(absent_names))}. If they are lost for good, list "
                f"them in the file {self._directory.lost_nodes_path} of a voter"
            )

    async def answer_call(self, body: bytes) -> bytes:
        """Exchange rosters with a node of the same installation."""
        request = msgspec.msgpack.decode(body, type=RosterMessage)
        # An empty disk has only `node.toml`, and the caller's roster may lack this node's move.
        is_known = self.stored is None and _is_listed(request.member, self.newest)
        if not (is_known or _is_same_installation(request, self._build_message())):
            return msgspec.msgpack.encode(RosterMessage(self._own_member))
        self.adopt_roster(request.roster)
        return msgspec.msgpack.encode(self._build_message())

    async def send_roster(self, node: Member) -> None:
        """Tell `node` who the voters are. With an empty disk, it may know none that remains."""
        await self._ask_nodes([node])

    async def _ask_nodes(self, nodes: Iterable[Member]) -> dict[str, RosterMessage]:
        body = msgspec.msgpack.encode(self._build_message())
        replies: dict[str, RosterMessage] = {}

        async def ask_node(node: Member) -> None:
            with contextlib.suppress(UnavailableError):
                data = await self._peer_client.call(
                    node, ROSTER_CALL, body, timeout_seconds=_CALL_TIMEOUT_SECONDS
                )
                replies[node.name] = msgspec.msgpack.decode(data, type=RosterMessage)
                self.adopt_roster(replies[node.name].roster)

        own_name = self._own_member.name
        await asyncio.gather(*(ask_node(node) for node in nodes if node.name != own_name))
        return replies

    def _build_message(self) -> RosterMessage:
        return RosterMessage(self._own_member, self.stored, self.newest.cluster_token)

    def _set_newest(self, roster: Roster) -> None:
        if roster != self.newest:
            self.newest, self._moved_voters = roster, {}
            self._on_change()


def _is_listed(member: Member, roster: Roster | None) -> bool:
    listed = roster.nodes.get(member.name) if roster else None
    return listed is not None and listed.peer_address == member.peer_address


def _is_same_installation(first: RosterMessage, second: RosterMessage) -> bool:
    """Linked installations share a certificate authority and node names, but no address."""
    if first.cluster_token and first.cluster_token == second.cluster_token:
        return True
    # A node with an empty disk has no token, and a recovery creates a new one.
    flags = _is_listed(first.member, second.roster), _is_listed(second.member, first.roster)
    return all(flags) if first.roster and second.roster else any(flags)
