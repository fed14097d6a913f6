"""A device that sends single HTTP requests, without the client library's retries and checks."""

import hashlib
import http.client
import re
import socket
import uuid
from collections.abc import Mapping
from urllib.parse import quote, urlsplit

import msgspec
import numpy as np

from fedpace.deployment.connection import Connection
from fedpace.deployment.overrides import override_settings
from fedpace.ledger.records import SettingsRecord
from fedpace.ledger.settings import Settings
from tests.support.installations import Response, send_request
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.waiting import wait_until

# Every update becomes a version at once, and the version is its parent plus the update.
IMMEDIATE_PUBLICATION = (
    "policy.name=fedbuff",
    "policy.options.buffer_size=1",
    "policy.options.discount=constant",
    "minimum_interval_seconds=0",
)
PROTOCOL_PAGE = (REPOSITORY_DIRECTORY / "docs/reference/protocol.md").read_text(encoding="utf-8")
DOCUMENTED_REFUSALS = {
    reason: (int(status), next_action)
    for reason, status, next_action in re.findall(r"\| `(\w+)` \| (\d+) \| `(\w+)`", PROTOCOL_PAGE)
}

Headers = Mapping[str, str | None]  # None removes a header.


def create_payload(value: float = 1.0, value_count: int = 64) -> bytes:
    return np.full(value_count, value, "<f4").tobytes()


def assert_refusal(response: Response, reason: str) -> dict:
    """Check the response against the reason's row in PROTOCOL_PAGE, and return its body."""
    assert response.status >= 400, response.body
    refusal = response.decode_json()
    assert (refusal["status"], refusal["reason"]) == ("refused", reason), refusal
    assert (response.status, refusal["next_action"]) == DOCUMENTED_REFUSALS[reason]
    assert refusal["message"]
    assert len(response.body) + len(response.headers.as_bytes()) < 2048
    if refusal["next_action"] == "retry":
        assert refusal["retry_after_seconds"] > 0
        assert abs(int(response.headers["retry-after"]) - refusal["retry_after_seconds"]) < 1
    return refusal


def read_response(stream: socket.socket) -> Response:
    """Read the next final response."""
    with http.client.HTTPResponse(stream) as response:
        response.begin()
        return Response(response.status, response.headers, response.read())


def get_admin_json(connection: Connection, name: str, node_name: str = "node1") -> dict:
    token = connection.admin_token
    response = send_request(connection, f"admin/{name}", token=token, node_name=node_name)
    assert response.status == 200, response.body
    return response.decode_json()


def commit_control_record(connection: Connection, record: msgspec.Struct) -> None:
    token, body = connection.admin_token, msgspec.json.encode(record)
    response = send_request(connection, "admin/records", token=token, method="POST", body=body)
    assert response.decode_json() == {"is_valid": True}


def change_settings(connection: Connection, *assignments: str) -> None:
    metadata = get_admin_json(connection, "metadata")
    settings = override_settings(msgspec.convert(metadata["settings"], Settings), assignments)
    commit_control_record(connection, SettingsRecord(metadata["control_epoch"], settings))


class RawDevice:
    """A `base` argument is the body of a check-in."""

    def __init__(
        self, connection: Connection, device_id: str | None = None, node_name: str = "node1"
    ) -> None:
        self.connection, self.node_name = connection, node_name
        self.device_id = device_id or f"meter-{uuid.uuid4()}"
        self.path_segment = quote(self.device_id, safe="")
        self.token: str | None = connection.get_device_token(self.device_id)

    def send_request(
        self, path: str, headers: Headers | None = None, method: str = "GET", body=None
    ) -> Response:
        return send_request(
            self.connection,
            path,
            token=self.token,
            method=method,
            headers={name: value for name, value in (headers or {}).items() if value is not None},
            body=body,
            node_name=self.node_name,
        )

    def check_in(self, features: str | None = None) -> dict:
        response = self.send_request(
            f"check-in/{self.path_segment}", {"fedpace-features": features}
        )
        assert response.status == 200, response.body
        return response.decode_json()

    def download_weights(self, kind: str = "training") -> np.ndarray:
        """Return the current weights."""
        version = self.check_in()["version" if kind == "training" else "inference_version"]
        return np.frombuffer(self.send_request(f"versions/{version}/{kind}").body, "<f4")

    def get_update_path(self, base: dict) -> str:
        return f"updates/{base['version']}/{self.path_segment}"

    def upload_payload(
        self, base: dict, payload: bytes, headers: Headers | None = None, body=None
    ) -> Response:
        """`body` replaces the payload on the wire, but not in the digest."""
        headers = {**build_upload_headers(base, payload), **(headers or {})}
        body = payload if body is None else body
        return self.send_request(self.get_update_path(base), headers, "PUT", body)

    def upload_range(self, base: dict, payload: bytes, first: int, end: int) -> Response:
        """With first == end, ask for the offset."""
        range_text = f"{first}-{end - 1}" if first < end else "*"
        headers = {"content-range": f"bytes {range_text}/{len(payload)}"}
        return self.upload_payload(base, payload, headers, payload[first:end])

    def start_upload(
        self, base: dict, payload: bytes, headers: Headers | None = None
    ) -> socket.socket:
        """Send only the head of an upload, and return the open connection."""
        url = urlsplit(self.connection.node_urls[self.node_name])
        headers = {
            "host": url.netloc,
            "authorization": f"Bearer {self.token}",
            "content-length": str(len(payload)),
            **build_upload_headers(base, payload),
            **(headers or {}),
        }
        path = f"/v1/models/{self.connection.model_name}/{self.get_update_path(base)}"
        lines = [f"{name}: {value}\r\n" for name, value in headers.items() if value is not None]
        stream = socket.create_connection((url.hostname, url.port), timeout=60)
        stream.sendall(f"PUT {path} HTTP/1.1\r\n{''.join(lines)}\r\n".encode("latin-1"))
        return stream

    def get_receipt(self, base: dict) -> Response:
        return self.send_request(self.get_update_path(base))

    def wait_for_outcome(self, base: dict) -> dict:
        def get_final_receipt() -> dict | None:
            response = self.get_receipt(base)
            assert response.status in (200, 503), response.body
            receipt = response.decode_json()
            return receipt if receipt["status"] in ("applied", "rejected") else None

        return wait_until(get_final_receipt)

    def submit_update(self, payload: bytes, base: dict | None = None) -> dict:
        """Get an acknowledgement, by default for the current version. Return the base."""
        base = base or self.check_in()
        response = self.upload_payload(base, payload)
        assert response.status == 200, response.body
        return base

    def publish_update(self, payload: bytes, base: dict | None = None) -> dict:
        """As `submit_update`, and wait until a version has applied it."""
        base = self.submit_update(payload, base)
        assert self.wait_for_outcome(base)["status"] == "applied"
        return base


def build_upload_headers(base: dict, payload: bytes) -> dict[str, str]:
    return {
        "fedpace-digest": hashlib.sha256(payload).hexdigest(),
        "fedpace-base-digest": base["digest"],
        "fedpace-sample-count": "10",
    }
