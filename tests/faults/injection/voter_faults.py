"""Losses of voters, which the cluster must replace without an operator."""

import contextlib
import itertools
import signal
import time

from tests.faults.checks.evidence import QUORUM_LOSS_KIND, VOTER_COUNT, VOTER_LOSS_KIND
from tests.faults.checks.redundancy import FLAPPING_KIND
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.disk_faults import copy_live_disk
from tests.faults.injection.domain_faults import read_disks_after_rebuild
from tests.faults.injection.node import Node
from tests.faults.injection.sequences import require_publication

_REPLACEMENT_TIMEOUT_SECONDS = 90.0
# Longer than a cold start, and than the wait of its coordinator.
_SECOND_CLUSTER_SECONDS = 30.0
# Each outage is long enough for a removal, and each return for a promotion.
_FLAP_COUNT, _FLAP_DOWN_SECONDS, _FLAP_UP_SECONDS = 6, 18.0, 6.0


def lose_voters_in_turn(cluster: Cluster) -> None:
    """Voters are lost with their disks until three nodes remain. Then all return empty."""
    with contextlib.ExitStack() as stack:
        for _ in cluster.nodes[VOTER_COUNT:]:
            node, start_time = _choose_voter(cluster), time.monotonic()
            _stop_voter(cluster, stack, node)
            node.erase_disk()
            stack.callback(node.start)
            read_disks_after_rebuild(cluster)
            _wait_for_voters(cluster, start_time)
        del cluster.disk_readings[:-1]  # A payload that any loss destroyed is missing there too.


def restart_beside_dead_voter(cluster: Cluster) -> None:
    """Without a spare node, the two that remain restart: one at once, and later in each way."""
    dead, first, second = cluster.shuffle_voters()
    with contextlib.ExitStack() as stack:
        _stop_voter(cluster, stack, dead)
        stack.callback(dead.start)
        cluster.supervise_nodes(3, 3)
        for signal_number, nodes in (
            (signal.SIGTERM, [first]),
            (signal.SIGKILL, [second]),
            (signal.SIGKILL, [first, second]),
        ):
            with cluster.record_fault(QUORUM_LOSS_KIND, first, second):
                for node in nodes:
                    node.stop(signal_number, "server")
                for node in nodes:
                    node.start()
                cluster.wait_until_restored(first, second)
            require_publication(cluster)


def return_former_voters(cluster: Cluster, *, old_disk_count: int, is_cut_off: bool) -> None:
    """All first voters are replaced, and return together.

    `old_disk_count` of them have disks from when the three were the cluster, and the others the
    disks with which they stopped. With `is_cut_off`, only devices reach them at first. If they
    formed a second cluster, the checks would find its answers.
    """
    former_voters = cluster.shuffle_voters()
    # The first one's own disk also knows no later voter, so this leaves the fewest that do.
    restored_nodes = former_voters[VOTER_COUNT - old_disk_count :]
    for node in restored_nodes:
        copy_live_disk(cluster, node)
    with contextlib.ExitStack() as stack:
        for node in former_voters:
            start_time = time.monotonic()
            _stop_voter(cluster, stack, node)
            read_disks_after_rebuild(cluster)
            _wait_for_voters(cluster, start_time)
        del cluster.disk_readings[:-1]
        for node in restored_nodes:
            node.restore_old_disk()
        with cluster.cut_off_nodes(former_voters if is_cut_off else []):
            for node in former_voters:
                node.start()
            cluster.supervise_nodes(_SECOND_CLUSTER_SECONDS, _SECOND_CLUSTER_SECONDS)
            if is_cut_off and any(cluster.operator.is_ready(item.index) for item in former_voters):
                raise RuntimeError("a former voter is ready, although it reaches no current one")


def flap_link(cluster: Cluster, *, is_whole_node: bool) -> None:
    """A voter keeps losing all its links, or one. The voters must stop changing."""
    node = _choose_voter(cluster)
    other = next(item for item in cluster.shuffle_voters() if item is not node)
    rosters = []
    with cluster.record_fault(FLAPPING_KIND, node):
        for _ in range(_FLAP_COUNT):
            with (
                cluster.cut_off_node(node)
                if is_whole_node
                else cluster.cut_links([(node, other), (other, node)])
            ):
                cluster.supervise_nodes(_FLAP_DOWN_SECONDS, _FLAP_DOWN_SECONDS)
            cluster.supervise_nodes(_FLAP_UP_SECONDS, _FLAP_UP_SECONDS)
            status = cluster.operator.get_any_status()
            rosters.append(status["nodes"][status["node"]]["roster"])
    if any(a != b for a, b in itertools.pairwise(rosters[_FLAP_COUNT // 2 :])):
        raise RuntimeError(f"the voters still changed in the last flaps: {rosters=}")
    _wait_for_voters(cluster, time.monotonic())


def _choose_voter(cluster: Cluster) -> Node:
    """Return the publisher, etcd's leader or any voter, with equal probability."""
    nodes = [cluster.get_publisher(), cluster.find_etcd_leader()[0], cluster.shuffle_voters()[0]]
    return cluster.generator.choice(nodes)


def _stop_voter(cluster: Cluster, stack: contextlib.ExitStack, node: Node) -> None:
    stack.enter_context(cluster.record_fault(VOTER_LOSS_KIND, node))
    node.stop()


def _wait_for_voters(cluster: Cluster, start_time: float) -> None:
    """Wait until three running nodes vote, and make them `cluster.voters`."""
    while True:
        statuses = cluster.operator.get_any_status().get("nodes", {})
        names = [name for name, status in statuses.items() if status and status["is_voting"]]
        if len(names) == VOTER_COUNT:
            cluster.voters = [node for node in cluster.nodes if node.directory.name in names]
            for node in cluster.nodes:
                node.write_log(f"{names} vote after {time.monotonic() - start_time:.0f} s")
            return
        if time.monotonic() > start_time + _REPLACEMENT_TIMEOUT_SECONDS:
            raise TimeoutError(f"{names} vote after {_REPLACEMENT_TIMEOUT_SECONDS} s")
        cluster.supervise_nodes(0.5, 0.5)
