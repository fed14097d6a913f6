"""Whether the devices that validate, or that report losses, have their share of every cluster.

Every clustering repeats the test, so any threshold on one score is crossed sooner or later. The
scores enter a CUSUM (Page, 1954) instead. journal/census.md has its error rates and delays.
"""

import numpy as np

from fedpace.serving.census import panel
from fedpace.serving.census.panel import Integers, Mask, PanelRows
from fedpace.serving.census.scan import count_labels, find_deficit
from fedpace.serving.census.state import Census, Coverage, Trait

_COMPLETE_SHARE = 0.95
# The members with which a subset's tests start, and below which they end.
_START_MEMBER_COUNT, _END_MEMBER_COUNT = 30, 20
_MIN_OTHER_COUNT = 12
_MIN_COVERAGE_RATIO = 0.6  # Of a union of clusters: its share of members over that of the others.
# Each clustering adds its score less the reference. A subset counts as biased from when the sum
# reaches the alarm score, which also limits it, until it is 0 again.
_REFERENCE_SCORE, _ALARM_SCORE = 3.0, 12.0
_DISTINCT_SCORE = 8.0


def represents_fleet(census: Census, trait: Trait) -> bool:
    """Return whether the devices with `trait` may decide for all devices."""
    rows = panel.get_rows(census)
    is_member = panel.has_trait(rows, trait)
    is_known = _find_known_rows(rows, trait)
    if _is_complete(int(is_member.sum()), int(is_known.sum())):
        return True
    if (coverage := census.coverages.get(trait.value)) is not None:
        return not coverage.is_biased
    return bool(census.clusterings) and _is_complete(
        *(table[0].sum() for table in _count_members(census, trait))
    )


def is_biased(census: Census, trait: Trait) -> bool:
    """Return whether a test has found that the devices with `trait` lack some clusters."""
    return (coverage := census.coverages.get(trait.value)) is not None and coverage.is_biased


def has_distinct_updates(census: Census, is_member: Mask) -> bool:
    """Return whether the panel's rows in `is_member` were concentrated in a few clusters.

    Every stored clustering counts, since the latest ones omit devices that have gone offline.
    """
    masks, rows = np.array([is_member, np.ones_like(is_member)]), panel.get_rows(census)
    views = [labels for item in census.clusterings for labels in rows["labels"][:, item.column].T]
    if not views:
        return False
    tables = np.array([count_labels(labels, masks) for labels in views]).sum(axis=3, keepdims=True)
    deficit = find_deficit(tables[:, 0], tables[:, 1], True, _MIN_COVERAGE_RATIO)
    return deficit is not None and deficit.score >= _DISTINCT_SCORE


def record_clustering(census: Census) -> None:
    """Add the evidence of the latest clustering."""
    for trait in (Trait.VALIDATES, Trait.REPORTS_LOSS):
        is_member = panel.has_trait(panel.get_rows(census), trait)
        if np.count_nonzero(is_member) < _END_MEMBER_COUNT:
            census.coverages.pop(trait.value, None)
            continue
        members, totals = _count_members(census, trait)
        coverage = census.coverages.get(trait.value)
        # A clustering of few devices, as after an outage of the whole fleet, changes nothing.
        if members[0].sum() >= (_START_MEMBER_COUNT if coverage is None else _END_MEMBER_COUNT):
            score = compute_bias_score(members, totals)
            census.coverages[trait.value] = add_score(coverage or Coverage(), score)


def compute_bias_score(members: Integers, totals: Integers) -> float:
    if (totals - members)[0].sum() < _MIN_OTHER_COUNT:
        return 0.0
    deficit = find_deficit(members, totals, True, _MIN_COVERAGE_RATIO)
    return 0.0 if deficit is None else max(deficit.score, 0.0)


def add_score(coverage: Coverage, score: float) -> Coverage:
    total = min(max(coverage.bias_score + score - _REFERENCE_SCORE, 0.0), _ALARM_SCORE)
    return Coverage(total, total > 0 if coverage.is_biased else total == _ALARM_SCORE)


def _is_complete(member_count: int, total_count: int) -> bool:
    return bool(member_count >= max(1, _COMPLETE_SHARE * total_count))


def _find_known_rows(rows: PanelRows, trait: Trait) -> Mask:
    """An upload shows whether a device reports its loss, and a check-in whether it validates."""
    if trait == Trait.REPORTS_LOSS:
        return panel.has_trait(rows, Trait.UPLOADS)
    return ~panel.has_trait(rows, Trait.UNDECLARED)


def _count_members(census: Census, trait: Trait) -> tuple[Integers, Integers]:
    """Return the members and the known devices of the latest clustering, in one block per view."""
    rows = panel.get_rows(census)
    views = rows["labels"][:, census.clusterings[-1].column].T
    masks = np.array([panel.has_trait(rows, trait), _find_known_rows(rows, trait)])
    tables = np.array([count_labels(labels, masks) for labels in views]).sum(axis=3, keepdims=True)
    return tables[:, 0], tables[:, 1]
