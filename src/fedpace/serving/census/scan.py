"""Searches for a union of clusters in which a property is much rarer than in the other clusters.

This is a subset scan (Neill, 2012): the best union is a prefix of the clusters in the order of
their rates. Its score is the log-likelihood ratio of its 2 x 2 table, minus the logarithm of the
number of unions of that size.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, compute_logarithm, sum_rows
from fedpace.serving.census.clusters import BLOCK_COUNT, MAX_CLUSTER_COUNT
from fedpace.serving.census.panel import Integers, Mask

_LABEL_COUNT = 1 + MAX_CLUSTER_COUNT * BLOCK_COUNT
_MIN_EXPECTED_COUNT = 0.25
_EXPECTED_SCALE = 1024  # Expected counts are multiples of its inverse, so their sums are exact.
_SIZES = range(MAX_CLUSTER_COUNT + 1)
_LOG_UNION_COUNTS = compute_logarithm(
    [[max(math.comb(total, size), 1) for size in _SIZES] for total in _SIZES]
)


class Deficit(NamedTuple):
    score: float
    table_index: int
    clusters: Integers


def count_labels(labels: NDArray[np.uint8], masks: Mask) -> Integers:
    """Return one table of devices by cluster and block for each row of `masks`."""
    codes = labels + _LABEL_COUNT * np.arange(len(masks))[:, None]
    counts = np.bincount(codes[masks], minlength=len(masks) * _LABEL_COUNT)
    return counts.reshape(len(masks), -1)[:, 1:].reshape(-1, MAX_CLUSTER_COUNT, BLOCK_COUNT)


def find_deficit(
    observed: Integers, totals: Integers, is_eligible: Mask | bool, max_ratio: float
) -> Deficit | None:
    """Return the best union of eligible clusters whose rate is below `max_ratio` of the others'.

    `totals` are tables from `count_labels`, and `observed` count those with the property.
    """
    rates = observed.sum(axis=1) / np.maximum(totals.sum(axis=1), 1)
    expected = sum_rows((totals * rates[:, None]).transpose(2, 0, 1))
    expected = np.rint(_EXPECTED_SCALE * expected) / _EXPECTED_SCALE
    observed, totals = observed.sum(axis=2), totals.sum(axis=2)
    ratios = np.where(is_eligible & (expected > 0), observed / np.maximum(expected, 1e-9), np.inf)
    order = np.argsort(ratios, axis=1, kind="stable")
    columns = np.take_along_axis(np.array([observed, expected, totals]), order[None], axis=2)
    inside = columns.cumsum(axis=2)
    outside = inside[:, :, -1:] - inside
    is_candidate = np.isfinite(np.sort(ratios, axis=1)) & (
        inside[0] * outside[1] < max_ratio * inside[1] * outside[0]
    )
    table_indexes, last_indexes = np.nonzero(is_candidate)
    if not len(table_indexes):
        return None
    scores = _compute_log_ratio(inside[:, is_candidate], outside[:, is_candidate])
    scores -= _LOG_UNION_COUNTS[np.count_nonzero(totals, axis=1)[table_indexes], last_indexes + 1]
    best = scores.argmax()
    table_index = int(table_indexes[best])
    return Deficit(float(scores[best]), table_index, order[table_index, : last_indexes[best] + 1])


def _compute_log_ratio(*parts: Float64Array) -> Float64Array:
    """The rows of each part are its observed, expected and total counts."""
    observed = np.array([cell for part in parts for cell in (part[0], part[2] - part[0])])
    expected = np.array([cell for part in parts for cell in (part[1], part[2] - part[1])])
    ratios = np.where(observed > 0, observed / np.maximum(expected, _MIN_EXPECTED_COUNT), 1.0)
    return sum_rows(observed * compute_logarithm(ratios))
