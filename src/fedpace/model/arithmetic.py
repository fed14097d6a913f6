"""Arithmetic that gives the same bits on every CPU, thread count and NumPy build.

IEEE 754 fixes the result of elementwise +, -, *, /, sqrt, rounding, comparison and conversion, so
policies use those from NumPy directly. Reductions, matrix products, `**`, exp and log are not
fixed; policies call the functions here, which are built from the fixed operations alone.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

Float64Array = NDArray[np.float64]

_EXACT_INTEGER_BITS = 53
_MAX_CACHED_COUNT = 1 << 16
_LOG_OF_TWO = 0.6931471805599453
_SQRT_OF_HALF = 0.7071067811865476


def sum_rows(values: ArrayLike) -> Float64Array:
    """Return the float64 sum over the first axis, added in a fixed binary tree."""
    partial = np.array(values, np.float64, ndmin=1)
    if len(partial) == 0:
        return np.zeros(partial.shape[1:])
    return np.array(_fold_rows(partial))


def sum_values(values: ArrayLike) -> float:
    """Return the sum of all elements."""
    return _sum_in_place(np.array(values, np.float64, order="C"))


def compute_dot(left: ArrayLike, right: ArrayLike) -> float:
    """Return the sum of the elementwise product."""
    left, right = np.asarray(left), np.asarray(right)
    if left.size <= _MAX_CACHED_COUNT or left.shape != right.shape:
        return _sum_in_place(np.multiply(left, right, dtype=np.float64))
    counts = [left.size]
    while counts[-1] > _MAX_CACHED_COUNT:
        counts.append(counts[-1] - counts[-1] // 2)
    return _sum_in_place(_fold_products(left.ravel(), right.ravel(), counts[:-1], 0, counts[-1]))


def _fold_products(
    left: NDArray[Any], right: NDArray[Any], counts: list[int], start: int, stop: int
) -> Float64Array:
    """Return the elements `start:stop` that `_fold_rows` has after halving each of `counts`.

    The additions are the same, but depth first, so no temporary array leaves the cache.
    """
    if not counts:
        return np.asarray(np.multiply(left[start:stop], right[start:stop], dtype=np.float64))
    *earlier_counts, count = counts
    partial, offset = _fold_products(left, right, earlier_counts, start, stop), count - count // 2
    second = _fold_products(left, right, earlier_counts, start + offset, min(stop + offset, count))
    partial[: len(second)] += second
    return partial


def _fold_rows(partial: Float64Array) -> Float64Array:
    """Add the second half of the rows to the first, in place, until one row remains."""
    while (count := len(partial)) > 1:
        half = count // 2
        first_half = partial[:half]
        first_half += partial[count - half :]
        partial = partial[: count - half]
    total: Float64Array = partial[0]
    return total


def _sum_in_place(values: Float64Array) -> float:
    return float(_fold_rows(values.ravel())) if values.size else 0.0


def compute_norm(values: ArrayLike) -> float:
    """Return the L2 (for a matrix, Frobenius) norm."""
    return math.sqrt(compute_dot(values, values))


def multiply_matrices(left: NDArray[Any], right: NDArray[Any]) -> Float64Array:
    """Return `left @ right`, with each input rounded relative to its largest element.

    Both inputs become integers small enough that every partial sum is exact in float64, so the
    summation order of BLAS cannot matter. An inner dimension of 8,192 leaves 20 bits per input.
    """
    bit_count = (_EXACT_INTEGER_BITS - (left.shape[-1] - 1).bit_length()) // 2
    left_integers, left_shift = _round_to_integers(left, bit_count)
    if right is left:
        right_integers, right_shift = left_integers, left_shift
    elif _is_transposed_view(left, right):
        # NumPy then computes only one triangle of the symmetric product.
        right_integers, right_shift = left_integers.T, left_shift
    else:
        right_integers, right_shift = _round_to_integers(right, bit_count)
    product: Float64Array = left_integers @ right_integers
    product *= math.ldexp(1.0, -left_shift)
    product *= math.ldexp(1.0, -right_shift)
    # Whether an exact zero is -0.0 depends on the BLAS kernel; adding 0.0 clears the sign.
    product += 0.0
    return product


def _is_transposed_view(left: NDArray[Any], right: NDArray[Any]) -> bool:
    return left.strides == right.strides[::-1] and (
        left.__array_interface__ == right.T.__array_interface__
    )


def _round_to_integers(values: NDArray[Any], bit_count: int) -> tuple[Float64Array, int]:
    largest = max(float(values.max()), -float(values.min()))
    shift = min(bit_count - math.frexp(largest)[1], 1000)
    scaled: Float64Array = np.multiply(values, math.ldexp(1.0, shift), dtype=np.float64)
    return np.rint(scaled, out=scaled), shift


def compute_logarithm(values: ArrayLike) -> Float64Array:
    """Return the natural logarithm of positive values, to a relative error of about 1e-15."""
    mantissa, exponent = np.frexp(np.asarray(values, np.float64))
    is_low = mantissa < _SQRT_OF_HALF
    mantissa, exponent = np.where(is_low, 2 * mantissa, mantissa), exponent - is_low
    # log(m) = 2 artanh(r), and |r| < 0.172 makes 11 terms of the series enough.
    ratio = (mantissa - 1) / (mantissa + 1)
    square, series = ratio * ratio, np.zeros_like(ratio)
    for denominator in range(21, 0, -2):
        series = series * square + 1 / denominator
    return np.asarray(2 * ratio * series + exponent * _LOG_OF_TWO)


def compute_exponential(values: ArrayLike) -> Float64Array:
    """Return e to the power of each value, to a relative error of about 1e-13."""
    argument = np.clip(np.asarray(values, np.float64), -700.0, 700.0)
    exponent = np.rint(argument / _LOG_OF_TWO)
    remainder, series = argument - exponent * _LOG_OF_TWO, np.ones_like(argument)
    for order in range(14, 0, -1):
        series = 1 + series * remainder / order
    return np.asarray(np.ldexp(series, exponent.astype(np.int32)))


def compute_power(bases: ArrayLike, exponent: ArrayLike) -> Float64Array:
    """Return `bases ** exponent` for positive bases."""
    return compute_exponential(np.multiply(compute_logarithm(bases), exponent))
