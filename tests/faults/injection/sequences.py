"""Sequences of faults that break a simpler design. Each docstring says what would go wrong."""

import functools
import signal
import time

from tests.faults.injection.cluster import Cluster
from tests.faults.injection.disk_faults import copy_live_disk, damage_file
from tests.faults.injection.faults import Fault, crash_at_failpoint, restart_nodes
from tests.faults.injection.node import Node

# What etcd keeps of its log. A cold start never selects a member that lags by this much.
RAFT_LAG_ENTRY_COUNT = 5000
_RAFT_LAG_TIMEOUT_SECONDS = 240.0


def run_old_disk_hard_case(cluster: Cluster) -> None:
    """Only one node still has the latest writes, and the other two could form a quorum.

    1. `lagging` stops. `rolled_back` and `current` acknowledge updates, then crash.
    2. `rolled_back` returns with an old disk, together with `lagging`.
    3. If those two elected a leader before `current` returns, the updates would be lost.
    """
    lagging, rolled_back, current = cluster.shuffle_voters()
    copy_live_disk(cluster, rolled_back)
    with cluster.record_fault("kill_node", lagging):
        lagging.stop()
        cluster.supervise_nodes(3, 4)
        with cluster.record_fault("old_disk_hard_case", rolled_back, current):
            rolled_back.stop()
            current.stop()
            rolled_back.restore_old_disk()
            rolled_back.start()
            lagging.start()
            cluster.supervise_nodes(4, 5)
            current.start()


def run_lagging_survivor(cluster: Cluster) -> None:
    """As the hard case, but the lagging member keeps running, and could win the election."""
    lagging, rolled_back, current = cluster.shuffle_voters()
    copy_live_disk(cluster, rolled_back)
    with cluster.record_fault("partition_node", lagging), cluster.cut_off_node(lagging):
        cluster.supervise_nodes(3, 4)
        with cluster.record_fault("lagging_survivor", rolled_back, current):
            rolled_back.stop()
            current.stop()
            rolled_back.restore_old_disk()
            rolled_back.start()
            current.start()


def crash_in_start_gate(cluster: Cluster, name: str, timeout_seconds: float = 6) -> None:
    """Crash at a step of a rejoin or, if a rejoin has no such step, of a full restart."""
    voters = cluster.shuffle_voters()
    for nodes in (voters[:1], voters):
        kind = "kill_all_nodes" if nodes == voters else "kill_node"
        trigger = functools.partial(restart_nodes, cluster, kind, nodes)
        if crash_at_failpoint(cluster, name, trigger, timeout_seconds):
            return


def interrupt_rejoin(cluster: Cluster, name: str) -> None:
    """A node crashes while it changes the membership, a second returns empty, the third restarts.

    The members then disagree about the member list, and a start with the wrong list never ends.
    """
    first, second, third = cluster.shuffle_voters()
    node = cluster.wait_for_failpoint(name, lambda: restart_nodes(cluster, "kill_node", [first]), 8)
    if node:
        restart_nodes(cluster, f"interrupt_rejoin:{name}", [second, third, first], Node.erase_disk)


def change_settings_during_publication(cluster: Cluster) -> None:
    """A publication that was prepared under an older bound, or before a rollback, must fail."""
    if node := cluster.wait_for_failpoint("publication.after_checkpoint"):
        with cluster.record_fault("pause_at:publication.after_checkpoint", node):
            if cluster.generator.random() < 0.5:
                cluster.operator.set_max_staleness(0)
            else:
                cluster.operator.roll_back()
            node.send_signal(signal.SIGCONT)
        cluster.supervise_nodes(1, 2)
        cluster.operator.set_max_staleness(1000)


def restart_pinned_nodes(cluster: Cluster) -> None:
    """A pin outlasts a full restart and a lost disk, and ends when it is released."""
    with cluster.operator.hold_pin():
        restart_nodes(cluster, "kill_all_nodes", cluster.shuffle_voters())
        cluster.wait_until_restored()
        restart_nodes(cluster, "empty_disk", [cluster.choose_node()], Node.erase_disk)
        cluster.wait_until_restored()
        cluster.supervise_nodes(3, 3)
    cluster.supervise_nodes(10, 10)


def lose_sealed_copies(cluster: Cluster) -> None:
    """After a trim, one node returns empty and another's sealed file is corrupt.

    With only two copies of the sealed records, the ledger would be gone.
    """
    corrupted, emptied = cluster.voters[0], cluster.generator.choice(cluster.voters[1:])
    if node := cluster.wait_for_failpoint("seal.after_trim"):
        node.send_signal(signal.SIGCONT)
        with cluster.record_fault("corrupt_file", corrupted):
            damage_file(cluster, corrupted, "files/ledger-*")
        restart_nodes(cluster, "empty_disk", [emptied], Node.erase_disk)


def corrupt_etcd_at_cold_start(cluster: Cluster) -> None:
    """A rejoin discards a member's disk, but a cold start may use the corrupt one."""

    def damage_node(node: Node) -> None:
        pattern = f"etcd/current/member/{cluster.generator.choice(['snap/db', 'wal/*.wal'])}"
        damage_file(cluster, node, pattern)

    restart_nodes(cluster, "corrupt_etcd_at_cold_start", cluster.voters, damage_node)


def require_publication(cluster: Cluster) -> None:
    """The checks excuse the time until a faulty voter recovers, and would accept a stall."""
    version = cluster.operator.get_any_status()["version"]
    seconds = cluster.run.resolution_deadline_seconds
    cluster.supervise_nodes(seconds, seconds)
    if cluster.operator.get_any_status()["version"] == version:
        raise RuntimeError(f"no version after {version} in {seconds} s, with one faulty voter")


def wait_for_raft_lag(cluster: Cluster, lagging: Node, current: Node) -> None:
    deadline, index = time.monotonic() + _RAFT_LAG_TIMEOUT_SECONDS, lagging.read_raft_index()
    while (entry_count := current.read_raft_index() - index) < RAFT_LAG_ENTRY_COUNT:
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"node {lagging.index} lags by entry_count={entry_count}, "
                f"expected {RAFT_LAG_ENTRY_COUNT}"
            )
        cluster.supervise_nodes(2, 2)


def lose_copy_of_paused_writer(cluster: Cluster) -> None:
    """A writer counts a copy that its peer loses before the commit, then loses its own disk.

    Unless holders verify possession when they apply the record, no copy would be left.
    """
    if writer := cluster.wait_for_failpoint("upload.after_segment"):
        peers = [node for node in cluster.shuffle_voters() if node is not writer]
        with cluster.record_fault("pause_at:upload.after_segment", writer):
            restart_nodes(cluster, "empty_disk", peers[:1], Node.erase_disk)
            cluster.supervise_nodes(4, 6)
            writer.send_signal(signal.SIGCONT)
        cluster.supervise_nodes(1, 2)
        cluster.wait_until_restored()
        restart_nodes(cluster, "empty_disk", [writer], Node.erase_disk)


def kill_two_payload_nodes(cluster: Cluster) -> None:
    """With checkpoints on any two nodes, losing those two would stop a large cluster."""
    nodes, seconds = cluster.nodes[3:5], cluster.run.resolution_deadline_seconds + 2
    with cluster.record_fault("kill_two_payload_nodes", *nodes):
        for node in nodes:
            node.stop()
        cluster.supervise_nodes(seconds, seconds)
        for node in nodes:
            node.start()


SEQUENCES: list[Fault] = [
    run_old_disk_hard_case,
    change_settings_during_publication,
    lose_sealed_copies,
    corrupt_etcd_at_cold_start,
    lose_copy_of_paused_writer,
]
