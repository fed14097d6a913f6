"""Two count sketches of an update (Charikar et al., 2002), which keep the angles between updates.

The first view is of the values, and shows where a device pulls the model. The second is of their
magnitudes, and shows which values its data uses, even once the model fits that data.
"""

import functools
import hashlib

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import sum_rows
from fedpace.model.schema import ModelSchema, Vector

Sketches = NDArray[np.int8]

VIEW_COUNT, VIEW_SIZE = 2, 32
SKETCH_SIZE = VIEW_COUNT * VIEW_SIZE
_MAX_MAGNITUDE = 127
_ROW_LENGTH = 256 * VIEW_SIZE


def compute_sketch(schema: ModelSchema, update: Vector) -> Sketches:
    """Return SKETCH_SIZE values for a finite update; all 0 if it is 0.

    Running statistics have other units than the parameters, so they count only if no parameter
    has changed.
    """
    if len(schema.parameter_shapes) < len(schema.tensors):
        parameters, statistics = (update[indexes] for indexes in schema.role_indexes)
        update = parameters if parameters.any() or not len(statistics) else statistics
    return np.concatenate([_sketch_vector(update), _sketch_vector(np.sqrt(np.abs(update)))])


def _sketch_vector(vector: Vector) -> Sketches:
    signs = _generate_signs(len(vector))
    # Adding one row at a time fixes the order of the additions.
    partial = np.zeros(min(_ROW_LENGTH, len(vector) + -len(vector) % VIEW_SIZE), np.float32)
    for start in range(0, len(vector), _ROW_LENGTH):
        values = vector[start : start + _ROW_LENGTH] * signs[start : start + _ROW_LENGTH]
        partial[: len(values)] += values
    totals = sum_rows(partial.reshape(-1, VIEW_SIZE))
    sketch: Sketches = np.rint(totals / (np.abs(totals).max() or 1) * _MAX_MAGNITUDE).astype("i1")
    return sketch


@functools.lru_cache(maxsize=2)
def _generate_signs(count: int) -> Vector:
    """A hash function gives the same bits in every release of NumPy, unlike its generators."""
    data = hashlib.shake_128(b"fedpace census").digest((count + 7) // 8)
    bits = np.unpackbits(np.frombuffer(data, np.uint8), count=count)
    return np.float32(1) - 2 * bits.astype(np.float32)
