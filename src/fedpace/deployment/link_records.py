"""Commits and removes links in an installation's ledger; see `fedpace.server.links`."""

import shlex
from collections.abc import Iterable
from pathlib import Path

from fedpace.deployment.connection import Connection
from fedpace.deployment.links import (
    find_connection,
    save_linked_models,
    unlink_installation,
)
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import FedpaceError, InputError
from fedpace.ledger.state import Metadata
from fedpace.server.links import (
    build_link_record,
    build_missing_link_record,
    get_logged_links,
    list_linked_directories,
)


def get_linked_models(connection: Connection, metadata: Metadata) -> set[str]:
    """The ledger overrides `connection.toml`, which may be a copy from before an unlinking."""
    links = dict.fromkeys(connection.linked_models, True) | get_logged_links(metadata)
    return {name for name, is_linked in links.items() if is_linked}


async def commit_links(
    connection: Connection, model_names: Iterable[str], *, is_linked: bool
) -> None:
    async with create_admin_client(connection) as client:
        metadata = await client.get_metadata()
        if is_linked and metadata.format_version < 3:
            raise FedpaceError(f"{connection.model_name!r} has not finished its upgrade")
        if record := build_link_record(metadata, model_names, is_linked=is_linked):
            await client.commit_record(record)
        else:
            await client.confirm_ledger()


async def commit_missing_links(connection: Connection) -> None:
    if list_linked_directories(connection.admin_directory):
        async with create_admin_client(connection) as client:
            metadata = await client.get_metadata()
            if record := build_missing_link_record(metadata, connection.admin_directory):
                await client.commit_record(record, needs_confirmation=False)


async def try_commit_links(
    connection: Connection, model_names: Iterable[str], *, is_linked: bool
) -> str | None:
    """Return the cause of a failure, without waiting for nodes that are down."""
    if not connection.is_any_node_listening():
        return "no node is listening"
    try:
        await commit_links(connection, model_names, is_linked=is_linked)
    except (FedpaceError, OSError) as error:
        return str(error)
    return None


async def remove_link(connection: Connection, other: Path) -> list[str]:
    """Unlink a directory, or a model whose directory is not linked. Return the warnings."""
    if not (changes := unlink_installation(connection, other)):
        await _remove_model_name(connection, other)
    return [
        f"the ledger of {member.model_name!r} may still list {name!r} as linked ({failure}), so "
        "its credential commands would exit with status 1; unless it is retired, run `fedpace "
        f"link {shlex.join([str(member.admin_directory), name])} --remove` once it runs"
        for member, names in changes
        if (failure := await try_commit_links(member, names, is_linked=False))
        for name in sorted(names)
    ]


async def _remove_model_name(connection: Connection, other: Path) -> None:
    directories = list_linked_directories(connection.admin_directory)
    async with create_admin_client(connection) as client:
        names = get_linked_models(connection, await client.get_metadata())
    names -= {member.model_name for member in map(find_connection, directories) if member}
    if str(other) not in names:
        links = sorted([*map(str, directories), *names])
        raise InputError(f"{other} is not linked; the links are {links}")
    await commit_links(connection, [str(other)], is_linked=False)
    save_linked_models(connection, connection.linked_models - {str(other)})
