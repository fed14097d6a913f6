"""Keeps three working voters: observes the nodes, and executes what `voter_planner.py` decides.

The first serving voter by name makes the changes. That only avoids duplicate work, and any voter
that shuts down removes an absent one itself.
"""

import asyncio
import itertools
import time
from collections import Counter
from typing import NoReturn

import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.records import VOTER_COUNT, Member, VoterRecord
from fedpace.ledger.voters import can_change_voters
from fedpace.log.etcd.failover import start_task
from fedpace.log.etcd.roster import Roster, VoterState
from fedpace.log.etcd.supervisor import EtcdSupervisor
from fedpace.server.redundancy.voter_planner import (
    NOT_VOTING_TIMEOUT_SECONDS,
    Observation,
    Removal,
    VoterPlanner,
)
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from fedpace.server.replica.replica import Replica

_INTERVAL_SECONDS = 0.5
# A longer interval means that this process was paused, which must count against no member.
_MAX_INTERVAL_SECONDS = 2.0
# An invited node has this long to begin its join before another one is invited.
_INVITATION_SECONDS = 5.0
_ROSTER_SEND_INTERVAL_SECONDS = 5.0
_JOIN_STATUS_TIMEOUT_SECONDS = 5.0  # The joining node's link may be full.

_logger = structlog.get_logger()


class VoterManager:
    def __init__(
        self, replica: Replica, supervisor: EtcdSupervisor, monitor: HeartbeatMonitor
    ) -> None:
        self._replica, self._supervisor, self._monitor = replica, supervisor, monitor
        self._client, self._changes = supervisor.client, supervisor.changes
        self._observations: dict[str, Observation] = {}
        self._invitation_counts: Counter[str] = Counter()
        self._next_invitation_time = 0.0
        self._invited_node: Member | None = None
        self._working_names: list[str] = []
        self._last_failure = ""
        supervisor.changes.get_ledger_time = replica.clock.get_time
        supervisor.before_stop = self._remove_absent_voter

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._observe_nodes())
            group.create_task(self._change_voters())
            group.create_task(self._send_rosters())

    def _is_active(self) -> bool:
        """Without a quorum, it may be this node that is cut off."""
        return self._supervisor.get_status().is_running and self._replica.has_quorum

    def _is_first_voter(self) -> bool:
        """A voter runs no manager until it serves and the ledger lists its vote."""
        members = self._replica.state.members
        names = [
            name
            for name in self._working_names
            if self._monitor.has_answered(name) and name in members and members[name].is_voter
        ]
        return (names or self._working_names)[:1] == [self._replica.node_name]

    async def _observe_nodes(self) -> NoReturn:
        step_time = time.monotonic()
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            statuses = await self._client.read_statuses() if self._is_active() else {}
            previous_time, step_time = step_time, time.monotonic()
            self._working_names = sorted(
                name
                for name, status in statuses.items()
                if status.is_voting and not status.has_failed_check
            )
            if statuses:
                elapsed_seconds = min(step_time - previous_time, _MAX_INTERVAL_SECONDS)
                self._observations = {
                    name: self._observe_node(name, name in statuses, elapsed_seconds)
                    for name in {*self._replica.state.members, *self._client.voters}
                }
            elif not self._supervisor.get_status().is_running:
                self._observations = {}

    def _observe_node(self, name: str, has_status: bool, elapsed_seconds: float) -> Observation:
        """Only a node that serves answers heartbeats, but a voter's supervisor answers earlier."""
        previous = self._observations.get(name, Observation())
        is_answering = self._monitor.has_answered(name)
        is_in_roster = name in self._client.voters
        is_absent = not (has_status if is_in_roster else is_answering)
        is_idle = is_in_roster and name not in self._working_names
        return Observation(
            answering_seconds=is_answering * (previous.answering_seconds + elapsed_seconds),
            absent_seconds=is_absent * (previous.absent_seconds + elapsed_seconds),
            not_voting_seconds=is_idle * (previous.not_voting_seconds + elapsed_seconds),
            is_stopped=self._monitor.is_stopped(name),
            invitation_count=self._invitation_counts[name],
            full_seconds=self._monitor.is_full(name) * (previous.full_seconds + elapsed_seconds),
            awaits_first_vote=not is_in_roster or (is_idle and previous.awaits_first_vote),
        )

    async def _change_voters(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            try:
                if self._is_active() and can_change_voters(self._replica.state.metadata):
                    voter_count = len(self._client.voters)
                    await self._make_next_change()
                    if len(self._client.voters) < voter_count:  # The invitation follows at once.
                        await self._make_next_change()
            except UnavailableError as error:  # The next interval repeats it.
                if str(error) != self._last_failure:
                    _logger.warning("cannot change the voters", cause=str(error))
                self._last_failure = str(error)

    async def _make_next_change(self) -> None:
        state = self._changes.state
        if state is None or not state.is_confirmed:
            if self._is_first_voter() and len(self._working_names) == VOTER_COUNT:
                await self._changes.start_recording(self._replica.state.members.values())
            return
        if not self._is_first_voter():
            return
        if self._invited_node and self._invited_node.name in self._client.voters:
            self._invited_node = None  # Asking it after its next removal would cost a timeout.
        planner = self._create_planner(state)
        removal = planner.plan_removal()
        if removal is not None and removal.successors is None:
            return await self._remove_voter_without_stall(planner, removal)
        await self._reconcile_with_ledger(state)
        if removal is not None and removal.spares_join and await self._is_progressing(removal.name):
            return
        if len(self._working_names) == VOTER_COUNT and removal is None:
            self._invitation_counts.clear()
        elif time.monotonic() >= self._next_invitation_time:
            if removal is None:
                # Between distant sites, a node needs many seconds to enter the roster.
                node, names = self._invited_node, planner.plan_invitations()
                if names and not (node and await self._client.is_joining(node)):
                    await self._invite_first_usable(names, is_dry_run=False)
            elif await self._invite_first_usable(removal.successors or [], is_dry_run=True):
                await self._remove_voter_without_stall(planner, removal)

    async def _is_progressing(self, name: str) -> bool:
        """Return whether the voter is joining, and has made progress within the timeout."""
        status = await self._client.read_status(name, _JOIN_STATUS_TIMEOUT_SECONDS)
        if status.is_voting and not status.has_failed_check:  # Its join has just ended.
            return True
        return status.phase == "joining" and status.stalled_seconds < NOT_VOTING_TIMEOUT_SECONDS

    def _create_planner(self, state: VoterState) -> VoterPlanner:
        metadata = self._replica.state.metadata
        return VoterPlanner(
            state,
            metadata.members,
            metadata.lost_domains,
            [name for name, reason in metadata.absences.items() if reason == "leaving"],
            self._observations,
            metadata.settings.repair.rebuild_after_seconds,
            self._replica.clock.get_time(),
        )

    async def _remove_absent_voter(self) -> None:
        """Call it at a shutdown. The other voter may do the same, and stop once it has finished."""
        removal, rosters = start_task(self._repeat_removal()), self._supervisor.rosters
        try:
            while not removal.done() and len((rosters.stored or rosters.newest).voters) > 2:
                await asyncio.wait([removal], timeout=_INTERVAL_SECONDS)
            await asyncio.wait([removal], timeout=_INTERVAL_SECONDS)
        finally:
            removal.cancel()

    async def _repeat_removal(self) -> None:
        while (state := self._changes.state) and self._supervisor.get_status().is_running:
            planner = self._create_planner(state)
            if (removal := planner.plan_removal(is_shutting_down=True)) is None:
                return
            try:
                return await self._remove_voter(planner, removal)
            except UnavailableError:
                if len(await self._client.read_statuses()) != VOTER_COUNT - 1:
                    return
                await self._changes.read_membership()

    async def _remove_voter_without_stall(self, planner: VoterPlanner, removal: Removal) -> None:
        if removal.name in self._working_names:
            await self._client.release_voter(removal.name)
            await self._changes.move_leadership_from(removal.name)
        await self._remove_voter(planner, removal)

    async def _remove_voter(self, planner: VoterPlanner, removal: Removal) -> None:
        await self._check_remaining_voters(removal)
        _logger.warning("removing a voter", name=removal.name, reason=removal.reason)
        await self._changes.remove_voter(removal.name, planner.build_removal_times(removal))
        self._working_names = [name for name in self._working_names if name != removal.name]

    async def _check_remaining_voters(self, removal: Removal) -> None:
        """They must reach each other, since both may commit through the third."""
        pair = [name for name in self._client.voters if name != removal.name]

        async def check_voter(name: str, other_name: str) -> None:
            reachable_names, does_commit = await asyncio.gather(
                self._client.list_reachable_names(name), self._client.request_barrier(name)
            )
            if removal.successors is None and removal.name in reachable_names:
                raise UnavailableError(f"node={name} still reaches node={removal.name}")
            if other_name not in reachable_names or not does_commit:
                raise UnavailableError(f"node={name} does not commit with node={other_name}")

        await asyncio.gather(*itertools.starmap(check_voter, itertools.permutations(pair, 2)))

    async def _invite_first_usable(self, names: list[str], *, is_dry_run: bool) -> bool:
        """Return whether one of the nodes `names` can run etcd."""
        for name in names:
            if (member := self._replica.state.members.get(name)) is None:
                continue
            self._invitation_counts[name] += not is_dry_run
            self._next_invitation_time = time.monotonic() + _INVITATION_SECONDS
            self._invited_node = None if is_dry_run else member
            try:
                await self._client.invite_node(member, is_dry_run=is_dry_run)
            except UnavailableError as error:
                _logger.warning("a node cannot become a voter", name=name, cause=str(error))
                continue
            if is_dry_run:
                self._next_invitation_time = 0.0
            else:
                _logger.info("invited a node to vote", name=name)
            return True
        return False

    async def _reconcile_with_ledger(self, state: VoterState) -> None:
        """The ledger decides the nodes and their addresses, and the roster which of them vote."""
        roster, metadata = state.roster, self._replica.state.metadata
        if self._build_roster(roster) != roster:
            await self._replica.run_read_barrier()
            if (updated := self._build_roster(roster)) != roster:
                await self._changes.update_nodes(state, updated)
        elif (
            len(roster.voters) == VOTER_COUNT
            and roster.epoch > metadata.roster_epoch
            and roster.voter_names == self._working_names
            and any(metadata.members.get(voter.name) != voter for voter in roster.voters)
        ):
            # A promotion announces itself, but a cold start can also give a node its vote back.
            await self._replica.commit_record(VoterRecord(roster.epoch, list(roster.voters)))

    def _build_roster(self, roster: Roster) -> Roster:
        nodes = dict(self._replica.state.members)
        for voter in roster.voters:
            nodes[voter.name] = nodes.get(voter.name, voter).copy_etcd_ports(voter)
        return roster.replace_nodes(nodes.values(), roster.voter_names)

    async def _send_rosters(self) -> NoReturn:
        """Tell the nodes that do not serve who the voters are, since they may not find them."""
        while True:
            await asyncio.sleep(_ROSTER_SEND_INTERVAL_SECONDS)
            if self._is_first_voter() and self._changes.state is not None:
                members = self._replica.state.members.values()
                nodes = [item for item in members if not self._monitor.is_reachable(item.name)]
                await asyncio.gather(*map(self._supervisor.rosters.send_roster, nodes))
