"""Samples memory and etcd's database size while versions accumulate, then restarts each node."""

import time

from tests.faults.history import ResourceSample
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.faults import restart_nodes
from tests.faults.injection.node import Node, Part


def measure_memory(node: Node, part: Part) -> int:
    return sum(process.memory_info().rss for process in node.get_processes(part))


def accumulate_versions(cluster: Cluster, version_count: int) -> None:
    version = 0
    while version < version_count and time.monotonic() < cluster.deadline:
        cluster.supervise_nodes(2, 2)
        version = cluster.operator.get_any_status().get("version", version)
        for node in cluster.nodes:
            sample = ResourceSample(
                node.index,
                version,
                measure_memory(node, "server"),
                measure_memory(node, "etcd"),
                sum(
                    path.stat().st_size
                    for path in node.data_directory.glob("etcd/*/member/snap/db")
                ),
                measure_memory(node, "worker"),
            )
            cluster.run.samples.append(sample)
    for node in cluster.nodes:
        restart_nodes(cluster, "kill_node", [node])
        cluster.wait_until_restored()
    restart_nodes(cluster, "kill_all_nodes", cluster.nodes)
