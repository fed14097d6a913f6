"""Finds devices with similar updates that have stopped reporting together.

In a window that ends now, a device has either made contact, missed one that was due, or neither.
A group is absent if its share of contacts among those events is far below that of the others. An
outage of random devices, a pause or a lower job rate affects all groups alike, and is no absence.
"""

import numpy as np

from fedpace.model.arithmetic import Float64Array
from fedpace.serving.census.clusters import MAX_CLUSTER_COUNT, get_clusters
from fedpace.serving.census.panel import (
    Integers,
    Mask,
    PanelRows,
    compute_earliest_gaps,
    compute_expected_gaps,
    get_rows,
    has_trait,
)
from fedpace.serving.census.scan import count_labels, find_deficit
from fedpace.serving.census.state import Census, Trait

# The group's share of contacts over the others' at which an absence starts, and at which it ends.
_START_RATIO, _END_RATIO = 0.4, 0.6
_START_SCORE, _END_SCORE = 10.0, 6.0
_SUSPICION_SCORE = 5.0  # A false suspicion only delays an acceptance.
# The suspicion of a twentieth of the fleet takes this share of the panel's contacts. In a smaller
# panel than this, a device has many updates, so the clusters are distinct and need fewer.
_PRESENCE_SHARE, _MIN_PRESENCE_COUNT = 0.25, 1024
# A cohort's rate of contacts is that of its latest devices. It departs by missing this many.
_DEPARTURE_DEVICE_COUNT, _MISSED_CONTACT_COUNT = 12, 5
_FIRST_WINDOW_DEVICE_COUNT, _MAX_WINDOW_COUNT = 16, 12
# A gateway may hold a group's updates and forward them together, which shows in their delays.
_WINDOW_DELAY_RATIO = 2.0
_BATCH_DELAY_SHARE = 0.25  # Of the time for which a departure counts.


def find_absent_devices(census: Census, now_seconds: float) -> Mask | None:
    """Return which rows of the panel belong to an absent group, or None without one."""
    ratio, score = (_END_RATIO, _END_SCORE) if census.absence else (_START_RATIO, _START_SCORE)
    gaps = compute_expected_gaps(get_rows(census))
    return _find_silent_group(census, now_seconds, gaps, ratio, score)


def is_absence_suspected(census: Census) -> bool:
    """Return whether a group may have gone offline, before `find_absent_devices` is sure."""
    rows = get_rows(census)
    now_seconds, gaps = float(rows["seen_seconds"].max(initial=0.0)), compute_earliest_gaps(rows)
    return _find_silent_group(census, now_seconds, gaps, _START_RATIO, _SUSPICION_SCORE) is not None


def has_enough_contacts(census: Census, since_seconds: float) -> bool:
    """Return whether an outage from before `since_seconds` would be suspected by now."""
    rows = get_rows(census)
    times = rows["seen_seconds"][has_trait(rows, Trait.UPLOADS)]
    contact_count = int(np.count_nonzero(times > since_seconds))
    return len(times) < _MIN_PRESENCE_COUNT or contact_count >= _PRESENCE_SHARE * len(times)


def _find_silent_group(
    census: Census, now_seconds: float, gaps: Float64Array, ratio: float, score: float
) -> Mask | None:
    """A device misses a contact after each of its `gaps`."""
    if not census.clusterings:
        return None
    rows = get_rows(census)
    seen_ages = now_seconds - rows["seen_seconds"]
    missed_ages = np.where(seen_ages >= gaps, np.fmod(seen_ages, gaps), np.inf)
    all_windows, sources, tables = _list_windows(seen_ages), [], []
    for clustering in census.clusterings:
        age_seconds = now_seconds - clustering.time_seconds
        windows = np.append(all_windows[all_windows < age_seconds], age_seconds)[:, None]
        is_seen = seen_ages < windows
        has_event = is_seen | (missed_ages < windows)
        for labels in rows["labels"][:, clustering.column].T:
            clusters = get_clusters(labels)
            is_long = windows >= _WINDOW_DELAY_RATIO * _compute_mean_delays(rows, clusters)
            tables.append((count_labels(labels, is_seen), count_labels(labels, has_event), is_long))
            sources += [(clusters, mask) for mask in is_seen]
    observed, totals, is_eligible = map(np.concatenate, zip(*tables, strict=True))
    deficit = find_deficit(observed, totals, is_eligible, ratio)
    if deficit is None or deficit.score < score:
        return None
    clusters, is_seen = sources[deficit.table_index]
    is_absent: Mask = np.isin(clusters, deficit.clusters) & ~is_seen
    return is_absent


def has_cohort_departed(
    census: Census, since_seconds: float, candidate_seconds: float = np.inf
) -> bool:
    """Return whether a declared cohort's contacts stopped after `since_seconds`, but not others'.

    This is known long before `find_absent_devices` has enough evidence, and is wrong more often.
    A cohort whose updates are held for long leaves after each batch. It does not count against a
    candidate that was published, at `candidate_seconds`, before its last contact.
    """
    return any(
        last_seconds > since_seconds and not (is_batched and candidate_seconds <= last_seconds)
        for last_seconds, is_batched in list_departures(census, since_seconds)
    )


def list_departures(census: Census, since_seconds: float) -> list[tuple[float, bool]]:
    """Return each missing cohort's last contact, and whether its updates are held for long."""
    rows, departures = get_rows(census), []
    rows = rows[np.argsort(-rows["seen_seconds"], kind="stable")]
    for cohort in range(1, len(census.cohorts)):
        indexes = np.flatnonzero(rows["cohort"] == cohort)[:_DEPARTURE_DEVICE_COUNT]
        if len(indexes) == _DEPARTURE_DEVICE_COUNT:
            first, last = indexes[[0, -1]].tolist()
            is_missed = first * (len(indexes) - 1) >= _MISSED_CONTACT_COUNT * (last - first)
            median_delay_seconds = np.sort(rows["delay_seconds"][indexes])[len(indexes) // 2]
            period_seconds = rows["seen_seconds"][0] - since_seconds
            is_batched = median_delay_seconds > _BATCH_DELAY_SHARE * period_seconds
            if is_missed:
                departures.append((float(rows["seen_seconds"][first]), bool(is_batched)))
    return departures


def _list_windows(seen_ages: Float64Array) -> Float64Array:
    """Return durations that double, from the shortest in which enough devices were seen."""
    shortest = np.sort(seen_ages)[:_FIRST_WINDOW_DEVICE_COUNT].max(initial=0.0)
    return np.asarray(np.ldexp(shortest, np.arange(_MAX_WINDOW_COUNT)))


def _compute_mean_delays(rows: PanelRows, clusters: Integers) -> Float64Array:
    # Sums of whole milliseconds are exact.
    milliseconds = np.rint(1000 * rows["delay_seconds"].astype(np.float64))
    totals, counts = (
        np.bincount(clusters + 1, weights, MAX_CLUSTER_COUNT + 1)[1:]
        for weights in (milliseconds, None)
    )
    return np.asarray(totals / (1000 * np.maximum(counts, 1)))
