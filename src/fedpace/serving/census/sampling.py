"""What a sample of reports needs to know about the fleet: who can report, and the strata."""

import bisect
from collections import Counter
from typing import NamedTuple

import numpy as np

from fedpace.serving.census import panel
from fedpace.serving.census.panel import Integers, PanelRows
from fedpace.serving.census.state import Census, Trait

_SPEED_QUANTILES = (0.5, 0.75, 0.9)
UNKNOWN_SPEED = len(_SPEED_QUANTILES) + 1  # Of a device that has not uploaded yet.


class Strata(NamedTuple):
    speed_edges: tuple[float, ...]  # The longest delay of each speed class but the last.
    shares: dict[tuple[str, int], float]  # By cohort and speed class.

    def classify(self, delay_seconds: float) -> int:
        """Return the speed class of a device with this delay; 0 is the fastest."""
        return bisect.bisect_left(self.speed_edges, delay_seconds)


def compute_strata(census: Census, now_seconds: float) -> Strata:
    """Every device of the panel counts once, whether it is online or not."""
    rows = panel.get_rows(census)
    cohorts = (census.cohorts[index] for index in rows["cohort"].tolist())
    counts = Counter(zip(cohorts, classify_speeds(rows).tolist(), strict=True))
    shares = {stratum: count / len(rows) for stratum, count in sorted(counts.items())}
    return Strata(_compute_speed_edges(rows), shares)


def classify_speeds(rows: PanelRows) -> Integers:
    speeds = np.searchsorted(_compute_speed_edges(rows), rows["delay_seconds"].astype(np.float64))
    return np.where(panel.has_trait(rows, Trait.UPLOADS), speeds, UNKNOWN_SPEED)


def compute_typical_gap(census: Census) -> float:
    return panel.compute_typical_gap(panel.get_rows(census))


def _compute_speed_edges(rows: PanelRows) -> tuple[float, ...]:
    delays = np.sort(rows["delay_seconds"][panel.has_trait(rows, Trait.UPLOADS)])
    quantiles = _SPEED_QUANTILES if len(delays) else ()
    return tuple(float(delays[int(quantile * len(delays))]) for quantile in quantiles)
