"""Moves the start of replay only to a seal that the nodes can hold.

The nodes must keep that seal's snapshot and what was live at it, but may have deleted those after
archiving them. Without the snapshot, a node can neither confirm its copies nor tell which earlier
files to delete. Moving there during an archive outage would therefore free no space either.
"""

from contextlib import suppress

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.history.retention import list_replay_extents
from fedpace.ledger.records import EraseRecord, Extent, PruneRecord, Seal


async def move_replay_start(
    store: ExtentStore, ledger: LedgerView, seal: Seal, record: PruneRecord | EraseRecord
) -> None:
    """Commit `record`, or raise UnavailableError while the data of `seal` may only be archived."""
    extents: list[Extent] = []
    if store.locations.archives and seal.sequence > ledger.state.metadata.pruned_sequence:
        try:
            with suppress(CorruptionError):  # Waiting restores nothing that is lost.
                extents = await list_replay_extents(store.read, seal)
            for extent, names in (await store.verify_copies(extents)).items():
                # Full disks take no copy, and must not stop the pruning that frees them.
                if not names:
                    with suppress(CorruptionError):
                        await store.read(extent)
        except UnavailableError as error:
            raise UnavailableError(
                f"replay cannot start at version={seal.version} yet: {error}"
            ) from error
    await ledger.commit_record(record)
    # A node holds a verified copy only briefly, so it may have deleted one during a slow commit.
    await store.verify_copies(extents)
