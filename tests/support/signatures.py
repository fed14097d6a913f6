"""Check-in responses for both clients. Those whose name starts with "signed" are authentic."""

import msgspec

from fedpace.protocol.messages import SCHEMA_SIGNATURE_HEADER, CheckIn
from fedpace.protocol.signatures import ModelSigner, encode_signed_fields
from tests.support.protocol_vectors import format_response

_SIGNER = ModelSigner(bytes(32))
MODEL_KEY = _SIGNER.format_public_key()
_PLAIN = CheckIn("train", 0.0, 7, "aa" * 32, 28, 5, "bb" * 32)
_COMPACT_FIELDS = {
    "inference_compact_encoding": "mixed_int16",
    "inference_compact_digest": "cc" * 32,
    "inference_compact_length": 14,
}
_COMPACT = msgspec.structs.replace(_PLAIN, **_COMPACT_FIELDS)
_DETECTOR = msgspec.structs.replace(_PLAIN, inference_threshold=-0.0123456789)


def _format_check_in(check_in, signer=_SIGNER, model_name="model", **changes):
    r, s = signer.sign_fields(encode_signed_fields(model_name, check_in))
    changed = msgspec.structs.replace(check_in, **({"signature_r": r, "signature_s": s} | changes))
    return format_response(200, msgspec.json.encode(changed))


def format_schema(schema, signed_schema):
    signature = _SIGNER.sign_schema("model", signed_schema)
    header_line = f"{SCHEMA_SIGNATURE_HEADER}: {signature}"
    return format_response(200, msgspec.json.encode(schema), header_line)


SIGNED_CHECK_INS = {
    "signed": _format_check_in(_PLAIN),
    "signed_compact": _format_check_in(_COMPACT),
    "signed_threshold": _format_check_in(_DETECTOR),
    "other_threshold": _format_check_in(_DETECTOR, inference_threshold=-0.01236),
    "removed_threshold": _format_check_in(_DETECTOR, inference_threshold=None),
    "unsigned": _format_check_in(_PLAIN, signature_r=None, signature_s=None),
    "malformed": _format_check_in(_PLAIN, signature_r="-1"),
    "other_key": _format_check_in(_PLAIN, ModelSigner(b"1" * 32)),
    "other_model": _format_check_in(_PLAIN, model_name="second"),
    "other_version": _format_check_in(_PLAIN, inference_version=6),
    "other_digest": _format_check_in(_PLAIN, inference_digest="dd" * 32),
    "added_compact_form": _format_check_in(_PLAIN, **_COMPACT_FIELDS),
    "other_compact_digest": _format_check_in(_COMPACT, inference_compact_digest="dd" * 32),
    "other_encoding": _format_check_in(_COMPACT, inference_compact_encoding="float16"),
}
