"""The administrator's bulk read of extents, which the ledger process and the workers both serve."""

from collections.abc import Sequence

from fedpace.errors import CorruptionError, InputError
from fedpace.history.reader import MAX_GROUP_SIZE
from fedpace.ledger.records import Extent, decode_value, encode_value
from fedpace.transport.http.messages import Response, build_response

EXTENTS_PATTERN = "/admin/extents"
# It answers 200 to an administrator, after a read barrier.
ACCESS_PATTERN = "/admin/access"
BINARY_TYPE = "application/octet-stream"
_MAX_BYTES = 2**32 - 1  # The longest bytes that MessagePack encodes.
_MAX_OFFSET = 2**62


def decode_extent_list(body: bytes) -> list[Extent]:
    try:
        extents = decode_value(body, list[Extent])
    except CorruptionError as error:
        raise InputError(f"the body is not a list of extents: {error}") from error
    if len(extents) > MAX_GROUP_SIZE:
        raise InputError(f"at most {MAX_GROUP_SIZE} extents are allowed, got {len(extents)}")
    if any(item.length < 0 or not 0 <= item.offset < _MAX_OFFSET for item in extents):
        raise InputError(f"each extent needs length >= 0 and an offset from 0 to {_MAX_OFFSET}")
    if (byte_count := sum(item.length for item in extents)) > _MAX_BYTES:
        raise InputError(f"the extents may have {_MAX_BYTES} bytes in all, got {byte_count}")
    return extents


def build_contents_response(contents: Sequence[memoryview | None]) -> Response:
    return build_response(BINARY_TYPE, encode_value(contents))
