"""Finds the updates of one version whose size suggests a faulty device."""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

from fedpace.history.lineage import UpdateSummary

OUTLIER_NORM_RATIO = 10.0


class RankedUpdate(NamedTuple):
    update: UpdateSummary
    norm_ratio: float  # To the median of the version's norms above 0.

    @property
    def is_outlier(self) -> bool:
        return not 1 / OUTLIER_NORM_RATIO < self.norm_ratio < OUTLIER_NORM_RATIO


def rank_updates(updates: Sequence[UpdateSummary]) -> list[RankedUpdate]:
    """Return the large outliers, then the small ones, then the other updates by falling weight.

    A policy clips a large update by giving it a low weight, so weight alone would rank it last.
    """
    median_norm = statistics.median([item.norm for item in updates if item.norm] or [math.inf])
    ranked = [RankedUpdate(item, item.norm / median_norm) for item in updates]
    return sorted(
        ranked,
        key=lambda item: (
            (0, -item.norm_ratio) if item.is_outlier else (1, -(item.update.weight or 0))
        ),
    )
