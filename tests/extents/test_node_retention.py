"""Retention on real nodes, with crashes at its failpoints."""

import shutil
from pathlib import Path

import pytest

from tests.support.installations import restart_node
from tests.support.traffic import (
    FAST_SETTINGS,
    get_status,
    run_json,
    upload_and_resolve,
)
from tests.support.waiting import wait_until

_SMALL_FILES = ["storage.max_file_bytes=1", "storage.archive_takeover_seconds=0.5"]


def _list_payload_files(cluster, name: str) -> list[Path]:
    return list((cluster.directory / name / "data" / "files").glob("payload-*"))


def _get_storage(cluster, name: str):
    return get_status(cluster.connection).nodes[name].storage


@pytest.mark.parametrize(
    "failpoint",
    [
        "archive.after_upload",
        "archive.before_record",
        "archive.after_record",
        "extent.after_delete",
    ],
)
def test_history_replays_after_a_crash_while_archiving(start_cluster, tmp_path, failpoint) -> None:
    cluster = start_cluster(
        settings=[*FAST_SETTINGS, "seal_bytes=1024", f"retention.archive_url={tmp_path}/archive"],
        node_assignments=_SMALL_FILES,
    )
    for index in range(8):
        upload_and_resolve(cluster.connection, f"device-{index}")
    assert len(_list_payload_files(cluster, "node1")) == 8  # The archive does not exist yet.
    cluster.stop_nodes()
    (tmp_path / "archive").mkdir()
    cluster.start_node("node1", {"FEDPACE_FAILPOINT": f"{failpoint}:1"})
    wait_until(cluster.remove_exited_nodes)
    cluster.start_node("node1")
    cluster.wait_until_ready()
    wait_until(lambda: len(_list_payload_files(cluster, "node1")) <= 4)
    report = run_json("verify", cluster.directory)
    assert (report["verified_version_count"], report["update_count"]) == (9, 8)


def test_pruned_cluster_refills_an_empty_disk_and_replays(start_cluster) -> None:
    cluster = start_cluster(
        node_count=3,
        settings=[*FAST_SETTINGS, "retention.prune_after_versions=4"],
        node_assignments=_SMALL_FILES,
    )
    for index in range(20):
        upload_and_resolve(cluster.connection, f"device-{index}")
    wait_until(lambda: len(_list_payload_files(cluster, "node3")) <= 12)
    cluster.kill_node("node3")
    shutil.rmtree(cluster.directory / "node3" / "data")
    cluster.start_node("node3")
    cluster.wait_until_ready()
    wait_until(lambda: not _get_storage(cluster, "node3").is_repairing)
    assert _get_storage(cluster, "node3").lost_count == 0
    assert len(_list_payload_files(cluster, "node3")) >= 4
    report = run_json("verify", cluster.directory)
    assert 0 < report["first_version"] <= 16
    assert report["verified_version_count"] == 21 - report["first_version"]


def test_full_disk_is_archived_before_the_records_reach_seal_bytes(start_cluster, tmp_path) -> None:
    cluster = start_cluster(
        settings=[*FAST_SETTINGS, f"retention.archive_url={tmp_path}"],
        node_assignments=[*_SMALL_FILES, "storage.reserved_disk_bytes=1234"],
    )
    for index in range(3):
        upload_and_resolve(cluster.connection, f"device-{index}")
    config_path = cluster.directory / "node1" / "node.toml"
    config_path.write_text(config_path.read_text().replace("= 1234\n", f"= {1 << 62}\n"))
    restart_node(cluster, "node1")
    wait_until(lambda: not _list_payload_files(cluster, "node1"))
