"""The sequential test: what a trial's evidence allows now.

Changing a rule or constant changes the replay of logged reports, and so needs a new format.
"""

import math
from typing import NamedTuple

from fedpace.ledger.records import DecisionReason
from fedpace.ledger.settings import ValidationSettings
from fedpace.released.gate import hypotheses
from fedpace.released.gate.state import SPEED_CLASSES, Gate, Request, Trend, Trial
from fedpace.released.gate.statistics import estimate_trial
from fedpace.serving.state import Estimate

MAX_REQUEST_COUNT = 512  # Per trial.
MINIMUM_REPORT_COUNT = 12
# Unless the fleet has been improving: this many reports include a tenth of it with 97% certainty.
_CAUTIOUS_REPORT_COUNT = 32
SMALL_TRIAL_COUNT = 40
_QUORUM_COUNT = 3  # Or every validator, if there are fewer.
# Shares of the gate's age. Waiting for the first costs little; after the second, a newer
# candidate is more promising than further reports.
_FREE_WAIT_RATIO = 0.03
_DURATION_RATIO = 0.1
# A decision need not wait for this share of its requests, beyond those that are usually lost.
_UNHEARD_SHARE = 0.1
# An acceptance subtracts this times sqrt(requests): 1.75 standard deviations of that count.
_UNHEARD_MARGIN = 0.525
# As multiples of `report_timeout_seconds`: the longest latency of each speed class, and how long
# a trial waits for validators that are known but absent.
_SPEED_CLASS_LIMITS = dict(zip(SPEED_CLASSES, (1 / 60, 1 / 6, 1.0), strict=True))
_ABSENCE_RATIO = 4
_USUAL_SAMPLE_COUNT = 16
# If a tenth of the fleet is slow, more of this many requests stay unanswered with 96% certainty.
_SECOND_SAMPLE_COUNT, _SECOND_SAMPLE_UNHEARD_COUNT = 64, 2


class Review(NamedTuple):
    """`reason` is None while the trial stays open. `group` is the one that withholds it."""

    overall: Estimate | None
    reason: DecisionReason | None = None
    group: str | None = None
    is_sampling: bool = False
    awaited_cohorts: tuple[str, ...] = ()


def classify_speed(settings: ValidationSettings, latency_seconds: float, sample_count: int) -> str:
    """A device that saved time by scoring few rows is classified by the usual number."""
    latency_seconds *= max(1, _USUAL_SAMPLE_COUNT / sample_count)
    for name, ratio in _SPEED_CLASS_LIMITS.items():
        if latency_seconds < ratio * settings.report_timeout_seconds:
            return name
    return SPEED_CLASSES[-1]


def list_outstanding_requests(
    settings: ValidationSettings, trial: Trial, now_seconds: float
) -> list[Request]:
    return [item for item in trial.requests.values() if is_outstanding(settings, item, now_seconds)]


def is_outstanding(settings: ValidationSettings, request: Request, now_seconds: float) -> bool:
    """A device reports before it checks in again, so a repeated check-in ends its request."""
    return (
        request.report is None
        and not request.repeat_count
        and request.time_seconds > now_seconds - settings.report_timeout_seconds
    )


class SecondSample(NamedTuple):
    """Tells lost requests from slow devices, whose share is the same in every sample.

    A request is overdue once it is older than the slowest speed class that has reported. The
    second sample is the first requests after any became overdue.
    """

    is_sampling: bool = False
    has_passed: bool = False
    start_seconds: float = math.inf


def find_second_sample(
    gate: Gate, settings: ValidationSettings, trial: Trial, now_seconds: float
) -> SecondSample:
    outstanding = list_outstanding_requests(settings, trial, now_seconds)
    if trial.format_version < 3 or not outstanding:
        return SecondSample()
    names = [name for name in SPEED_CLASSES if name == SPEED_CLASSES[0] or name in gate.trends]
    limit_seconds = _SPEED_CLASS_LIMITS[names[-1]] * settings.report_timeout_seconds
    start_seconds = min(item.time_seconds for item in outstanding) + limit_seconds
    sample = [item for item in trial.requests.values() if item.time_seconds >= start_seconds]
    # More unanswered requests may be a slow group that checks in together.
    unheard_count = sum(item.time_seconds < start_seconds for item in outstanding)
    usual_count = (_UNHEARD_SHARE + gate.lost_share) * MINIMUM_REPORT_COUNT
    if now_seconds < start_seconds or unheard_count > usual_count:
        return SecondSample()
    ages = [
        now_seconds - item.time_seconds
        for item in sample[:_SECOND_SAMPLE_COUNT]
        if item.report is None
    ]
    if len(sample) >= _SECOND_SAMPLE_COUNT:
        return SecondSample(False, len(ages) <= _SECOND_SAMPLE_UNHEARD_COUNT, start_seconds)
    overdue_count = sum(age >= limit_seconds for age in ages)
    return SecondSample(overdue_count <= _SECOND_SAMPLE_UNHEARD_COUNT, False, start_seconds)


def review_trial(
    gate: Gate, settings: ValidationSettings, trial: Trial, now_seconds: float
) -> Review:
    return _Reviewer(gate, settings, trial, now_seconds).review_evidence()


class _Reviewer:
    def __init__(
        self, gate: Gate, settings: ValidationSettings, trial: Trial, now_seconds: float
    ) -> None:
        self._gate, self._settings, self._trial = gate, settings, trial
        self._tolerance = settings.max_regression_ratio
        self._now_seconds, self._age_seconds = now_seconds, gate.get_age_seconds(now_seconds)
        self._duration_seconds = now_seconds - trial.start_time_seconds
        self._outstanding = list_outstanding_requests(settings, trial, now_seconds)
        sample = find_second_sample(gate, settings, trial, now_seconds)
        self._lost_before_seconds = sample.start_seconds if sample.has_passed else -math.inf
        self._needs_second_sample = sample.is_sampling
        self._unheard_count = (_UNHEARD_SHARE + gate.lost_share) * len(trial.requests)
        self._is_waiting_free = self._duration_seconds < _FREE_WAIT_RATIO * self._age_seconds
        self._is_complete = self._is_sample_complete()
        self._overall, self._groups = estimate_trial(trial)

    def review_evidence(self) -> Review:
        overall, is_complete = self._overall, self._is_complete
        has_stragglers = self._has_stragglers(self._outstanding)
        is_resampling = has_stragglers and self._needs_second_sample
        if overall is None or overall.report_count < MINIMUM_REPORT_COUNT:
            if not is_complete or has_stragglers:
                return Review(overall, is_sampling=is_resampling or not is_complete)
            if (
                overall is None
                or self._trial.report_count < self._compute_quorum()
                or not hypotheses.is_representative(
                    overall, self._gate.decisions, self._trial.served_version
                )
            ):
                return Review(overall, DecisionReason.TOO_FEW_REPORTS)
        if hypotheses.is_significantly_worse(overall, self._tolerance):
            return Review(overall, DecisionReason.WORSE)
        for name, estimate in self._groups.items():
            if hypotheses.is_significantly_worse(estimate, self._tolerance):
                return Review(overall, DecisionReason.GROUP_WORSE, name)
        if hypotheses.is_better(
            overall,
            self._gate,
            tolerance=self._tolerance,
            is_complete=is_complete,
            format_version=self._trial.format_version,
        ):
            return self._review_groups(overall)
        if not (is_complete or hypotheses.is_futile(overall)):
            return Review(overall, is_sampling=True)
        # The gain may lie with the devices that report late.
        reason = None if has_stragglers else DecisionReason.NOT_BETTER
        return Review(overall, reason, is_sampling=is_resampling)

    def _compute_quorum(self) -> int:
        """Validators that the policy relies on count even if no trial has asked them."""
        gate = self._gate
        count = 0 if gate.has_few_validators else gate.required_validator_count
        return min(_QUORUM_COUNT, max(count, len(gate.recent_validators)))

    def _has_stragglers(self, outstanding: list[Request], margin_count: float = 0.0) -> bool:
        count = sum(item.time_seconds >= self._lost_before_seconds for item in outstanding)
        return count > max(0.0, self._unheard_count - margin_count)

    def _review_groups(self, overall: Estimate) -> Review:
        """Decide on a candidate that is better overall, or say whose reports it still needs."""
        has_gains, margin_count = hypotheses.is_improving(self._gate.overall_trend), 0.0
        if self._trial.format_version >= 3:
            # The trend alone may consist of this trial's fastest reports.
            has_gains = has_gains and self._gate.gain_credit > 0
            margin_count = _UNHEARD_MARGIN * math.sqrt(len(self._trial.requests))
        is_sampling = overall.report_count < _CAUTIOUS_REPORT_COUNT and (
            self._is_waiting_free or not has_gains
        )
        is_waiting, is_resampling, cohorts, withholding_group = False, False, [], None
        for name, trend in self._list_trends().items():
            estimate = self._groups.get(name)
            is_regressing = hypotheses.is_regressing(trend, self._tolerance)
            is_doubtful = estimate is not None and hypotheses.compute_excess(
                estimate, self._tolerance
            ) > (0 if is_regressing else estimate.standard_error)
            if is_regressing and (is_doubtful or (estimate is None and self._is_present(trend))):
                withholding_group = withholding_group or name
            if estimate and hypotheses.is_cumulatively_worse(trend, estimate, self._tolerance):
                withholding_group = withholding_group or name
            count = estimate.report_count if estimate else 0
            if count >= hypotheses.GROUP_REPORT_COUNT and not is_doubtful:
                continue
            is_improving = hypotheses.is_improving(trend)
            is_required = is_regressing or (is_doubtful and not is_improving)
            members = self._list_possible_members(name)
            if is_required or self._is_waiting_free:
                is_waiting = is_waiting or bool(members)
                if name in SPEED_CLASSES:  # A device's class is known only from its report.
                    is_sampling = is_sampling or is_required
                elif self._can_ask_cohorts():
                    cohorts.append(name)
            elif not is_improving and self._has_stragglers(members, margin_count):
                is_waiting, is_resampling = True, self._needs_second_sample
        is_sampling = is_resampling or (is_sampling and not self._is_complete)
        if is_sampling or is_waiting or cohorts:
            return Review(overall, is_sampling=is_sampling, awaited_cohorts=tuple(cohorts))
        if withholding_group is not None:
            return Review(overall, DecisionReason.GROUP_WORSE, withholding_group)
        return Review(overall, DecisionReason.ACCEPTED)

    def _is_sample_complete(self) -> bool:
        """Return whether the trial has asked all the devices that it should."""
        trial, settings = self._trial, self._settings
        if (
            len(trial.requests) >= trial.request_limit
            or self._duration_seconds >= settings.maximum_interval_seconds
        ):
            return True
        if trial.report_count >= SMALL_TRIAL_COUNT and (
            self._duration_seconds >= _DURATION_RATIO * self._age_seconds
        ):
            return True
        # Once as many check-ins were repeats as were first ones, few validators remain unseen.
        repeat_count = sum(request.repeat_count for request in trial.requests.values())
        known_count = min(MINIMUM_REPORT_COUNT, 0.6 * len(self._gate.recent_validators))
        return repeat_count >= len(trial.requests) and (
            len(trial.requests) >= max(_QUORUM_COUNT, known_count)
            or self._duration_seconds >= _ABSENCE_RATIO * settings.report_timeout_seconds
        )

    def _can_ask_cohorts(self) -> bool:
        return (
            self._duration_seconds < self._settings.report_timeout_seconds
            and len(self._trial.requests) < MAX_REQUEST_COUNT
        )

    def _is_present(self, trend: Trend) -> bool:
        absence_seconds = _ABSENCE_RATIO * self._settings.report_timeout_seconds
        return self._now_seconds - trend.time_seconds < absence_seconds

    def _list_trends(self) -> dict[str, Trend]:
        """Return the known groups. At first, any speed class may exist without having reported."""
        gate = self._gate
        elapsed_seconds = self._trial.start_time_seconds - (gate.first_trial_seconds or 0.0)
        if elapsed_seconds < self._settings.report_timeout_seconds:
            return {name: Trend() for name in SPEED_CLASSES} | gate.trends
        return gate.trends

    def _list_possible_members(self, name: str) -> list[Request]:
        """Return the outstanding requests that could yield a report of the group."""
        if name not in SPEED_CLASSES:
            return [request for request in self._outstanding if request.cohort_group == name]
        limit_seconds = _SPEED_CLASS_LIMITS[name] * self._settings.report_timeout_seconds
        oldest_seconds = self._now_seconds - limit_seconds
        return [request for request in self._outstanding if request.time_seconds > oldest_seconds]
