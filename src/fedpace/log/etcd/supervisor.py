"""Runs a voter's etcd member, and gates every start of it.

A node cannot tell whether its own disk is current, and etcd with an old disk silently loses
acknowledged writes. So the member never simply restarts:

- If the other two have a quorum, it is replaced by an empty learner, which catches up and is then
  promoted (`catch_up.py`).
- Otherwise it waits for a cold start, which needs all three nodes (`cold_start.py`).

A running member that needs a snapshot also gets it without serving clients (`snapshot_guard.py`).
At most one activity owns the member at a time. It ends with etcd stopped and the phase "waiting".
"""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path

import msgspec
import structlog
from yarl import URL

from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.ledger.records import VOTER_COUNT, Member
from fedpace.log.etcd import keyspace, membership, wal
from fedpace.log.etcd.catch_up import CatchUp
from fedpace.log.etcd.cold_member import ColdMember
from fedpace.log.etcd.cold_start import POLL_SECONDS, ColdStartCoordinator
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gate_messages import (
    BARRIER_CALL,
    EXTEND_LOG_CALL,
    MEMBERS_CALL,
    REACHABLE_CALL,
    READ_LOG_CALL,
    START_CALL,
    STATUS_CALL,
    STOP_CALL,
    VERIFY_CALL,
    Command,
    ExtendLogCommand,
    Phase,
    ReadLogCommand,
    StartCommand,
    StopReport,
    SupervisorStatus,
)
from fedpace.log.etcd.gateway import Gateway, get_peer_url
from fedpace.log.etcd.health import HealthMonitor
from fedpace.log.etcd.member import LocalMember
from fedpace.log.etcd.process import (
    find_etcd,
    kill_orphans,
    resolve_listen_address,
)
from fedpace.log.etcd.raft_log import LogTail
from fedpace.log.etcd.threads import run_to_completion
from fedpace.transport.peers import PeerClient, PeerHandler, PeerServer
from fedpace.transport.tls import TlsFiles

__all__ = ["EtcdSupervisor", "SupervisorStatus", "find_etcd", "prepare_bootstrap"]

_logger = structlog.get_logger()

# The limit for passing the gate doubles after each timeout, so that any database size passes.
# In a rejoin it applies to each stage, since all of them together take about 100 round trips.
_START_TIMEOUT_SECONDS = 30.0
_MAX_RETRY_SECONDS = 5.0
_TRANSFER_TIMEOUT_SECONDS = 0.5
_MAX_TAIL_BYTES = 8 << 20


def prepare_bootstrap(etcd_directory: Path) -> None:
    """Permit a new cluster. It is created once all three voters have this permission."""
    directory = MemberDirectory(etcd_directory)
    directory.create_marker(directory.bootstrap_path)


class EtcdSupervisor:
    def __init__(
        self,
        directory: Path,
        *,
        node_name: str,
        voters: Sequence[Member],
        bind_host: str,
        tls: TlsFiles,
        peer_server: PeerServer,
        peer_client: PeerClient,
    ) -> None:
        names = sorted({voter.name for voter in voters})
        if len(names) != VOTER_COUNT or node_name not in names:
            raise InputError(
                f"voters must be {VOTER_COUNT} nodes that include node={node_name}, got {names}"
            )
        self._handlers: dict[str, PeerHandler] = {
            STATUS_CALL: self._handle_status,
            BARRIER_CALL: self._handle_barrier,
            MEMBERS_CALL: self._handle_members,
            REACHABLE_CALL: self._handle_reachable,
            STOP_CALL: self._handle_stop,
            START_CALL: self._handle_start,
            VERIFY_CALL: self._handle_verify,
            READ_LOG_CALL: self._handle_read_log,
            EXTEND_LOG_CALL: self._handle_extend_log,
        }
        self._bind_host = bind_host
        self._gateway = Gateway(tls)
        self._client = GateClient(node_name, voters, peer_client, self._handlers)
        self._member = LocalMember(
            MemberDirectory(directory), self._client.voters[node_name], tls, self._gateway
        )
        self._catch_up = CatchUp(self._member, self._gateway, self._restart_timeout)
        self._cold_member = ColdMember(self._member, self._gateway, self._client)
        self._health = HealthMonitor(self._member, self._gateway, self._client)
        self._coordinator = ColdStartCoordinator(self._client, self._gateway)
        self._coordinator_name = names[0]
        self._is_coordinator = node_name == self._coordinator_name
        self._reported_failure = ""
        self._phase: Phase = "waiting"
        self._reason = "the node is starting"
        self._nonce = secrets.token_hex(16)
        self._failure_count = 0
        self._start_timeout_seconds = _START_TIMEOUT_SECONDS
        self._timeout: asyncio.Timeout | None = None  # Of the activity's current step.
        self._activity: asyncio.Task[None] | None = None
        self._lock = asyncio.Lock()
        # Set while `run` is active and no earlier etcd process is left.
        self._task_group: asyncio.TaskGroup | None = None
        for name, handler in self._handlers.items():
            peer_server.add_handler(name, handler)

    def set_voters(self, voters: Sequence[Member]) -> None:
        """Use new addresses for the other voters. Their names never change."""
        other_names = {voter.name for voter in self._client.get_other_voters()}
        self._client.voters.update({item.name: item for item in voters if item.name in other_names})

    def get_status(self) -> SupervisorStatus:
        process = self._member.process
        failure = self._coordinator.failure if self._is_coordinator else self._reported_failure
        return SupervisorStatus(
            phase=self._phase,
            reason="" if self._phase == "running" else failure or self._reason,
            member_reason=self._reason,
            cold_start_failure=failure,
            nonce=self._nonce,
            has_replayed_log=self._member.has_replayed_log,
            is_voting=self._phase == "running"
            or (self._phase == "joining" and self._catch_up.is_voting),
            is_private=self._member.is_private,
            fingerprint=self._cold_member.fingerprint,
            attempt_id=self._cold_member.attempt_id,
            process_id=process.pid if process else None,
            database_bytes=self._health.database_bytes,
            is_verified=bool(self._member.is_verified),
        )

    async def check_member_commits(self) -> bool:
        """Return whether this node's member applies a new Raft entry now."""
        return bool(await keyspace.select_committing_voters(self._gateway, [self._member.voter]))

    async def is_member_stalled(self) -> bool:
        """Return whether the member failed its latest health check, and still commits nothing."""
        return self._health.has_failed_check and not await self.check_member_commits()

    async def list_unreachable_voters(self, timeout_seconds: float) -> list[str]:
        return await self._health.list_unreachable_voters(timeout_seconds)

    async def run(self) -> None:
        """Supervise etcd until cancelled. InputError means that it is missing or has no port."""
        find_etcd()
        await asyncio.to_thread(kill_orphans, self._member.directory)
        await asyncio.to_thread(self._member.directory.delete_copy)
        self._member.listen_address = await asyncio.to_thread(
            resolve_listen_address, self._bind_host, self._member.voter
        )
        try:
            async with asyncio.TaskGroup() as task_group:
                self._task_group = task_group
                if self._is_coordinator:
                    task_group.create_task(self._coordinator.run())
                try:
                    await self._rejoin_when_possible()
                finally:
                    self._task_group = None
                    await self._resign_leadership()
        finally:
            await self._member.stop()
            await self._gateway.close()

    def get_running_url(self) -> URL | None:
        return get_peer_url(self._member.voter) if self._phase == "running" else None

    async def transfer_leadership(self, names: Sequence[str]) -> None:
        if self._phase == "running":
            await self._member.transfer_leadership(names)

    async def _resign_leadership(self) -> None:
        """Spare the others an election timeout."""
        names = [other.name for other in self._client.get_other_voters()]
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_TRANSFER_TIMEOUT_SECONDS):
                await self.transfer_leadership(names)

    async def _rejoin_when_possible(self) -> None:
        while True:
            nonce = self._nonce
            if self._phase == "waiting" and await self._check_quorum_of_others():
                async with self._lock:
                    if nonce == self._nonce:
                        others = self._client.get_other_voters()
                        rejoin = partial(self._catch_up.rejoin_cluster, others)
                        self._start_activity("joining", partial(self._run_member, rejoin))
            if self._activity is not None:
                await asyncio.wait([self._activity])
            await asyncio.sleep(
                min(_MAX_RETRY_SECONDS, POLL_SECONDS * (1 + self._failure_count**2))
            )

    async def _check_quorum_of_others(self) -> bool:
        statuses = await self._client.read_statuses()
        coordinator_status = statuses.get(self._coordinator_name)
        self._reported_failure = coordinator_status.cold_start_failure if coordinator_status else ""
        others = self._client.get_other_voters()
        # A supervisor that does not answer may be paused while its member works.
        if all(statuses[other.name].is_running for other in others if other.name in statuses):
            with contextlib.suppress(UnavailableError):
                await keyspace.commit_barrier(self._gateway, others[0])
                return True
        if absent_names := sorted(other.name for other in others if other.name not in statuses):
            reason = f"etcd has no quorum, and a cold start needs {' and '.join(absent_names)}"
            reason += f" ({self._client.describe_status_failures(absent_names)})"
            if reason != self._reason:
                self._reason = reason
                _logger.info("etcd is waiting", reason=reason)
        return False

    def _start_activity(self, phase: Phase, activity: Callable[[], Awaitable[None]]) -> None:
        task_group = self._get_task_group()
        self._set_phase(phase, "etcd is catching up")
        self._activity = task_group.create_task(self._run_activity(activity))

    async def _run_activity(self, activity: Callable[[], Awaitable[None]]) -> None:
        try:
            await activity()
        except (FedpaceError, OSError) as error:
            self._failure_count += 1
            _logger.warning("etcd has stopped", phase=self._phase, reason=str(error))
            await self._member.stop()
            self._set_phase("waiting", str(error))

    async def _run_member(self, pass_gate: Callable[[], Awaitable[None]]) -> None:
        await self._run_with_timeout(pass_gate, "etcd did not reach a quorum in time")
        while True:
            self._phase, self._failure_count = "running", 0
            self._start_timeout_seconds = _START_TIMEOUT_SECONDS
            _logger.info("etcd is running")
            try:
                await self._member.run_until_exit(self._health.monitor_member())
            except UnavailableError:
                if not await self._member.delete_refused_snapshots():
                    raise
            await self._receive_snapshot()

    async def _receive_snapshot(self) -> None:
        """Give up only if a rejoin is possible: a single other member may need this one's vote."""
        self._set_phase("joining", "etcd is catching up")
        self._catch_up.is_voting = True
        while True:
            _logger.info("etcd needs a snapshot")
            others = self._client.get_other_voters()
            receive = partial(self._catch_up.receive_snapshot, others)
            try:
                return await self._run_with_timeout(receive, "etcd got no snapshot in time")
            except UnavailableError:
                await self._member.stop()
                committing = await keyspace.select_committing_voters(self._gateway, others)
                if committing or self._member.is_corrupt:
                    raise
            await asyncio.sleep(POLL_SECONDS)

    async def _run_verification(self) -> None:
        verify = self._member.verify_stopped_data
        await self._run_with_timeout(verify, "etcd's data was not verified in time")
        self._set_phase("waiting", "etcd waits for a cold start")

    async def _run_with_timeout(self, step: Callable[[], Awaitable[None]], message: str) -> None:
        try:
            async with asyncio.timeout(self._start_timeout_seconds) as self._timeout:
                await step()
        except TimeoutError:
            self._start_timeout_seconds *= 2
            raise UnavailableError(message) from None

    def _restart_timeout(self) -> None:
        if self._timeout is not None and not self._timeout.expired():
            now = asyncio.get_running_loop().time()
            self._timeout.reschedule(now + self._start_timeout_seconds)

    def _set_phase(self, phase: Phase, reason: str) -> None:
        self._phase, self._reason, self._nonce = phase, reason, secrets.token_hex(16)

    def _get_task_group(self) -> asyncio.TaskGroup:
        if self._task_group is None:
            raise UnavailableError(f"the supervisor of node={self._client.node_name} is not active")
        return self._task_group

    async def _handle_status(self, _: bytes) -> bytes:
        self._get_task_group()
        return msgspec.msgpack.encode(self.get_status())

    async def _handle_barrier(self, _: bytes) -> bytes:
        return msgspec.msgpack.encode(await self.check_member_commits())

    async def _handle_members(self, _: bytes) -> bytes:
        members = await membership.list_members(self._gateway, self._member.voter)
        return msgspec.msgpack.encode(members)

    async def _handle_reachable(self, _: bytes) -> bytes:
        return msgspec.msgpack.encode(await self._health.list_reachable_names())

    async def _handle_stop(self, _: bytes) -> bytes:
        async with self._lock:
            self._get_task_group()
            if self._activity is not None:
                self._activity.cancel()
                await asyncio.wait([self._activity])
            await self._member.stop()
            self._set_phase("waiting", "etcd was stopped for a cold start")
            self._failure_count, self._cold_member.fingerprint = 0, None
            report = await self._run_log_operation(self._read_report)
            self._member.is_verified = None
            return report

    async def _handle_start(self, body: bytes) -> bytes:
        command = msgspec.msgpack.decode(body, type=StartCommand)
        async with self._lock_stopped_member(command):
            start = partial(self._cold_member.start, command)
            self._start_activity("starting", partial(self._run_member, start))
        return msgspec.msgpack.encode(self.get_status())

    async def _handle_verify(self, body: bytes) -> bytes:
        async with self._lock_stopped_member(msgspec.msgpack.decode(body, type=Command)):
            self._start_activity("starting", self._run_verification)
        return msgspec.msgpack.encode(self.get_status())

    async def _handle_read_log(self, body: bytes) -> bytes:
        command = msgspec.msgpack.decode(body, type=ReadLogCommand)

        def read_log() -> LogTail:
            index, directory = command.after_index, self._member.directory.wal_directory
            tail = wal.read_tail(directory, lambda tail: tail.get_term(index) is not None)
            return tail.select_entries(index, _MAX_TAIL_BYTES)

        async with self._lock_stopped_member(command):
            return await self._run_log_operation(read_log)

    async def _handle_extend_log(self, body: bytes) -> bytes:
        command = msgspec.msgpack.decode(body, type=ExtendLogCommand)

        def extend_log() -> StopReport:
            wal.append_tail(self._member.directory.wal_directory, command.tail)
            return self._read_report()

        async with self._lock_stopped_member(command):
            return await self._run_log_operation(extend_log)

    @contextlib.asynccontextmanager
    async def _lock_stopped_member(self, command: Command) -> AsyncIterator[None]:
        async with self._lock:
            if command.nonce != self._nonce or self._phase != "waiting":
                raise UnavailableError(f"node={self._client.node_name} did not stay stopped")
            yield

    async def _run_log_operation(self, operation: Callable[[], object]) -> bytes:
        """Return the encoded result of `operation`, which runs in a thread."""
        try:
            return msgspec.msgpack.encode(await run_to_completion(operation))
        except OSError as error:
            directory = self._member.directory.wal_directory
            raise UnavailableError(f"cannot access {directory}: {error}") from error

    def _read_report(self) -> StopReport:
        directory = self._member.directory
        log = wal.read_wal_state(directory.wal_directory)
        return StopReport(
            self._nonce,
            log,
            directory.bootstrap_path.exists(),
            self._member.is_corrupt or (log is not None and log.has_wrong_type),
            directory.read_snapshot_index(),
            directory.has_free_space(),
            self._member.is_verified,
            directory.unchecked_path.exists(),
            self._member.read_certificate(),
        )
