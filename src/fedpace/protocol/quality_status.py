"""The served model's quality, as the administration API reports it."""

from typing import Literal

import msgspec

LossSource = Literal["validation", "hook", "training"]
Trend = Literal["unknown", "improving", "converged", "flat", "stalled", "rising"]


class LossEstimate(msgspec.Struct, frozen=True):
    """The mean of `report_count` reports, of which the latest is about `version`."""

    source: LossSource
    loss: float
    report_count: int
    version: int
    standard_error: float | None = None  # Only of a mean of training losses.
    is_from_trials: bool = False  # `report_count` then includes the other model's training losses.


class DecisionReport(msgspec.Struct, frozen=True):
    """The end of a trial. The losses are None if no device reported one."""

    time_seconds: float
    candidate_version: int
    served_version: int
    reason: str
    group: str | None  # The speed class or cohort that withheld the candidate.
    report_count: int
    served_loss: float | None
    candidate_loss: float | None
    evidence: str = "validation"  # Or "probes".
    standard_error: float | None = None  # Of the difference between the two losses.
    slope_count: int = 0
    slope_score: float | None = (
        None  # The probes' mean slope in standard errors; a gain is below 0.
    )


class HoldStatus(msgspec.Struct, frozen=True):
    """Why the gate does not serve the newest weights."""

    cause: str
    group: str | None
    start_seconds: float  # When the served weights last changed.
    evidence: str  # Of the open or the next trial.


class AbnormalDevice(msgspec.Struct, frozen=True):
    """A device whose last `abnormal_count` applied updates were abnormal, and the latest one."""

    device_id: str | None  # None: the record that names it has not been read yet.
    abnormal_count: int
    version: int
    norm_ratio: float  # To the median norm.
    weight: float


class QualityStatus(msgspec.Struct, frozen=True, kw_only=True):
    # After a rollback, and until new reports arrive, it is that of the restored version.
    served: LossEstimate | None
    groups: dict[str, LossEstimate]  # By `speed:`, `cohort:`, `delay:` or `loss:`, and a name.
    trend: Trend
    explanation: str
    gate_explanation: str
    decisions: list[DecisionReport]  # The latest ones, newest first.
    abnormal_share: float  # Of the recent updates.
    abnormal_devices: list[AbnormalDevice]  # The most persistent first.
    weights_version: int | None = None  # The first version that had the served weights.
    training: LossEstimate | None = None  # Of the latest training weights, served or not.
    hold: HoldStatus | None = None  # None: no gate applies.
