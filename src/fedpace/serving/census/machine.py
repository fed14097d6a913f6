"""The census's transition for each version. It precedes that of the gate."""

import numpy as np

from fedpace.serving.census import coverage, panel
from fedpace.serving.census.absence import find_absent_devices
from fedpace.serving.census.clusters import MIN_MEMBER_COUNT, add_clustering
from fedpace.serving.census.panel import Arrivals, Integers, Mask
from fedpace.serving.census.sampling import classify_speeds
from fedpace.serving.census.sketch import Sketches
from fedpace.serving.census.small_fleet import find_similar_overdue_devices
from fedpace.serving.census.state import MAX_CLUSTERING_COUNT, Absence, Census

# It bounds a version's extra work and bytes. Only a burst of the panel's devices exceeds it.
MAX_SKETCH_COUNT = 256
# A review follows this many of the panel's updates, within bounds that depend on its size.
_REVIEW_UPDATE_COUNT, _REVIEWS_PER_PANEL_RANGE = 16, (8, 128)
_EXPIRY_GAP_RATIO = 4


def record_version(
    census: Census,
    arrivals: Arrivals,
    sketched_keys: Integers,
    sketches: Sketches,
    timeout_seconds: float,
    *,
    is_format_4: bool = False,
) -> None:
    """Add a version's updates, and start or end `census.absence`.

    Time advances only with arrivals, so a backlog of pending updates makes no device overdue.
    """
    count = panel.record_arrivals(census, arrivals)
    panel.record_sketches(census, sketched_keys, sketches)
    census.unclustered_count += count
    census.unreviewed_count += count
    rows = panel.get_rows(census)
    now_seconds = float(rows["seen_seconds"].max(initial=arrivals.time_seconds[-1]))
    lower, upper = (len(rows) / count for count in _REVIEWS_PER_PANEL_RANGE[::-1])
    review_count = min(max(_REVIEW_UPDATE_COUNT, lower), upper)
    if census.unreviewed_count < review_count and not _has_expired(
        census, now_seconds, timeout_seconds
    ):
        return
    census.unreviewed_count = 0
    _review_absence(census, now_seconds, timeout_seconds, is_format_4=is_format_4)
    # During an absence, the clusterings from before it are the only record of the absent group.
    if census.absence is None and _is_clustering_due(census, now_seconds, timeout_seconds):
        _discard_old_state(census, now_seconds, timeout_seconds)
        if add_clustering(census, now_seconds):
            coverage.record_clustering(census)
        census.unclustered_count = 0


def record_presence(census: Census, keys: list[int], time_seconds: float) -> None:
    """Add check-ins that started no job. Only the next version can change `census.absence`."""
    count = panel.record_check_ins(census, np.unique(np.array(keys, np.int64)), time_seconds)
    census.unclustered_count += count
    census.unreviewed_count += count


def _has_expired(census: Census, now_seconds: float, timeout_seconds: float) -> bool:
    return census.absence is not None and (
        now_seconds - census.absence.start_seconds >= timeout_seconds
    )


def _review_absence(
    census: Census, now_seconds: float, timeout_seconds: float, *, is_format_4: bool
) -> None:
    previous = census.absence
    is_absent = find_absent_devices(census, now_seconds) if timeout_seconds else None
    if is_absent is None and timeout_seconds and not is_format_4:
        is_absent = find_similar_overdue_devices(census, now_seconds)
    if is_absent is not None and _has_expired(census, now_seconds, timeout_seconds):
        # The group counts as retired. A device that returns enters the panel as a new one.
        panel.remove_devices(census, is_absent)
        census.clusterings, is_absent = [], None
    if is_absent is not None:
        start_seconds = previous.start_seconds if previous else now_seconds
        census.absence = _describe_absence(census, is_absent, start_seconds)
    elif previous is not None:
        census.absence, census.return_seconds = None, now_seconds


def _describe_absence(census: Census, is_absent: Mask, start_seconds: float) -> Absence:
    rows = panel.get_rows(census)
    cohort_index = _find_distinctive_value(rows["cohort"].astype(np.int64), is_absent)
    return Absence(
        start_seconds,
        int(np.count_nonzero(is_absent)),
        len(rows),
        census.cohorts[cohort_index] if cohort_index else None,
        _find_distinctive_value(classify_speeds(rows), is_absent),
    )


def _find_distinctive_value(values: Integers, is_absent: Mask) -> int | None:
    value = int(np.bincount(values[is_absent]).argmax())
    absent_share, other_share = (np.mean(values[mask] == value) for mask in (is_absent, ~is_absent))
    return value if absent_share > 2 / 3 and other_share < 1 / 3 else None


def _is_clustering_due(census: Census, now_seconds: float, timeout_seconds: float) -> bool:
    if not census.clusterings:
        return census.unclustered_count >= MIN_MEMBER_COUNT
    last = census.clusterings[-1]
    is_old = MAX_CLUSTERING_COUNT * (now_seconds - last.time_seconds) >= timeout_seconds > 0
    return is_old or 2 * census.unclustered_count >= last.member_count


def _discard_old_state(census: Census, now_seconds: float, timeout_seconds: float) -> None:
    rows = panel.get_rows(census)
    limits = timeout_seconds + _EXPIRY_GAP_RATIO * panel.compute_expected_gaps(rows)
    panel.remove_devices(census, now_seconds - rows["seen_seconds"] > limits)
    census.clusterings = [
        item for item in census.clusterings if now_seconds - item.time_seconds < timeout_seconds
    ]
