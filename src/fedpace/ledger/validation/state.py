"""The gate's part of the ledger state. Only `fedpace.ledger.validation.machine` changes it.

Every collection is bounded, and every loss is finite, so the state can also be encoded as JSON.
"""

import msgspec

from fedpace.ledger.records import Decision, StoredWeights

SPEED_CLASSES = ("speed:fast", "speed:medium", "speed:slow")
COHORT_PREFIX = "cohort:"
OTHER_COHORTS = "cohort:*"  # Every cohort beyond the first MAX_COHORT_COUNT.
MAX_COHORT_COUNT = 16


def get_request_key(trial_number: int, device_id: str) -> str:
    return f"{trial_number} {device_id}"


class _State(msgspec.Struct, forbid_unknown_fields=True):
    pass


class Candidate(_State):
    """Inference weights that could be served. `scores` are the evaluation hook's."""

    version: int
    weights: StoredWeights
    scores: dict[str, float] = {}


class Report(_State, array_like=True):
    served_loss: float
    candidate_loss: float
    speed_class: str


class Request(_State, array_like=True):
    """A device that was asked to validate."""

    time_seconds: float
    cohort_group: str | None
    report: Report | None = None
    repeat_count: int = 0  # The device's later check-ins during the trial.


class Trial(_State):
    """A comparison of `candidate` with `served_version`. It takes late reports after `decision`."""

    number: int
    candidate: Candidate
    served_version: int
    start_time_seconds: float
    request_limit: int
    requests: dict[str, Request] = {}  # By device_id.
    report_count: int = 0
    decision: Decision | None = None
    # Which devices the trial asks: any, or only those of some cohorts.
    is_sampling: bool = True
    awaited_cohorts: list[str] = []
    # The evidence is evaluated again at this count or time, whichever comes first.
    review_report_count: int = 0
    review_time_seconds: float = 0.0
    format_version: int = 2  # Whose rules decide the trial.


class Estimate(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Mean losses over the plausible reports. One report has a `standard_error` of 0."""

    report_count: int
    served_loss: float
    candidate_loss: float
    standard_error: float  # Of `difference`.
    median_difference: float
    worse_count: int  # Reports in which the candidate is not better.

    @property
    def difference(self) -> float:
        return self.candidate_loss - self.served_loss


class TrialSummary(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A decision, and the estimates that include the reports that arrived after it."""

    decision: Decision
    request_count: int
    overall: Estimate | None  # None: no device reported.
    groups: dict[str, Estimate]  # By speed class and cohort.


class Trend(_State):
    """A group's latest reports across trials, as (candidate - served) / their mean magnitude."""

    changes: list[float] = []
    time_seconds: float = 0.0  # Of the last report.
    # The sum of the group's relative changes in accepted trials, and that sum's variance.
    accepted_change: float = 0.0
    accepted_variance: float = 0.0


class Gate(_State):
    is_active: bool = False  # Whether a validating device has checked in.
    has_reports: bool = False  # Whether one has reported since then.
    # For StepContext. Only records that invalidate a running step change it, so replay agrees.
    is_validated: bool = False
    # The time of the first version that no report has followed. Downtime moves it forward.
    silence_start_seconds: float | None = None
    offer_time_seconds: float = 0.0  # Of the latest version that needed evidence.
    # A low estimate of the accepted gains since the last rollback, as shares of the served loss.
    gain_credit: float = 0.0
    candidate: Candidate | None = None  # The latest one that no trial has taken.
    trials: list[Trial] = []  # Oldest first. All but the last are decided, and await late reports.
    trial_count: int = 0
    decisions: list[Decision] = []  # The latest ones, oldest first.
    decision_count: int = 0
    logged_decision_count: int = 0  # Those that a PublicationRecord holds.
    summaries: list[TrialSummary] = []  # Of the latest trials that have left `trials`.
    overall_trend: Trend = msgspec.field(default_factory=Trend)
    trends: dict[str, Trend] = {}  # By speed class and cohort.
    recent_validators: dict[str, float] = {}  # When each of the last few devices was asked.
    lost_share: float = 0.0  # Of the recent requests: those that no report answered.
    first_trial_seconds: float | None = None  # Of the last trial that knew no group.
    # The gate's age counts from here, and sets its time scales. A large gain moves it forward.
    age_start_seconds: float | None = None
    next_trial_seconds: float = 0.0  # Before this, only `maximum_interval_seconds` starts one.
    # When the requests so far are paid off at `max_reports_per_hour`.
    budget_time_seconds: float = -1e18
    is_gated: bool = False  # For StepContext; updated with `is_validated`.
    hook_candidate: Candidate | None = None  # The version that the evaluation hook is scoring.
    # Unanswered requests of trials that have left `trials`, by `get_request_key`.
    late_requests: dict[str, Request] = {}
    # While `has_reports` is false: when a device was first asked since the gate became active,
    # how often the gate has expired without that, and when a device may activate it again.
    first_request_seconds: float | None = None
    idle_expiry_count: int = 0
    next_activation_seconds: float = 0.0
    # Under a data cap, by device_id: the last request's time, and the count since its last update.
    unreported_validations: dict[str, tuple[float, int]] = {}
    stale_count: int = 0  # For StepContext; updated with `is_validated`.
    has_few_validators: bool = False  # Likewise. The policy must not rely on the gate.
    # Likewise. The next step starts the policy's check, and no candidate exists until it has.
    is_check_starting: bool = False
    validator_times: dict[str, float] = {}  # The last few validators' latest logged check-ins.
    required_validator_count: int = 0  # To represent the fleet of the latest publication.

    def get_open_trial(self) -> Trial | None:
        return self.trials[-1] if self.trials and self.trials[-1].decision is None else None

    def find_trial(self, number: int) -> Trial | None:
        return next((trial for trial in self.trials if trial.number == number), None)

    def find_request(self, number: int, device_id: str) -> Request | None:
        if (trial := self.find_trial(number)) is not None:
            return trial.requests.get(device_id)
        return self.late_requests.get(get_request_key(number, device_id))

    def get_age_seconds(self, now_seconds: float) -> float:
        return 0.0 if self.age_start_seconds is None else now_seconds - self.age_start_seconds

    def list_candidates(self) -> list[Candidate]:
        """Return the versions that may still be served, in order. Pruning keeps their weights."""
        trial = self.get_open_trial()
        candidates = (trial.candidate if trial else None, self.candidate)
        return [candidate for candidate in candidates if candidate is not None]
