"""Restarts etcd when two or three members have stopped. The first voter by name coordinates.

1. Every member stops, also one that is still running: it could win an election with an old log.
2. Each reports its log, and a second round confirms that none has started since.
3. The member with the newest log starts alone, and tells which members are voters.
4. One other voter starts. No client can reach either until they have compared their data. If it
   differs, both stop, and the next attempts pair each of them with the third.
5. Both restart with their client ports. The third rejoins by itself once these two have a quorum.

A command carries the nonce of the member's report, so a restart or a newer attempt invalidates it.
The coordinator keeps no state on disk, and an interrupted attempt is repeated from step 1.
"""

import asyncio
import secrets
from collections.abc import Mapping

import structlog

from fedpace.errors import UnavailableError
from fedpace.storage.etcd import recovery_plan
from fedpace.storage.etcd.gate_client import GateClient
from fedpace.storage.etcd.gate_messages import StartCommand, StopReport, SupervisorStatus
from fedpace.storage.etcd.gateway import Gateway, get_peer_url
from fedpace.storage.etcd.membership import EtcdMember, list_members, map_peer_urls
from fedpace.storage.etcd.process import InitialCluster
from fedpace.storage.etcd.wal import WalState
from fedpace.storage.failpoints import reach_failpoint

_logger = structlog.get_logger()

POLL_SECONDS = 0.1
_IDLE_POLL_SECONDS = 0.5
_MAX_RETRY_SECONDS = 5.0


class ColdStartCoordinator:
    def __init__(self, client: GateClient, gateway: Gateway) -> None:
        self._client = client
        self._gateway = gateway
        # Why the last attempt failed, until etcd runs again.
        self.failure = ""
        # The first two members whose data differed, until etcd runs again.
        self._diverged_names: list[str] = []

    async def run(self) -> None:
        attempt_count = 0
        while True:
            statuses = await self._client.read_statuses()
            running_count = sum(status.is_running for status in statuses.values())
            diverged_names = recovery_plan.find_diverged_names(statuses)
            if running_count >= 2:
                attempt_count, self.failure, self._diverged_names = 0, "", []
                await asyncio.sleep(_IDLE_POLL_SECONDS)
            elif len(statuses) < len(self._client.voters):
                self.failure = ""
                await asyncio.sleep(POLL_SECONDS)
            elif any(statuses[name].phase == "starting" for name in diverged_names):
                # It verifies its checksums, which may identify the damaged copy, and then stops.
                await asyncio.sleep(POLL_SECONDS)
            else:
                self._diverged_names = self._diverged_names or diverged_names
                try:
                    await self._start_cluster(attempt_count)
                except UnavailableError as error:
                    self.failure = str(error)
                    _logger.warning("etcd cold start failed", reason=self.failure)
                    await asyncio.sleep(min(_MAX_RETRY_SECONDS, POLL_SECONDS * attempt_count))
                attempt_count += 1

    async def _start_cluster(self, attempt_count: int) -> None:
        reports = await self._stop_members()
        reach_failpoint("gate.after_stop")
        if recovery_plan.is_new_installation(reports):
            await self._bootstrap_cluster(reports)
            return
        usable_logs = recovery_plan.rank_logs(reports, attempt_count)
        logs = recovery_plan.exclude_diverged_log(
            usable_logs, reports, self._diverged_names, attempt_count
        )
        attempt_id = secrets.token_hex(16)
        first_name, members = await self._start_first_member(logs, reports, attempt_id)
        reach_failpoint("gate.after_first_start")
        voters = list(self._client.voters.values())
        second_name, keeps_data = recovery_plan.choose_second_member(
            first_name, logs, reports[first_name], members, voters, attempt_count
        )
        if len(logs) < len(usable_logs) and not keeps_data:
            raise recovery_plan.DivergenceError(self._diverged_names)
        _logger.info(
            "etcd cold start",
            positions={name: log.position for name, log in logs.items()},
            started=[first_name, second_name],
        )
        initial_cluster = None if keeps_data else InitialCluster(map_peer_urls(members, voters))
        command = StartCommand(reports[second_name].nonce, initial_cluster, attempt_id=attempt_id)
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
        return reports

    async def _bootstrap_cluster(self, reports: Mapping[str, StopReport]) -> None:
        peer_urls = {name: str(get_peer_url(voter)) for name, voter in self._client.voters.items()}
        initial_cluster = InitialCluster(peer_urls, token=secrets.token_hex(16))
        for name, report in reports.items():
            await self._client.start_member(name, StartCommand(report.nonce, initial_cluster))
            reach_failpoint("gate.during_bootstrap")
        await self._wait_until_running(list(reports))

    async def _start_first_member(
        self, logs: Mapping[str, WalState], reports: dict[str, StopReport], attempt_id: str
    ) -> tuple[str, list[EtcdMember]]:
        """Start the voting member with the newest log. Return its name and its member list."""
        for name, log in logs.items():
            recovery_plan.validate_first_log(name, log, reports)
            command = StartCommand(reports[name].nonce, is_first=True, attempt_id=attempt_id)
            await self._client.start_member(name, command)
            while not (await self._read_started_status(name)).has_replayed_log:
                await asyncio.sleep(POLL_SECONDS / 2)
            members = await list_members(self._gateway, self._client.voters[name])
            if recovery_plan.is_voting_member(log, members):
                return name, members
            # Before a learner's promotion, every commit needed both of the other members.
            reports[name] = await self._client.stop_member(name)
        raise recovery_plan.DataLossError("no voting member has a usable log")

    async def _wait_until_running(self, names: list[str]) -> None:
        while not all([(await self._read_started_status(name)).is_running for name in names]):
            await asyncio.sleep(POLL_SECONDS)

    async def _read_started_status(self, name: str) -> SupervisorStatus:
        """Raise if the member has stopped. Its supervisor stops it if the start takes too long."""
        status = await self._client.read_status(name)
        if status.phase not in ("starting", "running"):
            raise UnavailableError(f"etcd on node={name} did not start: {status.member_reason}")
        return status
