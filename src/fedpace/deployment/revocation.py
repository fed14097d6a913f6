"""Revokes tokens and rotates the fleet key through the ledger, and mirrors both in `admin/`."""

import asyncio
import itertools
import secrets
import shlex
import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from fedpace.client.admin import UnconfirmedCommandError
from fedpace.deployment.connection import Connection
from fedpace.deployment.credentials import (
    DEFAULT_NAME,
    KEY_SUBJECT,
    build_conflict_revocation,
    build_unidentified_conflicts,
    describe_conflicts,
    get_revoked_subject,
    merge_token_states,
    validate_name,
)
from fedpace.deployment.link_records import get_linked_models
from fedpace.deployment.links import link_installations, load_group, load_linked_connection
from fedpace.deployment.sources import call_with_valid_token, create_admin_client
from fedpace.deployment.version_check import check_node_position
from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.ledger.records import CredentialsRecord
from fedpace.protocol.tokens import (
    REVOCATION_PREFIX,
    Role,
    format_readmission_subject,
    format_subject,
)
from fedpace.server.links import build_link_record, get_logged_links, list_linked_directories

# Keeps a record of the longest names under the ledger's size limit.
_SUBJECTS_PER_RECORD = 2000


@dataclass
class _Group:
    """The installations that one command has directories for, and what it has learned of them."""

    members: dict[Path, Connection]
    restore_links: bool = False
    failures: dict[Path, Exception] = field(default_factory=dict)
    # Each linked model, and the directory of a member that lists it.
    linked_models: dict[str, Path] = field(default_factory=dict)
    # Before format 3, an event would count a revocation's identifier as another revoked name.
    has_earlier_format: bool = False
    has_logged_links: bool = False
    # Only a command's last pass needs two failure domains, and reports their lack at its end.
    needs_confirmation: bool = False
    confirmation_error: UnconfirmedCommandError | None = None

    @property
    def model_names(self) -> set[str]:
        return {member.model_name for member in self.members.values()}


async def synchronize_token_state(
    connection: Connection,
    build_change: Callable[[CredentialsRecord], CredentialsRecord] | None = None,
    *,
    restore_links: bool = False,
) -> CredentialsRecord:
    """Raise this installation and each linked one to the maximum of all, and apply a change.

    `build_change` receives that maximum. An installation that fails keeps the change from no other,
    and is reported at the end. So is a linked model that `connection` has no directory for.
    Without `restore_links`, a link that a ledger has removed stays removed there, since
    `connection` may be an outdated copy.
    """
    own_directory = connection.admin_directory.resolve()
    group = _Group({own_directory: connection}, restore_links)
    for path in list_linked_directories(own_directory):
        try:
            group.members[path] = load_linked_connection(connection, path)
        except (FedpaceError, OSError) as error:
            group.failures[path] = error
    # Even if its nodes are down, an installation may have issued tokens of these generations.
    issuers = filter(None, (member.find_issuer() for member in group.members.values()))
    state = merge_token_states([CredentialsRecord(), *(issuer.state for issuer in issuers)])
    group.needs_confirmation = restore_links and build_change is None
    state = await _synchronize_group(group, state)
    if build_change is not None and group.members.keys() - group.failures.keys():
        change = build_change(state)
        if group.has_earlier_format:
            change = _remove_revocation_identifiers(change)
        group.needs_confirmation = True
        state = await _synchronize_group(group, merge_token_states([state, change]))
    current = next((path for path in group.members if path not in group.failures), None)
    if current is None:
        raise group.failures[own_directory]
    omissions = [
        f"the linked {path} may not ({error}): finish with `fedpace link "
        f"{shlex.join([str(current), str(path)])}`, or add --remove if that one is retired"
        for path, error in group.failures.items()
    ]
    if build_change is not None:
        omissions += [
            f"the linked model {name!r} does not, since no directory of it is linked here: do not "
            f"repeat the command, but finish with `fedpace link {shlex.quote(str(current))} "
            "OTHER`, where OTHER is a directory of that model, or with `fedpace link` on the "
            "original admin/ directories; if that model is retired, run `fedpace link "
            f"{shlex.join([str(path), name])} --remove`"
            for name, path in sorted(group.linked_models.items())
            if name not in group.model_names
        ]
    if group.confirmation_error is not None:
        omissions.insert(0, str(group.confirmation_error))
    if omissions:
        raise UnavailableError(f"{current} has the change, but {'; '.join(omissions)}")
    if build_change is not None and not group.has_logged_links and connection.find_issuer() is None:
        print(
            "warning: the ledger names no linked model, but it lacks a link that was created by "
            "release 0.2.0; if there is one, that model does not have the change until "
            "`fedpace link` runs on the original admin/ directories",
            file=sys.stderr,
        )
    return state


def _remove_revocation_identifiers(change: CredentialsRecord) -> CredentialsRecord:
    generations = {
        key: generation
        for key, generation in change.minimum_generations.items()
        if not key.startswith(REVOCATION_PREFIX)
    }
    return CredentialsRecord(change.current_key_id, change.minimum_key_id, generations)


def refresh_token_state(connection: Connection) -> str | None:
    """Synchronize `admin/` with its ledger if a node runs. Otherwise return the cause."""
    if not connection.is_any_node_listening():
        return "no node is listening"
    try:
        state = connection.issuer.state
        synchronize = partial(_synchronize_installation, _Group({}), connection, state)
        asyncio.run(call_with_valid_token(connection, synchronize))
    except (FedpaceError, OSError) as error:
        return str(error)
    return None


async def _synchronize_group(group: _Group, state: CredentialsRecord) -> CredentialsRecord:
    """Return the state that every member has, except those added to `group.failures`."""
    while True:
        previous_state = state
        for path, member in group.members.items():
            if path not in group.failures:
                try:
                    synchronize = partial(_synchronize_installation, group, member, state)
                    state = await call_with_valid_token(member, synchronize)
                except (FedpaceError, OSError) as error:
                    group.failures[path] = error
        if state == previous_state:
            return state


async def _synchronize_installation(
    group: _Group, connection: Connection, change: CredentialsRecord, token: str | None
) -> CredentialsRecord:
    """Raise the ledger and then `admin/` to the maximum of both and of `change`, and return it.

    `admin/` is ahead of the ledger after the import of an export that predates a revocation.
    Records only raise counters, so retries and concurrent administrators are harmless.
    """
    subject = format_subject(Role.ADMINISTRATOR, DEFAULT_NAME)
    generation = change.minimum_generations.get(subject, 0)
    issuer = connection.find_issuer()
    if issuer and generation > issuer.get_generation(Role.ADMINISTRATOR, DEFAULT_NAME):
        # A later generation is valid before the revocation too, so replacing this directory's own
        # token first leaves no step at which a crash locks the operator out.
        issuer.save_token_file(Role.ADMINISTRATOR, generation)
    async with create_admin_client(connection, token=token) as client:
        metadata = await client.get_metadata()
        group.linked_models |= dict.fromkeys(
            get_linked_models(connection, metadata), connection.admin_directory
        )
        group.has_earlier_format |= metadata.format_version < 3
        group.has_logged_links |= bool(get_logged_links(metadata))
        new_models = group.model_names
        if not group.restore_links:
            new_models -= get_logged_links(metadata).keys()
        if link_record := build_link_record(metadata, new_models, is_linked=True):
            await client.commit_record(link_record, needs_confirmation=False)
        logged = merge_token_states([metadata])
        conflicts = build_conflict_revocation(logged, change)
        if conflicts != CredentialsRecord():  # First, since a commit that fails may take effect.
            print(describe_conflicts(conflicts), file=sys.stderr)
            conflicts = _add_identifiers(conflicts)
        state = merge_token_states([logged, change, conflicts])
        records = list(_build_records(logged, state)) if state != logged else []
        try:
            for record in records:
                needs_confirmation = group.needs_confirmation and record is records[-1]
                await client.commit_record(record, needs_confirmation=needs_confirmation)
            if group.needs_confirmation and not records:
                await client.confirm_ledger()
        except UnconfirmedCommandError as error:  # It is in effect, so `admin/` must follow.
            group.confirmation_error = error
    if issuer and state != issuer.state:
        issuer.save_state(state)
    if state != logged and len(connection.urls) == 1:
        await asyncio.to_thread(check_node_position, connection)
    return state


def _build_records(
    logged: CredentialsRecord, state: CredentialsRecord
) -> Iterator[CredentialsRecord]:
    """Conflict detection needs a subject and its revocations' identifiers in one record."""
    raised = dict(state.minimum_generations.items() - logged.minimum_generations.items())
    generations: dict[str, int] = {}
    # Administrators come last, since the command's own token may be among them.
    keys = sorted(raised, key=get_revoked_subject, reverse=True)
    for _, subject_keys in itertools.groupby(keys, get_revoked_subject):
        if len(generations) >= _SUBJECTS_PER_RECORD:
            yield CredentialsRecord(state.current_key_id, state.minimum_key_id, generations)
            generations = {}
        generations |= {key: raised[key] for key in subject_keys}
    yield CredentialsRecord(state.current_key_id, state.minimum_key_id, generations)


def _add_identifiers(change: CredentialsRecord) -> CredentialsRecord:
    """Add the entries that tell `change` from another one that reaches the same numbers."""
    prefix, generations = f"{REVOCATION_PREFIX}{secrets.token_hex(6)}:", change.minimum_generations
    values = generations | {KEY_SUBJECT: change.current_key_id}
    identifiers = {prefix + subject: value for subject, value in values.items() if value}
    return CredentialsRecord(change.current_key_id, 0, generations | identifiers)


async def link_and_synchronize(first: Connection, second: Connection) -> None:
    """Join the groups of both, and give each the other's revocations and keys."""
    load_linked_connection(first, second.admin_directory)
    conflicts = await _find_unidentified_conflicts(first, second)
    link_installations(first, second)
    if conflicts == CredentialsRecord():
        await synchronize_token_state(first, restore_links=True)
    else:
        print(describe_conflicts(conflicts), file=sys.stderr)
        change = _add_identifiers(conflicts)
        await synchronize_token_state(first, lambda _: change, restore_links=True)


async def _find_unidentified_conflicts(first: Connection, second: Connection) -> CredentialsRecord:
    """Unless the two are linked already, both must run, since a merge destroys the evidence."""
    if any(
        other.model_name in own.linked_models | {item.model_name for item in load_group(own)[1:]}
        for own, other in ((first, second), (second, first))
    ):
        return CredentialsRecord()
    states = []
    for connection in (first, second):
        async with create_admin_client(connection) as client:
            states.append(await client.get_metadata())
    links = [
        get_logged_links(own).get(other.model_name) for own, other in itertools.permutations(states)
    ]
    if any(links):
        return CredentialsRecord()
    conflicts = build_unidentified_conflicts(*(merge_token_states([item]) for item in states))
    # A link that was ever logged has merged the revocations from before format 3.
    return conflicts if links == [None, None] else CredentialsRecord(conflicts.current_key_id)


async def revoke_tokens(connection: Connection, role: Role, names: Sequence[str]) -> None:
    """Invalidate every token issued so far for `names`. Tokens issued afterwards are valid."""
    for name in names:
        validate_name(name)
    subjects = [format_subject(role, name) for name in names]

    def build_change(state: CredentialsRecord) -> CredentialsRecord:
        generations = {item: state.minimum_generations.get(item, 0) + 1 for item in subjects}
        return _add_identifiers(CredentialsRecord(minimum_generations=generations))

    await synchronize_token_state(connection, build_change)


async def readmit_devices(connection: Connection, device_ids: Sequence[str]) -> None:
    """Let gateways act for revoked devices again. Their revoked tokens stay invalid."""

    def build_change(state: CredentialsRecord) -> CredentialsRecord:
        generations = {}
        for device_id in device_ids:
            generation = state.minimum_generations.get(format_subject(Role.DEVICE, device_id))
            if not generation:
                raise InputError(f"device_id={device_id!r} was never revoked; nothing was changed")
            generations[format_readmission_subject(device_id)] = generation
        return CredentialsRecord(minimum_generations=generations)

    await synchronize_token_state(connection, build_change)


async def find_unknown_devices(connection: Connection, device_ids: Sequence[str]) -> list[str]:
    """Return the devices without an acknowledged update. A mistyped identifier is one of them."""
    async with create_admin_client(connection) as client:
        return [
            device_id
            for device_id in device_ids
            if not (await client.get_device_report(device_id, 1)).receipts
        ]


async def rotate_key(connection: Connection) -> CredentialsRecord:
    """Issue device and gateway tokens under a new key. Earlier keys stay valid."""
    return await synchronize_token_state(
        connection, lambda state: _add_identifiers(CredentialsRecord(state.current_key_id + 1))
    )


async def retire_keys(connection: Connection) -> CredentialsRecord:
    """Invalidate every key but the current one."""
    return await synchronize_token_state(
        connection, lambda state: CredentialsRecord(minimum_key_id=state.current_key_id)
    )
