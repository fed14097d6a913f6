"""Compares the devices' mean reports on two groups of versions.

Means are clipped, so that a few absurd reports decide nothing. If a minority's losses dwarf the
others', one clipped mean shows only one of the two sides, so the other side is tested too.
"""

import math
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import (
    Float64Array,
    compute_dot,
    compute_exponential,
    sum_values,
)
from fedpace.policy.recent import compute_quantiles
from fedpace.released.policies.fedpace_3.reports import (
    INVERSE_NORM,
    LOSS,
    NORM,
    TAIL_SHARE,
    ReportTable,
    count_reports,
)

_STANDARD_ERROR_COUNT = 2.0
_MAX_STRATUM_COUNT, _MIN_STRATUM_SIZE, _MIN_REPORTING_COUNT = 4, 16, 4
_OUTLIER_PROBABILITY, _MAX_OUTLIER_RATIO = 0.9, 4.0
_MAX_PLAUSIBLE_RATIO = 1000.0  # Of a device's loss to the others'. A wrong unit exceeds it.
_UNCHANGED_LOSS_RATIO = 0.99
_MAX_WIDENED_RATIO = 1.1  # No margin lets a larger ratio pass.
_MAX_LOG_VARIANCE = 2.0  # Of a device's norms. It keeps the margin finite.

_Strata = list[NDArray[np.intp]]


class Comparison(NamedTuple):
    ratio: float  # Of the candidate's mean to the reference's.
    margin: float


# One side of a fleet with very unequal losses has too few reports. Norms must not replace them.
_UNKNOWN = Comparison(1.0, math.inf)


def compare_groups(
    table: ReportTable, reference: int, candidate: int, metric: int
) -> Comparison | None:
    """Return None if a speed class has too few reports."""
    totals, counts = (item[[reference, candidate], metric] for item in (table.totals, table.counts))
    if not (has_report := counts > 0).any():
        return None
    means = np.divide(totals, np.where(has_report, counts, 1), dtype=np.float64)
    (upper,) = compute_quantiles(np.abs(means[has_report]), _OUTLIER_PROBABILITY)
    stratum_count = min(max(len(table.devices) // _MIN_STRATUM_SIZE, 1), _MAX_STRATUM_COUNT)
    strata = np.array_split(np.argsort(table.staleness, kind="stable"), stratum_count)
    comparison = _compare_clipped_means(means, has_report, strata, _MAX_OUTLIER_RATIO * upper)
    if not comparison or metric == INVERSE_NORM:
        return comparison
    if metric == NORM:
        return _adjust_for_norm_noise(table, reference, candidate, comparison)
    lowest = _compute_lowest_losses(table)
    (median,) = compute_quantiles(lowest[table.counts[:, LOSS].any(axis=0)], 0.5)
    if upper > (limit := _MAX_PLAUSIBLE_RATIO * median) > 0 and lowest.max() > limit:
        columns = np.flatnonzero(lowest > limit)
        huge = _compare_clipped_means(means, has_report, [columns], math.inf)
        if not huge or huge.ratio + huge.margin > _UNCHANGED_LOSS_RATIO:
            # Those losses do not respond to training, and hide any change of the others.
            strata = _exclude_devices(strata, columns)
            majority = _compare_clipped_means(means, has_report, strata, limit)
            return max(comparison, majority, key=sum) if majority else _UNKNOWN
    if not len(dominant := _find_dominant_devices(lowest, upper)):
        return comparison
    strata = [dominant, *_exclude_devices(strata, dominant)]
    limits = np.full(len(table.devices), _MAX_OUTLIER_RATIO * upper)
    limits[dominant] = _MAX_PLAUSIBLE_RATIO * upper
    unclipped = _compare_clipped_means(means, has_report, strata, limits)
    if not unclipped:
        return _UNKNOWN
    # A fall of their losses stays hidden, since it may be a fit to faulty inputs.
    return unclipped if unclipped.ratio > max(1.0, comparison.ratio) else comparison


def _adjust_for_norm_noise(
    table: ReportTable, reference: int, candidate: int, comparison: Comparison
) -> Comparison:
    """Return `comparison` of the mean norms, given how much each device's own norms vary."""
    comparisons = [comparison]
    if min(table.large_share, table.jump_share) > TAIL_SHARE:
        # The mean mostly counts the jobs that diverged. The harmonic mean follows the others.
        comparisons.append(compare_groups(table, candidate, reference, INVERSE_NORM) or comparison)
    if len(table.devices) >= _MIN_STRATUM_SIZE:
        return max(comparisons, key=sum)  # The differences between devices include the variation.
    log_variance = min(table.log_variance, _MAX_LOG_VARIANCE)
    first, second = (max(1.0, count_reports(table, group)) for group in (reference, candidate))
    # The relative variance of a ratio of two means of log-normal values.
    variance = (float(compute_exponential(log_variance)) - 1) * (1 / first + 1 / second)
    factor = float(compute_exponential(_STANDARD_ERROR_COUNT * math.sqrt(variance)))
    return max((_widen_margin(item, factor) for item in comparisons), key=sum)


def _widen_margin(comparison: Comparison, factor: float) -> Comparison:
    ratio, margin = comparison
    if ratio > _MAX_WIDENED_RATIO:
        return comparison
    return Comparison(ratio, max(margin, ratio * (factor - 1)))


def _compute_lowest_losses(table: ReportTable) -> Float64Array:
    """Return the least magnitude of each device's mean losses over the groups; 0 without any."""
    counts = table.counts[:, LOSS]
    means = np.abs(table.totals[:, LOSS], dtype=np.float64) / np.where(counts > 0, counts, 1)
    return np.where(counts.any(axis=0), np.where(counts > 0, means, np.inf).min(axis=0), 0.0)


def _exclude_devices(strata: _Strata, columns: NDArray[np.intp]) -> _Strata:
    return list(filter(len, (np.setdiff1d(stratum, columns) for stratum in strata)))


def _find_dominant_devices(lowest: Float64Array, upper: float) -> NDArray[np.intp]:
    """Return the columns whose losses are all clipped, if they have most of the fleet's loss."""
    lowest = np.where(lowest > _MAX_PLAUSIBLE_RATIO * upper, 0.0, lowest)
    columns = np.flatnonzero(lowest > _MAX_OUTLIER_RATIO * upper)
    if len(columns) < _MIN_REPORTING_COUNT or 2 * sum_values(lowest[columns]) <= sum_values(lowest):
        return columns[:0]
    return columns


def _compare_clipped_means(
    means: Float64Array, has_report: NDArray[np.bool_], strata: _Strata, limit: float | Float64Array
) -> Comparison | None:
    """Return the more precise of a paired and an unpaired comparison.

    In a large fleet, few devices report in both groups.
    """
    masks = (has_report & has_report[::-1], has_report)
    comparisons = [_compare_means(means.clip(-limit, limit), mask, strata) for mask in masks]
    return min(filter(None, comparisons), key=lambda item: item.margin, default=None)


def _compare_means(
    means: Float64Array, has_report: NDArray[np.bool_], strata: _Strata
) -> Comparison | None:
    """Each stratum counts by its number of devices, however rarely they report.

    The change is relative to the reference's mean magnitude, since losses of both signs can cancel.
    """
    values, has_report = np.vstack([means, np.abs(means[0])]), has_report[[0, 1, 0]]
    row_means, residuals = [0.0] * len(values), np.zeros_like(values)
    for row, stratum in product(range(len(values)), strata):
        devices = stratum[has_report[row, stratum]]
        if (count := len(devices)) < min(_MIN_REPORTING_COUNT, (len(stratum) + 1) // 2):
            return None
        mean, share = sum_values(values[row, devices]) / count, len(stratum) / values.shape[1]
        row_means[row] += share * mean
        divisor = math.sqrt(count * max(count - 1, 1))
        residuals[row, devices] = share * (values[row, devices] - mean) / divisor
    reference, candidate, magnitude = row_means
    if not magnitude:
        return None
    change = (candidate - reference) / magnitude
    errors = (residuals[1] - residuals[0] - change * residuals[2]) / magnitude
    margin = _STANDARD_ERROR_COUNT * math.sqrt(compute_dot(errors, errors))
    return Comparison(1 + change, margin)
