"""The gate's part of the ledger state. Only `fedpace.released.gate.machine` changes it.

Every collection is bounded, and every loss is finite, so the state can also be encoded as JSON.
"""

import msgspec

from fedpace.ledger.records import Decision
from fedpace.released.gate.statistics import estimate_trial
from fedpace.serving.state import Candidate, GateBase, TrialSummary

SPEED_CLASSES = ("speed:fast", "speed:medium", "speed:slow")
COHORT_PREFIX = "cohort:"
OTHER_COHORTS = "cohort:*"  # Every cohort beyond the first MAX_COHORT_COUNT.
MAX_COHORT_COUNT = 16


def get_request_key(trial_number: int, device_id: str) -> str:
    return f"{trial_number} {device_id}"


class Report(msgspec.Struct, forbid_unknown_fields=True, array_like=True):
    served_loss: float
    candidate_loss: float
    speed_class: str


class Request(msgspec.Struct, forbid_unknown_fields=True, array_like=True):
    """A device that was asked to validate."""

    time_seconds: float
    cohort_group: str | None
    report: Report | None = None
    repeat_count: int = 0  # The device's later check-ins during the trial.

    @property
    def has_report(self) -> bool:
        return self.report is not None


class Trial(msgspec.Struct, forbid_unknown_fields=True):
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

    def summarize(self, decision: Decision) -> TrialSummary:
        return TrialSummary(decision, len(self.requests), *estimate_trial(self))


class Trend(msgspec.Struct, forbid_unknown_fields=True):
    """A group's latest reports across trials, as (candidate - served) / their mean magnitude."""

    changes: list[float] = []
    time_seconds: float = 0.0  # Of the last report.
    # The sum of the group's relative changes in accepted trials, and that sum's variance.
    accepted_change: float = 0.0
    accepted_variance: float = 0.0


class Gate(GateBase, msgspec.Struct):
    is_active: bool = False  # Whether a validating device has checked in.
    has_reports: bool = False  # Whether one has reported since then.
    # The time of the first version that no report has followed. Downtime moves it forward.
    silence_start_seconds: float | None = None
    offer_time_seconds: float = 0.0  # Of the latest version that needed evidence.
    # A low estimate of the accepted gains since the last rollback, as shares of the served loss.
    gain_credit: float = 0.0
    trials: list[Trial] = []  # Oldest first. All but the last are decided, and await late reports.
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
    # Unanswered requests of trials that have left `trials`, by `get_request_key`.
    late_requests: dict[str, Request] = {}
    # While `has_reports` is false: when a device was first asked since the gate became active,
    # how often the gate has expired without that, and when a device may activate it again.
    first_request_seconds: float | None = None
    idle_expiry_count: int = 0
    next_activation_seconds: float = 0.0
    has_few_validators: bool = (
        False  # Updated with `is_validated`. The policy must not rely on the gate.
    )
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

    def find_requested_trial(self, device_id: str, time_seconds: float) -> Trial | None:
        """Return the open trial if the device's record with `time_seconds` has joined it."""
        trial = self.get_open_trial()
        request = trial.requests.get(device_id) if trial else None
        return trial if request is not None and request.time_seconds == time_seconds else None

    def list_summaries(self) -> list[TrialSummary]:
        """The latest trials' estimates include the reports that arrived after their decisions."""
        recent = [trial.summarize(trial.decision) for trial in self.trials if trial.decision]
        return [*self.summaries, *recent]

    def get_silence_seconds(self, now_seconds: float) -> float:
        start_seconds = self.silence_start_seconds
        return 0.0 if start_seconds is None else now_seconds - start_seconds

    def get_age_seconds(self, now_seconds: float) -> float:
        return 0.0 if self.age_start_seconds is None else now_seconds - self.age_start_seconds

    def list_candidates(self) -> list[Candidate]:
        """Return the versions that may still be served, in order. Pruning keeps their weights."""
        trial = self.get_open_trial()
        candidates = (trial.candidate if trial else None, self.candidate)
        return [candidate for candidate in candidates if candidate is not None]
