"""Brings this node's member up to date from a running cluster, before it serves clients."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from functools import partial
from typing import NoReturn

import structlog

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import keyspace, membership, wal
from fedpace.log.etcd.failover import start_task
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gateway import Gateway, get_peer_url
from fedpace.log.etcd.member import LocalMember
from fedpace.log.etcd.process import InitialCluster, read_etcd_release
from fedpace.log.etcd.streams import close_streams
from fedpace.log.etcd.threads import run_to_completion
from fedpace.log.etcd.verification import verify_records
from fedpace.log.etcd.voter_changes import Membership, VoterChanges
from fedpace.runtime.failpoints import reach_failpoint
from fedpace.runtime.retries import retry_until_available

_logger = structlog.get_logger()

# How long a learner that has caught up may take to serve clients before it is restarted.
_ANNOUNCEMENT_SECONDS = 0.5
# After a longer transfer, the entries that were committed meanwhile are a transfer of their own.
_MAX_FINAL_ROUND_SECONDS = 5.0
_INDEX_POLL_SECONDS, _STALLED_POLL_COUNT = 0.5, 4


class CatchUp:
    def __init__(
        self,
        member: LocalMember,
        gateway: Gateway,
        client: GateClient,
        changes: VoterChanges,
        record_progress: Callable[[], None],
    ) -> None:
        """`record_progress` is called after each stage of a rejoin."""
        self._record_progress = record_progress
        self._member = member
        self._gateway = gateway
        self._client = client
        self._changes = changes
        # The last rejoin did not get a usable database, so the next one asks the other member.
        self._is_leader_suspect = False
        self._leader_name = ""  # In the last rejoin.
        # While joining: the member belongs to the quorum, and has not failed a comparison.
        self.is_voting = False

    async def rejoin_cluster(self, current: Membership, others: list[Member]) -> None:
        """Replace the member by an empty learner, and promote that once it has caught up.

        A spare node joins in the same way. The caller has read `current` while this member was
        stopped. A crash at any step leaves the two `others` as the quorum.
        """
        self.is_voting = False
        _logger.info("etcd is joining", voters=[other.name for other in others])
        try:
            await self._rejoin_as_learner(current, others)
        except (CorruptionError, asyncio.CancelledError):  # The caller's timeout cancels it.
            self._is_leader_suspect = True
            raise
        except UnavailableError:
            process = self._member.process
            self._is_leader_suspect = process is not None and process.has_data_failure()
            raise
        finally:
            self._changes.avoid_voter(self._leader_name if self._is_leader_suspect else "")

    async def receive_snapshot(self, others: list[Member]) -> None:
        """Catch up without the client port, and open it once another member has the same data.

        The member keeps its log and its vote, so it needs only one other. Its disk is not old,
        since the supervisor has run meanwhile.
        """
        member, directory = self._member, self._member.directory
        await member.stop()
        log = await run_to_completion(partial(wal.read_wal_state, directory.wal_directory))
        if log is None or log.has_wrong_type:
            raise CorruptionError(f"the log in {directory.wal_directory} is damaged")
        await run_to_completion(partial(directory.create_marker, directory.unchecked_path))
        await run_to_completion(directory.rewrite_latest_files)
        member.make_private()
        member.start_process()
        await member.defragment_after_catching_up()
        await self._open_client_port(others)

    async def _receive_entries(self, source: Member, raft_index: int) -> None:
        """Wait for `raft_index`, and then for newer entries while each round is shorter."""
        previous_seconds = math.inf
        while True:
            start_time = time.monotonic()
            await self._member.wait_for_index(raft_index)
            seconds = time.monotonic() - start_time
            if not _MAX_FINAL_ROUND_SECONDS < seconds < previous_seconds:
                return
            previous_seconds, raft_index = seconds, await self._read_raft_index(source)

    async def _drop_repeated_entries(self, member_id: int, others: list[Member]) -> NoReturn:
        """Empty the leader's queue for this learner whenever its applied index stops advancing.

        Until a learner has acknowledged a message of up to 1 MB, the leader queues it again at each
        heartbeat. On a slow link, newer entries would wait behind dozens of those copies. It acts
        once for each index, so that a message that is only slow still arrives.
        """
        applied_index, unchanged_count = 0, 0
        while True:
            await asyncio.sleep(_INDEX_POLL_SECONDS)
            if self._member.process is None:  # It is being restarted.
                continue
            with contextlib.suppress(UnavailableError):
                index = await self._member.read_applied_index()
                unchanged_count = (unchanged_count + 1) * (index == applied_index)
                applied_index = index
                if applied_index and unchanged_count == _STALLED_POLL_COUNT:
                    await close_streams(self._gateway, others, member_id)

    async def _read_raft_index(self, source: Member) -> int:
        """On a full link a single request may time out, which must not discard the transfer."""
        read_status = partial(membership.read_member_status, self._gateway, source)
        return (await retry_until_available(read_status)).raft_index

    async def _open_client_port(self, others: list[Member]) -> None:
        try:
            await self._member.verify_received_data(others)
        except BaseException:
            self.is_voting = False
            raise
        await self._member.stop()
        self._member.start_process()
        await self._member.mark_database_verified()
        await self._member.wait_for_quorum()

    async def _rejoin_as_learner(self, current: Membership, others: list[Member]) -> None:
        member = self._member
        member_id, initial_cluster = await self._replace_membership(current, others)
        self._record_progress()
        status = await membership.read_member_status(self._gateway, others[0])
        member.make_private()
        await member.start_empty(initial_cluster)
        member.is_unchecked_learner = True
        reach_failpoint("gate.after_learner_start")
        dropping_task = start_task(self._drop_repeated_entries(member_id, others))
        try:
            await self._receive_entries(others[0], status.raft_index)
            await self._wait_until_serving()
            self._record_progress()
            await member.verify_received_data(others)
        finally:
            dropping_task.cancel()
        member.is_unchecked_learner = False
        self._record_progress()
        await run_to_completion(member.directory.synchronize_entries)
        reach_failpoint("gate.before_promote")
        await member.retry_until_exit(partial(self._changes.promote_learner, member_id, others))
        _logger.info("etcd was promoted")
        self._record_progress()
        reach_failpoint("gate.after_promote")
        # Only a voter can defragment, and it must do so without the guard.
        directory = member.directory
        await run_to_completion(partial(directory.create_marker, directory.unchecked_path))
        await self._defragment_after_promotion(others[0])
        await self._open_client_port(others)

    async def _defragment_after_promotion(self, source: Member) -> None:
        """etcd promotes a learner at 90% of the log. The remaining entries count as progress."""

        async def observe_entries() -> None:
            await self._receive_entries(source, await self._read_raft_index(source))

        observer = start_task(observe_entries())
        try:
            await self._member.defragment_after_catching_up()
        finally:
            observer.cancel()

    async def _replace_membership(
        self, current: Membership, others: list[Member]
    ) -> tuple[int, InitialCluster]:
        """Return the new learner's ID and the member list that includes it."""
        gateway, voter = self._gateway, self._member.voter
        await run_to_completion(self._member.directory.require_free_space)
        check_pair = partial(self._check_pair, current, others)
        isolate_pair = partial(self._changes.isolate_pair, current, others)
        if len(current.members) > len(others):  # The checks precede the removal.
            await check_pair()
            settled = await isolate_pair()
        else:
            _, settled = await asyncio.gather(check_pair(), isolate_pair())
        reach_failpoint("gate.after_remove")
        self._record_progress()
        member_id = await self._changes.add_learner(settled, voter, others)
        reach_failpoint("gate.after_add")
        # etcd compares its `--initial-cluster` with the list of either peer.
        barriers = asyncio.gather(*(keyspace.commit_barrier(gateway, other) for other in others))
        _, (_, members) = await asyncio.gather(barriers, self._changes.read_membership())
        if all(item.id != member_id for item in members):
            raise UnavailableError(f"the learner of node={voter.name} was removed again")
        return member_id, InitialCluster(membership.map_peer_urls(members, [voter, *others]))

    async def _check_pair(self, current: Membership, others: list[Member]) -> None:
        gateway = self._gateway
        await asyncio.gather(
            self._validate_release(others), self._check_other_machines(current, others)
        )
        if self._is_leader_suspect:
            self._is_leader_suspect = False
            await membership.swap_leader(gateway, others)
        # The learner will get the leader's database. If that is damaged, this member's is needed.
        # The follower's hash is no evidence: it may have received the same database.
        leader = await membership.find_leader(gateway, others)
        self._leader_name = leader.name
        await keyspace.commit_barrier(gateway, leader)
        try:
            await self._client.verify_records(leader.name)
        except UnavailableError:  # From here it takes a round trip for every 127 records.
            await verify_records(gateway, leader)
        self._record_progress()

    async def _check_other_machines(self, current: Membership, others: list[Member]) -> None:
        """Raise if a member that this node would replace still runs at another address."""
        voter = self._member.voter
        for member in current.members:
            for url in set(member.peer_urls) - {str(get_peer_url(voter))}:
                is_replaced = not any(map(member.belongs_to, others))
                if is_replaced and await membership.is_peer_url_responsive(self._gateway, url):
                    raise UnavailableError(f"another node={member.name} is running at {url}")

    async def _validate_release(self, others: list[Member]) -> None:
        """A cluster takes its members' lowest release, and then refuses any earlier one."""
        own_release = read_etcd_release()
        read_release = partial(membership.read_server_release, self._gateway)
        release = min(await asyncio.gather(*map(read_release, others)))
        if own_release < release:
            raise UnavailableError(
                f"etcd {own_release} cannot join two members that run {release}; "
                f"install etcd {release} on this node"
            )

    async def _wait_until_serving(self) -> None:
        member = self._member

        async def read_root() -> None:
            await keyspace.read_local_root(self._gateway, member.client_voter)

        try:
            async with asyncio.timeout(_ANNOUNCEMENT_SECONDS):
                await member.retry_until_exit(read_root)
        except TimeoutError:
            # etcd serves clients once it has applied its own announcement. If it misses that
            # entry, it proposes it again only after 5.8 s, or after a restart.
            await member.stop()
            member.make_private()
            member.start_process()
            await member.retry_until_exit(read_root)
