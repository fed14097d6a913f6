"""A device whose tensor layout is not the model's is refused before it gets weights."""

import hashlib

import numpy as np
import pytest

from fedpace.client.device import DeviceClient
from fedpace.client.flower import run_flower_client
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.protocol.reasons import RefusedError
from fedpace.server.schema_digest import validate_schema_digest
from tests.support.raw_device import RawDevice, assert_refusal, create_payload

WEIGHT, BIAS = TensorSpec("weight", (2, 3)), TensorSpec("bias", (2,))
SCHEMA = ModelSchema((WEIGHT, BIAS))
DIGEST = hashlib.sha256(b"weight parameter [2,3]\nbias parameter [2]\n").hexdigest()
OTHER_LAYOUTS = {
    "order": (BIAS, WEIGHT),
    "shape": (TensorSpec("weight", (3, 2)), BIAS),
    "name": (TensorSpec("kernel", (2, 3)), BIAS),
    "role": (WEIGHT, TensorSpec("bias", (2,), "statistic")),
}
HEADER = "fedpace-schema-digest"


@pytest.fixture(scope="module", params=[0, 1], ids=["no_workers", "one_worker"])
def connection(start_module_cluster, request):
    return start_module_cluster(
        model=(SCHEMA, np.zeros(8, np.float32)), node_assignments=[f"worker_count={request.param}"]
    ).connection


@pytest.mark.parametrize("difference", OTHER_LAYOUTS)
def test_other_layout_is_refused_and_consumes_no_identity(connection, difference):
    device, payload = RawDevice(connection), create_payload(value_count=8)
    headers, base = {HEADER: ModelSchema(OTHER_LAYOUTS[difference]).digest}, device.check_in()
    path = f"check-in/{device.path_segment}"
    for response in (
        device.send_request(path, headers),
        device.upload_payload(base, payload, headers),
    ):
        message = assert_refusal(response, "schema_mismatch")["message"]
        assert "layout" in message
        assert "weight parameter [2,3]" in message
    assert_refusal(device.get_receipt(base), "not_found")
    assert device.send_request(path, {HEADER: DIGEST.upper()}).status == 200
    assert device.upload_payload(base, payload, {HEADER: DIGEST}).status == 200


def test_python_client_sends_the_layout_of_its_caller(connection):
    arguments = connection.urls, connection.model_name, "a", connection.get_device_token("a")
    half_schema = ModelSchema((WEIGHT, TensorSpec("bias", (2,), dtype="float16")))
    with DeviceClient(*arguments, schema=half_schema) as client:
        check_in = client.check_in()
    with DeviceClient(*arguments, schema=ModelSchema(OTHER_LAYOUTS["order"])) as client:
        with pytest.raises(RefusedError, match="schema_mismatch"):
            client.upload_update(check_in, np.ones(8, np.float32), sample_count=1)
        with pytest.raises(RefusedError, match="schema_mismatch"):
            run_flower_client(client, ReorderedClient(), update_count=1)


class ReorderedClient:
    def get_parameters(self, config):
        return [np.zeros(2), np.zeros((2, 3))]

    def fit(self, parameters, config):
        raise AssertionError("the device received weights")

    evaluate = fit


def test_reason_is_one_that_earlier_nodes_know_until_the_format_is_raised():
    with pytest.raises(RefusedError, match=r"invalid_request: .* layout"):
        validate_schema_digest(SCHEMA, {HEADER: "0" * 64}, format_version=3)
