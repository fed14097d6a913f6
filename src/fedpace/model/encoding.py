"""Little-endian wire encodings of a flat vector."""

import enum
import hashlib
import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedpace.model.schema import ModelSchema, TensorSpec, Vector

ByteBuffer = bytes | bytearray | memoryview
_Indexes = list[int] | NDArray[np.int64]

HALF_DTYPES = ("bfloat16", "float16")
_SCALE_BYTES = 4
# float32 sums the squares of this many values accurately, five times as fast as float64. A total
# that overflows, or that is small enough for underflow to matter, is computed again in float64.
_NORM_SLICE = 1 << 16
_MINIMUM_FLOAT32_SQUARE = 1e-24


class Encoding(enum.IntEnum):
    """INT8 and INT16 hold, for each tensor in order, a float32 scale and then signed integers.

    A MIXED encoding applies to the parameters only, and leaves every other tensor in FLOAT32:
    running statistics span more orders of magnitude than one scale can cover.
    """

    FLOAT32 = 0
    FLOAT16 = 1
    INT8 = 2
    MIXED_FLOAT16 = 3
    MIXED_INT8 = 4
    INT16 = 5
    MIXED_INT16 = 6


_PARAMETER_ENCODINGS: dict[int, int] = {
    Encoding.MIXED_FLOAT16: Encoding.FLOAT16,
    Encoding.MIXED_INT8: Encoding.INT8,
    Encoding.MIXED_INT16: Encoding.INT16,
}
_DTYPES: dict[int, np.dtype[Any]] = {
    Encoding.FLOAT32: np.dtype("<f4"),
    Encoding.FLOAT16: np.dtype("<f2"),
    Encoding.INT8: np.dtype("i1"),
    Encoding.INT16: np.dtype("<i2"),
}
_INTEGER_LIMITS: dict[int, int] = {Encoding.INT8: 127, Encoding.INT16: 32767}
_FLOAT_ENCODINGS = (Encoding.FLOAT32, Encoding.FLOAT16)


def get_tensor_encoding(tensor: TensorSpec, encoding: int) -> int:
    """Return the layout of `tensor` in a payload with `encoding`. It is never a MIXED one."""
    if encoding not in _PARAMETER_ENCODINGS:
        return encoding
    return _PARAMETER_ENCODINGS[encoding] if tensor.role == "parameter" else Encoding.FLOAT32


@dataclass(frozen=True, slots=True)
class TensorLayout:
    """`start` and `size` count the vector's values, and the offsets count the payload's bytes."""

    role: str
    start: int
    size: int
    dtype: np.dtype[Any]
    offset: int
    scale_offset: int | None


def list_tensor_layouts(schema: ModelSchema, encoding: int) -> list[TensorLayout]:
    layouts, start, offset = [], 0, 0
    for tensor in schema.tensors:
        size, tensor_encoding = tensor.size, get_tensor_encoding(tensor, encoding)
        dtype, scale_offset = _DTYPES[tensor_encoding], None
        if tensor_encoding in _INTEGER_LIMITS:
            scale_offset, offset = offset, offset + _SCALE_BYTES
        layouts.append(TensorLayout(tensor.role, start, size, dtype, offset, scale_offset))
        start, offset = start + size, offset + size * dtype.itemsize
    return layouts


def compute_digest(payload: ByteBuffer) -> bytes:
    return hashlib.sha256(payload).digest()


def get_payload_length(schema: ModelSchema, encoding: int) -> int:
    if encoding in _DTYPES:
        return _get_length(schema.size, encoding, len(schema.tensors))
    return sum(
        _get_length(item.size, get_tensor_encoding(item, encoding)) for item in schema.tensors
    )


def get_max_payload_length(schema: ModelSchema) -> int:
    return max(get_payload_length(schema, encoding) for encoding in Encoding)


def encode_vector(schema: ModelSchema, vector: Vector, encoding: int = Encoding.FLOAT32) -> bytes:
    if encoding in _FLOAT_ENCODINGS:
        return vector.astype(_DTYPES[encoding], copy=False).tobytes()
    parts = []
    for tensor, values in zip(schema.tensors, schema.split_vector(vector).values(), strict=True):
        tensor_encoding = get_tensor_encoding(tensor, encoding)
        if limit := _INTEGER_LIMITS.get(tensor_encoding):
            scales, values = _quantize_tensors(values.ravel(), [0], [tensor.size], limit)
            parts.append(scales[:1].astype("<f4").tobytes())
        parts.append(values.astype(_DTYPES[tensor_encoding]).tobytes())
    return b"".join(parts)


def round_vector(schema: ModelSchema, vector: Vector, encoding: int) -> Vector:
    """Return the values that the receiver of `vector` in `encoding` decodes."""
    if encoding == Encoding.FLOAT32:
        return vector
    with np.errstate(all="ignore"):
        if encoding not in _INTEGER_LIMITS:
            return decode_vector(schema, encode_vector(schema, vector, encoding), encoding)
        # The simulator rounds every update. One pass over all tensors is faster.
        scales, integers = _quantize_tensors(
            vector, *schema.tensor_spans, _INTEGER_LIMITS[encoding]
        )
        integers *= scales
    return integers


def round_to_half(values: Vector, dtype: str) -> Vector:
    """Return finite `values` rounded to "float16" or "bfloat16", with ties to even, as float32."""
    with np.errstate(over="ignore"):
        if dtype == "float16":
            return values.astype(np.float16).astype(np.float32)
        bits = values.view(np.uint32)
        rounded: Vector = ((bits + 0x7FFF + ((bits >> 16) & 1)) & 0xFFFF0000).view(np.float32)
        return rounded


def decode_vector(
    schema: ModelSchema, payload: ByteBuffer, encoding: int = Encoding.FLOAT32
) -> Vector:
    """Return the float32 values of a payload of the right length. FLOAT32 is not copied."""
    if encoding in _FLOAT_ENCODINGS:
        return np.frombuffer(payload, _DTYPES[encoding]).astype(np.float32, copy=False)
    vector, start, offset = np.empty(schema.size, np.float32), 0, 0
    # A non-finite product is reported by the caller's norm check.
    with np.errstate(over="ignore", invalid="ignore"):
        for tensor in schema.tensors:
            size, tensor_encoding = tensor.size, get_tensor_encoding(tensor, encoding)
            output, dtype = vector[start : start + size], _DTYPES[tensor_encoding]
            if tensor_encoding in _INTEGER_LIMITS:
                output[:] = np.frombuffer(payload, dtype, size, offset + _SCALE_BYTES)
                output *= np.frombuffer(payload, "<f4", 1, offset)[0]
            else:
                output[:] = np.frombuffer(payload, dtype, size, offset)
            start, offset = start + size, offset + _get_length(size, tensor_encoding)
    return vector


def has_minimum_integer(schema: ModelSchema, payload: ByteBuffer, encoding: int) -> bool:
    """Return whether an INT8 tensor holds -128, or an INT16 tensor -32,768."""
    if encoding in _FLOAT_ENCODINGS:
        return False
    offset = 0
    for tensor in schema.tensors:
        size, tensor_encoding = tensor.size, get_tensor_encoding(tensor, encoding)
        if limit := _INTEGER_LIMITS.get(tensor_encoding):
            integers = np.frombuffer(payload, _DTYPES[tensor_encoding], size, offset + _SCALE_BYTES)
            if integers.min() < -limit:
                return True
        offset += _get_length(size, tensor_encoding)
    return False


def _get_length(value_count: int, encoding: int, tensor_count: int = 1) -> int:
    scale_count = tensor_count if encoding in _INTEGER_LIMITS else 0
    return _SCALE_BYTES * scale_count + value_count * _DTYPES[encoding].itemsize


def _quantize_tensors(
    values: Vector, starts: _Indexes, sizes: _Indexes, limit: int
) -> tuple[Vector, Vector]:
    """Return each value's scale, and its integer within `limit`, for consecutive tensors."""
    scales = (np.maximum.reduceat(np.abs(values), starts) / limit).astype(np.float32)
    # A scale of 0 belongs to values that round to 0 with any divisor.
    integers = np.repeat(np.where(scales == 0, 1, scales), sizes)
    np.rint(np.divide(values, integers, out=integers), out=integers)
    return np.repeat(scales, sizes), integers.clip(-limit, limit, out=integers)


def compute_role_norms(schema: ModelSchema, vector: Vector) -> tuple[float, float] | None:
    """Return the norms of the parameters and of the running statistics; None without buffers."""
    if len(schema.parameter_shapes) == len(schema.tensors):
        return None
    parameters, statistics = schema.role_indexes
    return compute_payload_norm(vector[parameters]), compute_payload_norm(vector[statistics])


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
