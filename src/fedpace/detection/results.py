"""Sums a decided trial's reports per model and label, within fixed bounds."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

from fedpace.detection import estimates
from fedpace.detection.estimates import Report, Terms
from fedpace.detection.state import ALL_DEVICES, MetricSums, ModelResult, Threshold
from fedpace.ledger.records import StoredWeights
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.protocol.labels import MAX_LABEL_COUNT
from fedpace.protocol.metrics import ALARM_METRICS, ModelMetrics, sum_histograms

MAX_ACCEPTED_COUNT, MAX_WITHHELD_COUNT = 128, 32
# These many of the last validated models keep their labels and histograms, as live weights do.
MAX_DETAILED_COUNT = 4
MAX_HISTOGRAM_LABEL_COUNT = 64  # Further labels have only their metrics, from format 5 on.
MAX_COUNTER_NAME_COUNT = 16  # Per model.


def find_served_threshold(metadata: Metadata, weights: StoredWeights) -> Threshold | None:
    """After a change of the rate, weights keep their threshold until a trial replaces it."""
    if not metadata.settings.detection.false_alarm_rate:
        return None
    return metadata.detection.find_threshold(weights.digest)


def lacks_threshold(metadata: Metadata, weights: StoredWeights) -> bool:
    is_required = bool(metadata.settings.detection.false_alarm_rate)
    return is_required and find_served_threshold(metadata, weights) is None


def open_result(metadata: Metadata, version: int, weights: StoredWeights) -> ModelResult:
    """Return the result of `weights`, which becomes the last validated one."""
    results, key = metadata.detection.results, weights.digest.hex()
    results[key] = results.pop(key) if key in results else ModelResult(version)
    return results[key]


def add_reports(state: LedgerState, result: ModelResult, reports: Sequence[Report]) -> None:
    if not reports:
        return
    known_names = result.sums.get(ALL_DEVICES, MetricSums()).counters
    reported_names = estimates.rank_counter_names(reports)
    bounded_names = [
        n for n in state.settings.detection.list_bounded_names() if n in reported_names
    ]
    names = list(dict.fromkeys([*known_names, *bounded_names, *reported_names]))
    terms = {
        name: estimates.compute_counter_terms(reports, name)
        for name in names[:MAX_COUNTER_NAME_COUNT]
    }
    if result.threshold is not None:
        terms |= estimates.compute_alarm_terms(reports, result.threshold.alarm_bin)
    indexes_by_label = defaultdict(list)
    for index, report in enumerate(reports):
        for label in (ALL_DEVICES, *state.find_labels(report.device_id)):
            indexes_by_label[label].append(index)
    has_all_labels = state.format_version >= 5
    if has_all_labels and len(result.sums.keys() | indexes_by_label) > 1 + MAX_LABEL_COUNT:
        # The fleet's limit on labels then bounds the sums.
        labels = {ALL_DEVICES}.union(*state.metadata.labels.label_sets)
        result.sums = {label: sums for label, sums in result.sums.items() if label in labels}
    histogram_labels = set(list(result.sums)[: 1 + MAX_HISTOGRAM_LABEL_COUNT])
    for label in sorted(indexes_by_label, key=lambda item: (-len(indexes_by_label[item]), item)):
        if label not in result.sums and len(result.sums) <= MAX_HISTOGRAM_LABEL_COUNT:
            histogram_labels.add(label)
        if has_all_labels or label in histogram_labels:
            sums = result.sums.setdefault(label, MetricSums())
            _add_label_reports(sums, reports, terms, indexes_by_label[label])
        if label in histogram_labels:
            _add_histograms(sums, [reports[index].metrics for index in indexes_by_label[label]])


def discard_old_results(metadata: Metadata, kept_digests: Collection[bytes]) -> None:
    results, kept_keys = metadata.detection.results, {digest.hex() for digest in kept_digests}
    free_counts = {True: MAX_ACCEPTED_COUNT, False: MAX_WITHHELD_COUNT}
    for index, (key, result) in enumerate(reversed(list(results.items()))):
        free_counts[result.is_accepted] -= 1
        if key in kept_keys:
            continue
        if free_counts[result.is_accepted] < 0:
            del results[key]
        elif index >= MAX_DETAILED_COUNT and (sums := result.sums.get(ALL_DEVICES)):
            result.sums = {ALL_DEVICES: MetricSums(sums.report_count, sums.ratios, sums.counters)}


def _add_label_reports(
    sums: MetricSums, reports: Sequence[Report], terms: Mapping[str, Terms], indexes: list[int]
) -> None:
    members = [reports[index] for index in indexes]
    weights, metrics = estimates.get_weights(members), [item.metrics for item in members]
    sums.report_count += len(members)
    for name, (numerators, denominators) in terms.items():
        total, weight = sums.ratios.get(name, (0.0, 0.0))
        sums.ratios[name] = (
            total + math.fsum(weights * numerators[indexes]),
            weight + math.fsum(weights * denominators[indexes]),
        )
        if name not in ALARM_METRICS:
            count = sum(item.counters.get(name, 0) for item in metrics)
            sums.counters[name] = sums.counters.get(name, 0) + count


def _add_histograms(sums: MetricSums, metrics: Sequence[ModelMetrics]) -> None:
    sums.normal_scores = sum_histograms(
        [sums.normal_scores, *(item.normal_scores for item in metrics)]
    )
    sums.anomaly_scores = sum_histograms(
        [sums.anomaly_scores, *(item.anomaly_scores for item in metrics)]
    )
