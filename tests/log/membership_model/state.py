"""The states, bounds and rules of the membership model. See journal/voter-membership.md."""

import enum
import functools
from typing import NamedTuple

# A member ID of no member, or the epoch of a missing roster file.
NONE = -1
# The member ID on an old disk that no step has read yet. The reader tries every earlier content.
UNREAD = -2


class Rule(enum.Enum):
    """A rule of the protocol. The search can disable each one, to show that it is necessary."""

    START_GATE = "A stopped member starts only in a cold start, or as a new learner."
    TWO_VOTERS = "A voter is removed only from three voters."
    ONE_CHANGE = "A recorded change is never cancelled, and the next one waits for it."
    ABORT_BY_REMOVAL = "A promotion is abandoned only by removing that member ID."
    SETTLED_PAIR = "A name leaves the roster only when both other voters hold every commit."
    STORE_BEFORE_PROMOTION = "Both voters store a new roster before its first promotion."
    STORE_AFTER_BARRIER = "A node stores only a roster that it has read after a barrier."
    NEWEST_ROSTER = "A cold start uses the newest roster of the nodes that answer."
    WHOLE_ROSTER = "A cold start needs every node of that roster."
    EMPTY_DISK_NEEDS_ALL = "If one of them has no roster file, it needs every node of the cluster."
    ISOLATED_START = "Its two members accept only each other until both have applied one log."
    NEWEST_LOG = "The first member gets the newest log, even that of a removed member."
    STORE_BEFORE_ADDITION = "A cold start adds a voter only once its nodes store a roster with it."
    ROSTER_FROM_LOG = "That roster follows the last one in the log, not the last one in a file."
    STORE_ONLY_INCLUSIVE = "No node stores a roster that lacks one of etcd's voters."
    SHRINK_ROSTER = "The roster drops a removed voter, even without a spare node."


class Bounds(NamedTuple):
    node_count: int
    # The number of removals and additions that may begin. A rejoin takes two.
    change_count: int
    # The nodes of the first changes. The initial voters are symmetric, so fixing one loses nothing.
    changed_nodes: tuple[int, ...] = (2,)
    disabled_rule: Rule | None = None
    # The last nodes are not in the first node list, and can be added to it.
    added_node_count: int = 0
    # The number of provisional rosters. An interrupted cold start can write one without a change.
    provisional_count: int = 1

    def has_rule(self, rule):
        return rule is not self.disabled_rule


class Node(NamedTuple):
    member_id: int
    # The indexes in `State.configurations` of the last change in the log, and the last one applied.
    log_index: int
    applied_index: int
    # Whether the log has every committed entry, including the last acknowledged write.
    is_complete: bool
    is_running: bool
    # The index in `State.rosters` of the node's roster file.
    epoch: int

    @property
    def log_position(self):
        return self.is_complete, self.log_index


class Request(NamedTuple):
    """A call to etcd's membership API. It can be delayed for any time, and has no condition."""

    is_promotion: bool
    node_index: int
    member_id: int


class State(NamedTuple):
    nodes: tuple[Node, ...]
    # etcd's committed configurations. Each has the voting member ID of every node, or NONE.
    configurations: tuple[tuple[int, ...], ...]
    # The rosters by epoch. Each is the set of nodes that a cold start needs.
    rosters: tuple[frozenset[int], ...]
    # By epoch, the length of the node list.
    node_counts: tuple[int, ...]
    # The ledger's unfinished change.
    change: Request | None = None
    requests: frozenset[Request] = frozenset()
    change_count: int = 0
    # The node whose old or empty disk has not been repaired. No other disk fails meanwhile.
    faulty_index: int = NONE
    is_faulty_disk_old: bool = False
    # Whether a promotion has been committed since the roster last changed.
    is_roster_stored: bool = True
    # Whether the last roster is from a cold start. The ledger then has the one before it.
    is_provisional: bool = False
    provisional_count: int = 0
    # The epochs that no file has had, because their roster lacked a voter from the start.
    unstored_epochs: frozenset[int] = frozenset()

    @property
    def voter_indexes(self):
        return list_voters(self.configurations[-1])

    @property
    def epoch(self):
        return len(self.rosters) - 1

    @property
    def ledger_epoch(self):
        return self.epoch - self.is_provisional

    @property
    def ledger_roster(self):
        return self.rosters[self.ledger_epoch]

    @property
    def has_unlisted_voter(self):
        return not self.ledger_roster.issuperset(self.voter_indexes)

    def list_storable_epochs(self):
        return [epoch for epoch in range(self.epoch + 1) if epoch not in self.unstored_epochs]

    def append_roster(self, indexes, *, added_node_count=0, is_provisional=False):
        return self._replace(
            rosters=(*self.rosters, frozenset(indexes)),
            node_counts=(*self.node_counts, self.node_counts[-1] + added_node_count),
            is_provisional=is_provisional,
            provisional_count=self.provisional_count + is_provisional,
        )

    def replace_node(self, index, node):
        return State((*self.nodes[:index], node, *self.nodes[index + 1 :]), *self[1:])


@functools.cache
def list_voters(configuration):
    return [index for index, member_id in enumerate(configuration) if member_id != NONE]


@functools.cache
def create_node_without_log(epoch, member_id=NONE):
    """Return a stopped node, or a running one if it gets a `member_id`."""
    return Node(member_id, NONE, NONE, False, member_id >= 0, epoch)


@functools.cache
def stop_node(node):
    """etcd does not fsync its commit index, so the last change may have to be applied again."""
    applied_index = node.log_index - 1 if node.log_index > 0 else node.log_index
    return node._replace(is_running=False, applied_index=applied_index)


def create_initial_state(bounds):
    spare_count = bounds.node_count - 3
    nodes = (Node(0, 0, 0, True, True, 0),) * 3 + (create_node_without_log(0),) * spare_count
    configuration = (0, 0, 0) + (NONE,) * spare_count
    listed_count = bounds.node_count - bounds.added_node_count
    return State(nodes, (configuration,), (frozenset(range(3)),), (listed_count,))
