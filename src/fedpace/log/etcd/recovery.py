"""Reads the log on one stopped voter's disk, for disaster recovery.

The result is as new as that disk, which may lack acknowledged records.
"""

import asyncio
import contextlib
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.log import EtcdLog
from fedpace.log.etcd.private_copy import start_private_copy
from fedpace.log.etcd.process import EtcdProcess
from fedpace.log.ledger_log import LedgerLog
from fedpace.transport.tls import TlsFiles

_START_TIMEOUT_SECONDS = 300.0


@contextlib.asynccontextmanager
async def open_offline_log(
    etcd_directory: Path, member: Member, tls: TlsFiles
) -> AsyncIterator[LedgerLog]:
    """Serve a temporary copy of `etcd_directory` from a private cluster of one member."""
    with tempfile.TemporaryDirectory(prefix="fedpace-etcd-") as temporary_path:
        source, target = MemberDirectory(etcd_directory), MemberDirectory(Path(temporary_path))
        async with start_private_copy(source, target, member, tls) as (process, voter):
            # A write of a foreign key stops a cluster, but must not prevent its recovery.
            log = EtcdLog([voter], voter.name, tls, verifies_numbering=False)
            try:
                await _wait_until_readable(log, process, etcd_directory)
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
