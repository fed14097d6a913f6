"""Settings that the ledger logs, so that every node and every replay uses the same values."""

import math
import sys
from typing import Annotated, Literal

import msgspec

from fedpace.detection.settings import DetectionSettings
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.policy.interface import Pace, PolicySpec
from fedpace.policy.registry import LATEST_FORMAT_VERSION, resolve_options
from fedpace.policy.resumption import is_resumable_change
from fedpace.rollout.settings import JobSettings, RolloutSettings

_Positive = Annotated[float, msgspec.Meta(gt=0, le=sys.float_info.max)]
_NonNegative = Annotated[float, msgspec.Meta(ge=0, le=sys.float_info.max)]

# Nine bytes per update keep a publication record under etcd's limit of 1.5 MiB.
MAX_UPDATES_PER_VERSION = 140_000
# An update from a probe takes up to sixteen, so this many always fit.
MAX_PROBE_UPDATES_PER_VERSION = 80_000
# An update that lacks `minimum_device_count` waits this much beyond `maximum_interval_seconds` for
# `minimum_interval_seconds` to pass. That is a third of the margin of guarantee 5's deadline.
MAX_REJECTION_DELAY_SECONDS = 5.0


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class RetentionSettings(_Section, frozen=True):
    # A directory that every node can reach, or an s3:// URL. Empty: no archive.
    archive_url: str = ""
    # Payloads and models this many versions old are deleted from the nodes. 0: never.
    prune_after_versions: Annotated[int, msgspec.Meta(ge=0)] = 0
    # Payloads and models this old are pruned, and deleted from every archive too. 0: never.
    erase_after_days: Annotated[float, msgspec.Meta(ge=0, le=1e6)] = 0.0
    # Earlier archives that are gone for good, and are neither read nor erased.
    #
    # Format 3 added it.
    retired_archive_urls: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        if self.archive_url in self.retired_archive_urls:
            raise ValueError(f"retired_archive_urls contains archive_url={self.archive_url!r}")

    @property
    def erase_after_seconds(self) -> float:
        return 86400 * self.erase_after_days

    @property
    def deletes_local_files(self) -> bool:
        return bool(self.archive_url or self.prune_after_versions or self.erase_after_days)


class RepairSettings(_Section, frozen=True):
    # An unreachable node's copies are rebuilt, and its vote moves, after this long.
    #
    # The rebuild ends when the node returns, so an early start costs only bandwidth.
    rebuild_after_seconds: _Positive = 30.0
    # The same after a clean shutdown, which usually precedes a restart or a reboot.
    rebuild_after_stop_seconds: _Positive = 900.0


class EvaluationSettings(_Section, frozen=True):
    hook: str = ""  # The `module:function` that scores inference weights.
    # By how much a version's score may exceed the best one served.
    max_regression_ratio: _NonNegative = 0.05


class ValidationSettings(_Section, frozen=True):
    # "auto" uses validation once a device offers it, "required" accepts nothing without it, and
    # "off" asks no device.
    mode: Literal["auto", "required", "off"] = "auto"
    # "on" or "off": whether probes decide where validators cannot. "auto": under the default
    # policy.
    probes: Literal["auto", "on", "off"] = "auto"
    # By how much a candidate may be worse for one speed class or cohort, or the median device.
    max_regression_ratio: _NonNegative = 0.02
    # The fleet's budget of validations. Unused ones accumulate for an hour.
    max_reports_per_hour: _Positive = 3000.0
    # The longest wait for a validation; a probe gets six times as long. It also scales the speed
    # classes.
    report_timeout_seconds: _Positive = 900.0
    # The longest time between the starts of two trials, and the longest trial that lacks no probes.
    maximum_interval_seconds: _Positive = 6 * 3600.0
    # In mode "auto", validation ends after this long without a report.
    validator_timeout_seconds: _Positive = 7 * 86400.0
    # Absent devices with distinct data hold the served model for at most this long. 0: never.
    absence_timeout_seconds: _NonNegative = 86400.0


class Settings(_Section, frozen=True):
    policy: PolicySpec = msgspec.field(default_factory=PolicySpec)
    # An update whose base is more versions old is refused or rejected. Raising it readmits no base
    # that was already too old.
    #
    # Even at the fastest pace, an 83-minute job is admitted, so the policy can measure its delay.
    max_staleness: Annotated[int, msgspec.Meta(ge=0, le=1_000_000)] = 5000
    # An update with a larger Euclidean norm is refused.
    max_update_norm: Annotated[float, msgspec.Meta(gt=0, le=1e30)] = 1e6
    # The least time between versions, whatever the policy asks for. A pause, or 140,000 pending
    # updates (80,000 with probes), which fill a version, publish at once.
    minimum_interval_seconds: _NonNegative = 1.0
    # The longest time for which a pending update waits for a version.
    maximum_interval_seconds: _Positive = 3600.0
    # The least number of distinct devices in a version, up to 1,000.
    #
    # See `fedpace.aggregation.minimum_devices`.
    minimum_device_count: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 1
    # An update is rejected once the publisher has found no copy of its payload for this long.
    payload_deadline_seconds: _Positive = 3600.0
    # Records are sealed and trimmed from the log at this size, or earlier in a small fleet.
    seal_bytes: Annotated[int, msgspec.Meta(ge=1024, le=256 << 20)] = 8 << 20
    retention: RetentionSettings = RetentionSettings()
    evaluation: EvaluationSettings = EvaluationSettings()
    scheduling: SchedulingSettings = SchedulingSettings()
    validation: ValidationSettings = ValidationSettings()
    repair: RepairSettings = RepairSettings()
    rollout: RolloutSettings = RolloutSettings()
    jobs: JobSettings = JobSettings()
    detection: DetectionSettings = DetectionSettings()

    def __post_init__(self) -> None:
        if self.detection.is_enabled and self.validation.mode != "required":
            raise ValueError(
                "thresholds and bounds under `detection` come from validation reports, so they "
                f"need validation.mode=required, got {self.validation.mode!r}"
            )
        if self.minimum_interval_seconds > self.maximum_interval_seconds:
            raise ValueError(
                f"minimum_interval_seconds={self.minimum_interval_seconds} exceeds "
                f"maximum_interval_seconds={self.maximum_interval_seconds}"
            )

    def resolve_defaults(self, format_version: int = LATEST_FORMAT_VERSION) -> "Settings":
        """Return the settings as the ledger logs them, with every policy option spelled out."""
        return msgspec.structs.replace(self, policy=resolve_options(self.policy, format_version))

    def list_irreversible_effects(
        self, changed: "Settings", format_version: int = LATEST_FORMAT_VERSION
    ) -> list[str]:
        """Describe what replacing these settings with `changed` destroys."""
        effects, prune_count = [], changed.retention.prune_after_versions
        # Pruning waits for an archive, so without it the same setting deletes the only copies.
        loses_archive = self.retention.archive_url and not changed.retention.archive_url
        previous_count = 0 if loses_archive else self.retention.prune_after_versions
        if 0 < prune_count < (previous_count or math.inf):
            effects.append(
                f"Payloads and models more than {prune_count} versions old will be deleted; "
                "those versions can no longer be verified, downloaded or restored."
            )
        erase_days = changed.retention.erase_after_days
        if 0 < erase_days < (self.retention.erase_after_days or math.inf):
            effects.append(
                f"Payloads and models more than {erase_days:g} days old will be deleted, from the "
                "archive too; those versions can no longer be verified, downloaded or restored."
            )
        effects += [
            f"Nothing in {url} will be read or erased; history that was not copied from it is lost."
            for url in changed.retention.retired_archive_urls
            if url not in self.retention.retired_archive_urls
        ]
        if changed.max_staleness < self.max_staleness:
            effects.append(
                f"Updates more than {changed.max_staleness} versions stale will be rejected, "
                "including acknowledged ones."
            )
        if changed.policy != self.policy and not is_resumable_change(
            self.policy, changed.policy, format_version
        ):
            effects.append("The policy's state will be discarded; the served model is kept.")
        return effects

    def limit_pace(self, pace: Pace) -> Pace:
        """Return `pace` with its intervals inside the configured bounds, and any fixed schedule."""
        lower, upper = self.minimum_interval_seconds, self.maximum_interval_seconds
        return msgspec.structs.replace(
            pace,
            job_rate_per_second=self.scheduling.get_job_rate(pace),
            deadline_seconds=self.scheduling.get_deadline(pace),
            buffer_size=min(pace.buffer_size, MAX_UPDATES_PER_VERSION),
            minimum_interval_seconds=min(max(pace.minimum_interval_seconds, lower), upper),
            maximum_interval_seconds=min(max(pace.maximum_interval_seconds, lower), upper),
        )
