"""Extends the log of a stopped member during a cold start, while no member can commit."""

from collections.abc import Sequence

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gate_messages import ExtendLogCommand, ReadLogCommand, StopReport
from fedpace.log.etcd.membership import EtcdMember, encode_voter_addition
from fedpace.log.etcd.raft_log import MEMBERSHIP_ENTRY, Entry, LogTail
from fedpace.log.etcd.wal import WalState
from fedpace.runtime.failpoints import reach_failpoint


async def copy_newer_entries(
    client: GateClient, source_name: str, target_name: str, reports: dict[str, StopReport]
) -> None:
    """Copy what the target lacks, as far as the source's WAL reaches back. Update its report."""
    source, target = (_get_log(reports, name) for name in (source_name, target_name))
    after_index = target.commit_index
    while _get_log(reports, target_name).position < source.position:
        command = ReadLogCommand(reports[source_name].nonce, after_index)
        tail = await client.read_log(source_name, command)
        if not tail.entries or tail.entries[-1].index <= after_index:
            return
        await _extend_log(client, target_name, tail, reports)
        after_index = tail.entries[-1].index


async def add_voter(
    client: GateClient,
    name: str,
    members: Sequence[EtcdMember],
    new_voter: Member,
    reports: dict[str, StopReport],
) -> None:
    """Make `new_voter` the third voter in the newest log, that of `name`. Update its report.

    Both old voters intersect every quorum of the three. No leader has had the entries' term, since
    its election would have needed this member's vote.
    """
    log = _get_log(reports, name)
    tail = LogTail(log.position)
    term = max(log.term, log.position[0]) + 1
    for index, data in enumerate(encode_voter_addition(members, new_voter), log.position[1] + 1):
        tail.add_entry(Entry(term, index, MEMBERSHIP_ENTRY, data))
    await _extend_log(client, name, tail, reports)


async def _extend_log(
    client: GateClient, name: str, tail: LogTail, reports: dict[str, StopReport]
) -> None:
    report = await client.extend_log(name, ExtendLogCommand(reports[name].nonce, tail))
    reports[name].wal, reports[name].voter_state = report.wal, None
    reach_failpoint("gate.during_extension")


def _get_log(reports: dict[str, StopReport], name: str) -> WalState:
    log = reports[name].wal
    if log is None:
        raise UnavailableError(f"the log of node={name} is no longer readable")
    return log
