"""Compares an embedded node's version and position with those that `admin/` has recorded."""

import http.client
import urllib.request
from contextlib import suppress
from typing import TypeVar

import msgspec

from fedpace.deployment.connection import Connection
from fedpace.errors import FedpaceError, InputError
from fedpace.protocol.messages import HIGHEST_VERSION_HEADER, CheckIn
from fedpace.server.stale_data import admin_state

_Result = TypeVar("_Result")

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
    check_node_position(connection)  # First, since an old copy may have skipped version numbers.
    admin_state.raise_highest_version(connection.admin_directory, version)


def check_node_position(connection: Connection) -> None:
    """Like `check_node_version`, for a loss of records such as updates and revocations."""
    recorded = admin_state.read_position(connection.admin_directory)
    body = msgspec.json.encode(admin_state.PositionRequest(recorded))
    position = _request_json(connection, "admin/position", admin_state.Position, {}, body)
    if position is None:
        return
    if recorded is not None and (lost_count := position.count_lost_records(recorded)):
        path = connection.admin_directory / admin_state.POSITION_NAME
        raise FedpaceError(
            f"the node runs from an old copy: it lacks {lost_count} records that {path} has seen. "
            "It stops, and its log names the recovery command. To accept that loss, delete that "
            "file and run `fedpace node confirm-current`"
        )
    admin_state.save_position(connection.admin_directory, position)


def _read_version(connection: Connection, highest_version: int) -> int | None:
    headers = {HIGHEST_VERSION_HEADER: str(highest_version)}
    endpoint = f"check-in/{admin_state.CHECK_DEVICE_ID}"
    check_in = _request_json(connection, endpoint, CheckIn, headers)
    return None if check_in is None else check_in.version


def _request_json(
    connection: Connection,
    endpoint: str,
    response_type: type[_Result],
    headers: dict[str, str],
    body: bytes | None = None,
) -> _Result | None:
    """Return None after any failure, such as the 404 of an earlier release."""
    url = f"{connection.urls[0]}/v1/models/{connection.model_name}/{endpoint}"
    with suppress(OSError, InputError, ValueError, http.client.HTTPException, msgspec.DecodeError):
        headers = headers | {"authorization": f"Bearer {connection.admin_token}"}
        request = urllib.request.Request(url, body, headers)
        with connection.create_url_opener().open(request, timeout=_TIMEOUT_SECONDS) as response:
            return msgspec.json.decode(response.read(), type=response_type)
    return None
