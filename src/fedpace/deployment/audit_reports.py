"""Reports an action that needs no node to the audit trail, if a node takes the report."""

import asyncio
from collections.abc import Callable

from fedpace.client.admin import AdminClient
from fedpace.client.retry import RetryPolicy
from fedpace.deployment.connection import Connection
from fedpace.errors import FedpaceError
from fedpace.protocol.admin_messages import ActionReport, ReportedAction

# Tokens must also be issued before the first start and during an outage.
_TIMEOUT_SECONDS = 5.0


def report_action(
    connection: Connection, action: ReportedAction, description: str, warn: Callable[[str], None]
) -> None:
    """Call it before the action's result is shown. It calls `warn` unless the entry is durable."""
    try:
        if not connection.is_any_node_listening():
            warn("no node is listening, so `fedpace audit` will not list this command")
            return
        asyncio.run(_send_report(connection, ActionReport(action, description)))
    except (FedpaceError, OSError) as error:
        reason = str(error) or f"no answer within {_TIMEOUT_SECONDS:g} s"
        warn(f"`fedpace audit` may not list this command: {reason}")


async def _send_report(connection: Connection, report: ActionReport) -> None:
    """A retry after a lost response would add a second entry, so there is one attempt."""
    client = AdminClient(
        connection.urls,
        connection.model_name,
        connection.admin_token,
        ssl_context=connection.operator_ssl_context,
        retry_policy=RetryPolicy(deadline_seconds=0),
    )
    async with client, asyncio.timeout(_TIMEOUT_SECONDS):
        await client.select_ready_node()
        await client.request_json("POST", "actions", object, report)
