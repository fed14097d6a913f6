"""The status of detection metrics and thresholds, and their problems."""

from collections.abc import Iterator

from fedpace.detection.results import lacks_threshold
from fedpace.detection.state import ModelResult
from fedpace.ledger.records import DecisionReason, StoredWeights
from fedpace.ledger.state import Metadata
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.detection_status import (
    DetectionStatus,
    LabelMetrics,
    ModelStatus,
    ThresholdStatus,
)
from fedpace.protocol.metrics import list_ranges


def summarize_detection(metadata: Metadata) -> DetectionStatus | None:
    """Return None if nothing is configured, and no device has reported a metric."""
    settings, results = metadata.settings.detection, metadata.detection.results
    if not (results or settings.is_enabled):
        return None
    offer = release.offer if (release := metadata.channels.release) else None
    ordered = sorted(results.values(), key=lambda item: item.version)
    return DetectionStatus(
        settings.false_alarm_rate,
        {name: settings.get_bounds(name) for name in settings.list_bounded_names()},
        _describe_channel(metadata, metadata.inference_version, metadata.inference),
        _describe_channel(metadata, offer.version, offer.weights) if offer else None,
        [_describe_model(item.version, item) for item in ordered],
    )


def find_detection_problems(metadata: Metadata) -> Iterator[Problem]:
    served = {metadata.inference_version: metadata.inference}
    if (release := metadata.channels.release) is not None:
        served[release.offer.version] = release.offer.weights
    for version, weights in served.items():
        if lacks_threshold(metadata, weights):
            cause = _get_shortfall(metadata.detection.find_result(weights.digest))
            yield Problem("no_threshold", f"the served version {version} has none: {cause}")
            return
    for decision in metadata.serving.decisions[-1:]:
        if decision.reason == DecisionReason.NO_THRESHOLD:
            version, results = decision.candidate_version, metadata.detection.results.values()
            result = next((item for item in results if item.version == version), None)
            yield Problem(
                "no_threshold", f"the gate withheld version {version}: {_get_shortfall(result)}"
            )


def _get_shortfall(result: ModelResult | None) -> str:
    return (result.shortfall if result else "") or "no trial has collected enough of its scores yet"


def _describe_channel(metadata: Metadata, version: int, weights: StoredWeights) -> ModelStatus:
    result = metadata.detection.find_result(weights.digest)
    return _describe_model(version, result or ModelResult(version, is_accepted=True))


def _describe_model(version: int, result: ModelResult) -> ModelStatus:
    threshold = None
    if result.threshold is not None:
        names = ThresholdStatus.__struct_fields__
        threshold = ThresholdStatus(*(getattr(result.threshold, name) for name in names))
    labels = [
        LabelMetrics(
            label,
            sums.report_count,
            sums.compute_values(),
            dict(sums.counters),
            list_ranges(sums.normal_scores),
            list_ranges(sums.anomaly_scores),
        )
        for label, sums in sorted(result.sums.items())
    ]
    return ModelStatus(version, result.is_accepted, threshold, result.shortfall, labels)
