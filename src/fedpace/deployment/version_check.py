"""Compares an embedded node's version with the highest one that `admin/` has recorded."""

import http.client
import urllib.request
from contextlib import suppress

import msgspec

from fedpace.deployment.connection import Connection
from fedpace.errors import FedpaceError, InputError
from fedpace.protocol.messages import HIGHEST_VERSION_HEADER, CheckIn
from fedpace.server.old_copy import admin_state

_TIMEOUT_SECONDS = 2.0


def check_node_version(connection: Connection) -> None:
    """Raise FedpaceError if the node is behind, which also stops it. Otherwise record its version.

    Every other failure is left to the command that follows.
    """
    highest_version = admin_state.read_highest_version(connection.admin_directory)
    if (version := _read_version(connection, highest_version)) is None:
        return
    if version < highest_version:
        path = connection.admin_directory / admin_state.HIGHEST_VERSION_NAME
        raise FedpaceError(
            f"the node runs from an old copy: it has version={version}, but {path} records "
            f"version={highest_version}. It stops, and its log names the recovery command. If "
            "that file belongs to another installation, delete it"
        )
    admin_state.raise_highest_version(connection.admin_directory, version)


def _read_version(connection: Connection, highest_version: int) -> int | None:
    path = f"/v1/models/{connection.model_name}/check-in/{admin_state.CHECK_DEVICE_ID}"
    with suppress(OSError, InputError, ValueError, http.client.HTTPException, msgspec.DecodeError):
        headers = {
            "authorization": f"Bearer {connection.admin_token}",
            HIGHEST_VERSION_HEADER: str(highest_version),
        }
        request = urllib.request.Request(connection.urls[0] + path, headers=headers)
        with connection.create_url_opener().open(request, timeout=_TIMEOUT_SECONDS) as response:
            return msgspec.json.decode(response.read(), type=CheckIn).version
    return None
