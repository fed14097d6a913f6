"""Checks docs/reference/openapi.yaml and protocol.md against a running node and the wire types."""

import jsonschema
import msgspec
import openapi_spec_validator
import pytest
import yaml

from fedpace.model import schema
from fedpace.protocol import messages, validation
from fedpace.protocol.reasons import HTTP_STATUS, Reason
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.raw_device import (
    DOCUMENTED_REFUSALS,
    IMMEDIATE_PUBLICATION,
    PROTOCOL_PAGE,
    RawDevice,
    build_upload_headers,
    create_payload,
)

DOCUMENT = yaml.safe_load((REPOSITORY_DIRECTORY / "docs/reference/openapi.yaml").read_bytes())
SCHEMAS = DOCUMENT["components"]["schemas"]
OPERATIONS = {
    operation["operationId"]: (method.upper(), path, operation)
    for path, item in DOCUMENT["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}


def resolve_reference(value):
    if "$ref" not in value:
        return value
    section, name = value["$ref"].split("/")[-2:]
    return DOCUMENT["components"][section][name]


def validate_value(value, value_schema):
    jsonschema.validate(value, value_schema | {"components": DOCUMENT["components"]})


def validate_response(response, description):
    for name, header in description.get("headers", {}).items():
        header = resolve_reference(header)
        if header.get("required") or name in response.headers:
            validate_value(response.headers[name], header["schema"])
    if "content" not in description:
        assert response.body == b""
    elif body_schema := description["content"][response.headers["content-type"]].get("schema"):
        validate_value(response.decode_json(), body_schema)


def test_document_is_valid_openapi():
    openapi_spec_validator.validate(DOCUMENT)


@pytest.mark.parametrize(
    "name", [name for name, definition in SCHEMAS.items() if "properties" in definition]
)
def test_schema_has_the_fields_of_its_wire_type(name):
    wire_type = (vars(schema) | vars(validation) | vars(messages))[name]
    fields = msgspec.structs.fields(wire_type)
    assert list(SCHEMAS[name]["properties"]) == [field.name for field in fields]


def test_every_reason_is_documented_with_its_status():
    assert set(SCHEMAS["Reason"]["enum"]) == set(Reason)
    assert {reason: row[0] for reason, row in DOCUMENTED_REFUSALS.items()} == HTTP_STATUS
    assert all(f"| `{reason}` |" in PROTOCOL_PAGE for reason in Reason)


def test_node_gives_every_documented_response(start_cluster):
    device = RawDevice(start_cluster(settings=IMMEDIATE_PUBLICATION).connection)
    base, payload, observed = device.check_in(), create_payload(), set()
    parameters = {"model_name": device.connection.model_name, "device_id": device.path_segment}
    parameters |= {
        "version": 0,
        "base_version": 0,
        "kind": "inference",
        "validation_trial": 0,
        "digest": base["digest"],
    }

    def call_operation(operation_id, expected_status, headers=None, body=None):
        method, path, operation = OPERATIONS[operation_id]
        response = device.send_request(path.format(**parameters), headers, method, body)
        assert response.status == expected_status, response.body
        key = "4XX" if 400 <= response.status < 500 else str(response.status)
        validate_response(response, resolve_reference(operation["responses"][key]))
        observed.add((operation_id, key))
        return response

    upload_headers = build_upload_headers(base, payload)
    documented_headers = {
        header["name"].lower(): header for header in OPERATIONS["uploadUpdate"][2]["parameters"]
    }
    required_names = {name for name, header in documented_headers.items() if "required" in header}
    assert required_names == upload_headers.keys()
    # A damaged position is ignored, since a refusal would keep the device from getting a new one.
    del documented_headers["fedpace-position"]
    for name in documented_headers:  # The node reads each of them.
        status = 416 if name == "content-range" else 400
        call_operation("uploadUpdate", status, upload_headers | {name: "invalid"}, payload)
    call_operation("getReceipt", 404)
    call_operation("uploadUpdate", 202, upload_headers | {"content-range": "bytes */256"}, b"")
    headers = upload_headers | {"fedpace-position": "invalid"}
    assert call_operation("uploadUpdate", 200, headers, payload).decode_json()["position"]
    device.wait_for_outcome(base)
    for operation_id in ("downloadWeights", "downloadWeightsByDigest"):
        call_operation(operation_id, 206, {"range": "bytes=0-3"})
        call_operation(operation_id, 304, {"if-none-match": "*"})
    report_parameters = OPERATIONS["reportValidation"][2]["parameters"]
    report_headers = {header["name"]: header.get("example", "1") for header in report_parameters}
    call_operation("reportValidation", 200, report_headers, b"")
    for header in report_parameters:
        changes = {header["name"]: None if "required" in header else "invalid"}
        call_operation("reportValidation", 400, report_headers | changes, b"")
    for operation_id, (method, _, _) in OPERATIONS.items():
        if method == "GET":
            call_operation(operation_id, 200)
    device.token = None
    for operation_id, (_, _, operation) in OPERATIONS.items():
        call_operation(operation_id, 200 if operation.get("security") == [] else 401)

    # A 503 needs a lost quorum, which tests/server/test_device_api_conditions.py arranges.
    assert observed == {
        (operation_id, key)
        for operation_id, (_, _, operation) in OPERATIONS.items()
        for key in operation["responses"]
        if key != "503"
    }
