"""What worker processes send to the supervisor, and what the supervisor makes of it."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Self

import msgspec

from fedpace.simulation.tasks.interface import Evaluation


@dataclass
class FleetActivity:
    """What devices did since the previous report."""

    check_in_count: int = 0
    # Of acknowledged updates, by the number of versions published since their base.
    staleness_counts: Counter[int] = field(default_factory=Counter)
    # Requests without a result, by reason. "unavailable" leaves an upload indeterminate.
    refusal_counts: Counter[str] = field(default_factory=Counter)
    retry_count: int = 0
    shortened_job_count: int = 0  # Acknowledged updates of jobs that a deadline ended.
    validation_count: int = 0  # Recorded reports.
    # Of weights and acknowledged payloads, without headers and retries.
    downloaded_bytes: int = 0
    uploaded_bytes: int = 0
    # How late a device acted, in wall seconds. It grows when the machine is too slow.
    max_lag_seconds: float = 0.0

    @property
    def acknowledged_count(self) -> int:
        return self.staleness_counts.total()

    def merge_activity(self, other: Self) -> None:
        self.check_in_count += other.check_in_count
        self.staleness_counts += other.staleness_counts
        self.refusal_counts += other.refusal_counts
        self.retry_count += other.retry_count
        self.shortened_job_count += other.shortened_job_count
        self.validation_count += other.validation_count
        self.downloaded_bytes += other.downloaded_bytes
        self.uploaded_bytes += other.uploaded_bytes
        self.max_lag_seconds = max(self.max_lag_seconds, other.max_lag_seconds)


@dataclass
class WorkerResult:
    """A worker's last message. `outcome_counts` has receipt statuses, "lost" and "altered"."""

    outcome_counts: Counter[str]
    private_memory_bytes: int


@dataclass
class WorkerFailure:
    message: str


class Sample(msgspec.Struct, frozen=True):
    """The fleet and the inference model at one time. Rates cover the time since the last sample."""

    time_seconds: float  # Fleet time.
    version: int
    inference_version: int
    acknowledged_count: int
    uploads_per_second: float  # Per wall second.
    median_staleness: int | None
    max_staleness: int | None
    evaluation: Evaluation


class FleetResult(msgspec.Struct, frozen=True, kw_only=True):
    """Outcomes are over acknowledged updates, from receipts that devices fetch at the end."""

    acknowledged_count: int
    applied_count: int
    rejected_count: int
    pending_count: int
    lost_count: int  # The coordinator has no receipt.
    altered_count: int  # The receipt has another digest, or a final status has changed.
    initial_loss: float
    final_loss: float
    check_in_count: int
    refusal_counts: dict[str, int]
    retry_count: int
    shortened_job_count: int
    validation_count: int
    downloaded_bytes: int
    uploaded_bytes: int
    device_count: int
    process_count: int
    time_scale: float
    max_lag_seconds: float
    mean_process_memory_mib: float  # Private memory; the interpreter and libraries are shared.
    max_process_memory_mib: float
    samples: list[Sample]


def compute_median(counts: Mapping[int, int]) -> int | None:
    """Return the lower median of a histogram, or None if it is empty."""
    remaining_count = sum(counts.values()) / 2
    for value in sorted(counts):
        remaining_count -= counts[value]
        if remaining_count <= 0:
            return value
    return None
