"""Weighted sums of updates in fixed point, so that no order or partition of the work changes them.

Update i is scaled by 2^shift[i] so that its norm is at most 2^VALUE_BITS, and rounded. Weights
become integers of at most WEIGHT_BITS bits. A block of BLOCK_SIZE products then stays within 2^53,
where float64 is exact, so BLAS computes all sums of a block in one product. Blocks add in int64.

From format 3 on, the parameters and the running statistics of an update each have their own shift,
since their units differ, and the constant tensors count as zero.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, sum_rows
from fedpace.model.schema import ModelSchema, Vector

IntegerArray = NDArray[np.int64]

VALUE_BITS = 24
WEIGHT_BITS = 24
BLOCK_SIZE = 32
# The sum of all integer weights times 2^VALUE_BITS must fit in int64, with rounding to spare.
_TOTAL_WEIGHT_BITS = 62 - VALUE_BITS
_MAX_FLOAT32_EXPONENT = 127
# Values per call: a tile of float64 fits the L2 cache.
_TILE_SIZE = 1 << 16
_MAX_BLOCK_BYTES = 128 << 20
# An integer weight below this has a rounding error above 1%.
_MIN_INTEGER, _MAX_ADDED_ROW_COUNT = 50, 3


class BufferScaling(NamedTuple):
    """Replaces `update_shifts` in the columns that are not parameters."""

    statistic_shifts: IntegerArray  # One per update.
    is_statistic: NDArray[np.bool_]  # One per column.
    is_constant: NDArray[np.bool_]

    @classmethod
    def from_schema(cls, schema: ModelSchema, statistic_shifts: IntegerArray) -> "BufferScaling":
        masks = schema.get_mask("statistic", "variance"), schema.get_mask("constant")
        return cls(statistic_shifts, *masks)

    def select_columns(self, columns: slice) -> "BufferScaling":
        masks = self.is_statistic[columns], self.is_constant[columns]
        return BufferScaling(self.statistic_shifts, *masks)


@dataclass(frozen=True)
class FixedPointWeights:
    """`weights[k, i] * update[i]` is about `integers[k, i] * rounded[i] / 2^sum_shifts[k]`."""

    update_shifts: IntegerArray
    integers: IntegerArray
    sum_shifts: IntegerArray
    buffers: BufferScaling | None = None
    added_row_count: int = 0  # This many rows after the first are further parts of its sum.

    def scale_totals(self, totals: IntegerArray) -> Vector:
        """Return the real-valued sums, given the total of every `sum_updates` result."""
        scales = np.ldexp(1.0, -self.sum_shifts)[:, None]
        with np.errstate(over="ignore"):
            sums: Vector = np.multiply(totals, scales, out=np.empty(totals.shape, np.float32))
            for index in range(self.added_row_count):
                sums[index + 1] += sums[index]
        return sums[self.added_row_count :]


def quantize_weights(weights: Float64Array, norms: Float64Array) -> FixedPointWeights:
    """Return the fixed-point form of finite `weights` for updates with the logged `norms`."""
    update_shifts = _compute_update_shifts(norms)
    # An all-zero update must not set the scale for the others.
    scaled = np.where(norms > 0, np.ldexp(weights, -update_shifts), 0.0)
    magnitudes = np.abs(scaled)
    sum_shifts = np.minimum(
        WEIGHT_BITS - np.frexp(magnitudes.max(axis=1))[1],
        _TOTAL_WEIGHT_BITS - np.frexp(sum_rows(magnitudes.T))[1],
    ).astype(np.int64)
    integers = np.rint(np.ldexp(scaled, sum_shifts[:, None])).astype(np.int64)
    return FixedPointWeights(update_shifts, integers, sum_shifts)


def _compute_update_shifts(norms: Float64Array) -> IntegerArray:
    return np.minimum(VALUE_BITS - np.frexp(norms)[1].astype(np.int64), _MAX_FLOAT32_EXPONENT)


def quantize_by_role(
    schema: ModelSchema,
    weights: Float64Array,
    parameter_norms: Float64Array,
    statistic_weights: Float64Array | None,
    statistic_norms: Float64Array,
) -> FixedPointWeights:
    """The sums of `weights` hold in the parameters' columns, and the last sum in the statistics'.

    Updates that far larger ones would round to zero in the first row get further rows.
    """
    result = quantize_weights(weights, parameter_norms)
    for index in range(_MAX_ADDED_ROW_COUNT):
        row = weights[index]
        is_small = (np.abs(result.integers[index]) < _MIN_INTEGER) & (row * parameter_norms != 0)
        if not is_small.any():
            break
        weights = np.vstack(
            [weights[:index], row * ~is_small, row * is_small, weights[index + 1 :]]
        )
        result = replace(quantize_weights(weights, parameter_norms), added_row_count=index + 1)
    if len(schema.parameter_shapes) == len(schema.tensors):
        return result
    # A version of only probes has no sum of the statistics, but their columns must not overflow.
    buffers = BufferScaling.from_schema(schema, _compute_update_shifts(statistic_norms))
    if statistic_weights is None:
        return replace(result, buffers=buffers)
    last = quantize_weights(statistic_weights[None], statistic_norms)
    return replace(
        result,
        integers=np.vstack([result.integers, last.integers]),
        sum_shifts=np.append(result.sum_shifts, last.sum_shifts),
        buffers=buffers,
    )


def sum_updates(
    updates: Iterable[Vector],
    update_shifts: IntegerArray,
    integers: IntegerArray,
    size: int,
    buffers: BufferScaling | None = None,
) -> IntegerArray:
    """Return the exact totals of any subset of a version's updates, each of `size` values.

    An element of `updates` is one update, or a matrix of consecutive ones. `update_shifts` and the
    columns of `integers` are those of FixedPointWeights for the subset.
    """
    totals = np.zeros((len(integers), size), np.int64)
    scales = compute_scales(update_shifts)
    if buffers is not None:
        updates = _scale_by_role(updates, scales, buffers)
        scales = np.ones_like(scales)
    start = 0
    for block in _generate_scaled_blocks(updates, scales, size):
        block_weights = integers[:, start : start + len(block)].astype(np.float64)
        column_count = min(_TILE_SIZE // max(block_weights.shape), size)
        tile = np.empty((len(block), column_count))
        for column in range(0, size, column_count):
            values, sums = (array[:, column : column + column_count] for array in (block, totals))
            product = block_weights @ np.rint(values, out=tile[:, : values.shape[1]])
            np.add(sums, product, out=sums, dtype=np.int64, casting="unsafe")
        start += len(block)
    if start != len(scales):
        raise ValueError(f"expected {len(scales)} updates, got {start}")
    return totals


def compute_scales(shifts: IntegerArray) -> Vector:
    return np.ldexp(np.float32(1), shifts.astype(np.int32))


def _scale_by_role(
    updates: Iterable[Vector], scales: Vector, buffers: BufferScaling
) -> Iterator[Vector]:
    statistic_scales = compute_scales(buffers.statistic_shifts)
    statistics, constants = map(np.flatnonzero, (buffers.is_statistic, buffers.is_constant))
    rows = (row for matrix in updates for row in np.atleast_2d(matrix))
    for row, scale, statistic_scale in zip(rows, scales, statistic_scales, strict=True):
        with np.errstate(over="ignore"):  # Only in the columns that are replaced.
            scaled = row * scale
        scaled[statistics], scaled[constants] = row[statistics] * statistic_scale, 0
        yield scaled


def _generate_scaled_blocks(
    updates: Iterable[Vector], scales: Vector, size: int
) -> Iterator[Vector]:
    """Yield the updates times their scales, at most BLOCK_SIZE at a time, in one reused matrix."""
    row_count = max(1, min(BLOCK_SIZE, len(scales), _MAX_BLOCK_BYTES // (4 * size)))
    block, filled_count = np.empty((row_count, size), np.float32), 0
    for rows in map(np.atleast_2d, updates):
        while count := min(len(rows), row_count - filled_count):
            destination = block[filled_count : filled_count + count]
            np.multiply(rows[:count], scales[:count].reshape(count, 1), out=destination)
            rows, scales, filled_count = rows[count:], scales[count:], filled_count + count
            if filled_count == row_count:
                yield block
                filled_count = 0
    if filled_count:
        yield block[:filled_count]
