"""Creates a new installation from an export: to move to a cluster, or after a disaster."""

import asyncio
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from fedpace.deployment.connection import Connection, load_connection
from fedpace.deployment.credentials import (
    build_conflict_revocation,
    describe_conflicts,
    merge_token_states,
)
from fedpace.deployment.installation import create_installation
from fedpace.deployment.later_revocations import read_later_revocations, read_running_metadata
from fedpace.deployment.layout import Layout
from fedpace.errors import CorruptionError, InputError, InvariantError
from fedpace.history.export import FILES_DIRECTORY_NAME, open_export
from fedpace.history.export_contents import (
    check_current_models,
    check_export,
    describe_extent_counts,
    read_importable_state,
)
from fedpace.history.reader import HistorySource
from fedpace.history.salvage import find_served_weights
from fedpace.ledger.machine import apply_record
from fedpace.ledger.records import (
    FORMAT_VERSION,
    CredentialsRecord,
    Record,
    RestoreRecord,
    SettingsRecord,
    StoredWeights,
    encode_value,
)
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.policy.registry import check_policy_is_allowed
from fedpace.protocol.tokens import Role, format_readmission_subject, format_subject
from fedpace.runtime.private_copy import copy_private_tree
from fedpace.server.bootstrap import open_offline_store, seal_offline, write_bootstrap
from fedpace.server.links import build_link_record, get_logged_links, list_linked_directories
from fedpace.server.publication.upgrader import build_upgrade_record
from fedpace.server.replica.clock import LedgerClock
from fedpace.server.stale_data.admin_state import (
    HIGHEST_VERSION_NAME,
    SERVING_CHANGE_NAME,
    TOKEN_STATE_NAME,
    has_later_serving_change,
    raise_highest_version,
    read_highest_version,
)
from fedpace.server.stale_data.next_version import MAX_VERSION, compute_unreachable_version
from fedpace.serving.hook import is_evaluation_due


def import_installation(
    export_directory: Path,
    directory: Path,
    *,
    layout: Layout,
    next_version: int | None,
    keep_version: bool,
    credentials_from: Path | None,
    keep_archive: bool = False,
    allow_missing: bool = False,
    allowed_policies: Sequence[str] = (),
) -> list[str]:
    """Return notices for the operator. Every check precedes the first write.

    With `next_version`, the served model is republished under that number and the buffer rejected.
    `keep_version` is the operator's statement that nothing was published after the export.
    """
    source = open_export(export_directory)
    state = asyncio.run(read_importable_state(source))
    check_policy_is_allowed(state.settings.policy, allowed_policies)  # The new nodes will run it.
    if credentials_from is not None:  # First, since its error suggests the higher version.
        _check_recorded_version(state, next_version, load_connection(credentials_from))
        _check_token_state(load_connection(credentials_from))
    _check_next_version(state, next_version, keep_version)
    if keep_version and credentials_from is not None:
        _check_serving_change(state, load_connection(credentials_from).admin_directory)
    old = None if credentials_from is None else load_connection(credentials_from)
    notices = list[str]()
    running = None if old is None else asyncio.run(read_running_metadata(old, notices.append))
    if keep_version and running is not None:
        _check_running_source(state, running)
    if len(state.members) > 1 and layout.node_count is None and not layout.hosts:
        raise InputError(
            f"the export is from a cluster of {len(state.members)} nodes; pass --hosts, "
            "or --nodes 1 for an embedded node, which does not survive the loss of its disk"
        )
    fallback = asyncio.run(_check_models(source, state, keep_version, allow_missing))
    has_policy_state, missing_extents, start_seal = asyncio.run(
        check_export(source, state, allow_missing=allow_missing)
    )
    records, replay_start = list(source.history.records), None
    reads_archive = keep_archive and not keep_version and credentials_from is not None
    later_revocations = asyncio.run(
        read_later_revocations(
            state.metadata,
            running,
            notices.append,
            reads_archive=reads_archive,
            root_key_time_seconds=0.0 if old is None else old.issuer.read_replacement_time(),
        )
    )
    if hook := state.settings.evaluation.hook:
        notices.append(f"Once started, the voters will import and run evaluation.hook={hook!r}.")
    if state.pin is not None:
        notices.append("The served model stays pinned until `fedpace unpin`.")
    if missing_extents:
        notices.append(f"Missing extents: {describe_extent_counts(missing_extents)}.")
    if fallback is not None:
        notices.append(
            f"The export lacks the served version {state.inference_version}, so version "
            f"{next_version} has the weights of version {fallback[0]}."
        )
    if state.get_current_entry().policy_state and not has_policy_state:
        notices.append("The export lacks the policy's state, so the policy starts afresh.")
    if start_seal is None:
        cause = "has a damaged ledger" if source.history.has_payloads else "has no payloads"
        notices.append(f"The export {cause}, so earlier versions count as pruned.")
    elif start_seal.sequence > state.metadata.pruned_sequence:
        replay_start = start_seal.sequence, start_seal.version
        notices.append(
            f"The export is replayable from version {start_seal.version}, "
            "so earlier versions count as pruned."
        )

    def append_record(record: Record) -> None:
        if not apply_record(state, state.sequence + 1, record):
            raise InvariantError(f"the import's {record!r} is invalid")
        records.append((state.sequence, encode_value(record)))

    if state.format_version < FORMAT_VERSION:
        append_record(build_upgrade_record(state.metadata))
    retention = state.settings.retention
    if (urls := state.metadata.list_known_archive_urls()) and not (
        keep_archive and retention.archive_url
    ):
        notices.append(f"The new installation erases nothing from {', '.join(urls)}.")
    if retention.archive_url and not keep_archive:
        notices.append(
            "The new installation has no archive, and does not prune by version. The old one had "
            f"retention.archive_url={retention.archive_url} and "
            f"retention.prune_after_versions={retention.prune_after_versions}; "
            "set your own with `fedpace config set`."
        )
    if credentials_from is not None:
        notices += [
            f"If this replaces {credentials_from}, revocations no longer reach {path} until "
            f"`fedpace link {path} {credentials_from} --remove` and "
            f"`fedpace link {path} {directory}`."
            for path in list_linked_directories(load_connection(credentials_from).admin_directory)
        ]
    with create_installation(
        directory,
        model_name=state.model_name,
        layout=layout,
        credentials_from=credentials_from,
    ) as created:
        first_directory = created.seed_directories[0]
        copy_private_tree(export_directory / FILES_DIRECTORY_NAME, first_directory.files_directory)

        async def seal_exported_records() -> None:
            async with open_offline_store(first_directory, created.members[0]) as store:
                await seal_offline(store, state, records)

        # A seal expires with its last version, which would be the import's.
        if next_version is not None and records and retention.erase_after_days:
            asyncio.run(seal_exported_records())
            records = []
        (clock := LedgerClock()).resume_from(state.metadata, time.time())
        append_record(reading := clock.create_reading(time.time(), follows_downtime=True))
        if retention.archive_url and not keep_archive:
            append_record(_build_archive_removal(state.metadata))
        issuer, import_time = created.connection.issuer, reading.time_seconds
        if credentials_from is None:
            issuer.save_replacement_time(reading.wall_seconds)
        root_key_time, previous_state = issuer.read_replacement_time(), issuer.state
        # If so, the export's revocations and retired keys are those of another root secret.
        has_new_credentials = root_key_time not in (0.0, state.metadata.root_key_time_seconds)
        if has_new_credentials:
            issuer.save_state(later_revocations)
            imported = issuer.read_imported_generations()
            key = f"{state.metadata.installation_id}/{state.metadata.root_key_time_seconds!r}"
            revocations = _select_device_revocations(
                state.metadata, issuer.state, imported.setdefault(key, {})
            )
            issuer.save_imported_generations(imported)
            issuer.save_state(CredentialsRecord(minimum_generations=revocations))
            append_record(CredentialsRecord(event_time_seconds=import_time))
        else:
            exported = merge_token_states([state.metadata, later_revocations])
            conflicts = merge_token_states(
                [
                    build_conflict_revocation(exported, issuer.state),
                    build_conflict_revocation(issuer.state, exported),
                ]
            )
            if conflicts != CredentialsRecord():
                issuer.save_state(conflicts)
                notices.append(describe_conflicts(conflicts))
            issuer.save_state(later_revocations)
            links = get_logged_links(state.metadata)
            if removal := build_link_record(state.metadata, links, is_linked=False):
                append_record(msgspec.structs.replace(removal, event_time_seconds=import_time))
            if changes := _find_credential_changes(state.metadata, issuer.state, import_time):
                append_record(changes)
            issuer.save_state(merge_token_states([state.metadata]))
        if credentials_from is not None and issuer.state != previous_state:
            notices.append(
                f"The export has revocations or key rotations that {credentials_from} lacks. "
                "They apply to its tokens too."
            )
        append_record(
            RestoreRecord(
                import_time,
                created.members,
                next_version,
                has_new_credentials=has_new_credentials,
                credentials=issuer.state if has_new_credentials else None,
                root_key_time_seconds=root_key_time,
                keeps_policy_state=has_policy_state,
                prunes_history=start_seal is None,
                replay_start=replay_start,
                fallback=fallback,
            )
        )
        raise_highest_version(created.connection.admin_directory, state.version)

        async def write_state() -> None:
            async with open_offline_store(first_directory, created.members[0]) as store:
                await write_bootstrap(created.seed_directories, store, state, records)

        asyncio.run(write_state())
    return notices


async def _check_models(
    source: HistorySource, state: LedgerState, keep_version: bool, allow_missing: bool
) -> tuple[int, StoredWeights] | None:
    """Raise if the import has no model to continue from. Return `RestoreRecord.fallback`."""
    models = [state.inference]
    if keep_version:
        entry = state.get_current_entry()
        models += [entry.training, entry.inference, *state.list_live_inference().values()]
    try:
        await check_current_models(source, [weights.extent for weights in models])
    except CorruptionError:
        if allow_missing and not keep_version and (fallback := await find_served_weights(source)):
            return fallback
        raise
    return None


def _select_device_revocations(
    metadata: Metadata, current: CredentialsRecord, imported: dict[str, int]
) -> dict[str, int]:
    """These outlive a root secret, since a gateway's new token must not act for those devices.

    `imported` has the generations that earlier imports took from this ledger, and is updated.
    """
    prefix, selected = format_subject(Role.DEVICE, ""), dict[str, int]()
    exported, existing = metadata.minimum_generations, current.minimum_generations
    for subject, generation in exported.items():
        if not subject.startswith(prefix) or generation <= imported.get(subject, 0):
            continue
        imported[subject] = generation
        readmission = format_readmission_subject(subject.removeprefix(prefix))
        # The counters of two root secrets are unrelated. A device stays revoked if either says so.
        selected[subject] = generation
        if generation > exported.get(readmission, 0):
            selected[subject] = max(generation, existing.get(readmission, 0) + 1)
        elif existing.get(subject, 0) <= existing.get(readmission, 0):
            selected[readmission] = generation
    return selected


def _find_credential_changes(
    metadata: Metadata, current: CredentialsRecord, time_seconds: float
) -> CredentialsRecord | None:
    """Return the revocations and key rotations in `current` that came after the export."""
    if merge_token_states([metadata, current]) == merge_token_states([metadata]):
        return None
    generations = {
        subject: generation
        for subject, generation in current.minimum_generations.items()
        if generation > metadata.minimum_generations.get(subject, -1)
    }
    return msgspec.structs.replace(
        current, minimum_generations=generations, event_time_seconds=time_seconds
    )


def _build_archive_removal(metadata: Metadata) -> SettingsRecord:
    """Pruning waits for the archive; without one, it would delete the only copies."""
    settings = metadata.settings
    retention = msgspec.structs.replace(settings.retention, archive_url="", prune_after_versions=0)
    return SettingsRecord(
        metadata.control_epoch, msgspec.structs.replace(settings, retention=retention)
    )


def _check_next_version(state: LedgerState, next_version: int | None, keep_version: bool) -> None:
    version = state.version
    if keep_version == (next_version is not None):
        raise InputError(
            f"the export ends at version={version}, and devices may hold later ones. Give either "
            "--next-version above any version that was ever published, or --keep-version if the "
            "old installation has stayed paused since the export, without a rollback"
            + _suggest_next_version(state)
        )
    if keep_version and (not state.is_paused or state.updates.pending_count):
        raise InputError(
            f"the export ends at version={version} and was not taken while paused and drained, so "
            "devices may hold later versions; set --next-version above any that was ever published"
            + _suggest_next_version(state)
        )
    if keep_version and (release := state.metadata.channels.release) is not None:
        raise InputError(
            f"the export was taken during the release of version={release.offer.version}, which "
            "more devices may hold by now; promote it to stable or abort it and export again, or "
            f"set --next-version above {version}" + _suggest_next_version(state)
        )
    if keep_version and _is_evaluation_pending(state.metadata):
        raise InputError(
            f"the export was taken before the hook had scored version={version}, so devices may "
            "hold later inference weights; export again once `fedpace versions` shows its "
            f"evaluation by the current hook, or set --next-version above {version}"
        )
    if next_version is not None and not version < next_version <= MAX_VERSION:
        raise InputError(
            f"next_version must be above the export's version={version} and at most "
            f"{MAX_VERSION}, got {next_version}"
        )


def _check_recorded_version(state: LedgerState, next_version: int | None, old: Connection) -> None:
    """Raise if the old `admin/` has seen a version that the import would reuse."""
    version = read_highest_version(old.admin_directory)
    max_version = state.version if next_version is None else next_version - 1
    if old.model_name == state.model_name and version > max_version:
        raise InputError(
            f"{old.admin_directory / HIGHEST_VERSION_NAME} records that version={version} was "
            f"published, so --next-version must be above it" + _suggest_next_version(state, version)
        )


def _check_token_state(old: Connection) -> None:
    """Raise if the old tokens would stay valid without the revocations that followed the export."""
    if old.find_issuer() and not (path := old.admin_directory / TOKEN_STATE_NAME).exists():
        raise InputError(
            f"{path} is missing, so tokens that were revoked after the export would be valid "
            "again; restore it from a copy, or write {} to it and repeat those revocations"
        )


def _check_serving_change(state: LedgerState, admin_directory: Path) -> None:
    """Raise if the old installation may have served a version that the export withholds."""
    is_withheld = state.version > state.inference_version
    if is_withheld and has_later_serving_change(admin_directory, state.metadata):
        raise InputError(
            f"{admin_directory / SERVING_CHANGE_NAME} records a change of the pin, of a channel, "
            "or of the evaluation or validation settings, after the export, so devices may hold "
            "later inference weights; "
            "run `fedpace pause` and `fedpace export` again, or set --next-version above "
            f"{state.version}"
        )


def _check_running_source(state: LedgerState, current: Metadata) -> None:
    """Raise if the old installation, which still runs, has changed since the export.

    If it does not answer, the devices' positions reveal such a change to the new one.
    """
    exported = state.metadata
    if current.installation_id == exported.installation_id and (
        current.version > exported.version
        or current.get_highest_served_version() > exported.inference_version
    ):
        raise InputError(
            f"the old installation has version={current.version} and inference_version="
            f"{current.get_highest_served_version()}, but the export has {exported.version} and "
            f"{exported.inference_version}; run `fedpace pause` and `fedpace export` again, or set "
            f"--next-version above {current.version}"
        )


def _is_evaluation_pending(metadata: Metadata) -> bool:
    """Return whether the hook can still raise the inference version, which a pause allows."""
    return metadata.version > metadata.inference_version and is_evaluation_due(metadata)


def _suggest_next_version(state: LedgerState, recorded_version: int = 0) -> str:
    """Return advice with a version that the logged pace cannot have reached since the export."""
    next_version = compute_unreachable_version(state.metadata, time.time(), recorded_version)
    if next_version is None:
        return ""
    interval_seconds = state.settings.minimum_interval_seconds
    return (
        f". Unless minimum_interval_seconds={interval_seconds} was lowered after the export, "
        f"--next-version {next_version} is high enough"
    )
