"""The JSON form of detection metrics and thresholds in the cluster's status."""

import msgspec

from fedpace.protocol.metrics import Range


class ThresholdStatus(msgspec.Struct, frozen=True):
    score: float
    false_alarm_rate: float  # The setting for which it was computed.
    relative_error: float
    device_count: int
    outlier_count: int
    time_seconds: float


class LabelMetrics(msgspec.Struct, frozen=True):
    """`label` is empty for the whole fleet."""

    label: str
    report_count: int
    values: dict[str, float]  # By metric: a share, in which devices count equally.
    counters: dict[str, int]
    normal_scores: list[Range]  # The first bin, the last bin and the count.
    anomaly_scores: list[Range]


class ModelStatus(msgspec.Struct, frozen=True):
    version: int
    is_accepted: bool
    threshold: ThresholdStatus | None
    shortfall: str  # Why the last attempt to compute a threshold failed.
    labels: list[LabelMetrics]  # The whole fleet first. Empty without a report.


class DetectionStatus(msgspec.Struct, frozen=True):
    false_alarm_rate: float
    bounds: dict[str, tuple[float, float]]
    stable: ModelStatus
    canary: ModelStatus | None
    # By the version under which the weights were first validated, oldest first.
    models: list[ModelStatus]

    def list_channels(self) -> dict[str, ModelStatus]:
        return {"stable": self.stable} | ({"canary": self.canary} if self.canary else {})
