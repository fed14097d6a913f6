"""Writes, finds and reads the directory that defines one node."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

import msgspec
import tomli_w

from fedpace.deployment.certificates import load_authority, read_aliases
from fedpace.deployment.connection import create_directory_error
from fedpace.deployment.credentials import write_root_secret
from fedpace.deployment.private_files import write_private_file
from fedpace.errors import InputError
from fedpace.files.toml_files import read_toml
from fedpace.runtime.durability import sync_path
from fedpace.server.authentication import read_root_secret
from fedpace.server.config import NodeConfig, is_valid_host
from fedpace.server.directory import NodeDirectory
from fedpace.server.member_addresses import normalize_host


def write_node_files(directory: NodeDirectory, config: NodeConfig, admin_directory: Path) -> None:
    """Write `node.toml` and the credentials. A node without `data/` catches up from its peers."""
    directory.root.mkdir(mode=0o700, exist_ok=True)
    write_certificate(directory, config, admin_directory)
    write_root_secret(directory.credentials_directory, read_root_secret(admin_directory))
    save_node_config(directory, config)


def write_certificate(
    directory: NodeDirectory,
    config: NodeConfig,
    admin_directory: Path,
    aliases: Sequence[str] | None = None,
    *,
    keeps_key: bool = False,
) -> None:
    """With `aliases=None`, the new certificate keeps the aliases of the one that it replaces."""
    if aliases is None:
        aliases = read_aliases(directory.credentials_directory)
    for alias in aliases:
        if not is_valid_host(alias):
            raise InputError(f"an alias must be a host name or an IP address, got {alias!r}")
    load_authority(admin_directory).issue_node_files(
        directory.credentials_directory,
        config.name,
        [config.get_own_member().host, *map(normalize_host, aliases)],
        keeps_key=keeps_key,
    )


def save_node_config(directory: NodeDirectory, config: NodeConfig) -> None:
    write_private_file(
        directory.config_path, tomli_w.dumps(_remove_nulls(msgspec.to_builtins(config)))
    )


def load_node_config(directory: NodeDirectory) -> NodeConfig:
    return read_toml(directory.config_path, NodeConfig)


def sync_node_files(directory: NodeDirectory) -> None:
    """Make the files that an operator copied to this host durable; rsync and scp do not.

    `data/` is included only before its first start. The node syncs what it writes there itself.
    """
    trees = [directory.credentials_directory]
    if directory.bootstrap_path.exists():
        trees.append(directory.data_directory)
    paths = [path for tree in trees for path in (*tree.rglob("*"), tree)]
    for path in (*paths, directory.config_path, directory.root):
        with contextlib.suppress(FileNotFoundError):  # The code that needs the file reports it.
            sync_path(path)


def list_node_directories(installation_directory: Path) -> list[NodeDirectory]:
    candidates = [NodeDirectory(path) for path in sorted(installation_directory.glob("*/"))]
    return [candidate for candidate in candidates if candidate.config_path.is_file()]


def find_node_directory(path: Path) -> NodeDirectory:
    """Return the node at `path`, or the only node of the installation at `path`."""
    if NodeDirectory(path).config_path.is_file():
        return NodeDirectory(path)
    directories = list_node_directories(path)
    if not directories:
        raise create_directory_error(path, "node.toml")
    if len(directories) > 1:
        raise InputError(
            f"{path} holds {len(directories)} nodes; name one, such as {directories[0].root}, "
            f"or start all with `fedpace cluster up {path}`"
        )
    return directories[0]


def _remove_nulls(table: dict[str, object]) -> dict[str, object]:
    """TOML has no null, and every optional field defaults to None."""

    def convert_value(value: object) -> object:
        if isinstance(value, list | tuple):
            return [convert_value(item) for item in value]
        return _remove_nulls(value) if isinstance(value, dict) else value

    return {key: convert_value(value) for key, value in table.items() if value is not None}
