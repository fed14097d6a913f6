"""The stored state of labels, channels and job control. All of it exists from format 4 on."""

from collections import Counter
from typing import NamedTuple

import msgspec

from fedpace.ledger.records import StoredWeights
from fedpace.protocol.labels import LabelSet


class LabelCatalog(msgspec.Struct, forbid_unknown_fields=True):
    """The distinct label sets, and how many devices have each.

    Index 0 is the empty set, whose devices are not counted. A set whose last device has left is
    empty too, and its index is used again, so store labels and not indexes elsewhere.
    """

    revision: int = 0  # The number of valid LabelRecords.
    label_sets: list[LabelSet] = msgspec.field(default_factory=lambda: [()])
    device_counts: list[int] = msgspec.field(default_factory=lambda: [0])

    def count_sets(self) -> Counter[LabelSet]:
        return Counter(dict(zip(self.label_sets, self.device_counts, strict=True)))

    def count_devices(self) -> dict[str, int]:
        """Return the number of devices with each label, sorted by label."""
        counts: dict[str, int] = {}
        for label_set, count in zip(self.label_sets, self.device_counts, strict=True):
            for label in label_set:
                counts[label] = counts.get(label, 0) + count
        return dict(sorted(counts.items()))


class Pin(msgspec.Struct, forbid_unknown_fields=True):
    """Since `time_seconds`, only an operator changes what a channel serves."""

    time_seconds: float


class Approval(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The gate that was in force when it, or an operator, chose an offer."""

    hook: str
    is_gated: bool  # By probes or validators.
    is_validated: bool


class Regressions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """See `fedpace.serving.regressions`."""

    loss_excess: float
    median_ratio: float
    groups: dict[str, tuple[float, float, float]]


class Offer(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Inference weights that a channel serves or can serve. `scores` are the evaluation hook's."""

    version: int
    weights: StoredWeights
    scores: dict[str, float] = {}
    approval: Approval | None = None  # From format 5 on.
    regressions: Regressions | None = None  # From format 5 on, if the gate has accepted it.


class StageEstimate(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The change of the mean loss and its standard error, as shares of the stable loss."""

    report_count: int  # Of the usable reports.
    change: float
    standard_error: float
    is_limited: bool = False  # The largest reports were scaled down.
    has_failures: bool = False  # More losses are non-finite for the release than for stable.
    are_failures_unclear: bool = False  # Random ones could explain them, or hide a surplus.
    max_rank: int = 0  # Of the sample; see `stage_review.compute_rank`.


class StageTrial(msgspec.Struct, forbid_unknown_fields=True):
    """The devices that `stage` would add compare the release with the stable version."""

    number: int
    stage: str  # Empty: all other devices.
    max_report_count: int = 0
    required_count: int = 0  # The number of reports at which it is reviewed next.
    request_times: dict[str, float] = {}  # By device_id, for the unanswered requests.
    changes: dict[str, float] = {}  # At format 4, by device_id: the relative change of its loss.
    is_worse: bool | None = None  # None: undecided.
    # The remaining fields exist from format 5 on.
    first_number: int | None = None  # Reports under the numbers up to `number` count.
    start_seconds: float | None = None  # Of the first request under `number`.
    losses: dict[str, tuple[float, float]] = {}  # By device_id: stable, then the release.
    estimate: StageEstimate | None = None
    is_final: bool = False  # It is worse, whatever further reports say.
    device_count: int = 0  # A lower bound on the stage's known devices.
    sampled_count: int = 0  # The same, without those that labels or settings added after a report.
    # Of the sample's first request or the end of its last debt, plus the pauses since.
    sampling_start_seconds: float | None = None
    pause_start_seconds: float | None = None
    # When the budget has paid for this trial alone. The gate waits for it, and not the reverse.
    budget_time_seconds: float = -1e18

    def has_report(self, device_id: str) -> bool:
        return device_id in self.losses or device_id in self.changes

    def count_reports(self) -> int:
        """Return the number of usable reports."""
        return self.estimate.report_count if self.estimate else len(self.changes)


class StageComparison(NamedTuple):
    """What a device is asked to validate in a StageTrial."""

    number: int
    candidate: Offer
    served_version: int


class Release(msgspec.Struct, forbid_unknown_fields=True):
    """The canary channel. Its version is above the stable one, and it never loses a device."""

    offer: Offer
    tag: int  # Of the devices that stay in it although their labels have changed.
    stages: list[str]  # The selectors that it has reached, in normal form.
    stage_time_seconds: float
    trial: StageTrial
    device_count: int = 0  # An estimate.
    known_count: int = 0  # The fleet's devices with an update, as of that estimate.
    failed_keys: list[int] = []  # Of its devices that could not run the model.


class Abort(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`version` has the weights of the stable `source_version`, and replaced `aborted_version`."""

    time_seconds: float
    version: int
    source_version: int
    aborted_version: int
    cause: str


class Withdrawal(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Whom an Abort concerns; see `fedpace.rollout.withdrawals`."""

    time_seconds: float
    version: int
    aborted_version: int
    stages: list[str] = []  # Empty: every device, as it stands for the earlier aborts too.
    label_revision: int = 0


class ServedChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The stable weights got `digest` while `version` was current, or else -1."""

    digest: bytes
    version: int


class Channels(msgspec.Struct, forbid_unknown_fields=True):
    """`Metadata.inference_version` is the stable channel."""

    accepted: Offer | None = None  # The latest that the gate has accepted and no channel serves.
    release: Release | None = None
    last_abort: Abort | None = None
    release_count: int = 0
    trial_count: int = 0
    # From format 5 on; see `fedpace.serving.step_inputs.observe_served_weights`.
    served_change: ServedChange | None = None
    # From format 5 on: the two versions of every abort, in order. Receipts need them for ever.
    copied_versions: list[int] = []
    withdrawals: list[Withdrawal] = []  # From format 5 on, in order.
    # From format 5 on: of the last weights that the gate accepted, even if no channel took them.
    accepted_digest: bytes = b""

    def list_offers(self) -> list[Offer]:
        offers = self.accepted, self.release.offer if self.release else None
        return [offer for offer in offers if offer is not None]


class FailureCount(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    count: int
    time_seconds: float  # Of the latest.


class JobFailures(msgspec.Struct, forbid_unknown_fields=True):
    """What devices have reported since format 4."""

    counts: dict[str, dict[str, FailureCount]] = {}  # By label, or "" for all, and then by code.
    # By node: the `incarnation` and `number` of its last FailureRecord.
    last_records: dict[str, tuple[int, int]] = {}
