"""The cold start. It may begin at any time, on any node, with any nodes that answer.

Reading the reports and starting the members is one step, because the second round of nonces proves
that all reports held at one instant, and each command carries its nonce. An attempt can also be
interrupted after it has changed the disks.
"""

import itertools

from tests.log.membership_model.additions import list_addition_steps
from tests.log.membership_model.faults import list_disk_contents
from tests.log.membership_model.state import (
    NONE,
    Rule,
    create_node_without_log,
    list_voters,
    stop_node,
)


def list_start_steps(state, bounds):
    running_indexes = {index for index, node in enumerate(state.nodes) if node.is_running}
    if not bounds.has_rule(Rule.START_GATE):
        yield from list_plain_restarts(state)
    # Under any other roster, the attempt fails after the stop, which is then only a crash.
    rosters = dict.fromkeys(
        roster
        for epoch, roster in enumerate(state.rosters)
        if sum(state.nodes[index].epoch <= epoch for index in roster)
        >= get_required_count(roster, bounds)
        or not bounds.has_rule(Rule.NEWEST_ROSTER)
    )
    for roster in rosters:
        if roster & running_indexes:
            nodes = (stop_node(node) if i in roster else node for i, node in enumerate(state.nodes))
            yield ("stop_members", *sorted(roster)), state._replace(nodes=tuple(nodes))
    if all(roster & running_indexes for roster in rosters):
        return
    for content in list_disk_contents(state):
        # Any other node that answers may have stored a roster that its own members have not.
        for indexes, _ in list_participants(content, bounds, state.list_storable_epochs()):
            if running_indexes.isdisjoint(indexes):
                yield from list_cold_starts(content, bounds, indexes)
                yield from list_addition_steps(content, bounds, indexes)


def list_plain_restarts(state):
    for content in list_disk_contents(state):
        for index, node in enumerate(content.nodes):
            if node.member_id != NONE and not node.is_running:
                successor = content.replace_node(index, node._replace(is_running=True))
                yield ("restart", index), successor


def get_required_count(roster, bounds):
    return len(roster) if bounds.has_rule(Rule.WHOLE_ROSTER) else 2


def list_participants(state, bounds, known_epochs):
    """Yield the nodes whose logs a cold start compares, and the nodes that must answer it."""
    epochs = [node.epoch for node in state.nodes]
    for epoch in known_epochs:
        roster = sorted(state.rosters[epoch])
        for indexes in itertools.combinations(roster, get_required_count(roster, bounds)):
            required_indexes = indexes
            has_empty_disk = any(epochs[index] == NONE for index in indexes)
            if has_empty_disk and bounds.has_rule(Rule.EMPTY_DISK_NEEDS_ALL):
                required_indexes = range(state.node_counts[epoch])
            is_newest = all(epochs[index] <= epoch for index in required_indexes)
            if is_newest or not bounds.has_rule(Rule.NEWEST_ROSTER):
                yield indexes, set(required_indexes)


def list_cold_starts(state, bounds, indexes):
    nodes = state.nodes
    source_indexes = [index for index in indexes if nodes[index].log_index != NONE]
    if not bounds.has_rule(Rule.NEWEST_LOG):
        source_indexes = [
            index
            for index in source_indexes
            if state.configurations[nodes[index].log_index][index] == nodes[index].member_id
        ]
    if not source_indexes:
        return
    is_complete, log_index = max(nodes[index].log_position for index in source_indexes)
    configuration = state.configurations[log_index]
    voter_indexes = [index for index in list_voters(configuration) if index in indexes]
    for first_index, second_index in itertools.permutations(voter_indexes, 2):
        first, second = nodes[first_index], nodes[second_index]
        if first.member_id != configuration[first_index] or first.log_index == NONE:
            continue
        newest_log = {
            "log_index": log_index,
            "applied_index": log_index,
            "is_complete": is_complete,
        }
        first = first._replace(**newest_log, is_running=True)
        if second.member_id != configuration[second_index]:
            second = create_node_without_log(second.epoch, configuration[second_index])
        second = second._replace(is_running=True)
        outcomes = {"interrupt_cold_start": (stop_node(first), stop_node(second))}
        # In isolation, the second can only copy the first's log. Otherwise any step may follow.
        is_isolated = bounds.has_rule(Rule.ISOLATED_START)
        outcomes["cold_start"] = (first, second._replace(**newest_log) if is_isolated else second)
        for name, (first, second) in outcomes.items():
            successor = state.replace_node(first_index, first).replace_node(second_index, second)
            yield (name, first_index, second_index), successor
