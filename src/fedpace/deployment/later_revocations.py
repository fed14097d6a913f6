"""Finds the revocations that followed an export, and that the old `admin/` may lack.

Another operator's `revoke` changes only the ledger, and that operator's own directory.
"""

import asyncio
from collections.abc import Callable

from fedpace.deployment.connection import Connection
from fedpace.deployment.credentials import merge_token_states
from fedpace.deployment.sources import call_with_valid_token, create_admin_client
from fedpace.errors import FedpaceError
from fedpace.ledger.records import CredentialsRecord
from fedpace.ledger.state import Metadata
from fedpace.server.stale_data.archived_state import iterate_archived_metadata

_ARCHIVE_TIMEOUT_SECONDS = 120.0


async def read_running_metadata(
    old: Connection, report_failure: Callable[[str], None]
) -> Metadata | None:
    """Return None if the old installation does not answer."""

    async def read_metadata(token: str | None) -> Metadata:
        async with create_admin_client(old, token=token) as client:
            return await client.get_metadata()

    if not old.is_any_node_listening():
        return None
    try:
        return await call_with_valid_token(old, read_metadata)
    except FedpaceError as error:
        report_failure(_describe_failure("running nodes'", error))
        return None


async def read_later_revocations(
    exported: Metadata,
    running: Metadata | None,
    report_failure: Callable[[str], None],
    *,
    reads_archive: bool,
    root_key_time_seconds: float = 0.0,
) -> CredentialsRecord:
    """Return those of the `running` installation, or else of every history in the archive.

    The generations only increase, so the snapshots are merged instead of ordered. Only the new
    installation's root secret counts: that of `root_key_time_seconds`, or with 0 the export's.
    """
    expected = exported.installation_id, root_key_time_seconds or exported.root_key_time_seconds

    def has_same_credentials(metadata: Metadata) -> bool:
        return (metadata.installation_id, metadata.root_key_time_seconds) == expected

    if running is not None and has_same_credentials(running):
        return merge_token_states([running])
    revocations = CredentialsRecord()
    if reads_archive:
        try:
            async with asyncio.timeout(_ARCHIVE_TIMEOUT_SECONDS):
                async for later in iterate_archived_metadata(exported, exported.get_last_seal()):
                    if has_same_credentials(later):
                        revocations = merge_token_states([revocations, later])
        except (FedpaceError, TimeoutError) as error:
            report_failure(_describe_failure("archive's", error))
    return revocations


def _describe_failure(source: str, error: Exception) -> str:
    return (
        f"The {source} later revocations could not be read, so repeat any that another operator "
        f"made after the export: {str(error) or 'it did not answer'}"
    )
