"""Weighted sums of updates in fixed point, so that no order or partition of the work changes them.

Update i is scaled by 2^shift[i] so that its norm is at most 2^VALUE_BITS, and rounded. Weights
become integers of at most WEIGHT_BITS bits. A block of BLOCK_SIZE products then stays within 2^53,
where float64 is exact, so BLAS computes all sums of a block in one product. Blocks add in int64.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, sum_rows
from fedpace.model.schema import Vector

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


@dataclass(frozen=True)
class FixedPointWeights:
    """`weights[k, i] * update[i]` is about `integers[k, i] * rounded[i] / 2^sum_shifts[k]`."""

    update_shifts: IntegerArray
    integers: IntegerArray
    sum_shifts: IntegerArray

    def scale_totals(self, totals: IntegerArray) -> Vector:
        """Return the real-valued sums, given the total of every `sum_updates` result."""
        scales = np.ldexp(1.0, -self.sum_shifts)[:, None]
        with np.errstate(over="ignore"):
            return np.multiply(totals, scales, out=np.empty(totals.shape, np.float32))


def quantize_weights(weights: Float64Array, norms: Float64Array) -> FixedPointWeights:
    """Return the fixed-point form of finite `weights` for updates with the logged `norms`."""
    exponents = np.frexp(norms)[1].astype(np.int64)
    update_shifts = np.minimum(VALUE_BITS - exponents, _MAX_FLOAT32_EXPONENT)
    # An all-zero update must not set the scale for the others.
    scaled = np.where(norms > 0, np.ldexp(weights, -update_shifts), 0.0)
    magnitudes = np.abs(scaled)
    sum_shifts = np.minimum(
        WEIGHT_BITS - np.frexp(magnitudes.max(axis=1))[1],
        _TOTAL_WEIGHT_BITS - np.frexp(sum_rows(magnitudes.T))[1],
    ).astype(np.int64)
    integers = np.rint(np.ldexp(scaled, sum_shifts[:, None])).astype(np.int64)
    return FixedPointWeights(update_shifts, integers, sum_shifts)


def sum_updates(
    updates: Iterable[Vector], update_shifts: IntegerArray, integers: IntegerArray, size: int
) -> IntegerArray:
    """Return the exact totals of any subset of a version's updates, each of `size` values.

    An element of `updates` is one update, or a matrix of consecutive ones. `update_shifts` and the
    columns of `integers` are those of FixedPointWeights for the subset.
    """
    totals = np.zeros((len(integers), size), np.int64)
    scales = np.ldexp(np.float32(1), update_shifts.astype(np.int32))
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
