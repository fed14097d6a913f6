"""The steps that change the voters while etcd has a quorum.

tests/log/membership_model checks them, and its rules are named here in capitals. etcd's membership
calls have no condition and can be delayed, so each is first recorded in the `VoterState` by a
compare-and-set. Any node may finish a recorded change, and the next one waits for it (ONE_CHANGE).
Without a VoterState, as in format 3, a node makes only the calls of its own rejoin, unrecorded.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Any, NamedTuple, NoReturn, TypeVar

import msgspec
import structlog

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import VOTER_COUNT, Member
from fedpace.log.etcd import keyspace, membership
from fedpace.log.etcd.failover import Failover, start_task
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gateway import Gateway
from fedpace.log.etcd.membership import EtcdMember
from fedpace.log.etcd.roster import Change, Roster, VoterState, create_roster
from fedpace.log.etcd.roster_tracker import RosterTracker
from fedpace.log.etcd.streams import close_streams
from fedpace.runtime.failpoints import reach_failpoint

_Result = TypeVar("_Result")

# Reading or replacing the state takes this many sequential calls to one member.
_CALLS_PER_REQUEST = 3
# Streams that take longer to close may be waiting for a blocked write.
_BLOCKED_WRITE_SECONDS = 0.5

_logger = structlog.get_logger()


class Membership(NamedTuple):
    """`members` is etcd's own list, which is at least as new as `state`."""

    state: VoterState | None
    members: list[EtcdMember]

    @property
    def voting_members(self) -> list[EtcdMember]:
        return [member for member in self.members if not member.is_learner]

    def is_voting(self, voter: Member) -> bool:
        return any(member.belongs_to(voter) for member in self.voting_members)


class VoterChanges:
    def __init__(
        self,
        gateway: Gateway,
        client: GateClient,
        rosters: RosterTracker,
        announce_roster: Callable[[Roster, float], Awaitable[object]],
    ) -> None:
        """`announce_roster` tells the ledger's readers of a roster before its new voter votes."""
        self._gateway, self._client, self._rosters = gateway, client, rosters
        self._announce_roster = announce_roster
        # Until the node has a replica, an announcement takes the time of the record before it.
        self.get_ledger_time: Callable[[], float] = lambda: 0.0
        self.failover = Failover(gateway, rosters.list_voters(), client.node_name)
        self.state: VoterState | None = None  # As last read.
        self._read_lock = asyncio.Lock()
        self._avoided_name = ""
        self.removed_name = ""  # While `remove_voter` runs.

    def follow_voters(self) -> None:
        voters = self._rosters.list_voters()
        self.failover.set_voters([voter for voter in voters if voter.name != self._avoided_name])

    def avoid_voter(self, name: str) -> None:
        """Read nothing from a member that may be damaged: a read could crash it. "" ends that."""
        self._avoided_name = name
        self.follow_voters()

    async def read_membership(self, source: Member | None = None) -> Membership:
        """Read after a barrier, and store the roster in this node's file (STORE_AFTER_BARRIER).

        Without `source`, any voter's member answers.
        """

        async def read_member(voter: Member) -> Membership:
            await keyspace.commit_barrier(self._gateway, voter)
            root = await keyspace.read_local_root(self._gateway, voter)
            members = await membership.list_members(self._gateway, voter)
            return Membership(root.voter_state if root else None, members)

        async with self._read_lock:
            current = await (read_member(source) if source else self._run_request(read_member))
            if current.state is not None and not _has_unlisted_voter(current):
                await self._rosters.store_roster(current.state.roster)
            self.state = current.state
        return current

    async def finish_change(self, source: Member | None = None) -> Membership:
        """Return the membership once no removal is in progress. A promotion may be."""
        while True:
            current = await self.read_membership(source)
            if (state := current.state) is None:
                return current
            if (roster := self._follow_cold_start(current)) is not None:
                await self._write_state(state, roster=roster, is_roster_stored=False)
            elif state.change is not None:
                member_id = state.change.member_id
                member = next((item for item in current.members if item.id == member_id), None)
                if member is not None and state.change.kind == "removal":
                    await self._remove_member(member, current)
                elif member is not None and member.is_learner:
                    return current
                is_promoted = member is not None and state.change.kind == "promotion"
                is_stored = state.is_roster_stored or is_promoted
                await self._write_state(state, change=None, is_roster_stored=is_stored)
            else:
                return current

    def _follow_cold_start(self, current: Membership) -> Roster | None:
        """Return the roster that must succeed a provisional one, whether or not that was used."""
        state = _require_state(current)
        if _has_unlisted_voter(current):
            pair = filter(current.is_voting, state.roster.voters)
            return state.restore_former_voter([voter.name for voter in pair])
        return state.roster.raise_epoch() if self._rosters.newest.overrides(state.roster) else None

    async def isolate_pair(self, current: Membership, pair: Sequence[Member]) -> Membership:
        """Remove every member but those of `pair`, and return once both have every commit.

        It removes a voter only from three (TWO_VOTERS), and abandons a promotion only by removing
        that member (ABORT_BY_REMOVAL).
        """
        while True:
            if (voter_count := sum(map(current.is_voting, pair))) != VOTER_COUNT - 1:
                raise UnavailableError(f"etcd has {voter_count} other voters, expected 2")
            members = [item for item in current.members if not any(map(item.belongs_to, pair))]
            if not members:
                break
            if (state := current.state) is None:
                await self._remove_member(members[0], current)
            elif state.change is None or state.change.kind == "promotion":
                member_id = state.change.member_id if state.change else members[0].id
                await self._write_state(state, change=Change("removal", member_id))
                reach_failpoint("gate.after_removal_record")
            current = await self.finish_change()
        # After the first barrier both ignore the removed member, so the second follows every entry
        # that it has committed with only one of them (SETTLED_PAIR).
        for _ in range(2):
            await asyncio.gather(*(keyspace.commit_barrier(self._gateway, item) for item in pair))
        return current

    async def remove_voter(self, name: str, removal_times: dict[str, list[float]]) -> None:
        """Remove `name` from etcd and then from the roster. Return once the other two store it."""
        self.removed_name = name
        try:
            await self._remove_from_etcd_and_roster(name, removal_times)
        finally:
            self.removed_name = ""

    async def _remove_from_etcd_and_roster(
        self, name: str, removal_times: dict[str, list[float]]
    ) -> None:
        current = await self.finish_change()
        state = _require_state(current)
        pair = [voter for voter in self._rosters.list_voters() if voter.name != name]
        if not state.is_confirmed or len(pair) != VOTER_COUNT - 1:
            raise UnavailableError(
                f"node={name} cannot leave the voters {state.roster.voter_names}"
            )
        if name in state.roster.voter_names:
            state = _require_state(await self.isolate_pair(current, pair))
        if name in state.roster.voter_names:  # Unless the other voter has just done this.
            state = await self._write_state(
                state,
                roster=state.roster.replace_nodes(
                    state.roster.nodes.values(), [voter.name for voter in pair]
                ),
                former_voter=state.roster.nodes[name],
                removal_times=removal_times,
            )
        await self._require_stored_roster(state.roster, pair)

    async def move_leadership_from(self, name: str) -> None:
        """Spare the others an election, if the voter `name` is etcd's leader."""
        voter = self._client.voters.get(name)
        others = [item for item in self._rosters.list_voters() if item.name != name]
        with contextlib.suppress(UnavailableError):
            if voter and await membership.find_leader(self._gateway, [voter, *others]) == voter:
                await membership.swap_leader(self._gateway, [voter, others[0]])

    async def add_learner(self, settled: Membership, voter: Member, pair: Sequence[Member]) -> int:
        """Return the new member's ID. `settled` is the result of `isolate_pair` for `pair`."""
        member_id = await membership.add_learner(self._gateway, pair[0], voter)
        if (state := settled.state) is not None:
            reach_failpoint("gate.before_promotion_record")
            nodes = (state.roster.nodes | {voter.name: voter}).values()
            roster = state.roster.replace_nodes(nodes, [item.name for item in (*pair, voter)])
            await self._write_state(
                state,
                roster=roster,
                change=Change("promotion", member_id),
                is_roster_stored=state.is_roster_stored and roster == state.roster,
            )
        return member_id

    async def promote_learner(self, member_id: int, pair: Sequence[Member]) -> None:
        """Repeat it until it returns. The caller's member exits if it is removed meanwhile."""
        current = await self.read_membership()
        if any(member.id == member_id for member in current.voting_members):
            return
        if (state := current.state) is not None:
            is_listed = self._client.node_name in state.roster.voter_names
            if state.change != Change("promotion", member_id) or not is_listed:
                raise UnavailableError(f"the promotion of member_id={member_id:x} is not recorded")
            if self._rosters.stored != state.roster:
                raise UnavailableError(f"this node has not stored epoch={state.roster.epoch}")
            if not state.is_roster_stored:  # STORE_BEFORE_PROMOTION
                await self._require_stored_roster(state.roster, pair)
                await self._announce_roster(state.roster, self.get_ledger_time())
        await membership.promote_member(self._gateway, pair[0], member_id)

    async def start_recording(self, members: Iterable[Member]) -> None:
        """Create the VoterState of an upgraded cluster, or confirm it. Release 0.3.0 reads none."""
        statuses = await self._client.read_statuses()
        state = (await self.read_membership()).state
        if sum(status.is_running for status in statuses.values()) < VOTER_COUNT:
            return
        if state is None:
            await self._replace_state(None, VoterState(create_roster(members), is_confirmed=False))
        elif not state.is_confirmed and all(status.roster_epoch for status in statuses.values()):
            await self._write_state(state, is_confirmed=True)
        await self._require_stored_roster(self._rosters.newest, self._rosters.list_voters())

    async def update_nodes(self, state: VoterState, roster: Roster) -> None:
        """Record `roster`, which has the voters of `state` but other addresses or spare nodes."""
        await self._write_state(state, roster=roster)

    async def _require_stored_roster(self, roster: Roster, voters: Sequence[Member]) -> None:
        async def require_epoch(name: str) -> None:
            if (epoch := await self._client.request_roster_store(name)) < roster.epoch:
                raise UnavailableError(f"node={name} stores epoch={epoch}, expected {roster.epoch}")

        await asyncio.gather(*(require_epoch(voter.name) for voter in voters))

    async def _remove_member(self, member: EtcdMember, current: Membership) -> None:
        voters = [voter for voter in self._rosters.list_voters() if not member.belongs_to(voter)]
        if not voters:
            raise UnavailableError(f"no voter remains beside {member} in {current.members}")
        await self._close_streams(list(filter(current.is_voting, voters)), member.id)
        try:
            await membership.remove_member(self._gateway, voters[0], member.id)
        except UnavailableError:  # Another node may have removed it first.
            if any(item.id == member.id for item in (await self.read_membership()).members):
                raise
        _logger.info("removed an etcd member", name=member.name, member_id=f"{member.id:x}")

    async def _close_streams(self, voters: list[Member], member_id: int) -> None:
        async def abort_writes() -> NoReturn:
            while True:
                await asyncio.sleep(_BLOCKED_WRITE_SECONDS)
                names = [voter.name for voter in voters]
                await asyncio.gather(*map(self._client.abort_blocked_writes, names))

        aborting_task = start_task(abort_writes())
        try:
            await close_streams(self._gateway, voters, member_id)
        finally:
            aborting_task.cancel()

    async def _write_state(self, state: VoterState, **fields: Any) -> VoterState:
        successor = msgspec.structs.replace(state, revision=state.revision + 1, **fields)
        await self._replace_state(state, successor)
        return successor

    async def _replace_state(self, state: VoterState | None, successor: VoterState) -> None:
        """Raise if the state is neither `state` nor, from a repeated write, `successor`."""
        gateway = self._gateway

        async def replace_state(voter: Member) -> bool:
            # The write's condition makes a stale root harmless, so the first read needs no commit.
            root = await keyspace.read_local_root(gateway, voter)
            if root is None or root.voter_state != state:
                root = await keyspace.read_root(gateway, voter)
            while root and root.voter_state == state:
                # A trim also changes the manifest, and fails this write.
                if await keyspace.replace_manifest(
                    gateway, voter, root._replace(voter_state=successor), root.manifest
                ):
                    return True
                root = await keyspace.read_root(gateway, voter)
            return root is not None and root.voter_state == successor

        if not await self._run_request(replace_state):
            raise UnavailableError("another node has changed the voters meanwhile")
        self._rosters.adopt_roster(successor.roster)

    async def _run_request(self, request: Callable[[Member], Awaitable[_Result]]) -> _Result:
        try:
            return await self.failover.run_request(request, _CALLS_PER_REQUEST)
        except CorruptionError as error:  # It says nothing about this node's own member.
            raise UnavailableError(str(error)) from error


def _require_state(current: Membership) -> VoterState:
    if current.state is None:
        raise UnavailableError("the voters are fixed until the cluster has format 4")
    return current.state


def _has_unlisted_voter(current: Membership) -> bool:
    """Return whether a cold start has given the former voter a vote that etcd's roster lacks.

    No node may store that roster (STORE_ONLY_INCLUSIVE).
    """
    state = current.state
    if state is None or state.former_voter is None:
        return False
    return any(
        member.belongs_to(state.former_voter)
        and not any(map(member.belongs_to, state.roster.voters))
        for member in current.voting_members
    )
