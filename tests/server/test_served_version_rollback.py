"""Rollbacks to the served version while the gate withholds the later ones."""

import re

from tests.support.installations import run_fedpace
from tests.support.traffic import FAST_SETTINGS, call_admin, upload_and_resolve
from tests.support.waiting import wait_until

SETTINGS = [*FAST_SETTINGS, "validation.mode=required", "retention.prune_after_versions=2"]


def get_metadata(cluster):
    return call_admin(cluster.connection, lambda client: client.get_metadata())


def test_served_version_can_be_restored_after_pruning(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    served_digest = get_metadata(cluster).inference.digest
    wait_until(
        lambda: upload_and_resolve(cluster.connection, "a") and get_metadata(cluster).pruned_version
    )
    run_fedpace("rollback", cluster.directory, 0, "--yes")
    metadata = get_metadata(cluster)
    assert metadata.versions[metadata.version].training.digest == served_digest
    run_fedpace("verify", cluster.directory)


def test_fleet_prints_a_rollback_to_the_served_version(start_cluster, monkeypatch):
    monkeypatch.setenv("COLUMNS", "1000")
    cluster = start_cluster(settings=SETTINGS)
    upload_and_resolve(cluster.connection, "a")
    # The command fails afterwards, because this model does not have the task's tensors.
    result = run_fedpace("fleet", cluster.directory, "--yes", "--devices=1", expected_status=1)
    assert (
        re.search(r"fedpace\s+rollback\s.*? (\d+)\s", result.stdout + result.stderr, re.S)[1] == "0"
    )
