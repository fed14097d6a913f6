"""The sequential test: what a trial's evidence allows now. See docs/internals/gate.md.

A candidate is accepted once a representative sample puts an upper confidence bound on its change
below 0. The change is that of the loss or, while losses have confirmed them, that of the slopes.
The confidence and the least sample follow `ServingGate.strictness`, so a series of gains is served
quickly, and a series of harmful candidates gets no more chances than a single one.

Changing a rule or constant changes the replay of logged reports, and so needs a new format.
"""

import abc
import math
from dataclasses import dataclass, field

from fedpace.ledger.records import Decision, DecisionReason, Evidence
from fedpace.ledger.settings import ValidationSettings
from fedpace.serving.budget import are_probes_cheap, compute_affordable_count
from fedpace.serving.estimates import (
    LossChange,
    Mean,
)
from fedpace.serving.failures import FailureTest
from fedpace.serving.fleet import FleetView
from fedpace.serving.loss_level import has_heavy_tail
from fedpace.serving.sample import (
    Coverage,
    select_sample,
)
from fedpace.serving.state import (
    INITIAL_STRICTNESS,
    Comparison,
    Estimate,
    FailureKind,
    HoldCause,
    ServingGate,
)

# By strictness: the bound's distance in standard errors, and the least number of reports. The
# first follows overwhelming gains, and takes its few reports only if they show another.
_NORMAL_VALUES = (3.0, 1.6, 2.0, 2.5, 3.0, 3.3)
_REPORT_COUNTS = {
    Evidence.VALIDATION: (12, 16, 24, 32, 48, 64),
    Evidence.PROBES: (15, 24, 30, 42, 60, 90),
}
# A sample of validations must be expected to have this many of the devices that hold the loss.
_LOSS_HOLDER_COUNT, _MAX_REQUIRED_COUNT = 4, 256
# Of probes that may confirm the slopes. With one such device per arm, the error is far too low.
_HEAVY_TAIL_COUNT = 96
_TAIL_WINDOW_COUNT = 1024  # Reports.
LARGE_GAIN_RATIO = 0.3  # Of the mean loss. Such a gain outweighs a tail that the sample lacks.
WORSE_NORMAL_VALUE, PROMISING_NORMAL_VALUE = 2.2, 1.5
# Candidates that are probably better, but not significantly, may together raise the loss by at most
# this share. A gain for a few devices, or a small one, would otherwise never be served.
MAX_LOSS_EXCESS = 0.03
_SELECTION_BIAS = 0.5  # In standard errors: by how much an accepted estimate is too low.
_LONG_GAP_SHARE = 1 / 8  # Of the least number of reports.
_QUORUM_COUNT = 3  # Or every validator, if there are fewer.
# The panel may lack all validators, up to this multiple of its sampling ratio (at 95% confidence).
_UNSAMPLED_COUNT = 3
_ASKED_SHARE = 0.9  # Of a small fleet's validators.
# Of validation requests: beyond the first count, unanswered ones are awaited, unless the second
# count of latest ones shows no slow device.
_MAX_REPLACED_COUNT, _PROMPT_COUNT = 160, 48
ABSENCE_RATIO = 4  # Of `report_timeout_seconds`: for how long a silent group counts as present.
REQUEST_MARGIN, MAX_GROWTH_RATIO = 1.25, 2.0


@dataclass
class Review:
    """`reason` is None while the trial stays open. `group` is the one that withholds it."""

    reason: DecisionReason | None = None
    group: str | None = None
    loss: LossChange | None = None
    groups: dict[str, Estimate] = field(default_factory=dict)
    slope: Mean | None = None
    slope_scale: float | None = None
    has_slope_gain: bool = False
    fast_cost: float | None = None  # `Strata.cost`, if the slopes were centered.
    typical_scale: float = 0.0  # The typical device's loss, in the units of the slopes.
    has_gradients: bool = False
    is_promising: bool = False  # Every estimate shows a gain, if not a significant one.
    pooled_loss: Mean | None = None
    change_variance: float | None = None
    is_level_outdated: bool = False  # Concurrent losses have overruled `LossLevel.lowest`.
    change_ratio: float = 0.0  # Of an acceptance: its change of `ServingGate.loss_excess`.
    failures: dict[FailureKind, FailureTest] = field(default_factory=dict)
    is_held_by_failures: bool = False  # The estimates alone would accept the candidate.
    # What an open trial needs.
    wait_cause: HoldCause = HoldCause.AWAITING_REPORTS
    request_limit: int = 0
    awaited_gap_seconds: float | None = None
    awaited_cohorts: list[str] = field(default_factory=list)
    awaited_arms: list[int] = field(default_factory=list)


def get_request_limits(gate: ServingGate, evidence: Evidence, max_count: int) -> tuple[int, int]:
    """Return a new trial's first and last limit, given the most requests that it is worth."""
    limit = math.ceil(REQUEST_MARGIN * _get_required_count(gate, evidence))
    max_count = max(max_count, 2 * limit)
    # If only the losses were too few last time, asking for more at once saves a round trip.
    has_slope_gain = any(item.slope_score < -WORSE_NORMAL_VALUE for item in gate.decisions[-1:])
    needs_losses = has_slope_gain and gate.pooled_loss is not None and gate.slope_scale is None
    if evidence == Evidence.VALIDATION:
        limit = max(limit, min(compute_affordable_count(gate), max_count))
    return max_count if needs_losses else limit, max_count


def get_departure_seconds(settings: ValidationSettings) -> float:
    """Return for how long a cohort or label that has gone offline withholds candidates."""
    return min(ABSENCE_RATIO * settings.report_timeout_seconds, settings.absence_timeout_seconds)


def record_loss_tail(gate: ServingGate, loss: LossChange) -> None:
    count = loss.estimate.report_count
    gate.loss_concentration = follow_tail(gate.loss_concentration, loss.concentration, count)
    gate.mean_loss = follow_tail(gate.mean_loss, abs(loss.unlimited_served_loss), count)


def record_tail_reports(gate: ServingGate, decision: Decision) -> None:
    """A tail that was a small share of the served loss can be most of a far lower one."""
    count = min(gate.tail_report_count + decision.report_count, _TAIL_WINDOW_COUNT)
    if decision.reason == DecisionReason.ACCEPTED and (
        0 <= decision.candidate_loss < (1 - LARGE_GAIN_RATIO) * decision.served_loss
    ):
        count *= decision.candidate_loss / decision.served_loss
    gate.tail_report_count = float(count)


def follow_tail(earlier: float, latest: float, report_count: int) -> float:
    """A sample can lack the large losses, so a measure of them rises at once and falls slowly."""
    return max(latest, earlier + min(report_count / _TAIL_WINDOW_COUNT, 0.5) * (latest - earlier))


def _get_required_count(gate: ServingGate, evidence: Evidence) -> int:
    count = _REPORT_COUNTS[evidence][gate.strictness]
    if evidence != Evidence.VALIDATION:
        is_doubtful = gate.slope_scale is None and has_heavy_tail(gate)
        return max(count, _HEAVY_TAIL_COUNT) if is_doubtful else count
    return max(count, min(round(_LOSS_HOLDER_COUNT * gate.loss_concentration), _MAX_REQUIRED_COUNT))


class Reviewer(abc.ABC):
    """Decides whether the sample suffices. A subclass estimates the change from its evidence."""

    def __init__(
        self,
        gate: ServingGate,
        trial: Comparison,
        fleet: FleetView,
        settings: ValidationSettings,
        now_seconds: float,
        has_statistics: bool,
        coverage: Coverage,
        *,
        is_format_4: bool = False,
    ) -> None:
        self._is_format_4 = is_format_4
        self._gate, self._trial, self._fleet, self._settings = gate, trial, fleet, settings
        self._now_seconds, self._has_statistics = now_seconds, has_statistics
        self._duration_seconds = now_seconds - trial.start_time_seconds
        self._is_validation = trial.evidence == Evidence.VALIDATION
        self._required_count = _get_required_count(gate, trial.evidence)
        self._normal_value = _NORMAL_VALUES[gate.strictness]
        self._is_expired = self._duration_seconds >= settings.maximum_interval_seconds
        invitations = reversed(trial.invitations.values())
        last_seconds = next((item.time_seconds for item in invitations), now_seconds)
        self._last_request_seconds = last_seconds
        # A small fleet of slow devices needs longer than that for the probes of any decision.
        is_filling = trial.invitations and trial.report_count < trial.request_limit
        if is_filling and not (self._is_validation or is_format_4):
            self._is_expired = now_seconds - last_seconds >= settings.maximum_interval_seconds
        # While unknown devices keep appearing, the known ones are not all.
        is_known = (
            2 * (gate.new_device_seconds - trial.start_time_seconds) <= self._duration_seconds
        )
        # Each trial would otherwise be a chance to omit the device that has shown the harm.
        is_doubted = gate.has_found_harm or any(item.ratio != 1 for item in gate.failures.values())
        share = 1.0 if is_doubted and not is_format_4 else _ASKED_SHARE
        least_count = max(_QUORUM_COUNT, share * fleet.validator_count)
        if trial.is_confirmation:  # Probes have covered the fleet.
            unsampled_count = _UNSAMPLED_COUNT * fleet.sampling_ratio * (fleet.sampling_ratio > 1)
            count = fleet.sampling_ratio * fleet.validator_count + unsampled_count
            is_known, least_count = True, max(1, count, fleet.listed_validator_count)
        # Without the device that has refused, the others' reports would overrule it.
        self._needs_all = trial.is_confirmation and gate.have_validators_refused
        is_idle = now_seconds - last_seconds > ABSENCE_RATIO * settings.report_timeout_seconds
        is_sampled = fleet.sampling_ratio > 1
        if trial.is_confirmation:
            count = fleet.listed_validator_count if is_sampled else fleet.online_validator_count
            is_idle = is_idle and len(trial.invitations) >= count
        is_complete = is_known and len(trial.invitations) >= least_count
        self._has_asked_all = self._is_validation and (
            is_complete or self._is_expired or (is_idle and (is_sampled or not self._needs_all))
        )
        # Once all validators are asked, the requests for cohorts no longer bias the sample.
        has_cohorts = is_complete and (trial.is_confirmation or not is_sampled) and not is_format_4
        self._sample = select_sample(
            gate, trial, fleet, now_seconds, coverage, has_cohort_requests=has_cohorts
        )
        if not (gate.strictness or self._is_validation) and (
            len(self._sample.responses) >= _REPORT_COUNTS[trial.evidence][INITIAL_STRICTNESS]
        ):
            # The first level's wide bound only compensates for its few reports.
            self._normal_value = _NORMAL_VALUES[INITIAL_STRICTNESS]
        self._review = Review(
            slope_scale=gate.slope_scale,
            has_gradients=gate.has_gradients,
            request_limit=trial.request_limit,
        )
        self._max_request_count = trial.max_request_count
        if coverage == Coverage.FAST and not self._is_validation:
            # Only the fast devices answer in time. Asking for enough at once saves round trips.
            self._max_request_count = math.ceil(trial.max_request_count / (2 * fleet.fast_share))
            count = math.ceil(REQUEST_MARGIN * self._required_count / fleet.fast_share)
            if are_probes_cheap(gate):
                self._review.request_limit = max(trial.request_limit, count)

    def review_evidence(self) -> Review:
        review = self._review
        if self._is_sample_sufficient():
            review.reason = self._judge_sample()
        if review.reason is None and self._is_outdated():
            review.reason = DecisionReason.CANCELLED
        if review.reason is None and self._is_expired:
            has_estimate = review.loss is not None or review.slope is not None
            review.reason = (
                DecisionReason.NOT_BETTER if has_estimate else DecisionReason.TOO_FEW_REPORTS
            )
        return review

    @abc.abstractmethod
    def _judge_sample(self) -> DecisionReason | None: ...

    def _is_outdated(self) -> bool:
        return False

    def _is_sample_sufficient(self) -> bool:
        """If it is not, say in the review what it lacks."""
        review, sample, fleet, trial = self._review, self._sample, self._fleet, self._trial
        count = len(sample.responses)
        if self._has_asked_all and sample.is_settled:
            quorum_count = 1 if trial.is_confirmation else _QUORUM_COUNT
            quorum_count = min(quorum_count, fleet.known_validator_count)
            if self._needs_all:
                # Of dozens of requests, one is nearly always lost.
                listed_count = math.ceil(_ASKED_SHARE * fleet.listed_validator_count)
                quorum_count = listed_count if fleet.sampling_ratio > 1 else fleet.validator_count
            if count >= max(1, quorum_count):
                return True
            review.reason = DecisionReason.TOO_FEW_REPORTS
        elif count < self._required_count:
            if trial.report_count >= self._required_count:
                review.wait_cause = HoldCause.SLOW_DEVICES
            if self._are_requests_overdue() and not self._request_more(1 + 1 / 3):
                review.reason = DecisionReason.TOO_FEW_REPORTS if sample.is_settled else None
        elif not sample.has_long_delays:
            review.wait_cause = HoldCause.SLOW_DEVICES
        elif sample.long_gap_count is None or (
            sample.long_gap_count >= _LONG_GAP_SHARE * self._required_count
        ):
            return True
        else:
            review.wait_cause = HoldCause.SLOW_DEVICES
            if sample.is_settled or self._are_requests_overdue():
                review.awaited_gap_seconds = fleet.slow_classes.long_gap_seconds
        return False

    def _are_requests_overdue(self) -> bool:
        """Return whether the unanswered requests are likelier lost than late.

        Further requests then replace them, but never dilute the share of the slow devices.
        """
        items = self._trial.invitations.values()
        latencies = [item.observation.latency_seconds for item in items if item.observation]
        if self._is_validation and not latencies:  # A crash can lose all requests.
            latencies = [seconds for seconds, _ in self._gate.latencies]
        max_count = _MAX_REPLACED_COUNT if self._is_validation else 2 * self._required_count
        is_prompt = all(item.has_report for item in list(items)[-_PROMPT_COUNT:])
        return self._sample.is_settled or (
            self._now_seconds - self._last_request_seconds > max(latencies, default=math.inf)
            and (len(items) < max_count or (self._is_validation and is_prompt))
        )

    def _request_more(self, ratio: float) -> bool:
        """Return whether more reports can be expected. `ratio` is to the requests so far."""
        trial = self._trial
        if (count := len(trial.invitations)) < trial.request_limit:
            return not self._has_asked_all or not self._sample.is_settled
        if count >= self._max_request_count or self._has_asked_all:
            return not self._sample.is_settled
        limit = min(math.ceil(ratio * count), self._max_request_count)
        self._review.request_limit = max(self._review.request_limit, limit)
        return True

    def _await_gain(self, change: Mean, normal_value: float) -> DecisionReason | None:
        """Continue while the largest sample would make the present estimate significant."""
        margin = change.get_upper_bound(normal_value) - change.value
        count = len(self._sample.responses)
        max_ratio = self._max_request_count / count
        if change.value >= 0 or margin * margin > max_ratio * change.value * change.value:
            return DecisionReason.NOT_BETTER
        # The reports that are still to come may already suffice.
        ratio = REQUEST_MARGIN * (margin / change.value) * (margin / change.value)
        ratio = min(max(ratio, REQUEST_MARGIN), MAX_GROWTH_RATIO)
        if ratio * count <= len(self._trial.invitations) and not self._are_requests_overdue():
            return None
        ratio = max(ratio * count / len(self._trial.invitations), REQUEST_MARGIN)
        return None if self._request_more(ratio) else DecisionReason.NOT_BETTER

    def _is_harmless(
        self, change: Mean, pessimistic: Mean, scale: float, *, is_gain_claimed: bool = False
    ) -> bool:
        """Return whether a gain is likelier than not, and a material regression is ruled out."""
        normal_value = max(self._normal_value, WORSE_NORMAL_VALUE)
        bound = min(item.get_upper_bound(normal_value) for item in (change, pessimistic))
        is_likely = change.value < 0 or (
            not self._is_validation and self._sample.long_gap_count is None
        )
        margin = (MAX_LOSS_EXCESS - self._gate.loss_excess) * scale
        return (is_likely or is_gain_claimed) and bound < margin


def is_promising(*changes: Mean) -> bool:
    return all(item.get_upper_bound(PROMISING_NORMAL_VALUE) < 0 for item in changes)


def compute_change_ratio(change: Mean, scale: float) -> float:
    value = change.value + _SELECTION_BIAS * change.standard_error
    return value / max(scale, abs(value)) if value else 0.0


def shows_gain(loss: LossChange, normal_value: float, unlimited_normal_value: float) -> bool:
    """The limit on large reports must neither hide a rare group's regression nor its gain."""
    return loss.unlimited.get_upper_bound(normal_value) < 0 or (
        loss.limited.get_upper_bound(normal_value) < 0
        and loss.unlimited.get_upper_bound(unlimited_normal_value) < 0
    )
