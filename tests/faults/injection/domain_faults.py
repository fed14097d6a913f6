"""The loss of a failure domain, and of several nodes in turn, with their disks."""

import contextlib
import signal
from collections.abc import Iterator

from fedpace.deployment.node_files import load_node_config
from fedpace.server.directory import NodeDirectory
from tests.faults.checks.redundancy import DOMAIN_LOSS_KIND, REBUILD_DEADLINE_SECONDS
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.node import Node
from tests.faults.injection.operator import run_fedpace
from tests.faults.injection.stored_payloads import read_stored_bytes

# Longer than a writer needs to replace holders that stall, and than a write's timeout.
_PARTITION_SECONDS = 7.0


def lose_domain(cluster: Cluster, domain: str) -> None:
    """The domain still reaches the ledger, but its copies cannot leave it. Then it is destroyed.

    That is the limit of a congested link, behind which any copy in another domain arrives too late.
    The domain returns with empty disks.
    """
    domains = cluster.run.failure_domains
    nodes = [node for node in cluster.nodes if domains[node.index] == domain]
    others = [node for node in cluster.nodes if node not in nodes]
    port = load_node_config(NodeDirectory(nodes[0].directory)).get_own_member().peer_port
    links = [(node, other) for node in nodes for other in others]
    with cluster.record_fault(DOMAIN_LOSS_KIND, *nodes):
        with cluster.cut_links(links, [port]):
            cluster.supervise_nodes(_PARTITION_SECONDS, _PARTITION_SECONDS)
            _destroy_nodes(nodes)
        if len(set(domains)) == 2:
            run_fedpace("domain", "declare-lost", cluster.operator.directory, domain, "--yes")
        read_disks_after_rebuild(cluster)
        for node in nodes:
            node.start()
    run_fedpace("node", "wait", cluster.operator.directory)


def lose_site(cluster: Cluster, *, is_publisher: bool) -> None:
    """The publisher's or etcd leader's domain goes silent at once, and returns with empty disks."""
    domains = cluster.run.failure_domains
    index = (cluster.get_publisher() if is_publisher else cluster.find_etcd_leader()[0]).index
    nodes = [node for node in cluster.nodes if domains[node.index] == domains[index]]
    with cluster.record_fault(DOMAIN_LOSS_KIND, *nodes):
        with cluster.cut_off_nodes(nodes):
            _destroy_nodes(nodes)
            read_disks_after_rebuild(cluster)
        for node in nodes:
            node.start()
    cluster.wait_until_restored()
    # By then, a vote that has moved to another domain moves back.
    cluster.supervise_nodes(REBUILD_DEADLINE_SECONDS, REBUILD_DEADLINE_SECONDS)


def lose_nodes_in_turn(cluster: Cluster) -> None:
    """The last three nodes are the holders of one writer's files. No operator acts."""
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes[-3:]:
            stack.enter_context(_keep_node_lost(cluster, node))
            read_disks_after_rebuild(cluster)


@contextlib.contextmanager
def _keep_node_lost(cluster: Cluster, node: Node) -> Iterator[None]:
    with cluster.record_fault("lose_node", node):
        _destroy_nodes([node])
        yield
        node.start()


def _destroy_nodes(nodes: list[Node]) -> None:
    for node in nodes:
        node.send_signal(signal.SIGKILL)
    for node in nodes:
        node.stop()
        node.erase_disk()


def read_disks_after_rebuild(cluster: Cluster) -> None:
    cluster.supervise_nodes(REBUILD_DEADLINE_SECONDS, REBUILD_DEADLINE_SECONDS)
    cluster.disk_readings.append(
        {
            node.index: read_stored_bytes([node.data_directory / "files"], "payload-*")
            for node in cluster.nodes
            if node.process
        }
    )
