"""The order in which the first voter calls the other nodes."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.ledger.settings import Settings
from fedpace.log.etcd.gate_messages import SupervisorStatus
from fedpace.log.etcd.roster import VoterState, create_roster
from fedpace.server.redundancy import voter_manager
from fedpace.server.redundancy.voter_planner import Observation

ABSENT = Observation(absent_seconds=100, not_voting_seconds=100)


def create_manager(voter_names, reachable_names, *, domains="abcde"):
    """The nodes are a to e, of which c is absent. The manager is that of a."""
    members = {
        name: Member(name, name, 1, 2, failure_domain=domain)
        for name, domain in zip("abcde", domains, strict=True)
    }
    members |= {name: members[name].add_etcd_ports() for name in "abc"}
    roster = create_roster(members.values()).replace_nodes(members.values(), voter_names)
    metadata = SimpleNamespace(
        members=members, lost_domains=[], absences={}, settings=Settings(), roster_epoch=0
    )
    replica = Mock(node_name="a", state=SimpleNamespace(members=members, metadata=metadata))
    replica.clock.get_time.return_value = 0.0
    supervisor = SimpleNamespace(
        client=AsyncMock(voters={voter.name: voter for voter in roster.voters}),
        changes=AsyncMock(state=VoterState(roster)),
    )
    supervisor.client.list_reachable_names.side_effect = lambda name: list(reachable_names[name])
    monitor = Mock(is_stopped=lambda _: False, has_answered=lambda _: True, is_full=lambda _: False)
    manager = voter_manager.VoterManager(replica, supervisor, monitor)
    manager._working_names = ["a", "b"]
    manager._observations = dict.fromkeys("abde", Observation(100)) | {"c": ABSENT}
    return manager, supervisor


async def test_voter_that_neither_other_reaches_is_removed():
    manager, supervisor = create_manager("abc", {"a": "b", "b": "a"})
    await manager._make_next_change()
    assert [call[0] for call in supervisor.changes.method_calls] == ["remove_voter"]


@pytest.mark.parametrize(
    ("reachable_names", "expected_message"),
    [({"a": "b", "b": "ac"}, "b still reaches node=c"), ({"a": "b", "b": ""}, "b does not commit")],
)
async def test_failed_link_removes_no_voter(reachable_names, expected_message):
    manager, supervisor = create_manager("abc", reachable_names)
    with pytest.raises(UnavailableError, match=expected_message):
        await manager._make_next_change()
    assert supervisor.changes.method_calls == []


async def test_failed_invitation_is_repeated_before_a_domain_gets_a_second_voter(monkeypatch):
    monkeypatch.setattr(voter_manager, "_INVITATION_SECONDS", 0)
    manager, supervisor = create_manager("ab", {}, domains="xyzxz")
    supervisor.client.is_joining.return_value = False
    supervisor.client.invite_node.side_effect = UnavailableError("no answer")
    for _ in range(5):
        await manager._make_next_change()
        for name in "de":
            manager._observations[name] = manager._observe_node(name, False, 1.0)
    names = [call.args[0].name for call in supervisor.client.invite_node.call_args_list]
    assert names == ["e"] * 4 + ["d", "e"]


async def test_no_second_node_is_invited_while_the_first_is_joining(monkeypatch):
    monkeypatch.setattr(voter_manager, "_INVITATION_SECONDS", 0)
    manager, supervisor = create_manager("ab", {})
    for is_joining, expected_count in ((False, 1), (True, 1), (False, 2)):
        supervisor.client.is_joining.return_value = is_joining
        await manager._make_next_change()
        assert supervisor.client.invite_node.call_count == expected_count


async def test_first_voter_that_does_not_serve_blocks_no_change():
    """The member of a votes, but its node cannot load the ledger, and so runs no manager."""
    manager, supervisor = create_manager("abc", {"a": "b", "b": "a"})
    manager._replica.node_name = "b"
    await manager._make_next_change()
    assert supervisor.changes.method_calls == []
    manager._monitor.has_answered = lambda name: name != "a"
    await manager._make_next_change()
    assert [call[0] for call in supervisor.changes.method_calls] == ["remove_voter"]


async def test_join_that_a_slow_link_prolongs_is_not_restarted():
    """c enters the roster before it copies etcd's database, and is still joining after 60 s."""
    manager, supervisor = create_manager("abc", {"a": "bc", "b": "ac"})
    manager._observations["c"] = Observation(answering_seconds=100)
    supervisor.client.is_joining.side_effect = lambda node: node.name == "c"
    supervisor.client.read_status.return_value = SupervisorStatus("joining", "", "nonce")
    for _ in range(60):
        manager._observations["c"] = manager._observe_node("c", True, 1.0)
    await manager._make_next_change()
    supervisor.changes.remove_voter.assert_not_called()


@pytest.mark.parametrize(("phase", "stalled_seconds"), [("joining", 45.0), ("waiting", 0.0)])
async def test_voter_whose_join_has_stalled_or_failed_is_replaced(phase, stalled_seconds):
    manager, supervisor = create_manager("abc", {"a": "bc", "b": "ac"})
    manager._observations["c"] = Observation(answering_seconds=100, not_voting_seconds=60)
    status = SupervisorStatus(phase, "", "nonce", stalled_seconds=stalled_seconds)
    supervisor.client.read_status.return_value = status
    await manager._make_next_change()
    assert supervisor.changes.remove_voter.call_args.args[0] == "c"


async def test_voter_whose_long_join_has_just_ended_stays():
    manager, supervisor = create_manager("abc", {"a": "bc", "b": "ac"})
    manager._observations["c"] = Observation(answering_seconds=100, not_voting_seconds=60)
    supervisor.client.read_status.return_value = SupervisorStatus("running", "", "", is_voting=True)
    await manager._make_next_change()
    supervisor.changes.remove_voter.assert_not_called()


async def test_invitation_does_not_wait_for_an_earlier_successor_that_was_removed():
    manager, supervisor = create_manager("abc", {"a": "b", "b": "a"})
    manager._invited_node = manager._replica.state.members["c"]
    await manager._make_next_change()
    _, later = create_manager("ab", {})
    supervisor.client.voters, supervisor.changes.state = later.client.voters, later.changes.state
    await manager._make_next_change()
    supervisor.client.is_joining.assert_not_called()
    assert supervisor.client.invite_node.call_count == 1


@pytest.mark.parametrize("has_voted", [True, False])
@pytest.mark.parametrize("is_absent", [True, False])
def test_only_a_move_whose_successor_never_voted_delays_the_next(has_voted, is_absent):
    """c enters the roster. Later its member does not vote, at first while its node answers."""
    manager, supervisor = create_manager("abc", {})
    voters = supervisor.client.voters
    steps = [("ab", "ab", True), ("abc", "abc" if has_voted else "ab", True), ("abc", "ab", True)]
    for voter_names, working_names, has_status in [*steps, ("abc", "ab", not is_absent)]:
        supervisor.client.voters = {name: voters[name] for name in voter_names}
        manager._working_names = list(working_names)
        manager._observations["c"] = manager._observe_node("c", has_status, 50.0)
    state = VoterState(supervisor.changes.state.roster, removal_times={"domain:c": [0.0]})
    planner = manager._create_planner(state)
    assert ("domain:c" in planner.build_removal_times(planner.plan_removal())) != has_voted
