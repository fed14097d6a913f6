"""The timeline's structures. Only `fedpace.ledger.timeline.machine` changes them."""

import enum
import math
from collections.abc import Iterable

import msgspec

from fedpace.ledger.records import RefusalRecord
from fedpace.policy.admission import CheckInCount


class _Value(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    pass


class LossSum(_Value, frozen=True):
    """Observations of a loss. A trial is one observation, whose weight is its report count."""

    count: int = 0
    weight: float = 0.0
    total: float = 0.0
    square_total: float = 0.0

    @property
    def mean(self) -> float:
        return self.total / self.weight

    @property
    def standard_error(self) -> float:
        variance = max(self.square_total / self.weight - self.mean * self.mean, 0.0)
        return math.sqrt(variance / max(self.count - 1, 1))

    def __add__(self, other: "LossSum") -> "LossSum":
        return LossSum(
            self.count + other.count,
            self.weight + other.weight,
            self.total + other.total,
            self.square_total + other.square_total,
        )


class SpeedTotals(_Value, frozen=True):
    """The uploads of one entry of DELAY_BUCKETS."""

    applied_count: int = 0
    rejected_count: int = 0
    refused_count: int = 0
    weight: float = 0.0
    training_loss: LossSum = LossSum()

    def __add__(self, other: "SpeedTotals") -> "SpeedTotals":
        return SpeedTotals(
            self.applied_count + other.applied_count,
            self.rejected_count + other.rejected_count,
            self.refused_count + other.refused_count,
            self.weight + other.weight,
            self.training_loss + other.training_loss,
        )


class Period(_Value, frozen=True):
    """Totals of consecutive observations, while the version was from first to last."""

    start_seconds: float
    end_seconds: float
    first_version: int
    last_version: int
    restart_version: int  # The latest rollback or import by its end, or 0.
    speeds: dict[int, SpeedTotals] = {}  # By index in DELAY_BUCKETS.
    staleness_counts: dict[int, int] = {}  # Applied updates, by the bit length of their staleness.
    abnormal_count: int = 0
    validation_loss: LossSum | None = None  # Of the served versions.
    validation_gain: float = 0.0  # The sum of the accepted trials' relative gains.
    hook_loss: LossSum | None = None  # Of the versions that the hook accepted.
    withheld_loss: LossSum | None = None  # Of the versions that the gate or the hook found worse.
    # From format 3 on: the training losses at their full values, and how many `speeds` has cut.
    uncut_loss: LossSum | None = None
    cut_count: int = 0
    discarded_count: int = 0  # Of the absurd training losses, which neither sum has.
    refusal_counts: dict[str, int] = {}  # From format 4 on: the refused requests, by reason.

    @property
    def applied_count(self) -> int:
        return sum(totals.applied_count for totals in self.speeds.values())

    @property
    def training_loss(self) -> LossSum | None:
        return sum_losses(totals.training_loss for totals in self.speeds.values())


class EventKind(enum.StrEnum):
    ROLLBACK = "rollback"
    IMPORT = "import"
    VERSION_SKIP = "version_skip"
    SETTINGS = "settings"
    UPGRADE = "upgrade"
    PAUSE = "pause"
    RESUME = "resume"
    PUBLISHER = "publisher"
    START = "start"
    MEMBER = "member"
    CREDENTIALS = "credentials"
    RETENTION = "retention"
    POLICY_RESET = "policy_reset"
    PIN = "pin"
    UNPIN = "unpin"
    PROMOTE = "promote"
    ABORT = "abort"
    LABELS = "labels"


class Event(msgspec.Struct, frozen=True, gc=False, forbid_unknown_fields=True):
    """`version` is the current one just after the event."""

    time_seconds: float
    version: int
    kind: EventKind
    description: str
    restored_version: int | None = None


class Suspect(_Value, frozen=True):
    """A device whose last applied update was abnormal. `segment` and `offset` locate its name."""

    segment: int
    offset: int
    version: int
    norm_ratio: float
    weight: float
    abnormal_count: int  # Consecutive.
    applied_count: int  # Of the whole fleet, up to `version`.


class LossSnapshot(_Value, frozen=True):
    """The `loss` column of the panel's rows after `version`."""

    time_seconds: float
    version: int
    losses: bytes


class LossPanel(msgspec.Struct, forbid_unknown_fields=True):
    """See `fedpace.ledger.timeline.loss_panel`."""

    stride: int = 1
    rows: bytes = b""
    snapshots: list[LossSnapshot] = []  # Oldest first.
    report_count: int = 0  # Since the last snapshot.
    # From format 5 on, of the expired snapshots: the first time, and the lowest lasting level.
    start_seconds: float | None = None
    baseline: LossSnapshot | None = None
    # While they are below `baseline`: since when, and the highest of them.
    lower_level: tuple[float, LossSnapshot] | None = None


class Timeline(msgspec.Struct, forbid_unknown_fields=True):
    periods: list[Period] = []  # Oldest first.
    events: list[Event] = []  # Oldest first.
    restart_version: int = 0
    suspects: dict[int, Suspect] = {}  # By device index, the most recent last.
    # Of the latest applied updates. They are the reference for a version that has few.
    recent_losses: list[float] = []
    recent_norms: list[float] = []
    peak_norm: float = 0.0  # The highest median norm since the start or the last rollback.
    norm_spread: float = 0.0  # A moving average of the median norm over the lower quartile.
    decision_counts: dict[str, int] = {}  # All of the gate's decisions, by reason.
    refusal_counts: dict[str, int] = {}  # By reason, over all nodes and their restarts.
    refusal_records: dict[str, RefusalRecord] = {}  # The last one of each member.
    # From format 3 on. Uploads that `max_staleness` refused, and when the latest were logged.
    stale_count: int = 0
    stale_time_seconds: float = 0.0
    check_in_counts: dict[str, CheckInCount] = {}  # The last one of each member.
    held_version: int | None = None  # The version whose inference weights the policy is holding.
    hold_start_version: int = 0  # The first version of that hold.
    held_losses: list[float] = []  # Only at format 3: the latest training losses on them.
    loss_panel: LossPanel | None = None  # From format 4 on, and since the last rollback.


def sum_losses(losses: Iterable[LossSum | None]) -> LossSum | None:
    """Return None if there is no observation."""
    total = sum((loss for loss in losses if loss is not None), LossSum())
    return total if total.count else None
