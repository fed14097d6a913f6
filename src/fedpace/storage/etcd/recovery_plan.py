"""Chooses the two members of a cold start from the three disks. No I/O.

Every acknowledged entry is on two disks and at most one disk is old, empty or corrupt, so the
newest log has them all. While only that member and one other run, no older log can be elected.
Where the reports prove that two disks have lost data, there is no plan: an operator must decide.
"""

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.storage.etcd.gate_messages import StopReport, SupervisorStatus
from fedpace.storage.etcd.membership import EtcdMember
from fedpace.storage.etcd.wal import WalState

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


class DivergenceError(UnavailableError):
    def __init__(self, names: Sequence[str]) -> None:
        super().__init__(
            f"the etcd data of {' and '.join(names)} differs, and the third voter has no recent "
            "copy that shows which is damaged. Move data/etcd aside on the damaged node, or "
            "restore the installation"
        )


def is_new_installation(reports: Mapping[str, StopReport]) -> bool:
    """Return whether no leader was ever elected. One old disk with a marker does not suffice."""
    return all(
        report.has_marker and (report.wal is None or report.wal.position[0] <= _BOOTSTRAP_TERM)
        for report in reports.values()
    )


def rank_logs(reports: Mapping[str, StopReport], attempt_count: int) -> dict[str, WalState]:
    """Return the usable logs, newest first. Successive attempts take equal logs in turn."""
    logs = {name: report.wal for name, report in reports.items() if report.wal is not None}
    cluster_ids = Counter(
        log.cluster_id for log in logs.values() if log.position[0] > _BOOTSTRAP_TERM
    ).most_common()
    if not cluster_ids:
        raise DataLossError("no disk holds a log")
    cluster_id, disk_count = cluster_ids[0]
    if disk_count == 1 and len(cluster_ids) > 1:
        raise DataLossError("the disks belong to different clusters")
    names = sorted(
        name
        for name, log in logs.items()
        if log.cluster_id == cluster_id and not reports[name].is_corrupt
    )
    names = _rotate_names(names, attempt_count)
    names.sort(key=lambda name: logs[name].position, reverse=True)
    return {name: logs[name] for name in names}


def find_diverged_names(statuses: Mapping[str, SupervisorStatus]) -> list[str]:
    """Return the two members whose data differed in the last attempt, or none."""
    names = sorted(name for name, status in statuses.items() if status.fingerprint is not None)
    for pair in itertools.combinations(names, 2):
        first, second = (statuses[name] for name in pair)
        if first.attempt_id == second.attempt_id and first.fingerprint != second.fingerprint:
            return list(pair)
    return []


def exclude_diverged_log(
    logs: Mapping[str, WalState],
    reports: Mapping[str, StopReport],
    diverged_names: Sequence[str],
    attempt_count: int,
) -> dict[str, WalState]:
    """Return `logs` without one of the two diverged members, in turn, so that the third decides.

    Either log has every committed entry, since the two committed the last one together.
    """
    if not diverged_names or any(name not in logs for name in diverged_names):
        return dict(logs)
    excluded_name, kept_name = _rotate_names(list(diverged_names), attempt_count)
    if not any(
        _can_catch_up(log, logs[kept_name], reports[kept_name])
        for name, log in logs.items()
        if name not in diverged_names
    ):
        raise DivergenceError(diverged_names)
    return {name: log for name, log in logs.items() if name != excluded_name}


def validate_first_log(name: str, log: WalState, reports: Mapping[str, StopReport]) -> None:
    """Raise if any disk, even a corrupt one, knows of a committed entry beyond `log`."""
    for other_name, report in reports.items():
        other = report.wal
        if other and other.cluster_id == log.cluster_id and other.commit_index > log.position[1]:
            raise DataLossError(
                f"the log of node={name} ends at index={log.position[1]}, but node={other_name} "
                f"has commit_index={other.commit_index}"
            )


def is_voting_member(log: WalState | None, members: Sequence[EtcdMember]) -> bool:
    return log is not None and any(
        member.id == log.member_id and not member.is_learner for member in members
    )


def choose_second_member(
    first_name: str,
    logs: Mapping[str, WalState],
    first_report: StopReport,
    members: Sequence[EtcdMember],
    voters: Sequence[Member],
    attempt_count: int,
) -> tuple[str, bool]:
    """Return the voter that completes the quorum of `members`, and whether it keeps its data.

    A voter that was removed for a rejoin does not count: the other two hold every entry.
    """
    names = [
        voter.name
        for voter in voters
        if voter.name != first_name
        and any(member.belongs_to(voter) and not member.is_learner for member in members)
    ]
    intact_names = [
        name for name in logs if name in names and is_voting_member(logs[name], members)
    ]
    if intact_names:
        # The newest of them has every committed entry, unless the faulty disk is not the first's.
        newest_name, *older_names = intact_names
        candidates = [newest_name] + [
            name
            for name in older_names
            if _can_catch_up(logs[name], logs[first_name], first_report)
        ]
        return _rotate_names(candidates, attempt_count)[0], True
    if len(names) != 1:
        raise DataLossError(f"only node={first_name} has a usable log")
    return names[0], False


def _can_catch_up(log: WalState, source_log: WalState, source_report: StopReport) -> bool:
    """Return whether `log` needs no snapshot, with which it would copy and confirm any damage."""
    oldest_index = source_log.position[1] - _MAX_CATCH_UP_ENTRY_COUNT
    return log.commit_index >= max(source_report.snapshot_index, oldest_index)


def _rotate_names(names: list[str], count: int) -> list[str]:
    offset = count % max(len(names), 1)
    return names[offset:] + names[:offset]
