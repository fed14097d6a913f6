"""Restarts etcd when it has no quorum. It needs the whole roster, whose first name coordinates.

1. Every member stops, also one that is still running: it could win an election with an old log.
2. Each reports its log, and a second round confirms that none has started since, and that no
   node has a later roster.
3. In every other attempt, each member with free space verifies a copy of its data. A verified
   member is preferred below, and only its database may be copied to another.
4. One member gets the entries of any newer log, starts alone, and tells which members are voters.
   If the only other voter has a full disk, the former voter first returns to the roster.
5. One other starts, and accepts only the first as a peer (`isolation.py`): with an old or empty
   disk, it could elect a removed member that still runs. The first has applied every removal.
   No client can reach either until they have compared their data. If it differs, both stop.
6. Both restart with their client ports. A third rejoins by itself once these two have a quorum.

A command carries the nonce of the member's report, so a restart or a newer attempt invalidates it.
The coordinator keeps no state on disk, and an interrupted attempt is repeated from step 1.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Mapping

import msgspec
import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.records import VOTER_COUNT
from fedpace.log.etcd import log_transfer, recovery_plan
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gate_messages import (
    Command,
    SetRosterCommand,
    StartCommand,
    StopReport,
    SupervisorStatus,
)
from fedpace.log.etcd.gateway import get_peer_url
from fedpace.log.etcd.membership import EtcdMember, map_peer_urls
from fedpace.log.etcd.process import InitialCluster
from fedpace.log.etcd.roster import FIXED_EPOCH, VoterState
from fedpace.log.etcd.roster_tracker import RosterTracker
from fedpace.runtime.failpoints import reach_failpoint

_logger = structlog.get_logger()

POLL_SECONDS = 0.1
_IDLE_POLL_SECONDS = 0.5
_MAX_RETRY_SECONDS = 5.0
# About 20 s, since a barrier without a quorum ends at its timeout.
_MAX_FAILED_BARRIER_COUNT = 6
# Once the plan can do without the last member's result, that gets as long again, plus this.
_VERIFICATION_MARGIN_SECONDS = 3.0


class ColdStartCoordinator:
    """Cancel `run` when the roster changes."""

    def __init__(self, client: GateClient, rosters: RosterTracker) -> None:
        self._client = client
        self._rosters = rosters
        # Why the last attempt failed, until etcd runs again.
        self.failure = ""
        # The members whose data differed, until etcd runs again.
        self._diverged_pairs: set[recovery_plan.NamePair] = set()
        self._failed_barrier_count = 0

    async def run(self) -> None:
        attempt_count = 0
        while True:
            statuses = await self._client.read_statuses()
            if await self._is_cluster_running(statuses):
                attempt_count, self.failure, self._diverged_pairs = 0, "", set()
                await asyncio.sleep(_IDLE_POLL_SECONDS)
            elif len(statuses) < len(self._client.voters):
                self.failure = ""
                await asyncio.sleep(POLL_SECONDS)
            else:
                self._diverged_pairs |= recovery_plan.find_diverged_pairs(statuses)
                try:
                    # Under an outdated roster, the stop would interrupt a working member.
                    await self._rosters.confirm_roster(statuses)
                    await self._start_cluster(attempt_count)
                except UnavailableError as error:
                    self.failure = str(error)
                    _logger.warning("etcd cold start failed", reason=self.failure)
                    await asyncio.sleep(min(_MAX_RETRY_SECONDS, POLL_SECONDS * attempt_count))
                attempt_count += 1

    async def _is_cluster_running(self, statuses: Mapping[str, SupervisorStatus]) -> bool:
        """Two members do not count if one cannot commit, since the third needs both to rejoin."""
        voting_count = sum(status.is_voting for status in statuses.values())
        running = [name for name, status in statuses.items() if status.is_running]
        is_third_waiting = voting_count == 2 and len(statuses) == len(self._client.voters)
        if is_third_waiting and any(await asyncio.gather(*map(self._is_member_stalled, running))):
            self._failed_barrier_count += 1
        else:
            self._failed_barrier_count = 0
        return voting_count >= 2 and self._failed_barrier_count < _MAX_FAILED_BARRIER_COUNT

    async def _is_member_stalled(self, name: str) -> bool:
        """Return whether the member is known not to commit. Being unreachable is no evidence."""
        with contextlib.suppress(UnavailableError):
            return not await self._client.request_barrier(name)
        return False

    async def _start_cluster(self, attempt_count: int) -> None:
        await self._rosters.ask_spares()
        reports = await self._stop_members()
        reach_failpoint("gate.after_stop")
        if recovery_plan.is_new_installation(reports):
            await self._bootstrap_cluster(reports)
            return
        # A faulty member can start and then crash or hang. If one is likely, verification is first.
        is_fault_likely = self._failed_barrier_count > 0 or not all(
            report.has_free_space for report in reports.values()
        )
        self._failed_barrier_count = 0
        if (attempt_count + is_fault_likely) % 2:
            reports = await self._verify_members(reports, needs_all=attempt_count >= 2)
        rotation_count, attempt_id = attempt_count // 2, secrets.token_hex(16)
        first_name, members = await self._start_first_member(reports, rotation_count, attempt_id)
        reach_failpoint("gate.after_first_start")
        voters = list(self._client.voters.values())
        voting_names = recovery_plan.list_voting_names(members, voters)
        try:
            second_name, keeps_data = recovery_plan.choose_second_member(
                first_name, reports, members, voting_names, self._diverged_pairs, rotation_count
            )
        except recovery_plan.FullDiskError:
            if len(voters) < VOTER_COUNT:
                await self._recall_former_voter(first_name, reports)
            raise
        _logger.info(
            "etcd cold start",
            positions={name: item.wal.position for name, item in reports.items() if item.wal},
            verified=[name for name, item in reports.items() if item.is_verified],
            started=[first_name, second_name],
        )
        if second_name not in voting_names:
            if self._rosters.newest.epoch == FIXED_EPOCH:
                reports[first_name] = await self._client.stop_member(first_name)
            else:
                state = await self._stop_and_read_state(first_name, reports)
                await self._store_roster(state, voting_names, second_name, reports)
            new_voter = self._client.voters[second_name]
            await log_transfer.add_voter(self._client, first_name, members, new_voter, reports)
            members = await self._start_alone(first_name, reports, attempt_id)
        initial_cluster = None if keeps_data else InitialCluster(map_peer_urls(members, voters))
        command = StartCommand(
            reports[second_name].nonce,
            initial_cluster,
            attempt_id=attempt_id,
            partner_certificate=reports[first_name].certificate,
            roster=self._rosters.newest,
            temporary_certificates=_list_temporary_certificates(reports),
        )
        await self._client.start_member(second_name, command)
        reach_failpoint("gate.after_second_start")
        await self._wait_until_running([first_name, second_name])

    async def _stop_members(self) -> dict[str, StopReport]:
        names = list(self._client.voters)
        results = await asyncio.gather(*map(self._client.stop_member, names))
        reports = dict(zip(names, results, strict=True))
        statuses = await self._client.read_statuses()
        for name, report in reports.items():
            if name not in statuses or statuses[name].nonce != report.nonce:
                raise UnavailableError(f"node={name} did not stay stopped")
        has_old_disk = recovery_plan.has_old_disk(reports)
        await self._rosters.confirm_roster(statuses, has_old_disk=has_old_disk)
        return reports

    async def _recall_former_voter(self, first_name: str, reports: dict[str, StopReport]) -> None:
        """If the former voter answers, add it to the pair's roster. That ends this attempt."""
        state = await self._stop_and_read_state(first_name, reports)
        if (voter := state.former_voter) and await self._rosters.can_join_cold_start(voter):
            _logger.warning("a cold start recalls the former voter", name=voter.name)
            await self._store_roster(state, list(reports), voter.name, reports)

    async def _stop_and_read_state(self, name: str, reports: dict[str, StopReport]) -> VoterState:
        """Return the state after the whole log of `name`, and update that member's report."""
        state, log = reports[name].voter_state, reports[name].wal
        report = await self._client.stop_member(name)
        if state is None:  # It was not verified, or has since received another member's entries.
            await self._client.start_verification(name, Command(report.nonce))
            while (await self._client.read_status(name)).phase == "starting":
                await asyncio.sleep(POLL_SECONDS)
            report = await self._client.stop_member(name)
            state = report.voter_state
        if state is None or not (log and report.wal and log.position == report.wal.position):
            raise UnavailableError(f"the data of node={name} needs a verification")
        reports[name] = report
        return state

    async def _store_roster(
        self,
        state: VoterState,
        pair_names: list[str],
        new_name: str,
        reports: Mapping[str, StopReport],
    ) -> None:
        """Make every later cold start need `new_name`, before it votes (STORE_BEFORE_ADDITION).

        The files may be behind `state`, and an old disk may hold any roster up to that one
        (ROSTER_FROM_LOG).
        """
        roster = state.build_cold_start_roster(pair_names, new_name)
        if roster is None or roster.epoch < self._rosters.newest.epoch:
            raise UnavailableError(
                f"node={new_name} cannot vote beside {pair_names}: the roster in etcd's log has "
                f"epoch={state.roster.epoch} and voters={state.roster.voter_names}"
            )
        # This node is last, since a change of its roster cancels the attempt.
        for name in sorted(reports, key=lambda name: name == self._client.node_name):
            await self._client.set_roster(name, SetRosterCommand(reports[name].nonce, roster))

    async def _bootstrap_cluster(self, reports: Mapping[str, StopReport]) -> None:
        peer_urls = {name: str(get_peer_url(voter)) for name, voter in self._client.voters.items()}
        initial_cluster = InitialCluster(peer_urls, token=secrets.token_hex(16))
        for name, report in reports.items():
            await self._client.start_member(name, StartCommand(report.nonce, initial_cluster))
            reach_failpoint("gate.during_bootstrap")
        await self._wait_until_running(list(reports))

    async def _verify_members(
        self, reports: Mapping[str, StopReport], *, needs_all: bool
    ) -> dict[str, StopReport]:
        """Return new reports with the results. Each supervisor limits the time of its check."""
        for name, report in reports.items():
            await self._client.start_verification(name, Command(report.nonce))
        reach_failpoint("gate.during_verification")
        unfinished_names = await self._wait_for_verifications(reports, needs_all)
        verified_reports = await self._stop_members()
        for name, report in verified_reports.items():
            if report.is_verified is None:
                raise UnavailableError(f"node={name} restarted during its verification")
        for name in unfinished_names:  # False would let the plan trust it after another's fault.
            verified_reports[name] = msgspec.structs.replace(
                verified_reports[name], is_verified=None
            )
        return verified_reports

    async def _wait_for_verifications(
        self, reports: Mapping[str, StopReport], needs_all: bool
    ) -> list[str]:
        """Return the members that have not finished. Damaged data can make etcd hang."""
        start_time = last_needed_time = time.monotonic()
        while True:
            statuses = {name: await self._client.read_status(name) for name in self._client.voters}
            names = [name for name, status in statuses.items() if status.phase == "starting"]
            now = time.monotonic()
            verified_count = sum(status.is_verified for status in statuses.values())
            if needs_all or recovery_plan.needs_results(names, reports, verified_count):
                last_needed_time = now
            allowed_seconds = 2 * (last_needed_time - start_time) + _VERIFICATION_MARGIN_SECONDS
            if not names or now - start_time > allowed_seconds:
                return names
            await asyncio.sleep(POLL_SECONDS)

    async def _start_first_member(
        self, reports: dict[str, StopReport], rotation_count: int, attempt_id: str
    ) -> tuple[str, list[EtcdMember]]:
        """Start a voting member with every committed entry. Return its name and its member list."""
        names = list(recovery_plan.rank_logs(reports, rotation_count))
        evidence = "no voting member has a usable log"
        for name in recovery_plan.rank_first_members(names, reports, self._diverged_pairs):
            for source_name in reversed(names):
                if recovery_plan.describe_missing_entries(name, reports):
                    await log_transfer.copy_newer_entries(self._client, source_name, name, reports)
            if missing_entries := recovery_plan.describe_missing_entries(name, reports):
                evidence = missing_entries
                continue
            members = await self._start_alone(name, reports, attempt_id)
            if recovery_plan.is_voting_member(reports[name].wal, members):
                return name, members
            # Before a learner's promotion, every commit needed both of the other members.
            reports[name] = await self._client.stop_member(name)
        raise recovery_plan.DataLossError(evidence)

    async def _start_alone(
        self, name: str, reports: Mapping[str, StopReport], attempt_id: str
    ) -> list[EtcdMember]:
        """Return the member list after the whole log."""
        command = StartCommand(
            reports[name].nonce,
            is_first=True,
            attempt_id=attempt_id,
            roster=self._rosters.newest,
            temporary_certificates=_list_temporary_certificates(reports),
        )
        await self._client.start_member(name, command)
        while not (await self._read_started_status(name)).has_replayed_log:
            await asyncio.sleep(POLL_SECONDS / 2)
        # This node may be unable to reach the member's ports.
        return await self._client.list_members(name)

    async def _wait_until_running(self, names: list[str]) -> None:
        while not all([(await self._read_started_status(name)).is_running for name in names]):
            await asyncio.sleep(POLL_SECONDS)

    async def _read_started_status(self, name: str) -> SupervisorStatus:
        """Raise if the member has stopped. Its supervisor stops it if the start takes too long."""
        status = await self._client.read_status(name)
        if status.phase not in ("starting", "running"):
            raise UnavailableError(f"etcd on node={name} did not start: {status.member_reason}")
        return status


def _list_temporary_certificates(reports: Mapping[str, StopReport]) -> list[bytes]:
    certificates = [report.temporary_certificate for report in reports.values()]
    return certificates if all(certificates) else []
