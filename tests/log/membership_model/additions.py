"""A cold start that gives a third node a vote, because one of two voters cannot start.

Either voter may be the unusable one at any time. A full disk is not the one faulty disk, since it
keeps its data. The addition and its commit are one step, because all logs are prefixes here.
"""

import itertools

from tests.log.membership_model.changes import can_begin_change
from tests.log.membership_model.raft import commit_entry
from tests.log.membership_model.state import NONE, Rule, create_node_without_log


def list_addition_steps(state, bounds, indexes):
    """`indexes` are the stopped nodes of a confirmed roster."""
    pair = state.voter_indexes
    # With an older log, an ordinary cold start already loses a commit, and ends the search.
    newest_position = max(state.nodes[index].log_position for index in indexes)
    if len(pair) != 2 or newest_position != (True, len(state.configurations) - 1):
        return
    former_index = find_former_voter(state)
    for new_index in sorted(set(indexes) - set(pair) or {former_index}):
        if not can_begin_change(state, bounds, new_index):
            continue
        if not bounds.has_rule(Rule.STORE_BEFORE_ADDITION):
            yield from list_additions(state, new_index)
            continue
        if new_index in indexes and not bounds.has_rule(Rule.ROSTER_FROM_LOG):
            base, epoch = state, max(state.nodes[index].epoch for index in indexes)
        elif new_index in state.ledger_roster:
            base, epoch = state, state.ledger_epoch
        elif new_index == former_index:
            provisional = state.append_roster([*pair, new_index], is_provisional=True)
            base = state if state.is_provisional else provisional
            epoch = base.epoch
            if base.provisional_count > bounds.provisional_count:
                continue
        else:
            continue
        yield from list_stores(base, indexes, epoch)
        if new_index in indexes and all(state.nodes[index].epoch == epoch for index in indexes):
            yield from list_additions(state, new_index)


def find_former_voter(state):
    rosters = state.rosters[state.ledger_epoch :: -1]
    removed = (earlier - later for later, earlier in itertools.pairwise(rosters))
    return min(next(filter(None, removed), [NONE]))


def list_stores(state, indexes, epoch):
    """An attempt can end after any of them has stored the roster."""
    behind_indexes = [index for index in indexes if state.nodes[index].epoch < epoch]
    for count in range(1, len(behind_indexes) + 1):
        for stored_indexes in itertools.combinations(behind_indexes, count):
            nodes = tuple(
                node._replace(epoch=epoch) if index in stored_indexes else node
                for index, node in enumerate(state.nodes)
            )
            yield ("set_roster", *stored_indexes), state._replace(nodes=nodes)


def list_additions(state, new_index):
    """The same entries remove every learner, which voids the calls that are in flight."""
    if state.change is not None and state.change.is_promotion:
        learner = state.nodes[index := state.change.node_index]
        if learner.member_id == state.change.member_id:
            state = state.replace_node(index, create_node_without_log(learner.epoch))
    member_id, configuration = state.change_count + 1, list(state.configurations[-1])
    configuration[new_index] = member_id
    new_node = create_node_without_log(state.nodes[new_index].epoch, member_id)
    added = state.replace_node(new_index, new_node)._replace(
        configurations=(*state.configurations, tuple(configuration)),
        change=None,
        requests=frozenset(),
        change_count=member_id,
    )
    for index in state.voter_indexes:
        first = state.nodes[index]
        if first.log_index != NONE and first.member_id == configuration[index]:
            first = first._replace(is_running=True, applied_index=len(state.configurations))
            successor = commit_entry(added.replace_node(index, first), (index, new_index))
            yield ("add_voter", index, new_index), successor
