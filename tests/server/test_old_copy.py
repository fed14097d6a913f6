"""An embedded node that starts from an old copy of its directory, and false reports of one."""

import json
import re
import shlex
import shutil
from contextlib import chdir, suppress

import pytest

from fedpace.deployment.connection import load_connection
from fedpace.deployment.launcher import LocalCluster
from fedpace.server.old_copy.suspicion import SUSPICION_SECONDS, Suspicion
from tests.support.core import MemoryCoordinator
from tests.support.installations import run_fedpace
from tests.support.raw_device import RawDevice, assert_refusal, create_payload
from tests.support.waiting import wait_until

_SETTINGS = ["policy.name=fedbuff", "policy.options.buffer_size=1", "minimum_interval_seconds=0.01"]


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """A node at version 1, of which `tmp_path/copy` is a copy."""
    cluster = start_cluster(settings=_SETTINGS)
    RawDevice(cluster.connection).publish_update(create_payload())
    cluster.stop_nodes()
    shutil.copytree(cluster.directory / "node1", tmp_path / "copy")
    start_node(cluster)
    return cluster


def start_node(cluster):
    cluster.start_nodes()
    cluster.wait_until_ready()


def restore_copy(cluster, tmp_path):
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory / "node1")
    shutil.copytree(tmp_path / "copy", cluster.directory / "node1")


def start_copy_without_admin_state(cluster, tmp_path):
    """Publish version 2, lose it, and return its check-in. `admin/` is as if on another host."""
    device = RawDevice(cluster.connection)
    device.publish_update(create_payload())
    lost_base = device.check_in()
    restore_copy(cluster, tmp_path)
    (cluster.directory / "admin" / "highest_version").unlink()
    start_node(cluster)
    return lost_base


def report_version(cluster, version, device_id=None):
    device = RawDevice(cluster.connection, device_id)
    with suppress(OSError):  # The node may stop before it answers.
        headers = {"fedpace-highest-version": str(version)}
        return device.send_request(f"check-in/{device.path_segment}", headers)


def read_stop_message(cluster):
    """Wait for the node to exit, and return why it refuses the next start too."""
    wait_until(cluster.remove_exited_nodes)
    return run_fedpace("serve", cluster.directory, expected_status=1).stderr


def test_commands_in_the_refusal_recover_versions_and_revocations(cluster, tmp_path):
    revoked = RawDevice(cluster.connection, "stolen")
    revoked.publish_update(create_payload())
    run_fedpace("revoke", cluster.directory, "stolen", "--yes")
    restore_copy(cluster, tmp_path)
    message = run_fedpace("serve", cluster.directory, expected_status=1).stderr
    assert re.search("old copy: it ends at version=1, but .* records version=2", message)
    export_command, import_command = map(shlex.split, re.findall("`fedpace ([^`]+)`", message))
    with chdir(tmp_path):
        run_fedpace(*export_command)
        run_fedpace(*import_command, "--base-port=0")
    with LocalCluster(tmp_path / "NEW_DIRECTORY") as recovered:
        device = RawDevice(recovered.connection)
        assert device.publish_update(create_payload())["version"] > 2
        revoked.connection = recovered.connection
        assert_refusal(revoked.send_request("check-in/stolen"), "unauthenticated")


def test_lost_revocation_alone_refuses_the_start(cluster, tmp_path):
    run_fedpace("revoke", cluster.directory, "stolen", "--yes")
    restore_copy(cluster, tmp_path)
    assert "later revocation" in run_fedpace("serve", cluster.directory, expected_status=1).stderr


@pytest.mark.parametrize("evidence", ["check_in", "future_base", "reused_version"])
def test_one_device_stops_an_old_copy(cluster, tmp_path, evidence):
    lost_base = start_copy_without_admin_state(cluster, tmp_path)
    if evidence == "reused_version":
        RawDevice(cluster.connection).publish_update(create_payload(2))
    if evidence == "check_in":
        response = report_version(cluster, 2, "meter-7")
        assert response is None or response.status == 503
    else:
        with suppress(OSError):
            RawDevice(cluster.connection, "meter-7").upload_payload(lost_base, create_payload())
    assert "device 'meter-7' holds a version=2" in read_stop_message(cluster)


def test_command_from_another_host_stops_an_old_copy(cluster, tmp_path):
    remote_directory = shutil.copytree(cluster.directory / "admin", tmp_path / "remote")
    RawDevice(load_connection(remote_directory)).publish_update(create_payload())
    run_fedpace("status", remote_directory)
    start_copy_without_admin_state(cluster, tmp_path)
    assert "old copy" in run_fedpace("status", remote_directory, expected_status=1).stderr
    assert "admin/ records version=2" in read_stop_message(cluster)


def test_faulty_devices_cannot_keep_a_healthy_node_down(cluster):
    for device_id, version in [("a", 2), ("a", 3), ("b", 2), ("c", 10**12), ("d", "x")]:
        assert report_version(cluster, version, device_id).status == 200
    problems = json.loads(run_fedpace("status", cluster.directory, "--json").stdout)["problems"]
    assert [problem["code"] for problem in problems] == ["old_copy_suspected"]
    report_version(cluster, 2, "c")
    command = re.findall("`fedpace ([^`]+)`", read_stop_message(cluster))[-1]
    run_fedpace(*shlex.split(command))
    start_node(cluster)
    assert [report_version(cluster, 2, name).status for name in "abcd"] == [200] * 4
    RawDevice(cluster.connection).publish_update(create_payload())


@pytest.mark.parametrize(
    ("is_copy", "version", "now_seconds", "has_other_digest", "is_counted"),
    [
        (True, 160, 1, False, True),
        (True, 161, 1, False, False),
        (True, 1, SUSPICION_SECONDS, False, False),
        (True, 1, 1, True, True),
        (True, 0, 1, True, False),
        (False, 1, 1, True, False),
    ],
)
def test_only_a_version_that_may_have_been_lost_counts(
    is_copy, version, now_seconds, has_other_digest, is_counted
):
    """60 s allow 60 paced versions, and 100 others."""
    suspicion = Suspicion()
    suspicion.add_downtime(MemoryCoordinator().state.metadata, 60, 0)
    suspicion.is_copy = is_copy
    suspicion.add_claim("a", version, now_seconds, has_other_digest=has_other_digest)
    assert (bool(suspicion.claims), bool(suspicion.stop_cause)) == (is_counted, is_counted)
