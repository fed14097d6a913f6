"""Weighted sums of updates in fixed point, so that no order or partition of the work changes them.

Update i is scaled by 2^shift[i] so that its norm is at most 2^VALUE_BITS, and rounded. Weights
become integers of at most WEIGHT_BITS bits. A block of BLOCK_SIZE products then stays within 2^53,
where float64 is exact, so BLAS computes all sums of a block in one product. Blocks add in int64.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice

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
# A block of this many float64 columns (512 KiB) stays in the L2 cache.
_COLUMN_COUNT = 2048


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
            return np.asarray(totals * scales, np.float32)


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

    `update_shifts` and the columns of `integers` are those of FixedPointWeights for the subset.
    """
    totals = np.zeros((len(integers), size), np.int64)
    scales = np.ldexp(np.float32(1), update_shifts.astype(np.int32))
    rounded = np.empty((min(BLOCK_SIZE, len(scales)), size), np.float32)
    iterator = iter(updates)
    for start in range(0, len(scales), BLOCK_SIZE):
        block_scales = scales[start : start + BLOCK_SIZE]
        block, block_updates = rounded[: len(block_scales)], islice(iterator, len(block_scales))
        for row, update, scale in zip(block, block_updates, block_scales, strict=True):
            np.rint(np.multiply(update, scale, out=row), out=row)
        block_weights = integers[:, start : start + BLOCK_SIZE].astype(np.float64)
        for column in range(0, size, _COLUMN_COUNT):
            columns = slice(column, column + _COLUMN_COUNT)
            product = block_weights @ block[:, columns].astype(np.float64)
            totals[:, columns] += product.astype(np.int64)
    return totals
