"""Opens the clients and the history of a directory: a running installation, or an export."""

import asyncio
import secrets
import sys
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import TypeVar

from fedpace.client.admin import AdminClient
from fedpace.client.device import DeviceClient
from fedpace.client.retry import RetryPolicy
from fedpace.deployment.connection import Connection, load_connection
from fedpace.deployment.version_check import check_node_version
from fedpace.history.export import is_export, open_export
from fedpace.history.reader import History, HistorySource
from fedpace.protocol.admin_messages import HistoryPurpose
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.protocol.tokens import Role

_Result = TypeVar("_Result")


def create_admin_client(
    connection: Connection, *, read_only: bool = False, token: str | None = None
) -> AdminClient:
    if token is None:
        token = connection.select_token(Role.MONITOR) if read_only else connection.admin_token
    return AdminClient(
        connection.urls, connection.model_name, token, ssl_context=connection.operator_ssl_context
    )


async def call_with_valid_token(
    connection: Connection, call: Callable[[str | None], Awaitable[_Result]]
) -> _Result:
    """If another operator has revoked `admin.token`, the root secret issues one for this call."""
    try:
        return await call(None)
    except RefusedError as error:
        if error.reason != Reason.UNAUTHENTICATED or (issuer := connection.find_issuer()) is None:
            raise
    return await call(issuer.issue_token(Role.ADMINISTRATOR, f"refresh-{secrets.token_hex(8)}"))


def create_gateway_client(
    connection: Connection, device_id: str, *, deadline_seconds: float
) -> DeviceClient:
    """Return a client for a tool that only reads. A check-in stores nothing for `device_id`."""
    return DeviceClient(
        connection.urls,
        connection.model_name,
        device_id,
        connection.select_token(Role.GATEWAY),
        ssl_context=connection.ssl_context,
        proxy=False,
        retry_policy=RetryPolicy(deadline_seconds=deadline_seconds),
    )


def load_and_probe_connection(directory: Path) -> Connection:
    """Warn at once if no node listens. Requests still retry, because a node may be starting."""
    connection = load_connection(directory)
    if not connection.is_any_node_listening():
        print(
            f"No node is listening at {', '.join(connection.urls)}. Start the nodes with "
            "`fedpace serve` or `fedpace cluster up`. If they run, they wait for a quorum, and "
            "their logs give the reason. Retrying; Ctrl-C stops.",
            file=sys.stderr,
        )
    elif len(connection.urls) == 1:
        check_node_version(connection)
    return connection


def call_admin_api(
    directory: Path, call: Callable[[AdminClient], Awaitable[_Result]], *, read_only: bool = False
) -> _Result:
    """Block on `call`. With `read_only`, the directory needs only the monitor token."""
    connection = load_and_probe_connection(directory)

    async def run_call() -> _Result:
        async with create_admin_client(connection, read_only=read_only) as client:
            await client.select_ready_node()
            return await call(client)

    return asyncio.run(run_call())


@asynccontextmanager
async def open_history(
    directory: Path, history: History | None = None, *, purpose: HistoryPurpose = "unspecified"
) -> AsyncIterator[HistorySource]:
    """`history` is that of an earlier call, whose extents another process reads."""
    if is_export(directory):
        yield open_export(directory)
        return
    async with create_admin_client(load_and_probe_connection(directory)) as client:
        yield await client.open_history(history, purpose=purpose)
