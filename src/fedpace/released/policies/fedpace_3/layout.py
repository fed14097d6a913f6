"""The blocks and the size of the values that devices train.

Frozen tensors have no part in either, so their number, shapes and units do not affect learning.
"""

import math
from functools import lru_cache
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import compute_dot, compute_norm, sum_values
from fedpace.model.schema import Shape, Vector, split_tensors
from fedpace.policy.blocks import Block, create_blocks
from fedpace.policy.interface import StepContext
from fedpace.released.policies.fedpace_3 import curvature
from fedpace.released.policies.fedpace_3.eigenbasis import select_basis_sizes

# Of the median non-zero magnitude. That is four standard deviations of a normal distribution.
_MAX_MAGNITUDE_RATIO = 6.0
# Of the size of the values to that of their deviations from the medians of their rows and columns.
_MAX_SPREAD_RATIO = 3.0
_MIN_MEDIAN_LENGTH = 3  # Of an axis whose median counts as an offset.
_MAX_FROZEN_SIZE_SHARE = 0.5  # Of the largest root mean square of a tensor's update.
# Relative to the values: a job's weight decay, and a few dozen roundings in float32.
_MAX_DECAY, _ROUNDING_ERROR = 1e-3, 2e-6
_DECAY_ERROR_SHARE = 0.05  # Covers compact transfers.


class Layout(NamedTuple):
    blocks: tuple[Block, ...]  # Their indexes refer to all parameters.
    basis_sizes: tuple[tuple[int, int], ...]
    value_count: int


@lru_cache(maxsize=4)
def create_layout(shapes: tuple[Shape, ...], is_trained: tuple[bool, ...]) -> Layout:
    """`is_trained` has one entry per tensor."""
    trained_shapes = tuple(compress(shapes, is_trained))
    if not trained_shapes:
        return Layout((), (), 0)
    indexes = np.flatnonzero(expand_tensor_flags(shapes, np.array(is_trained)))
    blocks = tuple(indexes[block] for block in create_blocks(trained_shapes))
    return Layout(blocks, select_basis_sizes(trained_shapes), len(indexes))


def expand_tensor_flags(shapes: tuple[Shape, ...], flags: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return one flag per value, given one per tensor."""
    return np.repeat(flags, list(map(math.prod, shapes)))


def find_trained_tensors(
    context: StepContext, update: Vector, was_trained: NDArray[np.bool_], usual_size: float
) -> NDArray[np.bool_]:
    """Add the tensors that `update` trains. `usual_size` is an update's root mean square, or 0.

    Weight decay and rounding also reach frozen tensors. Nothing pulls those back, so a normalized
    step would move them without limit.
    """
    if was_trained.all():
        return was_trained
    tensors, deltas = (split_tensors(item, context.shapes) for item in (context.parameters, update))
    sizes = [compute_norm(delta.ravel()) / math.sqrt(delta.size or 1) for delta in deltas]
    max_size, is_trained = _MAX_FROZEN_SIZE_SHARE * max(usual_size, *sizes), was_trained.copy()
    for index in np.flatnonzero(~was_trained):
        values, delta = tensors[index].ravel(), deltas[index].ravel()
        is_trained[index] = delta.any() and (
            sizes[index] > max_size or not _is_decay(values, delta)
        )
    return is_trained


def _is_decay(values: Vector, delta: Vector) -> bool:
    """Return whether `delta` only shrinks `values` by a factor, apart from rounding errors."""
    if not (norm := compute_norm(values)):
        return False
    magnitudes = np.abs(values, dtype=np.float64)
    spread = compute_norm(magnitudes - sum_values(magnitudes) / len(values))
    # Ordinary training also shrinks a scalar, or values of one magnitude, by a common factor.
    max_decay = _MAX_DECAY if spread > 2 * _DECAY_ERROR_SHARE * norm else 0.0
    decay = min(max(-compute_dot(delta, values) / (norm * norm), 0.0), max_decay)
    residual_norm = compute_norm(delta + np.float32(decay) * values)
    return residual_norm <= (_ROUNDING_ERROR + _DECAY_ERROR_SHARE * decay) * norm


def initialize_blocks(layout: Layout) -> tuple[curvature.BlockState, ...]:
    shapes = (block.shape for block in layout.blocks)
    return tuple(map(curvature.initialize_block, shapes, layout.basis_sizes))


def transfer_blocks(
    states: tuple[curvature.BlockState, ...], previous: Layout, layout: Layout
) -> tuple[curvature.BlockState, ...]:
    """Return a state for each block of `layout`: that of `states` if `previous` has the block."""
    known_states = dict(zip(_list_block_keys(previous), states, strict=True))
    pairs = zip(_list_block_keys(layout), initialize_blocks(layout), strict=True)
    return tuple(known_states.get(key, initial_state) for key, initial_state in pairs)


def _list_block_keys(layout: Layout) -> list[tuple[int, ...]]:
    pairs = zip(layout.blocks, layout.basis_sizes, strict=True)
    return [(block[0, 0], block[-1, -1], *block.shape, *sizes) for block, sizes in pairs]


def compute_weight_size(values: Vector) -> float:
    """Return the root mean square of `values`, which a minority in other units cannot dominate."""
    if not values.any():
        return 0.0
    magnitudes = np.abs(values[values != 0], dtype=np.float64)
    middle = len(magnitudes) // 2
    limit = _MAX_MAGNITUDE_RATIO * np.partition(magnitudes, middle)[middle]
    return compute_norm(np.minimum(magnitudes, limit)) / math.sqrt(len(values))


def compute_step_scale(
    shapes: tuple[Shape, ...], parameters: Vector, is_updated: NDArray[np.bool_]
) -> float:
    """Return the size of the updated values, which no offset of a row or column can dominate."""
    pairs = zip(split_tensors(parameters, shapes), split_tensors(is_updated, shapes), strict=True)
    deviations = [_subtract_offsets(tensor)[mask] for tensor, mask in pairs if mask.any()]
    spread = compute_weight_size(np.concatenate(deviations))
    size = compute_weight_size(parameters[is_updated])
    return size if size <= _MAX_SPREAD_RATIO * spread else spread


def _subtract_offsets(tensor: Vector) -> Vector:
    for axis, length in enumerate(tensor.shape[:2]):
        if length >= _MIN_MEDIAN_LENGTH:
            tensor = tensor - np.partition(tensor, length // 2, axis).take([length // 2], axis)
    return tensor
