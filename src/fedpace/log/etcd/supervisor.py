"""Runs a node's etcd member while it is a voter, and gates every start of that member.

A node cannot tell whether its own disk is current, and etcd with an old disk silently loses
acknowledged writes. So the member never simply restarts:

- If two other voters have a quorum, it is replaced by an empty learner, which catches up and is
  then promoted (`catch_up.py`). A spare node becomes the third voter in the same way.
- Otherwise it waits for a cold start, which needs every node of the roster (`cold_start.py`).

A running member that needs a snapshot also gets it without serving clients (`snapshot_guard.py`).
At most one activity owns the member at a time. It ends with etcd stopped and the phase "waiting".
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from functools import partial
from pathlib import Path

import msgspec
import structlog
from yarl import URL

from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import keyspace, membership, verification, wal
from fedpace.log.etcd.blocked_writes import abort_blocked_writes
from fedpace.log.etcd.candidacy import Candidacy
from fedpace.log.etcd.catch_up import CatchUp
from fedpace.log.etcd.cold_member import ColdMember
from fedpace.log.etcd.cold_start import POLL_SECONDS, ColdStartCoordinator
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gate_messages import (
    ABORT_WRITES_CALL,
    BARRIER_CALL,
    EXTEND_LOG_CALL,
    INVITE_CALL,
    MEMBERS_CALL,
    REACHABLE_CALL,
    READ_LOG_CALL,
    RELEASE_CALL,
    ROSTER_CALL,
    SET_ROSTER_CALL,
    START_CALL,
    STATUS_CALL,
    STOP_CALL,
    STORE_ROSTER_CALL,
    VERIFY_CALL,
    VERIFY_RECORDS_CALL,
    Command,
    ExtendLogCommand,
    Phase,
    ReadLogCommand,
    SetRosterCommand,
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
from fedpace.log.etcd.roster import Roster
from fedpace.log.etcd.roster_tracker import RosterTracker
from fedpace.log.etcd.threads import run_to_completion
from fedpace.log.etcd.voter_changes import VoterChanges
from fedpace.transport.peers import PeerClient, PeerHandler, PeerServer
from fedpace.transport.tls import TlsFiles

__all__ = ["EtcdSupervisor", "SupervisorStatus", "find_etcd", "prepare_bootstrap"]

_logger = structlog.get_logger()

# The limit for passing the gate doubles after each timeout, so that any database size passes.
# In a rejoin it counts from the last progress, which a slow link only makes slower.
_START_TIMEOUT_SECONDS = 30.0
_MAX_RETRY_SECONDS = 5.0
_TRANSFER_TIMEOUT_SECONDS = 0.5
_MAX_TAIL_BYTES = 8 << 20
# How often a node reads the roster unasked. Spare nodes are many, and the ledger tells them too.
_VOTER_READ_INTERVAL_SECONDS, _SPARE_READ_INTERVAL_SECONDS = 2.0, 60.0
_SEARCH_INTERVAL_SECONDS, _SPARE_POLL_SECONDS = 1.0, 0.5
_MAX_SEARCH_SECONDS = 8.0
_BEFORE_STOP_TIMEOUT_SECONDS = 12.0  # With the drain, below the node's deadline for a shutdown.


def prepare_bootstrap(etcd_directory: Path) -> None:
    """Permit a new cluster. It is created once all three voters have this permission."""
    directory = MemberDirectory(etcd_directory)
    directory.create_marker(directory.bootstrap_path)


async def _do_nothing(*_: object) -> None:
    pass


async def _wait_for_event(event: asyncio.Event, timeout_seconds: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
    event.clear()


class EtcdSupervisor:
    def __init__(
        self,
        directory: Path,
        *,
        own_member: Member,
        voters: Sequence[Member],
        bind_host: str,
        tls: TlsFiles,
        peer_server: PeerServer,
        peer_client: PeerClient,
        on_voters_change: Callable[[list[Member]], None] = lambda _: None,
        announce_roster: Callable[[Roster, float], Awaitable[object]] = _do_nothing,
    ) -> None:
        """`voters` are those of `node.toml`. They count only until the node knows a roster."""
        own_member, member_directory = own_member.add_etcd_ports(), MemberDirectory(directory)
        self._node_name, self._on_voters_change = own_member.name, on_voters_change
        self._roster_client = PeerClient(tls)
        self.rosters = RosterTracker(
            member_directory, own_member, voters, self._roster_client, self._follow_voters
        )
        self._handlers: dict[str, PeerHandler] = {
            STATUS_CALL: self._handle_status,
            BARRIER_CALL: self._handle_barrier,
            MEMBERS_CALL: self._handle_members,
            REACHABLE_CALL: self._handle_reachable,
            STOP_CALL: self._handle_stop,
            START_CALL: self._handle_start,
            VERIFY_CALL: self._handle_verify,
            VERIFY_RECORDS_CALL: self._handle_verify_records,
            ABORT_WRITES_CALL: self._handle_abort_writes,
            READ_LOG_CALL: self._handle_read_log,
            EXTEND_LOG_CALL: self._handle_extend_log,
            ROSTER_CALL: self.rosters.answer_call,
            STORE_ROSTER_CALL: self._handle_store_roster,
            SET_ROSTER_CALL: self._handle_set_roster,
            INVITE_CALL: self._handle_invite,
            RELEASE_CALL: self._handle_release,
        }
        self._bind_host = bind_host
        self._gateway = Gateway(tls)
        self.client = GateClient(self._node_name, [], peer_client, self._handlers)
        self._member = LocalMember(member_directory, own_member, tls, self._gateway)
        self._member.record_progress = self._record_progress
        self.changes = VoterChanges(self._gateway, self.client, self.rosters, announce_roster)
        self._catch_up = CatchUp(
            self._member, self._gateway, self.client, self.changes, self._record_progress
        )
        self._cold_member = ColdMember(self._member, self._gateway, self.client)
        self._health = HealthMonitor(self._member, self._gateway, self.client)
        self._coordinator = ColdStartCoordinator(self.client, self.rosters)
        self._coordinator_task: asyncio.Task[None] | None = None
        # Runs at a shutdown, while the member still votes.
        self.before_stop: Callable[[], Awaitable[None]] = _do_nothing
        self._read_request = asyncio.Event()
        self._candidacy = Candidacy(
            own_member, self._gateway, self.client, self.rosters, self.changes
        )
        self._phase: Phase = "waiting"
        self._nonce = secrets.token_hex(16)
        self._failure_count = 0
        self._start_timeout_seconds = _START_TIMEOUT_SECONDS
        self._timeout: asyncio.Timeout | None = None  # Of the activity's current step.
        self._progress_time = time.monotonic()
        self._activity: asyncio.Task[None] | None = None
        self._lock = asyncio.Lock()
        # Set while `run` is active and no earlier etcd process is left.
        self._task_group: asyncio.TaskGroup | None = None
        for name, handler in self._handlers.items():
            peer_server.add_handler(name, handler)
        self._follow_voters()

    @property
    def is_in_roster(self) -> bool:
        return self._node_name in self.client.voters

    def observe_ledger(
        self, members: Iterable[Member], roster_epoch: int, *, has_quorum: bool
    ) -> None:
        """Take the ledger's addresses, and read the roster if it may have changed."""
        self.rosters.set_ledger_members(members)
        if roster_epoch > self.rosters.newest.epoch or not has_quorum:
            self._read_request.set()

    def get_status(self) -> SupervisorStatus:
        process, is_cold = self._member.process, self._phase in ("waiting", "starting")
        failure, reason = self._candidacy.cold_start_failure, self._candidacy.reason
        if self._coordinator_task is not None:
            failure = self._coordinator.failure
        if self._phase == "waiting" and not self.is_in_roster:
            failure = f"this node waits to be invited by {' and '.join(self.client.voters)}"
        return SupervisorStatus(
            phase=self._phase,
            reason="" if self._phase == "running" else failure or reason,
            member_reason=reason,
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
            has_failed_check=self._health.has_failed_check,
            roster_epoch=self.rosters.stored_epoch,
            # A failed attempt leaves its first member starting, and the next one needs these too.
            lost_names=self._member.directory.read_lost_names() if is_cold else [],
            removed_name=self.changes.removed_name,
            stalled_seconds=(self._phase == "joining") * (time.monotonic() - self._progress_time),
        )

    def is_vote_in_transfer(self) -> bool:
        """Return whether this node takes or gives up a vote by plan, and not after a failure."""
        return self._candidacy.is_transferring()

    async def check_member_commits(self) -> bool:
        """Return whether this node's member applies a new Raft entry now."""
        return bool(await keyspace.select_committing_voters(self._gateway, [self._member.voter]))

    async def is_member_stalled(self) -> bool:
        """Return whether the member failed its latest health check, and still commits nothing."""
        return self._health.has_failed_check and not await self.check_member_commits()

    async def list_unreachable_voters(self, get_timeout: Callable[[str], float]) -> list[str]:
        return await self._health.list_unreachable_voters(get_timeout)

    async def run(self) -> None:
        """Supervise etcd until cancelled. InputError means that a voter lacks it or its ports."""
        if self.is_in_roster or self._member.directory.data_directory.exists():
            await asyncio.to_thread(kill_orphans, self._member.directory)
            await asyncio.to_thread(self._member.directory.delete_copy)
        if self.is_in_roster:
            await self._prepare_member()
        try:
            async with asyncio.TaskGroup() as task_group:
                self._task_group = task_group
                self._follow_voters()
                task_group.create_task(self._read_roster_repeatedly())
                try:
                    await self._join_when_possible()
                finally:
                    with contextlib.suppress(FedpaceError, TimeoutError):
                        async with asyncio.timeout(_BEFORE_STOP_TIMEOUT_SECONDS):
                            await self.before_stop()
                    self._task_group = None
                    await self._resign_leadership()
        finally:
            await self._member.stop()
            self.changes.failover.close()
            await self._gateway.close()
            await self._roster_client.close()

    async def _prepare_member(self) -> None:
        """Raise InputError unless this node has the etcd program, and its ports are free."""
        if not self._member.listen_address:
            await asyncio.to_thread(find_etcd)
            self._member.listen_address = await asyncio.to_thread(
                resolve_listen_address, self._bind_host, self._member.voter
            )

    def _follow_voters(self) -> None:
        voters = self.rosters.list_voters()
        self.client.voters = {voter.name: voter for voter in voters}
        self.changes.follow_voters()
        spare_count = 0 if self.is_in_roster else len(self.rosters.newest.spares)
        self.changes.failover.interval_factor = max(spare_count, 1)
        self._on_voters_change(voters)
        self._read_request.set()
        if self._coordinator_task is not None:
            self._coordinator_task.cancel()
            self._coordinator_task = None
        if self._task_group is not None and self._node_name == min(self.client.voters):
            self._coordinator_task = self._task_group.create_task(self._coordinator.run())

    async def _read_roster_repeatedly(self) -> None:
        """Keep the roster file current, finish others' changes, and stop a removed member."""
        failure_count = 0
        while True:
            self._read_request.clear()
            self._check_for_second_cluster()
            try:
                await self._read_roster()
            except FedpaceError:
                await self.rosters.search_roster()
                await asyncio.sleep(_SEARCH_INTERVAL_SECONDS)
                if not self.is_in_roster:  # All spares fail together, and prolong an overload.
                    await _wait_for_event(
                        self._read_request, min(failure_count, _MAX_SEARCH_SECONDS)
                    )
                failure_count += 1
                continue
            failure_count = 0
            await _wait_for_event(
                self._read_request,
                _VOTER_READ_INTERVAL_SECONDS if self.is_in_roster else _SPARE_READ_INTERVAL_SECONDS,
            )

    def _check_for_second_cluster(self) -> None:
        """Stop the node if its member commits, although three other nodes are the voters now.

        Its replica may hold records that the real ledger lacks, and must not follow that one.
        """
        stored, names = self.rosters.stored, self.rosters.newest.voter_names
        is_committing = self._phase == "running" and not self._health.has_failed_check
        if is_committing and stored and {self._node_name, *stored.voter_names}.isdisjoint(names):
            raise FedpaceError(
                f"the voters are {names}, but this node voted with {stored.voter_names}. If two of "
                "those had old disks, they formed a second cluster, whose acknowledgements are "
                "lost. Start this node again"
            )

    async def _read_roster(self) -> None:
        """`_join_when_possible` reads it for a voter whose member does not run."""
        if not self.is_in_roster:
            async with self._lock:
                if self.get_status().is_voting and not self.is_in_roster:
                    await self._stop_member("the other voters have removed this one")
            await self.changes.read_membership()
        elif self._phase == "running":
            await self.changes.finish_change(self._member.voter)

    def get_running_url(self) -> URL | None:
        return get_peer_url(self._member.voter) if self._phase == "running" else None

    async def take_leadership(self, name: str) -> None:
        """If the voter `name` is etcd's leader, make this node's member the leader."""
        if self._phase == "running" and (leader := self.client.voters.get(name)):
            await self._member.take_leadership(leader)

    async def _resign_leadership(self) -> None:
        """Spare the others an election timeout."""
        names = [other.name for other in self.client.get_other_voters()]
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_TRANSFER_TIMEOUT_SECONDS):
                if self._phase == "running":
                    await self._member.transfer_leadership(names)

    async def _join_when_possible(self) -> None:
        candidacy = self._candidacy
        while True:
            nonce = self._nonce
            if self._phase == "waiting" and (current := await candidacy.read_quorum_of_others()):
                async with self._lock:
                    if nonce == self._nonce:
                        candidacy.record_start()
                        others = self.client.get_other_voters()
                        rejoin = partial(self._catch_up.rejoin_cluster, current, others)
                        self._start_activity("joining", partial(self._run_member, rejoin))
            if self._activity is not None:
                await asyncio.wait([self._activity])
            if candidacy.may_vote():
                await asyncio.sleep(
                    min(_MAX_RETRY_SECONDS, POLL_SECONDS * (1 + self._failure_count**2))
                )
            else:
                await _wait_for_event(candidacy.invitation, _SPARE_POLL_SECONDS)

    def _start_activity(self, phase: Phase, activity: Callable[[], Awaitable[None]]) -> None:
        task_group = self._get_task_group()
        self._set_phase(phase, "etcd is catching up")
        self._activity = task_group.create_task(self._run_activity(activity))

    async def _run_activity(self, activity: Callable[[], Awaitable[None]]) -> None:
        try:
            await self._prepare_member()
            await activity()
        except (FedpaceError, OSError) as error:
            self._failure_count += 1
            if self._phase == "running":
                self._candidacy.record_exit()
            _logger.warning("etcd has stopped", phase=self._phase, reason=str(error))
            await self._member.stop()
            self._set_phase("waiting", str(error))

    async def _run_member(self, pass_gate: Callable[[], Awaitable[None]]) -> None:
        await self._run_with_timeout(pass_gate, "etcd did not reach a quorum in time")
        # An old or empty disk is repaired only once it has the current roster.
        read_roster = partial(self.changes.read_membership, self._member.voter)
        store_roster = partial(self._member.retry_until_exit, read_roster)
        await self._run_with_timeout(store_roster, "etcd's roster was not readable in time")
        self._candidacy.record_start()
        self._candidacy.end_transfer()
        self._read_request.set()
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
            others = self.client.get_other_voters()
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

    def _record_progress(self) -> None:
        self._progress_time = time.monotonic()
        if self._timeout is not None and not self._timeout.expired():
            now = asyncio.get_running_loop().time()
            self._timeout.reschedule(now + self._start_timeout_seconds)

    async def _stop_member(self, reason: str) -> None:
        """The caller holds the lock."""
        if self._activity is not None:
            self._activity.cancel()
            await asyncio.wait([self._activity])
        await self._member.stop()
        self._set_phase("waiting", reason)

    def _set_phase(self, phase: Phase, reason: str) -> None:
        self._phase, self._candidacy.reason, self._nonce = phase, reason, secrets.token_hex(16)
        self._progress_time = time.monotonic()

    def _get_task_group(self) -> asyncio.TaskGroup:
        if self._task_group is None:
            raise UnavailableError(f"the supervisor of node={self.client.node_name} is not active")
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

    async def _handle_store_roster(self, _: bytes) -> bytes:
        await self.changes.read_membership(self._member.voter)
        if self.rosters.stored and self.rosters.stored.is_provisional:
            raise UnavailableError(f"node={self._node_name} still stores a provisional roster")
        return msgspec.msgpack.encode(self.rosters.stored_epoch)

    async def _handle_set_roster(self, body: bytes) -> bytes:
        command = msgspec.msgpack.decode(body, type=SetRosterCommand)
        async with self._lock_stopped_member(command):
            await self.rosters.store_cold_start_roster(command.roster)
        return msgspec.msgpack.encode(self.get_status())

    async def _handle_invite(self, body: bytes) -> bytes:
        await self._prepare_member()
        if not await asyncio.to_thread(self._member.directory.has_free_space):
            raise UnavailableError(f"{self._member.directory.root} has no free space for etcd")
        try:
            await self.changes.read_membership()
        except BaseException:
            self._read_request.set()  # It searches for the voters.
            raise
        if not msgspec.msgpack.decode(body, type=bool):
            self._candidacy.accept_invitation()
        return b""

    async def _handle_release(self, _: bytes) -> bytes:
        self._candidacy.begin_transfer()
        return msgspec.msgpack.encode(self.get_status())

    async def _handle_stop(self, _: bytes) -> bytes:
        async with self._lock:
            self._get_task_group()
            await self._stop_member("etcd was stopped for a cold start")
            self._failure_count, self._cold_member.fingerprint = 0, None
            report = await self._run_log_operation(self._read_report)
            self._member.is_verified = None
            return report

    async def _handle_start(self, body: bytes) -> bytes:
        command = msgspec.msgpack.decode(body, type=StartCommand)
        async with self._lock_stopped_member(command):
            self.rosters.adopt_roster(command.roster)
            await self._cold_member.add_partner_certificate(command)
            start = partial(self._cold_member.start, command)
            self._start_activity("starting", partial(self._run_member, start))
        return msgspec.msgpack.encode(self.get_status())

    async def _handle_verify(self, body: bytes) -> bytes:
        async with self._lock_stopped_member(msgspec.msgpack.decode(body, type=Command)):
            self._start_activity("starting", self._run_verification)
        return msgspec.msgpack.encode(self.get_status())

    async def _handle_verify_records(self, _: bytes) -> bytes:
        try:
            await verification.verify_records(self._gateway, self._member.voter)
        except CorruptionError as error:
            return msgspec.msgpack.encode(str(error))
        return msgspec.msgpack.encode("")

    async def _handle_abort_writes(self, _: bytes) -> bytes:
        if process := self._member.process:
            port = self._member.voter.etcd_peer_port
            await asyncio.to_thread(abort_blocked_writes, process.pid, port)
        return msgspec.msgpack.encode(True)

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
                raise UnavailableError(f"node={self.client.node_name} did not stay stopped")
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
            self._member.verified_state if self._member.is_verified else None,
            self._member.get_temporary_certificate(),
        )
