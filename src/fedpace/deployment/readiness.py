"""Decides whether a cluster can tolerate the loss of a node, as a restart or removal requires."""

import asyncio
import time
from collections.abc import Callable

from fedpace.deployment.connection import Connection
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import UnavailableError
from fedpace.protocol.admin_messages import NodeStatus

_POLL_INTERVAL_SECONDS = 0.2


async def find_problems(connection: Connection, ignored_name: str | None = None) -> list[str]:
    """Return why any member but `ignored_name` is not a full replica."""
    try:
        async with create_admin_client(connection) as client:
            status = await client.get_status()
    except UnavailableError as error:
        return [str(error)]
    return [
        f"{name} {problem}"
        for name, node in status.nodes.items()
        if name != ignored_name and (problem := _find_problem(node))
    ]


async def wait_for_redundancy(
    connection: Connection,
    timeout_seconds: float,
    on_change: Callable[[list[str]], None] = lambda _: None,
) -> None:
    """Return once every node serves, votes if it is a voter, and holds all of its copies."""
    deadline, previous_problems = time.monotonic() + timeout_seconds, None
    while problems := await find_problems(connection):
        if time.monotonic() > deadline:
            raise UnavailableError(f"after {timeout_seconds:g} s, {'; '.join(problems)}")
        if problems != previous_problems:
            on_change(previous_problems := problems)
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


def _find_problem(node: NodeStatus | None) -> str | None:
    if node is None or not node.has_quorum:
        return "is not serving"
    for problem in node.problems:
        if problem.code == "etcd_waiting":
            return f"does not vote yet ({problem.message})"
    if node.storage.is_repairing or node.storage.missing_count:
        return "is restoring its copies"
    return None
