"""Chooses the two members of a cold start from the roster's disks. No I/O.

Every acknowledged entry is on two disks and at most one disk is old, empty or corrupt, so the
newest log has them all. While only that member and one other run, no older log can be elected.
A copy of a database would confirm its damage, so only one that is known to be intact is copied.
Where the reports prove that two disks have lost data, there is no plan: an operator must decide.
"""

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence, Set

from fedpace.errors import UnavailableError
from fedpace.ledger.records import VOTER_COUNT, Member
from fedpace.log.etcd.gate_messages import StopReport, SupervisorStatus
from fedpace.log.etcd.membership import EtcdMember
from fedpace.log.etcd.wal import WalState

NamePair = frozenset[str]

# A new cluster's log starts with its membership in term 1. Elected leaders have later terms.
_BOOTSTRAP_TERM = 1
# etcd keeps 5,000 entries before a new snapshot. The rest is a margin for the start's own entries.
_MAX_CATCH_UP_ENTRY_COUNT = 4000


class DataLossError(UnavailableError):
    def __init__(self, evidence: str) -> None:
        super().__init__(
            f"more than one voter has lost its etcd data ({evidence}). Return a voter's current "
            "disk, or restore the installation"
        )


class FullDiskError(UnavailableError):
    """No node of the roster has the space to start as the second member."""


def is_new_installation(reports: Mapping[str, StopReport]) -> bool:
    """Return whether no leader was ever elected. One old disk with a marker does not suffice."""
    return all(
        report.has_marker and (report.wal is None or report.wal.position[0] <= _BOOTSTRAP_TERM)
        for report in reports.values()
    )


def rank_logs(reports: Mapping[str, StopReport], rotation_count: int) -> dict[str, WalState]:
    """Return the readable logs, newest first. Successive attempts take equal logs in turn."""
    logs = {name: report.wal for name, report in reports.items() if report.wal is not None}
    cluster_ids = Counter(
        log.cluster_id for log in logs.values() if log.position[0] > _BOOTSTRAP_TERM
    ).most_common()
    if not cluster_ids:
        raise DataLossError("no disk holds a log")
    cluster_id, disk_count = cluster_ids[0]
    if disk_count == 1 and len(cluster_ids) > 1:
        raise DataLossError("the disks belong to different clusters")
    names = sorted(name for name, log in logs.items() if log.cluster_id == cluster_id)
    names = _rotate_names(names, rotation_count)
    names.sort(key=lambda name: logs[name].position, reverse=True)
    return {name: logs[name] for name in names}


def has_old_disk(reports: Mapping[str, StopReport]) -> bool:
    """Return whether only one log has an entry that it marks as committed, and so two once had."""
    logs = [report.wal for report in reports.values() if report.wal is not None]
    commit_index = max((log.commit_index for log in logs), default=0)
    return sum(log.position[1] >= commit_index for log in logs) == 1


def find_diverged_pairs(statuses: Mapping[str, SupervisorStatus]) -> set[NamePair]:
    """Return the two members whose data differed in the last attempt, if any."""
    compared = [item for item in statuses.items() if item[1].fingerprint is not None]
    return {
        frozenset((first_name, second_name))
        for (first_name, first), (second_name, second) in itertools.combinations(compared, 2)
        if first.attempt_id == second.attempt_id and first.fingerprint != second.fingerprint
    }


def needs_results(
    unfinished_names: Sequence[str], reports: Mapping[str, StopReport], verified_count: int
) -> bool:
    """Return whether a plan must wait for the verifications of `unfinished_names`."""
    if verified_count != 1 or len(unfinished_names) != 1:
        return verified_count < 2
    # With an invalid record, the result could prove that two disks have lost data.
    log = reports[unfinished_names[0]].wal
    return log is None or log.has_invalid_record


def rank_first_members(
    names: Sequence[str], reports: Mapping[str, StopReport], diverged_pairs: Set[NamePair]
) -> list[str]:
    """Return those of `names`, which are newest first, that may start first, in that order.

    Verified members come first. Unchecked ones, and one that differs from both others, come later.
    """
    return sorted(
        (name for name in names if not reports[name].is_corrupt),
        key=lambda name: (
            not reports[name].is_verified,
            reports[name].is_unchecked,
            sum(name in pair for pair in diverged_pairs) > 1,
        ),
    )


def describe_missing_entries(name: str, reports: Mapping[str, StopReport]) -> str:
    """Return why the log of `name` may lack a committed entry, or nothing.

    It may be older than the log of one corrupt disk, if that knows of no later commit.
    """
    log = reports[name].wal
    if log is None:
        return f"node={name} has no log"
    is_one_corrupt = sum(report.is_corrupt for report in reports.values()) == 1
    for other_name, report in reports.items():
        other = report.wal
        if other is None or other.cluster_id != log.cluster_id:
            continue
        is_required = other.position > log.position and not (report.is_corrupt and is_one_corrupt)
        if is_required or other.commit_index > log.position[1]:
            return (
                f"the log of node={name} ends at index={log.position[1]}, but node={other_name} "
                f"has index={other.position[1]} and commit_index={other.commit_index}"
            )
    return ""


def is_voting_member(log: WalState | None, members: Sequence[EtcdMember]) -> bool:
    return log is not None and any(
        member.id == log.member_id and not member.is_learner for member in members
    )


def list_voting_names(members: Sequence[EtcdMember], voters: Sequence[Member]) -> list[str]:
    """Return the names of the voters, without one that was removed for a rejoin."""
    return [
        voter.name
        for voter in voters
        if any(member.belongs_to(voter) and not member.is_learner for member in members)
    ]


def choose_second_member(
    first_name: str,
    reports: Mapping[str, StopReport],
    members: Sequence[EtcdMember],
    voting_names: Sequence[str],
    diverged_pairs: Set[NamePair],
    rotation_count: int,
) -> tuple[str, bool]:
    """Return the node that completes the quorum, and whether it keeps its data.

    A node outside of `voting_names` must first become a voter.
    """
    logs = {
        name: log
        for name, log in rank_logs(reports, rotation_count).items()
        if name in voting_names and is_voting_member(log, members)
    }
    if first_name not in logs or len(voting_names) != sum(not item.is_learner for item in members):
        raise UnavailableError(f"etcd has a voter at an address that no node has: {members}")
    first_log = logs.pop(first_name)
    # A damaged database leaves the log complete. Of two voters, each has every committed entry.
    if len(voting_names) == VOTER_COUNT and all(
        reports[name].is_corrupt and log.has_invalid_record for name, log in logs.items()
    ):
        raise DataLossError(f"only node={first_name} has a usable log")
    usable_names = [name for name in logs if not reports[name].is_corrupt]
    # If a verification is impossible, a fault on another disk shows that the first is intact.
    has_other_fault = any(
        name not in (first_name, *usable_names) and not reports[name].is_unchecked
        for name in voting_names
    )
    is_verified = reports[first_name].is_verified
    if not (is_verified or (is_verified is not None and has_other_fault)):
        names = [
            name
            for name in usable_names
            if _can_catch_up(logs[name], first_log, reports[first_name].snapshot_index)
            and not (reports[name].is_unchecked or reports[first_name].is_unchecked)
        ]
        if not names:
            raise UnavailableError(f"the data of node={first_name} needs a verification")
        return _rotate_names(names, rotation_count)[0], True

    usable_names = [
        name
        for name in usable_names
        if {first_name, name} not in diverged_pairs
        and (reports[name].is_verified or not logs[name].has_invalid_record)
    ]
    if names := [name for name in usable_names if reports[name].is_verified]:
        return _rotate_names(names, rotation_count)[0], True
    if is_verified and len(reports) < VOTER_COUNT:
        # Damage that only makes etcd hang is never proved, and no third node can be tried instead.
        usable_names = [
            name
            for name in usable_names
            if reports[name].is_verified is None or not reports[name].has_free_space
        ]
    other_names = [name for name in reports if name != first_name and reports[name].has_free_space]
    if names := [name for name in other_names if name not in usable_names]:
        # The least useful log is discarded. An interrupted attempt then chooses the same again.
        def rate_log(name: str) -> tuple[bool, bool, tuple[int, int]]:
            log = logs.get(name)
            if log is None:
                return name not in voting_names, False, (0, 0)
            return False, not log.has_invalid_record, log.position

        return min(names, key=rate_log), False
    if not other_names:
        raise FullDiskError(f"only node={first_name} has enough free space for etcd")
    # etcd may hang on data whose verification did not end.
    names = _rotate_names(other_names, rotation_count)
    return min(names, key=lambda name: reports[name].is_verified is None), True


def _can_catch_up(log: WalState, source_log: WalState, source_snapshot_index: int) -> bool:
    """Return whether `log` needs no snapshot, with which it would copy and confirm any damage."""
    # One leader wrote all entries of a term, so a log that ends in the same term is a prefix.
    is_prefix = log.position[0] == source_log.position[0]
    common_index = log.position[1] if is_prefix else log.commit_index
    oldest_index = source_log.position[1] - _MAX_CATCH_UP_ENTRY_COUNT
    return common_index >= max(source_snapshot_index, oldest_index)


def _rotate_names(names: list[str], count: int) -> list[str]:
    offset = count % max(len(names), 1)
    return names[offset:] + names[:offset]
