"""Rollbacks and pins through the commands, as devices and operators see them."""

import pytest

from fedpace.deployment.launcher import LocalCluster
from tests.support.installations import run_fedpace
from tests.support.raw_device import send_request
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    get_status,
    open_device,
    run_json,
    upload_and_resolve,
)
from tests.support.waiting import wait_until


def train_and_check_in(connection, count=2):
    for _ in range(count):
        upload_and_resolve(connection, "meter")
    with open_device(connection, "observer") as device:
        return device.check_in()


def test_rollback_holds_until_it_is_unpinned(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS)
    connection, directory = cluster.connection, cluster.directory
    initial_digest = train_and_check_in(connection, 0).inference_digest
    train_and_check_in(connection)
    assert "until `fedpace unpin" in run_fedpace("rollback", directory, 0, "--yes").stdout
    cluster.kill_node("node1")
    cluster.start_node("node1")
    cluster.wait_until_ready()
    check_in = train_and_check_in(connection)
    assert (check_in.version, check_in.inference_version) == (5, 3)
    assert check_in.inference_digest == initial_digest

    assert "version 3 has been pinned" in run_fedpace("status", directory).stdout
    assert run_json("status", directory)["pin"]["accepted_version"] == 5
    for path, text in [("/metrics", b"fedpace_is_pinned 1"), ("/dashboard", b"has been pinned")]:
        assert text in send_request(connection, path, token=connection.admin_token).body

    run_fedpace("unpin", directory)
    assert train_and_check_in(connection).inference_version == 7
    assert get_status(connection).pin is None
    run_fedpace("rollback", directory, 0, "--yes", "--no-pin")
    assert train_and_check_in(connection).inference_version == 10
    kinds = [event["kind"] for event in run_json("events", directory)]
    assert kinds[:2] == ["rollback", "unpin"]
    assert run_json("verify", directory)["verified_version_count"] == 11


def test_pinned_version_outlasts_pruning(start_cluster):
    cluster = start_cluster(settings=[*FAST_SETTINGS, "seal_bytes=1024"])
    connection, directory = cluster.connection, cluster.directory
    train_and_check_in(connection)
    assert "version 2 until" in run_fedpace("pin", directory).stdout
    train_and_check_in(connection)
    for version, message in [(1, "fedpace rollback"), (99, "not_found")]:
        assert message in run_fedpace("pin", directory, version, "-y", expected_status=1).stderr
    run_fedpace("pin", directory, 3, "--yes")
    digest = run_json("versions", directory, "--last", 3)[0]["inference_digest"]

    def prune_pinned_version():
        upload_and_resolve(connection, "meter")
        return call_admin(connection, lambda client: client.get_metadata()).pruned_version > 3

    run_fedpace("config", "set", directory, "retention.prune_after_versions=2", "--yes")
    wait_until(prune_pinned_version)
    check_in = train_and_check_in(connection, 0)
    assert (check_in.inference_version, check_in.inference_digest) == (3, digest)
    run_fedpace("model", "export", directory, directory / "served.npz")
    run_fedpace("rollback", directory, 3, "--yes")
    assert train_and_check_in(connection).inference_digest == digest
    run_fedpace("verify", directory)


@pytest.mark.parametrize(
    ("options", "served_version"), [(["--keep-version"], 0), (["--next-version", 100], 100)]
)
def test_pin_outlasts_an_import(start_cluster, tmp_path, options, served_version):
    source = start_cluster(settings=FAST_SETTINGS)
    run_fedpace("pin", source.directory)
    digest = train_and_check_in(source.connection).inference_digest
    run_fedpace("pause", source.directory, "--yes")
    run_fedpace("export", source.directory, tmp_path / "export")
    result = run_fedpace(
        "import", tmp_path / "export", tmp_path / "new", "--base-port", 0, *options
    )
    assert "stays pinned" in result.stdout + result.stderr
    with LocalCluster(tmp_path / "new") as cluster:
        run_fedpace("resume", cluster.directory)
        check_in = train_and_check_in(cluster.connection)
    assert (check_in.inference_version, check_in.inference_digest) == (served_version, digest)


def test_import_does_not_keep_a_version_that_a_later_pin_replaced(start_cluster, tmp_path):
    source = start_cluster(settings=FAST_SETTINGS)
    run_fedpace("pin", source.directory)
    train_and_check_in(source.connection)
    run_fedpace("pause", source.directory, "--yes")
    run_fedpace("export", source.directory, tmp_path / "export")
    run_fedpace("pin", source.directory, 2, "--yes")
    options = "--base-port", 0, "--keep-version", "--credentials-from", source.directory
    result = run_fedpace(
        "import", tmp_path / "export", tmp_path / "new", *options, expected_status=1
    )
    assert "a change of the pin" in result.stderr
