"""Refuses a device whose tensor layout is not the model's, before it reads or changes weights."""

import re
from collections.abc import Mapping

from fedpace.model.schema import ModelSchema
from fedpace.protocol.messages import SCHEMA_DIGEST_HEADER
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.transport.http.messages import shorten_text

_DIGEST_PATTERN = re.compile(r"[0-9a-fA-F]{64}")


def parse_digest(name: str, headers: Mapping[str, str]) -> bytes:
    text = headers.get(name)
    if text is None or not _DIGEST_PATTERN.fullmatch(text):
        raise RefusedError(
            Reason.INVALID_REQUEST,
            f"{name} must be 64 hexadecimal digits, got {shorten_text(text)}",
        )
    return bytes.fromhex(text)


def validate_schema_digest(
    schema: ModelSchema, headers: Mapping[str, str], format_version: int
) -> None:
    """Raise RefusedError if the request has the optional header, with another layout's digest."""
    if SCHEMA_DIGEST_HEADER not in headers:
        return
    if (digest := parse_digest(SCHEMA_DIGEST_HEADER, headers).hex()) != schema.digest:
        # Nodes exchange their refusals' reasons, and release 0.3.0 cannot decode this one.
        reason = Reason.SCHEMA_MISMATCH if format_version >= 4 else Reason.INVALID_REQUEST
        raise RefusedError(
            reason,
            f"the device's tensor layout, with {SCHEMA_DIGEST_HEADER}={digest}, is not the "
            "model's; the names, roles, shapes and order must be those of GET /schema, whose "
            f"first of {len(schema.tensors)} tensors is "
            f"{shorten_text(schema.tensors[0].description)}",
        )
