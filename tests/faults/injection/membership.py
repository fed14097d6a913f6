"""Changes of membership under load, as docs/deployment.md describes them."""

import signal

from tests.faults.injection.cluster import Cluster
from tests.faults.injection.faults import kill_node, restart_nodes
from tests.faults.injection.node import Node
from tests.faults.injection.operator import run_fedpace


def replace_node(cluster: Cluster) -> None:
    def replace_directory(node: Node) -> None:
        run_fedpace("node", "replace", cluster.operator.directory, node.directory.name, "--yes")

    restart_nodes(cluster, "replace_node", [cluster.choose_node()], replace_directory)


def add_and_remove_node(cluster: Cluster) -> None:
    """A fourth node holds copies for a while, through another node's crash, and is then erased."""
    installation, node = cluster.operator.directory, cluster.create_node()
    run_fedpace("node", "add", installation, node.directory.name, "--base-port", 0)
    node.start()
    try:
        run_fedpace("node", "wait", installation)
        kill_node(cluster)
        run_fedpace("node", "wait", installation)
        run_fedpace("node", "remove", installation, node.directory.name, "--yes")
    finally:
        node.stop(signal.SIGTERM)
    run_fedpace("node", "wait", installation)


def restart_nodes_in_turn(cluster: Cluster) -> None:
    """A rolling restart, which relies on `fedpace node wait` alone."""
    for node in cluster.nodes:
        run_fedpace("node", "wait", cluster.operator.directory)
        with cluster.record_fault("rolling_restart", node):
            node.stop(signal.SIGTERM, "server")
            node.start()
