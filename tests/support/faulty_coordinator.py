"""A coordinator for one device, over TLS, that refuses one kind of request after a rollback."""

import contextlib
import http.server
import json
import ssl
import threading
from collections import Counter

import msgspec
import numpy as np

from fedpace.deployment.certificates import create_authority
from fedpace.model.encoding import compute_digest
from fedpace.protocol.messages import CheckIn
from fedpace.protocol.signatures import ModelSigner, encode_signed_fields

CANDIDATE_VERSION = 9
_SIGNER = ModelSigner(bytes(32))


class FaultyCoordinator(http.server.ThreadingHTTPServer):
    """It serves version 1 until the first request of `failing_kind`, and version 2 from then on.

    Requests of that kind for an earlier offer then get `refusal`, until the test clears the kind.
    The kinds are "training", "inference", "candidate", "validations" and "updates".
    """

    def __init__(self, directory, value_count, failing_kind, refusal):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.failing_kind, self.refusal = failing_kind, refusal
        self.version, self.offer_fields = 1, {}
        self.on_request = lambda kind: None
        self.request_counts, self.failure_codes, self.updates = Counter(), [], {}
        self.model_key, self.port = _SIGNER.format_public_key(), self.server_address[1]
        self._value_count, self._lock = value_count, threading.Lock()
        authority = create_authority()
        authority.save_files(directory)
        self.authority_path = directory / "ca.pem"
        files = authority.issue_node_files(directory, "node", ["localhost"])
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(files.certificate_path, files.key_path)
        self.socket = context.wrap_socket(
            self.socket, server_side=True, do_handshake_on_connect=False
        )

    def answer_request(self, path, headers):
        """Return the status and the body."""
        collection, number, *names = path.split("/")[4:]
        version = int(number) if names else self.version
        kind = "candidate" if version == CANDIDATE_VERSION else collection
        kind = names[0] if kind == "versions" else kind
        with self._lock:
            self.request_counts[kind] += 1
            self.on_request(kind)
            if kind == self.failing_kind and version != 2:
                self.version = 2
                status, reason = self.refusal
                refusal = {"status": "refused", "reason": reason, "message": ""}
                next_action = "retry" if status == 503 else "fix_request"
                return status, json.dumps(refusal | {"next_action": next_action}).encode()
            if kind == "check-in":
                self.failure_codes += headers.get_all("fedpace-failure", [])
                return 200, self._encode_check_in()
            if kind == "updates":
                return self._answer_upload(version, headers)
            if kind == "validations":
                return 200, b'{"status": "recorded"}'
            return 200, self._create_weights(version)

    def _answer_upload(self, version, headers):
        first_and_last, _, length = headers.get("content-range", "").partition("/")
        offset = int(first_and_last.partition("-")[2] or -1) + 1
        if length and offset < int(length):
            return 202, json.dumps({"status": "incomplete", "offset": offset}).encode()
        self.updates[version] = headers
        receipt = {"status": "pending", "base_version": version, "next_action": "check_in"}
        receipt |= {"digest": headers["fedpace-digest"], "current_version": self.version}
        return 200, json.dumps(receipt).encode()

    def _create_weights(self, version):
        return np.full(self._value_count, version / 1000, np.float32).tobytes()

    def _encode_check_in(self):
        version, fields = self.version, dict(self.offer_fields)
        digest = compute_digest(self._create_weights(version)).hex()
        if version == 1 and self.failing_kind in ("candidate", "validations"):
            candidate_digest = compute_digest(self._create_weights(CANDIDATE_VERSION)).hex()
            fields |= {"validation_trial": 1, "candidate_version": CANDIDATE_VERSION}
            fields["candidate_digest"] = candidate_digest
        is_paused = version == 2 and self.failing_kind and self.refusal[1] == "paused"
        action = "wait" if is_paused else "train"
        check_in = CheckIn(action, 0, version, digest, 4 * self._value_count, version, digest)
        check_in = msgspec.structs.replace(check_in, minimum_inference_version=version, **fields)
        r, s = _SIGNER.sign_fields(encode_signed_fields("model", check_in))
        return msgspec.json.encode(msgspec.structs.replace(check_in, signature_r=r, signature_s=s))


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def send_answer(self):
        self.rfile.read(int(self.headers.get("content-length", 0)))
        status, body = self.server.answer_request(self.path, self.headers)
        self.send_response_only(status)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = send_answer  # noqa: N815
