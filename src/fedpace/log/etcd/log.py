"""The ledger log of a cluster. Every node uses it, whether or not it runs an etcd member."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from typing import NoReturn, TypeVar

from fedpace.errors import FedpaceError, InvariantError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import keyspace, membership
from fedpace.log.etcd.failover import Failover
from fedpace.log.etcd.follower import RETRY_SECONDS, Follower
from fedpace.log.etcd.gateway import CompactedError
from fedpace.log.etcd.keyspace import LogRoot, Position
from fedpace.log.etcd.pinned_gateway import PinnedGateway
from fedpace.log.etcd.recent_records import RecentRecords
from fedpace.log.etcd.roster import Roster, VoterState
from fedpace.log.ledger_log import LedgerLog, Manifest, TrimmedError
from fedpace.log.log_encoding import validate_record_size
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.tls import TlsFiles

_Result = TypeVar("_Result")
# The leader's commit reaches a member at about the same time as that node's answer.
_LOCAL_HEAD_READ_COUNT, _LOCAL_HEAD_INTERVAL_SECONDS = 8, 0.01


class EtcdLog(LedgerLog):
    def __init__(
        self,
        voters: Sequence[Member],
        node_name: str,
        tls: TlsFiles,
        *,
        verifies_numbering: bool = True,
        first_roster: Roster | None = None,
    ) -> None:
        """Without `first_roster`, `initialize_log` creates a log whose voters are fixed."""
        self._first_voter_state = VoterState(first_roster) if first_roster else None
        self._gateway = PinnedGateway(tls, verifies_numbering=verifies_numbering)
        self._failover = Failover(self._gateway, voters, node_name)
        self._followers: set[Follower] = set()
        self._sequence_offset: int | None = None
        self._recent_records: RecentRecords | None = None

    def share_records(self, server: PeerServer, client: PeerClient) -> None:
        """Exchange recent records with other nodes. Call it before `follow_records`."""
        self._recent_records = RecentRecords(server, client, lambda: self._gateway.cluster_id)

    def list_voters(self) -> list[Member]:
        return self._failover.voters

    def set_voters(self, voters: Sequence[Member]) -> None:
        self._failover.set_voters(voters)

    def set_interval_factor(self, factor: float) -> None:
        """Probe the members `factor` times less often."""
        self._failover.interval_factor = factor

    async def initialize_log(self, manifest: Manifest) -> None:
        await self._run_operation(keyspace.create_root, manifest, self._first_voter_state)

    async def append_record(self, record: bytes) -> int:
        validate_record_size(record)
        sequence_offset = await self._get_sequence_offset()
        head = await self._run_operation(keyspace.append_value, record)
        return self._observe_head(head) + sequence_offset

    async def read_head(self) -> int:
        sequence_offset = await self._get_sequence_offset()
        head = await self._run_operation(keyspace.read_head)
        return self._observe_head(head) + sequence_offset

    async def observe_sequence(self, sequence: int) -> None:
        """Make the followers read through `sequence`, which another node has appended.

        One without a watch would otherwise wait for its next poll.
        """
        if all(follower.should_watch() for follower in self._followers):
            return
        version = sequence - await self._get_sequence_offset()
        for _ in range(_LOCAL_HEAD_READ_COUNT):
            if self._observe_head(await self._run_operation(keyspace.read_local_head)) >= version:
                return
            await asyncio.sleep(_LOCAL_HEAD_INTERVAL_SECONDS)
        await self.read_head()

    async def read_leader_name(self) -> str:
        """Return the node that the preferred member takes for the leader, or "". It is a hint."""
        voter = self._failover.preferred
        status = await membership.read_member_status(self._gateway, voter)
        members = await membership.list_members(self._gateway, voter)
        return next((member.name for member in members if member.id == status.leader), "")

    async def wait_for_voter(self, voter: Member, sequence: int) -> None:
        """Return once the member of `voter` has applied the committed record `sequence`."""
        root = await keyspace.read_local_root(self._gateway, voter)
        if root is None or root.head.version + root.sequence_offset < sequence:
            await keyspace.commit_barrier(self._gateway, voter)

    async def follow_records(self, after_sequence: int) -> AsyncGenerator[list[bytes], None]:
        position, head = await self._find_start(after_sequence)
        follower = Follower(self._gateway, self._failover, head, self._recent_records)
        self._followers.add(follower)
        try:
            async with contextlib.aclosing(follower.follow_records(position)) as batches:
                async for records in batches:
                    yield records
        finally:
            self._followers.remove(follower)

    async def read_manifest(self) -> Manifest | None:
        root = await self._run_operation(keyspace.read_root)
        return None if root is None else root.manifest

    async def read_roster_nodes(self) -> dict[str, Member] | None:
        """Return the current nodes, each voter where it answers. Fixed voters have no roster."""
        if (state := (await self._read_root()).voter_state) is None:
            return None
        names = state.roster.voter_names
        return state.roster.nodes | {
            item.name: item for item in self.list_voters() if item.name in names
        }

    async def trim_records(self, manifest: Manifest) -> None:
        """Store `manifest`, then compact. The next call repeats a compaction that failed."""
        while (root := await self._read_root()).manifest.sequence < manifest.sequence:
            head_sequence = root.head.version + root.sequence_offset
            if manifest.sequence > head_sequence:
                raise InvariantError(
                    f"cannot trim to sequence={manifest.sequence}: head={head_sequence}"
                )
            await self._run_operation(keyspace.replace_manifest, root, manifest)
        await self._run_operation(keyspace.compact_records, root)

    async def raise_when_superseded(self) -> NoReturn:
        await self._gateway.superseded.wait()
        raise FedpaceError(
            "another etcd cluster runs at two voters' addresses, as after a recovery; "
            "keep this node of the old installation stopped"
        )

    async def close(self) -> None:
        self._failover.close()
        await self._gateway.close()

    async def _run_operation(
        self, operation: Callable[..., Awaitable[_Result]], *arguments: object
    ) -> _Result:
        return await self._failover.run_request(
            lambda voter: operation(self._gateway, voter, *arguments)
        )

    async def _read_root(self) -> LogRoot:
        root = await self._run_operation(keyspace.read_root)
        if root is None:
            raise UnavailableError("the ledger is not initialized")
        self._sequence_offset = root.sequence_offset
        return root

    async def _get_sequence_offset(self) -> int:
        if self._sequence_offset is None:
            return (await self._read_root()).sequence_offset
        return self._sequence_offset

    def _observe_head(self, head: Position) -> int:
        for follower in self._followers:
            follower.observe_head(head)
        return head.version

    async def _find_start(self, after_sequence: int) -> tuple[Position, Position]:
        """Wait until record `after_sequence` exists. Return its position and the head's."""
        while True:
            try:
                root = await self._read_root()
                if after_sequence < root.manifest.sequence:
                    raise TrimmedError(
                        f"record {after_sequence + 1} was trimmed (up to {root.manifest.sequence})"
                    )
                version = after_sequence - root.sequence_offset
                if version <= root.head.version:
                    position = await self._run_operation(keyspace.find_position, version, root.head)
                    return position, root.head
            except CompactedError:
                continue  # The manifest has changed.
            except UnavailableError:
                pass
            await asyncio.sleep(RETRY_SECONDS)
