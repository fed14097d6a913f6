"""The decisions of a cold start."""

import msgspec
import pytest

from fedpace.ledger.records import Member
from fedpace.storage.etcd.gate_messages import StopReport, SupervisorStatus
from fedpace.storage.etcd.membership import EtcdMember
from fedpace.storage.etcd.recovery_plan import (
    DataLossError,
    DivergenceError,
    choose_second_member,
    exclude_diverged_log,
    find_diverged_names,
    is_new_installation,
    rank_logs,
    validate_first_log,
)
from fedpace.storage.etcd.verification import Fingerprint
from fedpace.storage.etcd.wal import WalState


def create_report(
    term: int, index: int, *, cluster_id: int = 1, commit_index: int = 0, **flags: bool
) -> StopReport:
    return StopReport("nonce", WalState(cluster_id, 1, (term, index), commit_index), **flags)


def test_term_ranks_before_index_and_equal_logs_take_turns():
    reports = {"a": create_report(2, 90), "b": create_report(3, 50), "c": create_report(3, 50)}
    assert list(rank_logs(reports, 0)) == ["b", "c", "a"]
    assert list(rank_logs(reports, 2)) == ["c", "b", "a"]


def test_disk_of_another_cluster_is_ignored_only_if_other_two_agree():
    reports = {"a": create_report(9, 900, cluster_id=2), "b": create_report(2, 9)}
    assert list(rank_logs(reports | {"c": create_report(2, 8)}, 0)) == ["b", "c"]
    with pytest.raises(DataLossError, match="different clusters"):
        rank_logs(reports | {"c": StopReport("nonce", None)}, 0)


def test_corrupt_disk_that_knows_later_commit_proves_second_loss():
    reports = {
        "a": create_report(2, 90, commit_index=89, is_corrupt=True),
        "b": create_report(2, 50),
        "c": create_report(2, 40),
    }
    logs = rank_logs(reports, 0)
    assert list(logs) == ["b", "c"]
    with pytest.raises(DataLossError, match="node=a has commit_index=89"):
        validate_first_log("b", logs["b"], reports)


def test_bootstrap_needs_three_markers_and_no_election():
    empty = StopReport("nonce", None, has_marker=True)
    reports = {"a": empty, "b": empty}
    assert is_new_installation(reports | {"c": create_report(1, 3, has_marker=True)})
    assert not is_new_installation(reports | {"c": create_report(2, 4, has_marker=True)})
    assert not is_new_installation(reports | {"c": StopReport("nonce", None)})


def plan_diverged_start(third: StopReport, attempt_count: int, **changes: object) -> list[str]:
    """The data of "a" and "b" differs. `changes` apply to the report of "b"."""
    report = create_report(3, 12_000, commit_index=12_000)
    reports = {"a": report, "b": msgspec.structs.replace(report, **changes), "c": third}
    logs = rank_logs(reports, attempt_count)
    return list(exclude_diverged_log(logs, reports, ["a", "b"], attempt_count))


def test_diverged_members_are_paired_with_third_in_turn():
    third = create_report(2, 11_000, commit_index=11_000)
    assert plan_diverged_start(third, 0) == ["b", "c"]
    assert plan_diverged_start(third, 1) == ["a", "c"]


def test_third_member_that_needs_snapshot_cannot_decide_divergence():
    with pytest.raises(DivergenceError, match=r"a and b.* Move data/etcd aside"):
        plan_diverged_start(create_report(2, 9000, commit_index=9000), 0, snapshot_index=10_001)
    for third in (create_report(2, 50, commit_index=50), StopReport("nonce", None)):
        with pytest.raises(DivergenceError):
            plan_diverged_start(third, 0)


def test_failed_checksum_decides_divergence_without_third_member():
    assert plan_diverged_start(create_report(2, 50), 0, is_corrupt=True) == ["a", "c"]


@pytest.mark.parametrize(("third_index", "expected_names"), [(10_001, "bcbc"), (10_000, "bbbb")])
def test_retry_never_prefers_member_that_needs_snapshot(third_index, expected_names):
    # "b" has the snapshot's entry, although it does not know that the entry is committed.
    logs = {
        "a": WalState(1, 1, (2, 10_002), 10_002),
        "b": WalState(1, 2, (2, 10_002), 10_000),
        "c": WalState(1, 3, (2, third_index), third_index),
    }
    report = StopReport("nonce", logs["a"], snapshot_index=10_001)
    members = [EtcdMember(log.member_id, (), name) for name, log in logs.items()]
    voters = [Member(name, "127.0.0.1", 1, 2, 3, 4) for name in logs]
    choices = [
        choose_second_member("a", logs, report, members, voters, count) for count in range(4)
    ]
    assert choices == [(name, True) for name in expected_names]


def test_only_fingerprints_of_one_attempt_show_divergence():
    def create_status(attempt_id: str, revision: int) -> SupervisorStatus:
        fingerprint = Fingerprint(revision, -1, 0, None)
        return SupervisorStatus("waiting", "", "", fingerprint=fingerprint, attempt_id=attempt_id)

    statuses = {"a": create_status("old", 18), "b": create_status("new", 19)}
    assert find_diverged_names(statuses | {"c": create_status("new", 19)}) == []
    assert find_diverged_names(statuses | {"c": create_status("new", 20)}) == ["b", "c"]
