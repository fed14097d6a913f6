"""Changes of membership under load, as docs/guides/deployment.md describes them."""

import shutil
import signal
import time

from tests.faults.injection.cluster import Cluster
from tests.faults.injection.faults import kill_all_nodes, kill_node, restart_nodes
from tests.faults.injection.node import Node
from tests.faults.injection.operator import run_fedpace
from tests.support.certificates import issue_certificate

_CERTIFICATE_SECONDS = 60.0


def replace_node(cluster: Cluster) -> None:
    def replace_directory(node: Node) -> None:
        run_fedpace("node", "replace", cluster.operator.directory, node.directory.name, "--yes")

    restart_nodes(cluster, "replace_node", [cluster.choose_node()], replace_directory)


def move_voter(cluster: Cluster) -> None:
    """Replace a voter at a new loopback address. Its old machine then returns, and must stop.

    The other nodes are not restarted, so they must follow the ledger until a later fault.
    """
    operator, node = cluster.operator, cluster.choose_node()
    old_directory = operator.directory.with_name("old-machine")
    host = f"127.0.0.{2 + sum(event.kind == 'move_voter' for event in cluster.run.events)}"

    def replace_directory(node: Node) -> None:
        node.copy_directory(old_directory)
        name = node.directory.name
        run_fedpace("node", "replace", operator.directory, name, "--host", host, "--yes")
        operator.reload_connection()

    restart_nodes(cluster, "move_voter", [node], replace_directory)
    cluster.wait_until_restored()
    try:
        run_fedpace("serve", old_directory, timeout_seconds=60)
    except RuntimeError as error:
        if "was replaced" not in str(error):
            raise
    else:
        raise RuntimeError(f"the old machine of node {node.index} exited without `was replaced`")
    shutil.rmtree(old_directory)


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


def renew_certificates(cluster: Cluster) -> None:
    """The nodes start with short-lived certificates, which are renewed without a restart.

    The renewal and the old certificates' expiry are no faults, so no request may fail for them.
    Afterwards each node in turn needs new connections to the others.
    """
    expiry_time = time.monotonic() + _CERTIFICATE_SECONDS
    for node in cluster.nodes:
        issue_certificate(node.directory, _CERTIFICATE_SECONDS)
    kill_all_nodes(cluster)
    cluster.wait_until_restored()
    for node in cluster.nodes:
        run_fedpace("node", "certify", cluster.operator.directory, node.directory.name)
    seconds = max(expiry_time - time.monotonic(), 0) + 5
    cluster.supervise_nodes(seconds, seconds)
    for node in cluster.shuffle_voters():
        restart_nodes(cluster, "kill_node", [node])
        cluster.wait_until_restored()
