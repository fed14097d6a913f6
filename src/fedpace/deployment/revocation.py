"""Revokes tokens and rotates the fleet key through the ledger, and mirrors both in `admin/`."""

import asyncio
import secrets
import shlex
from collections.abc import Callable, Sequence
from pathlib import Path

from fedpace.deployment.connection import Connection
from fedpace.deployment.credentials import DEFAULT_NAME, merge_token_states, validate_name
from fedpace.deployment.links import list_linked_directories, load_linked_connection
from fedpace.deployment.sources import create_admin_client
from fedpace.deployment.version_check import check_node_position
from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.ledger.records import CredentialsRecord
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.protocol.tokens import Role, format_readmission_subject, format_subject

# Keeps a record of the longest names under the ledger's size limit.
_SUBJECTS_PER_RECORD = 2000


async def synchronize_token_state(
    connection: Connection,
    build_change: Callable[[CredentialsRecord], CredentialsRecord] | None = None,
) -> CredentialsRecord:
    """Raise this installation and each linked one to the maximum of all, and apply a change.

    `build_change` receives that maximum. An installation that fails keeps the change from no other,
    and is reported at the end.
    """
    own_directory = connection.admin_directory.resolve()
    group, failures = {own_directory: connection}, dict[Path, Exception]()
    for path in list_linked_directories(own_directory):
        try:
            group[path] = load_linked_connection(connection, path)
        except (FedpaceError, OSError) as error:
            failures[path] = error
    # Even if its nodes are down, an installation may have issued tokens of these generations.
    issuers = filter(None, (member.find_issuer() for member in group.values()))
    state = merge_token_states([CredentialsRecord(), *(issuer.state for issuer in issuers)])
    state = await _synchronize_group(group, failures, state)
    if build_change is not None and group.keys() - failures.keys():
        state = merge_token_states([state, build_change(state)])
        state = await _synchronize_group(group, failures, state)
    if not failures:
        return state
    if (current := next((path for path in group if path not in failures), None)) is None:
        raise failures[own_directory]
    raise UnavailableError(
        f"{current} has the change, but "
        + "; ".join(
            f"the linked {path} may not ({error}): finish with `fedpace link "
            f"{shlex.join([str(current), str(path)])}`, or add --remove if that one is retired"
            for path, error in failures.items()
        )
    )


def refresh_token_state(connection: Connection) -> str | None:
    """Synchronize `admin/` with its ledger if a node runs. Otherwise return the cause."""
    if not connection.is_any_node_listening():
        return "no node is listening"
    try:
        asyncio.run(_synchronize_with_valid_token(connection, connection.issuer.state))
    except (FedpaceError, OSError) as error:
        return str(error)
    return None


async def _synchronize_group(
    group: dict[Path, Connection], failures: dict[Path, Exception], state: CredentialsRecord
) -> CredentialsRecord:
    """Return the state that every member of `group` has, except those added to `failures`."""
    while True:
        previous_state = state
        for path, member in group.items():
            if path not in failures:
                try:
                    state = await _synchronize_with_valid_token(member, state)
                except (FedpaceError, OSError) as error:
                    failures[path] = error
        if state == previous_state:
            return state


async def _synchronize_with_valid_token(
    connection: Connection, change: CredentialsRecord
) -> CredentialsRecord:
    """If another operator has revoked `admin.token`, the root secret issues one for this call."""
    try:
        return await _synchronize_installation(connection, change, None)
    except RefusedError as error:
        if error.reason != Reason.UNAUTHENTICATED or (issuer := connection.find_issuer()) is None:
            raise
    token = issuer.issue_token(Role.ADMINISTRATOR, f"refresh-{secrets.token_hex(8)}")
    return await _synchronize_installation(connection, change, token)


async def _synchronize_installation(
    connection: Connection, change: CredentialsRecord, token: str | None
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
        logged = merge_token_states([await client.get_metadata()])
        state = merge_token_states([logged, change])
        raised = [
            item
            for item in state.minimum_generations.items()
            if item[1] != logged.minimum_generations.get(item[0])
        ]
        for start in range(0, max(len(raised), state != logged), _SUBJECTS_PER_RECORD):
            generations = dict(raised[start : start + _SUBJECTS_PER_RECORD])
            await client.commit_record(
                CredentialsRecord(state.current_key_id, state.minimum_key_id, generations)
            )
    if issuer and state != issuer.state:
        issuer.save_state(state)
    if state != logged and len(connection.urls) == 1:
        await asyncio.to_thread(check_node_position, connection)
    return state


async def revoke_tokens(connection: Connection, role: Role, names: Sequence[str]) -> None:
    """Invalidate every token issued so far for `names`. Tokens issued afterwards are valid."""
    for name in names:
        validate_name(name)
    subjects = [format_subject(role, name) for name in names]

    def build_change(state: CredentialsRecord) -> CredentialsRecord:
        generations = {item: state.minimum_generations.get(item, 0) + 1 for item in subjects}
        return CredentialsRecord(minimum_generations=generations)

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
        connection, lambda state: CredentialsRecord(current_key_id=state.current_key_id + 1)
    )


async def retire_keys(connection: Connection) -> CredentialsRecord:
    """Invalidate every key but the current one."""
    return await synchronize_token_state(
        connection, lambda state: CredentialsRecord(minimum_key_id=state.current_key_id)
    )
