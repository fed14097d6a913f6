"""Runs a copy of a stopped member's data as a cluster of one, which no other process can join."""

import contextlib
from collections.abc import AsyncIterator
from functools import partial

from fedpace.errors import CorruptionError, InputError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import anchors, keyspace, membership, wal
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gateway import Gateway
from fedpace.log.etcd.process import (
    LOOPBACK,
    EtcdProcess,
    InitialCluster,
    build_command,
    create_private_voter,
)
from fedpace.log.etcd.roster import VoterState
from fedpace.log.etcd.threads import run_to_completion
from fedpace.log.etcd.verification import verify_records
from fedpace.runtime.private_copy import copy_private_tree
from fedpace.runtime.retries import retry_until_available
from fedpace.transport.tls import TlsFiles


@contextlib.asynccontextmanager
async def start_private_copy(
    source: MemberDirectory, target: MemberDirectory, member: Member, tls: TlsFiles
) -> AsyncIterator[tuple[EtcdProcess, Member]]:
    """Yield the process and its address. It applies every entry of the log, committed or not."""
    await run_to_completion(partial(_copy_data, source, target))
    voter = create_private_voter(member)
    flags = {
        "force-new-cluster": "true",
        # The copy has the original's identity. It must not complete a handshake with any
        # surviving member, which could take its answers for the original's.
        "peer-trusted-ca-file": tls.certificate_path,
    }
    command = build_command(target, voter, LOOPBACK, tls, InitialCluster({}), **flags)
    process = EtcdProcess(command, target.log_path)
    try:
        yield process, voter
    finally:
        process.kill()
        await process.wait_for_exit()


async def verify_stopped_member(
    directory: MemberDirectory, member: Member, tls: TlsFiles, gateway: Gateway
) -> VoterState | None:
    """Check without a second member that the database has exactly the records of the WAL.

    Return the state of the voters after the WAL's last entry.
    CorruptionError proves damage. UnavailableError means that the check is not possible.
    """
    target = await run_to_completion(directory.prepare_copy)
    try:
        expected = await run_to_completion(partial(_compute_versions, directory, member))
        async with start_private_copy(directory, target, member, tls) as (process, voter):
            await process.run_until_exit(_verify_database(gateway, voter, expected))
            root = await keyspace.read_local_root(gateway, voter)
            return root.voter_state if root else None
    finally:
        await run_to_completion(directory.delete_copy)


def _copy_data(source: MemberDirectory, target: MemberDirectory) -> None:
    state = wal.read_wal_state(source.wal_directory)
    if state is None:
        raise InputError(f"{source.wal_directory} holds no etcd log")
    copy_private_tree(source.data_directory, target.data_directory, ignored_suffix=".tmp")
    # `--force-new-cluster` discards the entries after the commit index that this member knew,
    # although the leader may have acknowledged them.
    wal.write_commit_index(target.wal_directory, state.position[1])


def _compute_versions(directory: MemberDirectory, member: Member) -> anchors.Versions:
    # A member commits no anchor between a snapshot and the check of it.
    voter = None if directory.unchecked_path.exists() else member
    compute_versions = partial(anchors.compute_versions, voter=voter)
    tail = wal.read_tail(directory.wal_directory, lambda tail: compute_versions(tail) is not None)
    versions = compute_versions(tail)
    if versions is None:
        raise UnavailableError(f"{directory.wal_directory} has no usable anchor")
    return versions


async def _verify_database(gateway: Gateway, voter: Member, expected: anchors.Versions) -> None:
    await retry_until_available(lambda: keyspace.read_local_root(gateway, voter))
    # One attempt: if the database's applied index is too high, etcd skips every new entry.
    root = await keyspace.read_root(gateway, voter)
    if (found := anchors.get_versions(root)) != expected:
        raise CorruptionError(f"etcd's database has {found}, but its log has {expected}")
    # A start defragments, which also reads the parts of the file that hold no record.
    await membership.defragment_member(gateway, voter)
    if root is not None:
        await retry_until_available(lambda: verify_records(gateway, voter))
        # Some damage to the last value, such as a lease, crashes etcd only at the next write.
        await retry_until_available(lambda: keyspace.append_value(gateway, voter, b""))
