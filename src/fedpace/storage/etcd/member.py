"""The steps that take this node's etcd member through the gate."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Mapping
from functools import partial

from fedpace.errors import CorruptionError, InvariantError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.storage.etcd import anchors, keyspace, membership, replacement, wal
from fedpace.storage.etcd.directory import MemberDirectory
from fedpace.storage.etcd.gate_messages import StartCommand, SupervisorStatus
from fedpace.storage.etcd.gateway import Gateway, NoSpaceError, get_client_url, get_peer_url
from fedpace.storage.etcd.private_copy import verify_stopped_member
from fedpace.storage.etcd.process import (
    EtcdProcess,
    InitialCluster,
    build_command,
    create_private_voter,
)
from fedpace.storage.etcd.snapshot_guard import SnapshotGuard
from fedpace.storage.etcd.threads import run_to_completion
from fedpace.storage.etcd.verification import (
    Fingerprint,
    read_fingerprint,
    verify_received_data,
    verify_records,
    verify_running_member,
)
from fedpace.storage.failpoints import reach_failpoint
from fedpace.storage.retries import retry_until_available
from fedpace.storage.tls import TlsFiles

_ReadStatuses = Callable[[], Awaitable[Mapping[str, SupervisorStatus]]]

# How long a learner that has caught up may take to serve clients before it is restarted.
_ANNOUNCEMENT_SECONDS = 0.5
# One crash may have any cause. The second from the same files marks them as corrupt.
_MAX_CRASH_COUNT = 2
_POLL_SECONDS = 0.02


class LocalMember:
    def __init__(
        self, directory: MemberDirectory, voter: Member, tls: TlsFiles, gateway: Gateway
    ) -> None:
        self.directory = directory
        self.voter = voter
        self.listen_address = ""
        self.process: EtcdProcess | None = None
        self.has_replayed_log = False
        self.fingerprint: Fingerprint | None = None
        self.attempt_id = ""
        # Where etcd serves clients until its data has been compared with another member's.
        self.private_voter: Member | None = None
        # Whether the stopped member passed `verify_stopped_data`. The next report clears it.
        self.is_verified: bool | None = None
        # The database file whose records were all read. A snapshot from the leader replaces it.
        self._verified_inode: int | None = None
        self._start_inode: int | None = None
        self._guard = SnapshotGuard(directory.snapshot_directory)
        # The data is that of a learner which has not passed its check.
        self._is_learner = False
        # The last rejoin did not get a usable database, so the next one asks the other member.
        self._has_transfer_failed = False
        self._tls = tls
        self._gateway = gateway
        self._crash_count = 0

    @property
    def is_corrupt(self) -> bool:
        return self._crash_count >= _MAX_CRASH_COUNT

    async def rejoin_cluster(self, others: list[Member]) -> None:
        """Replace the member by an empty learner, and promote that once it has caught up.

        The caller has seen `others` commit a barrier while this member was stopped, so both of
        them hold every committed entry. A crash at any step leaves them as the quorum.
        """
        member_id, initial_cluster = await self._replace_membership(others)
        status = await membership.read_member_status(self._gateway, others[0])
        await self._start_empty(initial_cluster)
        self._is_learner = True
        reach_failpoint("gate.after_learner_start")
        await self.run_until_exit(self._wait_for_index(status.raft_index))
        try:
            async with asyncio.timeout(_ANNOUNCEMENT_SECONDS):
                await self.run_until_exit(self._wait_until_serving())
        except TimeoutError:
            # etcd serves clients once it has applied its own announcement. If it misses that
            # entry, it proposes it again only after 5.8 s, or after a restart.
            await self.stop()
            self._start_process(InitialCluster({}))
            await self.run_until_exit(self._wait_until_serving())
        await self.run_until_exit(self._verify_received_data(others))
        self._is_learner = self._has_transfer_failed = False
        await run_to_completion(self.directory.synchronize_entries)
        reach_failpoint("gate.before_promote")
        await self.run_until_exit(
            retry_until_available(
                lambda: replacement.promote_learner(self._gateway, member_id, others)
            )
        )
        reach_failpoint("gate.after_promote")
        await self._wait_for_quorum()
        await self.run_until_exit(retry_until_available(self.defragment_database))
        await self.run_until_exit(retry_until_available(lambda: self.verify_running_data(others)))
        self._verified_inode = await run_to_completion(self.directory.read_database_inode)

    async def has_refused_snapshot(self) -> bool:
        """Return whether the guard has stopped the member, which can then `receive_snapshot`."""
        return self._get_process().has_exited() and await run_to_completion(
            self._guard.delete_refused_snapshots
        )

    async def receive_snapshot(self, others: list[Member]) -> None:
        """Catch up without the client port, and open it once another member has the same data.

        The member keeps its log and its vote, so it needs only one other. Its disk is not old,
        since the supervisor has run meanwhile.
        """
        await self.stop()
        log = await run_to_completion(partial(wal.read_wal_state, self.directory.wal_directory))
        if log is None or log.has_wrong_type:
            raise CorruptionError(f"the log in {self.directory.wal_directory} is damaged")
        self.private_voter = create_private_voter(self.voter)
        self._start_process(InitialCluster({}))
        await self.run_until_exit(self._defragment_received_database(self.private_voter))
        with self._record_corruption():
            await self.run_until_exit(self._verify_received_data(others))
        await self.stop()
        self._start_process(InitialCluster({}))
        self._verified_inode = await run_to_completion(self.directory.read_database_inode)
        await self._wait_for_quorum()

    async def start_cold(self, command: StartCommand, read_statuses: _ReadStatuses) -> None:
        """Start as the coordinator of a cold start commands, and wait for a quorum."""
        self.attempt_id = command.attempt_id
        await run_to_completion(self.directory.release_reserve_if_needed)
        is_bootstrap = command.initial_cluster is not None and bool(command.initial_cluster.token)
        if not is_bootstrap:
            self.private_voter = create_private_voter(self.voter)
        if command.initial_cluster is not None:
            await self._start_empty(command.initial_cluster)
        elif command.is_first:
            replay_index = await run_to_completion(self._prepare_first_log)
            self._start_process(InitialCluster({}))
            await self.run_until_exit(self._wait_for_index(replay_index))
            self.has_replayed_log = True
        else:
            self._start_process(InitialCluster({}))
        if self.private_voter is not None:
            await self.run_until_exit(self._defragment_received_database(self.private_voter))
            await self.run_until_exit(self._compare_data(self.private_voter, read_statuses))
            await self._restart_with_client_port(read_statuses)
        await self._wait_for_quorum()

    async def verify_stopped_data(self) -> None:
        self.is_verified = False
        if not self.is_corrupt:
            with self._record_corruption():
                await verify_stopped_member(self.directory, self.voter, self._tls, self._gateway)
            self.is_verified = True

    async def stop(self) -> None:
        self.has_replayed_log = False
        if self.process is not None:
            self.process.kill()
            await self.process.wait_for_exit()
            self._crash_count += self.process.has_data_failure()
            self.process = None
        self._guard.disable()
        self.private_voter = None

    async def run_until_exit(self, step: Awaitable[object]) -> None:
        await self._get_process().run_until_exit(step)

    async def verify_running_data(self, others: list[Member]) -> None:
        with self._record_corruption():
            await verify_running_member(self._gateway, self.voter, others)

    async def verify_new_database(self) -> None:
        """Read every record once after a start or a snapshot, since others may share its damage."""
        inode = await run_to_completion(self.directory.read_database_inode)
        if inode != self._verified_inode:
            with self._record_corruption():
                await verify_records(self._gateway, self.voter)
            self._verified_inode, self._crash_count = inode, 0

    async def defragment_database(self) -> None:
        """Rewrite the file. This also drops damage to its tree, which reads may not reveal."""
        self._guard.disable()
        try:
            await membership.defragment_member(self._gateway, self.private_voter or self.voter)
        finally:
            self._enable_guard_if_public()
        await run_to_completion(self.directory.synchronize_entries)

    async def transfer_leadership(self) -> None:
        """If this member is the leader, transfer that role to avoid an election timeout."""
        status = await membership.read_member_status(self._gateway, self.voter)
        if status.leader != status.header.member_id:
            return
        for member in await membership.list_members(self._gateway, self.voter):
            if member.id != status.leader and not member.is_learner:
                await membership.transfer_leadership(self._gateway, self.voter, member.id)
                return

    @contextlib.contextmanager
    def _record_corruption(self) -> Iterator[None]:
        try:
            yield
        except CorruptionError:
            self._crash_count = _MAX_CRASH_COUNT
            raise

    async def _defragment_received_database(self, private_voter: Member) -> None:
        await retry_until_available(lambda: keyspace.commit_barrier(self._gateway, private_voter))
        if await run_to_completion(self.directory.read_database_inode) != self._start_inode:
            await retry_until_available(self.defragment_database)

    async def _compare_data(self, private_voter: Member, read_statuses: _ReadStatuses) -> None:
        """Raise unless the other started member has the same data, now that both have one log."""
        self.fingerprint = await retry_until_available(
            lambda: read_fingerprint(self._gateway, private_voter, get_peer_url(self.voter))
        )

        async def read_other_fingerprint() -> tuple[str, Fingerprint]:
            for name, status in (await read_statuses()).items():
                is_partner = name != self.voter.name and status.attempt_id == self.attempt_id
                if is_partner and status.fingerprint is not None:
                    return name, status.fingerprint
            raise UnavailableError("no other member has a fingerprint")

        name, fingerprint = await retry_until_available(read_other_fingerprint, _POLL_SECONDS)
        if fingerprint != self.fingerprint:
            raise UnavailableError(
                f"etcd's data has {self.fingerprint}, but on node={name} {fingerprint}"
            )

    async def _restart_with_client_port(self, read_statuses: _ReadStatuses) -> None:
        await self.stop()
        # A leader that is about to stop would lose this member's announcement, which costs 5.8 s.
        while True:
            if not any(status.is_private for status in (await read_statuses()).values()):
                break
            await asyncio.sleep(_POLL_SECONDS)
        self._start_process(InitialCluster({}))

    async def _replace_membership(self, others: list[Member]) -> tuple[int, InitialCluster]:
        await run_to_completion(self.directory.require_free_space)
        own_members = await replacement.list_own_members(self._gateway, self.voter, others)
        if self._has_transfer_failed:
            self._has_transfer_failed = False
            await replacement.swap_leader(self._gateway, others)
        # The learner will get the leader's database. If that is damaged, this member's is needed.
        # The follower's hash is no evidence: it may have received the same database.
        leader = await replacement.find_leader(self._gateway, others)
        await keyspace.commit_barrier(self._gateway, leader)
        self._has_transfer_failed = True
        await verify_records(self._gateway, leader)
        return await replacement.replace_members(self._gateway, self.voter, others, own_members)

    async def _verify_received_data(self, others: list[Member]) -> None:
        self._guard.enable(self._get_process().pid)
        voter, peer_url = self.private_voter or self.voter, get_peer_url(self.voter)
        await retry_until_available(
            lambda: verify_received_data(self._gateway, voter, peer_url, others)
        )

    async def _wait_for_index(self, raft_index: int) -> None:
        process = self._get_process()
        ports = ((self.private_voter or self.voter).etcd_client_port, self.voter.etcd_peer_port)

        async def check_index() -> None:
            url = await asyncio.to_thread(process.find_metrics_url, ports)
            if url is None or await membership.read_applied_index(self._gateway, url) < raft_index:
                raise UnavailableError(f"etcd has not applied raft_index={raft_index}")

        await retry_until_available(check_index)

    async def _wait_until_serving(self) -> None:
        await retry_until_available(lambda: keyspace.read_local_root(self._gateway, self.voter))

    async def _wait_for_quorum(self) -> None:
        async def commit_entry() -> None:
            await keyspace.commit_barrier(self._gateway, self.voter)
            with contextlib.suppress(NoSpaceError):
                await anchors.commit_anchor(self._gateway, self.voter)

        await self.run_until_exit(retry_until_available(commit_entry))
        self._enable_guard_if_public()
        reach_failpoint("gate.after_quorum")
        await run_to_completion(self.directory.delete_marker)
        await run_to_completion(self.directory.allocate_reserve)

    async def _start_empty(self, initial_cluster: InitialCluster) -> None:
        await run_to_completion(self.directory.require_free_space)
        # The data of a learner that failed must not displace that of the last voter.
        if self._is_learner:
            await run_to_completion(self.directory.delete_data)
        await run_to_completion(self.directory.move_data_aside)
        self._crash_count, self._is_learner = 0, False
        reach_failpoint("gate.after_move_aside")
        self._start_process(initial_cluster)

    def _start_process(self, initial_cluster: InitialCluster) -> None:
        self.is_verified = self._verified_inode = None
        flags = {}
        if self.private_voter is not None:
            flags["listen-client-urls"] = get_client_url(self.private_voter)
        command = build_command(
            self.directory, self.voter, self.listen_address, self._tls, initial_cluster, **flags
        )
        self._start_inode = self.directory.read_database_inode()
        self.process = EtcdProcess(command, self.directory.log_path)
        if self._start_inode is not None:
            self._enable_guard_if_public()

    def _enable_guard_if_public(self) -> None:
        if self.private_voter is None:
            self._guard.enable(self._get_process().pid)

    def _get_process(self) -> EtcdProcess:
        if self.process is None:
            raise InvariantError(f"etcd on node={self.voter.name} was not started")
        return self.process

    def _prepare_first_log(self) -> int:
        """Return the index up to which etcd will replay the log, or 0 if it starts there.

        etcd applies a membership change once it knows of its commit, but does not fsync that
        knowledge. So a promoted learner with the newest log could be unable to become leader.
        """
        log = wal.read_wal_state(self.directory.wal_directory)
        if log is None:
            raise UnavailableError(f"{self.directory.wal_directory} has no log")
        if log.membership_index > log.commit_index:
            log.commit_index = log.position[1]
            wal.write_commit_index(self.directory.wal_directory, log.commit_index)
        return log.commit_index if log.commit_index > log.snapshot_index else 0
