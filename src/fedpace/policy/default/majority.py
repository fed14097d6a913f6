"""The change of the median device's loss between two groups of versions.

A minority with wrong data can have most of the fleet's loss. Fitting that data lowers the mean
loss at any cost to the other devices, so a comparison of means cannot protect them. Such a fit
costs them about as much as the mean gains. Learning a rare class costs far less, even where it
multiplies a loss that was near 0.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, sum_values
from fedpace.policy.default.comparison import compare_groups
from fedpace.policy.default.recent import compute_quantiles
from fedpace.policy.default.reports import LOSS, ReportTable

_MIN_DEVICE_COUNT = 4
_RANK_MARGIN = 0.75  # Over the square root of the count: 1.5 standard errors of a median's rank.
_DOMINANCE_RATIO = 30.0  # Of the mean loss to the median. Below it, the mean alone decides.
# A rise is ignored if the mean loss falls by the first share, and the rise is the second of that.
_MIN_GAIN_SHARE, _MAX_COST_SHARE = 0.1, 0.25


class MedianRatio(NamedTuple):
    """Of the candidate's loss to the reference's, with a confidence interval."""

    lower: float = 1.0
    estimate: float = 1.0
    upper: float = 1.0


def compare_medians(table: ReportTable, reference: int, candidate: int) -> MedianRatio:
    """Losses that can be negative have no ratio, and count as unchanged."""
    totals, counts = (item[[reference, candidate], LOSS] for item in (table.totals, table.counts))
    if (totals < 0).any() or not counts.any():
        return MedianRatio()
    has_report = counts > 0
    means = np.divide(totals, np.where(has_report, counts, 1), dtype=np.float64)
    if has_report.sum(axis=1).min() < min(_MIN_DEVICE_COUNT, len(table.devices)):
        return MedianRatio(upper=math.inf)
    before, after = (_bound_median(means[row, has_report[row]]) for row in range(2))
    mean_loss = sum_values(means[0]) / int(np.count_nonzero(has_report[0]))
    if not before.lower or mean_loss <= _DOMINANCE_RATIO * before.estimate:
        return MedianRatio()
    ratios = [MedianRatio(*map(float, np.divide(after, before[::-1])))]
    if np.count_nonzero(is_paired := has_report.all(axis=0) & (means[0] > 0)) >= _MIN_DEVICE_COUNT:
        ratios.append(_bound_median(means[1, is_paired] / means[0, is_paired]))
    ratio = max(ratios, key=lambda item: item.lower / (item.upper or 1.0))
    losses = compare_groups(table, reference, candidate, LOSS)
    if losses and (gain_share := 1 - losses.ratio - losses.margin) >= _MIN_GAIN_SHARE:
        gain = gain_share * mean_loss
        if before.estimate * (ratio.estimate - 1) <= _MAX_COST_SHARE * gain:
            return MedianRatio(*(min(value, 1.0) for value in ratio))
    return ratio


def _bound_median(values: Float64Array) -> MedianRatio:
    probability = max(0.0, 0.5 - _RANK_MARGIN / math.sqrt(len(values)))
    lower, median = compute_quantiles(values, probability, 0.5)
    return MedianRatio(lower, median, -compute_quantiles(-values, probability)[0])
