"""The gate's part of the ledger state. Only the transitions in `fedpace.serving` change it.

Every collection is bounded, and every number is finite, so the state can also be encoded as JSON.
"""

import enum
from typing import NamedTuple

import msgspec

from fedpace.ledger.records import Decision, Evidence, Probe, StoredWeights
from fedpace.protocol.metrics import MetricsPair

# A probe's training weights lie at these positions from the served weights to the candidate.
PROBE_POSITIONS = (0.0, 0.5, 1.0)
SERVED_ARM, CANDIDATE_ARM = 0, len(PROBE_POSITIONS) - 1
INITIAL_STRICTNESS, MAX_STRICTNESS = 3, 5
INITIAL_LOST_SHARE = 0.05
HEAVY_CONCENTRATION = 4.0  # Exponentially distributed losses have a concentration of 2.


class StoredState(msgspec.Struct, forbid_unknown_fields=True):
    pass


class Candidate(StoredState):
    """Inference weights that could be served. `scores` are the evaluation hook's."""

    version: int
    weights: StoredWeights
    scores: dict[str, float] = {}


class Estimate(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Mean losses over the plausible reports. One report has a `standard_error` of 0."""

    report_count: int
    served_loss: float
    candidate_loss: float
    standard_error: float  # Of `difference`.
    median_difference: float
    worse_count: int  # Paired reports in which the candidate is not better.

    @property
    def difference(self) -> float:
        return self.candidate_loss - self.served_loss


class TrialSummary(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A decision, and the estimates behind it."""

    decision: Decision
    request_count: int
    overall: Estimate | None  # None: no device reported a loss.
    groups: dict[str, Estimate]  # By speed class and cohort.
    report_count: int = 0  # From format 5 on, of a trial that ended without any estimate.


class GateBase(StoredState):
    """What a step, the timeline and monitoring read from the gate of any format."""

    candidate: Candidate | None = None  # The latest one that no trial has taken.
    hook_candidate: Candidate | None = None  # The version that the evaluation hook is scoring.
    trial_count: int = 0
    decisions: list[Decision] = []  # The latest ones, oldest first.
    decision_count: int = 0
    logged_decision_count: int = 0  # Those that a PublicationRecord holds.
    summaries: list[TrialSummary] = []  # Of the latest decided trials, oldest first.
    # For StepContext. Only records that invalidate a running step change them, so replay agrees.
    is_validated: bool = False
    is_gated: bool = False
    stale_count: int = 0
    # Under a data cap, by device_id: the last request's time, and the count since its last update.
    unreported_validations: dict[str, tuple[float, int]] = {}

    def list_summaries(self) -> list[TrialSummary]:
        return self.summaries

    def list_retained(self) -> list[Candidate]:
        """Return the versions besides `list_candidates` whose weights the gate needs."""
        return []


class HoldCause(enum.StrEnum):
    """Why the newest inference weights are not served. The last six are a trial's result."""

    NO_CANDIDATE = "no_candidate"
    ABSENT_DEVICES = "absent_devices"
    CHECK_IN_DROP = "check_in_drop"
    DISCOVERING_DEVICES = "discovering_devices"
    AWAITING_BUDGET = "awaiting_budget"
    AWAITING_REPORTS = "awaiting_reports"
    SLOW_DEVICES = "slow_devices"
    RARE_COHORT = "rare_cohort"
    AWAITING_METRICS = "awaiting_metrics"
    WORSE = "worse"
    GROUP_WORSE = "group_worse"
    NOT_BETTER = "not_better"
    TOO_FEW_REPORTS = "too_few_reports"
    OUT_OF_BOUNDS = "out_of_bounds"
    NO_THRESHOLD = "no_threshold"


class Observation(StoredState, array_like=True):
    """A device's answer. A validation has the first two losses, and a probe the later fields."""

    latency_seconds: float
    served_loss: float | None = None
    candidate_loss: float | None = None
    # Of a probe, per whole job: -update . (candidate - served), and the update's norm.
    slope: float | None = None
    norm: float = 0.0
    work_fraction: float = 1.0
    training_loss: float | None = None


class Invitation(StoredState, array_like=True):
    """A device that was asked to validate, or was given a probe."""

    device_id: str
    time_seconds: float
    version: int  # The current one, and so a probe's base version.
    gap_seconds: float  # Since the device's previous job.
    is_first_job: bool  # `gap_seconds` is then only a lower bound.
    cohort_group: str | None = None
    arm: int | None = None  # Of a probe: an index into PROBE_POSITIONS.
    usual_loss: float | None = None  # The device's mean training loss before this job.
    is_for_cohort: bool = False  # Asked beyond the random sample, so only its cohort counts it.
    observation: Observation | None = None
    is_lost: bool = False
    usual_delay_seconds: float = 0.0  # Of the device's earlier updates, if it has any.
    is_refused: bool = False  # The probe's update or loss was non-finite or too large.

    @property
    def has_report(self) -> bool:
        return self.observation is not None

    def has_gap(self, gap_seconds: float) -> bool:
        return self.is_first_job or self.gap_seconds >= gap_seconds


class SlowClasses(NamedTuple):
    """The least delays of all but the fast devices and of the slowest fifth, and the rarest gap."""

    medium_delay_seconds: float
    slow_delay_seconds: float
    long_gap_seconds: float


class Comparison(StoredState):
    """A trial of `candidate` against `served_version`."""

    number: int
    evidence: Evidence
    candidate: Candidate
    served_version: int
    start_time_seconds: float
    request_limit: int  # It grows while more reports could decide.
    max_request_count: int
    start_update_count: int
    start_level: float | None = None  # `LossLevel.mean` for the candidate, if it had enough losses.
    later_loss_count: int = 0  # Of the level's losses on the candidate's version and later ones.
    invitations: dict[str, Invitation] = {}  # In the order of the requests.
    arm_counts: list[int] = msgspec.field(default_factory=lambda: [0] * len(PROBE_POSITIONS))
    report_count: int = 0
    # With probes, by slow class: each version's count and mean slope of ordinary updates.
    slow_classes: SlowClasses | None = None
    class_slopes: dict[int, list[tuple[int, float]]] = {}
    probe_version_count: int = 0
    wait_cause: HoldCause = HoldCause.AWAITING_REPORTS
    # Beyond `request_limit`, it asks the devices with this gap and the members of these cohorts.
    awaited_gap_seconds: float | None = None
    awaited_cohorts: list[str] = []
    awaited_arms: list[int] = []  # These lack slow devices, so they get probes beyond the limit.
    # The evidence is evaluated again at this count or time, whichever comes first.
    review_report_count: int = 0
    review_time_seconds: float = 0.0
    # By device_id, for `fedpace.detection`: a report's sample count and metrics.
    metrics: dict[str, tuple[int, MetricsPair]] = {}
    # While it awaits them: the report count and the time before which no review could decide.
    metrics_review: tuple[int, float] | None = None
    is_served_rounded: bool = False  # Release 0.2.0 served a compact form that is not exact.
    # Probes have shown the fleet's gain, and the few or untypical validators must show no harm.
    is_confirmation: bool = False
    median_gap_seconds: float = 0.0  # Of the fleet, in a trial of probes from format 5 on.


class GroupHistory(StoredState):
    """A speed class or cohort across trials. Changes are relative to its loss."""

    time_seconds: float  # Of its last report or, before that, of a request or a check-in.
    changes: list[float] = []  # Of its latest reports.
    # The sum of its changes in accepted trials, and that sum's variance.
    accepted_change: float = 0.0
    accepted_variance: float = 0.0
    best_change: float = 0.0  # The lowest `accepted_change` so far.
    # Of a cohort: the trials of at least `report_timeout_seconds` since its last check-in.
    missed_trial_count: int = 0


class LossLevel(StoredState):
    """The moving mean and variance of the ordinary updates' losses; see `loss_level.py`."""

    count: int = 0
    mean: float = 0.0
    variance: float = 0.0
    lowest: float | None = None  # Since the probes' losses last showed a gain.
    claimed_gain: float = 0.0  # By how much accepted gains have lowered `lowest`.
    start_seconds: float | None = None  # Of the first version that it has seen.
    reference: float | None = None  # `mean` at the time of the served weights.
    later_loss_count: int = 0  # Of its losses on the served version and later ones.


class FailureKind(enum.StrEnum):
    NON_FINITE_REPORT = "non_finite_report"
    FAILED_PROBE = "failed_probe"  # It was refused, or its loss is huge or unexpectedly missing.
    MISSING_LOSS = "missing_loss"  # Firmware may omit a non-finite loss, or every loss.
    LOST_PROBE = "lost_probe"


class FailureHistory(StoredState):
    """One kind of failure across trials; see `failures.py`."""

    ratio: float = 1.0  # The likelihood ratio for a surplus, since the last acceptance.
    served: tuple[float, float] = (0.0, 0.0)  # The served weights' failed and total count.
    jobs: tuple[float, float] = (0.0, 0.0)  # The same counts of the latest ordinary jobs.
    # Of validations, `jobs` counts those that fail for both models. This bounds its lowest share.
    lowest_share: float = 1.0
    latest_jobs: list[bool] = []  # Whether each was lost. `jobs` then counts the earlier ones.


class FailureStreak(StoredState, array_like=True):
    """A device's consecutive failed jobs; see `broken_devices.py`."""

    job_count: int = 0
    served_count: int = 0  # Of the probes of the served weights among them.
    is_refused: bool = False  # The last of those probes was refused, and did not only lack a loss.


class LabelHold(StoredState):
    """How long departed labels have recently withheld candidates, as of `time_seconds`."""

    time_seconds: float = 0.0
    debt_seconds: float = 0.0
    is_active: bool = False


class ClaimedGain(NamedTuple):
    served_loss: float
    candidate_loss: float
    absent_count: int = 0  # The reports since a trial last had one near it.
    device_ids: tuple[str, ...] = ()  # The latest devices that claimed it.
    ceased_ids: tuple[str, ...] = ()  # Those of them that have reported without it since.


class ValidatorContact(StoredState, array_like=True):
    time_seconds: float
    gap_seconds: float  # Since the previous one, or 0.


class QueuedCandidate(StoredState):
    candidate: Candidate
    loss_count: int = 0  # Of the ordinary updates on its version and later ones.
    # The count and the sum of the first of those losses that the level includes.
    level_count: int = 0
    level_sum: float = 0.0
    time_seconds: float = 0.0  # When it joined the queue.


class ServingGate(GateBase):
    trial: Comparison | None = None
    # The requests of recently decided trials, under the same keys.
    late_invitations: dict[str, Invitation] = {}
    next_arm: int | None = None  # Of the next version, if it is a probe. Updated with `is_gated`.
    # The next step restarts the policy from the served weights. Updated with `is_gated`.
    should_restore: bool = False
    diverged_version: int = -1  # Updates from the versions up to it get the weight 0.
    next_evidence: Evidence = Evidence.VALIDATION  # Of the next trial, as of the last version.
    served_time_seconds: float = 0.0  # When the served weights last changed.

    # For `loss_review.py`. Once it has served later weights, `baseline` has the last measured ones.
    baseline: Candidate | None = None
    trust_end_seconds: float = 0.0
    queue: list[QueuedCandidate] = []  # Oldest first.
    queued_seconds: float = 0.0  # When the last one joined it, or later after a batch.

    # What earlier trials imply for the next one.
    strictness: int = INITIAL_STRICTNESS  # From 0 to MAX_STRICTNESS.
    # The slopes' integral per unit of loss. None until the reported losses have confirmed them.
    slope_scale: float | None = None
    # Whether the updates' norms have fallen with a large gain, as gradients do and signs do not.
    has_gradients: bool = False
    repayable_slope: float = 0.0  # What fast devices may still pay for a gain; see `strata.py`.
    # The `Mean` relative change of the probes' losses, over the trials against the served weights.
    pooled_loss: tuple[float, float, float] | None = None
    loss_excess: float = 0.0  # By which share the served loss may exceed the best earlier one.
    # Of recent validations: one device in this many holds most of the loss, and the loss's mean.
    loss_concentration: float = 1.0
    mean_loss: float = 0.0
    # The variance of one report's change, over the squared mean loss. None before the first trial.
    change_variance: float | None = None
    # The reports that could have shown a tail. A large gain can reveal one, and lowers it.
    tail_report_count: float = 0.0
    # The equal or outlying gains of accepted trials; see `constant_reports.py`.
    accepted_constants: list[ClaimedGain] = []
    failures: dict[FailureKind, FailureHistory] = {}
    failure_streaks: dict[int, FailureStreak] = {}  # By the first half of the device's key.
    has_random_failures: bool = False  # An ordinary update has ended a streak.
    # For `lost_jobs.py`: by device_id, a job's start, its version and whether it has the served
    # weights; and the share of the ordinary jobs to sample.
    tracked_jobs: dict[str, tuple[float, int, bool]] = {}
    tracked_share: float = 0.0
    label_hold: LabelHold = msgspec.field(default_factory=LabelHold)
    # Of the labels whose devices have other updates than the rest.
    distinct_label_hold: LabelHold = msgspec.field(default_factory=LabelHold)
    loss_level: LossLevel = msgspec.field(default_factory=LossLevel)
    median_ratio: float = 1.0  # The rise of the median device's loss that acceptances have caused.
    groups: dict[str, GroupHistory] = {}
    lost_share: float = INITIAL_LOST_SHARE  # Of the requests: those that no report answers.
    recent_losses: list[tuple[float, float]] = []  # Of ordinary updates: the delay and the loss.
    recent_square_norms: list[float] = []  # Of ordinary updates without a loss, per work fraction.
    resolved_count: int = 0  # The requests behind `lost_share`.
    # Of the latest answered ones among those, if they were validations: the latency and the gap.
    latencies: list[tuple[float, float]] = []
    usual_losses: dict[int, float] = {}  # By device index, in a small fleet.

    # When the first and the latest unknown device appeared.
    first_device_seconds: float | None = None
    new_device_seconds: float = 0.0
    device_count: int = 0

    # The validators' silence, without downtime. None: no device has announced validation.
    silence_seconds: float | None = None
    validator_contacts: dict[str, ValidatorContact] = {}  # By device_id.
    has_reports: bool = False
    has_found_harm: bool = False  # In the last trial with a result.
    have_validators_refused: bool = False  # The same for the last validation. Probes keep it.
    was_validation_silent: bool = False  # The last trial lacked reports. Only format 4 reads it.
    publication_seconds: float | None = None  # Of the last version, unless a report followed it.
    # Before the first report: whether a device was asked, and how often the gate ended without one.
    has_asked: bool = False
    idle_expiry_count: int = 0
    is_retrying: bool = False  # From format 5 on: it has also ended although devices were asked.

    # The budgets. Probes are paid for with updates, and validations with time.
    probe_credit: float = 0.0
    update_count: int = 0  # Since the last restart.
    age_start_seconds: float | None = None  # A large gain moves it forward.
    last_trial_seconds: float | None = None
    next_trial_seconds: float = 0.0  # Before this, only `maximum_interval_seconds` starts one.
    budget_time_seconds: float = -1e18  # When `max_reports_per_hour` has paid for all requests.

    def list_retained(self) -> list[Candidate]:
        return [item.candidate for item in self.queue] + ([self.baseline] if self.baseline else [])

    def get_open_trial(self) -> Comparison | None:
        return self.trial

    def get_trial(self, evidence: Evidence) -> Comparison | None:
        return self.trial if self.trial and self.trial.evidence == evidence else None

    def is_probe_complete(self, probe: Probe | None) -> bool:
        """Return whether further jobs on a version with `probe` would be wasted."""
        if probe is None or (trial := self.trial) is None or trial.number != probe.trial:
            return probe is not None
        has_enough = len(trial.arm_counts) * trial.arm_counts[probe.arm] >= trial.request_limit
        is_awaited = trial.awaited_gap_seconds is not None or probe.arm in trial.awaited_arms
        return has_enough and not is_awaited

    def find_request(self, number: int, device_id: str) -> Invitation | None:
        """Return the device's request to validate in the trial `number`."""
        key = get_invitation_key(number, device_id)
        invitation = self.trial.invitations.get(key) if self.trial else None
        return invitation or self.late_invitations.get(key)

    def find_requested_trial(self, device_id: str, time_seconds: float) -> Comparison | None:
        """Return the open trial if the device's record with `time_seconds` has joined it."""
        trial = self.trial
        invitation = self.find_request(trial.number, device_id) if trial else None
        return trial if invitation and invitation.time_seconds == time_seconds else None

    def forget_validators(self) -> None:
        """The next check-in of a validating device announces it again."""
        self.silence_seconds, self.publication_seconds = None, None
        self.has_reports = self.has_asked = self.have_validators_refused = False

    def get_silence_seconds(self, now_seconds: float) -> float:
        """Return for how long the validators that trials depend on have not reported."""
        is_needed = self.next_evidence == Evidence.VALIDATION
        return (self.silence_seconds or 0.0) if is_needed else 0.0

    def get_age_seconds(self, now_seconds: float) -> float:
        return 0.0 if self.age_start_seconds is None else now_seconds - self.age_start_seconds

    def list_candidates(self) -> list[Candidate]:
        """Return the versions that may still be served, in order. Pruning keeps their weights."""
        candidates = (self.trial.candidate if self.trial else None, self.candidate)
        return [candidate for candidate in candidates if candidate is not None]


def get_invitation_key(trial_number: int, device_id: str) -> str:
    return f"{trial_number} {device_id}"


def get_probe_key(base_version: int, device_id: str) -> str:
    return f"v{base_version} {device_id}"
