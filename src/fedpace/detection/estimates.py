"""A model's metrics over a sample of devices. Each is a ratio of two weighted sums."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedpace.detection.scores import FloatArray, Quantile, ScoreTable
from fedpace.protocol.metrics import (
    FALSE_ALARM_RATE,
    PRECISION,
    RECALL,
    Histogram,
    ModelMetrics,
)


class Report(NamedTuple):
    device_id: str
    weight: float
    row_count: int
    metrics: ModelMetrics


class Terms(NamedTuple):
    """Each report's part of a metric. Both are from 0 to 1, which bounds a device's influence."""

    numerators: FloatArray
    denominators: FloatArray


class Estimate(NamedTuple):
    value: float
    standard_error: float


def get_weights(reports: Sequence[Report]) -> FloatArray:
    return np.array([item.weight for item in reports], np.float64)


def find_quantile(reports: Sequence[Report], rate: float, fleet_count: float) -> Quantile | None:
    """Return None if no report has normal scores. `fleet_count` devices could have reported."""
    histograms = [item.metrics.normal_scores for item in reports if item.metrics.normal_scores]
    if not histograms:
        return None
    weights = get_weights([item for item in reports if item.metrics.normal_scores])
    # Unequal weights make a sample of the whole fleet as uncertain as a smaller one.
    effective_count = _square(math.fsum(weights)) / math.fsum(weights * weights)
    sampled_share = min(1.0, effective_count / max(fleet_count, 1))
    return ScoreTable(histograms).find_quantile(weights, rate, sampled_share)


def rank_counter_names(reports: Sequence[Report]) -> list[str]:
    """Return the names that the most devices report first."""
    counts = Counter(name for item in reports for name in item.metrics.counters)
    return sorted(counts, key=lambda name: (-counts[name], name))


def compute_counter_terms(reports: Sequence[Report], name: str) -> Terms:
    counts = [item.metrics.counters.get(name) for item in reports]
    shares = [(count or 0) / item.row_count for count, item in zip(counts, reports, strict=True)]
    return Terms(np.array(shares), np.array([count is not None for count in counts], np.float64))


def compute_alarm_terms(reports: Sequence[Report], alarm_bin: int) -> dict[str, Terms]:
    """Precision is that of the devices that report both kinds of rows."""
    normal, normal_counts = _compute_shares(
        [item.metrics.normal_scores for item in reports], alarm_bin
    )
    found, anomaly_counts = _compute_shares(
        [item.metrics.anomaly_scores for item in reports], alarm_bin
    )
    has_normal, has_anomalies = np.sign(normal_counts), np.sign(anomaly_counts)
    scale = has_normal * has_anomalies / np.maximum(normal_counts + anomaly_counts, 1)
    true_shares, false_shares = scale * found * anomaly_counts, scale * normal * normal_counts
    return {
        FALSE_ALARM_RATE: Terms(normal, has_normal),
        RECALL: Terms(found, has_anomalies),
        PRECISION: Terms(true_shares, true_shares + false_shares),
    }


def estimate_metric(reports: Sequence[Report], terms: Terms) -> Estimate | None:
    """Return None if no device has reported the metric."""
    weights = get_weights(reports)
    if not (total := math.fsum(weights * terms.denominators)):
        return None
    value = math.fsum(weights * terms.numerators) / total
    deviations = weights * (terms.numerators - value * terms.denominators) / total
    # One more row keeps a few devices that all report 0 from looking exact.
    row_share = 1 / sum(item.row_count for item in reports)
    return Estimate(value, math.sqrt(math.fsum(deviations * deviations) + _square(row_share)))


def _compute_shares(
    histograms: Sequence[Histogram | None], alarm_bin: int
) -> tuple[FloatArray, FloatArray]:
    """Return each histogram's share of alarms, and its number of scores."""
    shares, counts = np.zeros((2, len(histograms)))
    if indexes := [index for index, item in enumerate(histograms) if item]:
        table = ScoreTable(list(filter(None, histograms)))
        shares[indexes], counts[indexes] = table.compute_shares(alarm_bin), table.score_counts
    return shares, counts


def _square(value: float) -> float:
    """`**` calls the C library's `pow`, which differs between platforms."""
    return value * value
