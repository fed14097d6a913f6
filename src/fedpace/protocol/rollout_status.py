"""JSON bodies of the administration API for channels, labels and job control."""

from typing import Literal

import msgspec

ChannelAction = Literal["pin", "unpin", "promote", "abort"]


class ChannelRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """It takes effect only at `control_epoch`, so a delayed request cannot undo a later one."""

    control_epoch: int
    action: ChannelAction
    is_pinned: bool  # Afterwards.
    # None: the stable version for "pin", and otherwise the release's or the accepted one.
    version: int | None = None
    stage: str | None = None  # With "promote": a selector, or "" for stable. None: the next one.


class ReleaseStatus(msgspec.Struct, frozen=True):
    """The canary channel."""

    version: int
    stages: list[str]
    device_count: int  # An estimate.
    stage_time_seconds: float
    next_stage: str  # Empty: stable.
    report_count: int
    failed_count: int  # From 1,000 on, an estimate.
    verdict: Literal["promote", "abort"] | None  # What the evidence calls for now.
    explanation: str


class AbortStatus(msgspec.Struct, frozen=True):
    time_seconds: float
    version: int  # It has the weights of `source_version`.
    source_version: int
    aborted_version: int
    cause: str


class LabelStatus(msgspec.Struct, frozen=True):
    """`label` is empty for the whole fleet."""

    label: str
    device_count: int
    excluded_count: int
    failure_counts: dict[str, int]  # By code.
    failure_time_seconds: float | None  # Of the latest.


class RolloutStatus(msgspec.Struct, frozen=True):
    stages: dict[str, int]  # The plan, with an estimate of each selector's devices.
    is_manual: bool
    accepted_version: int | None  # The latest that the gate has accepted and no channel serves.
    release: ReleaseStatus | None
    last_abort: AbortStatus | None
    configuration: dict[str, int | float]
    excluded: dict[str, int]  # The number of each selector's devices.
    labels: list[LabelStatus]  # The whole fleet first.
