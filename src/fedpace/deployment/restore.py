"""Creates a new installation from an export: to move to a cluster, or after a disaster."""

import asyncio
import shutil
import time
from pathlib import Path

from fedpace.deployment.connection import Connection
from fedpace.deployment.installation import create_installation
from fedpace.deployment.layout import Layout
from fedpace.errors import InputError
from fedpace.history.export import FILES_DIRECTORY_NAME, open_export
from fedpace.history.reader import HistorySource
from fedpace.ledger.machine import apply_record
from fedpace.ledger.records import FORMAT_VERSION, Extent, Record, RestoreRecord, encode_value
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.server.bootstrap import open_offline_store, write_bootstrap
from fedpace.server.old_copy.next_version import MAX_VERSION, compute_unreachable_version
from fedpace.server.publication.upgrader import build_upgrade_record


def import_installation(
    export_directory: Path,
    directory: Path,
    *,
    layout: Layout,
    next_version: int | None,
    keep_version: bool,
    credentials_from: Path | None,
) -> Connection:
    """With `next_version`, the model is republished under that number and the buffer rejected.

    `keep_version` is the operator's statement that nothing was published after the export.
    """
    source = open_export(export_directory)
    state = asyncio.run(source.read_final_state())
    _check_next_version(state, next_version, keep_version)
    if len(state.metadata.members) > 1 and layout.node_count is None and not layout.hosts:
        raise InputError(
            f"the export is from a cluster of {len(state.metadata.members)} nodes; pass --hosts, "
            "or --nodes 1 for an embedded node, which does not survive the loss of its disk"
        )
    with create_installation(
        directory,
        model_name=state.metadata.model_name,
        layout=layout,
        credentials_from=credentials_from,
    ) as created:
        records = list(source.history.records)
        has_policy_state = asyncio.run(_is_readable(source, source.history.policy_state))
        is_outdated = state.metadata.format_version < FORMAT_VERSION
        new_records: list[Record] = [
            *([build_upgrade_record(state.metadata)] if is_outdated else []),
            RestoreRecord(
                time.time(),
                created.members,
                next_version,
                has_new_credentials=credentials_from is None,
                keeps_policy_state=has_policy_state,
            ),
            # Revocations and key rotations that came after the export.
            created.connection.issuer.state,
        ]
        for record in new_records:
            apply_record(state, state.metadata.sequence + 1, record)
            records.append((state.metadata.sequence, encode_value(record)))
        first_directory = created.seed_directories[0]
        shutil.copytree(export_directory / FILES_DIRECTORY_NAME, first_directory.files_directory)

        async def write_state() -> None:
            async with open_offline_store(first_directory, created.members[0]) as store:
                await write_bootstrap(created.seed_directories, store, state, records)

        asyncio.run(write_state())
    return created.connection


async def _is_readable(source: HistorySource, extent: Extent | None) -> bool:
    return extent is not None and (await source.read_extents([extent]))[0] is not None


def _check_next_version(state: LedgerState, next_version: int | None, keep_version: bool) -> None:
    version = state.metadata.version
    if keep_version == (next_version is not None):
        raise InputError(
            f"the export ends at version={version}, and devices may hold later ones. Give either "
            "--next-version above any version that was ever published, or --keep-version if the "
            f"old installation has stayed paused since the export{_suggest_next_version(state)}"
        )
    if keep_version and (not state.metadata.is_paused or state.updates.pending_count):
        raise InputError(
            f"the export ends at version={version} and was not taken while paused and drained, so "
            "devices may hold later versions; set --next-version above any that was ever published"
            + _suggest_next_version(state)
        )
    if keep_version and _is_evaluation_pending(state.metadata):
        raise InputError(
            f"the export was taken before the hook had scored version={version}, so devices may "
            "hold later inference weights; export again once `fedpace versions` shows its "
            f"evaluation, or set --next-version above {version}"
        )
    if next_version is not None and not version < next_version <= MAX_VERSION:
        raise InputError(
            f"next_version must be above the export's version={version} and at most "
            f"{MAX_VERSION}, got {next_version}"
        )


def _is_evaluation_pending(metadata: Metadata) -> bool:
    """Return whether the hook can still raise the inference version, which a pause allows."""
    scored_version = metadata.evaluations[-1].version if metadata.evaluations else -1
    is_decided = metadata.version <= max(scored_version, metadata.inference_version)
    return bool(metadata.settings.evaluation.hook) and not is_decided


def _suggest_next_version(state: LedgerState) -> str:
    """Return advice with a version that the logged pace cannot have reached since the export."""
    metadata = state.metadata
    if (next_version := compute_unreachable_version(metadata, time.time())) is None:
        return ""
    interval_seconds = metadata.settings.minimum_interval_seconds
    return (
        f". Unless minimum_interval_seconds={interval_seconds} was lowered after the export, "
        f"--next-version {next_version} is high enough"
    )
