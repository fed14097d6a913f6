"""Groups of installations that share credentials, so that a device has one token for all models.

Each member's `admin/linked.json` lists the `admin/` directories of all the others, and its
`connection.toml` their model names.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from fedpace.deployment.connection import ADMIN_DIRECTORY_NAME, Connection, load_connection
from fedpace.deployment.private_files import write_private_file
from fedpace.errors import FedpaceError, InputError
from fedpace.protocol.tokens import verify_token
from fedpace.server.links import LINKS_FILE_NAME, list_linked_directories


def load_linked_connection(connection: Connection, directory: Path) -> Connection:
    linked = load_connection(directory)
    if not _has_same_credentials(connection, linked):
        raise InputError(
            f"{directory} has other credentials than {connection.installation_directory}; "
            "only an installation created with --credentials-from can be linked, and "
            "directories without root.key need the same admin.token"
        )
    return linked


def _has_same_credentials(first: Connection, second: Connection) -> bool:
    if first.find_issuer() and second.find_issuer():
        return first.issuer.root_secret == second.issuer.root_secret
    for own, other in ((first, second), (second, first)):
        if issuer := own.find_issuer():
            return verify_token(issuer.root_secret, other.admin_token) is not None
    return first.admin_token == second.admin_token


def find_connection(directory: Path) -> Connection | None:
    with suppress(FedpaceError, OSError):
        return load_connection(directory)
    return None


def load_group(connection: Connection) -> list[Connection]:
    directories = list_linked_directories(connection.admin_directory)
    return [connection, *(load_linked_connection(connection, path) for path in directories)]


def link_installations(first: Connection, second: Connection) -> None:
    """Join the groups of both. They must have the same credentials."""
    second = load_linked_connection(first, second.admin_directory)
    members = {item.admin_directory.resolve(): item for item in load_group(first)}
    members |= {item.admin_directory.resolve(): item for item in load_group(second)}
    validate_group(members.values())
    model_names = {member.model_name for member in members.values()}
    for directory, member in members.items():
        save_linked_models(member, member.linked_models | model_names)
        _save_links(directory, members.keys() - {directory})


def unlink_installation(
    connection: Connection, directory: Path
) -> list[tuple[Connection, set[str]]]:
    """Remove `directory`, which may no longer exist, from the group of `connection`.

    Return each member with the models that it has lost, or nothing if `directory` is not linked.
    """
    own_directory = connection.admin_directory.resolve()
    linked = set(list_linked_directories(own_directory))
    if not (
        removed := linked & {directory.resolve(), (directory / ADMIN_DIRECTORY_NAME).resolve()}
    ):
        return []
    remaining = (linked - removed) | {own_directory}
    paths = (*linked, own_directory)  # Its own last, so that a retry works.
    members = {path: member for path in paths if (member := find_connection(path))}
    remaining_names = {members[path].model_name for path in remaining & members.keys()}
    removed_names = {members[path].model_name for path in removed & members.keys()}
    if not removed_names and remaining <= members.keys():
        removed_names = set(connection.linked_models - remaining_names)
    changes = []
    for path in paths:
        if member := members.get(path):
            names = remaining_names if path in removed else removed_names
            save_linked_models(member, member.linked_models - names)
            changes.append((member, names))
        with suppress(FileNotFoundError):
            _save_links(path, [] if path in removed else remaining - {path})
    return changes


def save_linked_models(connection: Connection, model_names: frozenset[str]) -> None:
    if (linked_models := model_names - {connection.model_name}) != connection.linked_models:
        replace(connection, linked_models=linked_models).save_file()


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
    write_private_file(admin_directory / LINKS_FILE_NAME, msgspec.json.encode(names).decode())
