"""Which voter is removed, and which node takes over its vote."""

import dataclasses

import msgspec
import pytest

from fedpace.ledger.records import Member
from fedpace.log.etcd.roster import VoterState, create_roster
from fedpace.server.redundancy.voter_planner import Observation, VoterPlanner

STABLE = Observation(answering_seconds=1e6)
ABSENT = Observation(absent_seconds=100, not_voting_seconds=100)
CUT_OFF_IN_JOIN = Observation(absent_seconds=15, not_voting_seconds=17, awaits_first_vote=True)
DAY_SECONDS = 86_400


def create_planner(
    layout, *, removed=None, lost="", leaving=(), removal_times=None, **observations
):
    """Each letter of `layout` is the domain of a node n0, n1, ..., in upper case on a voter.

    A U declares no domain.
    """
    members = {}
    for index, letter in enumerate(layout):
        member = Member(f"n{index}", "", 0, 0, failure_domain=letter.lower().strip("u"))
        members[member.name] = member.add_etcd_ports() if letter.isupper() else member
    roster = create_roster(members.values())
    roster = roster.replace_nodes(members.values(), set(roster.voter_names) - {removed})
    state = VoterState(roster, former_voter=members.get(removed), removal_times=removal_times or {})
    observations = dict.fromkeys(members, STABLE) | observations
    return VoterPlanner(state, members, list(lost), leaving, observations, 30.0, DAY_SECONDS)


@pytest.mark.parametrize(
    ("layout", "is_stopped", "is_shutting_down", "timeout_seconds"),
    [
        ("ABC", True, False, 5),
        ("ABCb", False, False, 15),
        ("ABC", False, False, 300),
        ("ABC", False, True, 2),
        ("ABAa", False, False, 300),
    ],
)
def test_absent_voter_is_removed_at_its_timeout(
    layout, is_stopped, is_shutting_down, timeout_seconds
):
    def plan_removal(seconds):
        node = Observation(0, seconds, seconds, is_stopped)
        return create_planner(layout, n1=node).plan_removal(is_shutting_down=is_shutting_down)

    assert plan_removal(timeout_seconds - 0.1) is None
    removal = plan_removal(timeout_seconds)
    assert (removal.name, removal.successors, removal.delays_return) == ("n1", None, not is_stopped)


def test_neither_of_two_voters_is_removed():
    assert create_planner("ABCd", removed="n2", n1=ABSENT).plan_removal() is None


def test_answering_voter_is_removed_only_for_a_successor():
    idle = STABLE._replace(not_voting_seconds=45)
    assert create_planner("ABCd").plan_removal() is None
    assert create_planner("ABC", n1=idle).plan_removal() is None
    assert create_planner("ABCd", n1=idle._replace(not_voting_seconds=44)).plan_removal() is None
    assert create_planner("ABCd", n1=idle).plan_removal().name == "n1"
    assert create_planner("ABCd", leaving=["n0"]).plan_removal().name == "n0"
    assert create_planner("ABCd", leaving=["n0"], n3=ABSENT).plan_removal() is None
    assert (
        create_planner(
            "ABCd", leaving=["n0"], n1=idle._replace(not_voting_seconds=1)
        ).plan_removal()
        is None
    )


@pytest.mark.parametrize(
    ("layout", "lost", "expected"),
    [
        ("ABCabc", "", ["n5"]),
        ("ABCab", "", ["n3", "n4"]),
        ("AABab", "", ["n4"]),
        ("AABa", "", []),  # Uploads would be acknowledged with the ledger in one domain.
        ("AABa", "b", ["n3"]),
        ("AAAa", "", ["n3"]),
    ],
)
def test_successor_is_in_the_least_used_domain(layout, lost, expected):
    planner = create_planner(layout, removed="n2", lost=lost, n2=ABSENT)
    assert planner.plan_invitations() == expected


def test_vote_is_reserved_for_a_restarting_node_unless_uploads_wait_for_it():
    restarting = Observation(absent_seconds=10)
    assert create_planner("ABCc", removed="n2", n2=restarting).plan_invitations() == []
    assert create_planner("AABb", removed="n2", n2=restarting).plan_invitations() == ["n3"]
    assert create_planner("ABcC", removed="n3").plan_invitations() == ["n3", "n2"]


def test_node_that_ignores_its_invitation_does_not_block_the_others():
    def plan_invitations(layout, count):
        ignoring = STABLE._replace(invitation_count=count)
        return create_planner(layout, removed="n2", n2=ABSENT, n3=ignoring).plan_invitations()

    assert plan_invitations("ABCcc", 1) == plan_invitations("ABCaa", 1) == ["n4", "n3"]
    assert plan_invitations("ABCca", 3) == ["n3"]
    assert plan_invitations("ABCca", 4) == ["n4", "n3"]


@pytest.mark.parametrize("removal_count", [1, 2, 3])
def test_vacant_vote_waits_briefly_for_a_domain_that_has_just_returned(removal_count):
    planner = create_planner(
        "ABCa",
        removed="n2",
        removal_times={"n2": [DAY_SECONDS - 1] * removal_count},
        n2=Observation(answering_seconds=0.5),
    )
    assert planner.plan_invitations() == []


def test_vote_moves_to_a_domain_without_one_once_its_node_is_stable():
    assert create_planner("ABAc", n3=Observation(answering_seconds=0.9)).plan_removal() is None
    removal = create_planner("ABAc", n3=Observation(answering_seconds=1)).plan_removal()
    assert (removal.name, removal.successors) == ("n2", ["n3"])
    assert create_planner("ABAb").plan_removal() is None


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "unreachable"])
def test_returned_domain_regains_its_vote_within_ten_seconds(is_stopped):
    """Domain c fails once, and n3 takes its vote. Until it moves back, domain a has a quorum."""
    planner = create_planner("ABCa", n2=ABSENT._replace(is_stopped=is_stopped))
    planner = dataclasses.replace(planner, now_seconds=DAY_SECONDS - 600)
    removal_times = planner.build_removal_times(planner.plan_removal())
    returned = Observation(answering_seconds=10)
    removal = create_planner("ABcA", removal_times=removal_times, n2=returned).plan_removal()
    assert removal is not None
    assert removal.successors == ["n2"]


@pytest.mark.parametrize("removal_count", [1, 2, 3, 9])
@pytest.mark.parametrize("former_name", ["n1", "n2"])
def test_earlier_partitions_do_not_delay_a_returned_domain(removal_count, former_name):
    def plan_removal(seconds):
        times = dict.fromkeys(["n1", "n3"], [DAY_SECONDS - 1] * 3) | {"n2": [1.0] * removal_count}
        planner = create_planner("ABcA", removal_times=times, n2=Observation(seconds))
        state = msgspec.structs.replace(planner.state, former_voter=planner.members[former_name])
        return dataclasses.replace(planner, state=state).plan_removal()

    assert plan_removal(0.9) is None
    assert plan_removal(1).successors == ["n2"]
    options = {"removal_times": {"n2": [1.0] * removal_count}, "n2": Observation(1)}
    assert create_planner("ABC", removed="n2", **options).plan_invitations() == ["n2"]


@pytest.mark.parametrize("stand_in", [Observation(100, 0, 3), Observation(0, 3, 3)])
def test_returned_domain_waits_for_no_stand_in_that_is_joining_or_restarting(stand_in):
    assert create_planner("ABcA", n3=stand_in).plan_removal().successors == ["n2"]
    assert create_planner("ABcA", removed="n3", n3=stand_in).plan_invitations() == ["n2"]


def test_move_fails_if_the_domain_is_cut_off_again_during_its_join():
    planner = create_planner("ABcA")
    times = planner.build_removal_times(planner.plan_removal())
    planner = create_planner("ABCa", removal_times=times, n2=CUT_OFF_IN_JOIN)
    times = planner.build_removal_times(planner.plan_removal())
    planner = create_planner("ABcA", removal_times=times)
    assert dataclasses.replace(planner, now_seconds=DAY_SECONDS + 29).plan_removal() is None
    assert dataclasses.replace(planner, now_seconds=DAY_SECONDS + 30).plan_removal()


def test_failed_move_is_retried_ever_more_rarely_until_one_succeeds():
    def create_later_planner(layout, **observations):
        planner = create_planner(layout, removal_times=times, **observations)
        return dataclasses.replace(planner, now_seconds=now_seconds)

    times, move_times = {}, []
    for now_seconds in range(0, 3000, 10):
        if removal := (planner := create_later_planner("ABcA")).plan_removal():
            times = planner.build_removal_times(removal)
            move_times.append(now_seconds)
    assert move_times == [0, 30, 150, 630, 2550]
    planner = create_later_planner("ABCa", n2=ABSENT)
    times, now_seconds = planner.build_removal_times(planner.plan_removal()), now_seconds + 10
    assert create_later_planner("ABcA").plan_removal().successors == ["n2"]


@pytest.mark.parametrize(("is_stopped", "timeout_seconds"), [(True, 0.4), (False, 2)])
def test_voter_that_uploads_wait_for_is_replaced_sooner(is_stopped, timeout_seconds):
    def plan_removal(seconds):
        node = Observation(0, seconds, seconds, is_stopped)
        return create_planner("AABb", n2=node).plan_removal()

    assert plan_removal(timeout_seconds - 0.1) is None
    assert plan_removal(timeout_seconds).name == "n2"


def test_earlier_pauses_delay_no_vote_that_uploads_wait_for():
    paused, restarted = Observation(absent_seconds=3, not_voting_seconds=3), Observation(2)
    options = {"removal_times": {"n3": [1.0] * 5}, "n2": paused, "n3": restarted}
    removal = create_planner("AABb", **options).plan_removal()
    assert (removal.name, removal.delays_return) == ("n2", False)
    assert create_planner("AABb", removed="n2", **options).plan_invitations() == ["n3"]


def test_site_that_never_stays_for_a_whole_join_gets_a_vote_only_a_few_times_a_day():
    """Every 20 s, n2 answers for 3 s. If it gets a vote, it is cut off before its promotion."""
    times, move_count = {}, 0
    for now_seconds in range(0, DAY_SECONDS, 20):
        planner = create_planner("ABcA", removal_times=times, n2=Observation(3))
        planner = dataclasses.replace(planner, now_seconds=now_seconds)
        if removal := planner.plan_removal():
            times, move_count = planner.build_removal_times(removal), move_count + 1
            planner = create_planner("ABCa", removal_times=times, n2=CUT_OFF_IN_JOIN)
            planner = dataclasses.replace(planner, now_seconds=now_seconds + 17)
            times = planner.build_removal_times(planner.plan_removal())
    assert 0 < move_count <= 7


@pytest.mark.parametrize(("layout", "outage_seconds"), [("ABC", 299), ("ABCa", 14)])
def test_site_that_fails_only_briefly_keeps_its_vote_however_often(layout, outage_seconds):
    """So its vote moves only once for each outage that outlasts the removal's timeout."""
    absent = Observation(0, outage_seconds, outage_seconds)
    assert create_planner(layout, removal_times={"n2": [1.0] * 9}, n2=absent).plan_removal() is None


def test_flapping_node_without_a_declared_domain_regains_its_vote_only_a_few_times_a_day():
    """n2 answers for 5 minutes and is then removed."""
    absent = Observation(absent_seconds=300, not_voting_seconds=300)
    removal_times, promotion_count, has_vote = {}, 0, True
    for now_seconds in range(320, DAY_SECONDS, 320):
        if has_vote:
            planner = create_planner("UUU", removal_times=removal_times, n2=absent)
            planner = dataclasses.replace(planner, now_seconds=now_seconds - 300)
            removal_times = planner.build_removal_times(planner.plan_removal())
        options = {"removal_times": removal_times, "n2": Observation(answering_seconds=300)}
        planner = create_planner("UUU", removed="n2", **options)
        has_vote = bool(dataclasses.replace(planner, now_seconds=now_seconds).plan_invitations())
        promotion_count += has_vote
    assert 0 < promotion_count <= 4


@pytest.mark.parametrize(
    ("layout", "expected"), [("ABCdb", ["n4"]), ("ABCda", None), ("ABCb", None), ("ABC", None)]
)
def test_vote_leaves_a_full_disk_if_no_domain_loses_its_voter(layout, expected):
    full = STABLE._replace(full_seconds=31)
    removal = create_planner(layout, n1=full, n3=full).plan_removal()
    assert (removal and (removal.name, removal.successors)) == (expected and ("n1", expected))
    assert create_planner(layout, n1=full._replace(full_seconds=29)).plan_removal() is None


def test_removals_are_forgotten_after_a_day():
    options = {"removed": "n2", "n2": Observation(answering_seconds=1)}
    assert create_planner("UUU", removal_times={"n2": [1.0]}, **options).plan_invitations() == []
    assert create_planner("UUU", removal_times={"n2": [0.0]}, **options).plan_invitations() == [
        "n2"
    ]
