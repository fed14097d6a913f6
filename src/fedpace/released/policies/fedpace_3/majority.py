"""The change of the median device's loss between two groups of versions.

A minority with wrong data can have most of the fleet's loss. Fitting that data lowers the mean
loss at any cost to the other devices, so a comparison of means cannot protect them. Such a fit
costs them about as much as the mean gains. Learning a rare class costs far less, even where it
multiplies a loss that was near 0.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, sum_values
from fedpace.policy.recent import compute_quantiles
from fedpace.released.policies.fedpace_3.comparison import compare_groups
from fedpace.released.policies.fedpace_3.reports import ACCEPTED, LOSS, OPEN_PROBES, ReportTable

_MIN_DEVICE_COUNT = 4
_RANK_MARGIN = 0.75  # Over the square root of the count: 1.5 standard errors of a median's rank.
_DOMINANCE_RATIO = 30.0  # Of the mean loss to the median. Below it, the mean alone decides.
# A rise is ignored if the mean loss falls by the first share, and the rise is the second of that.
_MIN_GAIN_SHARE, _MAX_COST_SHARE = 0.1, 0.25
_DRIFT_RATIO = 2.0  # Of the served weights' loss to that of the windows that they average.


class MedianRatio(NamedTuple):
    """Of the candidate's loss to the reference's, with a confidence interval."""

    lower: float = 1.0
    estimate: float = 1.0
    upper: float = 1.0


def compare_medians(table: ReportTable, reference: int, candidate: int) -> MedianRatio:
    """Losses that can be negative have no ratio, and count as unchanged."""
    means, has_report = _compute_mean_losses(table, reference, candidate)
    if (means < 0).any() or not has_report.any():
        return MedianRatio()
    if has_report.sum(axis=1).min() < min(_MIN_DEVICE_COUNT, len(table.devices)):
        return MedianRatio(upper=math.inf)
    before, after = (_bound_median(means[row, has_report[row]]) for row in range(2))
    mean_loss = sum_values(means[0]) / int(np.count_nonzero(has_report[0]))
    if not before.lower or mean_loss <= _DOMINANCE_RATIO * before.estimate:
        return MedianRatio()
    ratios = [MedianRatio(*map(float, np.divide(after, before[::-1])))]
    if paired := _bound_paired_ratio(means, has_report):
        ratios.append(paired)
    ratio = max(ratios, key=lambda item: item.lower / (item.upper or 1.0))
    losses = compare_groups(table, reference, candidate, LOSS)
    if losses and (gain_share := 1 - losses.ratio - losses.margin) >= _MIN_GAIN_SHARE:
        gain = gain_share * mean_loss
        if before.estimate * (ratio.estimate - 1) <= _MAX_COST_SHARE * gain:
            return MedianRatio(*(min(value, 1.0) for value in ratio))
    return ratio


def has_served_loss_jumped(table: ReportTable) -> bool:
    """Return whether new data has multiplied both the mean loss and the median device's."""
    means, has_report = _compute_mean_losses(table, ACCEPTED, OPEN_PROBES)
    median = _bound_paired_ratio(means, has_report)
    if (means < 0).any() or not median or median.lower <= _DRIFT_RATIO:
        return False
    losses = compare_groups(table, ACCEPTED, OPEN_PROBES, LOSS)
    return losses is not None and losses.ratio - losses.margin > _DRIFT_RATIO


def _compute_mean_losses(
    table: ReportTable, reference: int, candidate: int
) -> tuple[Float64Array, NDArray[np.bool_]]:
    """Return each device's mean loss in both groups, and whether it has a report there."""
    totals, counts = (item[[reference, candidate], LOSS] for item in (table.totals, table.counts))
    return np.divide(totals, np.where(counts > 0, counts, 1), dtype=np.float64), counts > 0


def _bound_paired_ratio(means: Float64Array, has_report: NDArray[np.bool_]) -> MedianRatio | None:
    if np.count_nonzero(is_paired := has_report.all(axis=0) & (means[0] > 0)) < _MIN_DEVICE_COUNT:
        return None
    return _bound_median(means[1, is_paired] / means[0, is_paired])


def _bound_median(values: Float64Array) -> MedianRatio:
    probability = max(0.0, 0.5 - _RANK_MARGIN / math.sqrt(len(values)))
    lower, median = compute_quantiles(values, probability, 0.5)
    return MedianRatio(lower, median, -compute_quantiles(-values, probability)[0])
