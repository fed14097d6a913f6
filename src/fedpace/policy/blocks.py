"""Views any model as matrices with one row per input and one column per output.

The policy sees only tensor shapes. A bias is recognized as a vector next to a matrix or kernel
whose first or last length it matches, and becomes that layer's last row. Biases also reveal
whether the model stores outputs first (PyTorch) or last (Keras, JAX); without them, first.
"""

import math
from collections.abc import Iterator
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from fedpace.model.schema import Shape, split_tensors

# Positions in the flat parameter vector, in the shape of one matrix.
Block = NDArray[np.intp]

# Tiles of this size keep the work and the state of a step linear in the parameter count.
MAX_FACTOR_SIZE = 256
# A longer side is tiled only if the other has _MIN_TILE_WIDTH entries, or the covariance factors
# of a long vector or a thin embedding would take hundreds of times the tensor's own memory.
_MAX_THIN_LENGTH = 2048
_MIN_TILE_WIDTH = 64


@lru_cache(maxsize=4)
def create_blocks(shapes: tuple[Shape, ...]) -> tuple[Block, ...]:
    """Return blocks that cover every parameter exactly once."""
    return tuple(
        np.ascontiguousarray(tile)
        for layer in _create_layers(shapes)
        for band in np.array_split(layer, _count_tiles(*layer.shape))
        for tile in np.array_split(band, _count_tiles(*layer.T.shape), axis=1)
    )


def _count_tiles(length: int, width: int) -> int:
    is_tiled = width >= _MIN_TILE_WIDTH or (width > 1 and length <= _MAX_THIN_LENGTH)
    return math.ceil(length / MAX_FACTOR_SIZE) if is_tiled else 1


def _create_layers(shapes: tuple[Shape, ...]) -> Iterator[Block]:
    tensors = split_tensors(np.arange(sum(map(math.prod, shapes))), shapes)
    # Of equally good layouts, max() returns the first.
    layouts = [(axis, offset) for offset in (1, -1) for axis in (0, -1)]
    output_axis, offset = max(layouts, key=lambda layout: len(_find_biases(shapes, *layout)))
    biases = _find_biases(shapes, output_axis, offset)
    for index, tensor in enumerate(tensors):
        if tensor.ndim >= 2:
            layer = np.moveaxis(tensor, output_axis, -1).reshape(-1, tensor.shape[output_axis])
            yield np.vstack([layer, tensors[biases[index]]]) if index in biases else layer
        elif index not in biases.values():
            yield tensor.reshape(-1, 1)


def _find_biases(shapes: tuple[Shape, ...], output_axis: int, offset: int) -> dict[int, int]:
    """Return the index of each layer's bias, if biases are `offset` tensors after their layer."""
    return {
        index: index + offset
        for index, shape in enumerate(shapes)
        if len(shape) >= 2
        and 0 <= index + offset < len(shapes)
        and shapes[index + offset] == (shape[output_axis],)
    }
