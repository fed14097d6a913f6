"""The steps that take this node's etcd member through the gate and keep it healthy."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

import structlog

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.storage.etcd import keyspace, membership, wal
from fedpace.storage.etcd.directory import MemberDirectory
from fedpace.storage.etcd.gate_messages import StartCommand
from fedpace.storage.etcd.gateway import Gateway, get_peer_url
from fedpace.storage.etcd.process import EtcdProcess, InitialCluster, build_command
from fedpace.storage.failpoints import reach_failpoint
from fedpace.storage.tls import TlsFiles

_logger = structlog.get_logger()
_Result = TypeVar("_Result")

_RETRY_SECONDS = 0.05
_CHECK_INTERVAL_SECONDS = 2.0
_MAX_FAILED_CHECK_COUNT = 5
_CHECKS_PER_VERIFICATION = 30
# One crash may have any cause. The second from the same files marks them as corrupt.
_MAX_CRASH_COUNT = 2


async def retry_until_available(operation: Callable[[], Awaitable[_Result]]) -> _Result:
    while True:
        try:
            return await operation()
        except UnavailableError:
            await asyncio.sleep(_RETRY_SECONDS)


async def run_to_completion(function: Callable[[], _Result]) -> _Result:
    """Run `function` in a thread. Cancellation waits for it, so no later step can overlap it."""
    task = asyncio.ensure_future(asyncio.to_thread(function))
    try:
        return await asyncio.shield(task)
    finally:
        await asyncio.wait([task])


class LocalMember:
    def __init__(
        self, directory: MemberDirectory, voter: Member, tls: TlsFiles, gateway: Gateway
    ) -> None:
        self.directory = directory
        self.voter = voter
        self.listen_address = ""
        self.process: EtcdProcess | None = None
        self.database_bytes = 0
        self._tls = tls
        self._gateway = gateway
        self._crash_count = 0

    @property
    def is_corrupt(self) -> bool:
        return self._crash_count >= _MAX_CRASH_COUNT

    async def stop(self) -> None:
        if self.process is not None:
            self.process.kill()
            await self.process.wait_for_exit()
            self._crash_count += self.process.has_data_failure()
            self.process = None

    async def start_empty(self, initial_cluster: InitialCluster) -> EtcdProcess:
        await run_to_completion(self.directory.reserve_space)
        await run_to_completion(self.directory.move_data_aside)
        self._crash_count = 0
        reach_failpoint("gate.after_move_aside")
        return self._start_process(initial_cluster)

    async def start_for_cold_start(self, command: StartCommand) -> tuple[EtcdProcess, int]:
        """Return the process, and the index that a first member has to apply (otherwise 0)."""
        if command.initial_cluster is not None:
            return await self.start_empty(command.initial_cluster), 0
        replay_index = await run_to_completion(self._prepare_first_log) if command.is_first else 0
        return self._start_process(InitialCluster({})), replay_index

    async def wait_for_replay(self, process: EtcdProcess, replay_index: int) -> None:
        async def check_replay() -> None:
            url = await asyncio.to_thread(process.find_metrics_url, self.voter)
            if (
                url is None
                or await membership.read_applied_index(self._gateway, url) < replay_index
            ):
                raise UnavailableError(f"etcd has not applied index={replay_index}")

        await retry_until_available(check_replay)

    async def replace_membership(self, others: list[Member]) -> tuple[int, InitialCluster]:
        """Replace this node's member by a new learner. Return its ID and the new member list.

        The caller has seen `others` commit a barrier while this member was stopped, so both of
        them hold every committed entry. A crash at any step leaves them as the quorum.
        """
        await run_to_completion(self.directory.reserve_space)
        own_members = await self._list_own_members(others)
        # The learner will get the leader's database, and cannot verify it before its promotion.
        status = await membership.read_member_status(self._gateway, others[0])
        leader = others[0] if status.leader == status.header.member_id else others[1]
        await keyspace.verify_records(self._gateway, leader)
        for member in own_members:
            await membership.remove_member(self._gateway, others[0], member.id)
            reach_failpoint("gate.after_remove")
        await membership.add_learner(self._gateway, others[0], self.voter)
        reach_failpoint("gate.after_add")
        # etcd compares its `--initial-cluster` with the list of either peer.
        await asyncio.gather(*(keyspace.commit_barrier(self._gateway, other) for other in others))
        members = await membership.list_members(self._gateway, others[0])
        learners = [m for m in members if m.is_learner and m.belongs_to(self.voter)]
        if not learners:
            raise UnavailableError(f"the learner of node={self.voter.name} was removed again")
        peer_urls = membership.map_peer_urls(members, [self.voter, *others])
        return learners[0].id, InitialCluster(peer_urls)

    async def promote_learner(self, member_id: int, others: list[Member]) -> None:
        async def promote_member() -> None:
            members = await membership.list_members(self._gateway, others[0])
            if not any(member.id == member_id and not member.is_learner for member in members):
                await membership.promote_member(self._gateway, others[0], member_id)

        # etcd serves clients only after it has applied an entry that it proposed after its start.
        await retry_until_available(lambda: keyspace.read_local_root(self._gateway, self.voter))
        await run_to_completion(self.directory.synchronize_entries)
        reach_failpoint("gate.before_promote")
        await retry_until_available(promote_member)
        reach_failpoint("gate.after_promote")

    async def wait_for_quorum(self, *, verifies_copy: bool) -> None:
        await retry_until_available(lambda: keyspace.commit_barrier(self._gateway, self.voter))
        if verifies_copy:
            await retry_until_available(self._verify_copy)
        reach_failpoint("gate.after_quorum")
        await run_to_completion(self.directory.delete_marker)
        self._crash_count = 0

    async def monitor_health(self, get_others: Callable[[], list[Member]]) -> None:
        """Raise when the member is hung or corrupt. Clear NOSPACE alarms meanwhile.

        It counts checks and not time, so that a pause of the whole node is not a failure.
        """
        check_count = failed_count = 0
        while failed_count < _MAX_FAILED_CHECK_COUNT:
            check_count += 1
            try:
                await self._reclaim_space()
            except UnavailableError:
                failed_count = failed_count + 1 if await self._is_hung(get_others()) else 0
            else:
                failed_count = 0
                if check_count % _CHECKS_PER_VERIFICATION == 0:
                    with contextlib.suppress(UnavailableError):
                        await self._verify_copy()
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        raise UnavailableError(f"etcd failed {failed_count} health checks in a row")

    async def transfer_leadership(self) -> None:
        """Spare the other members an election timeout, if this one leads them."""
        status = await membership.read_member_status(self._gateway, self.voter)
        if status.leader != status.header.member_id:
            return
        for member in await membership.list_members(self._gateway, self.voter):
            if member.id != status.leader and not member.is_learner:
                await membership.transfer_leadership(self._gateway, self.voter, member.id)
                return

    def _start_process(self, initial_cluster: InitialCluster) -> EtcdProcess:
        command = build_command(
            self.directory, self.voter, self.listen_address, self._tls, initial_cluster
        )
        self.process = EtcdProcess(command, self.directory.log_path)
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

    async def _list_own_members(self, others: list[Member]) -> list[membership.EtcdMember]:
        """Return the members that are not `others`: this node's, at any of its addresses."""
        await keyspace.commit_barrier(self._gateway, others[0])
        members = await membership.list_members(self._gateway, others[0])
        own_members = [m for m in members if not any(map(m.belongs_to, others))]
        other_count = sum(not m.is_learner for m in members if m not in own_members)
        if other_count != len(others):
            raise UnavailableError(f"etcd has {other_count} other voters, expected {len(others)}")
        for url in (url for member in own_members for url in member.peer_urls):
            is_elsewhere = url != str(get_peer_url(self.voter))
            if is_elsewhere and await membership.is_peer_url_responsive(self._gateway, url):
                raise UnavailableError(f"another node={self.voter.name} is running at {url}")
        return own_members

    async def _verify_copy(self) -> None:
        try:
            await keyspace.verify_records(self._gateway, self.voter)
        except CorruptionError:
            self._crash_count = _MAX_CRASH_COUNT
            raise

    async def _reclaim_space(self) -> None:
        """Read the alarms, which is a barrier too. After NOSPACE, shrink the database."""
        alarms = await membership.list_alarms(self._gateway, self.voter)
        status = await membership.read_member_status(self._gateway, self.voter)
        self.database_bytes = status.db_size
        alarms = [alarm for alarm in alarms if alarm.alarm == "NOSPACE"]
        if not alarms:
            return
        _logger.warning("etcd has reached its quota", database_bytes=status.db_size)
        if root := await keyspace.read_local_root(self._gateway, self.voter):
            await keyspace.compact_records(self._gateway, self.voter, root)
        # A member raises the alarm again if it is still too large, and then shrinks in its turn.
        for alarm in alarms:
            if alarm.member_id == status.header.member_id:
                await membership.defragment_member(self._gateway, self.voter)
            elif await self._is_member_up(alarm.member_id):
                continue
            await membership.disarm_alarm(self._gateway, self.voter, alarm)

    async def _is_member_up(self, member_id: int) -> bool:
        members = await membership.list_members(self._gateway, self.voter)
        urls = [url for member in members if member.id == member_id for url in member.peer_urls]
        return bool(urls) and await membership.is_peer_url_responsive(self._gateway, urls[0])

    async def _is_hung(self, others: list[Member]) -> bool:
        """Return whether a failed check is this member's fault, and not a lost quorum."""
        own_url = str(get_peer_url(self.voter))
        if not await membership.is_peer_url_responsive(self._gateway, own_url):
            return True
        try:
            await keyspace.commit_barrier(self._gateway, others[0])
        except UnavailableError:
            return False
        return True
