"""Sealing, restart, verification, export and import, on real nodes."""

import json

import msgspec
import pytest

from fedpace.deployment.launcher import LocalCluster
from fedpace.ledger.records import PauseRecord, SealPage
from tests.support.installations import run_fedpace
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    open_device,
    run_json,
    upload_and_resolve,
)
from tests.support.waiting import wait_until

SETTINGS = [*FAST_SETTINGS, "seal_bytes=1024", "max_staleness=2", "policy.options.momentum=0.5"]
UPDATE_COUNT = 12


def start_with_history(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count, settings=SETTINGS)
    connection = cluster.connection
    receipts = [
        upload_and_resolve(connection, f"meter {index % 3}") for index in range(UPDATE_COUNT)
    ]

    def get_last_sealed_version():
        source = call_admin(connection, lambda client: client.open_history())
        return source.history.seals[-1].version

    wait_until(lambda: get_last_sealed_version() > UPDATE_COUNT // 2)
    return cluster, receipts


def assert_receipts_are_kept(connection, receipts):
    for index, expected in enumerate(receipts):
        with open_device(connection, f"meter {index % 3}") as device:
            actual = device.get_receipt(expected.base_version)
            assert device.get_receipt(expected.base_version + 1) is None
        assert actual == msgspec.structs.replace(expected, current_version=actual.current_version)


@pytest.mark.parametrize("node_count", [1, 3])
def test_receipts_and_versions_survive_sealing_and_a_crash(start_cluster, node_count):
    cluster, receipts = start_with_history(start_cluster, node_count)
    for name in list(cluster.processes):
        cluster.kill_node(name)
    cluster.start_nodes()
    cluster.wait_until_ready()
    assert_receipts_are_kept(cluster.connection, receipts)
    with open_device(cluster.connection, "meter 0") as device:
        assert device.download_version(1, "training").weights[0] == pytest.approx(0.01)
    assert upload_and_resolve(cluster.connection, "meter 0").version == UPDATE_COUNT + 1
    report = run_json("verify", cluster.directory)
    assert (report["verified_version_count"], report["update_count"]) == (14, 13)
    assert run_json("verify", cluster.directory, "--from-version", 12)["first_version"] > 0


def test_paused_export_moves_to_a_cluster_with_its_receipts(start_cluster, tmp_path):
    source, receipts = start_with_history(start_cluster, 1)
    call_admin(source.connection, lambda client: client.commit_record(PauseRecord(0, True)))
    run_fedpace("export", source.directory, tmp_path / "export")
    source.stop_nodes()
    updates = list(map(json.loads, (tmp_path / "export/updates.jsonl").read_text().splitlines()))
    assert [(update["device_id"], update["version"], update["weight"]) for update in updates] == [
        (f"meter {index % 3}", receipt.version, receipt.weight)
        for index, receipt in enumerate(receipts)
    ]
    arguments = "--nodes", 3, "--base-port", 0, "--credentials-from", source.directory
    run_fedpace("import", tmp_path / "export", tmp_path / "moved", "--keep-version", *arguments)
    with LocalCluster(tmp_path / "moved") as cluster:
        connection = cluster.connection
        assert connection.get_device_token("a") == source.connection.get_device_token("a")
        assert_receipts_are_kept(connection, receipts)
        assert call_admin(connection, lambda client: client.commit_record(PauseRecord(2, False)))
        assert upload_and_resolve(connection, "meter 0").version == UPDATE_COUNT + 1
        assert run_json("verify", cluster.directory)["verified_version_count"] == 14


@pytest.mark.parametrize("node_count", [1, 3])
def test_one_stopped_node_restores_after_a_version_jump(start_cluster, tmp_path, node_count):
    source, receipts = start_with_history(start_cluster, node_count)
    source.stop_nodes()
    export, restored = tmp_path / "export", tmp_path / "restored"
    run_fedpace("export", "--offline", source.directory / "node1", export)
    refusal = run_fedpace("import", export, restored, "--keep-version", expected_status=1)
    assert "not taken while paused" in refusal.stderr
    arguments = "import", export, restored, "--base-port", 0, "--next-version", 1000
    if node_count > 1:
        assert "from a cluster of 3" in run_fedpace(*arguments, expected_status=1).stderr
    run_fedpace(*arguments, "--nodes", 1)
    with LocalCluster(restored) as cluster:
        assert_receipts_are_kept(cluster.connection, receipts)
        assert upload_and_resolve(cluster.connection, "meter 0").version == 1001
        report = run_json("verify", restored)
    assert (report["verified_version_count"], report["last_version"]) == (15, 1001)


def test_history_with_paged_seals_is_exported_and_imported(start_cluster, tmp_path):
    source, receipts = start_with_history(start_cluster, 1)

    def upload_and_check_for_page():
        receipts.append(upload_and_resolve(source.connection, f"meter {len(receipts) % 3}"))
        history = call_admin(source.connection, lambda client: client.open_history()).history
        return isinstance(history.seals[0], SealPage)

    wait_until(upload_and_check_for_page)
    source.stop_nodes()
    export, restored = tmp_path / "export", tmp_path / "restored"
    run_fedpace("export", "--offline", source.directory / "node1", export)
    run_fedpace("import", export, restored, "--base-port", 0, "--next-version", 1000)
    with LocalCluster(restored) as cluster:
        assert_receipts_are_kept(cluster.connection, receipts)
        with open_device(cluster.connection, "meter 0") as device:
            assert device.download_version(1, "training").weights[0] == pytest.approx(0.01)
        assert run_json("verify", restored)["verified_version_count"] == len(receipts) + 2


def test_corrupt_export_fails_verification(start_cluster, tmp_path):
    source, _ = start_with_history(start_cluster, 1)
    run_fedpace("export", source.directory, tmp_path)
    assert run_json("verify", tmp_path)["verified_version_count"] == UPDATE_COUNT + 1
    path = next((tmp_path / "files").glob("payload-*"))
    path.write_bytes(b"\xff" + path.read_bytes()[1:])
    assert "no intact copy" in run_fedpace("verify", tmp_path, expected_status=1).stderr
