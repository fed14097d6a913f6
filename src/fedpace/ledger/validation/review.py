"""The sequential test: what a trial's evidence allows now. docs/validation.md has the rules.

Changing a rule or constant changes the replay of logged reports, and so needs a new format.
"""

from typing import NamedTuple

from fedpace.ledger.records import DecisionReason
from fedpace.ledger.settings import ValidationSettings
from fedpace.ledger.validation.state import SPEED_CLASSES, Estimate, Gate, Request, Trend, Trial
from fedpace.ledger.validation.statistics import (
    compute_mean_and_error,
    estimate_trial,
    scale_critical_value,
)

MAX_REQUEST_COUNT = 512  # Per trial.
MINIMUM_REPORT_COUNT = 12
# Unless the fleet has been improving: this many reports include a tenth of it with 99% certainty.
_CAUTIOUS_REPORT_COUNT = 48
SMALL_TRIAL_COUNT = 64
_GROUP_REPORT_COUNT = 6
_FEW_REPORT_COUNT = 8
# Shares of the gate's age. Waiting for the first costs little; after the second, a newer
# candidate is more promising than further reports.
_FREE_WAIT_RATIO = 0.03
_DURATION_RATIO = 0.1
_UNHEARD_SHARE = 0.1  # Of a trial's requests; a decision need not wait for this many.
_MARGIN_RATIO = 0.01  # A regression of this size must be improbable after any number of reviews.
_CLEAR_RATIO = 0.1  # A gain of this size on every device needs no further evidence.
_NEGLIGIBLE_RATIO = 0.002  # A trial stops early if a larger gain is improbable.
# As multiples of `report_timeout_seconds`: the longest latency of each speed class, and how long
# a trial waits for validators that are known but absent.
_SPEED_CLASS_LIMITS = dict(zip(SPEED_CLASSES, (1 / 60, 1 / 6, 1.0), strict=True))
_ABSENCE_RATIO = 4
_USUAL_SAMPLE_COUNT = 16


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
    """A device reports before it checks in again, so a repeated check-in ends its request."""
    oldest_seconds = now_seconds - settings.report_timeout_seconds
    return [
        request
        for request in trial.requests.values()
        if request.report is None
        and not request.repeat_count
        and request.time_seconds > oldest_seconds
    ]


def review_trial(
    gate: Gate, settings: ValidationSettings, trial: Trial, now_seconds: float
) -> Review:
    return _Reviewer(gate, settings, trial, now_seconds).review_evidence()


class _Reviewer:
    def __init__(
        self, gate: Gate, settings: ValidationSettings, trial: Trial, now_seconds: float
    ) -> None:
        self._gate, self._settings, self._trial = gate, settings, trial
        self._now_seconds, self._age_seconds = now_seconds, gate.get_age_seconds(now_seconds)
        self._duration_seconds = now_seconds - trial.start_time_seconds
        self._outstanding = list_outstanding_requests(settings, trial, now_seconds)
        self._unheard_count = _UNHEARD_SHARE * len(trial.requests)
        self._is_waiting_free = self._duration_seconds < _FREE_WAIT_RATIO * self._age_seconds
        self._is_complete = self._is_sample_complete()
        self._overall, self._groups = estimate_trial(trial)

    def review_evidence(self) -> Review:
        overall, is_complete = self._overall, self._is_complete
        if overall is None or overall.report_count < MINIMUM_REPORT_COUNT:
            if not is_complete or len(self._outstanding) > self._unheard_count:
                return Review(overall, is_sampling=not is_complete)
            if overall is None:
                return Review(None, DecisionReason.NO_REPORTS)
        if self._is_significantly_worse(overall):
            return Review(overall, DecisionReason.WORSE)
        for name, estimate in self._groups.items():
            if self._is_significantly_worse(estimate):
                return Review(overall, DecisionReason.GROUP_WORSE, name)
        if self._is_better(overall):
            return self._review_groups(overall)
        if not (is_complete or _is_futile(overall)):
            return Review(overall, is_sampling=True)
        # The gain may lie with the devices that report late.
        if len(self._outstanding) > self._unheard_count:
            return Review(overall)
        return Review(overall, DecisionReason.NOT_BETTER)

    def _review_groups(self, overall: Estimate) -> Review:
        """Decide on a candidate that is better overall, or say whose reports it still needs."""
        is_sampling = (
            not self._is_complete
            and overall.report_count < _CAUTIOUS_REPORT_COUNT
            and (self._is_waiting_free or not _is_improving(self._gate.overall_trend))
        )
        is_waiting, cohorts, withholding_group = False, [], None
        timeout_seconds = self._settings.report_timeout_seconds
        for name, trend in self._list_trends().items():
            estimate, is_suspect = self._groups.get(name), self._is_suspect(trend)
            is_doubtful = estimate is not None and self._compute_excess(estimate) > 0
            if is_suspect and (
                is_doubtful
                or (
                    estimate is None
                    and self._now_seconds - trend.time_seconds < _ABSENCE_RATIO * timeout_seconds
                )
            ):
                withholding_group = withholding_group or name
            if estimate and estimate.report_count >= _GROUP_REPORT_COUNT and not is_doubtful:
                continue
            is_required = is_suspect or (is_doubtful and not _is_improving(trend))
            member_count = self._count_possible_members(name)
            if is_required or self._is_waiting_free:
                is_waiting = is_waiting or member_count > 0
                if name in SPEED_CLASSES:
                    is_sampling = is_sampling or (is_required and not self._is_complete)
                elif self._duration_seconds < timeout_seconds:
                    cohorts.append(name)
            elif not _is_improving(trend):
                is_waiting = is_waiting or member_count > self._unheard_count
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
        quorum = max(3, min(MINIMUM_REPORT_COUNT, 0.6 * len(self._gate.recent_validators)))
        return repeat_count >= len(trial.requests) and (
            len(trial.requests) >= quorum
            or self._duration_seconds >= _ABSENCE_RATIO * settings.report_timeout_seconds
        )

    def _is_better(self, estimate: Estimate) -> bool:
        count, error = estimate.report_count, estimate.standard_error
        scale = abs(estimate.served_loss)
        # A minority that reports false gains must not outweigh a regression on most devices.
        if estimate.median_difference > self._settings.max_regression_ratio * scale:
            return False
        if self._is_complete and (estimate.worse_count == 0 or estimate.difference + 2 * error < 0):
            # Five devices pass that test by chance in one of 15 trials, and the errors add up.
            if count >= _FEW_REPORT_COUNT or _is_improving(self._gate.overall_trend, 2.5):
                return True
            if estimate.worse_count == 0 and estimate.median_difference < -_CLEAR_RATIO * scale:
                return True
        return (
            estimate.difference + scale_critical_value(1.5, count) * error < 0
            and estimate.difference + scale_critical_value(3, count) * error < _MARGIN_RATIO * scale
        )

    def _is_significantly_worse(self, estimate: Estimate) -> bool:
        count, excess = estimate.report_count, self._compute_excess(estimate)
        if count >= _GROUP_REPORT_COUNT and estimate.worse_count == count:
            return excess > 0  # A sign test, which heavy tails do not weaken.
        return count > 1 and excess > scale_critical_value(2.2, count) * estimate.standard_error

    def _compute_excess(self, estimate: Estimate) -> float:
        """Return by how much the regression exceeds the tolerated one."""
        return estimate.difference - self._settings.max_regression_ratio * abs(estimate.served_loss)

    def _is_suspect(self, trend: Trend) -> bool:
        if len(trend.changes) < 3:
            return False
        mean, error = compute_mean_and_error(trend.changes)
        return mean - 2 * error > self._settings.max_regression_ratio

    def _list_trends(self) -> dict[str, Trend]:
        """Return the known groups. At first, any speed class may exist without having reported."""
        gate, timeout_seconds = self._gate, self._settings.report_timeout_seconds
        first_seconds = gate.first_trial_seconds
        if (
            first_seconds is None
            or self._trial.start_time_seconds < first_seconds + timeout_seconds
        ):
            return {name: Trend() for name in SPEED_CLASSES} | gate.trends
        return gate.trends

    def _count_possible_members(self, name: str) -> int:
        """Return how many outstanding requests could yield a report of the group."""
        if name not in SPEED_CLASSES:
            return sum(request.cohort_group == name for request in self._outstanding)
        limit_seconds = _SPEED_CLASS_LIMITS[name] * self._settings.report_timeout_seconds
        oldest_seconds = self._now_seconds - limit_seconds
        return sum(request.time_seconds > oldest_seconds for request in self._outstanding)


def _is_futile(estimate: Estimate) -> bool:
    negligible_gain = _NEGLIGIBLE_RATIO * abs(estimate.served_loss)
    return (
        estimate.report_count >= 2 * MINIMUM_REPORT_COUNT
        and estimate.difference - estimate.standard_error >= -negligible_gain
    )


def _is_improving(trend: Trend, error_count: float = 1.0) -> bool:
    if len(trend.changes) < 3:
        return False
    mean, error = compute_mean_and_error(trend.changes)
    return mean + error_count * error < 0
