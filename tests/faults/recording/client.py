"""The device API, with one history line per request."""

import asyncio
import hashlib
import math
import random
import ssl
import time
from pathlib import Path
from typing import BinaryIO
from urllib.parse import quote

import msgspec
import numpy as np

from fedpace.deployment.connection import load_connection
from fedpace.protocol.tokens import Claims, Role, create_token
from tests.faults.history import INDETERMINATE, Report, Request, RequestKind, Response, Update
from tests.faults.recording.payloads import encode_payload
from tests.faults.recording.transport import Delivery, Endpoint

_decode_response = msgspec.json.Decoder(Response).decode
# Most requests avoid a node for this long after it failed, as a load balancer would.
_AVOIDANCE_SECONDS = 1.0


class RecordingClient:
    def __init__(
        self,
        directory: Path,
        output: BinaryIO,
        generator: random.Random,
        timeout_seconds: float,
        tls_curve: str = "",
    ) -> None:
        self._directory, self._tls_curve = directory, tls_curve
        self._urls: list[str] = []
        self._endpoints: list[Endpoint] = []
        self.reload_connection()
        self._failure_times = [-math.inf] * len(self._endpoints)
        self._output, self._generator, self._timeout_seconds = output, generator, timeout_seconds
        self.node_count = len(self._endpoints)
        self.tensor_sizes: list[int] = []
        # The digest of every version that a check-in has returned.
        self.digests: dict[int, str] = {}
        self._highest_version = 0
        self.records_weights = False

    def reload_connection(self) -> None:
        """Read the current key and URLs. Requests in progress keep their connections."""
        connection = load_connection(self._directory)
        self._issuer, self._gateway_token = connection.issuer, connection.gateway_token
        self.connection, self._prefix = connection, f"/v1/models/{connection.model_name}"
        if connection.urls != self._urls:
            self.ssl_context = ssl.create_default_context(cafile=connection.authority_path)
            if self._tls_curve:
                self.ssl_context.set_ecdh_curve(self._tls_curve)
            self.close()
            self._urls = connection.urls
            self._endpoints = [Endpoint(url, self.ssl_context) for url in self._urls]

    async def load_schema(self) -> None:
        while not self.tensor_sizes:
            status, body = await self._send(self.choose_node(), "GET", "/schema", "observer", {})
            if status == 200:
                tensors = msgspec.json.decode(body)["tensors"]
                self.tensor_sizes = [math.prod(tensor["shape"]) for tensor in tensors]
            else:
                await asyncio.sleep(0.2)

    def choose_node(self) -> int:
        threshold = time.monotonic() - _AVOIDANCE_SECONDS
        indexes = [index for index, end in enumerate(self._failure_times) if end < threshold]
        if indexes and self._generator.random() < 0.9:
            return self._generator.choice(indexes)
        return self._generator.randrange(self.node_count)

    async def check_in(
        self,
        device_id: str,
        node_index: int,
        kind: RequestKind = "check_in",
        *,
        features: tuple[str, ...] = (),
        cohort: str = "",
    ) -> Request:
        path, headers = f"/check-in/{quote(device_id, safe='')}", {}
        if features:
            headers["fedpace-features"] = ", ".join(features)
            headers["fedpace-highest-version"] = str(self._highest_version)
        if cohort:
            headers["fedpace-cohort"] = cohort
        request = await self._call(kind, node_index, path, device_id, 0, headers)
        request.features, response = features, request.response
        if request.http_status == 200 and response.version is not None and response.digest:
            self.digests[response.version] = response.digest
            self._highest_version = max(self._highest_version, response.version)
        return self.record_request(request)

    async def send_report(
        self, device_id: str, trial: int, report: Report, metric_headers: dict[str, str]
    ) -> Request:
        path = f"/validations/{trial}/{quote(device_id, safe='')}"
        headers = {
            "fedpace-served-loss": str(report.served_loss),
            "fedpace-candidate-loss": str(report.candidate_loss),
            "fedpace-sample-count": str(report.sample_count),
        } | metric_headers
        request = await self._call(
            "validation_report", self.choose_node(), path, device_id, trial, headers, "PUT"
        )
        request.report = report
        return self.record_request(request)

    async def probe_key(self, role: Role) -> Request:
        """Check in with a token of the current key, or of any earlier one."""
        device_id, key_id = (
            "key-holder",
            self._generator.randint(0, self._issuer.state.current_key_id),
        )
        token = create_token(self._issuer.root_secret, Claims(role, device_id, key_id, 0))
        path = f"/check-in/{device_id}"
        headers = {"authorization": f"Bearer {token}"}
        return self.record_request(
            await self._call("key_probe", self.choose_node(), path, device_id, key_id, headers)
        )

    async def get_receipt(self, device_id: str, base_version: int, kind: RequestKind) -> Request:
        path = f"/updates/{base_version}/{quote(device_id, safe='')}"
        return self.record_request(
            await self._call(kind, self.choose_node(), path, device_id, base_version, {})
        )

    async def download_model(
        self,
        device_id: str,
        version: int,
        *,
        is_inference: bool = False,
        is_retried: bool = False,
        digest: str = "",
        node_index: int | None = None,
    ) -> tuple[Request, bytes]:
        """Download weights, in half of the cases as two ranges from any two nodes.

        `digest` selects the path that takes one. The bytes are empty unless the status is 200.
        """
        kind: RequestKind = "inference_download" if is_inference else "download"
        path = f"/versions/{version}/{'inference' if is_inference else 'training'}"
        if digest:
            kind, path = "digest_download", f"/weights/{version}/{digest}"
        start, model = time.monotonic(), b""
        middle = self._generator.randrange(1, (2 if digest else 4) * sum(self.tensor_sizes))
        ranges = [{"range": f"bytes=0-{middle - 1}"}, {"range": f"bytes={middle}-"}]
        for headers in ranges if self._generator.random() < 0.5 else [{}]:
            index = self.choose_node() if node_index is None else node_index
            status, body = await self._send(index, "GET", path, device_id, headers)
            if status != (206 if headers else 200):
                response, model = _parse_response(body), b""
                break
            model += body
        else:
            status, response = 200, describe_model(model, sum(self.tensor_sizes))
            if self.records_weights and response.rounded_digest:
                response.weights = model
        request = Request(
            kind, index, start, time.monotonic(), device_id, version, status, response
        )
        request.is_retried, request.requested_digest = is_retried, digest
        return self.record_request(request), model

    async def upload_update(
        self,
        update: Update,
        node_index: int,
        *,
        is_retried: bool = False,
        delivery: Delivery = "normal",
        byte_range: range | None = None,
    ) -> Request:
        """Send the payload, or `byte_range` of it. An empty range asks for the stored offset."""
        body = encode_payload(update, self.tensor_sizes)
        is_known_base = update.defect != "unknown_base"
        headers = {
            "fedpace-digest": update.digest,
            "fedpace-base-digest": self.digests[update.base_version] if is_known_base else "0" * 64,
            "fedpace-sample-count": str(update.sample_count),
            "fedpace-encoding": update.encoding,
        }
        if update.work_fraction < 1:
            headers["fedpace-work-fraction"] = str(update.work_fraction)
        if update.training_loss is not None:
            headers["fedpace-training-loss"] = str(update.training_loss)
        if byte_range is not None:
            span = f"{byte_range.start}-{byte_range.stop - 1}" if byte_range else "*"
            headers["content-range"] = f"bytes {span}/{len(body)}"
            body = body[byte_range.start : byte_range.stop]
        if update.defect == "unauthenticated":
            headers["authorization"] = "Bearer invalid"
        elif update.defect == "forbidden":
            headers["authorization"] = f"Bearer {self._issue_token('other')}"
        elif update.seed % 10 == 0:
            headers["authorization"] = f"Bearer {self._gateway_token}"
        device_id, version, start = update.device_id, update.base_version, time.monotonic()
        path = f"/updates/{version}/{quote(device_id, safe='')}"
        status, content = await self._send(
            node_index, "PUT", path, device_id, headers, body, delivery
        )
        end, response = time.monotonic(), _parse_response(content)
        request = Request(
            "upload", node_index, start, end, device_id, version, status, response, update
        )
        request.is_retried = is_retried
        if delivery == "truncate_body":
            request.byte_range = 0, len(body) // 2
        elif byte_range is not None:
            request.byte_range = byte_range.start, byte_range.stop
        return self.record_request(request)

    def record_request(self, request: Request) -> Request:
        self._output.write(msgspec.json.encode(request) + b"\n")
        return request

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.close()

    def _issue_token(self, device_id: str) -> str:
        """Return a token of the first generation, which a revocation invalidates."""
        return self._issuer.issue_token(Role.DEVICE, device_id, generation=0)

    async def _call(
        self,
        kind: RequestKind,
        node_index: int,
        path: str,
        device_id: str,
        version: int,
        headers: dict[str, str],
        method: str = "GET",
    ) -> Request:
        """Send a request without a body. The caller records it."""
        start = time.monotonic()
        status, body = await self._send(node_index, method, path, device_id, headers)
        end, response = time.monotonic(), _parse_response(body)
        response.byte_count = len(body) if response.action else 0
        return Request(kind, node_index, start, end, device_id, version, status, response)

    async def _send(
        self,
        node_index: int,
        method: str,
        path: str,
        device_id: str,
        headers: dict[str, str],
        body: bytes = b"",
        delivery: Delivery = "normal",
    ) -> tuple[int, bytes]:
        credential = {"authorization": f"Bearer {self._issue_token(device_id)}"}
        status, content = await self._endpoints[node_index].send_request(
            method,
            self._prefix + path,
            credential | headers,
            body,
            timeout_seconds=self._timeout_seconds,
            delivery=delivery,
        )
        if status in (INDETERMINATE, 503) and delivery == "normal":
            self._failure_times[node_index] = time.monotonic()
        return status, content


def describe_model(model: bytes, value_count: int) -> Response:
    """`model` is in float32 or float16. The scenarios' models have only parameters."""
    response = Response(digest=hashlib.sha256(model).hexdigest(), is_finite=False)
    if dtype := {4 * value_count: "<f4", 2 * value_count: "<f2"}.get(len(model)):
        values = np.frombuffer(model, dtype)
        response.is_finite = bool(np.isfinite(values).all())
        if dtype == "<f4":
            with np.errstate(over="ignore"):
                response.rounded_digest = hashlib.sha256(values.astype("<f2").tobytes()).hexdigest()
    return response


def _parse_response(body: bytes) -> Response:
    """A body that is not JSON gives a response without a reason, which the checks report."""
    try:
        return _decode_response(body)
    except msgspec.DecodeError:
        return Response()
