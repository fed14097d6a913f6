"""Keeps a node logged as leaving while `fedpace node remove` moves its copies and its vote.

The publisher ends that absence once the record is no longer repeated, so a command that is killed
leaves the node a full member (`fedpace.server.redundancy.absence_tracker`).
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from fedpace.client.admin import AdminClient
from fedpace.errors import FedpaceError, UnavailableError
from fedpace.ledger.records import AbsenceRecord

_RENEWAL_INTERVAL_SECONDS = 3.0
_CANCELLATION_TIMEOUT_SECONDS = 3.0


async def run_while_leaving(
    client: AdminClient, name: str, wait_for_move: Callable[[], Awaitable[None]]
) -> None:
    """Return after a call of `wait_for_move` throughout which `name` was logged as leaving.

    A restart of the node also ends its absence, and the others may then delete their new copies.
    """
    try:
        for _ in range(2):  # A repetition tells the publisher that further ones will follow.
            await _renew_departure(client, name)
        while not await _run_with_renewals(client, name, wait_for_move):
            pass
    except asyncio.CancelledError:  # Ctrl-C.
        with suppress(FedpaceError, TimeoutError):
            async with asyncio.timeout(_CANCELLATION_TIMEOUT_SECONDS):
                metadata = await client.get_metadata()
                if metadata.absences.get(name) == "leaving":
                    incarnation = metadata.incarnations.get(name, 0)
                    await client.commit_record(AbsenceRecord(name, incarnation, None))
        raise


async def _run_with_renewals(
    client: AdminClient, name: str, wait_for_move: Callable[[], Awaitable[None]]
) -> bool:
    """Return False as soon as the absence may have been interrupted."""
    task = asyncio.ensure_future(wait_for_move())
    try:
        while True:
            done, _ = await asyncio.wait([task], timeout=_RENEWAL_INTERVAL_SECONDS)
            is_uninterrupted = False
            with suppress(UnavailableError):
                is_uninterrupted = await _renew_departure(client, name)
            if task.done():
                task.result()
            if done or not is_uninterrupted:
                return is_uninterrupted
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


async def _renew_departure(client: AdminClient, name: str) -> bool:
    """Log that `name` is leaving. Return whether it already was, or is no member any more."""
    metadata = await client.get_metadata()
    if name not in metadata.members:
        return True
    await client.commit_record(AbsenceRecord(name, metadata.incarnations.get(name, 0), "leaving"))
    return metadata.absences.get(name) == "leaving"
