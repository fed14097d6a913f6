"""The detection metrics of each channel's version. The library escapes the labels' text."""

from collections.abc import Iterator

from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily

from fedpace.protocol.detection_status import DetectionStatus


def build_detection_metrics(status: DetectionStatus | None) -> Iterator[Metric]:
    if status is None:
        return
    thresholds = GaugeMetricFamily(
        "fedpace_detection_threshold", "The score above which devices alarm.", labels=["channel"]
    )
    reports = GaugeMetricFamily(
        "fedpace_detection_reports",
        "The validation reports behind fedpace_detection_share.",
        labels=["channel", "label"],
    )
    shares = GaugeMetricFamily(
        "fedpace_detection_share",
        "Precision, recall, the false-alarm rate, or a counter per row.",
        labels=["channel", "label", "metric"],
    )
    for channel, model in status.list_channels().items():
        if model.threshold is not None and status.false_alarm_rate:
            thresholds.add_metric([channel], model.threshold.score)
        for item in model.labels:
            reports.add_metric([channel, item.label or "all"], item.report_count)
            for name, value in item.values.items():
                shares.add_metric([channel, item.label or "all", name], value)
    yield from (thresholds, reports, shares)
