"""Opens the history behind a directory: an export, or a running installation."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from fedpace.client.admin import AdminClient
from fedpace.deployment.connection import Connection, load_connection
from fedpace.storage.export import is_export, open_export
from fedpace.storage.history import HistorySource


def create_admin_client(connection: Connection) -> AdminClient:
    return AdminClient(
        connection.urls,
        connection.model_name,
        connection.admin_token,
        ssl_context=connection.ssl_context,
    )


@asynccontextmanager
async def open_history(directory: Path) -> AsyncIterator[HistorySource]:
    if is_export(directory):
        yield open_export(directory)
        return
    async with create_admin_client(load_connection(directory)) as client:
        yield await client.open_history()
