"""The stored metrics and thresholds. Every number is finite, so JSON can encode them too."""

import msgspec

from fedpace.protocol.metrics import Histogram

ALL_DEVICES = ""  # The label of the whole fleet.


class Threshold(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A score above `score` is an alarm. `alarm_bin` is the lowest bin of such scores."""

    score: float
    alarm_bin: int
    false_alarm_rate: float  # The setting for which it was computed.
    relative_error: float
    device_count: int
    outlier_count: int  # Further devices, whose scores were ignored.
    time_seconds: float
    omitted: tuple[str, ...] = ()  # From format 5 on: the canary's stages that took no part.
    trial: int = 0  # From format 5 on: the number of its trial.


class MetricSums(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """The reports of one label's devices on one model."""

    report_count: int = 0
    # By metric: its numerator and denominator, to which every device contributes equally.
    ratios: dict[str, tuple[float, float]] = {}
    counters: dict[str, int] = {}
    normal_scores: Histogram | None = None
    anomaly_scores: Histogram | None = None

    def compute_values(self) -> dict[str, float]:
        return {name: total / weight for name, (total, weight) in self.ratios.items() if weight}


class ModelResult(msgspec.Struct, forbid_unknown_fields=True):
    """The evidence on one set of inference weights, since their threshold was computed.

    It is stored by their digest. A rollback, an abort and an import republish weights under a new
    number, so they keep their threshold, and no other weights can get it.
    """

    version: int  # The first under which the weights were validated.
    is_accepted: bool = False  # The gate has accepted the weights, or they were served.
    threshold: Threshold | None = None
    shortfall: str = ""  # Why the last attempt to compute a threshold failed.
    sums: dict[str, MetricSums] = {}  # By label.


class Detection(msgspec.Struct, forbid_unknown_fields=True):
    results: dict[str, ModelResult] = {}  # By hexadecimal digest; the last validated are last.
    # From format 5 on; see `fedpace.detection.returns`.
    first_complete_trial: int = 0
    returned_count: int = 0  # The devices since that was last raised.

    def find_result(self, digest: bytes) -> ModelResult | None:
        return self.results.get(digest.hex())

    def find_threshold(self, digest: bytes) -> Threshold | None:
        return result.threshold if (result := self.find_result(digest)) else None
