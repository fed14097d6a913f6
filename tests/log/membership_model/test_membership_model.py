"""The membership protocol holds at a small size, and fails without any one of its rules."""

import pytest

from tests.log.membership_model import changes, search
from tests.log.membership_model.state import Bounds, Rule

REMOVE_NODE_2 = "record_removal(2) commit_removal(2,0,1) apply_change(0) apply_change(1)"
PROMOTE_NODE_3 = "catch_up(3) request_promotion(3) commit_promotion(3,0,1) apply_change(0)"

# Each schedule ends in a state that can lose a commit. A search for the longer ones takes minutes.
COUNTEREXAMPLES = {
    Rule.START_GATE: "commit_write(0,1) restore_old_disk(0) restart(0)",
    Rule.TWO_VOTERS: f"{REMOVE_NODE_2} record_removal(1) commit_removal(1,0,1) apply_change(0)",
    Rule.ONE_CHANGE: """record_removal(2) record_removal(1) commit_removal(2,0,1) apply_change(0)
        commit_removal(1,0,1) apply_change(0)""",
    Rule.ABORT_BY_REMOVAL: f"""{REMOVE_NODE_2} add_learner(2) catch_up(2) request_promotion(2)
        abort_promotion(2) shrink_roster() commit_promotion(2,0,1) apply_change(0) commit_write(0,2)
        erase_disk(0) stop_members(0,1) cold_start(1,0)""",
    Rule.SETTLED_PAIR: """record_removal(2) commit_removal(2,0,2) shrink_roster() erase_disk(0)
        stop_members(0,1) cold_start(1,0)""",
    Rule.STORE_BEFORE_PROMOTION: f"""{REMOVE_NODE_2} shrink_roster() add_learner(3) store_roster(0)
        {PROMOTE_NODE_3} commit_write(0,3) restore_old_disk(0) stop_members(0,1) cold_start(1,0)""",
    Rule.STORE_AFTER_BARRIER: f"""{REMOVE_NODE_2} add_learner(3) store_roster(0) store_roster(1)
        {PROMOTE_NODE_3} record_removal(1) commit_removal(1,0,3) apply_change(0) apply_change(3)
        erase_disk(1) copy_roster(1,0) restore_old_disk(0) stop_members(0,1,2) cold_start(2,0)""",
    Rule.NEWEST_ROSTER: f"""{REMOVE_NODE_2} add_learner(3) store_roster(0) store_roster(1)
        {PROMOTE_NODE_3} commit_write(0,3) restore_old_disk(0) stop_members(0,1,2)
        cold_start(1,0)""",
    Rule.WHOLE_ROSTER: "commit_write(0,1) restore_old_disk(0) stop_members(0,1,2) cold_start(2,0)",
    Rule.EMPTY_DISK_NEEDS_ALL: f"""{REMOVE_NODE_2} add_learner(3) store_roster(0) store_roster(1)
        {PROMOTE_NODE_3} record_removal(1) commit_removal(1,0,3) apply_change(0) apply_change(3)
        erase_disk(1) restore_old_disk(0) stop_members(0,1,2) cold_start(2,0)""",
    Rule.ISOLATED_START: f"""{REMOVE_NODE_2} shrink_roster() restore_old_disk(0) stop_members(0,1)
        cold_start(1,0)""",
    Rule.NEWEST_LOG: """record_removal(2) commit_removal(2,0,2) erase_disk(0) stop_members(0,1,2)
        cold_start(1,0)""",
    Rule.STORE_BEFORE_ADDITION: f"""{REMOVE_NODE_2} shrink_roster() store_roster(0) store_roster(1)
        stop_members(0,1) add_voter(0,2) restore_old_disk(0) cold_start(1,0)""",
    Rule.ROSTER_FROM_LOG: f"""{REMOVE_NODE_2} shrink_roster() stop_members(0,1,2) add_voter(0,2)
        restore_old_disk(0) cold_start(1,0)""",
    Rule.STORE_ONLY_INCLUSIVE: f"""{REMOVE_NODE_2} shrink_roster() stop_members(0,1,2)
        set_roster(0,1,2) add_voter(0,2) add_node(3) restore_old_disk(0) cold_start(1,0)""",
}


def can_schedule_lose_commit(schedule, disabled_rule):
    bounds = Bounds(4, 3, disabled_rule=disabled_rule, added_node_count=schedule.count("add_node"))
    return any(map(search.can_lose_commit, search.replay_schedule(bounds, schedule.split())))


@pytest.mark.parametrize("bounds", [Bounds(3, 2), Bounds(4, 1), Bounds(4, 1, added_node_count=1)])
def test_every_reachable_state_is_safe_and_can_resume_service(bounds):
    result = search.check_model(bounds)
    assert (result.violation, result.schedule) == ("", ())


@pytest.mark.parametrize("rule", [rule for rule in Rule if rule is not Rule.SHRINK_ROSTER])
def test_commit_is_lost_only_without_the_rule(rule):
    assert can_schedule_lose_commit(COUNTEREXAMPLES[rule], rule)
    assert not can_schedule_lose_commit(COUNTEREXAMPLES[rule], None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk knows the added node")
def test_former_voters_do_not_impersonate_the_cluster_from_before_a_node_was_added():
    """Two faulty disks: node 0 is restored, and the former voter 1 was emptied."""
    assert not can_schedule_lose_commit(
        f"add_node(3) {COUNTEREXAMPLES[Rule.EMPTY_DISK_NEEDS_ALL]}", None
    )


def test_those_former_voters_have_the_disks_of_three_nodes_that_must_start():
    def list_disks(schedule):
        states = search.replay_schedule(Bounds(4, 3, added_node_count=1), schedule.split())
        return {
            tuple(node._replace(is_complete=None) for node in state.nodes[:3]) for state in states
        }

    expected = list_disks("erase_disk(1) stop_members(0,1,2) cold_start(2,0)")
    assert expected
    assert expected <= list_disks(f"add_node(3) {COUNTEREXAMPLES[Rule.EMPTY_DISK_NEEDS_ALL]}")


@pytest.mark.parametrize(
    ("rule", "violation"),
    [
        (Rule.ISOLATED_START, search.LOST_COMMIT),
        (Rule.SHRINK_ROSTER, search.NO_PAIR_RESTART),
    ],
)
def test_search_finds_the_violation_without_a_rule(rule, violation):
    assert search.check_model(Bounds(3, 2, disabled_rule=rule)).violation == violation


@pytest.mark.parametrize(
    ("module", "function_name", "violation"),
    [
        (changes, "list_promotion_steps", search.NO_PROGRESS),
        (search, "list_cold_starts", search.NO_COLD_START),
    ],
)
def test_search_finds_the_stall_without_a_step(monkeypatch, module, function_name, violation):
    monkeypatch.setattr(module, function_name, lambda *_: ())
    assert search.check_model(Bounds(3, 2)).violation == violation
