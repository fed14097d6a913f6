"""An embedded node that starts from an old copy of its directory, and false reports of one."""

import hashlib
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from contextlib import chdir, suppress

import pytest

from fedpace.client.transport import Transport
from fedpace.deployment.connection import load_connection
from fedpace.deployment.launcher import LocalCluster
from fedpace.ledger.records import ALL_NODES, ClockRecord, StartRecord
from fedpace.protocol.messages import MAX_POSITION_LENGTH
from fedpace.server.stale_data import stored_state
from fedpace.server.stale_data.admin_state import build_position
from fedpace.server.stale_data.evidence import StaleDataEvidence
from tests.support.core import MemoryCoordinator
from tests.support.installations import copy_admin_directory, run_fedpace
from tests.support.raw_device import (
    RawDevice,
    assert_refusal,
    create_payload,
    get_admin_json,
)
from tests.support.traffic import call_admin, open_device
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


def start_copy_without_admin_state(cluster, tmp_path, *, is_snapshot=True):
    """Publish version 2, lose it, and return its check-in. `admin/` is as if on another host."""
    device = RawDevice(cluster.connection)
    device.publish_update(create_payload())
    lost_base = send_position(cluster).decode_json()
    restore_copy(cluster, tmp_path)
    for name in ("highest_version", "ledger_position.json"):
        (cluster.directory / "admin" / name).unlink(missing_ok=True)
    if is_snapshot:  # The files of a block-level snapshot do not show that they were restored.
        (cluster.directory / "node1/data/old_copy.json").unlink()
    start_node(cluster)
    return lost_base


def report_version(cluster, version, device_id=None):
    device = RawDevice(cluster.connection, device_id)
    with suppress(OSError):  # The node may stop before it answers.
        headers = {"fedpace-highest-version": str(version)}
        return device.send_request(f"check-in/{device.path_segment}", headers)


def send_position(cluster, position="0"):
    with suppress(OSError):
        device = RawDevice(cluster.connection, "meter")
        return device.send_request("check-in/meter", {"fedpace-position": position})


def upload_base(cluster, device_id, base, position=None):
    """Return the response, or None if the node has stopped."""
    with suppress(OSError):
        device = RawDevice(cluster.connection, device_id)
        return device.upload_payload(base, create_payload(), {"fedpace-position": position})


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


@pytest.mark.parametrize(("kind", "is_reused"), [("check_in", True), ("upload", False)])
def test_one_signed_position_stops_an_old_copy_until_confirmed(cluster, tmp_path, kind, is_reused):
    lost_base = start_copy_without_admin_state(cluster, tmp_path)
    for _ in range(5 * is_reused):  # It passes the lost version and sequence numbers.
        RawDevice(cluster.connection).publish_update(create_payload(2))
    if kind == "check_in":
        response = send_position(cluster, lost_base["position"])
    else:
        response = upload_base(cluster, "meter", lost_base, lost_base["position"])
    assert response is None or response.status == 503
    message = read_stop_message(cluster)
    assert re.search("device 'meter' was given .* at version=2", message)
    run_fedpace(*shlex.split(re.findall("`fedpace ([^`]+)`", message)[-1]))
    start_node(cluster)
    assert send_position(cluster, lost_base["position"]).status == 200


def test_positions_from_a_move_a_recovery_or_elsewhere_stop_nothing(cluster, tmp_path):
    run_fedpace("export", cluster.directory, tmp_path / "export")
    RawDevice(cluster.connection).publish_update(create_payload())
    position = send_position(cluster).decode_json()["position"]
    options = "--base-port=0", "--next-version=9", "--credentials-from", cluster.directory
    run_fedpace("import", tmp_path / "export", tmp_path / "new", *options)
    with LocalCluster(tmp_path / "new") as recovered:
        other_position = send_position(recovered, position).decode_json()["position"]
        assert list_problem_codes(recovered) == []
    cluster.stop_nodes()
    source = (cluster.directory / "node1").rename(tmp_path / "moved")
    shutil.copytree(source, cluster.directory / "node1")
    run_fedpace("node", "confirm-current", cluster.directory)
    start_node(cluster)
    for text in (position, other_position, position[::-1], position[:-1], "é" * 20, "A" * 500):
        assert send_position(cluster, text).status == 200
    assert list_problem_codes(cluster) == []
    assert "position" not in RawDevice(cluster.connection).check_in()


@pytest.mark.parametrize("kind", ["check_in", "upload", "reused_digest"])
def test_three_unsigned_claims_skip_the_lost_versions(cluster, tmp_path, kind):
    lost_base = start_copy_without_admin_state(cluster, tmp_path)
    if kind == "reused_digest":
        RawDevice(cluster.connection).publish_update(create_payload(2))
    offer = (device := RawDevice(cluster.connection)).check_in()
    for name in "aabc":
        assert device.check_in() == offer
        if kind == "check_in":
            assert_refusal(report_version(cluster, 2, name), "unavailable")
        else:
            assert_refusal(upload_base(cluster, name, lost_base), "unknown_base")
        assert list_problem_codes(cluster) == ["old_copy_suspected"]
    wait_until(lambda: device.check_in()["version"] > 10**9)
    skipped = report_version(cluster, 2, "a").decode_json()
    assert skipped["inference_digest"] == offer["inference_digest"]
    # Firmware that is always one version ahead causes no second skip.
    assert {report_version(cluster, skipped["version"] + 1, name).status for name in "def"} == {503}
    device.publish_update(create_payload())
    cluster.stop_nodes()
    start_node(cluster)
    assert device.check_in()["version"] == skipped["version"] + 1
    assert list_problem_codes(cluster) == ["old_copy_suspected"]
    run_fedpace("verify", cluster.directory)


@pytest.mark.parametrize("kind", ["check_in", "reused_digest"])
def test_three_unsigned_claims_stop_a_file_copy_until_confirmed(cluster, tmp_path, kind):
    """It would otherwise accept the tokens whose revocation it has lost."""
    lost_base = start_copy_without_admin_state(cluster, tmp_path, is_snapshot=False)
    if kind == "reused_digest":
        RawDevice(cluster.connection).publish_update(create_payload(2))

    def send_claims():
        for name in "aabc":
            assert send_position(cluster).status == 200
            if kind == "check_in":
                report_version(cluster, 2, name)
            else:
                upload_base(cluster, name, lost_base)

    send_claims()
    response = send_position(cluster)
    assert response is None or response.status == 503
    assert "its files were copied, device 'c' claims" in read_stop_message(cluster)
    run_fedpace("node", "confirm-current", cluster.directory)
    start_node(cluster)
    assert send_position(cluster).status == 200


def test_defective_claims_are_no_evidence(cluster):
    earlier_digest = (gateway := RawDevice(cluster.connection)).check_in()["digest"]
    gateway.publish_update(create_payload())
    base = gateway.check_in()
    for name in "abc":
        for digest in ("0" * 64, earlier_digest, bytes.fromhex(base["digest"])[::-1].hex()):
            assert upload_base(cluster, name, base | {"digest": digest}).status == 422
        for version in (10**15, "x", base["version"]):
            assert report_version(cluster, version, name).status == 200
    assert list_problem_codes(cluster) == []


def test_unrelated_wrong_digests_are_only_reported_and_for_a_day():
    coordinator = MemoryCoordinator()
    evidence = StaleDataEvidence(b"", metadata := coordinator.state.metadata, 0, 0.0)
    coordinator.apply_record(coordinator.prepare_segment([("a", 0, 1.0)]))
    coordinator.apply_record(coordinator.prepare_publication())
    for name in "abcd":
        evidence.add_digest(metadata, name, 1, hashlib.sha256(name.encode()).digest(), 10.0)
    assert "another digest of version=1" in evidence.describe_evidence(metadata, 86400.0)
    assert (evidence.stop_cause, evidence.get_skip_cause(metadata)) == ("", "")
    evidence.add_digest(metadata, "e", 1, hashlib.sha256().digest(), 86401.0)
    assert evidence.describe_evidence(metadata, 86411.0) == ""


def test_machine_that_is_reverted_with_its_memory_starts_another_run():
    lost, reverted = MemoryCoordinator(), MemoryCoordinator()
    evidence = StaleDataEvidence(b"", reverted.state.metadata, 0, 0.0)
    positions = []
    for record in (StartRecord("first", run_id=1), ClockRecord(10.0, 10.0)):
        lost.apply_record(record)
        positions.append(evidence.signer.sign_position(lost.state.metadata))
    reverted.apply_record(StartRecord("first", run_id=1))
    reverted.apply_record(ClockRecord(10.0, 5000.0))
    is_lost = [evidence.add_position(reverted.state.metadata, "a", item, 0.0) for item in positions]
    assert is_lost == [False, True]


@pytest.mark.parametrize(
    ("number", "withheld_count", "max_length"), [(2**32 - 1, 100, 34), (2**63 - 1, 2**62, 55)]
)
def test_position_is_short(number, withheld_count, max_length):
    metadata = MemoryCoordinator().state.metadata
    metadata.sequence, metadata.version = number, number
    metadata.inference_version = number - withheld_count
    metadata.runs.add_run(1, 2**32 - 1)
    text = StaleDataEvidence(b"", metadata, 0, 0.0).signer.sign_position(metadata)
    assert len(text) == max_length <= MAX_POSITION_LENGTH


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
    for name in ("admin/highest_version", "admin/ledger_position.json"):
        (cluster.directory / name).unlink()
    cluster.start_nodes()
    assert "the archive has another version" in read_stop_message(cluster)
    run_fedpace("node", "confirm-current", cluster.directory)
    start_node(cluster)
    archive_new_version(cluster)


def lose_pending_update(start_cluster, tmp_path, names):
    """Return a stopped node whose directories in `names` were restored, and the lost position."""
    cluster = start_cluster(settings=["policy.name=fedbuff", "minimum_interval_seconds=3600"])
    cluster.stop_nodes()
    for name in names:
        shutil.copytree(cluster.directory / name, tmp_path / name)
    start_node(cluster)
    with open_device(cluster.connection, "meter") as device:
        model = device.download_model(device.check_in())
        device.upload_update(model, model.weights + 1, sample_count=1)
    cluster.stop_nodes()
    for name in names:
        shutil.rmtree(cluster.directory / name)
        shutil.copytree(tmp_path / name, cluster.directory / name)
    return cluster, device.position


def test_lost_pending_update_refuses_every_start_until_confirmed(start_cluster, tmp_path):
    cluster, _ = lose_pending_update(start_cluster, tmp_path, ["node1"])
    for _ in range(4):
        cluster.start_nodes()
        wait_until(cluster.remove_exited_nodes)
    assert "later records" in cluster.get_log_path("node1").read_text()
    run_fedpace("node", "confirm-current", cluster.directory)
    start_node(cluster)


def test_clock_records_of_a_start_hide_no_lost_record(start_cluster, tmp_path):
    cluster, lost_counts = lose_pending_update(start_cluster, tmp_path, ["node1"])[0], []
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
    cluster.stop_nodes()
    data_directory = cluster.directory / "node1/data"
    # As release 0.3.0 stores it.
    (data_directory / "old_copy.json").write_text(
        '{"suspicion": {"stop_cause": "x", "claims": {}}}'
    )
    try:
        os.chown(data_directory, 1, 1)
    except OSError as error:
        pytest.skip(f"cannot change a file's owner: {error}")
    run_fedpace("node", "confirm-current", cluster.directory)
    assert (data_directory / "old_copy.json").stat().st_uid == 1


def test_receipts_position_reveals_a_lost_update_if_admin_was_restored_too(start_cluster, tmp_path):
    cluster, position = lose_pending_update(start_cluster, tmp_path, ["node1", "admin"])
    start_node(cluster)
    send_position(cluster, position)
    assert "device 'meter' was given" in read_stop_message(cluster)


def test_file_copy_is_reported_until_confirmed(start_cluster, tmp_path):
    cluster, position = lose_pending_update(start_cluster, tmp_path, ["node1", "admin"])
    for _ in range(2):
        start_node(cluster)
        assert list_problem_codes(cluster) == ["old_copy_suspected"]
        cluster.stop_nodes()
    run_fedpace("node", "confirm-current", cluster.directory)
    start_node(cluster)
    assert list_problem_codes(cluster) == []
    send_position(cluster, position)  # The confirmation has invalidated no position.
    assert "device 'meter' was given" in read_stop_message(cluster)


def test_report_of_a_file_copy_ends_after_a_day(cluster):
    cluster.stop_nodes()
    state = stored_state.load_state(data_directory := cluster.directory / "node1/data")
    state.suspicion.copy_time_seconds = time.time() - 86460
    stored_state.save_state(data_directory, state)
    start_node(cluster)
    assert list_problem_codes(cluster) == []


@pytest.mark.timeout(120)
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(pytest.fail.Exception, match="accepts the revoked"),
    reason="claims stop no node",
)
def test_old_copy_refuses_a_revoked_token_after_unsigned_claims(cluster, tmp_path):
    revoked = RawDevice(cluster.connection, "stolen")
    remote_directory = copy_admin_directory(cluster, tmp_path / "remote")
    run_fedpace("revoke", remote_directory, "stolen", "--yes")
    assert_refusal(revoked.send_request("check-in/stolen"), "unauthenticated")
    start_copy_without_admin_state(cluster, tmp_path)
    for name in "abc":
        report_version(cluster, 2, name)
    with suppress(OSError):  # A node that has stopped accepts no token.
        wait_until(lambda: report_version(cluster, 2, "a").status == 200)
        if revoked.send_request("check-in/stolen").status == 200:
            pytest.fail("the old copy accepts the revoked token")


@pytest.mark.timeout(120)
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(pytest.fail.Exception, match="has no problem"),
    reason="no request differs",
)
def test_device_without_a_position_reveals_a_lost_pending_update(start_cluster, tmp_path):
    cluster, _ = lose_pending_update(start_cluster, tmp_path, ["node1", "admin"])
    (cluster.directory / "node1/data/old_copy.json").unlink()  # As with a block-level snapshot.
    start_node(cluster)
    assert report_version(cluster, 0, "meter").status == 200
    if not list_problem_codes(cluster):
        pytest.fail("status has no problem, although an acknowledged update is lost")


@pytest.mark.parametrize("lost_change", ["pending_update", "reused_version", "later_version"])
def test_old_snapshot_and_healthy_node_get_the_same_requests_without_positions(
    start_cluster, tmp_path, monkeypatch, lost_change
):
    """Both start from the same bytes, and only the snapshot has lost an acknowledged update."""
    is_pending = lost_change == "pending_update"
    cluster = start_cluster(settings=[*_SETTINGS, *["minimum_interval_seconds=3600"] * is_pending])
    cluster.stop_nodes()
    shutil.copytree(cluster.directory / "node1", tmp_path / "copy")
    requests, send_request = [], Transport.send_request

    async def record_request(transport, url, exchange):
        requests.append((exchange.method, exchange.path, dict(exchange.request_headers)))
        await send_request(transport, url, exchange)

    def start_snapshot():
        restore_copy(cluster, tmp_path)
        for name in ("admin/highest_version", "admin/ledger_position.json"):
            (cluster.directory / name).unlink(missing_ok=True)
        (cluster.directory / "node1/data/old_copy.json").unlink()
        start_node(cluster)

    def record_check_in(device):
        """Return the request of a later check-in, and its position separately."""
        device.check_in()
        device.check_in()
        return requests[-1], requests[-1][2].pop("fedpace-position")

    monkeypatch.setattr(Transport, "send_request", record_request)
    start_snapshot()
    with open_device(cluster.connection, "meter") as device:
        model = device.download_model(device.check_in())
        device.upload_update(model, model.weights + 1, sample_count=1)
        wait_until(lambda: device.check_in().version == (not is_pending))
        lost_request, lost_position = record_check_in(device)
    start_snapshot()  # From here on, nothing is lost.
    if lost_change == "reused_version":
        RawDevice(cluster.connection).publish_update(create_payload(2))
    with open_device(cluster.connection, "meter") as device:
        request, position = record_check_in(device)
    if lost_change == "later_version":  # Firmware that counts versions from 1.
        request[2]["fedpace-highest-version"] = "1"
    assert request == lost_request
    assert send_position(cluster, position).status == 200
    send_position(cluster, lost_position)
    assert "device 'meter' was given" in read_stop_message(cluster)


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
