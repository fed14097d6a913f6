"""What `import` refuses, and what an imported installation may touch."""

import shutil

import pytest

from fedpace.deployment.launcher import LocalCluster
from tests.server.test_history import (
    UPDATE_COUNT,
    assert_receipts_are_kept,
    start_with_history,
)
from tests.support.installations import run_fedpace
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    get_status,
    open_device,
    run_json,
    upload_and_resolve,
)
from tests.support.waiting import wait_until

OPTIONS = "--base-port", 0, "--next-version", 1000


@pytest.fixture(scope="module")
def original(start_module_cluster, tmp_path_factory):
    cluster, receipts = start_with_history(start_module_cluster, 1)
    export_directory = tmp_path_factory.mktemp("export")
    run_fedpace("export", cluster.directory, export_directory)
    return cluster, receipts, export_directory


def get_metadata(cluster):
    return call_admin(cluster.connection, lambda client: client.get_metadata())


def copy_and_truncate(export_directory, directory, kind, length):
    shutil.copytree(export_directory, directory)
    paths = list((directory / "files").glob(f"{kind}-*"))
    assert paths
    for path in paths:
        with path.open("r+b") as file:
            file.truncate(length)


@pytest.mark.parametrize(
    ("kind", "length"),
    [
        ("model", 0),
        ("model", 5000),
        ("payload", 5000),
        ("state", 0),
        ("snapshot", 9),
        ("ledger", 0),
    ],
)
def test_damaged_export_is_refused_before_anything_is_created(original, tmp_path, kind, length):
    copy_and_truncate(original[2], tmp_path / "export", kind, length)
    result = run_fedpace(
        "import", tmp_path / "export", tmp_path / "new", *OPTIONS, expected_status=1
    )
    assert f"{kind}-node1" in result.stderr
    assert not (tmp_path / "new").exists()


@pytest.mark.parametrize(("kind", "expected_status"), [("payload", 0), ("state", 0), ("model", 1)])
def test_allow_missing_still_needs_the_current_model(original, tmp_path, kind, expected_status):
    copy_and_truncate(original[2], tmp_path / "export", kind, 0)
    arguments = "import", tmp_path / "export", tmp_path / "new", *OPTIONS, "--allow-missing"
    run_fedpace(*arguments, expected_status=expected_status)
    if expected_status == 0:
        with LocalCluster(tmp_path / "new") as cluster:
            assert upload_and_resolve(cluster.connection, "meter 0").version == 1001


def test_export_that_reported_its_missing_extents_is_imported(original, tmp_path):
    copy_and_truncate(original[2], tmp_path / "damaged", "payload", 0)
    run_fedpace("export", tmp_path / "damaged", tmp_path / "export", expected_status=1)
    run_fedpace("import", tmp_path / "export", tmp_path / "new", *OPTIONS)


def test_export_without_payloads_keeps_receipts_and_the_model(original, tmp_path):
    source, receipts, full_export = original
    export_directory = tmp_path / "export"
    run_fedpace("export", source.directory, export_directory, "--without-payloads")
    assert not list((export_directory / "files").glob("payload-*"))
    for name in ("updates.jsonl", "versions.jsonl"):
        assert (export_directory / name).read_bytes() == (full_export / name).read_bytes()
    assert "--without-payloads" in run_fedpace("verify", export_directory, expected_status=1).stderr
    run_fedpace("import", export_directory, tmp_path / "new", *OPTIONS)
    with LocalCluster(tmp_path / "new") as cluster:
        assert_receipts_are_kept(cluster.connection, receipts)
        with (
            open_device(source.connection, "a") as old,
            open_device(cluster.connection, "a") as new,
        ):
            assert new.check_in().digest == old.check_in().inference_digest
        assert upload_and_resolve(cluster.connection, "meter 0").version == 1001
        report = run_json("verify", cluster.directory)
        assert (report["first_version"], report["last_version"]) == (1000, 1001)
        wait_until(lambda: not get_status(cluster.connection).nodes["node1"].storage.is_repairing)
        assert get_status(cluster.connection).problems == []


def test_import_writes_to_the_original_archive_only_with_keep_archive(start_cluster, tmp_path):
    source, _ = start_with_history(start_cluster, 1)
    (archive := tmp_path / "archive").mkdir()
    settings = f"retention.archive_url={archive}", "retention.prune_after_versions=500"
    run_fedpace("config", "set", source.directory, *settings, "--yes")
    run_fedpace("export", source.directory, tmp_path / "export")
    source.stop_nodes()
    archived_paths = set(archive.rglob("*"))

    result = run_fedpace("import", tmp_path / "export", tmp_path / "drill", *OPTIONS)
    assert f"retention.archive_url={archive}" in result.stdout
    with LocalCluster(tmp_path / "drill") as cluster:
        retention = get_metadata(cluster).settings.retention
        assert (retention.archive_url, retention.prune_after_versions) == ("", 0)
        upload_and_resolve(cluster.connection, "meter 0")
        assert run_json("verify", cluster.directory)["update_count"] == UPDATE_COUNT + 1
    assert set(archive.rglob("*")) == archived_paths

    run_fedpace("import", tmp_path / "export", tmp_path / "restored", *OPTIONS, "--keep-archive")
    with LocalCluster(tmp_path / "restored"):
        wait_until(lambda: set(archive.rglob("*")) > archived_paths)


@pytest.mark.parametrize("node_count", [1, 3])
def test_import_copied_over_an_old_directory_refuses_the_start(start_cluster, tmp_path, node_count):
    cluster = start_cluster(node_count=node_count)
    run_fedpace("export", cluster.directory, tmp_path / "export")
    cluster.stop_nodes(timeout_seconds=0)
    run_fedpace("import", tmp_path / "export", tmp_path / "new", *OPTIONS, "--nodes", node_count)
    shutil.copytree(tmp_path / "new/node1", cluster.directory / "node1", dirs_exist_ok=True)
    cluster.start_node("node1")
    assert cluster.processes["node1"].wait(60) == 1
    assert "holds both an earlier ledger" in cluster.get_log_path("node1").read_text()


def test_import_reuses_no_version_that_the_old_admin_directory_has_seen(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_SETTINGS)
    run_fedpace("pause", cluster.directory, "--yes")
    run_fedpace("export", cluster.directory, tmp_path / "export")
    run_fedpace("resume", cluster.directory)
    version = upload_and_resolve(cluster.connection, "a").version
    cluster.stop_nodes()
    command = (
        "import",
        tmp_path / "export",
        tmp_path / "new",
        "--credentials-from",
        cluster.directory,
    )
    for option in ("--keep-version", f"--next-version={version}"):
        result = run_fedpace(*command, option, expected_status=1)
        assert f"records that version={version} was published" in result.stderr
    run_fedpace(*command, f"--next-version={version + 1}")
