"""The decisions of a cold start."""

import pytest

from fedpace.errors import UnavailableError
from fedpace.log.etcd.gate_messages import StopReport, SupervisorStatus
from fedpace.log.etcd.membership import EtcdMember
from fedpace.log.etcd.recovery_plan import (
    DataLossError,
    choose_second_member,
    describe_missing_entries,
    find_diverged_pairs,
    is_new_installation,
    rank_first_members,
    rank_logs,
)
from fedpace.log.etcd.verification import Fingerprint
from fedpace.log.etcd.wal import WalState


def create_report(
    term: int, index: int, *, cluster_id: int = 1, commit_index: int = 0, **fields: object
) -> StopReport:
    return StopReport("nonce", WalState(cluster_id, 1, (term, index), commit_index), **fields)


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
    assert rank_first_members("abc", reports, set()) == ["b", "c"]
    assert "node=a has index=90 and commit_index=89" in describe_missing_entries("b", reports)


@pytest.mark.parametrize(
    ("corrupt_names", "is_complete"), [("", False), ("a", True), ("ac", False)]
)
def test_only_newer_log_of_single_corrupt_disk_is_dispensable(corrupt_names, is_complete):
    reports = {
        name: create_report(2, index, commit_index=40, is_corrupt=name in corrupt_names)
        for name, index in {"a": 51, "b": 50, "c": 40}.items()
    }
    assert (describe_missing_entries("b", reports) == "") == is_complete


def test_bootstrap_needs_three_markers_and_no_election():
    empty = StopReport("nonce", None, has_marker=True)
    reports = {"a": empty, "b": empty}
    assert is_new_installation(reports | {"c": create_report(1, 3, has_marker=True)})
    assert not is_new_installation(reports | {"c": create_report(2, 4, has_marker=True)})
    assert not is_new_installation(reports | {"c": StopReport("nonce", None)})


def test_first_member_is_verified_and_does_not_differ_from_both_others():
    reports = {name: create_report(2, 50, is_verified=name != "a") for name in "abc"}
    assert rank_first_members("abc", reports, set()) == ["b", "c", "a"]
    assert rank_first_members("abc", reports, {frozenset("bc")}) == ["b", "c", "a"]
    assert rank_first_members("abc", reports, {frozenset("bc"), frozenset("ab")}) == ["c", "b", "a"]


def choose_second(
    *reports: StopReport, voting_names: str = "abc", diverged_names: str = "", count: int = 0
) -> tuple[str, bool]:
    """`reports` are those of "a", which is first, and of "b" and "c"."""
    by_name = dict(zip("abc", reports, strict=True))
    members = [EtcdMember(1, (), name) for name in voting_names]
    return choose_second_member(
        "a", by_name, members, list(voting_names), {frozenset(diverged_names)}, count
    )


@pytest.mark.parametrize(
    ("third_position", "expected_names"),
    [((3, 10_001), "bcbc"), ((3, 10_000), "bbbb"), ((2, 10_001), "bbbb")],
)
def test_unverified_member_sends_no_snapshot(third_position, expected_names):
    # "b" has the snapshot's entry, although it does not know that the entry is committed.
    first = create_report(3, 10_002, commit_index=10_002, snapshot_index=10_001)
    second = create_report(3, 10_002, commit_index=10_000)
    third = create_report(*third_position, commit_index=10_000)
    choices = [choose_second(first, second, third, count=count) for count in range(4)]
    assert choices == [(name, True) for name in expected_names]
    with pytest.raises(UnavailableError, match="node=a needs a verification"):
        choose_second(first, StopReport("nonce", None), create_report(3, 10_000))


def test_member_that_cannot_be_verified_is_copied_only_beside_another_fault():
    first, old = create_report(3, 12_000, is_verified=False), create_report(3, 7999)
    assert choose_second(first, StopReport("nonce", None), old) == ("b", False)
    assert choose_second(first, old, create_report(3, 8000)) == ("c", True)
    with pytest.raises(UnavailableError, match="node=a needs a verification"):
        choose_second(first, old, old)


def test_member_whose_verification_did_not_end_is_the_last_choice():
    reports = [create_report(3, 50, is_verified=result) for result in (True, None, False)]
    assert choose_second(*reports) == ("c", True)


def test_database_that_may_be_a_copy_confirms_no_other():
    checked, unchecked = create_report(3, 50), create_report(3, 50, is_unchecked=True)
    assert rank_first_members("ab", {"a": unchecked, "b": checked}, set()) == ["b", "a"]
    assert choose_second(checked, unchecked, create_report(3, 40)) == ("c", True)
    with pytest.raises(UnavailableError, match="node=a needs a verification"):
        choose_second(unchecked, checked, checked)


def test_intact_data_is_discarded_only_after_it_has_differed():
    first, second = (create_report(3, 9000, is_verified=True) for _ in range(2))
    third = create_report(2, 50, is_verified=True)
    assert choose_second(first, second, third, diverged_names="ab") == ("c", True)
    for count in range(3):
        assert choose_second(first, second, third, voting_names="ab", count=count) == ("b", True)
    assert choose_second(first, second, third, voting_names="ab", diverged_names="ab") == (
        "b",
        False,
    )
    second.is_verified = third.is_verified = False
    assert choose_second(first, second, third) == ("b", True)
    assert choose_second(first, second, third, voting_names="ab") == ("c", False)


def test_one_of_two_damaged_members_keeps_its_log_across_attempts():
    first = create_report(3, 9000, is_verified=True)
    second, third = (create_report(3, 9000, is_corrupt=True) for _ in range(2))
    third.wal.has_invalid_record = True
    for count in range(2):
        assert choose_second(first, second, third, count=count) == ("c", False)
        assert choose_second(first, second, StopReport("nonce", None), count=count) == ("c", False)
    second.wal.has_invalid_record = True
    with pytest.raises(DataLossError, match="only node=a has a usable log"):
        choose_second(first, second, third)


def test_only_fingerprints_of_one_attempt_show_divergence():
    def create_status(attempt_id: str, revision: int) -> SupervisorStatus:
        fingerprint = Fingerprint(revision, -1, 0, None)
        return SupervisorStatus("waiting", "", "", fingerprint=fingerprint, attempt_id=attempt_id)

    statuses = {"a": create_status("old", 18), "b": create_status("new", 19)}
    assert find_diverged_pairs(statuses | {"c": create_status("new", 19)}) == set()
    assert find_diverged_pairs(statuses | {"c": create_status("new", 20)}) == {frozenset("bc")}


@pytest.mark.parametrize(
    ("is_verified", "keeps_data"), [(False, False), (None, True), (True, True)]
)
def test_second_of_two_voters_starts_empty_after_a_failed_verification(is_verified, keeps_data):
    reports = {
        "a": create_report(3, 50, is_verified=True),
        "b": create_report(3, 50, is_verified=is_verified),
    }
    members = [EtcdMember(1, (), name) for name in reports]
    assert choose_second_member("a", reports, members, "ab", set(), 0) == ("b", keeps_data)
