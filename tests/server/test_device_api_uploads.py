"""Validation, encodings, Expect and resumption of uploads, through a real node's HTTP port."""

import math
import socket

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedpace.model.schema import ModelSchema, TensorSpec
from tests.support.protocol_vectors import VECTORS
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    create_payload,
    read_response,
)
from tests.support.waiting import wait_until

PAYLOAD = create_payload(value_count=7)
EXPECT = {"expect": "100-continue"}
CHUNKED = {"content-length": None, "transfer-encoding": "chunked"}


@pytest.fixture(scope="module")
def connection(start_module_cluster):
    tensors = [TensorSpec(tensor["name"], tuple(tensor["shape"])) for tensor in VECTORS["tensors"]]
    return start_module_cluster(
        model=(ModelSchema(tuple(tensors)), np.zeros(7, np.float32)),
        settings=[*IMMEDIATE_PUBLICATION, "max_update_norm=100"],
    ).connection


@pytest.fixture
def device(connection):
    return RawDevice(connection)


@pytest.fixture
def base(device):
    return device.check_in()


def get_offset(response):
    assert response.status == 202, response.body
    return response.decode_json()["offset"]


@pytest.mark.parametrize(
    ("payload", "headers", "reason"),
    [
        (PAYLOAD, {"fedpace-digest": None}, "invalid_request"),
        (PAYLOAD, {"fedpace-digest": "g" * 64}, "invalid_request"),
        (PAYLOAD, {"fedpace-base-digest": "00"}, "invalid_request"),
        (PAYLOAD, {"fedpace-sample-count": None}, "invalid_request"),
        (PAYLOAD, {"fedpace-sample-count": "-1"}, "invalid_request"),
        (PAYLOAD, {"fedpace-sample-count": str(2**32)}, "invalid_request"),
        (PAYLOAD, {"fedpace-training-loss": "0,5"}, "invalid_request"),
        (PAYLOAD, {"fedpace-encoding": "float64"}, "invalid_request"),
        (PAYLOAD, {"fedpace-sample-count": "0"}, "zero_samples"),
        (PAYLOAD, {"fedpace-digest": "0" * 64}, "digest_mismatch"),
        (PAYLOAD, {"fedpace-base-digest": "0" * 64}, "unknown_base"),
        (PAYLOAD, {"fedpace-training-loss": "nan"}, "non_finite"),
        (PAYLOAD, {"content-range": "bytes 0-28/28"}, "invalid_range"),
        (PAYLOAD, {"content-range": "bytes=0-27"}, "invalid_range"),
        (PAYLOAD, {"content-range": "bytes 0-27/29"}, "wrong_length"),
        (PAYLOAD, {"content-range": "bytes 0-9/28"}, "wrong_length"),
        (PAYLOAD, {"content-range": "bytes */28"}, "wrong_length"),
        (PAYLOAD, {"fedpace-encoding": "float16"}, "wrong_length"),
        (b"", {}, "wrong_length"),
        (PAYLOAD[:-1], {}, "wrong_length"),
        (PAYLOAD + b"\0", {}, "wrong_length"),
        (create_payload(math.nan, 7), {}, "non_finite"),
        (create_payload(-math.inf, 7), {}, "non_finite"),
        (b"\x00\x7c" * 7, {"fedpace-encoding": "float16"}, "non_finite"),
        (create_payload(math.inf, 1) + bytes(15), {"fedpace-encoding": "int8"}, "non_finite"),
        (create_payload(38, 7), {}, "norm_too_large"),  # 38 * sqrt(7) = 100.5
        (create_payload(3e38, 7), {}, "norm_too_large"),  # The square overflows float32.
    ],
)
def test_malformed_upload_does_not_consume_the_identity(device, base, payload, headers, reason):
    assert_refusal(device.upload_payload(base, payload, headers), reason)
    assert_refusal(device.get_receipt(base), "not_found")
    device.publish_update(PAYLOAD, base)


def test_future_base_version_is_refused_with_the_current_version(device, base):
    response = device.upload_payload(base | {"version": base["version"] + 1000}, PAYLOAD)
    assert assert_refusal(response, "unknown_base")["current_version"] == base["version"]


def test_second_payload_for_an_identity_is_a_conflict(device, base):
    device.publish_update(PAYLOAD, base)
    receipt = device.get_receipt(base).decode_json()
    assert_refusal(device.upload_payload(base, create_payload(2, 7)), "conflict")
    assert device.upload_payload(base, PAYLOAD).decode_json() == receipt


def test_update_for_an_earlier_base_is_superseded(connection, device, base):
    RawDevice(connection).publish_update(PAYLOAD)
    device.publish_update(PAYLOAD)
    assert_refusal(device.upload_payload(base, PAYLOAD), "superseded")
    assert_refusal(device.get_receipt(base), "not_found")


@pytest.mark.parametrize("vector", VECTORS["payloads"], ids=lambda vector: vector["encoding"])
def test_payload_vector_is_decoded_and_applied(device, base, vector):
    before = device.download_weights()
    headers = {"fedpace-encoding": vector["encoding"], "fedpace-digest": vector["digest"].upper()}
    assert device.upload_payload(base, bytes.fromhex(vector["hex"]), headers).status == 200
    assert device.wait_for_outcome(base)["digest"] == vector["digest"]
    expected = np.concatenate([tensor["values"] for tensor in VECTORS["tensors"]])
    if vector["encoding"] == "int8":
        expected[2:4] = 2 / 128  # The ties 1.5 and 2.5, in units of the scale 1/128.
    np.testing.assert_allclose(device.download_weights() - before, expected, atol=5e-5)


def test_admissible_upload_gets_100_continue(device, base):
    with device.start_upload(base, PAYLOAD, EXPECT) as stream:
        assert stream.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        stream.sendall(PAYLOAD)
        assert read_response(stream).status == 200
    device.wait_for_outcome(base)


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ({}, 200),
        ({"fedpace-digest": "0" * 64}, 409),
        ({"authorization": None}, 401),
        ({"content-length": str(10**12)}, 422),
    ],
    ids=["stored_receipt", "conflict", "unauthenticated", "one_terabyte"],
)
def test_answer_from_headers_precedes_100_continue(device, base, headers, expected_status):
    device.publish_update(PAYLOAD, base)
    with device.start_upload(base, PAYLOAD, EXPECT | headers) as stream:
        assert stream.recv(100).startswith(b"HTTP/1.1 %d " % expected_status)


@pytest.mark.parametrize("length", [27, 28, 29])
@pytest.mark.parametrize("content_range", [None, "bytes 0-27/28"])
def test_chunked_body_must_have_the_exact_length(device, base, length, content_range):
    body = (PAYLOAD * 2)[:length]
    with device.start_upload(base, PAYLOAD, CHUNKED | {"content-range": content_range}) as stream:
        stream.sendall(b"a\r\n%s\r\n%x\r\n%s\r\n0\r\n\r\n" % (body[:10], length - 10, body[10:]))
        response = read_response(stream)
    if length == 28:
        assert response.status == 200
        device.wait_for_outcome(base)
    else:
        assert_refusal(response, "wrong_length")


def test_ranges_are_not_acknowledged_until_the_last_byte(device, base):
    assert get_offset(device.upload_range(base, PAYLOAD, 0, 0)) == 0
    assert get_offset(device.upload_range(base, PAYLOAD, 0, 10)) == 10
    assert get_offset(device.upload_range(base, PAYLOAD, 11, 28)) == 10  # A gap.
    assert get_offset(device.upload_range(base, PAYLOAD, 0, 5)) == 10  # A delayed duplicate.
    assert get_offset(device.upload_range(base, PAYLOAD, 5, 27)) == 27  # An overlap.
    assert get_offset(device.upload_range(base, PAYLOAD, 0, 0)) == 27
    assert_refusal(device.get_receipt(base), "not_found")
    assert device.upload_range(base, PAYLOAD, 27, 28).status == 200
    receipt = device.wait_for_outcome(base)
    assert device.upload_range(base, PAYLOAD, 0, 0).decode_json() == receipt
    assert device.upload_range(base, PAYLOAD, 0, 10).decode_json() == receipt


def test_partial_upload_belongs_to_one_device_and_payload(connection, device, base):
    assert get_offset(device.upload_range(base, PAYLOAD, 0, 10)) == 10
    assert get_offset(device.upload_range(base, create_payload(2, 7), 0, 0)) == 0
    assert get_offset(RawDevice(connection).upload_range(base, PAYLOAD, 0, 0)) == 0


def test_corrupt_range_restarts_the_upload(device, base):
    headers = {"content-range": "bytes 0-9/28"}
    assert get_offset(device.upload_payload(base, PAYLOAD, headers, bytes(10))) == 10
    assert_refusal(device.upload_range(base, PAYLOAD, 10, 28), "digest_mismatch")
    assert get_offset(device.upload_range(base, PAYLOAD, 0, 0)) == 0


@pytest.mark.parametrize("content_range", [None, "bytes 0-27/28"])
def test_bytes_of_a_closed_connection_are_kept(device, base, content_range):
    with device.start_upload(base, PAYLOAD, EXPECT | {"content-range": content_range}) as stream:
        stream.recv(100)
        stream.sendall(PAYLOAD[:13])
        stream.shutdown(socket.SHUT_WR)
        stream.recv(4096)
    wait_until(lambda: get_offset(device.upload_range(base, PAYLOAD, 0, 0)) == 13, 20)
    assert device.upload_range(base, PAYLOAD, 13, 28).status == 200
    device.wait_for_outcome(base)


def test_bytes_of_a_silently_lost_connection_are_kept(device, base):
    """A radio link that fails sends no FIN, and the device reconnects before any timeout."""
    with device.start_upload(base, PAYLOAD) as stream:
        stream.sendall(PAYLOAD[:13])
        wait_until(lambda: get_offset(device.upload_range(base, PAYLOAD, 0, 0)) == 13, 20)
        assert device.upload_range(base, PAYLOAD, 13, 28).status == 200
    device.wait_for_outcome(base)


_NUMBERS = st.sampled_from(["0", "1", "27", "28", "-1", "1e999", "9" * 19, "9" * 5000, "1_0", "²"])
_HEADER_VALUES = st.one_of(
    st.none(),
    _NUMBERS,
    st.builds("bytes {}-{}/{}".format, _NUMBERS, _NUMBERS, _NUMBERS),
    st.builds("bytes={}-{}".format, _NUMBERS, _NUMBERS),
    st.text(st.characters(min_codepoint=32, max_codepoint=255, exclude_characters="\x7f")),
    st.sampled_from(["int8", "FLOAT16", "bytes */28", "Basic ?", "Bearer", "nan"]),
)
_HEADER_NAMES = st.sampled_from(
    [f"fedpace-{name}" for name in ["digest", "base-digest", "sample-count", "training-loss"]]
    + ["fedpace-encoding", "content-range", "range", "if-range", "if-none-match", "authorization"]
)
_PATH_SEGMENTS = st.none() | st.from_regex(r"([0-9a-z./%+-]|%[0-9A-F]{2}){0,12}", fullmatch=True)


@settings(max_examples=500, deadline=None, derandomize=True)
@given(
    headers=st.dictionaries(_HEADER_NAMES, _HEADER_VALUES, max_size=2),
    payload=st.binary(min_size=28, max_size=28) | st.binary(max_size=40),
    path_segment=_PATH_SEGMENTS,
)
def test_arbitrary_request_gets_a_receipt_or_a_permanent_refusal(
    connection, headers, payload, path_segment
):
    """An exception in a parser would surface as a 5xx status."""
    device = RawDevice(connection)
    base = device.check_in()
    if path_segment is not None:
        device.token, device.path_segment = connection.gateway_token, path_segment
    for response in (
        device.upload_payload(base, payload, headers),
        device.send_request(f"versions/{path_segment or 0}/training", headers),
    ):
        if response.status >= 400:
            assert response.status < 500, response.body
            assert_refusal(response, response.decode_json()["reason"])


def test_chunked_body_is_read_despite_an_offer_to_upgrade(device):
    payload = create_payload(value_count=7)
    headers = {"connection": "upgrade", "upgrade": "h2c", "transfer-encoding": "chunked"}
    with device.start_upload(
        device.check_in(), payload, headers | {"content-length": None}
    ) as stream:
        stream.sendall(b"%x\r\n%b\r\n0\r\n\r\n" % (len(payload), payload))
        assert read_response(stream).status == 200
