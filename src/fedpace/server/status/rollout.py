"""The metrics of channels, labels and job control. The library escapes the labels' text."""

from collections.abc import Iterator

from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from fedpace.protocol.rollout_status import RolloutStatus


def build_rollout_metrics(rollout: RolloutStatus) -> Iterator[Metric]:
    if (release := rollout.release) is not None:
        for name, description, value in [
            ("version", "The version in the canary channel.", release.version),
            ("devices", "An estimate of the canary channel's devices.", release.device_count),
            ("failed_devices", "Those that could not run its version.", release.failed_count),
        ]:
            yield GaugeMetricFamily(f"fedpace_canary_{name}", description, value=value)
    devices = GaugeMetricFamily("fedpace_label_devices", "Devices with a label.", labels=["label"])
    failures = CounterMetricFamily(
        "fedpace_job_failures",
        "Reported by devices, cluster-wide. The label `all` counts each once.",
        labels=["label", "code"],
    )
    for item in rollout.labels:
        if item.label:
            devices.add_metric([item.label], item.device_count)
        for code, count in item.failure_counts.items():
            failures.add_metric([item.label or "all", code], count)
    yield devices
    yield failures
    yield GaugeMetricFamily(
        "fedpace_excluded_devices",
        "Those that jobs.excluded selects.",
        value=rollout.labels[0].excluded_count,
    )
