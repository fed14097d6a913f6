"""What a sample of reports needs to know about the fleet: who can report, and the strata."""

import bisect
from collections import Counter
from typing import NamedTuple

import numpy as np

from fedpace.serving.census import panel
from fedpace.serving.census.panel import Integers, Mask, PanelRows
from fedpace.serving.census.scan import count_labels, find_deficit
from fedpace.serving.census.state import Census, Trait

_SPEED_QUANTILES = (0.5, 0.75, 0.9)
UNKNOWN_SPEED = len(_SPEED_QUANTILES) + 1  # Of a device that has not uploaded yet.
_COMPLETE_SHARE, _MIN_SUBSET_COUNT, _MIN_GROUP_COUNT = 0.95, 30, 12
# A subset is biased if some clusters have less than this share of their due, with this score.
_MIN_COVERAGE_RATIO, _MAX_DEFICIT_SCORE = 0.6, 4.0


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


def represents_fleet(census: Census, trait: Trait) -> bool:
    """Return whether the devices with `trait` may decide for all devices."""
    rows = panel.get_rows(census)
    is_member = panel.has_trait(rows, trait)
    # Only an upload shows whether a device reports its loss.
    is_known = panel.has_trait(rows, Trait.UPLOADS) | (trait != Trait.REPORTS_LOSS)
    member_count = np.count_nonzero(is_member)
    if member_count >= max(1, _COMPLETE_SHARE * np.count_nonzero(is_known)):
        return True
    if not census.clusterings:
        return False
    members, totals = (table[0].sum() for table in _count_members(census, is_member))
    if members >= max(1, _COMPLETE_SHARE * totals):
        return True
    return bool(members >= _MIN_SUBSET_COUNT) and not is_distinct(census, ~is_member)


def is_distinct(census: Census, is_member: Mask) -> bool | None:
    """Return whether some rows of the panel hold data that the other rows lack.

    None: the latest clustering has too few of them, or of the others.
    """
    if not census.clusterings:
        return None
    others, totals = _count_members(census, ~is_member)
    if min(others[0].sum(), (totals - others)[0].sum()) < _MIN_GROUP_COUNT:
        return None
    deficit = find_deficit(others, totals, True, _MIN_COVERAGE_RATIO)
    return deficit is not None and deficit.score > _MAX_DEFICIT_SCORE


def _count_members(census: Census, is_member: Mask) -> tuple[Integers, Integers]:
    """Return the members and all devices of the latest clustering, in one block per view."""
    views = panel.get_rows(census)["labels"][:, census.clusterings[-1].column].T
    masks = np.array([is_member, np.ones_like(is_member)])
    tables = np.array([count_labels(labels, masks) for labels in views]).sum(axis=3, keepdims=True)
    return tables[:, 0], tables[:, 1]


def _compute_speed_edges(rows: PanelRows) -> tuple[float, ...]:
    delays = np.sort(rows["delay_seconds"][panel.has_trait(rows, Trait.UPLOADS)])
    quantiles = _SPEED_QUANTILES if len(delays) else ()
    return tuple(float(delays[int(quantile * len(delays))]) for quantile in quantiles)
