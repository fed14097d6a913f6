"""Runs deploy/nginx.conf, with only its addresses and paths replaced, in front of a real node."""

import dataclasses
import hashlib
import re
import socket
import subprocess

import pytest

from fedpace.ledger.records import CredentialsRecord
from fedpace.protocol.tokens import Role, format_subject
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    commit_control_record,
    create_payload,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.external


def write_configuration(directory, node_url, port):
    example = (REPOSITORY_DIRECTORY / "deploy" / "nginx.conf").read_text()
    address = node_url.removeprefix("http://")
    for pattern, replacement in {
        # The node stands for the second model, so that every request must pass through the map.
        r"(    server \w\.example:8700;\n)+": f"server {address} down;\n",
        r"(    server \w\.example:8800;\n)+": f"server {address};\n",
        r"/v1/models/second/": "/v1/models/default/",
        r"listen 443 ssl;": f"listen 127.0.0.1:{port};",
        r"ssl_certificate.*": "",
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
    """The node is "node1", and nginx is "proxy"."""
    connection = start_module_cluster(settings=IMMEDIATE_PUBLICATION, tls="proxy").connection
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    path = write_configuration(tmp_path_factory.mktemp("nginx"), connection.urls[0], port)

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
