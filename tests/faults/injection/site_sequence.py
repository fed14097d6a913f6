"""A fixed sequence of faults of whole sites. See journal/site-sequence.md."""

import signal
import time

from tests.faults.checks.evidence import VOTER_LOSS_KIND
from tests.faults.checks.redundancy import DOMAIN_LOSS_KIND
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.disk_faults import cut_power_of_nodes, discard_unsynchronized_writes
from tests.faults.injection.node import Node

_SHORT_OUTAGE_SECONDS, _LONG_OUTAGE_SECONDS = 12.0, 45.0
_PARTITION_SECONDS, _PAUSE_SECONDS = 20.0, 15.0
# From the end of each fault to the start of the next, whether or not the votes have moved back.
_INTERVAL_SECONDS = 38.0
_VOTER_REPLACEMENT_SECONDS = 90.0


def run_site_sequence(cluster: Cluster) -> None:
    """Site a is paused soon after site c's long outage, and only five nodes start at the end."""
    domains = cluster.run.failure_domains
    sites = {
        domain: [node for node in cluster.nodes if domains[node.index] == domain]
        for domain in "abc"
    }
    _cut_site_power(cluster, sites["a"], _SHORT_OUTAGE_SECONDS)
    _partition_site(cluster, sites["b"], is_inbound=True, is_outbound=True)
    _cut_site_power(cluster, sites["b"], _SHORT_OUTAGE_SECONDS)
    _partition_site(cluster, sites["c"], is_inbound=True, is_outbound=False)
    _cut_all_power(cluster, cluster.nodes)
    _partition_site(cluster, sites["a"], is_inbound=False, is_outbound=True)
    _cut_site_power(cluster, sites["c"], _LONG_OUTAGE_SECONDS)
    _pause_site(cluster, sites["a"])
    publisher = cluster.get_publisher()
    with cluster.record_fault(VOTER_LOSS_KIND, publisher):
        with cluster.cut_off_node(publisher):
            publisher.stop()
            publisher.erase_disk()
            _wait(cluster, _VOTER_REPLACEMENT_SECONDS)
            _cut_all_power(cluster, [node for node in cluster.nodes if node is not publisher])
        publisher.start()


def _wait(cluster: Cluster, seconds: float) -> None:
    cluster.supervise_nodes(seconds, seconds)


def _cut_site_power(cluster: Cluster, nodes: list[Node], seconds: float) -> None:
    """A machine without power refuses no connection, so the site is also cut off."""
    with cluster.record_fault(DOMAIN_LOSS_KIND, *nodes):
        with cluster.cut_off_nodes(nodes):
            cut_time = time.time()
            for node in nodes:
                node.send_signal(signal.SIGKILL)
            for node in nodes:
                node.stop()
            discard_unsynchronized_writes(cluster, nodes, cut_time)
            _wait(cluster, seconds)
        for node in nodes:
            node.start()
    _wait(cluster, _INTERVAL_SECONDS)


def _cut_all_power(cluster: Cluster, nodes: list[Node]) -> None:
    cut_power_of_nodes(cluster, "power_loss_all", nodes)
    _wait(cluster, _INTERVAL_SECONDS)
    if names := [
        node.directory.name for node in nodes if not cluster.operator.is_ready(node.index)
    ]:
        raise RuntimeError(f"{names} are not ready {_INTERVAL_SECONDS} s after the power loss")


def _partition_site(
    cluster: Cluster, nodes: list[Node], *, is_inbound: bool, is_outbound: bool
) -> None:
    outbound = [(node, other) for node in nodes for other in cluster.nodes if other not in nodes]
    links = outbound * is_outbound + [(other, node) for node, other in outbound] * is_inbound
    with cluster.record_fault("partition_site", *nodes), cluster.cut_links(links):
        _wait(cluster, _PARTITION_SECONDS)
    _wait(cluster, _INTERVAL_SECONDS)


def _pause_site(cluster: Cluster, nodes: list[Node]) -> None:
    with cluster.record_fault("pause_site", *nodes):
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        _wait(cluster, _PAUSE_SECONDS)
        for node in nodes:
            node.send_signal(signal.SIGCONT)
    _wait(cluster, _INTERVAL_SECONDS)
