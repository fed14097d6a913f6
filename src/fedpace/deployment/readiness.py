"""Decides whether a cluster can tolerate the loss of a node, as a restart or removal requires."""

import asyncio
import dataclasses
import time
from collections.abc import Callable

from fedpace.deployment.connection import Connection
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import InputError, UnavailableError
from fedpace.protocol.admin_messages import NodeStatus
from fedpace.protocol.storage_status import ScanScope

_POLL_INTERVAL_SECONDS = 0.2
# A node before release 0.3.0 counts a missing copy 1.2 s after it has applied the record.
_OLD_NODE_DELAY_SECONDS = 2.5
_VERIFICATION_TIMEOUT_SECONDS = 90.0
# A random balancer misses one upgraded node of five this often with a probability of 1e-4.
_PROXY_ATTEMPT_COUNT = 40


class _RedundancyCheck:
    """Requires every node to scan its copies, through a ledger position after the check began."""

    def __init__(
        self,
        connection: Connection,
        ignored_name: str | None,
        *,
        allows_lost_data: bool,
        scan_scope: ScanScope,
    ) -> None:
        self._connection, self._ignored_name = connection, ignored_name
        # In a mixed cluster, the one through which an upgraded node got the last scan request.
        self._scan_connection: Connection | None = None
        self._allows_lost_data = allows_lost_data
        self._scan_scope: ScanScope = scan_scope
        # By node, its position before the scan was requested. Empty unless all have served since.
        self.target_sequences: dict[str, int] = {}
        self._applied_times: dict[str, float] = {}  # When each node had applied its position.

    async def list_problems(self) -> list[str]:
        targets, self.target_sequences = self.target_sequences, {}
        if targets and self._scan_connection is not None:
            nodes, problems = await self._query_upgraded_node(self._scan_connection, None)
            if not problems and not _is_from_upgraded_node(nodes):
                problems = ["only nodes before release 0.3.0 answer"]
        else:
            nodes, problems = await self._query_nodes(self._connection, None)
        if not problems and targets.keys() != nodes.keys():
            # Each node ran a read barrier for this status.
            targets, self._applied_times = {name: item.sequence for name, item in nodes.items()}, {}
            nodes, problems = await self._request_scans(nodes)
        if problems:
            return problems
        # A brief outage must not repeat a full scan. A node that starts runs one by itself.
        self._scan_scope = "unverified"
        self.target_sequences = targets
        return [
            f"{name} is restoring its copies"
            for name, node in nodes.items()
            if name not in targets or not self._has_verified(name, node, targets[name])
        ]

    async def _request_scans(
        self, nodes: dict[str, NodeStatus]
    ) -> tuple[dict[str, NodeStatus], list[str]]:
        """A node before release 0.3.0 ignores the request, and relays no `verified_sequence`."""
        self._scan_connection = None
        if all(node.storage.verified_sequence is not None for node in nodes.values()):
            return await self._query_nodes(self._connection, self._scan_scope)
        listed_names = self._connection.node_urls.keys()
        unlisted_names = sorted(nodes.keys() - listed_names)
        # Another name is a removed node, or a proxy that may lead to an unlisted one.
        other_names = sorted(listed_names - nodes.keys()) if unlisted_names else []
        for name in [*sorted(nodes.keys() & listed_names), *other_names]:
            if name == self._ignored_name:
                continue
            urls = {name: self._connection.node_urls[name]}
            connection = dataclasses.replace(self._connection, node_urls=urls)
            query_nodes = self._query_upgraded_node if name in other_names else self._query_nodes
            nodes, problems = await query_nodes(connection, self._scan_scope)
            if problems or _is_from_upgraded_node(nodes):
                self._scan_connection = connection
                return nodes, problems
        if unlisted_names:
            raise InputError(
                f"connection.toml in {self._connection.admin_directory} lacks the URLs of "
                f"{', '.join(unlisted_names)}, and a node before release 0.3.0 cannot ask them to "
                "verify their copies; add them to its [nodes] table, on a host that reaches them"
            )
        return nodes, []

    async def _query_upgraded_node(
        self, connection: Connection, scan_scope: ScanScope | None
    ) -> tuple[dict[str, NodeStatus], list[str]]:
        """Repeat `_query_nodes`, since a balancing proxy may pass it to an earlier release."""
        for _ in range(_PROXY_ATTEMPT_COUNT):
            nodes, problems = await self._query_nodes(connection, scan_scope)
            if problems or _is_from_upgraded_node(nodes):
                break
        return nodes, problems

    async def _query_nodes(
        self, connection: Connection, scan_scope: ScanScope | None
    ) -> tuple[dict[str, NodeStatus], list[str]]:
        """Return the nodes that answered, and the problems that no repair of copies resolves."""
        try:
            async with create_admin_client(connection) as client:
                status = await client.get_status(scan_scope=scan_scope)
        except UnavailableError as error:
            return {}, [str(error)]
        absent_names = status.redundancy.absent_nodes if status.redundancy else []
        lost_domains = status.redundancy.lost_domains if status.redundancy else []
        ignored_names = []
        if self._ignored_name is not None:
            # The placement leaves absent nodes out, so the others' copies suffice for a removal.
            ignored_names, lost_domains = [self._ignored_name, *absent_names], []
        members = {name: node for name, node in status.nodes.items() if name not in ignored_names}
        nodes = {name: node for name, node in members.items() if node is not None}
        problems = [
            f"{name} {problem}"
            for name, node in members.items()
            if (problem := self._find_problem(node))
        ]
        problems += [f"{name} is logged as absent" for name in absent_names if name in nodes]
        problems += [f"domain {domain} is declared lost" for domain in lost_domains]
        # Two voters that commit only through the third have no quorum once it stops.
        return nodes, problems or [
            f"{name} cannot reach {other_name}"
            for name, node in nodes.items()
            for other_name in node.unreachable_voters
            if other_name not in ignored_names
        ]

    def _find_problem(self, node: NodeStatus | None) -> str | None:
        if node is None or not node.has_quorum:
            return "is not serving"
        for problem in node.problems:
            if problem.code == "etcd_waiting":
                return f"does not vote yet ({problem.message})"
        if node.is_voting is False:
            return "does not vote (its etcd member does not commit)"
        if node.storage.lost_count and not self._allows_lost_data:
            return (
                f"finds no intact copy of {node.storage.lost_count} extents, so keep every old "
                "disk (see the runbook for data_lost)"
            )
        return None

    def _has_verified(self, name: str, node: NodeStatus, sequence: int) -> bool:
        if node.storage.is_repairing:
            return False
        # `missing_count` also has copies of later records, so under load it may never be 0.
        if node.storage.verified_sequence is not None:
            return node.storage.verified_sequence >= sequence
        now = time.monotonic()
        return (
            node.sequence >= sequence
            and now >= self._applied_times.setdefault(name, now) + _OLD_NODE_DELAY_SECONDS
            and not node.storage.missing_count
        )


def _is_from_upgraded_node(nodes: dict[str, NodeStatus]) -> bool:
    return any(node.storage.verified_sequence is not None for node in nodes.values())


async def find_problems(connection: Connection, ignored_name: str | None = None) -> list[str]:
    """Return why any member but `ignored_name` is not a full replica."""
    check = _RedundancyCheck(
        connection, ignored_name, allows_lost_data=False, scan_scope="unverified"
    )
    deadline = time.monotonic() + _VERIFICATION_TIMEOUT_SECONDS
    while problems := await check.list_problems():
        if not check.target_sequences or time.monotonic() > deadline:
            break
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    return problems


async def wait_for_redundancy(
    connection: Connection,
    timeout_seconds: float,
    on_change: Callable[[list[str]], None] = lambda _: None,
    *,
    allows_lost_data: bool = False,
) -> None:
    """Return once every node serves, votes if it is a voter, and has verified all of its copies."""
    check = _RedundancyCheck(connection, None, allows_lost_data=allows_lost_data, scan_scope="all")
    await _wait_for_check(check, timeout_seconds, on_change)


async def wait_for_other_copies(
    connection: Connection, ignored_name: str, timeout_seconds: float
) -> None:
    """Return once every member but `ignored_name` has its copies under the current placement."""
    check = _RedundancyCheck(
        connection, ignored_name, allows_lost_data=False, scan_scope="unverified"
    )
    await _wait_for_check(check, timeout_seconds, lambda _: None)


async def _wait_for_check(
    check: _RedundancyCheck, timeout_seconds: float, on_change: Callable[[list[str]], None]
) -> None:
    deadline, previous_problems = time.monotonic() + timeout_seconds, None
    while problems := await check.list_problems():
        if time.monotonic() > deadline:
            raise UnavailableError(f"after {timeout_seconds:g} s, {'; '.join(problems)}")
        if problems != previous_problems:
            on_change(previous_problems := problems)
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
