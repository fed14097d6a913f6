"""Parses an upload's headers, and validates its payload. Nothing here depends on the ledger."""

import hashlib
import math
import re
from collections.abc import Mapping
from contextlib import suppress

import msgspec

from fedpace.model.encoding import (
    ByteBuffer,
    Encoding,
    compute_digest,
    get_payload_length,
)
from fedpace.model.schema import ModelSchema
from fedpace.protocol import messages
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.schema_digest import parse_digest
from fedpace.transport.http.messages import parse_integer, shorten_text

_RANGE_PATTERN = re.compile(r"bytes (?:([0-9]{1,19})-([0-9]{1,19})|\*)/([0-9]{1,19})", re.I)
_ENCODINGS = {encoding.name.lower(): encoding for encoding in Encoding}
_MAX_TRAINING_LOSS = 3.5e38
_MAX_DOWNLOADED_BYTES = 2**40
# A policy may divide by the work fraction.
_MIN_WORK_FRACTION = 1e-6


class UploadRequest(msgspec.Struct, array_like=True, gc=False):
    """The request's body is the payload's bytes from `start` up to, not including, `stop`."""

    device_id: str
    base_version: int
    base_digest: bytes
    digest: bytes
    sample_count: int
    training_loss: float | None
    encoding: Encoding
    payload_length: int
    start: int
    stop: int
    is_ranged: bool
    work_fraction: float = 1.0
    downloaded_bytes: int = 0
    has_nan_marker: bool = False  # Whether the minimum int8 or int16 stands for NaN.
    position: str | None = None

    def compute_spool_key(self) -> str:
        identity = f"{self.base_version}/{self.encoding.value}/{self.device_id}".encode()
        return hashlib.sha256(self.digest + identity).hexdigest()


def parse_upload_request(
    schema: ModelSchema,
    device_id: str,
    base_version: int,
    headers: Mapping[str, str],
) -> UploadRequest:
    encoding_name = headers.get(messages.ENCODING_HEADER, "float32")
    if (encoding := _ENCODINGS.get(encoding_name.lower())) is None:
        raise RefusedError(
            Reason.INVALID_REQUEST,
            f"{messages.ENCODING_HEADER} must be one of {list(_ENCODINGS)}, "
            f"got {shorten_text(encoding_name)}",
        )
    work_fraction = _parse_work_fraction(headers.get(messages.WORK_FRACTION_HEADER))
    downloaded_bytes = 0
    if (text := headers.get(name := messages.DOWNLOADED_BYTES_HEADER)) is not None:
        # In a header of the ledger, 0 means that the device reported nothing.
        downloaded_bytes = max(1, parse_integer(name, text, _MAX_DOWNLOADED_BYTES))
    base_digest = parse_digest(messages.BASE_DIGEST_HEADER, headers)
    digest = parse_digest(messages.DIGEST_HEADER, headers)
    name = messages.SAMPLE_COUNT_HEADER
    sample_count = parse_integer(name, headers.get(name), messages.MAX_SAMPLE_COUNT)
    if sample_count == 0:
        raise RefusedError(Reason.ZERO_SAMPLES, f"{name} must be at least 1, got 0")
    payload_length = get_payload_length(schema, encoding)
    start, stop = _parse_range(headers.get("content-range"), payload_length)
    if (length_text := headers.get("content-length")) is not None:
        check_body_length(parse_integer("content-length", length_text), stop - start)
    marker_name = messages.NAN_MARKER_HEADER
    return UploadRequest(
        device_id=device_id,
        base_version=base_version,
        base_digest=base_digest,
        digest=digest,
        sample_count=sample_count,
        training_loss=_parse_training_loss(headers.get(messages.TRAINING_LOSS_HEADER)),
        encoding=encoding,
        payload_length=payload_length,
        start=start,
        stop=stop,
        is_ranged="content-range" in headers,
        work_fraction=work_fraction,
        downloaded_bytes=downloaded_bytes,
        has_nan_marker=parse_integer(marker_name, headers.get(marker_name, "0"), 1) == 1,
        position=headers.get(messages.POSITION_HEADER),
    )


def check_body_length(length: int, expected_length: int) -> None:
    if length != expected_length:
        raise RefusedError(
            Reason.WRONG_LENGTH, f"the body must have {expected_length} bytes, got {length}"
        )


def validate_payload(
    upload: UploadRequest, payload: ByteBuffer, norm: float, max_update_norm: float
) -> None:
    """Raise RefusedError unless the payload has its digest, and its `norm` is within the bound."""
    if (digest := compute_digest(payload)) != upload.digest:
        raise RefusedError(
            Reason.DIGEST_MISMATCH,
            f"the payload's SHA-256 is {digest.hex()}, "
            f"but {messages.DIGEST_HEADER} is {upload.digest.hex()}",
        )
    if not math.isfinite(norm):
        raise RefusedError(
            Reason.NON_FINITE,
            "the payload has a NaN or infinite value"
            + (", or the minimum int8 or int16 that marks one" if upload.has_nan_marker else ""),
        )
    if norm > max_update_norm:
        raise RefusedError(
            Reason.NORM_TOO_LARGE,
            f"the payload's norm={norm:g} exceeds max_update_norm={max_update_norm:g}",
        )


def _parse_training_loss(text: str | None) -> float | None:
    if text is None:
        return None
    try:
        loss = float(text)
    except ValueError:
        raise RefusedError(
            Reason.INVALID_REQUEST,
            f"{messages.TRAINING_LOSS_HEADER} must be a number, got {shorten_text(text)}",
        ) from None
    if not abs(loss) <= _MAX_TRAINING_LOSS:
        raise RefusedError(
            Reason.NON_FINITE,
            f"{messages.TRAINING_LOSS_HEADER} must be a finite float32, got {shorten_text(text)}",
        )
    return loss


def _parse_work_fraction(text: str | None) -> float:
    with suppress(ValueError):
        if 0 < (fraction := 1.0 if text is None else float(text)) <= 1:
            return max(fraction, _MIN_WORK_FRACTION)
    raise RefusedError(
        Reason.INVALID_REQUEST,
        f"{messages.WORK_FRACTION_HEADER} must be above 0 and at most 1, got {shorten_text(text)}",
    )


def _parse_range(text: str | None, payload_length: int) -> tuple[int, int]:
    """Return (start, stop). An offset query is the empty range at the payload's end."""
    if text is None:
        return 0, payload_length
    match = _RANGE_PATTERN.fullmatch(text)
    if match is None or (match[1] and not int(match[1]) <= int(match[2]) < int(match[3])):
        raise RefusedError(
            Reason.INVALID_RANGE,
            "content-range must be 'bytes FIRST-LAST/TOTAL' with FIRST <= LAST < TOTAL, "
            f"or 'bytes */TOTAL', got {shorten_text(text)}",
        )
    check_body_length(int(match[3]), payload_length)
    return (int(match[1]), int(match[2]) + 1) if match[1] else (payload_length, payload_length)
