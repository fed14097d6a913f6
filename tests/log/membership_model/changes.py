"""The steps that change the voters while the ledger has a quorum.

The ledger is one atomic variable here. That is sound, because the search ends at the first state
in which a committed entry can be lost. Any voter may be removed and any node added at any time,
which covers every failure detector and every choice by failure domain.
"""

from tests.log.membership_model.raft import list_quorums
from tests.log.membership_model.state import NONE, Request, Rule, create_node_without_log


def list_change_steps(state, bounds):
    if not bounds.has_rule(Rule.STORE_AFTER_BARRIER):
        yield from list_roster_copies(state)
    if not list_quorums(state):
        return
    is_storable = not (state.has_unlisted_voter and bounds.has_rule(Rule.STORE_ONLY_INCLUSIVE))
    if is_storable:
        yield from list_roster_stores(state)
    if state.node_counts[-1] < bounds.node_count:
        successor = state.append_roster(state.ledger_roster, added_node_count=1)
        if not is_storable:
            successor = successor._replace(
                unstored_epochs=state.unstored_epochs | {successor.epoch}
            )
        yield ("add_node", state.node_counts[-1]), successor
    if state.has_unlisted_voter or state.is_provisional:
        indexes = state.voter_indexes if state.has_unlisted_voter else state.ledger_roster
        yield ("follow_cold_start",), state.append_roster(indexes)._replace(is_roster_stored=False)
    if state.has_unlisted_voter:  # Every change begins with the step above.
        return
    yield from list_removals(state, bounds)
    if state.change is None:
        yield from list_pair_steps(state, bounds)
    elif state.change.is_promotion:
        yield from list_promotion_steps(state, bounds)


def list_roster_stores(state):
    epoch = state.ledger_epoch
    for index, node in enumerate(state.nodes):
        # Elsewhere a newer file only forbids cold starts, so the search omits it.
        is_relevant = (
            index in state.ledger_roster or index == state.faulty_index or node.epoch == NONE
        )
        if is_relevant and node.epoch < epoch:
            yield ("store_roster", index), state.replace_node(index, node._replace(epoch=epoch))


def list_roster_copies(state):
    for index, node in enumerate(state.nodes):
        for epoch in sorted({other.epoch for other in state.nodes if other.epoch > node.epoch}):
            yield (
                ("copy_roster", index, epoch),
                state.replace_node(index, node._replace(epoch=epoch)),
            )


def can_begin_change(state, bounds, index):
    expected_indexes = bounds.changed_nodes[state.change_count : state.change_count + 1]
    return state.change_count < bounds.change_count and expected_indexes in ((), (index,))


def record_removal(state, index, member_id):
    request = Request(False, index, member_id)
    return state._replace(change=request, requests=state.requests | {request})


def record_roster(state, indexes):
    if frozenset(indexes) == state.ledger_roster:
        return state
    return state.append_roster(indexes)._replace(is_roster_stored=False)


def list_removals(state, bounds):
    if state.change is not None and bounds.has_rule(Rule.ONE_CHANGE):
        return
    if len(state.voter_indexes) < (3 if bounds.has_rule(Rule.TWO_VOTERS) else 2):
        return
    for index in state.voter_indexes:
        if can_begin_change(state, bounds, index):
            successor = record_removal(state, index, state.configurations[-1][index])
            yield ("record_removal", index), successor._replace(change_count=state.change_count + 1)


def is_pair_settled(state):
    """Return whether each voter has applied the removal, and then committed a barrier."""
    last_index = len(state.configurations) - 1
    return all(
        node.is_running and node.is_complete and node.applied_index == last_index
        for node in (state.nodes[index] for index in state.voter_indexes)
    )


def list_pair_steps(state, bounds):
    voter_indexes = state.voter_indexes
    is_settled = is_pair_settled(state)
    if len(voter_indexes) != 2 or (bounds.has_rule(Rule.SETTLED_PAIR) and not is_settled):
        return
    if bounds.has_rule(Rule.SHRINK_ROSTER):
        yield ("shrink_roster",), record_roster(state, voter_indexes)
    for index in range(state.node_counts[-1]):
        if is_settled and index not in voter_indexes and can_begin_change(state, bounds, index):
            member_id = state.change_count + 1
            successor = record_roster(state, [*voter_indexes, index])._replace(
                change=Request(True, index, member_id), change_count=state.change_count + 1
            )
            learner = create_node_without_log(successor.ledger_epoch, member_id)
            yield ("add_learner", index), successor.replace_node(index, learner)


def list_promotion_steps(state, bounds):
    _, index, member_id = state.change
    learner = state.nodes[index]
    epochs = [state.nodes[voter].epoch for voter in state.voter_indexes]
    stored_count = epochs.count(state.ledger_epoch)
    required_count = 2 if bounds.has_rule(Rule.STORE_BEFORE_PROMOTION) else 1
    is_stored = state.is_roster_stored or stored_count >= required_count
    if learner.is_running and learner.is_complete and is_stored:
        yield ("request_promotion", index), state._replace(requests=state.requests | {state.change})
    if bounds.has_rule(Rule.ABORT_BY_REMOVAL):
        yield ("abort_promotion", index), record_removal(state, index, member_id)
    else:
        yield ("abort_promotion", index), state._replace(change=None)
