"""Signatures of served weights, with which a device need not trust a gateway or a proxy.

A signature is ECDSA on P-256 over the SHA-256 of `encode_signed_fields`, since small TLS libraries
already have that algorithm. It needs the package `cryptography`, which only a client that verifies
has to install.

The schema has its own signature, for a client that requests it instead of declaring its layout.
"""

import functools
import hmac
import json

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, utils

from fedpace.errors import InputError
from fedpace.model.encoding import Encoding
from fedpace.model.schema import ModelSchema
from fedpace.protocol.messages import CheckIn
from fedpace.protocol.metrics import compute_bin

_CURVE, _ALGORITHM = ec.SECP256R1(), ec.ECDSA(hashes.SHA256())
_CURVE_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
_CACHED_COUNT = 16  # Both channels' weights, in each encoding.


def encode_signed_fields(model_name: str, check_in: CheckIn) -> bytes:
    """They name the bytes that the device downloads, and how it decodes them.

    A threshold is signed as its bin, on which inexact decimal parsers still agree.
    """
    threshold = check_in.inference_threshold
    encoding, payload_digest = Encoding.FLOAT32, check_in.inference_digest
    name, digest = check_in.inference_compact_encoding, check_in.inference_compact_digest
    if name and digest and check_in.inference_compact_length:
        encoding, payload_digest = Encoding[name.upper()], digest
    return (
        f"fedpace-model\0{model_name}\0".encode()
        + check_in.inference_version.to_bytes(8, "big")
        + bytes([encoding])
        + bytes.fromhex(check_in.inference_digest)
        + bytes.fromhex(payload_digest)
        + (b"" if threshold is None else compute_bin(threshold).to_bytes(4, "big"))
    )


def encode_signed_schema(model_name: str, schema: ModelSchema) -> bytes:
    """Not `schema.digest`, which omits `dtype`, and in which one name can imitate two tensors."""
    rows = [[item.name, item.role, item.shape, item.dtype] for item in schema.tensors]
    return f"fedpace-schema\0{model_name}\0{json.dumps(rows, separators=(',', ':'))}".encode()


class ModelSigner:
    """The key follows from the root secret, so every node has it and nothing is stored."""

    def __init__(self, root_secret: bytes) -> None:
        seed = int.from_bytes(hmac.digest(root_secret, b"model-signature", "sha512"), "big")
        self._key = ec.derive_private_key(seed % (_CURVE_ORDER - 1) + 1, _CURVE)
        self.sign_fields = functools.lru_cache(_CACHED_COUNT)(self._sign_fields)

    def format_public_key(self) -> str:
        """Return the uncompressed point, 65 bytes, in hexadecimal."""
        forms = serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
        return self._key.public_key().public_bytes(*forms).hex()

    def sign_schema(self, model_name: str, schema: ModelSchema) -> str:
        """Return the value of SCHEMA_SIGNATURE_HEADER."""
        return "".join(self._sign_fields(encode_signed_schema(model_name, schema)))

    def _sign_fields(self, fields: bytes) -> tuple[str, str]:
        r, s = utils.decode_dss_signature(self._key.sign(fields, _ALGORITHM))
        return f"{r:064x}", f"{s:064x}"


class ModelVerifier:
    def __init__(self, model_name: str, public_key: str) -> None:
        try:
            self._key = ec.EllipticCurvePublicKey.from_encoded_point(
                _CURVE, bytes.fromhex(public_key)
            )
        except ValueError:
            raise InputError(
                f"model_key must be the output of `fedpace model key`, got {public_key[:140]!r}"
            ) from None
        self._model_name, self._verified_fields = model_name, b""

    def is_signed(self, check_in: CheckIn) -> bool:
        try:
            fields = encode_signed_fields(self._model_name, check_in)
        except (ValueError, OverflowError):
            return False
        r, s = check_in.signature_r or "", check_in.signature_s or ""
        if fields != self._verified_fields and not self._is_valid_signature(fields, r, s):
            return False
        self._verified_fields = fields
        return True

    def is_schema_signed(self, schema: ModelSchema, signature: str) -> bool:
        fields = encode_signed_schema(self._model_name, schema)
        return self._is_valid_signature(fields, signature[:64], signature[64:])

    def _is_valid_signature(self, fields: bytes, r: str, s: str) -> bool:
        try:
            self._key.verify(utils.encode_dss_signature(int(r, 16), int(s, 16)), fields, _ALGORITHM)
        except (InvalidSignature, ValueError, OverflowError):
            return False
        return True
