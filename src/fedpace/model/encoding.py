"""Little-endian wire encodings of a flat vector."""

import enum
import hashlib
import math

import numpy as np

from fedpace.model.schema import ModelSchema, Vector

ByteBuffer = bytes | bytearray | memoryview

_SCALE_BYTES = 4
_INT8_LIMIT = 127
# float32 sums the squares of this many values accurately, five times as fast as float64. A total
# that overflows, or that is small enough for underflow to matter, is computed again in float64.
_NORM_SLICE = 1 << 16
_MINIMUM_FLOAT32_SQUARE = 1e-24


class Encoding(enum.IntEnum):
    """INT8 holds, for each tensor in order, a float32 scale and then one signed byte per value."""

    FLOAT32 = 0
    FLOAT16 = 1
    INT8 = 2


def compute_digest(payload: ByteBuffer) -> bytes:
    return hashlib.sha256(payload).digest()


def get_payload_length(schema: ModelSchema, encoding: int) -> int:
    if encoding == Encoding.INT8:
        return schema.size + _SCALE_BYTES * len(schema.tensors)
    return schema.size * (4 if encoding == Encoding.FLOAT32 else 2)


def get_max_payload_length(schema: ModelSchema) -> int:
    return max(get_payload_length(schema, encoding) for encoding in Encoding)


def encode_vector(schema: ModelSchema, vector: Vector, encoding: int = Encoding.FLOAT32) -> bytes:
    if encoding != Encoding.INT8:
        return vector.astype("<f4" if encoding == Encoding.FLOAT32 else "<f2", copy=False).tobytes()
    parts = []
    for tensor in schema.split_vector(vector).values():
        scale = np.float32(np.abs(tensor).max() / _INT8_LIMIT)
        values = np.rint(tensor / scale).clip(-_INT8_LIMIT, _INT8_LIMIT) if scale else tensor * 0
        parts += [scale.astype("<f4").tobytes(), values.astype(np.int8).tobytes()]
    return b"".join(parts)


def decode_vector(
    schema: ModelSchema, payload: ByteBuffer, encoding: int = Encoding.FLOAT32
) -> Vector:
    """Return the float32 values of a payload of the right length. FLOAT32 is not copied."""
    if encoding != Encoding.INT8:
        dtype = "<f4" if encoding == Encoding.FLOAT32 else "<f2"
        return np.frombuffer(payload, dtype).astype(np.float32, copy=False)
    vector, offset = np.empty(schema.size, np.float32), 0
    for tensor in schema.split_vector(vector).values():
        scale = np.frombuffer(payload, "<f4", 1, offset)[0]
        values = np.frombuffer(payload, np.int8, tensor.size, offset + _SCALE_BYTES)
        # A non-finite product is reported by the caller's norm check.
        with np.errstate(over="ignore", invalid="ignore"):
            np.multiply(values.reshape(tensor.shape), scale, out=tensor)
        offset += _SCALE_BYTES + tensor.size
    return vector


def compute_payload_norm(vector: Vector) -> float:
    """Return the L2 norm, to about six digits. It is non-finite exactly when a value is.

    It is at least every power of two that a magnitude reaches, on which fixed-point sums rely. The
    last bits depend on the CPU, so the ledger logs the result and replay reads it from there.
    """
    square = 0.0
    for start in range(0, len(vector), _NORM_SLICE):
        part = vector[start : start + _NORM_SLICE]
        square += float(np.vdot(part, part))  # Unlike `@`, it warns of no overflow.
    if not _MINIMUM_FLOAT32_SQUARE < square < math.inf:
        with np.errstate(invalid="ignore"):
            values = vector.astype(np.float64)
            square = float(values @ values)
    return math.sqrt(square)
