"""Which devices the census follows, and what it records about each.

A device is in the panel if the last `level` bits of its key are 0. The key is a hash, so the
choice is independent of the device's speed and data. A device that has had no job has no signature,
so a full panel samples those more sparsely before it raises `level`.
"""

import bisect
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, sum_rows
from fedpace.serving.census.sketch import SKETCH_SIZE, VIEW_COUNT, VIEW_SIZE, Sketches
from fedpace.serving.census.state import (
    MAX_COHORT_COUNT,
    MAX_PANEL_COUNT,
    PANEL_DTYPE,
    Census,
    Trait,
)

PanelRows = NDArray[np.void]
Mask = NDArray[np.bool_]
Integers = NDArray[np.int64]

_DURATION_WINDOW, _SIGNATURE_WINDOW, _MEAN_WINDOW = 3, 8, 64
# One outage must not become a device's usual gap or delay.
_MAX_DURATION_RATIO = 4
_SIGNATURE_SCALE = 8192  # The difference of two unit vectors then fits in int16.
_DUE_GAP_RATIO, _UNKNOWN_GAP_RATIO, _LONG_GAP_QUANTILE = 1.25, 3.0, 0.95
_JITTER_RATIO = 1.1
_MIN_SECONDS = 1e-3
_MAX_WAITING_COUNT = MAX_PANEL_COUNT // 8  # In a full panel: the rows with `Trait.AWAITS_JOB`.


@dataclass(frozen=True)
class Arrivals:
    """The updates that one version resolves, in ledger order."""

    keys: Integers
    time_seconds: Float64Array
    delay_seconds: Float64Array
    has_loss: Mask
    initial_traits: int = Trait.UNDECLARED.value  # Of the devices that the panel lacks.


def get_rows(census: Census) -> PanelRows:
    """Return a view, which is valid until a device enters or leaves the panel."""
    return np.frombuffer(census.rows, PANEL_DTYPE)


def is_sampled(census: Census, keys: Integers | int) -> Mask:
    return np.equal(keys & ((1 << census.level) - 1), 0)


def is_key_sampled(census: Census, key: int) -> bool:
    """As `is_sampled`, without NumPy's microseconds on every check-in."""
    return not key & ((1 << census.level) - 1)


def find_row(census: Census, key: int) -> np.void | None:
    if not is_key_sampled(census, key):
        return None
    rows = get_rows(census)
    index = bisect.bisect_left(keys := rows["key"], key)
    return rows[index] if index < len(rows) and keys[index] == key else None


def find_last_indexes(census: Census, keys: Integers) -> Integers:
    """Return the index of each sampled device's last occurrence in `keys`, in increasing order."""
    indexes = np.flatnonzero(is_sampled(census, keys))[::-1]
    return np.sort(indexes[np.unique(keys[indexes], return_index=True)[1]])


def needs_profile(
    census: Census, key: int, cohort: str, can_validate: bool, *, has_job: bool = True
) -> bool:
    """Return whether `record_profile` would change the panel."""
    if (row := find_row(census, key)) is None:
        return is_key_sampled(census, key) and (has_job or not key & _get_waiting_mask(census))
    if has_job and census.waiting_level and row["traits"] & Trait.AWAITS_JOB.value:
        return True
    traits = row["traits"] & (Trait.VALIDATES.value | Trait.UNDECLARED.value)
    return bool(
        traits != can_validate * Trait.VALIDATES.value
        or row["cohort"] != _get_cohort_index(census, cohort)
    )


def record_profile(
    census: Census,
    key: int,
    cohort: str,
    can_validate: bool,
    now_seconds: float,
    *,
    has_job: bool = True,
) -> None:
    """Store what a device declares at check-in."""
    if (row := find_row(census, key)) is None:
        _add_device(census, key, now_seconds)
        if (row := find_row(census, key)) is None:
            return
        row["traits"] = _set_trait(row["traits"], Trait.AWAITS_JOB, not has_job)
    elif has_job:
        row["traits"] = _set_trait(row["traits"], Trait.AWAITS_JOB, False)
    row["cohort"] = _get_cohort_index(census, cohort)
    if row["cohort"] == len(census.cohorts):
        census.cohorts.append(cohort)
    traits = _set_trait(row["traits"], Trait.UNDECLARED, False)
    row["traits"] = _set_trait(traits, Trait.VALIDATES, can_validate)


def record_arrivals(census: Census, arrivals: Arrivals) -> int:
    """Return how many of the panel's devices have arrived."""
    _add_devices(census, arrivals.keys, float(arrivals.time_seconds[0]), arrivals.initial_traits)
    indexes, rows = find_last_indexes(census, arrivals.keys), get_rows(census)
    positions = np.searchsorted(rows["key"], arrivals.keys[indexes])
    changed = rows[positions]
    _record_contacts(changed, arrivals.time_seconds[indexes])
    delays = arrivals.delay_seconds[indexes]
    changed["delay_seconds"] = _average_durations(changed["delay_seconds"], delays)
    traits = _set_trait(changed["traits"] | Trait.UPLOADS.value, Trait.AWAITS_JOB, False)
    changed["traits"] = _set_trait(traits, Trait.REPORTS_LOSS, arrivals.has_loss[indexes])
    rows[positions] = changed
    return len(indexes)


def record_check_ins(census: Census, keys: Integers, time_seconds: float) -> int:
    """Return how many of the distinct `keys` are of panel devices that have uploaded."""
    rows = get_rows(census)
    positions = np.searchsorted(rows["key"], keys[_is_known(rows, keys)])
    positions = positions[has_trait(rows[positions], Trait.UPLOADS)]
    changed = rows[positions]
    _record_contacts(changed, np.full(len(changed), time_seconds))
    rows[positions] = changed
    return len(positions)


def record_sketches(census: Census, keys: Integers, sketches: Sketches) -> None:
    """`keys` are distinct, and `record_arrivals` has seen them."""
    is_kept = is_sampled(census, keys) & sketches.any(axis=1)
    if not (count := int(np.count_nonzero(is_kept))):
        return
    directions = normalize_rows(sketches[is_kept].reshape(count, VIEW_COUNT, VIEW_SIZE))
    # The mean follows the model, so that updates of different versions can be compared.
    census.sketch_count += count
    share = count / max(min(census.sketch_count, _MEAN_WINDOW), count)
    mean = np.array(census.mean_direction or [0.0] * SKETCH_SIZE).reshape(VIEW_COUNT, VIEW_SIZE)
    mean += share * (sum_rows(directions) / count - mean)
    census.mean_direction = mean.ravel().tolist()
    rows = get_rows(census)
    positions = np.searchsorted(rows["key"], keys[is_kept])
    signatures = rows["signature"][positions]
    changes = (_SIGNATURE_SCALE * (directions - mean) - signatures) / _SIGNATURE_WINDOW
    rows["signature"][positions] = np.rint(signatures + changes)


def remove_devices(census: Census, is_removed: Mask) -> None:
    if not is_removed.any():
        return
    census.rows = bytearray(get_rows(census)[~is_removed].tobytes())
    if census.level and 4 * len(get_rows(census)) < MAX_PANEL_COUNT:
        census.level -= 1
        census.waiting_level = max(census.waiting_level - 1, 0)


def has_trait(rows: PanelRows, trait: Trait) -> Mask:
    return np.asarray((rows["traits"] & trait.value) != 0)


def count_devices(census: Census, mask: Mask) -> int:
    """Return how many rows `mask` would select if all devices were sampled at `census.level`."""
    waiting_count = int(np.count_nonzero(mask & has_trait(get_rows(census), Trait.AWAITS_JOB)))
    ratio = 1 << max(census.waiting_level - census.level, 0)
    return int(np.count_nonzero(mask)) + (ratio - 1) * waiting_count


def compute_expected_gaps(rows: PanelRows) -> Float64Array:
    """Return the time after which each device's next update is overdue.

    No device is expected more often than the typical one, since admission slows the fastest most.
    One that has uploaded only once may be slower than all that have uploaded twice.
    """
    typical, longest = _compute_gap_quantiles(rows, 0.5, _LONG_GAP_QUANTILE)
    gaps = rows["gap_seconds"].astype(np.float64)
    gaps = np.where(gaps > 0, np.maximum(gaps, typical), _UNKNOWN_GAP_RATIO * longest)
    return np.asarray(_DUE_GAP_RATIO * np.maximum(gaps, rows["delay_seconds"]))


def compute_earliest_gaps(rows: PanelRows) -> Float64Array:
    """As `compute_expected_gaps`, without its allowance for a change of the job rate."""
    gaps = rows["gap_seconds"].astype(np.float64)
    unknown_gaps = compute_expected_gaps(rows) / _UNKNOWN_GAP_RATIO
    return np.where(gaps > 0, _JITTER_RATIO * gaps, unknown_gaps)


def compute_typical_gap(rows: PanelRows) -> float:
    """Return the median time between a device's updates, or a lower bound while none is known."""
    return _compute_gap_quantiles(rows, 0.5)[0]


def _compute_gap_quantiles(rows: PanelRows, *quantiles: float) -> list[float]:
    gaps = np.sort(rows["gap_seconds"][rows["gap_seconds"] > 0])
    if not len(gaps):
        gaps = np.array([max(np.ptp(rows["seen_seconds"]) if len(rows) else 0.0, _MIN_SECONDS)])
    return [float(gaps[int(quantile * len(gaps))]) for quantile in quantiles]


def normalize_rows(integers: NDArray[np.int8] | NDArray[np.int16]) -> Float64Array:
    """Return unit vectors along the last axis. A vector of zeros stays as it is."""
    squares = np.square(integers, dtype=np.int64).sum(axis=-1, keepdims=True)
    return np.asarray(integers / np.sqrt(np.maximum(squares, 1)))


def _add_device(census: Census, key: int, now_seconds: float) -> None:
    """As `_add_devices` for one unknown key. Every node runs it for each job of a new device."""
    if not is_key_sampled(census, key) or len(rows := get_rows(census)) >= MAX_PANEL_COUNT:
        _add_devices(census, np.array([key]), now_seconds)
        return
    added = np.zeros(1, PANEL_DTYPE)
    added["key"], added["seen_seconds"] = key, now_seconds
    offset, data = bisect.bisect_left(rows["key"], key) * rows.itemsize, memoryview(census.rows)
    census.rows = bytearray().join([data[:offset], added.tobytes(), data[offset:]])


def _add_devices(census: Census, keys: Integers, now_seconds: float, traits: int = 0) -> None:
    """Enter the sampled ones of `keys`, and halve the sample while the panel is too large."""
    rows, keys = get_rows(census), keys[is_sampled(census, keys)]
    if not len(keys := np.unique(keys[~_is_known(rows, keys)])):
        return
    while len(rows) + len(keys) > MAX_PANEL_COUNT:
        is_waiting = has_trait(rows, Trait.AWAITS_JOB)
        if np.count_nonzero(is_waiting) > _MAX_WAITING_COUNT:
            census.waiting_level = max(census.waiting_level, census.level) + 1
            rows = rows[~is_waiting | (rows["key"] & _get_waiting_mask(census) == 0)]
            continue
        census.level += 1
        rows, keys = rows[is_sampled(census, rows["key"])], keys[is_sampled(census, keys)]
    added = np.zeros(len(keys), PANEL_DTYPE)
    added["key"], added["seen_seconds"], added["traits"] = keys, now_seconds, traits
    # NumPy copies opaque rows many times faster than rows with fields.
    opaque = np.dtype((np.void, PANEL_DTYPE.itemsize))
    positions = np.searchsorted(rows["key"], keys)
    census.rows = bytearray(np.insert(rows.view(opaque), positions, added.view(opaque)).data)


def _get_waiting_mask(census: Census) -> int:
    return (1 << census.waiting_level) - 1


def _is_known(rows: PanelRows, keys: Integers) -> Mask:
    if not len(rows):
        return np.zeros(len(keys), np.bool_)
    known_keys = np.ascontiguousarray(rows["key"])
    return np.asarray(known_keys.take(np.searchsorted(known_keys, keys), mode="clip") == keys)


def _record_contacts(rows: PanelRows, time_seconds: Float64Array) -> None:
    # A pending update can be older than the last contact, and a record can be appended twice.
    gaps = time_seconds - rows["seen_seconds"]
    is_repeat = has_trait(rows, Trait.UPLOADS) & (gaps > 0)
    rows["gap_seconds"][is_repeat] = _average_durations(rows["gap_seconds"], gaps)[is_repeat]
    rows["seen_seconds"] = np.maximum(rows["seen_seconds"], time_seconds)


def _average_durations(usual: NDArray[np.float32], measured: Float64Array) -> Float64Array:
    change = np.minimum(measured, _MAX_DURATION_RATIO * usual) - usual
    return np.where(usual > 0, usual + change / _DURATION_WINDOW, measured)


def _set_trait(traits: NDArray[np.uint8], trait: Trait, is_set: Mask | bool) -> NDArray[np.uint8]:
    return np.where(is_set, traits | trait.value, traits & (0xFF ^ trait.value))


def _get_cohort_index(census: Census, cohort: str) -> int:
    """A new cohort gets the next index. Beyond MAX_COHORT_COUNT, it counts as undeclared."""
    if cohort in census.cohorts:
        return census.cohorts.index(cohort)
    return len(census.cohorts) if len(census.cohorts) <= MAX_COHORT_COUNT else 0
