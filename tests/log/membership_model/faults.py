"""Disk faults. Their number is unlimited, but only one disk is faulty at a time.

A crash needs no step of its own. For safety, a member that takes no steps is the same. For
progress, the first step of a cold start stops every member of the roster, and may come at any time.
"""

from tests.log.membership_model.state import (
    NONE,
    UNREAD,
    Node,
    create_node_without_log,
    stop_node,
)


def list_fault_steps(state):
    """No cold start reads the log of a node that was never in a roster, so its disk is skipped."""
    for index in sorted(frozenset.union(*state.rosters)):
        if state.faulty_index in (NONE, index):
            faulty = state._replace(faulty_index=index, is_faulty_disk_old=False)
            yield ("erase_disk", index), faulty.replace_node(index, create_node_without_log(NONE))
            old_node = create_node_without_log(NONE, UNREAD)
            faulty = faulty._replace(is_faulty_disk_old=True)
            yield ("restore_old_disk", index), faulty.replace_node(index, old_node)


def list_disk_contents(state):
    """Return `state` once for each content that its unread old disk can have.

    The log and the roster file are chosen independently, which includes partial restores.
    """
    for index, node in enumerate(state.nodes):
        if node.member_id == UNREAD:
            epochs = state.list_storable_epochs()
            logs = [(NONE, NONE)] + [
                (configuration[index], log_index)
                for log_index, configuration in enumerate(state.configurations)
                if configuration[index] != NONE
            ]
            return [
                state.replace_node(index, stop_node(Node(*log, NONE, False, False, epoch)))
                for log in logs
                for epoch in epochs
            ]
    return [state]


def clear_repaired_fault(state):
    """Return `state` without its fault if the disk is repaired, so that another one may fail.

    A disk is repaired when it has the current roster and every commit. That of a removed voter
    needs no commits, and if it is empty, it need not return at all.
    """
    index = state.faulty_index
    if index == NONE:
        return state
    node, voter_indexes = state.nodes[index], state.voter_indexes
    has_roster = node.epoch == state.epoch
    if index in voter_indexes:
        is_repaired = has_roster and node.is_complete
    else:
        is_repaired = (
            (has_roster or not state.is_faulty_disk_old)
            and not any(request.node_index == index for request in state.requests)
            and all(state.nodes[voter].is_complete for voter in voter_indexes)
        )
    if not is_repaired:
        # An old disk that is stopped may be restored again, so one state stands for all contents.
        is_unread = state.is_faulty_disk_old and not node.is_running
        return (
            state.replace_node(index, create_node_without_log(NONE, UNREAD)) if is_unread else state
        )
    if node.member_id == UNREAD:
        # Its log is older than both voters' logs, so no cold start uses it.
        state = state.replace_node(index, create_node_without_log(node.epoch))
    return state._replace(faulty_index=NONE, is_faulty_disk_old=False)
