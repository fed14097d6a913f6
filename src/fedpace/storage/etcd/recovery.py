"""Reads the log on one stopped voter's disk, for disaster recovery.

The result is as new as that disk, which may lack acknowledged records.
"""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from fedpace.errors import CorruptionError, InputError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.storage.etcd import wal
from fedpace.storage.etcd.directory import MemberDirectory
from fedpace.storage.etcd.log import EtcdLog
from fedpace.storage.etcd.process import (
    LOOPBACK,
    EtcdProcess,
    InitialCluster,
    build_command,
    create_private_voter,
)
from fedpace.storage.ledger_log import LedgerLog
from fedpace.storage.tls import TlsFiles

_START_TIMEOUT_SECONDS = 300.0


@contextlib.asynccontextmanager
async def open_offline_log(
    etcd_directory: Path, member: Member, tls: TlsFiles
) -> AsyncIterator[LedgerLog]:
    """Serve a temporary copy of `etcd_directory` from a private cluster of one member."""
    with tempfile.TemporaryDirectory(prefix="fedpace-etcd-") as temporary_path:
        directory = MemberDirectory(Path(temporary_path))
        await asyncio.to_thread(_copy_data, MemberDirectory(etcd_directory), directory)
        voter = create_private_voter(member)
        flags = {
            "force-new-cluster": "true",
            # The copy has the original's identity. It must not complete a handshake with any
            # surviving member, which could take its answers for the original's.
            "peer-trusted-ca-file": tls.certificate_path,
        }
        command = build_command(directory, voter, LOOPBACK, tls, InitialCluster({}), **flags)
        process = EtcdProcess(command, directory.log_path)
        # A write of a foreign key stops a cluster, but must not prevent its recovery.
        log = EtcdLog([voter], voter.name, tls, verifies_numbering=False)
        try:
            await _wait_until_readable(log, process, etcd_directory)
            yield log
        finally:
            process.kill()
            await log.close()
            await process.wait_for_exit()


def _copy_data(source: MemberDirectory, target: MemberDirectory) -> None:
    state = wal.read_wal_state(source.wal_directory)
    if state is None:
        raise InputError(f"{source.wal_directory} holds no etcd log")
    shutil.copytree(
        source.data_directory, target.data_directory, ignore=shutil.ignore_patterns("*.tmp")
    )
    # `--force-new-cluster` discards the entries after the commit index that this member knew,
    # although the leader may have acknowledged them.
    wal.write_commit_index(target.wal_directory, state.position[1])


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
