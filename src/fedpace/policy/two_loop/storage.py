"""Stores typed state in a checkpoint, with 8 or 16 bits for each value that needs no more."""

import math
from functools import lru_cache
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.model.schema import Shape, Vector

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

    @classmethod
    def from_rows(cls, rows: Vector) -> "ByteVector":
        scales = np.maximum(np.abs(rows).max(1, keepdims=True) / np.float32(127), _MIN_SCALE)
        return cls(np.rint(rows / scales).astype(np.int8), scales)

    def to_rows(self, part: slice = slice(None)) -> Vector:
        return np.asarray(self.values[part] * self.scales[part])


def split_rows(vector: Vector, shapes: tuple[Shape, ...]) -> Vector:
    """No row spans two tensors, since one tensor's rounding errors can exceed another's steps."""
    is_value = _create_row_mask(shapes)
    rows = np.zeros(is_value.shape, np.float32)
    rows[is_value] = vector
    return rows


def join_rows(rows: Vector, shapes: tuple[Shape, ...]) -> Vector:
    """Undo `split_rows`."""
    return rows[_create_row_mask(shapes)]


def get_rows_shape(shapes: tuple[Shape, ...]) -> tuple[int, ...]:
    return _create_row_mask(shapes).shape


@lru_cache(maxsize=4)
def _create_row_mask(shapes: tuple[Shape, ...]) -> NDArray[np.bool_]:
    masks = [np.arange(size + -size % _ROW_SIZE) < size for size in map(math.prod, shapes)]
    return np.concatenate(masks).reshape(-1, _ROW_SIZE)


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
