"""Replaces the installation by an import of its export, as docs/guides/backup.md describes.

Devices keep sending requests throughout. Uploads are paused first, so no update may be lost.
"""

import functools
import shutil

from tests.faults.history import Event
from tests.faults.injection import disk_faults, faults
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.operator import run_fedpace

_VERSION_GAP = 1000
_LATER_FAULTS = [faults.kill_node, faults.kill_all_nodes, *disk_faults.DATA_LOSS_FAULTS]


def import_installation(cluster: Cluster, *, is_recovery: bool) -> None:
    """Move the cluster, or with `is_recovery` recover it from one voter's disk."""
    operator, installation = cluster.operator, cluster.operator.directory
    index = sum(event.kind == "import" for event in cluster.run.events)
    export_directory = installation.with_name(f"import-{index}")
    new_directory = installation.with_name("new-installation")
    with operator.hold_pause():
        cluster.supervise_nodes(1, 2)
        status = operator.get_any_status()
        if not is_recovery:
            run_fedpace("export", installation, export_directory)
        with operator.credentials_lock, cluster.record_fault("import", *cluster.nodes) as event:
            for node in cluster.nodes:
                node.stop()
            version_options: tuple[object, ...] = ("--keep-version",)
            if is_recovery:
                run_fedpace("export", "--offline", cluster.voters[1].directory, export_directory)
                version_options = ("--next-version", status["version"] + _VERSION_GAP)
            run_fedpace(
                *("import", export_directory, new_directory, *version_options),
                *("--nodes", len(cluster.nodes), "--base-port", 0),
                *("--credentials-from", installation, "--keep-archive"),
            )
            installation.rename(old_directory := installation.with_name("old-installation"))
            new_directory.rename(installation)
            operator.reload_connection()
            shutil.rmtree(old_directory)
            shutil.rmtree(export_directory / "files")
            cluster.start_nodes()
        if is_recovery:
            # The ledger shows the republished model as a rollback to the export's served version.
            version = status["inference_version"]
            cluster.run.events.append(Event("rollback", event.start, event.end, [], version))
        cluster.wait_until_restored()


def import_and_inject_faults(cluster: Cluster, *, is_recovery: bool) -> None:
    import_installation(cluster, is_recovery=is_recovery)
    for fault in cluster.generator.sample(_LATER_FAULTS, 2):
        cluster.supervise_nodes(1, 3)
        fault(cluster)
        cluster.wait_until_restored()


IMPORTS: list[faults.Fault] = [
    functools.partial(import_and_inject_faults, is_recovery=is_recovery)
    for is_recovery in (False, True)
]
