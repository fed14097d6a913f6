"""etcd's part of the model: elections, commits and membership changes.

An election and a commit are one step, by any majority that could perform them, so every partition
and pause is covered. A member counts a majority in the configuration that it has applied, which
can be older than the one in its log. It ignores members whose removal it has applied.
"""

import functools
import itertools

from tests.log.membership_model.state import NONE, create_node_without_log, list_voters


def list_quorums(state):
    """Return each (leader_index, *follower_indexes) that can elect that leader and commit."""
    return compute_quorums(state.nodes, state.configurations)


@functools.lru_cache(maxsize=1024)
def compute_quorums(nodes, configurations):
    quorums = []
    for leader_index, leader in enumerate(nodes):
        if not leader.is_running or leader.applied_index == NONE:
            continue
        configuration = configurations[leader.applied_index]
        if configuration[leader_index] != leader.member_id:
            continue
        voter_indexes = list_voters(configuration)
        follower_indexes = [
            index
            for index in voter_indexes
            if index != leader_index
            and (node := nodes[index]).is_running
            and node.member_id == configuration[index]
            and node.log_position <= leader.log_position
            and (
                node.applied_index <= leader.applied_index
                or configurations[node.applied_index][leader_index] == leader.member_id
            )
        ]
        for followers in itertools.combinations(follower_indexes, len(voter_indexes) // 2):
            quorums.append((leader_index, *followers))
    return quorums


@functools.cache
def copy_log(node, log_index):
    """An append carries the commit index, so only the last change can be unapplied."""
    applied_index = max(node.applied_index, log_index - 1, 0)
    return node._replace(log_index=log_index, applied_index=applied_index, is_complete=True)


@functools.cache
def mark_incomplete(node):
    return node._replace(is_complete=False)


def commit_entry(state, quorum):
    log_index = len(state.configurations) - 1
    nodes = tuple(
        copy_log(node, log_index) if index in quorum else mark_incomplete(node)
        for index, node in enumerate(state.nodes)
    )
    return state._replace(nodes=nodes)


def execute_request(state, request, quorum):
    configuration = list(state.configurations[-1])
    configuration[request.node_index] = request.member_id if request.is_promotion else NONE
    if tuple(configuration) != state.configurations[-1]:
        state = state._replace(
            configurations=(*state.configurations, tuple(configuration)),
            is_roster_stored=state.is_roster_stored or request.is_promotion,
        )
    elif (learner := state.nodes[request.node_index]).member_id == request.member_id:
        # A removed learner is in no configuration, and both voters have all of its entries.
        state = state.replace_node(request.node_index, create_node_without_log(learner.epoch))
    # etcd never reuses a member ID, so it refuses a promotion that arrives after the removal.
    requests = state.requests - {request, request._replace(is_promotion=True)}
    change = None if state.change == request else state.change
    return commit_entry(state._replace(requests=requests, change=change), quorum)


def list_raft_steps(state):
    quorums = list_quorums(state)
    last_index = len(state.configurations) - 1
    for quorum in {frozenset(quorum) for quorum in quorums}:
        yield ("commit_write", *sorted(quorum)), commit_entry(state, quorum)
    for quorum in quorums:
        # A leader accepts a change only when it has applied the previous one.
        if state.nodes[quorum[0]].applied_index == last_index:
            for request in sorted(state.requests):
                name = "commit_promotion" if request.is_promotion else "commit_removal"
                yield (name, request.node_index, *quorum), execute_request(state, request, quorum)
    for index, node in enumerate(state.nodes):
        if not node.is_running:
            continue
        if quorums and not node.is_complete and is_replicated_to(state, index, quorums):
            yield ("catch_up", index), state.replace_node(index, copy_log(node, last_index))
        if can_apply_change(state, index):
            applied_node = node._replace(applied_index=node.log_index)
            yield ("apply_change", index), state.replace_node(index, applied_node)


def is_replicated_to(state, index, quorums):
    member_id = state.nodes[index].member_id
    is_learner = state.change is not None and state.change[1:] == (index, member_id)
    return is_learner or any(
        state.configurations[state.nodes[quorum[0]].applied_index][index] == member_id
        for quorum in quorums
    )


def can_apply_change(state, index):
    """etcd exits when it applies its own removal, which is the same as taking no more steps."""
    node = state.nodes[index]
    if node.applied_index == node.log_index:
        return False
    old_id = state.configurations[node.applied_index][index]
    return not old_id == node.member_id != state.configurations[node.log_index][index]
