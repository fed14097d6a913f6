"""Stores typed state in a checkpoint, with 8 or 16 bits for each value that needs no more."""

import math
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.model.schema import Vector

_State = TypeVar("_State")
_MAX_HALF_EXPONENT, _ROW_SIZE, _MIN_SCALE = 15, 128, np.float32(1e-30)


class HalfVector(NamedTuple):
    """`values` times 2^`exponent`. Values down to 2^-29 of the largest keep 11 bits."""

    values: NDArray[np.float16]
    exponent: int

    @classmethod
    def from_vector(cls, vector: Vector) -> "HalfVector":
        largest = max(float(vector.max(initial=0)), -float(vector.min(initial=0)))
        if not math.isfinite(largest):
            raise ValueError(f"vector must be finite, got a magnitude of {largest}")
        # The bound keeps both scale factors within the normal range of float32.
        exponent = max(math.frexp(largest)[1] - _MAX_HALF_EXPONENT, -100)
        return cls((vector * np.float32(math.ldexp(1, -exponent))).astype(np.float16), exponent)

    def to_vector(self) -> Vector:
        vector = self.values.astype(np.float32)
        vector *= np.float32(math.ldexp(1, self.exponent))
        return vector


class ByteVector(NamedTuple):
    """Rows of `values` times their `scales`. The error is at most 0.4% of a row's largest value."""

    values: NDArray[np.int8]
    scales: Vector
    size: int

    @classmethod
    def from_vector(cls, vector: Vector) -> "ByteVector":
        padding = np.zeros(-len(vector) % _ROW_SIZE, np.float32)
        rows = np.append(vector, padding).reshape(-1, _ROW_SIZE)
        scales = np.maximum(np.abs(rows).max(1, keepdims=True) / np.float32(127), _MIN_SCALE)
        return cls(np.rint(rows / scales).astype(np.int8), scales, len(vector))

    def to_vector(self, start: int = 0, count: int | None = None) -> Vector:
        """Return up to `count` values from `start` on. Both must be multiples of the row size."""
        rows = slice(start // _ROW_SIZE, None if count is None else (start + count) // _ROW_SIZE)
        return np.asarray(self.values[rows] * self.scales[rows]).ravel()[: self.size - start]


def encode_state(state: object) -> NDArray[np.uint8]:
    """Return the bytes of nested tuples of numbers and arrays."""
    return np.frombuffer(msgspec.msgpack.encode(state, enc_hook=_encode_array), np.uint8)


def decode_state(data: NDArray[np.uint8], state_type: type[_State]) -> _State:
    return msgspec.msgpack.decode(data.data, type=state_type, dec_hook=_decode_array)


def _encode_array(value: NDArray[Any] | np.generic) -> object:
    if isinstance(value, np.generic):
        return value.item()
    return value.dtype.str, value.shape, value.ravel().view(np.uint8).data


def _decode_array(_: type, value: tuple[str, list[int], bytes]) -> NDArray[Any]:
    dtype, shape, data = value
    return np.frombuffer(data, dtype).reshape(shape)
