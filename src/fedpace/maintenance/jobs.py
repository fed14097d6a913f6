"""Runs a node's background storage jobs. A job that fails reports its cause and retries."""

import asyncio
import time
from collections.abc import Awaitable, Callable

import structlog

from fedpace.errors import FedpaceError
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.history.retention import Retention
from fedpace.ledger.records import CloseRecord
from fedpace.maintenance.archive_scrubber import ArchiveScrubber
from fedpace.maintenance.archiver import Archiver
from fedpace.maintenance.deletion_verifier import DeletionVerifier
from fedpace.maintenance.erasure import Eraser
from fedpace.maintenance.expired_files import ExpiredFileEraser
from fedpace.maintenance.garbage import GarbageCollector, PolicyStateCollector
from fedpace.maintenance.overdue_files import OverdueFileMonitor
from fedpace.maintenance.pruning import Pruner
from fedpace.maintenance.replica_checker import ReplicaChecker
from fedpace.maintenance.surplus import SurplusCollector
from fedpace.transport.background_transfers import run_in_background

_logger = structlog.get_logger()

_RETENTION_INTERVAL_SECONDS = 0.5
_MINIMUM_RETRY_SECONDS = 0.5
# Pruning must resume soon after a failover, while a failing archive should not be flooded.
_MAX_RETRY_SECONDS = dict.fromkeys(
    ("archive", "archive_gaps", "archive_erasure", "archive_scrub", "archive_recheck"), 30.0
)
_DEFAULT_MAX_RETRY_SECONDS = 2.0
# Waking the process costs more than an idle job's step, so the jobs wake together at this interval.
_TICK_SECONDS = 0.25


async def run_maintenance(store: ExtentStore, ledger: LedgerView) -> None:
    """Repair, scrub, collect garbage, archive, prune and erase until cancelled."""
    retention = Retention(store, ledger)
    collector = GarbageCollector(store, retention)
    checker = ReplicaChecker(store, ledger, retention, collector)
    archiver, pruner = Archiver(store, ledger), Pruner(store, ledger)
    eraser, archive_scrubber = Eraser(store, ledger), ArchiveScrubber(store, ledger)

    async def update_retention() -> float:
        await close_payload_files(store, ledger)
        await retention.refresh_manifest()
        return _RETENTION_INTERVAL_SECONDS

    async def prune_history() -> float:
        """It is a job of its own, since it can wait for an archive."""
        await pruner.prune_history()
        return _RETENTION_INTERVAL_SECONDS

    jobs = {
        "repair": checker.repair_queued_extents,
        "scan": checker.scan_if_needed,
        "scrub": checker.scrub_history,
        "garbage": collector.collect_garbage,
        "surplus": SurplusCollector(store, ledger, retention).collect_surplus,
        "policy_state": PolicyStateCollector(store, ledger).collect_garbage,
        "archive": archiver.archive_next_seal,
        "archive_gaps": archiver.fill_gaps,
        "archive_scrub": archive_scrubber.scrub_archive,
        "archive_recheck": archive_scrubber.recheck_lost_extents,
        "archive_verification": DeletionVerifier(store, ledger, collector).verify_files,
        "erasure": eraser.erase_expired_seals,
        "erasure_deadline": eraser.check_deadline,
        "file_erasure": ExpiredFileEraser(store, ledger, collector).erase_expired_files,
        "file_erasure_deadline": OverdueFileMonitor(store, ledger, collector).check_files,
        "archive_erasure": eraser.erase_archives,
        "retention": update_retention,
        "pruning": prune_history,
    }
    start_time = time.monotonic()
    async with asyncio.TaskGroup() as group:
        with run_in_background():
            for name, run_step in jobs.items():
                group.create_task(_repeat_job(name, run_step, store.status.errors, start_time))


def align_delay(delay_seconds: float, elapsed_seconds: float) -> float:
    """Return the delay until the nearest tick. A delay of up to half a tick stays as it is."""
    if delay_seconds <= _TICK_SECONDS / 2:
        return delay_seconds
    tick_count = round((elapsed_seconds + delay_seconds) / _TICK_SECONDS)
    return tick_count * _TICK_SECONDS - elapsed_seconds


async def _repeat_job(
    name: str, run_step: Callable[[], Awaitable[float]], errors: dict[str, str], start_time: float
) -> None:
    """`run_step` returns the seconds until it should run again."""
    retry_seconds = _MINIMUM_RETRY_SECONDS
    while True:
        try:
            delay_seconds = await run_step()
        except FedpaceError as error:
            if name not in errors:
                _logger.warning("storage maintenance failed", job=name, cause=str(error))
            errors[name], delay_seconds = str(error), retry_seconds
            max_retry_seconds = _MAX_RETRY_SECONDS.get(name, _DEFAULT_MAX_RETRY_SECONDS)
            retry_seconds = min(2 * retry_seconds, max_retry_seconds)
        else:
            errors.pop(name, None)
            retry_seconds = _MINIMUM_RETRY_SECONDS
        await asyncio.sleep(align_delay(delay_seconds, time.monotonic() - start_time))


async def close_payload_files(store: ExtentStore, ledger: LedgerView) -> None:
    """Commit the record that lets garbage collection delete this node's finished files."""
    metadata, allocator = ledger.state.metadata, store.writer.allocator
    retention, node_name = metadata.settings.retention, store.locations.node_name
    if allocator is not None:
        allocator.set_erasure_age(retention.erase_after_seconds)
    if (
        allocator is None
        or allocator.incarnation != metadata.incarnations.get(node_name)
        or not retention.deletes_local_files
    ):
        return
    file_number = allocator.close_payload_files()
    if file_number > metadata.closed_file_numbers.get(node_name, 0):
        await ledger.commit_record(CloseRecord(node_name, allocator.incarnation, file_number))
