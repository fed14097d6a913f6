"""A node with several device blocks crashes during its seals, prunes, and is exported."""

import pytest

from benchmarks.generated_devices import generate_devices
from fedpace.deployment.launcher import LocalCluster
from fedpace.history.sealing import DEVICE_BLOCK_ROW_COUNT
from tests.support.installations import create_test_installation, run_fedpace
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    open_device,
    run_json,
    upload_and_resolve,
)
from tests.support.waiting import wait_until

_DEVICE_COUNT = 3 * DEVICE_BLOCK_ROW_COUNT + 1000


def get_history(cluster):
    return call_admin(cluster.connection, lambda client: client.open_history()).history


def check_receipts(cluster, receipts):
    """A receipt is found through its device's row."""
    for device_id, receipt in receipts.items():
        with open_device(cluster.connection, device_id) as device:
            assert device.get_receipt(receipt.base_version).version == receipt.version


@pytest.fixture
def open_cluster():
    clusters = []

    def open_directory(directory):
        clusters.append(LocalCluster(directory))
        return clusters[-1]

    yield open_directory
    for cluster in clusters:
        cluster.kill_node("node1")


def test_changed_rows_survive_crashes_pruning_and_an_import(open_cluster, tmp_path):
    create_test_installation(tmp_path / "original", settings=FAST_SETTINGS)
    generate_devices(tmp_path / "original", first_index=0, device_count=_DEVICE_COUNT)
    cluster, receipts = open_cluster(tmp_path / "original"), {}

    def upload_updates():
        for index in range(len(receipts), _DEVICE_COUNT, DEVICE_BLOCK_ROW_COUNT):
            receipts[f"meter-{index}"] = upload_and_resolve(cluster.connection, f"meter-{index}")

    def set_retention(version_count, **options):
        assignment = f"retention.prune_after_versions={version_count}"
        run_fedpace("config", "set", cluster.directory, assignment, "--yes", **options)

    cluster.start_node("node1")
    cluster.wait_until_ready()
    for failpoint in ("seal.after_files", "seal.after_append", "seal.after_trim"):
        set_retention(0)
        upload_updates()
        cluster.kill_node("node1")
        cluster.start_node("node1", {"FEDPACE_FAILPOINT": failpoint})
        cluster.wait_until_ready()
        set_retention(6, expected_status=None)  # A seal is due, so the node may not answer.
        wait_until(lambda: cluster.processes["node1"].poll() is not None)
        cluster.start_node("node1")
        cluster.wait_until_ready()
        wait_until(lambda: (item := get_history(cluster)).seals[-1].version == item.version)
        check_receipts(cluster, receipts)
    wait_until(lambda: get_history(cluster).pruned_sequence)
    assert len(get_history(cluster).seals[-1].device_changes) == 2
    assert run_json("verify", cluster.directory)["update_count"] == 8

    run_fedpace("export", cluster.directory, tmp_path / "export")
    cluster.kill_node("node1")
    options = "--base-port", 0, "--next-version", 1000
    run_fedpace("import", tmp_path / "export", tmp_path / "imported", *options)
    cluster = open_cluster(tmp_path / "imported")
    cluster.start_node("node1")
    cluster.wait_until_ready()
    upload_updates()
    wait_until(lambda: get_history(cluster).seals[-1].device_changes)
    cluster.kill_node("node1")
    cluster.start_node("node1")
    cluster.wait_until_ready()
    check_receipts(cluster, receipts)
    run_fedpace("verify", cluster.directory)
