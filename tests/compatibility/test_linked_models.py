"""Revocations on installations that release 0.2.0 linked."""

from pathlib import Path

import pytest

from fedpace.deployment.connection import load_connection
from fedpace.deployment.launcher import LocalCluster
from tests.support.installations import copy_admin_directory, restart_node, run_fedpace
from tests.support.ports import reserve_base_port
from tests.support.raw_device import RawDevice, get_admin_json
from tests.support.waiting import wait_until

pytestmark = pytest.mark.parametrize("old_release", [2], indirect=True, ids=["format_2"])


@pytest.fixture
def clusters(old_release, tmp_path):
    """`tmp_path / "operator"` is a copy of the first one's `admin/` from before the link."""
    with old_release.start_cluster(tmp_path / "first", 1) as first:
        copy_admin_directory(first, tmp_path / "operator")
        old_release.run_fedpace(
            *("init", tmp_path / "second", "--name=second", "--parameter-count=4"),
            *(f"--base-port={reserve_base_port()}", "--credentials-from", first.directory),
        )
        second = LocalCluster(tmp_path / "second")
        try:
            second.start_node("node1", old_release.environment)
            second.wait_until_ready()
            yield first, second
        finally:
            second.stop_nodes(timeout_seconds=0)


def upgrade_installation(cluster):
    restart_node(cluster, "node1")
    wait_until(lambda: get_admin_json(cluster.connection, "metadata")["format_version"] >= 3)


def check_revocation(clusters, token):
    for cluster in clusters:
        device = RawDevice(cluster.connection, "meter")
        device.token = token
        if (status := device.send_request("check-in/meter").status) == 200:
            pytest.fail(f"the model {cluster.connection.model_name!r} accepts the revoked token")
        assert status == 401


def test_link_merges_separate_revocations_from_before_the_upgrade(old_release, clusters):
    first, second = (cluster.directory for cluster in clusters)
    old_release.run_fedpace("link", first, second, "--remove")
    old_release.run_fedpace("revoke", first, "meter", "--yes")
    token = load_connection(first).get_device_token("meter")
    old_release.run_fedpace("revoke", second, "meter", "--yes")
    for cluster in clusters:
        upgrade_installation(cluster)
    run_fedpace("link", first, second)
    check_revocation(clusters, token)


def test_second_operator_detects_a_link_from_before_the_upgrade(clusters, tmp_path):
    for cluster in clusters:
        upgrade_installation(cluster)
    result = run_fedpace("revoke", tmp_path / "operator", "meter", "--yes", expected_status=1)
    assert "the linked model 'second' does not" in result.stderr


@pytest.mark.timeout(180)
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(pytest.fail.Exception, match="accepts the revoked"),
    reason="release 0.2.0 logs no links",
)
def test_second_operator_detects_a_link_that_only_a_remote_admin_directory_has(clusters, tmp_path):
    for cluster in clusters:
        (cluster.directory / "admin/linked.json").unlink()  # A node cannot read a remote admin/.
        upgrade_installation(cluster)
    token = clusters[0].connection.get_device_token("meter")
    result = run_fedpace("revoke", tmp_path / "operator", "meter", "--yes", expected_status=None)
    if result.returncode:
        assert "the linked model 'second' does not" in result.stderr
    else:
        check_revocation(clusters, token)


def test_link_changes_only_a_file_that_neither_a_node_nor_an_earlier_copy_has(
    old_release, tmp_path
):
    """`revoke` from that copy must fail with the link, and succeed without it."""
    with old_release.start_cluster(tmp_path / "first", 1) as first:
        old_release.run_fedpace("revoke", first.directory, "meter", "--yes")

        def read_evidence():
            paths = filter(Path.is_file, (first.directory / "admin").rglob("*"))
            files = {path.name: path.read_bytes() for path in paths}
            return files, get_admin_json(first.connection, "metadata")

        files, metadata = read_evidence()
        old_release.run_fedpace(
            *("init", tmp_path / "second", "--name=second", "--parameter-count=4"),
            *(f"--base-port={reserve_base_port()}", "--credentials-from", first.directory),
        )
        linked_files, linked_metadata = read_evidence()
    assert {name for name, _ in linked_files.items() - files.items()} == {"linked.json"}
    assert linked_metadata == metadata
