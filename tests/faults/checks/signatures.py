"""Guarantee 42: served models are signed as docs/reference/protocol.md specifies."""

import functools

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, utils

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.history import Response
from tests.faults.recording.metrics import compute_bin

ALGORITHM = ec.ECDSA(hashes.SHA256())
_ENCODINGS = ("float32", "float16", "int8", "mixed_float16", "mixed_int8", "int16", "mixed_int16")


def check_signatures(evidence: Evidence) -> Verdict:
    """42. Every check-in that asks for it has a signature under the key from before the faults."""
    verdict, run = Verdict(), evidence.run
    for request in evidence.requests:
        reply = request.response
        if reply.action and "signature" in request.features:
            fields = encode_signed_fields(run.model_name, reply)
            is_valid = _is_signed(run.model_key, fields, reply.signature_r, reply.signature_s)
            verdict.require(is_valid, "a signature is missing or invalid", request)
    return verdict


def encode_signed_fields(model_name: str, reply: Response) -> bytes:
    digest, threshold = reply.inference_digest or "", reply.inference_threshold
    return (
        f"fedpace-model\0{model_name}\0".encode()
        + (reply.inference_version or 0).to_bytes(8, "big")
        + bytes([_ENCODINGS.index(reply.inference_compact_encoding or "float32")])
        + bytes.fromhex(digest + (reply.inference_compact_digest or digest))
        + (b"" if threshold is None else compute_bin(threshold).to_bytes(4, "big"))
    )


@functools.cache
def _is_signed(key: str, fields: bytes, signature_r: str | None, signature_s: str | None) -> bool:
    public_key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), bytes.fromhex(key))
    signature = utils.encode_dss_signature(int(signature_r or "0", 16), int(signature_s or "0", 16))
    try:
        public_key.verify(signature, fields, ALGORITHM)
    except InvalidSignature:
        return False
    return True
