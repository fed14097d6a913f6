"""Reviews a validation trial's metrics, once its losses have decided it.

A threshold needs far more reports than a comparison of losses, so the trial stays open and asks
more devices. A candidate is accepted only with its threshold, and within the bounds on its metrics.
Otherwise the trial stays open for the served weights, if their threshold is missing or outdated.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from fedpace.detection import estimates, results
from fedpace.detection.estimates import Report
from fedpace.detection.scores import Quantile
from fedpace.detection.state import Threshold
from fedpace.ledger.records import DecisionReason
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.protocol.labels import parse_selector
from fedpace.protocol.metrics import ALARM_METRICS, NO_METRICS, join_ranges
from fedpace.serving.fleet import FleetView
from fedpace.serving.history import REASONS_WITHOUT_RESULT
from fedpace.serving.review import ABSENCE_RATIO, Review
from fedpace.serving.sample import Coverage, select_sample
from fedpace.serving.state import Comparison, HoldCause

MAX_REQUEST_COUNT = 4096  # Per trial.
# A few devices can cause most alarms, and a sample without them has a small variance. The least
# number of devices is therefore this ratio over `false_alarm_rate`: 400 at 1%.
_MIN_DEVICE_RATIO, _MAX_MIN_DEVICE_COUNT = 4, 1024
_TARGET_ERROR_RATIO = 0.8  # Of `max_relative_error`, while there are further devices to ask.
_ASKED_SHARE = 0.9  # Of a small fleet's validators.
_MAX_OUTSTANDING_SHARE = 0.02  # Slow devices answer last, and their scores can differ.
_REQUEST_MARGIN, _MAX_GROWTH_RATIO = 1.2, 3.0
# A metric within this many standard errors of its bound asks for up to this many reports.
_CLEAR_SCORE, _MAX_BOUND_REQUEST_COUNT = 2.5, 512
_MIN_BOUND_REPORT_COUNT = 12
_MIN_BOUND_SHARE = 0.5  # Of the sample: a few devices with a counter do not represent the fleet.
_REVIEW_RATIO, _REVIEW_TIME_SHARE, _MIN_REVIEW_SECONDS = 1.4, 1 / 8, 0.1
_SERVED, _CANDIDATE = 0, 1


class _Calibration(NamedTuple):
    threshold: Threshold | None = None
    shortfall: str = ""
    request_limit: int | None = None  # With which more reports could give a threshold.


class _Reach(NamedTuple):
    validator_count: float  # Of the fleet. Infinite while a new fleet's devices are appearing.
    is_exhausted: bool  # Nearly every validator that is online has been asked.
    is_expired: bool


def review_metrics(state: LedgerState, trial: Comparison, fleet: FleetView, review: Review) -> None:
    """Change `review` if the metrics withhold or delay it, and store those of a decided trial."""
    if review.reason is None or review.reason in REASONS_WITHOUT_RESULT:
        return
    if trial.metrics or state.settings.detection.is_enabled:
        _MetricsReviewer(state, trial, fleet, review).review_metrics()


def defer_review(trial: Comparison, now_seconds: float) -> bool:
    """Return whether to skip a review. Those of thousands of reports would delay other records."""
    if trial.metrics_review is None:
        return False
    report_count, time_seconds = trial.metrics_review
    if trial.report_count >= report_count or now_seconds >= time_seconds:
        _schedule_review(trial, now_seconds)
        return False
    trial.review_report_count, trial.review_time_seconds = report_count, time_seconds
    return True


def _schedule_review(trial: Comparison, now_seconds: float) -> None:
    """The last answer that the trial can get makes it due too."""
    count = trial.report_count
    last_count = max(trial.request_limit, len(trial.invitations))
    report_count = math.ceil(_REVIEW_RATIO * count)
    duration_seconds = now_seconds - trial.start_time_seconds
    trial.metrics_review = (
        min(report_count, last_count) if last_count > count else report_count,
        now_seconds + max(_REVIEW_TIME_SHARE * duration_seconds, _MIN_REVIEW_SECONDS),
    )


def _measure_reach(state: LedgerState, trial: Comparison, fleet: FleetView) -> _Reach:
    settings, count = state.settings.validation, len(trial.invitations)
    duration_seconds = state.time_seconds - trial.start_time_seconds
    gate, wait_seconds = state.metadata.serving, ABSENCE_RATIO * settings.report_timeout_seconds
    middle_seconds = trial.start_time_seconds + duration_seconds / 2
    recent_count = sum(item.time_seconds > middle_seconds for item in trial.invitations.values())
    # Devices that return from days offline keep appearing, but too slowly to wait for.
    is_stalled = (
        duration_seconds > wait_seconds
        and count < trial.request_limit
        and recent_count < (1 - _ASKED_SHARE) * count
    )
    age_seconds = state.time_seconds - (gate.first_device_seconds or 0.0)
    is_known = gate.new_device_seconds <= middle_seconds or age_seconds > wait_seconds
    scale = 1 << state.metadata.census.level if is_known else math.inf
    is_expired = duration_seconds >= settings.maximum_interval_seconds
    return _Reach(
        scale * max(fleet.known_validator_count, 1),
        is_expired or is_stalled or count >= _ASKED_SHARE * scale * max(fleet.validator_count, 1),
        is_expired,
    )


def _list_biasing_stages(metadata: Metadata) -> tuple[str, ...]:
    """A stage without labels removes only a random share of the devices from a trial."""
    if metadata.format_version < 5 or (release := metadata.channels.release) is None:
        return ()
    return tuple(text for text in release.stages if parse_selector(text).labels)


class _MetricsReviewer:
    def __init__(
        self, state: LedgerState, trial: Comparison, fleet: FleetView, review: Review
    ) -> None:
        self._state, self._trial, self._review = state, trial, review
        self._settings, now_seconds = state.settings.detection, state.time_seconds
        sample = select_sample(state.metadata.serving, trial, fleet, now_seconds, Coverage.ALL)
        self._response_count = len(sample.responses)
        self._canary_stages = _list_biasing_stages(state.metadata)
        mean_weight = math.fsum(item.weight for item in sample.responses) / (
            self._response_count or 1
        )
        self._reports: tuple[list[Report], list[Report]] = [], []
        for weight, invitation, _, _ in sample.responses:
            row_count, pair = trial.metrics.get(invitation.device_id, (0, (NO_METRICS,) * 2))
            for reports, metrics in zip(self._reports, pair, strict=True):
                if metrics != NO_METRICS:
                    reports.append(
                        Report(invitation.device_id, weight / mean_weight, row_count, metrics)
                    )
        invitations = trial.invitations.values()
        self._request_count, reach = len(invitations), _measure_reach(state, trial, fleet)
        self._validator_count = reach.validator_count
        self._can_ask = not reach.is_exhausted and len(invitations) < MAX_REQUEST_COUNT
        # The gate gives a request up sooner, but devices with a radio window answer much later.
        timeout_seconds = ABSENCE_RATIO * state.settings.validation.report_timeout_seconds
        outstanding_count = sum(
            not item.has_report and now_seconds - item.time_seconds <= timeout_seconds
            for item in invitations
        )
        self._is_settled = reach.is_expired or (
            sample.is_settled and outstanding_count <= _MAX_OUTSTANDING_SHARE * len(invitations)
        )

    def review_metrics(self) -> None:
        metadata, review, trial = self._state.metadata, self._review, self._trial
        served = candidate = _Calibration()
        if review.reason == DecisionReason.ACCEPTED:
            self._check_bounds(None)
        if review.reason == DecisionReason.ACCEPTED and self._settings.false_alarm_rate:
            candidate = self._calibrate_model(_CANDIDATE)
            if candidate.request_limit is not None:
                self._await_reports(candidate.request_limit)
            elif candidate.threshold is None:
                review.reason = DecisionReason.NO_THRESHOLD
            else:
                self._check_bounds(candidate.threshold)
        if review.reason is not None and self._is_served_threshold_due():
            served = self._calibrate_model(_SERVED)
            if served.request_limit is not None and review.reason != DecisionReason.ACCEPTED:
                self._await_reports(served.request_limit)
        if review.reason is None:
            return
        if candidate.threshold is not None and self._canary_stages:
            # Unlike the stable version, the candidate would also reach the canary's devices.
            stages = " and ".join(self._canary_stages)
            candidate = _Calibration(shortfall=f"the canary ({stages}) took no part in its trial")
        self._store_result(_SERVED, served)
        self._store_result(_CANDIDATE, candidate)
        live_weights = [*metadata.list_live_inference().values(), trial.candidate.weights]
        results.discard_old_results(metadata, [item.digest for item in live_weights])

    def _is_served_threshold_due(self) -> bool:
        settings, metadata = self._settings, self._state.metadata
        threshold = metadata.detection.find_threshold(metadata.inference.digest)
        return bool(settings.false_alarm_rate) and (
            threshold is None
            or threshold.false_alarm_rate != settings.false_alarm_rate
            or not set(threshold.omitted) <= set(self._canary_stages)
            or threshold.trial < metadata.detection.first_complete_trial
            or (
                metadata.time_seconds - threshold.time_seconds >= settings.refresh_seconds
                and not self._canary_stages
            )
        )

    def _await_reports(self, request_limit: int) -> None:
        review = self._review
        review.reason, review.group, review.wait_cause = None, None, HoldCause.AWAITING_METRICS
        # The reports so far may suffice, and further requests would only have to be awaited.
        review.request_limit = self._trial.request_limit = max(self._request_count, request_limit)
        _schedule_review(self._trial, self._state.time_seconds)

    def _check_bounds(self, threshold: Threshold | None) -> None:
        """Check the counters, or with `threshold` the metrics of the alarms."""
        reports, review, is_unclear = self._reports[_CANDIDATE], self._review, False
        alarm_terms = (
            estimates.compute_alarm_terms(reports, threshold.alarm_bin) if threshold else {}
        )
        can_ask = self._can_ask and self._request_count < _MAX_BOUND_REQUEST_COUNT
        names = self._settings.list_bounded_names()
        if names and self._response_count < _MIN_BOUND_REPORT_COUNT and not self._is_settled:
            self._await_reports(0)  # The losses may have decided without the slow devices.
            return
        for name in names:
            if (name in ALARM_METRICS) != bool(threshold):
                continue
            terms = alarm_terms.get(name) or estimates.compute_counter_terms(reports, name)
            estimate = estimates.estimate_metric(reports, terms)
            is_common = bool(threshold) or (
                math.fsum(terms.denominators) >= _MIN_BOUND_SHARE * self._response_count
            )
            margin = -math.inf
            if estimate is not None and is_common:
                minimum, maximum = self._settings.get_bounds(name)
                margin = min(
                    estimate.value - minimum if minimum > 0 else math.inf,
                    maximum - estimate.value if maximum < 1 else math.inf,
                )
                is_close = abs(margin) < _CLEAR_SCORE * estimate.standard_error
                if is_close and (can_ask or not self._is_settled):
                    is_unclear = True
                    continue
            if margin < 0:
                review.reason, review.group = DecisionReason.OUT_OF_BOUNDS, name
                return
        if is_unclear:
            self._await_reports(min(2 * self._response_count, _MAX_BOUND_REQUEST_COUNT))

    def _calibrate_model(self, model_index: int) -> _Calibration:
        rate, max_error = self._settings.false_alarm_rate, self._settings.max_relative_error
        reports = self._reports[model_index]
        if (quantile := estimates.find_quantile(reports, rate, self._validator_count)) is None:
            is_early = not self._response_count and not self._is_settled
            return _Calibration(None, "no device reported normal scores", 0 if is_early else None)
        error = max(quantile.sampling_error, quantile.resolution_error)
        min_count = min(_MIN_DEVICE_RATIO / rate, _MAX_MIN_DEVICE_COUNT) if self._can_ask else 0
        target_error = _TARGET_ERROR_RATIO * max_error if self._can_ask else max_error
        is_precise = (
            quantile.sampling_error <= target_error
            and error <= max_error
            and quantile.device_count >= min_count
        )
        if is_precise and self._is_settled:
            counts = quantile.device_count, quantile.outlier_count
            threshold = Threshold(
                quantile.score,
                quantile.alarm_bin,
                rate,
                error,
                *counts,
                time_seconds=self._state.time_seconds,
                omitted=self._canary_stages,
                trial=self._trial.number if self._state.format_version >= 5 else 0,
            )
            return _Calibration(threshold)
        if is_precise:
            return _Calibration(request_limit=0)
        score_count = _count_normal_scores(reports)
        # Even independent rows need this many, so a hopeless trial costs no further validation.
        needed_count = math.ceil((1 - rate) / rate / (max_error * max_error))
        max_ratio = min(MAX_REQUEST_COUNT, self._validator_count) / self._response_count
        if max(max_ratio, 1) * _REQUEST_MARGIN * score_count < needed_count:
            return _Calibration(
                shortfall=f"{quantile.device_count:,} devices reported {score_count:,} normal "
                f"scores, and all that a trial can ask would not reach {needed_count:,}"
            )
        ratio = quantile.sampling_error / target_error
        ratio = max(ratio * ratio, min_count / quantile.device_count)
        if self._can_ask and ratio > 1:
            # A small sample's variance is unreliable, so only that of the rows justifies a leap.
            ratio = max(min(ratio, _MAX_GROWTH_RATIO), needed_count / score_count)
            limit = math.ceil(_REQUEST_MARGIN * ratio * self._response_count)
            if self._is_settled:  # Lost requests must be replaced.
                limit = max(limit, math.ceil(_REQUEST_MARGIN * self._request_count))
            return _Calibration(request_limit=min(limit, MAX_REQUEST_COUNT))
        return _Calibration(None, _explain_error(quantile), None if self._is_settled else 0)

    def _store_result(self, model_index: int, calibration: _Calibration) -> None:
        metadata, model = self._state.metadata, self._trial.candidate
        if not (self._reports[model_index] or calibration.shortfall):
            return
        if model_index == _SERVED:
            result = results.open_result(metadata, metadata.inference_version, metadata.inference)
        else:
            result = results.open_result(metadata, model.version, model.weights)
        is_accepted = self._review.reason == DecisionReason.ACCEPTED
        result.is_accepted |= model_index == _SERVED or is_accepted
        if calibration.threshold is not None:
            result.threshold, result.shortfall, result.sums = calibration.threshold, "", {}
        result.shortfall = calibration.shortfall or result.shortfall
        results.add_reports(self._state, result, self._reports[model_index])


def _count_normal_scores(reports: Sequence[Report]) -> int:
    return int(join_ranges(item.metrics.normal_scores for item in reports)[2].sum())


def _explain_error(quantile: Quantile) -> str:
    if quantile.sampling_error >= quantile.resolution_error:
        return (
            f"the scores of {quantile.device_count:,} devices give the rate a relative error of "
            f"{quantile.sampling_error:.3f}"
        )
    return f"too many scores near {quantile.score:.4g} are equal, or share a range of bins"
