"""The named tensors of a model, and their layout in one flat float32 vector."""

import hashlib
import math
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import Literal, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.errors import InputError

Vector = NDArray[np.float32]
Shape = tuple[int, ...]
_Scalar = TypeVar("_Scalar", bound=np.generic)

# Only "parameter" tensors reach the policy. "statistic" and "variance" tensors are averaged
# outside it, with variances kept non-negative. "constant" tensors never change.
TensorRole = Literal["parameter", "statistic", "variance", "constant"]


class TensorSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One tensor in row-major order. `dtype` is its type in imported and exported files."""

    name: str
    shape: Shape
    role: TensorRole = "parameter"
    dtype: str = "float32"

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def description(self) -> str:
        """The tensor's line in a schema digest, such as "dense.weight parameter [2,3]"."""
        return f"{self.name} {self.role} [{','.join(map(str, self.shape))}]"


class ModelSchema(msgspec.Struct, frozen=True, dict=True, forbid_unknown_fields=True):
    """Tensors in the order in which the flat vector holds them."""

    tensors: tuple[TensorSpec, ...]

    def __post_init__(self) -> None:
        names = [tensor.name for tensor in self.tensors]
        if len(set(names)) != len(names):
            raise InputError(f"tensor names must be unique, got {names}")
        for tensor in self.tensors:
            if any(length < 1 for length in tensor.shape):
                raise InputError(f"tensor {tensor.name!r} is empty: shape={tensor.shape}")
        if not self.parameter_shapes:
            raise InputError("the model needs at least one tensor with role='parameter'")

    @cached_property
    def size(self) -> int:
        """The number of values in the flat vector."""
        return sum(tensor.size for tensor in self.tensors)

    @cached_property
    def digest(self) -> str:
        """Identifies the layout. It omits `dtype`, which no transfer depends on."""
        text = "".join(f"{tensor.description}\n" for tensor in self.tensors)
        return hashlib.sha256(text.encode()).hexdigest()

    @cached_property
    def parameter_shapes(self) -> tuple[Shape, ...]:
        return tuple(tensor.shape for tensor in self.tensors if tensor.role == "parameter")

    @cached_property
    def tensor_spans(self) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """The start of each tensor in the flat vector, and its size."""
        sizes = np.array([tensor.size for tensor in self.tensors])
        return np.cumsum(sizes) - sizes, sizes

    @cached_property
    def role_indexes(self) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """The indexes of the parameters in the flat vector, and those of the running statistics."""
        parameters, statistics = self.get_mask("parameter"), self.get_mask("statistic", "variance")
        return np.flatnonzero(parameters), np.flatnonzero(statistics)

    def get_mask(self, *roles: TensorRole) -> NDArray[np.bool_]:
        """Return a mask over the flat vector that selects the tensors with one of `roles`."""
        selected = [tensor.role in roles for tensor in self.tensors]
        return np.repeat(selected, [tensor.size for tensor in self.tensors])

    def split_vector(self, vector: Vector) -> dict[str, Vector]:
        """Return a view into `vector` for each tensor name."""
        views = split_tensors(vector, [tensor.shape for tensor in self.tensors])
        return {tensor.name: view for tensor, view in zip(self.tensors, views, strict=True)}


def split_tensors(vector: NDArray[_Scalar], shapes: Sequence[Shape]) -> list[NDArray[_Scalar]]:
    """Return one view into `vector` per shape."""
    views, offset = [], 0
    for shape in shapes:
        size = math.prod(shape)
        views.append(vector[offset : offset + size].reshape(shape))
        offset += size
    return views


def join_tensors(tensors: Iterable[NDArray[np.generic]]) -> Vector:
    """Return the tensors as one flat float32 vector."""
    return np.concatenate([tensor.ravel() for tensor in tensors], dtype=np.float32)
