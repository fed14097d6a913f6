"""Finds the revocations that followed an export, and that the old `admin/` may lack.

Another operator's `revoke` changes only the ledger, and that operator's own directory.
"""

import asyncio
from collections.abc import Callable

from fedpace.deployment.connection import Connection
from fedpace.deployment.credentials import merge_token_states
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import FedpaceError
from fedpace.ledger.records import CredentialsRecord
from fedpace.ledger.state import Metadata
from fedpace.server.stale_data.archived_state import read_archived_metadata

_ARCHIVE_TIMEOUT_SECONDS = 120.0


async def read_running_metadata(old: Connection) -> Metadata | None:
    """Return None if the old installation does not answer."""
    if not old.is_any_node_listening():
        return None
    try:
        async with create_admin_client(old) as client:
            return await client.get_metadata()
    except FedpaceError:
        return None


async def read_later_revocations(
    exported: Metadata,
    running: Metadata | None,
    report_failure: Callable[[str], None],
    *,
    reads_archive: bool,
) -> CredentialsRecord:
    """Return those of the `running` installation, or else of the archive's newest snapshot."""
    later = running
    if later is None and reads_archive:
        try:
            async with asyncio.timeout(_ARCHIVE_TIMEOUT_SECONDS):
                later = await read_archived_metadata(exported, exported.get_last_seal())
        except (FedpaceError, TimeoutError) as error:
            report_failure(
                "The archive's later revocations could not be read, so repeat any that another "
                f"operator made after the export: {str(error) or 'it did not answer'}"
            )
    # The generations of another installation or root secret mean nothing here.
    if later is None or (later.installation_id, later.root_key_time_seconds) != (
        exported.installation_id,
        exported.root_key_time_seconds,
    ):
        return CredentialsRecord()
    return merge_token_states([later])
