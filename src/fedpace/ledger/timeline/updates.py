"""Reduces the updates that one version resolved to totals, and follows the abnormal ones."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.rows import Rows
from fedpace.ledger.timeline.outliers import (
    ABSURD_LOSS_RATIO,
    OUTLIER_NORM_RATIO,
    find_abnormal_dispersed_updates,
    find_abnormal_updates,
    get_lower_median,
    get_median_norm,
)
from fedpace.ledger.timeline.state import LossSum, SpeedTotals, Suspect, Timeline
from fedpace.ledger.updates import get_role_norms
from fedpace.model.arithmetic import Float64Array
from fedpace.protocol.admin_messages import DELAY_BUCKETS

MAX_SUSPECT_COUNT = 100
# Among fewer values, the absurd one cannot be told from the others.
_MINIMUM_REFERENCE_COUNT = 3
_REFERENCE_COUNT = 32
MAX_LOSS_RATIO = 10.0  # A loss is cut to this multiple of the median magnitude.
# A discarded group would raise the mean when it improves enough to be counted.
FORMAT_3_ABSURD_LOSS_RATIO = 1e4
_MAX_NORM_RATIO = 1e30
# Once a classifier fits most devices, the median norm collapses, and the others are no fault. So a
# large update must also be this multiple of the peak, whose growth per version is limited.
_PEAK_NORM_RATIO, _MAX_PEAK_GROWTH = 3.0, 1.1
# The median norm over the lower quartile is below 2 in most fleets, and 6 with such a classifier.
_DISPERSED_SPREAD, _MAX_SPREAD, _SPREAD_GAIN = 3.0, 10.0, 0.1
_DELAY_BOUNDS = np.array(list(DELAY_BUCKETS.values()))


class UpdateTotals(NamedTuple):
    """Fields of a `Period`."""

    speeds: dict[int, SpeedTotals]
    uncut_loss: LossSum | None = None
    cut_count: int = 0
    discarded_count: int = 0


def find_delay_buckets(rows: Rows) -> NDArray[np.intp]:
    return _DELAY_BOUNDS.searchsorted(rows["delay_seconds"], side="right")


def sum_speeds(
    timeline: Timeline, rows: Rows, is_applied: NDArray[np.bool_], format_version: int
) -> UpdateTotals:
    """Return the totals by delay bucket. `np.bincount` adds in order, so every CPU agrees."""
    buckets = find_delay_buckets(rows)
    has_loss = is_applied & np.isfinite(rows["training_loss"])
    losses = np.where(has_loss, rows["training_loss"], 0.0)
    magnitudes = _extend_reference(timeline.recent_losses, np.abs(losses[has_loss]))
    scale = get_lower_median(magnitudes)
    absurd_ratio = FORMAT_3_ABSURD_LOSS_RATIO if format_version >= 3 else ABSURD_LOSS_RATIO
    has_loss &= len(magnitudes) >= _MINIMUM_REFERENCE_COUNT
    loss_count = int(np.count_nonzero(has_loss))
    has_loss &= np.abs(losses) <= absurd_ratio * scale
    uncut = losses[has_loss].astype(np.float64)
    losses = has_loss * losses.clip(-MAX_LOSS_RATIO * scale, MAX_LOSS_RATIO * scale)
    columns = [is_applied, ~is_applied, is_applied * rows["weight"], has_loss, losses, losses**2]
    sums = zip(*(np.bincount(buckets, column).tolist() for column in columns), strict=True)
    speeds = {
        bucket: SpeedTotals(
            int(applied), int(rejected), 0, weight, LossSum(int(count), count, *rest)
        )
        for bucket, (applied, rejected, weight, count, *rest) in enumerate(sums)
        if applied or rejected
    }
    if format_version < 3:
        return UpdateTotals(speeds)
    if not len(uncut):
        return UpdateTotals(speeds, discarded_count=loss_count)
    totals = (float(np.cumsum(column)[-1]) for column in (uncut, uncut**2))  # Also in order.
    cut_count = int(np.count_nonzero(np.abs(uncut) > MAX_LOSS_RATIO * scale))
    return UpdateTotals(
        speeds, LossSum(len(uncut), float(len(uncut)), *totals), cut_count, loss_count - len(uncut)
    )


def count_staleness(staleness: NDArray[np.int64]) -> dict[int, int]:
    counts = np.bincount(np.frexp(staleness)[1]).tolist()
    return {bit_length: count for bit_length, count in enumerate(counts) if count}


def track_suspects(timeline: Timeline, applied: Rows, version: int, applied_count: int) -> int:
    """Return how many of the version's `applied` updates are abnormal."""
    parameter_norms, statistic_norms = get_role_norms(applied)
    # Devices that train no parameter may still adapt the running statistics.
    norms = np.where(parameter_norms > 0, parameter_norms, statistic_norms)
    reference = _extend_reference(timeline.recent_norms, norms)
    if len(reference) < _MINIMUM_REFERENCE_COUNT:
        return 0
    median, peak = get_median_norm(reference), timeline.peak_norm
    if len(reference) >= _REFERENCE_COUNT and median < np.inf:
        timeline.peak_norm = max(peak, min(median, _MAX_PEAK_GROWTH * peak or median))
        spread = min(median / get_median_norm(reference[reference <= median]), _MAX_SPREAD)
        previous_spread = timeline.norm_spread or spread
        timeline.norm_spread = previous_spread + _SPREAD_GAIN * (spread - previous_spread)
    with np.errstate(over="ignore"):
        ratios = np.minimum(norms / median, _MAX_NORM_RATIO)
    large_ratio = max(OUTLIER_NORM_RATIO, _PEAK_NORM_RATIO * peak / median)
    is_dispersed = timeline.norm_spread >= _DISPERSED_SPREAD
    find_updates = find_abnormal_dispersed_updates if is_dispersed else find_abnormal_updates
    is_abnormal = find_updates(ratios, applied["weight"].astype(np.float64), large_ratio)
    suspects, devices = timeline.suspects, applied["device_index"]
    abnormal_indexes = np.flatnonzero(is_abnormal)
    indexes = set(abnormal_indexes[-MAX_SUSPECT_COUNT:].tolist())
    if suspects:
        indexes.update(np.flatnonzero(np.isin(devices, list(suspects))).tolist())
    for index in sorted(indexes):
        row = applied[index]
        previous = suspects.pop(int(devices[index]), None)
        if is_abnormal[index]:
            suspects[int(devices[index])] = Suspect(
                int(row["segment"]),
                int(row["offset"]),
                version,
                float(ratios[index]),
                float(row["weight"]),
                previous.abnormal_count + 1 if previous else 1,
                applied_count,
            )
    for device_index in list(suspects)[:-MAX_SUSPECT_COUNT]:
        del suspects[device_index]
    return len(abnormal_indexes)


def _extend_reference(recent: list[float], values: Float64Array) -> Float64Array:
    """Return `values`, after enough `recent` ones for a stable median. `recent` is updated."""
    recent += values[-_REFERENCE_COUNT:].tolist()
    del recent[:-_REFERENCE_COUNT]
    return values if len(values) >= _REFERENCE_COUNT else np.array(recent)
