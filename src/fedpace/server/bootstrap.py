"""The first seal of an installation, which holds the initial state."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager

from fedpace.errors import CorruptionError, InputError
from fedpace.extents.config import StorageConfig
from fedpace.extents.local import LocalFiles
from fedpace.extents.store import ExtentStore
from fedpace.history.checkpoints import write_weights
from fedpace.history.reader import EncodedRecords
from fedpace.history.sealing import build_manifest, capture_seal_contents, write_seal
from fedpace.ledger.machine import add_seal
from fedpace.ledger.records import (
    CredentialsRecord,
    Member,
    VersionEntry,
    decode_value,
    encode_value,
)
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import LedgerState, create_state
from fedpace.ledger.voters import can_change_voters
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.roster import create_roster, write_roster_file
from fedpace.log.ledger_log import LedgerLog, Manifest
from fedpace.model.encoding import compute_digest
from fedpace.model.schema import ModelSchema, Vector
from fedpace.runtime.durability import replace_file, sync_path
from fedpace.runtime.private_copy import copy_private_tree
from fedpace.runtime.retries import retry_until_available
from fedpace.server.directory import NodeDirectory
from fedpace.server.replica.replica import RETRY_SECONDS
from fedpace.server.settings_check import validate_data_cap, validate_settings

_STARTED_MARKER_NAME = "first_start"


def write_initial_state(
    directories: Sequence[NodeDirectory],
    *,
    model_name: str,
    schema: ModelSchema,
    weights: Vector,
    settings: Settings,
    members: list[Member],
    credentials: CredentialsRecord | None = None,
    root_key_time_seconds: float = 0.0,
) -> None:
    """Give the voters, or the embedded node, a ledger whose version 0 is `weights`."""
    pace = validate_settings(settings)
    validate_data_cap(settings, schema)

    async def write_state() -> None:
        async with open_offline_store(directories[0], members[0]) as store:
            stored = await write_weights(store, schema, weights)
            state = create_state(
                installation_id=secrets.token_hex(16),
                model_name=model_name,
                schema=schema,
                settings=settings.resolve_defaults(),
                members=members,
                entry=VersionEntry(0, time.time(), stored, stored, None, pace),
            )
            state.metadata.root_key_time_seconds = root_key_time_seconds
            if credentials is not None:
                state.metadata.current_key_id = credentials.current_key_id
                state.metadata.minimum_key_id = credentials.minimum_key_id
                state.metadata.minimum_generations = dict(credentials.minimum_generations)
            await write_bootstrap(directories, store, state, [])

    asyncio.run(write_state())


@asynccontextmanager
async def open_offline_store(
    directory: NodeDirectory, member: Member
) -> AsyncIterator[ExtentStore]:
    store = ExtentStore(
        directory.files_directory,
        node_name=member.name,
        members={member.name: member},
        config=StorageConfig(reserved_disk_bytes=0),
        peer_server=None,
        peer_client=None,
    )
    try:
        store.start_writing(0)
        yield store
    finally:
        await store.close()


async def seal_offline(store: ExtentStore, state: LedgerState, records: EncodedRecords) -> None:
    """Add a seal of the unsealed `records` to `state`, without a SealRecord."""
    contents = capture_seal_contents(state, records)
    # Where an imported policy state is missing, the first publication records a reset.
    extent = contents.current_entry.policy_state
    policy_state = None if extent is None else store.read_local(extent)
    add_seal(state, await write_seal(contents, policy_state, store))


async def write_bootstrap(
    directories: Sequence[NodeDirectory],
    store: ExtentStore,
    state: LedgerState,
    unsealed_records: EncodedRecords,
) -> None:
    """Seal `state` into the first directory's `store`, and copy that store to the others."""
    await seal_offline(store, state, unsealed_records)
    roster = create_roster(state.members.values())
    for directory in directories:
        if roster.voters and can_change_voters(state.metadata):
            write_roster_file(MemberDirectory(directory.etcd_directory).roster_path, roster)
        if directory != directories[0]:
            copy_private_tree(directories[0].files_directory, directory.files_directory)
        LocalFiles(directory.files_directory).sync_all_files()
        directory.bootstrap_path.write_bytes(encode_value(build_manifest(state)))
        sync_path(directory.bootstrap_path)
        sync_path(directory.data_directory)


def check_bootstrap(directory: NodeDirectory) -> None:
    """Raise if a first state was copied over another ledger, which would otherwise be served.

    Call it before the log is opened. The marker tells an interrupted first start from that case.
    """
    if not directory.bootstrap_path.exists():
        return
    digest = compute_digest(directory.bootstrap_path.read_bytes())
    marker_path = directory.data_directory / _STARTED_MARKER_NAME
    if marker_path.exists() and marker_path.read_bytes() == digest:
        return
    member = MemberDirectory(directory.etcd_directory)
    if (
        directory.sqlite_path.exists()
        or member.wal_directory.exists()
        or member.list_replaced_data()
    ):
        raise InputError(
            f"{directory.data_directory} holds both an earlier ledger and the first state from "
            "`fedpace import` or `init`. Move it aside and copy the node's new directory again. To "
            f"keep the earlier ledger instead, delete {directory.bootstrap_path} and any "
            f"{member.bootstrap_path}"
        )
    replace_file(marker_path, digest)


async def consume_bootstrap(directory: NodeDirectory, log: LedgerLog, *, is_embedded: bool) -> None:
    """Create the log at the first start. A log that is missing later is never created again."""
    if not directory.bootstrap_path.exists():
        if is_embedded and await log.read_manifest() is None:
            raise CorruptionError(
                f"{directory.sqlite_path} holds no ledger; restore an export with `fedpace import`"
            )
        return
    manifest = decode_value(directory.bootstrap_path.read_bytes(), Manifest)
    await retry_until_available(lambda: log.initialize_log(manifest), RETRY_SECONDS)
    directory.bootstrap_path.unlink()
    sync_path(directory.data_directory)
