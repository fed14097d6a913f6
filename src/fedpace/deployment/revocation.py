"""Revokes tokens and rotates the fleet key through the ledger, and mirrors both in `admin/`."""

import shlex
from collections.abc import Sequence
from pathlib import Path

from fedpace.deployment.connection import Connection
from fedpace.deployment.credentials import DEFAULT_NAME, validate_name
from fedpace.deployment.links import list_linked_directories, load_linked_connection
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import FedpaceError, UnavailableError
from fedpace.ledger.records import CredentialsRecord
from fedpace.protocol.tokens import Role, format_subject

# Keeps a record of the longest names under the ledger's size limit.
_SUBJECTS_PER_RECORD = 2000


async def synchronize_token_state(
    connection: Connection, change: CredentialsRecord | None = None
) -> CredentialsRecord:
    """Raise this installation and each linked one to the maximum of all and of `change`.

    A linked installation that fails delays no other, and is reported at the end.
    """
    state, failures = await _synchronize_group(connection, change or CredentialsRecord())
    if failures:
        own_directory = shlex.quote(str(connection.admin_directory))
        raise UnavailableError(
            f"{connection.installation_directory} is up to date, but "
            + "; ".join(
                f"the linked {path} is not ({cause}): finish with `fedpace link {own_directory} "
                f"{shlex.quote(str(path))}`, or add --remove if that installation is retired"
                for path, cause in failures.items()
            )
        )
    return state


async def _synchronize_group(
    connection: Connection, change: CredentialsRecord
) -> tuple[CredentialsRecord, dict[Path, str]]:
    """Return the state, and the cause for each linked directory that does not have it."""
    failures: dict[Path, str] = {}
    while True:
        state = own_state = await _synchronize_installation(connection, change)
        for path in list_linked_directories(connection.admin_directory):
            if path not in failures:
                try:
                    linked = load_linked_connection(connection, path)
                    # Even if its nodes are down, it may have issued tokens of these generations.
                    state = _merge_states([state, linked.issuer.state])
                    state = await _synchronize_installation(linked, state)
                except (FedpaceError, OSError) as error:
                    failures[path] = str(error)
        if state == own_state:
            return state, failures
        change = state


async def _synchronize_installation(
    connection: Connection, change: CredentialsRecord
) -> CredentialsRecord:
    """Raise the ledger and then `admin/` to the maximum of both and of `change`, and return it.

    `admin/` is ahead of the ledger after the import of an export that predates a revocation.
    Records only raise counters, so retries and concurrent administrators are harmless.
    """
    subject = format_subject(Role.ADMINISTRATOR, DEFAULT_NAME)
    generation = change.minimum_generations.get(subject, 0)
    if generation > connection.issuer.get_generation(Role.ADMINISTRATOR, DEFAULT_NAME):
        # A later generation is valid before the revocation too, so replacing this directory's own
        # token first leaves no step at which a crash locks the operator out.
        connection.issuer.save_token_file(Role.ADMINISTRATOR, generation)
    async with create_admin_client(connection) as client:
        metadata = await client.get_metadata()
        logged = CredentialsRecord(
            metadata.current_key_id, metadata.minimum_key_id, metadata.minimum_generations
        )
        state = _merge_states([logged, connection.issuer.state, change])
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
    if state != connection.issuer.state:
        connection.issuer.save_state(state)
    return state


async def revoke_tokens(connection: Connection, role: Role, names: Sequence[str]) -> None:
    """Invalidate every token issued so far for `names`. Tokens issued afterwards are valid."""
    for name in names:
        validate_name(name)
    await _synchronize_group(connection, CredentialsRecord())  # The next call reports failures.
    issuer = connection.issuer
    generations = {
        format_subject(role, name): issuer.get_generation(role, name) + 1 for name in names
    }
    await synchronize_token_state(connection, CredentialsRecord(minimum_generations=generations))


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
    key_id = (await synchronize_token_state(connection)).current_key_id
    return await synchronize_token_state(connection, CredentialsRecord(current_key_id=key_id + 1))


async def retire_keys(connection: Connection) -> CredentialsRecord:
    """Invalidate every key but the current one."""
    key_id = (await synchronize_token_state(connection)).current_key_id
    return await synchronize_token_state(connection, CredentialsRecord(minimum_key_id=key_id))


def _merge_states(states: Sequence[CredentialsRecord]) -> CredentialsRecord:
    generations: dict[str, int] = {}
    for state in states:
        for subject, generation in state.minimum_generations.items():
            generations[subject] = max(generations.get(subject, 0), generation)
    return CredentialsRecord(
        max(state.current_key_id for state in states),
        max(state.minimum_key_id for state in states),
        generations,
    )
