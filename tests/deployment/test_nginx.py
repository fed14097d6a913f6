"""Runs deploy/nginx.conf, with only its addresses and paths replaced, in front of a real node."""

import contextlib
import dataclasses
import hashlib
import http.server
import re
import socket
import ssl
import subprocess
import threading

import pytest

from fedpace.deployment.certificates import create_authority
from fedpace.deployment.ports import find_free_ports
from fedpace.ledger.records import CredentialsRecord
from fedpace.protocol.tokens import Role, format_subject
from tests.support.installations import create_test_installation
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    commit_control_record,
    create_payload,
    get_admin_json,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.external


def write_configuration(directory, node_url, port, tls_files=None):
    example = (REPOSITORY_DIRECTORY / "deploy" / "nginx.conf").read_text()
    address = node_url.removeprefix("http://")
    for pattern, replacement in {
        # The node stands for the second model, so that every request must pass through the map.
        r"\w\.example:8700": f"{address} down",
        r"\w\.example:8800": address,
        r"/v1/models/second/": "/v1/models/default/",
        r"listen 443 ssl;": f"listen 127.0.0.1:{port}{' ssl' if tls_files else ''};",
        r"ssl_certificate .*": f"ssl_certificate {tls_files.certificate_path};"
        if tls_files
        else "",
        r"ssl_certificate_key.*": f"ssl_certificate_key {tls_files.key_path};" if tls_files else "",
        r"/var/lib/nginx/fedpace": f"{directory}/cache",
    }.items():
        example, count = re.subn(pattern, replacement, example)
        assert count, pattern
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    temporary_paths = "".join(f"{kind}_temp_path {directory}/{kind};" for kind in kinds)
    path = directory / "nginx.conf"
    path.write_text(
        f"daemon off; master_process off; pid {directory}/pid; events {{}}\n"
        f"http {{ access_log off; add_header Cache $upstream_cache_status; "
        f"{temporary_paths}\n{example}}}"
    )
    return path


@pytest.fixture(scope="module")
def connection(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(settings=IMMEDIATE_PUBLICATION, tls="proxy")
    with run_nginx(cluster.connection, tmp_path_factory.mktemp("nginx")) as connection:
        yield connection


@contextlib.contextmanager
def run_nginx(connection, directory, tls_files=None):
    """Yield a connection in which the node is "node1", and nginx is "proxy"."""
    (port,) = find_free_ports(1)
    path = write_configuration(directory, connection.urls[0], port, tls_files)

    def is_listening():
        with socket.socket() as stream:
            return stream.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen(["/usr/sbin/nginx", "-e", "stderr", "-c", path]) as nginx:
        try:
            wait_until(is_listening)
            urls = {**connection.node_urls, "proxy": f"http://127.0.0.1:{port}"}
            yield dataclasses.replace(connection, node_urls=urls)
        finally:
            nginx.terminate()


def publish_version(connection):
    """Return a device behind nginx, and the path and digest of new compact weights."""
    device = RawDevice(connection, node_name="proxy")
    base = device.check_in()
    assert device.upload_payload(base, create_payload()).status == 200
    device.wait_for_outcome(base)
    reply = device.check_in("compact")
    return device, f"weights/{reply['version']}/{reply['compact_digest']}", reply["compact_digest"]


def test_node_sends_weights_once_for_all_devices_and_ranges(connection):
    device, path, digest = publish_version(connection)
    first = device.send_request(path, {"range": "bytes=0-9"})
    other_device = RawDevice(connection, node_name="proxy")
    rest = other_device.send_request(path, {"range": "bytes=10-", "if-range": f'"{digest}"'})
    whole = other_device.send_request(path)
    assert (first.status, rest.status, whole.status) == (206, 206, 200)
    assert first.body + rest.body == whole.body
    assert hashlib.sha256(whole.body).hexdigest() == digest
    assert [item.headers["cache"] for item in (first, rest, whole)] == ["MISS", "HIT", "HIT"]


@pytest.mark.parametrize("header_name", ["if-modified-since", "if-unmodified-since"])
def test_date_condition_is_ignored_as_by_a_node(connection, header_name):
    device, path, digest = publish_version(connection)
    assert device.send_request(path).status == 200
    headers = {"if-none-match": f'"{digest}"', header_name: "Thu, 01 Jan 2015 00:00:00 GMT"}
    assert device.send_request(path, headers).status == 304


def test_cached_weights_need_a_valid_token(connection):
    device, path, _ = publish_version(connection)
    assert device.send_request(path).status == 200
    subject = format_subject(Role.DEVICE, device.device_id)
    commit_control_record(connection, CredentialsRecord(minimum_generations={subject: 1}))
    assert_refusal(device.send_request(path), "unauthenticated")
    device.token = None
    assert_refusal(device.send_request(path), "unauthenticated")


def test_unknown_digest_is_refused_by_the_node(connection):
    device = RawDevice(connection, node_name="proxy")
    assert_refusal(device.send_request(f"weights/0/{'0' * 64}"), "not_found")


@pytest.mark.parametrize(
    "device_id", ["../{path}", "../../other/meter", "../../../../fedpace-authorization"]
)
def test_device_identifier_stays_text(connection, device_id):
    device, path, digest = publish_version(connection)
    other_device = RawDevice(connection, device_id.format(path=path), "proxy")
    other_device.publish_update(create_payload())
    assert hashlib.sha256(device.send_request(path).body).hexdigest() == digest


@pytest.mark.parametrize(
    ("method", "headers"),
    [
        ("HEAD", {"range": "bytes=0-9"}),
        ("GET", {"range": "bytes=first-last"}),
        ("GET", {"range": "bytes=0-1,5-6"}),
        ("GET", {"range": "bytes=9-5"}),
        ("GET", {"range": "bytes=100000-"}),
        ("GET", {"if-match": '"other"'}),
    ],
)
def test_cached_weights_get_the_answer_of_a_node(connection, method, headers):
    device, path, _ = publish_version(connection)
    expected = RawDevice(connection).send_request(path, headers, method)
    for _ in range(2):  # Before and after the weights are cached.
        response = device.send_request(path, headers, method)
        assert (response.status, response.body) == (expected.status, expected.body)
        assert device.send_request(path).status == 200


def test_client_can_replace_a_corrupt_cache_file(start_cluster, tmp_path):
    cluster = start_cluster(settings=IMMEDIATE_PUBLICATION, tls="proxy")
    with run_nginx(cluster.connection, tmp_path) as connection:
        device, path, _ = publish_version(connection)
        weights = device.send_request(path).body
        (cache_path,) = wait_until(lambda: list((tmp_path / "cache").iterdir()))
        cache_path.write_bytes(cache_path.read_bytes()[:-8] + bytes(8))
        assert device.send_request(path).body != weights
        assert device.send_request(path, {"cache-control": "no-cache"}).body == weights
        wait_until(lambda: device.send_request(path).body == weights, 30)


def test_cache_does_not_serve_a_pruned_version(start_cluster, tmp_path):
    settings = [*IMMEDIATE_PUBLICATION, "retention.prune_after_versions=4"]
    with run_nginx(
        start_cluster(settings=settings, tls="proxy").connection, tmp_path
    ) as connection:
        device, path, _ = publish_version(connection)
        assert device.send_request(path).status == 200
        wait_until(
            lambda: (
                publish_version(connection)
                and get_admin_json(connection, "metadata")["pruned_version"] > 1
            )
        )
        assert_refusal(device.send_request(path), "pruned")


def test_failures_on_every_node_exclude_none_for_the_next_request(tmp_path):
    class ScriptedNode(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if not self.path.endswith("/failure"):
                self.send_response(204)
                self.end_headers()

    with http.server.HTTPServer(("127.0.0.1", 0), ScriptedNode) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        connection = dataclasses.replace(
            create_test_installation(tmp_path / "site"),
            node_urls={"node1": f"http://127.0.0.1:{node.server_port}"},
        )
        try:
            with run_nginx(connection, tmp_path) as connection:
                device = RawDevice(connection, node_name="proxy")
                assert device.send_request("failure").status == 502
                assert device.send_request("schema").status == 204
        finally:
            node.shutdown()


def test_session_outlasts_the_longest_check_in_interval(connection, tmp_path):
    files = create_authority().issue_node_files(tmp_path, "proxy", [])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = ssl.TLSVersion.TLSv1_2  # Its ticket comes with the handshake.
    with run_nginx(connection, tmp_path, files) as proxied:
        address = "127.0.0.1", int(proxied.node_urls["proxy"].rpartition(":")[2])
        with context.wrap_socket(socket.create_connection(address)) as stream:
            assert stream.session.ticket_lifetime_hint == 7200
