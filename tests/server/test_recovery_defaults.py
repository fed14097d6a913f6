"""Export, import and settings are safe without an option that the operator has to know about."""

import re
import shutil
import stat

import pytest

from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.overrides import override_settings
from fedpace.ledger.settings import Settings
from tests.server.test_stale_data import send_position
from tests.support.installations import copy_admin_directory, run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.raw_device import RawDevice, assert_refusal
from tests.support.traffic import FAST_SETTINGS, run_json, upload_and_resolve
from tests.support.waiting import wait_until


def test_paused_export_does_not_reuse_version_numbers_by_default(start_cluster, tmp_path):
    """The export cannot tell that the installation was resumed, and has published since."""
    source, export = start_cluster(settings=FAST_SETTINGS), tmp_path / "export"
    run_fedpace("pause", source.directory, "--yes")
    run_fedpace("export", source.directory, export)
    result = run_fedpace("import", export, tmp_path / "restored", expected_status=1)
    assert "--next-version" in result.stderr
    assert "--keep-version" in result.stderr


@pytest.mark.parametrize("is_hook_changed", [False, True])
def test_move_does_not_lower_the_inference_version(
    start_cluster, tmp_path, monkeypatch, is_hook_changed
):
    """A paused installation still offers its last version once the hook has scored it."""
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY), prepend=":")
    monkeypatch.setenv("RELEASE_PATH", str(release_path := tmp_path / "release"))
    hook = "evaluation.hook=tests.support.hooks:wait_for_release"
    failing_hook = "evaluation.hook=math:sqrt"
    source = start_cluster(settings=[*FAST_SETTINGS, failing_hook if is_hook_changed else hook])
    upload_and_resolve(source.connection, "meter")
    if is_hook_changed:
        log_path = source.get_log_path("node1")
        wait_until(
            lambda: any(
                "evaluation failed" in line and re.search(r"version\W+1\b", line)
                for line in log_path.read_text().splitlines()
            )
        )
        run_fedpace("config", "set", source.directory, hook, "--yes")
    run_fedpace("pause", source.directory, "--yes")
    run_fedpace("export", source.directory, tmp_path / "early")
    arguments = tmp_path / "moved", "--keep-version"
    result = run_fedpace("import", tmp_path / "early", *arguments, expected_status=1)
    assert "before the hook had scored version=1" in result.stderr

    release_path.touch()
    wait_until(lambda: RawDevice(source.connection, "meter").check_in()["inference_version"] == 1)
    run_fedpace("export", source.directory, tmp_path / "late")
    run_fedpace("import", tmp_path / "late", *arguments)


def test_move_refuses_an_export_from_before_a_change_of_hook(start_cluster, tmp_path):
    source = start_cluster(settings=[*FAST_SETTINGS, "evaluation.hook=math:sqrt"])
    upload_and_resolve(source.connection, "meter")
    wait_until(lambda: run_json("versions", source.directory)[0].get("is_accepted") is False)
    run_fedpace("pause", source.directory, "--yes")
    run_fedpace("export", source.directory, early_export := tmp_path / "early")
    options = "--base-port=0", "--keep-version", "--credentials-from", source.directory
    run_fedpace("config", "set", source.directory, "max_staleness=999", "--yes")
    run_fedpace("import", early_export, tmp_path / "unaffected", *options)

    run_fedpace("config", "set", source.directory, "evaluation.hook=builtins:len", "--yes")
    wait_until(lambda: RawDevice(source.connection).check_in()["inference_version"] == 1)
    result = run_fedpace("import", early_export, tmp_path / "moved", *options, expected_status=1)
    assert "validation settings, after the export" in result.stderr
    run_fedpace("export", source.directory, tmp_path / "late")
    run_fedpace("import", tmp_path / "late", tmp_path / "moved", *options)


@pytest.mark.parametrize(("is_rollback", "node_count"), [(False, 1), (True, 3)])
def test_move_detects_a_change_from_another_admin_directory(
    start_cluster, tmp_path, is_rollback, node_count
):
    source = start_cluster(settings=[*FAST_SETTINGS, "evaluation.hook=math:sqrt"])
    upload_and_resolve(source.connection, "meter")
    wait_until(lambda: run_json("versions", source.directory)[0].get("is_accepted") is False)
    copy = copy_admin_directory(source, tmp_path / "operator")
    run_fedpace("pause", copy, "--yes")
    run_fedpace("export", copy, export := tmp_path / "export")
    early = send_position(source).decode_json()
    if is_rollback:
        run_fedpace("rollback", source.directory, 0, "--yes")
    else:
        run_fedpace("config", "set", source.directory, "evaluation.hook=builtins:len", "--yes")
    wait_until(lambda: RawDevice(source.connection).check_in()["inference_version"])
    late = send_position(source).decode_json()
    arguments = "import", export, tmp_path / "moved", "--base-port=0", f"--nodes={node_count}"
    arguments += "--keep-version", "--credentials-from", copy
    assert "the old installation has" in run_fedpace(*arguments, expected_status=1).stderr

    source.stop_nodes()
    run_fedpace(*arguments)
    with LocalCluster(tmp_path / "moved") as moved:
        assert send_position(moved, early["position"]).decode_json()["version"] == 1
        assert send_position(moved, late["position"]).status == 503
        wait_until(lambda: send_position(moved, late["position"]).status == 200)
        assert send_position(moved).decode_json()["inference_version"] > late["version"]
        assert "after the export" in str(run_json("status", moved.directory)["problems"])


def test_token_revoked_after_the_export_stays_revoked(start_cluster, tmp_path):
    source, export, restored = start_cluster(), tmp_path / "export", tmp_path / "restored"
    stolen_token = source.connection.get_device_token("stolen")
    run_fedpace("export", source.directory, export)
    run_fedpace("revoke", source.directory, "stolen", "--yes")
    source.stop_nodes()
    options = "--base-port", 0, "--next-version", 9, "--credentials-from", source.directory
    run_fedpace("import", export, restored, *options)
    with LocalCluster(restored) as cluster:
        device = RawDevice(cluster.connection, "stolen")
        assert device.check_in()["version"] == 9
        device.token = stolen_token
        assert_refusal(device.send_request("check-in/stolen"), "unauthenticated")
        assert run_json("verify", restored)["last_version"] == 9


def test_export_is_private(start_cluster, tmp_path):
    run_fedpace("export", start_cluster().directory, tmp_path / "export")
    paths = [path for path in (tmp_path / "export").rglob("*") if path.is_file()]
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}


def start_archived_node(start_cluster, archive):
    """Return a node with six updates, of which some are only in the directory `archive`."""
    archive.mkdir()
    source = start_cluster(
        settings=[*FAST_SETTINGS, "seal_bytes=1024", f"retention.archive_url={archive}"],
        node_assignments=["storage.max_file_bytes=1"],
    )
    for _ in range(6):
        upload_and_resolve(source.connection, "meter")
    files_directory = source.directory / "node1/data/files"
    wait_until(lambda: len(list(files_directory.glob("payload-*"))) < 6)
    return source


@pytest.mark.parametrize("is_moved", [False, True])
def test_offline_export_reads_the_archive(start_cluster, tmp_path, is_moved):
    source = start_archived_node(start_cluster, archive := tmp_path / "archive")
    if is_moved:
        (moved := tmp_path / "moved").mkdir()
        assignments = "seal_bytes=1000000", f"retention.archive_url={moved}"
        run_fedpace("config", "set", source.directory, *assignments, "--yes")
    source.stop_nodes()
    if is_moved:
        shutil.copytree(archive, moved, dirs_exist_ok=True)
        shutil.rmtree(archive)
        archive = moved
    assert not any(path.stat().st_mode & 0o077 for path in archive.rglob("*"))
    run_fedpace("export", "--offline", source.directory, tmp_path / "export")
    assert run_json("verify", tmp_path / "export")["update_count"] == 6

    archive.rename(tmp_path / "lost")
    arguments = "export", "--offline", source.directory, tmp_path / "partial"
    assert "no intact copy" in run_fedpace(*arguments, expected_status=1).stderr


def test_import_that_keeps_the_archive_reads_the_earlier_one(start_cluster, tmp_path):
    source = start_archived_node(start_cluster, archive := tmp_path / "archive")
    (current := tmp_path / "current").mkdir()
    assignments = "seal_bytes=1000000", f"retention.archive_url={current}"
    run_fedpace("config", "set", source.directory, *assignments, "--yes")
    source.stop_nodes()
    unmounted = archive.rename(tmp_path / "unmounted")
    run_fedpace("export", "--offline", source.directory, tmp_path / "export", expected_status=1)
    unmounted.rename(archive)
    options = "--base-port=0", "--next-version=99", "--keep-archive"
    run_fedpace("import", tmp_path / "export", tmp_path / "new", *options)
    with LocalCluster(tmp_path / "new"):
        assert run_json("verify", tmp_path / "new")["update_count"] == 6


def test_retired_archive_is_not_read_offline_and_the_import_names_it(start_cluster, tmp_path):
    source = start_archived_node(start_cluster, archive := tmp_path / "archive")
    assignments = "retention.archive_url=", f"retention.retired_archive_urls=['{archive}']"
    run_fedpace("config", "set", source.directory, "seal_bytes=1000000", *assignments, "--yes")
    source.stop_nodes()
    arguments = "export", "--offline", source.directory, tmp_path / "export"
    assert "no intact copy" in run_fedpace(*arguments, expected_status=1).stderr
    result = run_fedpace("import", tmp_path / "export", tmp_path / "new", "--next-version=99")
    assert f"erases nothing from {archive}" in result.stdout


@pytest.mark.parametrize(
    ("current", "assignment", "is_irreversible"),
    [
        (["retention.prune_after_versions=9"], "retention.archive_url=", True),
        (["retention.prune_after_versions=9"], "retention.archive_url=/other", False),
        ([], "retention.archive_url=", False),
    ],
)
def test_pruning_without_its_archive_needs_confirmation(current, assignment, is_irreversible):
    settings = override_settings(Settings(), ["retention.archive_url=/archive", *current])
    effects = settings.list_irreversible_effects(override_settings(settings, [assignment]))
    assert bool(effects) == is_irreversible
