"""Decides when a node whose member is stopped joins the running cluster.

Safety does not depend on it. It keeps a removed voter from taking its vote back before the other
voters have chosen a successor.
"""

import asyncio
import contextlib
import time

import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.records import VOTER_COUNT, Member
from fedpace.log.etcd import keyspace
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gateway import Gateway
from fedpace.log.etcd.roster_tracker import RosterTracker
from fedpace.log.etcd.voter_changes import Membership, VoterChanges

_logger = structlog.get_logger()

_INVITATION_SECONDS = 10.0
# A member that another node has removed leaves that node this long to change the roster too.
_REMOVAL_SECONDS = 15.0
# A vote that has not moved after this long is missing, and no longer only in transit.
_TRANSFER_SECONDS = 60.0


class Candidacy:
    def __init__(
        self,
        own_member: Member,
        gateway: Gateway,
        client: GateClient,
        rosters: RosterTracker,
        changes: VoterChanges,
    ) -> None:
        self._own_member, self._gateway, self._client = own_member, gateway, client
        self._rosters, self._changes = rosters, changes
        self.invitation = asyncio.Event()
        # Why the member is stopped: its last event, or the voters that it then found absent.
        self.reason = "the node is starting"
        self.cold_start_failure = ""  # As the coordinator reports it.
        self._invitation_end_time = self._removal_end_time = self._transfer_end_time = 0.0
        # A voter that was removed while its node was down returns without an invitation, once.
        self._may_return = True

    def accept_invitation(self) -> None:
        self._invitation_end_time = time.monotonic() + _INVITATION_SECONDS
        self.invitation.set()
        if not self._is_former_voter():
            self.begin_transfer()

    def begin_transfer(self) -> None:
        """Call it when this node takes another node's vote, or gives its own to another."""
        self._transfer_end_time = time.monotonic() + _TRANSFER_SECONDS

    def end_transfer(self) -> None:
        self._transfer_end_time = 0.0

    def is_transferring(self) -> bool:
        return time.monotonic() < self._transfer_end_time

    def record_start(self) -> None:
        self._may_return, self._invitation_end_time, self._removal_end_time = False, 0.0, 0.0

    def record_exit(self) -> None:
        """Call it when a running member has ended, which it also does at its removal."""
        self._removal_end_time = time.monotonic() + _REMOVAL_SECONDS

    def may_vote(self) -> bool:
        name, voters, state = self._own_member.name, self._client.voters, self._changes.state
        if name in voters or state is None or len(voters) == VOTER_COUNT:
            return name in voters
        is_invited = time.monotonic() < self._invitation_end_time
        return is_invited or (self._is_former_voter() and self._may_return)

    async def read_quorum_of_others(self) -> Membership | None:
        """Return the membership if this node may vote, and two others commit without it."""
        if not self.may_vote():
            return None
        statuses = await self._client.read_statuses()
        coordinator_status = statuses.get(min(self._client.voters))
        self.cold_start_failure = (
            coordinator_status.cold_start_failure if coordinator_status else ""
        )
        if any(status.removed_name == self._own_member.name for status in statuses.values()):
            return None
        others = self._client.get_other_voters()
        # A supervisor that does not answer may be paused while its member works.
        if len(others) == VOTER_COUNT - 1 and all(
            statuses[other.name].is_running for other in others if other.name in statuses
        ):
            with contextlib.suppress(UnavailableError):
                await keyspace.commit_barrier(self._gateway, others[0])
                current = await self._changes.finish_change()
                is_unchanged = others == self._client.get_other_voters()
                may_join = is_unchanged and self.may_vote() and not self._is_being_removed(current)
                return current if may_join else None
        if absent_names := sorted(other.name for other in others if other.name not in statuses):
            reason = f"etcd has no quorum, and a cold start needs {' and '.join(absent_names)}"
            reason += f" ({self._client.describe_status_failures(absent_names)})"
            if reason != self.reason:
                self.reason = reason
                _logger.info("etcd is waiting", reason=reason)
        # A voter with an earlier roster may know no other current voter, and cannot ask for it.
        epoch = self._rosters.newest.epoch
        if absent_names or any(status.roster_epoch != epoch for status in statuses.values()):
            await self._rosters.search_roster()
        return None

    def _is_former_voter(self) -> bool:
        former_voter = self._changes.state.former_voter if self._changes.state else None
        return former_voter is not None and former_voter.name == self._own_member.name

    def _is_being_removed(self, current: Membership) -> bool:
        return (
            current.state is not None
            and self._own_member.name in current.state.roster.voter_names
            and not current.is_voting(self._own_member)
            and time.monotonic() < self._removal_end_time
        )
