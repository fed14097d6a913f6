"""Orders the updates of one version so that those of faulty devices come first."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedpace.history.lineage import UpdateSummary
from fedpace.ledger.timeline.outliers import (
    OUTLIER_NORM_RATIO,
    find_abnormal_updates,
    get_median_norm,
)


class RankedUpdate(NamedTuple):
    update: UpdateSummary
    norm_ratio: float  # To the median of the version's norms above 0.
    is_outlier: bool


def rank_updates(updates: Sequence[UpdateSummary]) -> list[RankedUpdate]:
    """Return the large outliers, then the small ones, then the other updates by falling weight.

    A policy clips a large update by giving it a low weight, so weight alone would rank it last.
    """
    norms = np.array([item.norm for item in updates])
    weights = np.array([item.weight for item in updates], np.float64)  # NaN if it was rejected.
    ratios, is_applied = norms / get_median_norm(norms), ~np.isnan(weights)
    is_outlier = (ratios >= OUTLIER_NORM_RATIO) | (ratios <= 1 / OUTLIER_NORM_RATIO)
    is_outlier[is_applied] |= find_abnormal_updates(ratios[is_applied], weights[is_applied])
    return sorted(
        map(RankedUpdate, updates, ratios.tolist(), is_outlier.tolist()),
        key=lambda item: (
            (0, -item.norm_ratio) if item.is_outlier else (1, -(item.update.weight or 0))
        ),
    )
