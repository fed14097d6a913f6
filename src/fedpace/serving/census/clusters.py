"""Groups the devices that are reporting now by their signatures.

Signatures change with the model, so only those of one time are comparable. The labels of a few
earlier times are kept instead, which also covers a group that disappears gradually.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array
from fedpace.serving.census.panel import (
    Integers,
    PanelRows,
    compute_expected_gaps,
    get_rows,
    normalize_rows,
)
from fedpace.serving.census.sketch import VIEW_COUNT
from fedpace.serving.census.state import MAX_CLUSTERING_COUNT, Census, Clustering

MAX_CLUSTER_COUNT, BLOCK_COUNT = 24, 8
NO_LABEL = 0
MIN_MEMBER_COUNT = 8
_PHASE_COUNT = BLOCK_COUNT // 2
_ITERATION_COUNT = 8
# Every product and sum of coordinates is then an integer that float64 holds exactly.
_COORDINATE_SCALE = 1024
_GOLDEN_RATIO = 0.6180339887498949


def add_clustering(census: Census, now_seconds: float) -> bool:
    """Store the present clusters. Return False if too few devices are reporting."""
    labels = assign_labels(get_rows(census), now_seconds)
    if not (member_count := int(np.count_nonzero(labels[:, 0]))):
        return False
    clusterings = census.clusterings
    if len(clusterings) == MAX_CLUSTERING_COUNT:
        del clusterings[_find_redundant_index(clusterings, now_seconds)]
    column = min(set(range(MAX_CLUSTERING_COUNT)) - {item.column for item in clusterings})
    get_rows(census)["labels"][:, column] = labels
    clusterings.append(Clustering(now_seconds, column, member_count))
    return True


def assign_labels(rows: PanelRows, now_seconds: float) -> NDArray[np.uint8]:
    """Return 1 + cluster * BLOCK_COUNT + block for each device and view; NO_LABEL if overdue.

    A block has the devices that are equally close to their next update. A device that has just
    gone offline has an older signature than the others, so tests compare only within a block.
    """
    phases = (now_seconds - rows["seen_seconds"]) / compute_expected_gaps(rows)
    indexes = np.flatnonzero((phases < 1) & rows["signature"].any(axis=(1, 2)))
    labels = np.full((len(rows), VIEW_COUNT), NO_LABEL, np.uint8)
    if len(indexes) < MIN_MEMBER_COUNT:
        return labels
    blocks = (_PHASE_COUNT * np.maximum(phases[indexes], 0)).astype(np.int64)
    blocks += _PHASE_COUNT * (rows["gap_seconds"][indexes] == 0)
    points = np.rint(_COORDINATE_SCALE * normalize_rows(rows["signature"][indexes]))
    cluster_count = min(math.isqrt(len(points)), MAX_CLUSTER_COUNT)
    # Often only one view separates the groups, and the other would add noise to a joint clustering.
    for view in range(VIEW_COUNT):
        clusters = _run_k_means(np.ascontiguousarray(points[:, view]), cluster_count)
        labels[indexes, view] = 1 + clusters * BLOCK_COUNT + blocks
    return labels


def get_clusters(labels: NDArray[np.uint8]) -> Integers:
    """Return each device's cluster, or -1."""
    return (labels.astype(np.int64) - 1) // BLOCK_COUNT


def _run_k_means(points: Float64Array, cluster_count: int) -> Integers:
    """Return each point's cluster, from Lloyd's algorithm with the seeding of k-means++."""
    squares = np.square(points).sum(axis=1)
    distances, seed_indexes = 4 * squares, []
    for number in range(1, cluster_count + 1):
        totals = np.cumsum(distances)
        index = int(np.searchsorted(totals, number * _GOLDEN_RATIO % 1 * totals[-1]))
        distances = np.minimum(distances, squares - 2 * (points @ points[index]) + squares[index])
        seed_indexes.append(index)
    centers = points[seed_indexes]
    for _ in range(_ITERATION_COUNT):
        clusters: Integers = (np.square(centers).sum(axis=1) - 2 * (points @ centers.T)).argmin(1)
        members = np.equal.outer(np.arange(cluster_count), clusters).astype(np.float64)
        centers = np.rint(members @ points / np.maximum(members.sum(axis=1, keepdims=True), 1))
    return clusters


def _find_redundant_index(clusterings: list[Clustering], now_seconds: float) -> int:
    """Return the clustering without which the ages are closest to a geometric sequence."""
    ages = [now_seconds - item.time_seconds for item in clusterings]
    return max(range(1, len(ages) - 1), key=lambda index: ages[index + 1] / (ages[index - 1] or 1))
