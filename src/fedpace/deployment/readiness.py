"""Decides whether a cluster can tolerate the loss of a node, as a restart or removal requires."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from fedpace.deployment.connection import Connection
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import UnavailableError
from fedpace.ledger.records import VOTER_COUNT
from fedpace.log.etcd.roster import FIXED_EPOCH
from fedpace.protocol.admin_messages import NodeStatus
from fedpace.protocol.storage_status import RedundancyStatus, ScanScope

_POLL_INTERVAL_SECONDS = 0.2
_VERIFICATION_TIMEOUT_SECONDS = 90.0
_ROSTER_TIMEOUT_SECONDS = 15.0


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
        self._allows_lost_data = allows_lost_data
        self._scan_scope: ScanScope = scan_scope
        # By node, its position before the scan was requested. Empty unless all have served since.
        self.target_sequences: dict[str, int] = {}

    async def list_problems(self) -> list[str]:
        targets, self.target_sequences = self.target_sequences, {}
        nodes, problems = await self._query_nodes(None)
        if not problems and targets.keys() != nodes.keys():
            # Each node ran a read barrier for this status.
            targets = {name: item.sequence for name, item in nodes.items()}
            nodes, problems = await self._query_nodes(self._scan_scope)
        if problems:
            return problems
        # A brief outage must not repeat a full scan. A node that starts runs one by itself.
        self._scan_scope = "unverified"
        self.target_sequences = targets
        return [
            f"{name} is restoring its copies"
            for name, node in nodes.items()
            if name not in targets or not _has_verified(node, targets[name])
        ]

    async def _query_nodes(
        self, scan_scope: ScanScope | None
    ) -> tuple[dict[str, NodeStatus], list[str]]:
        """Return the nodes that answered, and the problems that no repair of copies resolves."""
        try:
            async with create_admin_client(self._connection) as client:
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
        can_move_votes = any(
            node.roster and node.roster[0] != FIXED_EPOCH for node in nodes.values()
        )
        if self._ignored_name is None and status.redundancy and can_move_votes and not problems:
            problems += _list_pending_voter_changes(status.redundancy)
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
        if node.has_outdated_roster:
            return "has not stored the last change of the members"
        if node.storage.lost_count and not self._allows_lost_data:
            return (
                f"finds no intact copy of {node.storage.lost_count} extents, so keep every old "
                "disk (see the runbook for data_lost)"
            )
        return None


def _list_pending_voter_changes(redundancy: RedundancyStatus) -> list[str]:
    """Two nodes vote during a change, and before it, uploads may need a single voter."""
    if len(names := redundancy.voters) < VOTER_COUNT:
        return [f"only {' and '.join(names)} vote"]
    domains = set(redundancy.node_domains.values())
    voter_domains = {redundancy.node_domains.get(name) for name in names}
    if len(voter_domains) < min(VOTER_COUNT, len(domains)):
        return [f"a vote has yet to move to domain {' or '.join(sorted(domains - voter_domains))}"]
    return []


def _has_verified(node: NodeStatus, sequence: int) -> bool:
    """`missing_count` also has copies of later records, so under load it may never be 0."""
    return not node.storage.is_repairing and (node.storage.verified_sequence or 0) >= sequence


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
    connection: Connection, ignored_name: str, timeout_seconds: float, scan_scope: ScanScope
) -> None:
    """Return once every member but `ignored_name` has its copies under the current placement."""
    check = _RedundancyCheck(
        connection, ignored_name, allows_lost_data=False, scan_scope=scan_scope
    )
    await _wait_for_check(check, timeout_seconds, lambda _: None)


async def wait_for_stored_rosters(connection: Connection) -> None:
    """Return once no cold start needs a removed node, or a moved one at its old address.

    The change is committed already, so a timeout is no failure. `node wait` checks it again.
    """
    with contextlib.suppress(UnavailableError, TimeoutError):
        async with (
            asyncio.timeout(_ROSTER_TIMEOUT_SECONDS),
            create_admin_client(connection) as client,
        ):
            while any(
                node and node.is_voting and node.has_outdated_roster
                for node in (await client.get_status()).nodes.values()
            ):
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)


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
