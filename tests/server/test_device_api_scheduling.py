"""Deadlines, compact transfers and the data cap, against a real node."""

import hashlib

import numpy as np
import pytest

from fedpace.model.encoding import Encoding, decode_vector, encode_vector
from fedpace.model.schema import ModelSchema, TensorSpec
from tests.support.installations import run_fedpace, send_request
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    create_payload,
    get_admin_json,
)

SCHEMA = ModelSchema((TensorSpec("kernel", (62,)), TensorSpec("variance", (2,), "variance")))
WEIGHTS = np.float32([*np.linspace(-1, 1, 62), 1e-9, 1e9])
DELTA = np.float32([*np.linspace(0, 0.127, 62), 1e-9, 0])


@pytest.fixture(scope="module")
def connection(start_module_cluster):
    settings = [*IMMEDIATE_PUBLICATION, "scheduling.deadline_seconds=30"]
    return start_module_cluster(model=(SCHEMA, WEIGHTS), settings=settings).connection


def publish_update(device, payload, headers=None):
    base = device.check_in()
    assert device.upload_payload(base, payload, headers).status == 200
    assert device.wait_for_outcome(base)["status"] == "applied"


def test_reply_has_only_the_fields_of_announced_features(connection):
    device = RawDevice(connection)
    plain = device.check_in()
    assert len(plain) == 7
    assert device.check_in("future") == plain
    assert device.check_in("future , Deadline") == plain | {
        "deadline_seconds": 30,
        "minimum_sample_count": 16,
    }
    compact = device.check_in("compact")
    assert compact["upload_encoding"] == "mixed_int16"
    assert "deadline_seconds" not in compact


def test_compact_transfers_keep_statistics_exact_and_replay(connection):
    device = RawDevice(connection)
    before = device.download_weights()
    headers = {"fedpace-encoding": "mixed_int16", "fedpace-work-fraction": "0.25"}
    publish_update(device, encode_vector(SCHEMA, DELTA, Encoding.MIXED_INT16), headers)
    weights, reply = device.download_weights(), device.check_in("compact")
    np.testing.assert_allclose(weights - before, DELTA, atol=0.001)

    path = f"weights/{reply['version']}/"
    body = device.send_request(path + reply["compact_digest"]).body
    assert hashlib.sha256(body).hexdigest() == reply["compact_digest"]
    assert (reply["compact_encoding"], reply["compact_length"]) == ("mixed_float16", len(body))
    decoded = decode_vector(SCHEMA, body, Encoding.MIXED_FLOAT16)
    assert decoded.tolist() == [*weights[:62].astype(np.float16), *weights[62:]]
    assert device.send_request(path + reply["digest"]).body == weights.tobytes()
    assert_refusal(device.send_request(f"weights/0/{reply['compact_digest']}"), "not_found")
    run_fedpace("verify", connection.installation_directory)


def test_update_below_the_rounding_error_leads_to_float32_downloads(connection):
    device = RawDevice(connection)
    publish_update(device, create_payload(1e-6))
    assert "compact_digest" not in RawDevice(connection).check_in("compact")


@pytest.mark.parametrize("text", ["0", "-1", "1.01", "nan", "half", ""])
def test_invalid_work_fraction_is_refused(connection, text):
    device = RawDevice(connection)
    headers = {"fedpace-work-fraction": text}
    response = device.upload_payload(device.check_in(), create_payload(), headers)
    assert "fedpace-work-fraction" in assert_refusal(response, "invalid_request")["message"]


def test_device_over_its_cap_waits_and_appears_in_status_and_metrics(start_cluster):
    settings = [*IMMEDIATE_PUBLICATION, "scheduling.monthly_data_cap_bytes=10000000"]
    connection = start_cluster(settings=settings).connection
    heavy, light = RawDevice(connection), RawDevice(connection)
    publish_update(heavy, create_payload(), {"fedpace-downloaded-bytes": "6000000"})
    publish_update(light, create_payload())
    assert (heavy.check_in()["action"], light.check_in()["action"]) == ("wait", "train")

    usage = get_admin_json(connection, "status")["scheduling"]["monthly_bytes"]
    assert 6_000_000 < usage["downloaded"]["maximum"] < 6_400_000
    assert 256 < usage["uploaded"]["maximum"] == usage["uploaded"]["median"] < 10_000
    metrics = send_request(connection, "/metrics", token=connection.admin_token).body.decode()
    assert 'fedpace_device_monthly_bytes{direction="uploaded",statistic="maximum"} 6144' in metrics

    key = "scheduling.monthly_data_cap_bytes"
    directory = connection.installation_directory
    result = run_fedpace("config", "set", directory, f"{key}=50", expected_status=1)
    assert f"{key} must be 0 or at least" in result.stderr
