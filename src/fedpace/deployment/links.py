"""Groups of installations that share credentials, so that a device has one token for all models.

Each member's `admin/linked.json` lists the `admin/` directories of all the others.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from fedpace.deployment.connection import ADMIN_DIRECTORY_NAME, Connection, load_connection
from fedpace.deployment.private_files import write_private_file
from fedpace.errors import InputError

_LINKS_FILE_NAME = "linked.json"


def list_linked_directories(admin_directory: Path) -> list[Path]:
    """Return the resolved `admin/` directories of the group's other members."""
    path = admin_directory / _LINKS_FILE_NAME
    try:
        names = msgspec.json.decode(path.read_bytes(), type=list[str]) if path.exists() else []
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InputError(f"{path} must hold a JSON list of directories: {error}") from error
    return [(admin_directory / name).resolve() for name in names]


def load_linked_connection(connection: Connection, directory: Path) -> Connection:
    linked = load_connection(directory)
    if linked.issuer.root_secret != connection.issuer.root_secret:
        raise InputError(
            f"{directory} has other credentials than {connection.installation_directory}; "
            "only an installation created with --credentials-from can be linked"
        )
    return linked


def load_group(connection: Connection) -> list[Connection]:
    directories = list_linked_directories(connection.admin_directory)
    return [connection, *(load_linked_connection(connection, path) for path in directories)]


def link_installations(first: Connection, second: Connection) -> None:
    """Join the groups of both. They must have the same credentials."""
    second = load_linked_connection(first, second.admin_directory)
    members = {item.admin_directory.resolve(): item for item in load_group(first)}
    members |= {item.admin_directory.resolve(): item for item in load_group(second)}
    validate_group(members.values())
    for directory in members:
        _save_links(directory, members.keys() - {directory})


def unlink_installation(connection: Connection, directory: Path) -> None:
    """Remove `directory`, which may no longer exist, from the group of `connection`."""
    own_directory = connection.admin_directory.resolve()
    linked = set(list_linked_directories(own_directory))
    if not (
        removed := linked & {directory.resolve(), (directory / ADMIN_DIRECTORY_NAME).resolve()}
    ):
        raise InputError(f"{directory} is not linked; the links are {sorted(map(str, linked))}")
    remaining = (linked - removed) | {own_directory}
    for member in (*linked, own_directory):  # Its own last, so that a retry works.
        with suppress(FileNotFoundError):
            _save_links(member, [] if member in removed else remaining - {member})


def validate_group(members: Iterable[Connection]) -> None:
    """A proxy tells the members apart by model name, and commands by URL."""
    owners: dict[str, Connection] = {}
    for member in members:
        for key in (f"the model name {member.model_name!r}", *member.urls):
            if owners.setdefault(key, member) is not member:
                raise InputError(
                    f"{owners[key].installation_directory} already has {key}; installations "
                    "that share credentials need their own --name, and --hosts or --base-port"
                )


def _save_links(admin_directory: Path, linked: Iterable[Path]) -> None:
    """Relative paths stay valid when the installations' parent directory is moved or copied."""
    names = sorted(os.path.relpath(path, admin_directory) for path in linked)
    write_private_file(admin_directory / _LINKS_FILE_NAME, msgspec.json.encode(names).decode())
