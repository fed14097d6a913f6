"""Revokes tokens and rotates the fleet key through the ledger, and mirrors both in `admin/`."""

from collections.abc import Callable, Sequence

from fedpace.deployment.connection import Connection
from fedpace.deployment.credentials import DEFAULT_NAME, validate_name
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import UnavailableError
from fedpace.ledger.records import CredentialsRecord
from fedpace.protocol.tokens import Role, format_subject

# Keeps a record of the longest names under the ledger's size limit.
_SUBJECTS_PER_RECORD = 2000


async def refresh_token_state(connection: Connection) -> CredentialsRecord:
    """Fetch the ledger's key identifiers and generations, and reissue the token files."""
    async with create_admin_client(connection) as client:
        metadata = await client.get_metadata()
    state = CredentialsRecord(
        metadata.current_key_id, metadata.minimum_key_id, metadata.minimum_generations
    )
    if state != connection.issuer.state:
        connection.issuer.save_state(state)
    return state


async def revoke_tokens(connection: Connection, role: Role, names: Sequence[str]) -> None:
    """Invalidate every token issued so far for `names`. Tokens issued afterwards are valid."""
    for name in names:
        validate_name(name)
    await refresh_token_state(connection)
    issuer = connection.issuer
    generations = [
        (format_subject(role, name), issuer.get_generation(role, name) + 1) for name in names
    ]
    if role is Role.ADMINISTRATOR and DEFAULT_NAME in names:
        # A later generation is valid before the revocation too, so replacing this directory's own
        # token first leaves no step at which a crash locks the operator out.
        issuer.save_token_file(role, issuer.get_generation(role, DEFAULT_NAME) + 1)
    records = [
        CredentialsRecord(
            minimum_generations=dict(generations[start : start + _SUBJECTS_PER_RECORD])
        )
        for start in range(0, len(generations), _SUBJECTS_PER_RECORD)
    ]
    await _commit_records(connection, records)


async def rotate_key(connection: Connection) -> CredentialsRecord:
    """Issue device and gateway tokens under a new key. Earlier keys stay valid."""
    return await _change_keys(
        connection, lambda state: CredentialsRecord(current_key_id=state.current_key_id + 1)
    )


async def retire_keys(connection: Connection) -> CredentialsRecord:
    """Invalidate every key but the current one."""
    return await _change_keys(
        connection, lambda state: CredentialsRecord(minimum_key_id=state.current_key_id)
    )


async def _change_keys(
    connection: Connection, build_record: Callable[[CredentialsRecord], CredentialsRecord]
) -> CredentialsRecord:
    return await _commit_records(connection, [build_record(await refresh_token_state(connection))])


async def _commit_records(
    connection: Connection, records: Sequence[CredentialsRecord]
) -> CredentialsRecord:
    """The records only raise counters, so the client's retries are harmless."""
    async with create_admin_client(connection) as client:
        for record in records:
            if not await client.commit_record(record):
                raise UnavailableError("the ledger ignored a credentials record")
    return await refresh_token_state(connection)
