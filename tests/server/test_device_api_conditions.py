"""The answers that need a node in a particular condition, or several nodes."""

import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedpace.client.device import DeviceClient
from fedpace.client.retry import RetryPolicy
from fedpace.errors import InputError
from fedpace.ledger.records import PauseRecord
from fedpace.model.encoding import Encoding
from fedpace.model.files import load_model
from tests.support.installations import run_fedpace, send_request
from tests.support.lossy_proxy import run_proxies
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    change_settings,
    commit_control_record,
    create_payload,
    read_response,
)
from tests.support.waiting import wait_until

PAYLOAD = create_payload()
NO_PUBLICATION = ("policy.name=fedbuff", "minimum_interval_seconds=3600")


def assert_rejection(device, base, reason):
    receipt = device.wait_for_outcome(base)
    assert (receipt["status"], receipt["reason"]) == ("rejected", reason)
    assert "weight" not in receipt
    return receipt


def test_limits_refuse_one_device_without_affecting_others(start_cluster):
    limits = ["device_request_burst=10", "device_requests_per_second=0.001"]
    limits += ["body_idle_timeout_seconds=0.5", "max_pending_updates=1"]
    connection = start_cluster(
        settings=NO_PUBLICATION, node_assignments=[f"limits.{limit}" for limit in limits]
    ).connection
    noisy, slow, device = (RawDevice(connection) for _ in range(3))
    base = [noisy.check_in() for _ in range(10)][-1]
    assert_refusal(noisy.send_request("versions/0/training"), "rate_limited")
    assert_refusal(noisy.upload_payload(base, PAYLOAD), "rate_limited")

    with slow.start_upload(base, PAYLOAD) as stream:
        stream.sendall(PAYLOAD[:100])
        assert_refusal(read_response(stream), "body_timeout")
    assert slow.upload_range(base, PAYLOAD, 0, 0).decode_json()["offset"] == 100

    device.submit_update(PAYLOAD, base)
    assert_refusal(slow.upload_payload(base, PAYLOAD), "overloaded")
    assert device.upload_payload(base, PAYLOAD).decode_json()["status"] == "pending"
    offer = device.check_in()
    assert (offer["action"], offer["retry_after_seconds"] > 0) == ("wait", True)

    token, body = connection.admin_token, bytes(2 << 20)
    response = send_request(connection, "admin/records", token=token, method="POST", body=body)
    assert_refusal(response, "body_too_large")


def test_full_disk_refuses_uploads_but_serves_downloads(start_cluster):
    assignments = [f"storage.reserved_disk_bytes={2**53}"]
    device = RawDevice(start_cluster(node_assignments=assignments).connection)
    assert_refusal(device.upload_payload(device.check_in(), PAYLOAD), "disk_full")
    assert len(device.download_weights()) == 64


def test_pause_refuses_new_uploads_and_answers_retries(start_cluster):
    connection = start_cluster(settings=NO_PUBLICATION).connection
    early, late = RawDevice(connection), RawDevice(connection)
    base = early.submit_update(PAYLOAD)
    commit_control_record(connection, PauseRecord(control_epoch=0, is_paused=True))
    assert_refusal(late.upload_payload(base, PAYLOAD), "paused")
    assert late.check_in()["action"] == "wait"
    assert early.wait_for_outcome(base) == early.upload_payload(base, PAYLOAD).decode_json()
    commit_control_record(connection, PauseRecord(control_epoch=1, is_paused=False))
    late.submit_update(PAYLOAD, base)


def test_acknowledged_update_is_rejected_with_its_reason(start_cluster):
    cluster = start_cluster(settings=[*IMMEDIATE_PUBLICATION, "max_update_norm=1e30"])
    connection, device = cluster.connection, RawDevice(cluster.connection)
    old_base = RawDevice(connection).publish_update(PAYLOAD)

    change_settings(connection, "policy.options.learning_rate=1e12")
    assert_rejection(device, device.submit_update(create_payload(1e28)), "step_failed")
    assert device.download_weights().tobytes() == PAYLOAD

    change_settings(connection, *NO_PUBLICATION, "policy.options.learning_rate=1")
    stale = RawDevice(connection)
    stale.submit_update(PAYLOAD, old_base)
    change_settings(connection, "max_staleness=1", "minimum_interval_seconds=0")
    receipt = assert_rejection(stale, old_base, "too_stale")
    assert receipt["staleness"] == 2
    assert stale.upload_payload(old_base, PAYLOAD).decode_json() == receipt
    assert_refusal(RawDevice(connection).upload_payload(old_base, PAYLOAD), "too_stale")

    change_settings(connection, *NO_PUBLICATION)
    base = device.submit_update(PAYLOAD)
    run_fedpace("rollback", cluster.directory, 0, "--yes")
    assert_rejection(device, base, "rolled_back")
    assert_refusal(RawDevice(connection).upload_payload(base, PAYLOAD), "too_stale")

    payload = create_payload(0.123)
    base = device.submit_update(payload)
    cluster.stop_nodes()
    for path in cluster.directory.glob("node1/data/files/**/*"):
        if path.is_file() and payload in (content := path.read_bytes()):
            path.write_bytes(content.replace(payload, bytes(len(payload))))
    cluster.start_node("node1")
    cluster.wait_until_ready()
    change_settings(connection, "payload_deadline_seconds=0.1", "minimum_interval_seconds=0")
    assert_rejection(device, base, "payload_unavailable")


def test_pruned_version_is_gone_and_its_receipt_remains(start_cluster):
    settings = ["seal_bytes=1024", "max_staleness=1", "retention.prune_after_versions=2"]
    connection = start_cluster(
        settings=[*IMMEDIATE_PUBLICATION, *settings], node_assignments=["storage.max_file_bytes=1"]
    ).connection
    device = RawDevice(connection)
    first_base = device.publish_update(PAYLOAD)

    def publish_and_download():
        # Another version each time, because the node caches the ones that it has served.
        bases = [device.publish_update(PAYLOAD) for _ in range(4)]
        response = device.send_request(f"versions/{bases[-1]['version'] // 4}/training")
        return response.status != 200 and response

    assert_refusal(wait_until(publish_and_download), "pruned")
    assert device.upload_payload(first_base, PAYLOAD).decode_json()["version"] == 1


def test_model_export_over_tls_writes_the_requested_version(start_cluster, tmp_path):
    cluster = start_cluster(settings=IMMEDIATE_PUBLICATION, tls="on")
    connection = cluster.connection
    RawDevice(connection).publish_update(PAYLOAD)
    for options, expected in [([], PAYLOAD), (["--version", 0, "--training"], bytes(256))]:
        run_fedpace("model", "export", cluster.directory, tmp_path / "model.npz", *options)
        assert load_model(tmp_path / "model.npz")[1].tobytes() == expected
    arguments = "model", "export", cluster.directory, tmp_path / "model.h", "--version", 9
    assert "version=9 was not published" in run_fedpace(*arguments, expected_status=1).stderr
    client = DeviceClient(connection.urls, connection.model_name, "a", connection.gateway_token)
    with client, pytest.raises(InputError, match="certificate verify failed"):
        client.check_in()


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster(
        node_count=3, parameter_count=50_000, settings=IMMEDIATE_PUBLICATION
    )


def test_upload_continues_through_other_nodes(shared_cluster):
    device, payload = RawDevice(shared_cluster.connection), create_payload(1, 50_000)
    base = device.check_in()
    for node_name, first in [("node1", 0), ("node2", 50_000), ("node1", 100_000)]:
        device.node_name = node_name
        response = device.upload_range(base, payload, first, first + 50_000)
        assert response.decode_json() == {"status": "incomplete", "offset": first + 50_000}
    device.node_name = "node3"
    assert device.upload_range(base, payload, 0, 0).decode_json()["offset"] == 150_000
    assert device.upload_range(base, payload, 150_000, 200_000).status == 200
    device.node_name = "node2"
    assert device.wait_for_outcome(base)["status"] == "applied"


@pytest.mark.parametrize("encoding", Encoding)
def test_client_finishes_over_links_that_never_carry_a_whole_body(shared_cluster, encoding):
    connection, policy = shared_cluster.connection, RetryPolicy(maximum_backoff_seconds=0.05)
    arguments = connection.model_name, encoding.name, connection.get_device_token(encoding.name)
    with (
        run_proxies(connection.urls, lambda: 30_000) as proxies,
        DeviceClient([proxy.url for proxy in proxies], *arguments, retry_policy=policy) as client,
    ):
        model = client.download_model(client.check_in())
        delta = np.linspace(-1, 1, 50_000, dtype=np.float32)
        client.upload_update(model, delta, sample_count=1, encoding=encoding)
        wait_until(lambda: client.get_receipt(model.version).status == "applied")
        weights = client.download_model(client.check_in()).weights
        assert client.get_receipt(model.version + 1) is None
    np.testing.assert_allclose(weights - model.weights, delta, atol=0.004)


def test_client_leaves_a_paused_node(shared_cluster):
    connection, process = shared_cluster.connection, shared_cluster.processes["node3"]
    policy, errors = RetryPolicy(failover_seconds=0.5, idle_timeout_seconds=3600), []
    arguments = connection.urls, connection.model_name, "meter", connection.gateway_token
    process.send_signal(signal.SIGSTOP)
    try:
        while not errors:  # Each client starts at a random node.
            with DeviceClient(*arguments, retry_policy=policy, on_retry=errors.append) as client:
                client.check_in()
    finally:
        process.send_signal(signal.SIGCONT)


def test_node_that_knows_it_is_cut_off_refuses_an_upload_before_its_body(start_cluster):
    cluster = start_cluster(node_count=3, settings=NO_PUBLICATION)
    device = RawDevice(cluster.connection)
    base = device.check_in()
    cluster.kill_node("node2")
    cluster.kill_node("node3")
    wait_until(lambda: b"can reach" in device.get_receipt(base).body)
    with device.start_upload(base, PAYLOAD) as stream:
        refusal = assert_refusal(read_response(stream), "unavailable")
    assert "no quorum" in refusal["message"]


def test_node_without_a_quorum_gives_no_answer_that_could_be_outdated(start_cluster):
    cluster = start_cluster(node_count=3, settings=NO_PUBLICATION)
    accepted, device = RawDevice(cluster.connection), RawDevice(cluster.connection)
    base = accepted.submit_update(PAYLOAD)
    cluster.kill_node("node2")
    cluster.kill_node("node3")
    calls = [
        lambda: device.send_request(f"check-in/{device.path_segment}"),
        lambda: device.send_request("versions/1/training"),
        lambda: device.send_request("/ready"),
        lambda: device.upload_payload(base, PAYLOAD),
        lambda: device.get_receipt(base),
        lambda: accepted.get_receipt(base),
    ]
    with ThreadPoolExecutor(len(calls)) as executor:
        for response in executor.map(lambda call: call(), calls):
            assert "current_version" not in assert_refusal(response, "unavailable")
