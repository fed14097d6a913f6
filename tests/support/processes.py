"""Finds a node's child processes."""

from contextlib import suppress

import psutil

from fedpace.deployment.launcher import LocalCluster


def list_children(
    cluster: LocalCluster, process_name: str = "fedpace-worker", node_name: str = "node1"
) -> list[psutil.Process]:
    children = []
    for child in psutil.Process(cluster.processes[node_name].pid).children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            if child.name() == process_name:
                children.append(child)
    return children
