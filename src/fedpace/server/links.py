"""The linked models that a ledger names, for operators whose copy of `admin/` lacks the links."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from fedpace.errors import FedpaceError, InputError
from fedpace.files.toml_files import read_toml
from fedpace.ledger.records import CredentialsRecord
from fedpace.ledger.state import Metadata
from fedpace.protocol.tokens import LINK_PREFIX
from fedpace.server.directory import NodeDirectory
from fedpace.server.replica.replica import Replica
from fedpace.server.stale_data.admin_state import find_admin_directory

CONNECTION_FILE_NAME = "connection.toml"
LINKS_FILE_NAME = "linked.json"


class _ModelName(msgspec.Struct):
    model_name: str


def list_linked_directories(admin_directory: Path) -> list[Path]:
    """Return the resolved `admin/` directories of the group's other members."""
    path = admin_directory / LINKS_FILE_NAME
    try:
        names = msgspec.json.decode(path.read_bytes(), type=list[str]) if path.exists() else []
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InputError(f"{path} must hold a JSON list of directories: {error}") from error
    return [(admin_directory / name).resolve() for name in names]


def get_logged_links(metadata: Metadata) -> dict[str, bool]:
    """Return whether each model that was ever linked still is."""
    return {
        key.removeprefix(LINK_PREFIX): counter % 2 == 1
        for key, counter in metadata.minimum_generations.items()
        if key.startswith(LINK_PREFIX)
    }


def build_link_record(
    metadata: Metadata, model_names: Iterable[str], *, is_linked: bool
) -> CredentialsRecord | None:
    """Return None if nothing changes, or if the ledger's format would report a revocation."""
    links, counters = get_logged_links(metadata), {}
    for name in sorted(model_names):
        if name != metadata.model_name and links.get(name) != is_linked:
            counter = metadata.minimum_generations.get(LINK_PREFIX + name, 0 if is_linked else 1)
            counters[LINK_PREFIX + name] = counter + 1
    if not counters or metadata.format_version < 3:
        return None
    return CredentialsRecord(minimum_generations=counters)


def build_missing_link_record(
    metadata: Metadata, admin_directory: Path
) -> CredentialsRecord | None:
    """Return the links in `admin_directory` that the ledger has never logged or removed.

    Those are from release 0.2.0, or from a time at which its nodes were down.
    """
    names = set()
    for path in list_linked_directories(admin_directory):
        with suppress(FedpaceError, OSError):
            names.add(read_toml(path / CONNECTION_FILE_NAME, _ModelName).model_name)
    return build_link_record(metadata, names - get_logged_links(metadata).keys(), is_linked=True)


async def commit_local_links(directory: NodeDirectory, replica: Replica) -> None:
    """Log the missing links of an `admin/` beside the node. A failure must not keep it down."""
    with suppress(FedpaceError, OSError):
        if (admin_directory := find_admin_directory(directory)) and (
            record := build_missing_link_record(replica.state.metadata, admin_directory)
        ):
            await replica.commit_record(record)
