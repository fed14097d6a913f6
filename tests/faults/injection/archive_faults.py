"""An outage of a directory archive, as a missing mount causes it, and a change of the archive."""

import json
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tests.faults.injection import disk_faults, faults
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.operator import run_fedpace

# A node waits up to 30 s between attempts, and then has the backlog to archive.
_STATUS_TIMEOUT_SECONDS = 120.0
_NESTED_FAULTS = [faults.kill_all_nodes, disk_faults.erase_disk, disk_faults.restore_old_disk]


def interrupt_archive(cluster: Cluster) -> None:
    """Restart and lose nodes without the archive, for longer than the resolution deadline."""
    path = _get_archive_path(cluster)
    cluster.supervise_nodes(5, 5)
    _wait_until_archived(cluster)
    with cluster.record_fault("archive_outage", *cluster.nodes) as event:
        unmounted_path = path.rename(path.with_name("unmounted-archive"))
        try:
            for fault in cluster.generator.sample(_NESTED_FAULTS, len(_NESTED_FAULTS)):
                fault(cluster)
                cluster.wait_until_restored()
            while time.monotonic() < event.start + cluster.run.resolution_deadline_seconds + 2:
                cluster.supervise_nodes(1, 1)
            _wait_for_status(cluster, "report maintenance_failing", _is_failing)
        finally:
            unmounted_path.rename(path)
    _wait_until_archived(cluster)
    _wait_for_status(cluster, "clear maintenance_failing", lambda later: not _is_failing(later))
    cluster.supervise_nodes(2, 2)


def ensure_archive_outage(cluster: Cluster) -> None:
    if not any(event.kind == "archive_outage" for event in cluster.run.events):
        interrupt_archive(cluster)
        cluster.wait_until_restored()


def wait_for_archived_version(cluster: Cluster, sequence: int) -> None:
    """Wait until record `sequence` is archived, and for later versions, which date that event."""
    version = _wait_for_archived_sequence(cluster, sequence)["version"]
    _wait_for_status(
        cluster, f"pass version={version + 2}", lambda status: status["version"] > version + 2
    )


def read_sequence(cluster: Cluster) -> int:
    return int(_wait_for_status(cluster, "answer", bool)["sequence"])


def replace_archive(cluster: Cluster) -> None:
    """Change `archive_url`, restart all nodes, and retire the old archive."""
    installation, old_path = cluster.operator.directory, _get_archive_path(cluster)
    (new_path := installation / "new-archive").mkdir()
    _wait_until_archived(cluster)
    run_fedpace("config", "set", installation, f"retention.archive_url={new_path}", "--yes")
    faults.kill_all_nodes(cluster)
    cluster.wait_until_restored()
    _wait_until_archived(cluster)
    shutil.copytree(old_path, new_path, dirs_exist_ok=True)
    shutil.rmtree(old_path)


def _get_archive_path(cluster: Cluster) -> Path:
    settings = json.loads(run_fedpace("config", "show", cluster.operator.directory, "--json"))
    return Path(settings["retention"]["archive_url"])


def _wait_until_archived(cluster: Cluster) -> None:
    """Wait until every record so far is in the archive."""
    _wait_for_archived_sequence(cluster, read_sequence(cluster))


def _wait_for_archived_sequence(cluster: Cluster, sequence: int) -> dict[str, Any]:
    return _wait_for_status(
        cluster,
        f"archive sequence={sequence}",
        lambda status: status["storage"]["archived_sequence"] >= sequence,
    )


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
