"""Finds an absent group in a panel that is too small for the scan of `absence.py`.

One clustering of a few devices proves little, so this permutation test pools all stored ones. It
asks whether the overdue devices have shared clusters more often than as many random devices.
"""

import hashlib
from functools import cache

import numpy as np
from numpy.typing import NDArray

from fedpace.serving.census.clusters import get_clusters
from fedpace.serving.census.panel import Mask, compute_expected_gaps, get_rows
from fedpace.serving.census.state import Census

_MAX_DEVICE_COUNT, _MIN_OVERDUE_COUNT = 32, 3
_OVERDUE_GAP_RATIO = 1.5
_PERMUTATION_COUNT = 4096
# An absence starts, or lasts, while fewer permutations than these are as similar.
_START_COUNT, _END_COUNT = 8, 40
_SIMILARITY_SCALE = 1024  # Similarities are integers, so every sum is exact.


def find_similar_overdue_devices(census: Census, now_seconds: float) -> Mask | None:
    """Return which rows of the panel are overdue, or None unless their updates are similar."""
    rows = get_rows(census)
    if len(rows) > _MAX_DEVICE_COUNT or not census.clusterings:
        return None
    clusters = np.hstack(
        [get_clusters(rows["labels"][:, item.column]) for item in census.clusterings]
    )
    is_known = (clusters >= 0).any(axis=1)
    max_ages = _OVERDUE_GAP_RATIO * compute_expected_gaps(rows)
    is_overdue: Mask = is_known & (now_seconds - rows["seen_seconds"] > max_ages)
    clusters, is_member = clusters[is_known], is_overdue[is_known]
    if not _MIN_OVERDUE_COUNT <= np.count_nonzero(is_member) <= len(clusters) / 2:
        return None
    has_both = (clusters[:, None] >= 0) & (clusters >= 0)
    shared_counts = (has_both & (clusters[:, None] == clusters)).sum(axis=2)
    similarities = _SIMILARITY_SCALE * shared_counts // (has_both.sum(axis=2) + 1)
    np.fill_diagonal(similarities, 0)
    subsets = np.vstack([is_member, is_member[_list_permutations(len(clusters))]]).astype(float)
    scores = ((subsets @ similarities.astype(float)) * subsets).sum(axis=1)
    limit = _END_COUNT if census.absence else _START_COUNT
    return is_overdue if np.count_nonzero(scores[1:] >= scores[0]) < limit else None


@cache
def _list_permutations(length: int) -> NDArray[np.uint8]:
    """Unlike NumPy's generators, a hash gives the same values in every version."""
    data = hashlib.shake_128(b"census").digest(4 * _PERMUTATION_COUNT * length)
    keys = np.frombuffer(data, "<u4").reshape(-1, length)
    return np.argsort(keys, axis=1, kind="stable").astype(np.uint8)
