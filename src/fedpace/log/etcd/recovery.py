"""Reads the log on one stopped voter's disk, for disaster recovery.

The result is as new as that disk, which may lack acknowledged records.
"""

import asyncio
import contextlib
import logging
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import wal
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.log import EtcdLog
from fedpace.log.etcd.private_copy import start_private_copy
from fedpace.log.etcd.process import EtcdProcess
from fedpace.log.etcd.roster import read_roster_file
from fedpace.log.ledger_log import LedgerLog
from fedpace.transport.tls import TlsFiles

_START_TIMEOUT_SECONDS = 300.0

_logger = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def open_offline_log(
    etcd_directory: Path, member: Member, tls: TlsFiles
) -> AsyncIterator[LedgerLog]:
    """Open the newest readable log. While a voter rejoins, that is the one it has moved aside."""
    current = MemberDirectory(etcd_directory)
    roster = read_roster_file(current.roster_path)
    if roster is not None and member.name not in roster.voter_names:
        _logger.warning(
            "warning: %s was no voter at its last stop, so %s have a later log",
            member.name,
            " and ".join(roster.voter_names),
        )
    positions = {
        source: state.position
        for source in (current, *current.list_replaced_data())
        if (state := wal.read_wal_state(source.wal_directory)) is not None
    }
    sources = sorted(positions, key=positions.__getitem__, reverse=True) or [current]
    async with contextlib.AsyncExitStack() as stack:
        for source in sources:
            try:
                log = await stack.enter_async_context(_open_copy(source, member, tls))
                break
            except (CorruptionError, UnavailableError) as error:
                if source is sources[-1]:
                    raise
                _logger.warning("warning: skipping %s: %s", source.data_directory, error)
        if source is not current:
            _logger.warning(
                "warning: reading %s, which ends at an earlier stop of this node",
                source.data_directory,
            )
        yield log


@contextlib.asynccontextmanager
async def _open_copy(
    source: MemberDirectory, member: Member, tls: TlsFiles
) -> AsyncIterator[LedgerLog]:
    """Serve a temporary copy of `source` from a private cluster of one member."""
    with tempfile.TemporaryDirectory(prefix="fedpace-etcd-") as temporary_path:
        target = MemberDirectory(Path(temporary_path))
        async with start_private_copy(source, target, member, tls) as (process, voter):
            # A write of a foreign key stops a cluster, but must not prevent its recovery.
            log = EtcdLog([voter], voter.name, tls, verifies_numbering=False)
            try:
                await _wait_until_readable(log, process, source.data_directory)
                yield log
            finally:
                await log.close()


async def _wait_until_readable(log: EtcdLog, process: EtcdProcess, etcd_directory: Path) -> None:
    deadline = asyncio.get_running_loop().time() + _START_TIMEOUT_SECONDS
    while True:
        try:
            await log.read_manifest()
        except UnavailableError as error:
            if process.has_exited():
                message = f"cannot read {etcd_directory}: {process.describe_exit()}"
                raise CorruptionError(message) from error
            if asyncio.get_running_loop().time() > deadline:
                raise
        else:
            return
