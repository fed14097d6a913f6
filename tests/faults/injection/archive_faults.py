"""An outage of a directory archive, as a missing mount causes it."""

import time
from collections.abc import Callable
from typing import Any

from tests.faults.injection import disk_faults, faults
from tests.faults.injection.cluster import Cluster

# A node waits up to 30 s between attempts, and then has the backlog to archive.
_STATUS_TIMEOUT_SECONDS = 120.0
_NESTED_FAULTS = [faults.kill_all_nodes, disk_faults.erase_disk, disk_faults.restore_old_disk]


def interrupt_archive(cluster: Cluster) -> None:
    """Restart and lose nodes without the archive, for longer than the resolution deadline."""
    path = cluster.operator.directory.with_name("archive")
    _wait_for_status(cluster, "archive a seal", lambda first: first["storage"]["archived_sequence"])
    cluster.supervise_nodes(5, 5)
    with cluster.record_fault("archive_outage", *cluster.nodes) as event:
        unmounted_path = path.rename(path.with_name("unmounted-archive"))
        try:
            for fault in cluster.generator.sample(_NESTED_FAULTS, len(_NESTED_FAULTS)):
                fault(cluster)
                cluster.wait_until_restored()
            while time.monotonic() < event.start + cluster.run.resolution_deadline_seconds + 2:
                cluster.supervise_nodes(1, 1)
            status = _wait_for_status(cluster, "report maintenance_failing", _is_failing)
        finally:
            unmounted_path.rename(path)
    _wait_for_status(
        cluster,
        f"archive sequence={status['sequence']}",
        lambda later: later["storage"]["archived_sequence"] >= status["sequence"],
    )
    _wait_for_status(cluster, "clear maintenance_failing", lambda later: not _is_failing(later))
    cluster.supervise_nodes(2, 2)


def _is_failing(status: dict[str, Any]) -> bool:
    return any(problem["code"] == "maintenance_failing" for problem in status["problems"])


def _wait_for_status(
    cluster: Cluster, description: str, predicate: Callable[[dict[str, Any]], object]
) -> dict[str, Any]:
    """Return the first node's own status once it satisfies `predicate`."""
    deadline, name = time.monotonic() + _STATUS_TIMEOUT_SECONDS, cluster.nodes[0].directory.name
    while not ((status := cluster.operator.get_status(0)) and predicate(status["nodes"][name])):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{name} did not {description}: status={status}")
        cluster.supervise_nodes(0.2, 0.2)
    return dict(status["nodes"][name])
