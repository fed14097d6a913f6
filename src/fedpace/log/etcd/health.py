"""Watches a running member for hangs, corruption and a full database."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable

import structlog
from yarl import URL

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import anchors, keyspace, membership
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gateway import Gateway, get_client_url, get_peer_url
from fedpace.log.etcd.member import LocalMember
from fedpace.log.etcd.threads import run_to_completion
from fedpace.transport.resolver import resolve_host

_logger = structlog.get_logger()

CHECK_INTERVAL_SECONDS = 2.0
CHECKS_PER_VERIFICATION = 30
_MAX_FAILED_CHECK_COUNT = 5
_MAX_FAILED_CONNECTION_COUNT, _CONNECTION_TIMEOUT_SECONDS = 3, 4.0
# Above the longest election timeout, which is twice the configured one.
_LEADER_PAUSE_SECONDS = 1.5


class HealthMonitor:
    def __init__(self, member: LocalMember, gateway: Gateway, client: GateClient) -> None:
        self._member = member
        self._voter = member.voter
        self._gateway = gateway
        self._client, self._get_others = client, client.get_other_voters
        self.database_bytes = 0
        self.has_failed_check = (
            False  # The latest one, whether the member or the network is at fault.
        )

    async def monitor_member(self) -> None:
        """Raise when the member is hung or corrupt.

        It counts checks and not time, so that a pause of the whole node is not a failure.
        """
        check_count = failed_count = 0
        while failed_count < _MAX_FAILED_CHECK_COUNT:
            check_count += 1
            try:
                # Listing the alarms goes through Raft, so it checks the member too.
                alarms = await membership.list_alarms(self._gateway, self._voter)
            except UnavailableError:
                self.has_failed_check = True
                await self._end_stalled_leadership()
                failed_count = failed_count + 1 if await self._is_hung() else 0
            else:
                failed_count, self.has_failed_check = 0, False
                await self._check_listeners()
                with contextlib.suppress(UnavailableError):
                    await self._reclaim_space([item for item in alarms if item.alarm == "NOSPACE"])
                    # This verifies the numbering, which a snapshot from the leader can change.
                    await keyspace.read_local_root(self._gateway, self._voter)
                    await self._member.verify_new_database()
                    if check_count % CHECKS_PER_VERIFICATION == 0:
                        await self._member.verify_running_data(self._get_others())
                        await run_to_completion(self._member.directory.allocate_reserve)
                    await anchors.commit_anchor(self._gateway, self._voter)
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        raise UnavailableError(f"etcd failed {failed_count} health checks in a row")

    async def list_reachable_names(self) -> list[str]:
        """Return the voters whose supervisor answers, and whose etcd is reachable if both run.

        A TCP connection suffices, or two members that stopped accepting would wait for each other.
        """
        statuses = await self._client.read_statuses()
        running_names = {name for name, status in statuses.items() if status.is_running}
        return [
            other.name
            for other in self._get_others()
            if other.name in statuses
            and (
                not {self._voter.name, other.name} <= running_names
                or await _can_connect(get_peer_url(other))
            )
        ]

    async def list_unreachable_voters(self, get_timeout: Callable[[str], float]) -> list[str]:
        """Return the other voters whose supervisor or running etcd does not answer this node.

        `get_timeout` returns the seconds to wait for the voter of that name.
        """

        async def is_unreachable(other: Member) -> bool:
            url, timeout_seconds = get_peer_url(other) / "version", get_timeout(other.name)
            probe = asyncio.create_task(
                self._gateway.send_request("GET", url, timeout_seconds=timeout_seconds)
            )
            try:
                # The etcd of a voter that is rejoining may not answer, which must not delay status.
                if (await self._client.read_status(other.name, timeout_seconds)).is_running:
                    await probe
            except UnavailableError:
                return True
            finally:
                probe.cancel()
                await asyncio.gather(probe, return_exceptions=True)
            return False

        others = self._get_others()
        flags = await asyncio.gather(*map(is_unreachable, others))
        return [other.name for other in itertools.compress(others, flags)]

    async def _end_stalled_leadership(self) -> None:
        """Pause a member that stays the leader but commits nothing, so that the others elect one.

        etcd sends heartbeats and entries on separate connections, and a firewall can block only the
        latter. A transfer of the leadership would need entries too.
        """
        gateway, voter, process = self._gateway, self._voter, self._member.process
        with contextlib.suppress(UnavailableError):
            before = await membership.read_member_status(gateway, voter)
            is_leader = before.leader == before.header.member_id
            if not is_leader or await keyspace.select_committing_voters(gateway, [voter]):
                return
            after = await membership.read_member_status(gateway, voter)
            if process and (after.leader, after.raft_term) == (before.leader, before.raft_term):
                _logger.warning("pausing an etcd leader that cannot commit", term=after.raft_term)
                await process.pause_process(_LEADER_PAUSE_SECONDS)

    async def _check_listeners(self) -> None:
        """Raise if the member answers only on its open connections, as after one EMFILE."""
        for url in (get_peer_url(self._voter), get_client_url(self._voter)):
            if await self._has_listener_failed(url) and await self._can_restart():
                raise UnavailableError(f"etcd no longer accepts connections at {url}")

    async def _can_restart(self) -> bool:
        """Return whether each other voter commits, or is stopped and cannot rejoin without this.

        They must also reach each other, since both may commit only through this member.
        """
        statuses = await self._client.read_statuses()
        if len(statuses) < len(self._client.voters):  # A cold start would need all of them.
            return False
        names = [other.name for other in self._get_others()]
        with contextlib.suppress(UnavailableError):
            for source_name, target_name in itertools.permutations(names, 2):
                if target_name not in await self._client.list_reachable_names(source_name):
                    return False
            running_names = [name for name in names if statuses[name].is_running]
            return all([await self._client.request_barrier(name) for name in running_names])
        return False

    async def _has_listener_failed(self, url: URL) -> bool:
        for _ in range(_MAX_FAILED_CONNECTION_COUNT):
            if not await self._gateway.is_refusing_connections(url, _CONNECTION_TIMEOUT_SECONDS):
                return False
            try:
                await membership.read_member_status(self._gateway, self._voter)
            except UnavailableError:  # The member is slow on every connection.
                return False
        # A firewall also refuses or drops connections, but then the kernel completes none.
        process = self._member.process
        if process is not None and not await asyncio.to_thread(process.is_listening, url.port):
            return True
        return await _can_connect(url)

    async def _reclaim_space(self, alarms: list[membership.Alarm]) -> None:
        """Compact, defragment and disarm. A member that is still too large raises a new alarm."""
        status = await membership.read_member_status(self._gateway, self._voter)
        self.database_bytes = status.db_size
        if not alarms:
            return
        _logger.warning("etcd has reached its quota", database_bytes=status.db_size)
        if root := await keyspace.read_local_root(self._gateway, self._voter):
            await keyspace.compact_records(self._gateway, self._voter, root)
        for alarm in alarms:
            if alarm.member_id == status.header.member_id:
                await self._member.defragment_database()
            elif await self._is_member_up(alarm.member_id):
                continue
            await membership.disarm_alarm(self._gateway, self._voter, alarm)

    async def _is_member_up(self, member_id: int) -> bool:
        members = await membership.list_members(self._gateway, self._voter)
        urls = [url for member in members if member.id == member_id for url in member.peer_urls]
        return bool(urls) and await membership.is_peer_url_responsive(self._gateway, urls[0])

    async def _is_hung(self) -> bool:
        """Return whether a failed check is this member's fault, and not the network's.

        A member that is cut off from one other must keep its vote: it could not rejoin.
        """
        own_url = str(get_peer_url(self._voter))
        if not await membership.is_peer_url_responsive(self._gateway, own_url):
            return True
        others = self._get_others()
        probes = (
            membership.is_peer_url_responsive(self._gateway, str(get_peer_url(other)))
            for other in others
        )
        if not all(await asyncio.gather(*probes)):
            return False
        return bool(await keyspace.select_committing_voters(self._gateway, others[:1]))


async def _can_connect(url: URL) -> bool:
    with contextlib.suppress(OSError):
        async with asyncio.timeout(_CONNECTION_TIMEOUT_SECONDS):
            for _, address in await resolve_host(url.host or ""):
                with contextlib.suppress(OSError):
                    (await asyncio.open_connection(address, url.port))[1].close()
                    return True
    return False
