"""An embedded node that starts from an old copy of its directory, and false reports of one."""

import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from contextlib import chdir, suppress

import pytest

from fedpace.deployment.connection import load_connection
from fedpace.deployment.launcher import LocalCluster
from fedpace.ledger.records import ALL_NODES
from fedpace.server.old_copy.admin_state import build_position
from fedpace.server.old_copy.suspicion import SUSPICION_SECONDS, Suspicion
from tests.support.core import MemoryCoordinator
from tests.support.installations import copy_admin_directory, run_fedpace
from tests.support.raw_device import (
    RawDevice,
    assert_refusal,
    change_settings,
    create_payload,
    get_admin_json,
)
from tests.support.traffic import call_admin
from tests.support.waiting import wait_until

_SETTINGS = ["policy.name=fedbuff", "policy.options.buffer_size=1", "minimum_interval_seconds=0.01"]
_WRONG_DIGEST = hashlib.sha256().hexdigest()
_SAME_AS_OLD_COPY = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="an old copy gets the same requests"
)
_CORRECTED_FIRMWARE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="corrected firmware sends the same requests"
)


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


def start_copy_without_admin_state(cluster, tmp_path, is_snapshot=False):
    """Publish version 2, lose it, and return its check-in. `admin/` is as if on another host."""
    device = RawDevice(cluster.connection)
    device.publish_update(create_payload())
    lost_base = device.check_in()
    restore_copy(cluster, tmp_path)
    for name in ("highest_version", "ledger_position.json"):
        (cluster.directory / "admin" / name).unlink(missing_ok=True)
    if is_snapshot:  # The node then cannot tell that its files were copied.
        (cluster.directory / "node1/data/old_copy.json").unlink()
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


def list_problem_codes(cluster):
    return [problem["code"] for problem in get_admin_json(cluster.connection, "status")["problems"]]


@pytest.mark.parametrize("is_snapshot", [False, True])
@pytest.mark.parametrize("is_version_reused", [False, True])
@pytest.mark.parametrize("evidence", ["check_in", "upload"])
def test_one_device_reports_an_old_copy_and_three_stop_it(
    cluster, tmp_path, evidence, is_version_reused, is_snapshot
):
    lost_base = start_copy_without_admin_state(cluster, tmp_path, is_snapshot)
    if is_version_reused:
        RawDevice(cluster.connection).publish_update(create_payload(2))

    def send_evidence(device_id, kind=evidence):
        if kind == "check_in":
            return report_version(cluster, 2, device_id)
        with suppress(OSError):
            device = RawDevice(cluster.connection, device_id)
            return device.upload_payload(lost_base, create_payload())

    response = send_evidence("meter-5")
    if is_snapshot and is_version_reused and evidence == "check_in":
        assert list_problem_codes(cluster) == []  # A gateway may have relayed the version.
        send_evidence("meter-5", "upload")
    if not (is_snapshot or is_version_reused):
        assert response.status == 503
    assert list_problem_codes(cluster) == ["old_copy_suspected"]
    assert report_version(cluster, 1, "other").status == 200
    send_evidence("meter-6")
    send_evidence("meter-7")
    if is_version_reused and is_snapshot:  # A healthy node can see the same requests.
        assert list_problem_codes(cluster) == ["old_copy_suspected"]
        return
    if is_version_reused and evidence == "check_in":
        assert report_version(cluster, 1, "other").status == 200
        for number in (5, 6, 7):
            send_evidence(f"meter-{number}", "upload")
    assert "device 'meter-7' holds a version=2" in read_stop_message(cluster)


@pytest.mark.parametrize("is_moved", [False, True])
def test_wrong_digests_for_offered_versions_are_no_evidence(cluster, tmp_path, is_moved):
    if is_moved:
        start_copy_without_admin_state(cluster, tmp_path)
    RawDevice(cluster.connection).publish_update(create_payload())
    for device_id in "abcd":
        device = RawDevice(cluster.connection, device_id)
        base = device.check_in() | {"digest": "0" * 64}
        assert_refusal(device.upload_payload(base, create_payload()), "unknown_base")
        assert report_version(cluster, 2, device_id).status == 200
    assert list_problem_codes(cluster) == []


def test_wrong_digests_for_a_relayed_version_stop_no_healthy_node(cluster):
    (gateway := RawDevice(cluster.connection)).publish_update(create_payload())
    base = gateway.check_in() | {"digest": "0" * 64}
    for device_id in "abcd":
        response = RawDevice(cluster.connection, device_id).upload_payload(base, create_payload())
        assert_refusal(response, "unknown_base")
    gateway.publish_update(create_payload())


def test_relayed_version_stops_no_moved_node(cluster, tmp_path):
    start_copy_without_admin_state(cluster, tmp_path)
    RawDevice(cluster.connection).publish_update(create_payload())
    assert [report_version(cluster, 2, name).status for name in "abcd"] == [200] * 4


@pytest.mark.parametrize("history", ["restart", "relay"])
def test_wrong_digests_for_offered_versions_stop_no_moved_node(cluster, tmp_path, history):
    start_copy_without_admin_state(cluster, tmp_path)
    RawDevice(cluster.connection).publish_update(create_payload())
    if history == "relay":
        for device_id in "abc":
            report_version(cluster, 2, device_id)
        RawDevice(cluster.connection).publish_update(create_payload())
    version = RawDevice(cluster.connection).check_in()["version"]
    bases = {name: report_version(cluster, version, name).decode_json() for name in "abc"}
    if history == "restart":
        cluster.stop_nodes()
        start_node(cluster)
    statuses = []
    for device_id, base in bases.items():
        with suppress(OSError):  # A node that stops may close the connection.
            device = RawDevice(cluster.connection, device_id)
            statuses.append(
                device.upload_payload(base | {"digest": _WRONG_DIGEST}, create_payload()).status
            )
    assert statuses == [422] * 3


def upload_base(cluster, device_id, base):
    """Return the status, or None if the node has stopped."""
    with suppress(OSError):
        device = RawDevice(cluster.connection, device_id)
        return device.upload_payload(base, create_payload()).status


@pytest.mark.parametrize("is_snapshot", [False, pytest.param(True, marks=_CORRECTED_FIRMWARE)])
def test_copy_that_reused_a_version_stops_once_its_witnesses_send_correct_digests(
    cluster, tmp_path, is_snapshot
):
    base = start_copy_without_admin_state(cluster, tmp_path, is_snapshot)
    RawDevice(cluster.connection).publish_update(create_payload(2))
    for name in "abc":  # As if each held another lost version.
        digest = hashlib.sha256(name.encode()).hexdigest()
        assert upload_base(cluster, name, base | {"digest": digest}) == 422
    cluster.stop_nodes()
    start_node(cluster)
    statuses = [
        upload_base(cluster, name, report_version(cluster, 2, name).decode_json()) for name in "abc"
    ]
    if statuses[-1] == 200:
        pytest.fail("the old copy keeps serving")
    assert "device 'c' holds a version=2" in read_stop_message(cluster)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="without an upload on a lost version, the requests are those of a relayed version",
)
def test_snapshot_that_reused_a_version_is_reported_by_check_ins_alone(cluster, tmp_path):
    start_copy_without_admin_state(cluster, tmp_path, is_snapshot=True)
    RawDevice(cluster.connection).publish_update(create_payload(2))
    for name in "abc":
        report_version(cluster, 2, name)
    if not list_problem_codes(cluster):
        pytest.fail("the old copy has no problem")


@pytest.mark.parametrize(
    ("is_moved", "defect", "is_repaired"),
    [
        (True, "zeros", True),
        (True, "earlier_version", True),
        (True, "random", False),
        (False, "random", True),
        (False, "constant", False),
    ],
)
def test_defective_digests_behind_a_gateway_stop_no_healthy_node(
    cluster, tmp_path, is_moved, defect, is_repaired
):
    if is_moved:
        start_copy_without_admin_state(cluster, tmp_path)
    earlier_digest = (gateway := RawDevice(cluster.connection)).check_in()["digest"]
    gateway.publish_update(create_payload())
    base = gateway.check_in()
    digests = {"zeros": "0" * 64, "earlier_version": earlier_digest, "constant": _WRONG_DIGEST}
    for name in "abcd":
        assert report_version(cluster, base["version"], name).status == 200
        digest = digests.get(defect, hashlib.sha256(name.encode()).hexdigest())
        assert upload_base(cluster, name, base | {"digest": digest}) == 422
        if is_repaired:
            assert upload_base(cluster, name, base) == 200


@pytest.mark.parametrize("has_uploaded", [True, pytest.param(False, marks=_SAME_AS_OLD_COPY)])
def test_shared_wrong_digest_behind_a_gateway_stops_no_moved_node(cluster, tmp_path, has_uploaded):
    cluster.stop_nodes()
    source = (cluster.directory / "node1").rename(tmp_path / "moved")
    shutil.copytree(source, cluster.directory / "node1")
    start_node(cluster)
    (gateway := RawDevice(cluster.connection)).publish_update(create_payload())
    for name in "abc" * has_uploaded:
        assert upload_base(cluster, name, gateway.check_in()) == 200
    RawDevice(cluster.connection).publish_update(create_payload())
    base = gateway.check_in() | {"digest": _WRONG_DIGEST}
    statuses = [upload_base(cluster, name, base) for name in "abc"]
    assert statuses[:2] == [422, 422]
    if statuses[2] != 422:
        assert "device 'c' holds a version" in read_stop_message(cluster)
        pytest.fail("the healthy node has stopped")


@pytest.mark.parametrize("is_byte_order", [False, True])
def test_corrected_digests_stop_no_healthy_node(cluster, is_byte_order):
    (gateway := RawDevice(cluster.connection)).publish_update(create_payload())
    base = gateway.check_in()
    digest = bytes.fromhex(base["digest"])[::-1].hex() if is_byte_order else _WRONG_DIGEST
    for name in "abcd":
        assert upload_base(cluster, name, base | {"digest": digest}) == 422
        if is_byte_order:
            report_version(cluster, base["version"], name)
        assert upload_base(cluster, name, base) == 200


def archive_new_version(cluster):
    def read_metadata():
        return call_admin(cluster.connection, lambda client: client.get_metadata())

    def publish_and_check():
        RawDevice(cluster.connection).publish_update(create_payload())
        return read_metadata().archived_sequences.get(ALL_NODES, 0) >= sequence

    RawDevice(cluster.connection).publish_update(create_payload())
    sequence = read_metadata().sequence
    wait_until(publish_and_check)


def test_archive_stops_a_snapshot_that_no_device_reports(start_cluster, tmp_path):
    (archive := tmp_path / "archive").mkdir()
    settings = [*_SETTINGS, f"retention.archive_url={archive}", "seal_bytes=4096"]
    archive_new_version(cluster := start_cluster(settings=settings))
    cluster.stop_nodes()
    shutil.copytree(cluster.directory / "node1", tmp_path / "copy")
    start_node(cluster)
    archive_new_version(cluster)
    restore_copy(cluster, tmp_path)
    for name in ("admin/highest_version", "admin/ledger_position.json", "node1/data/old_copy.json"):
        (cluster.directory / name).unlink()
    cluster.start_nodes()
    assert "the archive has another version" in read_stop_message(cluster)
    run_fedpace("node", "confirm-current", cluster.directory)
    start_node(cluster)
    archive_new_version(cluster)


def lose_pending_update(start_cluster, tmp_path, names):
    """Return a stopped node, after the directories in `names` were restored."""
    cluster = start_cluster(settings=["policy.name=fedbuff", "minimum_interval_seconds=3600"])
    cluster.stop_nodes()
    for name in names:
        shutil.copytree(cluster.directory / name, tmp_path / name)
    start_node(cluster)
    device = RawDevice(cluster.connection)
    device.upload_payload(device.check_in(), create_payload())
    cluster.stop_nodes()
    for name in names:
        shutil.rmtree(cluster.directory / name)
        shutil.copytree(tmp_path / name, cluster.directory / name)
    return cluster


def test_upload_on_a_republished_version_hides_no_witness(start_cluster, tmp_path):
    cluster = start_cluster(settings=[*_SETTINGS[:2], "minimum_interval_seconds=3600"])
    first_base = (gateway := RawDevice(cluster.connection)).submit_update(create_payload())
    cluster.stop_nodes()
    for name in ("node1", "admin"):
        shutil.copytree(cluster.directory / name, tmp_path / name)

    def publish_versions(payload):
        start_node(cluster)
        change_settings(cluster.connection, _SETTINGS[2])
        gateway.wait_for_outcome(first_base)
        return gateway.publish_update(payload), gateway.check_in()

    republished_base, lost_base = publish_versions(create_payload())
    cluster.stop_nodes()
    for name in ("node1", "admin"):
        shutil.rmtree(cluster.directory / name)
        shutil.copytree(tmp_path / name, cluster.directory / name)
    publish_versions(create_payload(2))
    for name in "abc":  # The gateway sends its stored uploads again, in order.
        assert upload_base(cluster, name, republished_base) == 200
    assert [upload_base(cluster, name, lost_base) for name in "abc"].count(422) == 2
    assert "device 'c' holds a version=2" in read_stop_message(cluster)


def test_lost_pending_update_refuses_every_start_until_confirmed(start_cluster, tmp_path):
    cluster = lose_pending_update(start_cluster, tmp_path, ["node1"])
    for _ in range(4):
        cluster.start_nodes()
        wait_until(cluster.remove_exited_nodes)
    assert "later records" in cluster.get_log_path("node1").read_text()
    run_fedpace("node", "confirm-current", cluster.directory)
    start_node(cluster)


def test_clock_records_of_a_start_hide_no_lost_record(start_cluster, tmp_path):
    cluster, lost_counts = lose_pending_update(start_cluster, tmp_path, ["node1"]), []
    for offset_seconds in (0, 86400):
        directory = shutil.copytree(cluster.directory, tmp_path / f"offset_{offset_seconds}")
        program = (
            f"import time; time.time = lambda read=time.time: read() + {offset_seconds}\n"
            "from fedpace.cli.main import main; main()"
        )
        command = [sys.executable, "-c", program, "serve", directory]
        error = subprocess.run(
            command, capture_output=True, text=True, timeout=120, check=False
        ).stderr
        lost_counts.append(re.search(r"(\d+) later records", error)[1])
    assert lost_counts[0] == lost_counts[1]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_confirmation_by_root_leaves_its_file_to_the_owner_of_the_data(cluster):
    report_version(cluster, 2, "a")
    cluster.stop_nodes()
    data_directory = cluster.directory / "node1/data"
    try:
        os.chown(data_directory, 1, 1)
    except OSError as error:
        pytest.skip(f"cannot change a file's owner: {error}")
    run_fedpace("node", "confirm-current", cluster.directory)
    assert (data_directory / "old_copy.json").stat().st_uid == 1


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A restored copy that includes admin/ and lost no version has the same bytes as a move",
)
def test_lost_pending_update_is_reported_if_admin_was_restored_too(start_cluster, tmp_path):
    cluster = lose_pending_update(start_cluster, tmp_path, ["node1", "admin"])
    start_node(cluster)
    assert "old_copy_suspected" in list_problem_codes(cluster)


def test_command_from_another_host_stops_an_old_copy(cluster, tmp_path):
    remote_directory = copy_admin_directory(cluster, tmp_path / "remote")
    RawDevice(load_connection(remote_directory)).publish_update(create_payload())
    run_fedpace("status", remote_directory)
    start_copy_without_admin_state(cluster, tmp_path)
    assert "old copy" in run_fedpace("status", remote_directory, expected_status=1).stderr
    assert "admin/ records version=2" in read_stop_message(cluster)


def test_command_from_another_host_finds_a_lost_revocation_after_later_records(cluster, tmp_path):
    remote_directory = copy_admin_directory(cluster, tmp_path / "remote")
    run_fedpace("revoke", remote_directory, "stolen", "--yes")
    cluster.stop_nodes()
    start_node(cluster)
    run_fedpace("status", remote_directory)  # A restart alone is no evidence.
    start_copy_without_admin_state(cluster, tmp_path)
    for _ in range(5):
        RawDevice(cluster.connection).publish_update(create_payload())
    assert "old copy" in run_fedpace("status", remote_directory, expected_status=1).stderr
    assert "later records" in read_stop_message(cluster)


@pytest.mark.parametrize(("version", "lost_count"), [(5, 80), (1000, 0)])
def test_import_without_an_event_is_no_old_copy(version, lost_count):
    metadata = MemoryCoordinator().state.metadata
    metadata.sequence, metadata.version = 100, 5
    recorded = build_position(metadata, "first", incarnation=1, start_version=0)
    metadata.sequence, metadata.version = 21, version
    position = build_position(metadata, "second", incarnation=21, start_version=version)
    assert position.count_lost_records(recorded) == lost_count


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
    ("is_copy", "version", "now_seconds", "is_unconfirmed", "is_counted"),
    [
        (True, 160, 1, False, True),
        (True, 161, 1, False, False),
        (True, 1, SUSPICION_SECONDS, False, False),
        (True, 1, 1, True, False),
        (True, 0, 1, True, False),
        (False, 1, 1, True, False),
    ],
)
def test_only_a_version_that_may_have_been_lost_counts(
    is_copy, version, now_seconds, is_unconfirmed, is_counted
):
    """60 s allow 60 paced versions, and 100 others."""
    suspicion = Suspicion()
    suspicion.add_downtime(MemoryCoordinator().state.metadata, 60, 0)
    suspicion.is_copy = is_copy
    for device_id in "abc":
        suspicion.add_claim(device_id, version, now_seconds, is_confirmed=not is_unconfirmed)
    assert (bool(suspicion.claims), bool(suspicion.stop_cause)) == (is_counted, is_counted)
