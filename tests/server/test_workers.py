"""A node keeps its promises while one of its worker processes is paused, killed or replaced."""

import contextlib
import socket
import ssl
from urllib.parse import urlsplit

import psutil
import pytest

from fedpace.ledger.records import CredentialsRecord, Member
from fedpace.log.etcd.process import has_terminated
from fedpace.server.config import NodeConfig
from fedpace.server.workers import pool
from tests.support.installations import send_request
from tests.support.processes import list_children
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    commit_control_record,
    create_payload,
    get_admin_json,
)
from tests.support.traffic import run_json
from tests.support.waiting import wait_until


def start_nodes(start_cluster, *settings, node_assignments=(), node_count=1):
    cluster = start_cluster(
        node_count=node_count,
        settings=[*IMMEDIATE_PUBLICATION, *settings],
        node_assignments=["worker_count=2", *node_assignments],
    )
    return cluster, wait_for_workers(cluster)


def wait_for_workers(cluster, excluded=()):
    def find_workers():
        workers = [worker for worker in list_children(cluster) if worker not in excluded]
        return workers if len(workers) == 2 else None

    return wait_until(find_workers)


@contextlib.contextmanager
def pause_process(process):
    process.suspend()
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
    try:
        yield
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()


@pytest.mark.parametrize(
    ("core_count", "node_count", "expected_count"),
    [(1, 1, 0), (2, 1, 2), (8, 1, 8), (128, 1, 16), (4, 3, 0), (12, 3, 4)],
)
def test_worker_count_follows_the_cores_of_each_node(
    monkeypatch, core_count, node_count, expected_count
):
    monkeypatch.delenv(pool.WORKER_COUNT_VARIABLE)
    monkeypatch.setattr(pool, "get_core_count", lambda: core_count)
    etcd_ports = (3, 4) if node_count > 1 else ()
    members = [Member(f"n{index}", "localhost", 1, 2, *etcd_ports) for index in range(node_count)]
    assert pool.choose_worker_count(NodeConfig(name="n0", members=members)) == expected_count


def test_node_without_workers_serves_a_cycle(start_cluster):
    cluster = start_cluster(settings=IMMEDIATE_PUBLICATION, node_assignments=["worker_count=0"])
    device, payload = RawDevice(cluster.connection), create_payload(2.0)
    base = device.check_in()
    assert device.upload_range(base, payload, 0, 100).status == 202
    assert device.upload_range(base, payload, 100, len(payload)).status == 200
    assert device.wait_for_outcome(base)["status"] == "applied"
    assert device.download_weights().tolist() == [2.0] * 64
    assert not list_children(cluster)


def test_killed_workers_are_replaced_and_partial_uploads_survive(start_cluster):
    cluster, workers = start_nodes(start_cluster)
    device, payload = RawDevice(cluster.connection), create_payload()
    RawDevice(cluster.connection).publish_update(payload)
    base = device.check_in()
    assert device.upload_range(base, payload, 0, 100).status == 202
    for worker in workers:
        worker.kill()
    wait_for_workers(cluster, excluded=workers)
    assert device.upload_range(base, payload, 100, len(payload)).status == 200
    assert device.wait_for_outcome(base)["status"] == "applied"
    assert run_json("verify", cluster.directory)["update_count"] == 2


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_tls_session_resumes_in_another_worker(start_cluster, version):
    cluster, (first, second) = start_nodes(start_cluster, node_assignments=['tls="on"'])
    url, context = urlsplit(cluster.connection.urls[0]), cluster.connection.ssl_context
    context.maximum_version = version
    context.set_alpn_protocols(["http/1.1"])  # Unlike the Python client, this one resumes.

    def request_session(session):
        with context.wrap_socket(
            socket.create_connection((url.hostname, url.port), timeout=30),
            server_hostname=url.hostname,
            session=session,
        ) as connection:
            connection.sendall(b"GET /ready HTTP/1.1\r\nhost: node\r\n\r\n")
            assert connection.recv(4096).startswith(b"HTTP/1.1 ")
            return connection.session, connection.session_reused

    with pause_process(second):
        session, is_resumed = request_session(None)
    assert not is_resumed
    with pause_process(first):
        assert request_session(session)[1]


def test_revocation_during_a_pause_holds_for_a_cached_download(start_cluster):
    cluster, (first, second) = start_nodes(start_cluster)
    device = RawDevice(cluster.connection, "meter")
    with pause_process(second):
        base = device.check_in()
        assert device.send_request("versions/0/training").status == 200
    with pause_process(first):
        record = CredentialsRecord(minimum_generations={"device:meter": 1})
        commit_control_record(cluster.connection, record)
    with pause_process(second):
        assert_refusal(device.send_request("versions/0/training"), "unauthenticated")
        assert_refusal(device.upload_payload(base, create_payload()), "unauthenticated")


@pytest.mark.parametrize("file_limit", ["max_file_age_seconds=0.05", "max_file_bytes=8192"])
def test_pruning_deletes_the_files_of_every_worker_including_an_idle_one(start_cluster, file_limit):
    """With the limit in bytes, the idle worker's file is only half full."""
    cluster, workers = start_nodes(
        start_cluster,
        "retention.prune_after_versions=1",
        "seal_bytes=1024",
        node_assignments=[f"storage.{file_limit}"],
    )
    for worker in workers:
        with pause_process(worker):
            RawDevice(cluster.connection).publish_update(create_payload())
    first_paths = list((cluster.directory / "node1/data/files").glob("payload-*"))

    def are_files_deleted():
        with pause_process(workers[0]):
            RawDevice(cluster.connection).publish_update(create_payload())
        return not any(path.exists() for path in first_paths)

    assert first_paths
    wait_until(are_files_deleted)
    assert get_admin_json(cluster.connection, "metadata")["closed_file_numbers"]["node1"] > 0
    assert run_json("verify", cluster.directory)["version_count"] > 0


def test_workers_receive_replicas_and_report_their_responses(start_cluster):
    cluster, workers = start_nodes(start_cluster, node_count=3)
    connection = cluster.connection
    RawDevice(connection, node_name="node2").publish_update(create_payload())
    peer_port = get_admin_json(connection, "metadata")["members"]["node1"]["peer_port"]
    wait_until(
        lambda: any(
            item.laddr.port == peer_port for worker in workers for item in worker.net_connections()
        )
    )

    def get_metrics():
        return send_request(connection, "/metrics", token=connection.admin_token, node_name="node2")

    wait_until(lambda: b'responses_total{route="update",status="200"}' in get_metrics().body)
    wait_until(lambda: list((cluster.directory / "node1/data/files").glob("payload-node2-*")))


def test_paused_worker_ends_with_a_killed_node(start_cluster):
    cluster, workers = start_nodes(start_cluster)
    with pause_process(workers[0]):
        cluster.processes["node1"].kill()
        wait_until(lambda: all(map(has_terminated, workers)))
    cluster.start_node("node1")
    cluster.wait_until_ready()
    RawDevice(cluster.connection).publish_update(create_payload())
