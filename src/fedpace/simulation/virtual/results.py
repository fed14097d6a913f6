"""What a simulation returns. Every type can be pickled, and encoded by msgspec."""

from typing import Literal

import msgspec
import numpy as np

from fedpace.model.arithmetic import Float64Array
from fedpace.protocol.detection_status import DetectionStatus
from fedpace.serving.state import TrialSummary
from fedpace.simulation.tasks.interface import DataClass, Evaluation


class CohortTotals(msgspec.Struct):
    """Counts since the start. An upload is applied, rejected or still pending."""

    lost_count: int = 0  # Jobs that a dropout or reboot ended before the upload.
    upload_count: int = 0
    applied_count: int = 0
    rejected_count: int = 0  # Refused on arrival, or rejected by a version.
    staleness_sum: int = 0  # Of the applied updates.
    weight_sum: float = 0.0  # Of the weights in their receipts.


class Traffic(msgspec.Struct, frozen=True):
    """The devices' traffic since the start."""

    check_in_count: int = 0
    # With the overhead of HTTP, TLS and TCP/IP.
    sent_bytes: int = 0
    received_bytes: int = 0
    max_device_bytes: int = 0  # Both directions of the busiest device.
    downloaded_bytes: int = 0  # Weights alone.
    # By the lower-case name of a `RequestKind`. The bytes include the overhead.
    request_counts: dict[str, int] = {}
    kind_bytes: dict[str, int] = {}

    @property
    def total_bytes(self) -> int:
        return self.sent_bytes + self.received_bytes


class Sample(msgspec.Struct, frozen=True):
    """The state at one evaluation time."""

    time_seconds: float
    version: int
    inference: Evaluation
    training: Evaluation | None  # None if the training weights were not evaluated.
    uploaded_bytes: int  # Payloads alone. Includes refused uploads.
    cohorts: dict[str, CohortTotals]
    traffic: Traffic = Traffic()
    # The schedule in force, in fleet seconds. 0: no limit.
    job_rate_per_second: float = 0.0
    deadline_seconds: float = 0.0
    inference_version: int = 0  # The served version, which `inference` evaluates.
    validation_request_count: int = 0  # Since the start.
    absent_count: int = 0  # Of the census's panel, while absent devices hold the served model.
    threshold: float | None = None  # Of the served version.
    # The 1st, 10th and 50th percentile of the versions with which the devices predict.
    installed_versions: tuple[int, ...] = ()

    def sum_cohorts(self) -> CohortTotals:
        columns = zip(*map(msgspec.structs.astuple, self.cohorts.values()), strict=True)
        return CohortTotals(*map(sum, columns))

    def compute_weight_shares(self) -> dict[str, float]:
        total = self.sum_cohorts().weight_sum or 1.0
        return {name: cohort.weight_sum / total for name, cohort in self.cohorts.items()}


class SimulationResult(msgspec.Struct, frozen=True):
    classes: list[DataClass]
    samples: list[Sample]  # At time 0, after each evaluation interval, and at the end.
    failed_step_count: int
    inference_digest: str  # The SHA-256 of the last served weights.
    first_step_error: str | None = None
    trials: list[TrialSummary] = []  # The validation gate's latest decisions.
    channel_events: list[tuple[float, str]] = []  # Promotions and aborts, in fleet seconds.
    detection: DetectionStatus | None = None

    def get_times(self) -> Float64Array:
        return np.array([sample.time_seconds for sample in self.samples])

    def get_losses(self, weights: Literal["inference", "training"] = "inference") -> Float64Array:
        """Return the loss of each sample, with infinity where it is not a number."""
        losses = np.array([getattr(sample, weights).loss for sample in self.samples])
        return np.where(np.isnan(losses), np.inf, losses)
