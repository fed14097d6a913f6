"""The part of protobuf's wire format that etcd's log uses: varints and byte strings."""

from collections.abc import Mapping
from typing import Any

_VARINT, _BYTES = 0, 2


def decode_fields(data: bytes) -> dict[int, Any]:
    """Return a message's fields by number, and the first value of a repeated field."""
    fields: dict[int, Any] = {}
    offset, size = 0, len(data)
    while offset < size:
        tag, offset = _decode_varint(data, offset)
        value, offset = _decode_varint(data, offset)
        if tag & 7 == _BYTES:
            fields.setdefault(tag >> 3, data[offset : offset + value])
            offset += value
        else:
            fields.setdefault(tag >> 3, value)
    return fields


def encode_fields(fields: Mapping[int, int | bytes]) -> bytes:
    return b"".join(
        _encode_varint(number << 3 | _VARINT) + _encode_varint(value)
        if isinstance(value, int)
        else _encode_varint(number << 3 | _BYTES) + _encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def _decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Return the value at `offset`, and the offset after it."""
    byte = data[offset]
    value, shift = byte & 0x7F, 7
    while byte & 0x80:
        if shift > 63:
            raise ValueError(f"the varint at offset={offset} exceeds 64 bits")
        offset += 1
        byte = data[offset]
        value |= (byte & 0x7F) << shift
        shift += 7
    return value, offset + 1


def _encode_varint(value: int) -> bytes:
    data = bytearray()
    while value > 0x7F:
        data.append(value & 0x7F | 0x80)
        value >>= 7
    data.append(value)
    return bytes(data)
