"""A firewall drops the connections to single ports, while the nodes' other ports work."""

import contextlib
import functools
import signal
from collections.abc import Iterator

from fedpace.deployment.node_files import load_node_config
from fedpace.server.directory import NodeDirectory
from tests.faults.checks.availability import RECOVERY_DEADLINE_SECONDS
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.faults import Fault
from tests.faults.injection.node import Node
from tests.faults.injection.sequences import require_publication

_ETCD_PORTS = ("etcd_client_port", "etcd_peer_port")
# Longer than the 20 s of failed barriers after which the coordinator begins a cold start.
_COORDINATOR_SECONDS = 30.0


def block_ports(cluster: Cluster, port_names: tuple[str, ...], *, is_inbound: bool) -> None:
    """Outlast the resolution deadline, on the publisher in half of the cases."""
    node, seconds = cluster.choose_node(), cluster.run.resolution_deadline_seconds + 2
    kind = f"partition_{'inbound' if is_inbound else 'outbound'}:{'+'.join(port_names)}"
    with cluster.record_fault(kind, node), _drop_connections(cluster, node, port_names, is_inbound):
        cluster.supervise_nodes(seconds, seconds)


def restart_firewalled_coordinator(cluster: Cluster) -> None:
    """The first voter cannot reach the others' etcd. Later one of those stalls.

    It must leave the two running until then, and then restart them without its own member.
    """
    coordinator, stalled = cluster.voters[0], cluster.generator.choice(cluster.voters[1:])
    with (
        cluster.record_fault("partition_coordinator", coordinator),
        block_etcd_ports(cluster, coordinator),
    ):
        coordinator.stop()
        coordinator.start()
        cluster.supervise_nodes(_COORDINATOR_SECONDS, _COORDINATOR_SECONDS)
        with cluster.record_fault("pause_etcd", stalled):
            stalled.send_signal(signal.SIGSTOP, "etcd")
            cluster.supervise_nodes(RECOVERY_DEADLINE_SECONDS, RECOVERY_DEADLINE_SECONDS)
            stalled.send_signal(signal.SIGCONT, "etcd")
        require_publication(cluster)


@contextlib.contextmanager
def block_etcd_ports(cluster: Cluster, node: Node) -> Iterator[None]:
    """The node's supervisor still answers, so it keeps its vote unless a spare node runs."""
    with (
        _drop_connections(cluster, node, _ETCD_PORTS, is_inbound=False),
        _drop_connections(cluster, node, _ETCD_PORTS, is_inbound=True),
    ):
        yield


def _drop_connections(
    cluster: Cluster, node: Node, port_names: tuple[str, ...], is_inbound: bool
) -> contextlib.AbstractContextManager[None]:
    others = [other for other in cluster.nodes if other is not node]
    # The nodes have their own addresses, and so the same ports.
    member = load_node_config(NodeDirectory(node.directory)).get_own_member()
    return cluster.cut_links(
        [(other, node) if is_inbound else (node, other) for other in others],
        [getattr(member, name) for name in port_names],
    )


PORT_PARTITIONS: list[Fault] = [
    functools.partial(block_ports, port_names=(name,), is_inbound=is_inbound)
    for name in ("peer_port", *_ETCD_PORTS)
    for is_inbound in (False, True)
]
