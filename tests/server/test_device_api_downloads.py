"""Check-in, downloads, identifiers and credentials, through a real node's HTTP port."""

import contextlib
import hashlib
import socket
from urllib.parse import urlsplit

import numpy as np
import pytest

from fedpace.ledger.records import CredentialsRecord
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.protocol.tokens import Claims, Role, create_token
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    commit_control_record,
    create_payload,
)
from tests.support.waiting import wait_until

WEIGHTS = np.arange(64, dtype=np.float32)
CONTENT = WEIGHTS.tobytes()
ENTITY_TAG = f'"{hashlib.sha256(CONTENT).hexdigest()}"'
PATH = "versions/0/training"


@pytest.fixture(scope="module")
def connection(start_module_cluster):
    model = ModelSchema((TensorSpec("weight", (8, 8)),)), WEIGHTS
    return start_module_cluster(model=model, settings=IMMEDIATE_PUBLICATION).connection


@pytest.fixture
def device(connection):
    return RawDevice(connection)


@pytest.mark.parametrize(
    ("range_text", "first", "last"),
    [
        ("bytes=0-0", 0, 0),
        ("bytes=10-19", 10, 19),
        ("bytes=0-255", 0, 255),
        ("bytes=255-", 255, 255),
        ("bytes=250-999", 250, 255),
        (f"bytes=1-{10**25}", 1, 255),
        ("bytes=-6", 250, 255),
        ("bytes=-999", 0, 255),
        ("BYTES=007-9", 7, 9),
    ],
)
def test_satisfiable_range_returns_its_bytes(device, range_text, first, last):
    response = device.send_request(PATH, {"range": range_text})
    assert (response.status, response.body) == (206, CONTENT[first : last + 1])
    assert response.headers["content-range"] == f"bytes {first}-{last}/256"
    assert response.headers["content-length"] == str(last + 1 - first)
    assert response.headers["etag"] == ENTITY_TAG


@pytest.mark.parametrize("range_text", ["bytes=256-", "bytes=300-400", "bytes=-0"])
def test_unsatisfiable_range_is_refused_with_the_length(device, range_text):
    response = device.send_request(PATH, {"range": range_text})
    assert_refusal(response, "invalid_range")
    assert response.headers["content-range"] == "bytes */256"


@pytest.mark.parametrize(
    "range_text", ["bytes=9-1", "bytes=-", "bytes=a-b", "items=0-1", "bytes=0-1,4-5", "", "²"]
)
def test_invalid_or_multiple_ranges_are_ignored(device, range_text):
    response = device.send_request(PATH, {"range": range_text})
    assert (response.status, response.body) == (200, CONTENT)
    assert "content-range" not in response.headers


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ({"if-range": ENTITY_TAG}, 206),
        ({"if-range": '"other"'}, 200),
        ({"if-range": f"W/{ENTITY_TAG}"}, 200),  # If-Range uses the strong comparison.
        ({"if-range": "Wed, 21 Oct 2015 07:28:00 GMT"}, 200),
        ({"if-none-match": ENTITY_TAG}, 304),
        ({"if-none-match": f'"other", W/{ENTITY_TAG}'}, 304),
        ({"if-none-match": "*"}, 304),
        ({"if-none-match": '"other"'}, 206),
        ({"if-match": f'"other", {ENTITY_TAG}'}, 206),
        ({"if-match": "*"}, 206),
    ],
)
def test_precondition_is_evaluated_before_the_range(device, headers, expected_status):
    response = device.send_request(PATH, {"range": "bytes=0-3", **headers})
    assert response.status == expected_status
    assert response.body == {200: CONTENT, 206: CONTENT[:4], 304: b""}[expected_status]
    assert response.headers["etag"] == ENTITY_TAG


@pytest.mark.parametrize("tags", ['"other"', f"W/{ENTITY_TAG}"])
def test_if_match_is_evaluated_first_with_the_strong_comparison(device, tags):
    response = device.send_request(PATH, {"if-match": tags, "if-none-match": "*"})
    assert_refusal(response, "precondition_failed")


@pytest.mark.parametrize("range_text", [None, "bytes=0-3"])
def test_head_describes_the_whole_representation(device, range_text):
    response = device.send_request(PATH, {"range": range_text}, "HEAD")
    assert (response.status, response.body) == (200, b"")
    assert response.headers["content-length"] == "256"
    assert response.headers["accept-ranges"] == "bytes"


def test_download_resumes_after_newer_versions_appear(device):
    offer = device.check_in()
    path = f"versions/{offer['version']}/training"
    first_part = device.send_request(path, {"range": "bytes=0-99"}).body
    device.publish_update(create_payload())
    content = first_part + device.send_request(path, {"range": "bytes=100-"}).body
    assert (hashlib.sha256(content).hexdigest(), len(content)) == (offer["digest"], offer["length"])
    offer = device.check_in()
    inference_content = device.download_weights("inference").tobytes()
    assert hashlib.sha256(inference_content).hexdigest() == offer["inference_digest"]


@pytest.mark.parametrize(
    ("method", "path", "reason"),
    [
        ("GET", "versions/999999/training", "not_found"),
        ("GET", f"versions/{2**63 - 1}/inference", "not_found"),
        ("GET", f"versions/{2**63}/training", "invalid_request"),
        ("GET", "versions/-1/training", "invalid_request"),
        ("GET", "versions/latest/training", "invalid_request"),
        ("GET", "versions/0/optimizer", "unknown_path"),
        ("GET", "/v1/models/other/schema", "unknown_path"),
        ("GET", "versions/../admin/metadata", "unknown_path"),
        ("DELETE", PATH, "method_not_allowed"),
        ("POST", "schema", "method_not_allowed"),
    ],
)
def test_request_for_nothing_is_refused(device, method, path, reason):
    response = device.send_request(path, method=method)
    assert_refusal(response, reason)
    assert response.headers["allow"] == ("GET, HEAD" if reason == "method_not_allowed" else None)


def test_header_size_is_limited(device):
    assert device.send_request("schema", {"padding": "a" * 7500}).status == 200
    assert_refusal(device.send_request("schema", {"padding": "a" * 8192}), "headers_too_large")
    assert device.send_request("schema", {f"h{index}": "a" for index in range(101)}).status == 431


def test_awkward_identifiers_are_distinct_devices(connection):
    device_ids = [
        *["a/b", "a%2Fb", "a%252Fb", "a//b", "/", "../admin/status", "...", "a b", "a+b", "A+B"],
        *["?a=b#c", "<script>", "=1+1", '"; --', "a\\b", "é", "e\u0301", "0", "00", "電" * 42],
        "x" * 128,
    ]
    base = RawDevice(connection).check_in()
    payloads = {device_id: create_payload(index) for index, device_id in enumerate(device_ids)}
    for device_id, payload in payloads.items():
        RawDevice(connection, device_id).submit_update(payload, base)
    for device_id, payload in payloads.items():
        receipt = RawDevice(connection, device_id).wait_for_outcome(base)
        assert receipt["digest"] == hashlib.sha256(payload).hexdigest()


@pytest.mark.parametrize(
    "path_segment",
    ["", ".", "%2E%2E", "%20a", "a%20", "a%00", "a%0Ab", "%E2%80%AE", "x" * 129, "%FF", "a%C3"],
)
def test_invalid_identifier_is_refused(connection, device, path_segment):
    base = device.check_in()
    device.token, device.path_segment = connection.gateway_token, path_segment
    assert_refusal(device.send_request(f"check-in/{path_segment}"), "invalid_request")
    assert_refusal(device.upload_payload(base, create_payload()), "invalid_request")
    assert_refusal(device.get_receipt(base), "invalid_request")


def call_named_endpoints(device, base):
    return [
        device.send_request(f"check-in/{device.path_segment}"),
        device.upload_payload(base, create_payload()),
        device.upload_range(base, create_payload(), 0, 0),
        device.get_receipt(base),
    ]


def call_all_endpoints(device, base):
    return [
        *call_named_endpoints(device, base),
        device.send_request("schema"),
        device.send_request(PATH),
        device.send_request(PATH, {"if-none-match": "*"}),
        device.send_request("versions/0/inference"),
    ]


@pytest.mark.parametrize("defect", ["missing", "malformed", "altered", "foreign", "revoked"])
def test_every_endpoint_refuses_an_invalid_credential(connection, device, defect):
    base, token = device.check_in(), device.token
    if defect == "revoked":
        generations = {f"device:{device.device_id}": 1}
        commit_control_record(connection, CredentialsRecord(minimum_generations=generations))
    device.token = {
        "missing": None,
        "malformed": "sécret",
        "altered": token[:-1] + ("1" if token.endswith("0") else "0"),
        "foreign": create_token(bytes(32), Claims(Role.DEVICE, device.device_id)),
        "revoked": token,
    }[defect]
    for response in call_all_endpoints(device, base):
        assert_refusal(response, "unauthenticated")
        assert "Bearer" in response.headers["www-authenticate"]
        assert token[-32:-1].encode() not in response.body
    assert device.send_request(PATH, method="HEAD").status == 401
    device.token = connection.gateway_token
    assert_refusal(device.get_receipt(base), "not_found")


def test_device_cannot_act_for_another_device(connection, device):
    base = device.submit_update(create_payload())
    device.token = RawDevice(connection).token
    for response in call_named_endpoints(device, base):
        assert_refusal(response, "forbidden")


def test_gateway_acts_for_any_device_and_monitor_for_none(connection, device):
    base = device.check_in()
    device.token = connection.monitor_token
    for response in call_all_endpoints(device, base):
        assert_refusal(response, "forbidden")
    device.token = connection.gateway_token
    assert {response.status for response in call_all_endpoints(device, base)} == {200, 304}


def test_slow_downloads_hold_a_bounded_number_of_old_versions(start_cluster):
    """At 6 MB, more than a socket buffers, two versions are recent and 16 old ones may be held."""
    parameter_count = 1_500_000
    cluster = start_cluster(parameter_count=parameter_count, settings=IMMEDIATE_PUBLICATION)
    device, url = RawDevice(cluster.connection), urlsplit(cluster.connection.urls[0])
    for _ in range(18):
        device.publish_update(create_payload(value_count=parameter_count))

    def get_status(version):
        return device.send_request(f"versions/{version}/training", {"range": "bytes=0-0"}).status

    with contextlib.ExitStack() as stack:
        for version in range(16):
            stream = stack.enter_context(socket.socket())
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            stream.connect((url.hostname, url.port))
            stream.sendall(
                f"GET /v1/models/{cluster.connection.model_name}/versions/{version}/training "
                f"HTTP/1.1\r\nhost: {url.netloc}\r\n"
                f"authorization: Bearer {device.token}\r\n\r\n".encode()
            )
            assert stream.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
        assert_refusal(device.send_request("versions/16/training"), "unavailable")
        # A version that is being sent needs no more memory, and a recent one is never refused.
        assert [get_status(0), get_status(18)] == [206, 206]
    wait_until(lambda: get_status(16) == 206)
