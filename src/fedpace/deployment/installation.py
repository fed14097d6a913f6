"""Creates an installation: one directory per node, and `admin/` for the operator."""

import contextlib
import re
import shutil
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fedpace.deployment.certificates import create_authority, load_authority
from fedpace.deployment.connection import ADMIN_DIRECTORY_NAME, Connection, load_connection
from fedpace.deployment.credentials import create_credentials
from fedpace.deployment.layout import Layout
from fedpace.deployment.links import link_installations, load_group, validate_group
from fedpace.deployment.model_metadata import read_model_metadata, save_model_metadata
from fedpace.deployment.node_files import write_node_files
from fedpace.errors import InputError
from fedpace.ledger.records import Member
from fedpace.ledger.settings import Settings
from fedpace.log.etcd.supervisor import prepare_bootstrap
from fedpace.model.schema import ModelSchema, TensorSpec, Vector
from fedpace.runtime.durability import create_directory, sync_path
from fedpace.server.bootstrap import write_initial_state
from fedpace.server.directory import NodeDirectory

DEFAULT_MODEL_NAME = "default"
_MODEL_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")


@dataclass(frozen=True)
class NewInstallation:
    connection: Connection
    members: list[Member]
    # The voters, or the embedded node. These need an initial state; the others catch up.
    seed_directories: list[NodeDirectory]


def initialize_installation(
    directory: Path,
    *,
    layout: Layout,
    schema: ModelSchema,
    weights: Vector,
    settings: Settings,
    model_name: str = DEFAULT_MODEL_NAME,
    model_metadata: Mapping[str, str] | None = None,
    credentials_from: Path | None = None,
) -> Connection:
    """Write a complete installation whose version 0 is `weights`.

    With `credentials_from`, it has that installation's tokens, and is linked to it.
    """
    group = [] if credentials_from is None else load_group(load_connection(credentials_from))
    with create_installation(
        directory, model_name=model_name, layout=layout, credentials_from=credentials_from
    ) as created:
        validate_group([*group, created.connection])
        save_model_metadata(created.connection.admin_directory, model_metadata or {})
        write_initial_state(
            created.seed_directories,
            model_name=model_name,
            schema=schema,
            weights=weights,
            settings=settings,
            members=created.members,
            credentials=created.connection.issuer.state,
            root_key_time_seconds=created.connection.issuer.read_replacement_time(),
        )
    if group:
        link_installations(group[0], created.connection)
    return created.connection


@contextlib.contextmanager
def create_installation(
    directory: Path, *, model_name: str, layout: Layout, credentials_from: Path | None = None
) -> Iterator[NewInstallation]:
    """Write configuration and credentials, then let the caller write the initial state.

    `directory` must be absent or empty, and is empty again after an exception. With
    `credentials_from`, that installation's authority and tokens stay valid.
    """
    if not _MODEL_NAME_PATTERN.fullmatch(model_name):
        raise InputError(
            f"model_name must be 1 to 64 letters, digits and '_.-', got {model_name!r}"
        )
    source = None if credentials_from is None else load_connection(credentials_from)
    members = layout.plan_members()
    configs = [layout.create_config(member, members) for member in members]
    create_directory(directory)
    if any(path.name != "lost+found" for path in directory.iterdir()):
        raise InputError(f"{directory} is not empty; initialization never overwrites data")

    admin_directory = directory / ADMIN_DIRECTORY_NAME
    admin_directory.mkdir(mode=0o700)
    try:
        authority = load_authority(source.admin_directory) if source else create_authority()
        authority.save_files(admin_directory)
        create_credentials(admin_directory, source.issuer if source else None)
        if source and source.model_name == model_name:
            save_model_metadata(admin_directory, read_model_metadata(source.admin_directory))
        seed_directories = []
        for member, config in zip(members, configs, strict=True):
            node_directory = NodeDirectory(directory / member.name)
            write_node_files(node_directory, config, admin_directory)
            if member.is_voter or len(members) == 1:
                node_directory.data_directory.mkdir()
                seed_directories.append(node_directory)
            if member.is_voter:
                prepare_bootstrap(node_directory.etcd_directory)
            sync_path(node_directory.root)
        node_urls = {config.name: config.get_url() for config in configs}
        connection = Connection(admin_directory, model_name, node_urls)
        yield NewInstallation(connection, members, seed_directories)
        # An installation is often created inside a checkout, and holds every secret.
        (directory / ".gitignore").write_text("*\n")
        connection.save_file()  # Last: its presence marks a complete installation.
        sync_path(directory)
    except BaseException:
        (directory / ".gitignore").unlink(missing_ok=True)
        for name in (ADMIN_DIRECTORY_NAME, *(member.name for member in members)):
            shutil.rmtree(directory / name, ignore_errors=True)
        raise


def create_zero_model(parameter_count: int) -> tuple[ModelSchema, Vector]:
    """Return a model of one all-zero tensor, for tests and benchmarks."""
    schema = ModelSchema((TensorSpec("weights", (parameter_count,)),))
    return schema, np.zeros(parameter_count, np.float32)
