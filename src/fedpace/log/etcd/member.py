"""This node's etcd member: its process, and what is known about its data."""

import asyncio
import contextlib
import ssl
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial

from yarl import URL

from fedpace.errors import CorruptionError, InvariantError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import anchors, isolation, keyspace, membership, verification
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gateway import Gateway, NoSpaceError, get_client_url, get_peer_url
from fedpace.log.etcd.private_copy import verify_stopped_member
from fedpace.log.etcd.process import (
    EtcdProcess,
    InitialCluster,
    build_command,
    create_private_voter,
)
from fedpace.log.etcd.roster import VoterState
from fedpace.log.etcd.snapshot_guard import SnapshotGuard
from fedpace.log.etcd.threads import run_to_completion
from fedpace.runtime.failpoints import reach_failpoint
from fedpace.runtime.retries import retry_until_available
from fedpace.transport.tls import TlsFiles

# One crash may have any cause. The second from the same files marks them as corrupt.
_MAX_CRASH_COUNT = 2


class LocalMember:
    def __init__(
        self, directory: MemberDirectory, voter: Member, tls: TlsFiles, gateway: Gateway
    ) -> None:
        self.directory = directory
        self.voter = voter
        # Where etcd serves clients: `voter`, or loopback until its data has been compared.
        self.client_voter = voter
        self.listen_address = ""
        self.process: EtcdProcess | None = None
        self.has_replayed_log = False
        # Whether the stopped member passed `verify_stopped_data`. The next report clears it.
        self.is_verified: bool | None = None
        self.verified_state: VoterState | None = None
        # The data is that of a learner which has not passed its check, and not worth keeping.
        self.is_unchecked_learner = False
        # The last database file that was verified. A snapshot from the leader replaces the file.
        self._verified_inode: int | None = None
        # The snapshots that the process had received before its unfinished defragmentation.
        self._earlier_snapshot_count: int | None = None
        self._identity = isolation.TemporaryIdentity(voter)
        self._isolation_flags: dict[str, object] = {}
        self._guard = SnapshotGuard(directory.snapshot_directory)
        self._tls = tls
        self._gateway = gateway
        self._crash_count = 0
        # Called when the process has applied more entries, or received more of a database.
        self.record_progress: Callable[[], None] = lambda: None
        self._highest_position = (0, 0)

    @property
    def is_corrupt(self) -> bool:
        return self._crash_count >= _MAX_CRASH_COUNT

    @property
    def is_private(self) -> bool:
        return self.client_voter != self.voter

    def make_private(self) -> None:
        """Keep clients from the next process."""
        self.client_voter = create_private_voter(self.voter)

    def read_certificate(self) -> bytes:
        return self._tls.certificate_path.read_bytes()

    def get_temporary_certificate(self) -> bytes:
        return self._identity.certificate

    async def isolate_with_roster(self, temporary_certificates: list[bytes]) -> None:
        """Let the next process present its temporary certificate, and accept only these."""
        directory = self.directory.isolation_directory
        files = await run_to_completion(
            partial(self._identity.write_files, directory, temporary_certificates)
        )
        context = files.create_context(ssl.Purpose.SERVER_AUTH)
        self._gateway.contexts_by_authority[get_peer_url(self.voter).authority] = context
        self._isolation_flags = {
            "peer-trusted-ca-file": files.authority_path,
            "peer-cert-file": files.certificate_path,
            "peer-key-file": files.key_path,
        }

    async def fetch_certificate(self, partner: Member) -> bytes:
        return await isolation.fetch_certificate(partner, self._tls)

    async def isolate_with_partner(self, partner_certificate: bytes) -> None:
        """Let the next process connect only to the member that has `partner_certificate`.

        It also accepts this node's certificate, since the supervisor uses the peer port.
        """
        await run_to_completion(
            lambda: self.directory.write_trusted_peers(self.read_certificate(), partner_certificate)
        )
        self._isolation_flags = {"peer-trusted-ca-file": self.directory.trusted_peers_path}

    def start_process(self, initial_cluster: InitialCluster | None = None) -> None:
        self.is_verified = self._verified_inode = self._earlier_snapshot_count = None
        self._highest_position = (0, 0)
        flags = dict(self._isolation_flags)
        if self.is_private:
            flags["listen-client-urls"] = get_client_url(self.client_voter)
        initial_cluster = initial_cluster or InitialCluster({})
        command = build_command(
            self.directory, self.voter, self.listen_address, self._tls, initial_cluster, **flags
        )
        has_data = self.directory.snapshot_directory.exists()
        self.process = EtcdProcess(command, self.directory.log_path)
        if has_data:
            self._enable_guard_if_public()

    async def start_empty(self, initial_cluster: InitialCluster) -> None:
        await run_to_completion(self.directory.require_free_space)
        if self.is_unchecked_learner:
            await run_to_completion(self.directory.delete_data)
        await run_to_completion(self.directory.move_data_aside)
        self._crash_count, self.is_unchecked_learner = 0, False
        reach_failpoint("gate.after_move_aside")
        self.start_process(initial_cluster)

    async def stop(self) -> None:
        self.has_replayed_log = False
        if self.process is not None:
            self.process.kill()
            await self.process.wait_for_exit()
            self._crash_count += self.process.has_data_failure()
            self.process = None
        self._guard.disable()
        self.client_voter, self._isolation_flags = self.voter, {}
        self._gateway.contexts_by_authority.pop(get_peer_url(self.voter).authority, None)

    async def delete_refused_snapshots(self) -> bool:
        """Return whether there were any, which means that the guard has stopped the member."""
        return self._get_process().has_exited() and await run_to_completion(
            self._guard.delete_refused_snapshots
        )

    async def run_until_exit(self, step: Awaitable[object]) -> None:
        await self._get_process().run_until_exit(step)

    async def retry_until_exit(self, operation: Callable[[], Awaitable[object]]) -> None:
        """Repeat `operation` until it raises no UnavailableError. Raise if etcd exits first."""
        await self.run_until_exit(retry_until_available(operation))

    async def _observe_progress(self, applied_index: int = 0) -> None:
        """A transfer that starts over makes no progress until it has passed the earlier ones."""
        position = applied_index, await asyncio.to_thread(self.directory.read_received_bytes)
        if position > self._highest_position:
            self._highest_position = position
            self.record_progress()

    async def read_applied_index(self) -> int:
        return await membership.read_applied_index(self._gateway, await self._find_metrics_url())

    async def wait_for_index(self, raft_index: int) -> None:
        async def check_index() -> None:
            applied_index = await self.read_applied_index()
            await self._observe_progress(applied_index)
            if applied_index < raft_index:
                raise UnavailableError(f"etcd has not applied raft_index={raft_index}")

        await self.retry_until_exit(check_index)

    async def wait_for_quorum(self) -> None:
        async def commit_entry() -> None:
            await keyspace.commit_barrier(self._gateway, self.voter)
            with contextlib.suppress(NoSpaceError):
                await anchors.commit_anchor(self._gateway, self.voter)

        await self.retry_until_exit(commit_entry)
        self._enable_guard_if_public()
        reach_failpoint("gate.after_quorum")
        await run_to_completion(self.directory.delete_markers)
        await run_to_completion(self.directory.allocate_reserve)

    async def verify_stopped_data(self) -> None:
        self.is_verified = False
        if not self.is_corrupt:
            with self._record_corruption():
                self.verified_state = await verify_stopped_member(
                    self.directory, self.voter, self._tls, self._gateway
                )
            self.is_verified = True

    async def verify_received_data(self, others: list[Member]) -> None:
        self._guard.enable(self._get_process().pid)
        voter, peer_url = self.client_voter, get_peer_url(self.voter)
        with self._record_corruption():
            await self.retry_until_exit(
                lambda: verification.verify_received_data(self._gateway, voter, peer_url, others)
            )

    async def verify_running_data(self, others: list[Member]) -> None:
        with self._record_corruption():
            await verification.verify_running_member(self._gateway, self.voter, others)

    async def verify_new_database(self) -> None:
        """Read every record of a file that was not checked, since others may share its damage."""
        inode = await run_to_completion(self.directory.read_database_inode)
        if inode != self._verified_inode:
            with self._record_corruption():
                await verification.verify_records(self._gateway, self.voter)
            self._verified_inode, self._crash_count = inode, 0

    async def mark_database_verified(self) -> None:
        self._verified_inode = await run_to_completion(self.directory.read_database_inode)

    async def defragment_database(self) -> None:
        """Rewrite the file. This also drops damage to its tree, which reads may not reveal.

        A snapshot that arrives meanwhile makes the member corrupt. It bypasses the guard, and etcd
        before 3.4.38 and 3.5.23 lets its installation and the rewrite overwrite each other's file.
        """
        url = await self._find_metrics_url()
        read_snapshot_count = partial(membership.read_received_snapshot_count, self._gateway, url)
        if self._earlier_snapshot_count is None:
            self._earlier_snapshot_count = await read_snapshot_count()
        # The member applies this barrier only after it has installed the earlier snapshots.
        await keyspace.commit_barrier(self._gateway, self.client_voter)
        self._guard.disable()
        try:
            await membership.defragment_member(self._gateway, self.client_voter)
        finally:
            self._enable_guard_if_public()
        if await read_snapshot_count() != self._earlier_snapshot_count:
            self._crash_count = _MAX_CRASH_COUNT
            raise CorruptionError(
                f"etcd on node={self.voter.name} received a snapshot during a defragmentation"
            )
        self._earlier_snapshot_count = None
        await run_to_completion(self.directory.synchronize_entries)

    async def defragment_after_catching_up(self) -> None:
        """Even a member that got no snapshot now may hold one from an interrupted start."""

        async def commit_barrier() -> None:
            await self._observe_progress()
            await keyspace.commit_barrier(self._gateway, self.client_voter)

        await self.retry_until_exit(commit_barrier)
        if await run_to_completion(self.directory.can_rewrite_database):
            await self.retry_until_exit(self.defragment_database)

    async def transfer_leadership(self, names: Sequence[str]) -> None:
        """If this member is the leader, transfer that role to the first of `names` that votes."""
        status = await membership.read_member_status(self._gateway, self.voter)
        if status.leader != status.header.member_id:
            return
        members = await membership.list_members(self._gateway, self.voter)
        member_ids = {member.name: member.id for member in members if not member.is_learner}
        if name := next(filter(member_ids.__contains__, names), None):
            await membership.transfer_leadership(self._gateway, self.voter, member_ids[name])

    async def take_leadership(self, leader: Member) -> None:
        """Do nothing unless `leader` leads. Its own status would wait for its slow disk."""
        status = await membership.read_member_status(self._gateway, self.voter)
        members = await membership.list_members(self._gateway, self.voter)
        if any(member.id == status.leader and member.belongs_to(leader) for member in members):
            await membership.transfer_leadership(self._gateway, leader, status.header.member_id)

    @contextlib.contextmanager
    def _record_corruption(self) -> Iterator[None]:
        try:
            yield
        except CorruptionError:
            self._crash_count = _MAX_CRASH_COUNT
            raise

    async def _find_metrics_url(self) -> URL:
        ports = (self.client_voter.etcd_client_port, self.voter.etcd_peer_port)
        url = await asyncio.to_thread(self._get_process().find_metrics_url, ports)
        if url is None:
            raise UnavailableError(f"etcd on node={self.voter.name} has no metrics port yet")
        return url

    def _enable_guard_if_public(self) -> None:
        if not self.is_private:
            self._guard.enable(self._get_process().pid)

    def _get_process(self) -> EtcdProcess:
        if self.process is None:
            raise InvariantError(f"etcd on node={self.voter.name} was not started")
        return self.process
