"""A breadth-first search of every reachable state, with the safety and progress properties."""

from array import array
from typing import NamedTuple

from tests.log.membership_model.changes import list_change_steps
from tests.log.membership_model.cold_start import (
    list_cold_starts,
    list_participants,
    list_start_steps,
)
from tests.log.membership_model.faults import (
    clear_repaired_fault,
    list_disk_contents,
    list_fault_steps,
)
from tests.log.membership_model.raft import list_quorums, list_raft_steps
from tests.log.membership_model.state import NONE, create_initial_state

LOST_COMMIT = "a leader can lack a committed entry, or commit to one disk"
NO_COLD_START = "no cold start is possible, although its required nodes answer"
NO_PROGRESS = "no steps lead to a quorum without an unfinished change"
NO_PAIR_RESTART = "no steps let two voters restart without the removed one"


class Result(NamedTuple):
    state_count: int
    violation: str = ""
    schedule: tuple[str, ...] = ()


def list_steps(state, bounds):
    """Yield (label, successor, is_fault)."""
    for steps, is_fault in (
        (list_raft_steps(state), False),
        (list_change_steps(state, bounds), False),
        (list_start_steps(state, bounds), False),
        (list_fault_steps(state), True),
    ):
        for label, successor in steps:
            yield label, clear_repaired_fault(successor), is_fault


def format_label(label):
    name, *indexes = label
    return f"{name}({','.join(map(str, indexes))})"


def replay_schedule(bounds, schedule):
    """Return every state in which `schedule` can end, or none if a step is not allowed."""
    states = {create_initial_state(bounds)}
    for step in schedule:
        states = {
            successor
            for state in states
            for label, successor, _ in list_steps(state, bounds)
            if format_label(label) == step
        }
    return states


def can_lose_commit(state):
    """This covers a second cluster too, since its leader lacks the first one's commits."""
    quorums = list_quorums(state)
    return any(len(quorum) == 1 or not state.nodes[quorum[0]].is_complete for quorum in quorums)


def can_cold_start(state, bounds, answering_indexes):
    """Return whether these nodes suffice, whatever an old disk holds."""
    for content in list_disk_contents(state):
        epoch = max(content.nodes[index].epoch for index in answering_indexes)
        if epoch == NONE or not any(
            required_indexes <= answering_indexes
            and any(list_cold_starts(content, bounds, indexes))
            for indexes, required_indexes in list_participants(content, bounds, [epoch])
        ):
            return False
    return True


def find_violation(state, bounds):
    if can_lose_commit(state):
        return LOST_COMMIT
    # `can_cold_start` ignores which members run, so it is enough to check it after a stop.
    is_stopped = not any(state.nodes[index].is_running for index in state.rosters[-1])
    if is_stopped and not can_cold_start(state, bounds, set(range(bounds.node_count))):
        return NO_COLD_START
    return ""


def is_serving(state):
    is_changing = state.change is not None or state.is_provisional or state.has_unlisted_voter
    return not is_changing and bool(list_quorums(state))


def needs_only_voters(state, bounds):
    """Return whether the cluster serves, and its current voters alone could restart it."""
    return is_serving(state) and can_cold_start(state, bounds, set(state.voter_indexes))


def check_model(bounds):
    states = [create_initial_state(bounds)]
    state_indexes = {states[0]: 0}
    parent_indexes = array("i", [NONE])
    # The steps other than faults, by the index of their successor.
    predecessors = [array("i")]

    def describe_violation(violation, index):
        schedule = []
        while (parent_index := parent_indexes[index]) != NONE:
            steps = list_steps(states[parent_index], bounds)
            label = next(label for label, successor, _ in steps if successor == states[index])
            schedule.append(format_label(label))
            index = parent_index
        return Result(len(states), violation, tuple(reversed(schedule)))

    for index, state in enumerate(states):
        successor_indexes = set()
        for _, successor, is_fault in list_steps(state, bounds):
            successor_index = state_indexes.setdefault(successor, len(states))
            if successor_index == len(states):
                states.append(successor)
                parent_indexes.append(index)
                predecessors.append(array("i"))
                if violation := find_violation(successor, bounds):
                    return describe_violation(violation, successor_index)
            if not is_fault:
                successor_indexes.add(successor_index)
        for successor_index in successor_indexes:
            predecessors[successor_index].append(index)

    for violation, is_goal in (
        (NO_PROGRESS, is_serving),
        (NO_PAIR_RESTART, lambda state: needs_only_voters(state, bounds)),
    ):
        if (index := find_stuck_state(states, predecessors, is_goal)) is not None:
            return describe_violation(violation, index)
    return Result(len(states))


def find_stuck_state(states, predecessors, is_goal):
    """Return the index of the first state from which no goal is reachable without a fault."""
    can_reach_goal = bytearray(len(states))
    for goal_index, state in enumerate(states):
        if can_reach_goal[goal_index] or not is_goal(state):
            continue
        can_reach_goal[goal_index] = True
        pending_indexes = [goal_index]
        while pending_indexes:
            for index in predecessors[pending_indexes.pop()]:
                if not can_reach_goal[index]:
                    can_reach_goal[index] = True
                    pending_indexes.append(index)
    return can_reach_goal.index(False) if False in can_reach_goal else None
