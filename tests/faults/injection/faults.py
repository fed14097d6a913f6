"""Single faults. Each function injects one, keeps it for a while, and ends it."""

import functools
import re
import signal
from collections.abc import Callable
from pathlib import Path

import fedpace
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.node import Node, Part

Fault = Callable[[Cluster], None]
_CLOCK_OFFSETS_SECONDS = (-86_400 * 400, -3600, -5, 5, 7200, 86_400 * 400)
# Longer than a failover, and than the operator's pause of uploads.
_MINIMUM_PARTITION_SECONDS = 4.0


def restart_nodes(
    cluster: Cluster, kind: str, nodes: list[Node], change: Callable[[Node], None] | None = None
) -> None:
    """Kill `nodes` at once, apply `change` to the first, and start them at random intervals."""
    with cluster.record_fault(kind, *nodes):
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        for node in nodes:
            node.stop()
        if change:
            change(nodes[0])
        for node in nodes:
            cluster.supervise_nodes(0, 2 / len(nodes))
            node.start()


def kill_node(cluster: Cluster) -> None:
    restart_nodes(cluster, "kill_node", [cluster.choose_node()])


def kill_two_nodes(cluster: Cluster) -> None:
    restart_nodes(cluster, "kill_two_nodes", cluster.shuffle_voters()[:2])


def kill_all_nodes(cluster: Cluster) -> None:
    restart_nodes(cluster, "kill_all_nodes", cluster.shuffle_voters() + cluster.list_spare_nodes())


def stop_server(cluster: Cluster, signal_number: signal.Signals) -> None:
    """Signal only the server, which must not leave its etcd member running."""
    node = cluster.choose_node()
    with cluster.record_fault(f"server_{signal_number.name.lower()}", node):
        node.stop(signal_number, "server")
        node.start()


def kill_child(cluster: Cluster, part: Part) -> None:
    node = cluster.generator.choice(cluster.voters)
    with cluster.record_fault(f"kill_{part}", node):
        node.send_signal(signal.SIGKILL, part)
        cluster.supervise_nodes(1, 2)


def kill_hook(cluster: Cluster) -> None:
    node = cluster.get_publisher()
    if node.get_processes("hook"):
        with cluster.record_fault("kill_hook", node):
            node.send_signal(signal.SIGKILL, "hook")
            cluster.supervise_nodes(1, 2)


def keep_node_down(cluster: Cluster, *, is_publisher: bool = False) -> None:
    """Outlast the resolution deadline, so that a stall during the fault is a violation."""
    node = cluster.get_publisher() if is_publisher else cluster.choose_node()
    seconds = cluster.run.resolution_deadline_seconds + 2
    with cluster.record_fault("keep_node_down", node):
        node.stop()
        cluster.supervise_nodes(seconds, seconds)
        node.start()


def keep_node_paused(cluster: Cluster) -> None:
    """As `keep_node_down`, but the node's connections stay open and silent."""
    node, seconds = cluster.choose_node(), cluster.run.resolution_deadline_seconds + 2
    with cluster.record_fault("keep_node_paused", node):
        node.send_signal(signal.SIGSTOP)
        cluster.supervise_nodes(seconds, seconds)
        node.send_signal(signal.SIGCONT)


def pause_node(cluster: Cluster, part: Part) -> None:
    node = cluster.generator.choice(cluster.voters) if part == "etcd" else cluster.choose_node()
    with cluster.record_fault(f"pause_{part}", node):
        node.send_signal(signal.SIGSTOP, part)
        cluster.supervise_nodes(0.3, 6)
        node.send_signal(signal.SIGCONT, part)


def jump_clock(cluster: Cluster) -> None:
    """In half of the cases, the node also starts with the wrong clock."""
    node = cluster.choose_node()
    with cluster.record_fault("clock_jump", node) as event:
        event.value = cluster.generator.choice(_CLOCK_OFFSETS_SECONDS)
        node.set_clock_offset(event.value)
        if cluster.generator.random() < 0.5:
            restart_nodes(cluster, "kill_node", [node])
            cluster.wait_until_restored()
        cluster.supervise_nodes(1, 3)
        node.set_clock_offset(0)


def start_with_future_clock(cluster: Cluster) -> None:
    """A machine boots with its clock over a year ahead, until its time service corrects it.

    Each offset exceeds the last, which ledger time may have followed.
    """
    node = cluster.choose_node()
    jump_count = 1 + sum(event.kind == "clock_jump" for event in cluster.run.events)
    with cluster.record_fault("clock_jump", node):
        node.set_clock_offset(jump_count * max(_CLOCK_OFFSETS_SECONDS))
        restart_nodes(cluster, "kill_node", [node])
        cluster.wait_until_restored()
        cluster.supervise_nodes(5, 10)
        node.set_clock_offset(0)


def partition_network(cluster: Cluster, shape: str) -> None:
    """Devices still reach every node, so a node without a quorum has to refuse them."""
    node = cluster.choose_node()
    others = [other for other in cluster.shuffle_voters() if other is not node]
    outbound, inbound = [(node, other) for other in others], [(other, node) for other in others]
    links, nodes = {
        "node": (outbound + inbound, [node]),
        "outbound": (outbound, [node]),
        "inbound": (inbound, [node]),
        "link": ([outbound[0], inbound[0]], [node]),
        "all": (
            [
                (source, target)
                for source in cluster.nodes
                for target in cluster.nodes
                if source != target
            ],
            cluster.nodes,
        ),
    }[shape]
    with cluster.record_fault(f"partition_{shape}", *nodes), cluster.cut_links(links):
        cluster.supervise_nodes(0.5, 6)


def ensure_partition(cluster: Cluster) -> None:
    """Cut off a node, unless an earlier partition had a quorum for long enough to acknowledge."""
    if not any(
        event.kind.startswith("partition_")
        and len(event.node_indexes) == 1
        and event.end - event.start >= _MINIMUM_PARTITION_SECONDS
        for event in cluster.run.events
    ):
        node = cluster.choose_node()
        with cluster.record_fault("partition_node", node), cluster.cut_off_node(node):
            cluster.supervise_nodes(2 * _MINIMUM_PARTITION_SECONDS, 2 * _MINIMUM_PARTITION_SECONDS)
        cluster.wait_until_restored()


def find_failpoints(*prefixes: str) -> list[str]:
    """Return the product's failpoints, or those with one of `prefixes`, from its source."""
    sources = (path.read_text() for path in Path(fedpace.__file__).parent.rglob("*.py"))
    pattern = re.compile(r'reach_failpoint\("([\w.]+)"\)')
    names = {name for source in sources for name in pattern.findall(source)}
    return sorted(name for name in names if name.startswith(prefixes or ""))


def crash_at_failpoint(
    cluster: Cluster,
    name: str,
    trigger: Callable[[], object] = lambda: None,
    timeout_seconds: float = 20.0,
) -> bool:
    if node := cluster.wait_for_failpoint(name, trigger, timeout_seconds):
        restart_nodes(cluster, f"crash_at:{name}", [node])
    return node is not None


def crash_during_cleanup(cluster: Cluster, name: str) -> None:
    """Archiving and deletion start when a file is closed, which a restart of its writer causes."""
    node = cluster.choose_node()  # First, since no fault is logged while this waits for a status.
    crash_at_failpoint(cluster, name, lambda: restart_nodes(cluster, "kill_node", [node]))


def pause_at_failpoint(cluster: Cluster, name: str) -> None:
    """A paused publisher or writer resumes after another node has taken over."""
    if node := cluster.wait_for_failpoint(name):
        with cluster.record_fault(f"pause_at:{name}", node):
            cluster.supervise_nodes(2, 6)
            node.send_signal(signal.SIGCONT)


def get_failpoint_faults(action: Callable[[Cluster, str], object], *prefixes: str) -> list[Fault]:
    def inject_fault(cluster: Cluster, name: str) -> None:
        action(cluster, name)

    return [functools.partial(inject_fault, name=name) for name in find_failpoints(*prefixes)]


PROCESS_FAULTS: list[Fault] = [
    kill_node,
    functools.partial(stop_server, signal_number=signal.SIGKILL),
    functools.partial(stop_server, signal_number=signal.SIGTERM),
    functools.partial(pause_node, part="all"),
    jump_clock,
]
CLUSTER_PROCESS_FAULTS: list[Fault] = [
    kill_two_nodes,
    kill_all_nodes,
    functools.partial(kill_child, part="etcd"),
    functools.partial(pause_node, part="server"),
    functools.partial(pause_node, part="etcd"),
]
SUM_PROCESS_FAULTS: list[Fault] = [
    functools.partial(fault, part="sum_process") for fault in (kill_child, pause_node)
]
PARTITIONS: list[Fault] = [
    functools.partial(partition_network, shape=shape)
    for shape in ("node", "outbound", "inbound", "link", "all")
]
