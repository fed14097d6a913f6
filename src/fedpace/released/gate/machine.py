"""The gate's transitions. `fedpace.ledger.machine` calls them while it applies records.

Invariants: the open trial compares a later version with the one being served, so
`inference_version` only increases; a device has one report per trial; a decision never changes.
"""

from fedpace.ledger.records import (
    Decision,
    DecisionReason,
    PublicationRecord,
    ValidationReportRecord,
    ValidationRequestRecord,
)
from fedpace.ledger.settings import Settings, ValidationSettings
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.policy.registry import DEFAULT_NAMES
from fedpace.released.gate import expiry, hypotheses, requests
from fedpace.released.gate.review import (
    MAX_REQUEST_COUNT,
    MINIMUM_REPORT_COUNT,
    SMALL_TRIAL_COUNT,
    Review,
    classify_speed,
    is_outstanding,
    review_trial,
)
from fedpace.released.gate.state import (
    Gate,
    Report,
    Request,
    Trend,
    Trial,
    get_request_key,
)
from fedpace.released.gate.statistics import compute_relative_change, estimate_trial
from fedpace.rollout.channels import serve_candidate
from fedpace.serving import usage
from fedpace.serving.estimates import limit_loss
from fedpace.serving.history import MAX_DECISION_COUNT, MAX_SUMMARY_COUNT
from fedpace.serving.state import Candidate, Estimate

_TREND_LENGTH = 16
_RECENT_VALIDATOR_COUNT = 20
# The fleet is asked for at most this many reports per age of the gate: 1,000 an hour at the age
# of one hour, and 6 at the age of a week.
_REQUESTS_PER_AGE = 1000
_RESTART_GAIN_RATIO = 0.2  # A gain of this size resets the age; a smaller one, proportionally.
_LOST_SHARE_WINDOW = 128  # Requests.
_MAX_GAIN_CREDIT = 0.5
_HOUR_SECONDS = 3600.0


def is_gating(metadata: Metadata) -> bool:
    """Return whether a version needs evidence to be served."""
    mode = metadata.settings.validation.mode
    return mode == "required" or (mode == "auto" and metadata.validation.is_active)


def _is_validated(metadata: Metadata) -> bool:
    """Return whether the gate receives reports. This ends well before mode "auto" stops gating."""
    gate, settings = metadata.validation, metadata.settings.validation
    start_seconds = gate.silence_start_seconds
    silence_seconds = 0.0 if start_seconds is None else metadata.time_seconds - start_seconds
    return (
        is_gating(metadata)
        and gate.has_reports
        and silence_seconds < settings.validator_timeout_seconds / 2
    )


def _update_step_inputs(metadata: Metadata) -> None:
    """Only records that also invalidate a step in progress may change what a step reads."""
    gate = metadata.validation
    gate.is_validated = _is_validated(metadata)
    gate.is_gated = metadata.format_version >= 3 and is_gating(metadata)
    if metadata.timeline is not None:
        gate.stale_count = metadata.timeline.stale_count


def _update_coverage(metadata: Metadata, device_count: int) -> None:
    """Decide whether the validators represent the fleet, so that the policy may rely on them."""
    gate, settings = metadata.validation, metadata.settings.validation
    was_relying = requests.is_policy_relying_on_gate(gate)
    start_seconds = metadata.time_seconds - settings.validator_timeout_seconds
    count = len(requests.find_validators(gate, start_seconds))
    required_count = min(MINIMUM_REPORT_COUNT, device_count // 2 + 1)
    gate.required_validator_count = required_count if is_gating(metadata) else 0
    gate.has_few_validators = count < gate.required_validator_count
    _prepare_policy_check(metadata, is_unchecked=was_relying)


def _prepare_policy_check(metadata: Metadata, *, is_unchecked: bool) -> None:
    """Keep few validators from accepting weights that the default policy has not checked."""
    gate, settings = metadata.validation, metadata.settings
    checking_names = DEFAULT_NAMES[3], DEFAULT_NAMES[4]
    has_check = settings.policy.name in checking_names and not settings.evaluation.hook
    gate.is_check_starting = is_unchecked and gate.has_few_validators and has_check
    if gate.is_check_starting:
        cancel_trial(metadata)


def apply_publication(metadata: Metadata, record: PublicationRecord, device_count: int) -> None:
    metadata.validation.logged_decision_count += len(record.decisions)
    if not metadata.settings.evaluation.hook:
        offer_candidate(metadata, Candidate(record.entry.version, record.entry.inference))
    if metadata.format_version >= 3:
        _update_coverage(metadata, device_count)
    _update_step_inputs(metadata)


def offer_candidate(metadata: Metadata, candidate: Candidate) -> None:
    """Serve a version that needs no hook or has passed it, or else keep it for the next trial."""
    gate, now_seconds = metadata.validation, metadata.time_seconds
    if is_gating(metadata):
        timeout_seconds = metadata.settings.validation.validator_timeout_seconds
        if gate.silence_start_seconds is None:
            gate.silence_start_seconds = now_seconds
        else:
            # Devices cannot report during downtime, a pause or a jump of the clock.
            gap_seconds = now_seconds - gate.offer_time_seconds
            idle_seconds = max(0.0, gap_seconds - expiry.get_max_gap_seconds(metadata))
            gate.silence_start_seconds += idle_seconds
            if (request_seconds := gate.first_request_seconds) is not None:
                gate.first_request_seconds = min(request_seconds + idle_seconds, now_seconds)
        gate.offer_time_seconds = now_seconds
        silence_seconds = now_seconds - gate.silence_start_seconds
        if metadata.format_version < 3:
            if silence_seconds > timeout_seconds:
                _deactivate_gate(gate)
                _release_candidates(metadata)
        elif expiry.has_gate_expired(metadata, silence_seconds):
            expiry.record_expiry(metadata)
            _deactivate_gate(gate)
            # The policy relied on the gate when it computed the candidates, and this version.
            cancel_trial(metadata)
            return
    # A hook may score the served version again. A copy of the served weights needs no trial.
    if not is_gating(metadata) or candidate.version == metadata.inference_version:
        _serve_candidate(metadata, candidate)
    elif candidate.weights.digest != metadata.inference.digest and all(
        candidate.version > earlier.version for earlier in gate.list_candidates()
    ):
        gate.candidate = candidate
    _review_open_trial(metadata)


def apply_settings(metadata: Metadata, previous_settings: Settings) -> None:
    gate, previous = metadata.validation, previous_settings.validation
    if metadata.format_version >= 3:
        _reschedule_trials(metadata, previous)
    if metadata.settings.validation.mode == "off":
        _deactivate_gate(gate)
    if metadata.settings.validation.max_regression_ratio != previous.max_regression_ratio:
        _reset_accepted_changes(gate)
    _release_candidates(metadata)
    _restart_age(gate)
    if not requests.is_policy_relying_on_gate(gate):
        gate.has_few_validators = metadata.format_version >= 3 and is_gating(metadata)
    _prepare_policy_check(metadata, is_unchecked=_may_be_unchecked(metadata, previous_settings))
    _update_step_inputs(metadata)


def _may_be_unchecked(metadata: Metadata, previous: Settings) -> bool:
    """Return whether the latest version can have bypassed the policy's check under `previous`."""
    gate, settings = metadata.validation, metadata.settings
    if not gate.is_gated:  # In mode "auto", this is an upgrade, which must keep the training.
        return settings.validation.mode == "required"
    has_changed = settings.policy != previous.policy or bool(previous.evaluation.hook)
    return gate.is_check_starting or has_changed


def _reschedule_trials(metadata: Metadata, previous: ValidationSettings) -> None:
    """Recompute the times that were derived from the `previous` settings."""
    gate, now_seconds = metadata.validation, metadata.time_seconds
    gate.next_activation_seconds = 0.0
    if (debt_seconds := gate.budget_time_seconds - now_seconds) > 0:
        ratio = previous.max_reports_per_hour / metadata.settings.validation.max_reports_per_hour
        gate.budget_time_seconds = now_seconds + min(ratio, 1.0) * debt_seconds
    if (trial := gate.get_open_trial()) is not None:
        trial.review_time_seconds = now_seconds


def _deactivate_gate(gate: Gate) -> None:
    gate.is_active, gate.has_reports, gate.silence_start_seconds = False, False, None
    gate.first_request_seconds, gate.validator_times = None, {}


def _release_candidates(metadata: Metadata) -> None:
    """If the gate no longer applies, serve the latest version that it was holding back.

    From format 3 on, only a hook's acceptance allows that. The policy did not check the candidate.
    """
    if not is_gating(metadata) and (candidates := metadata.validation.list_candidates()):
        cancel_trial(metadata)
        if metadata.format_version < 3 or metadata.settings.evaluation.hook:
            _serve_candidate(metadata, candidates[-1])


def cancel_trial(metadata: Metadata) -> None:
    """Forget the candidates and trends, because other weights are served without a trial."""
    gate = metadata.validation
    if (trial := gate.get_open_trial()) is not None:
        _decide_trial(metadata, trial, DecisionReason.CANCELLED, Review(None))
    gate.candidate, gate.gain_credit = None, 0.0
    for trend in (gate.overall_trend, *gate.trends.values()):
        trend.changes.clear()
    _reset_accepted_changes(gate)
    _restart_age(gate)


def _reset_accepted_changes(gate: Gate) -> None:
    for trend in gate.trends.values():
        trend.accepted_change = trend.accepted_variance = 0.0


def _restart_age(gate: Gate) -> None:
    """Make trials frequent again."""
    gate.age_start_seconds, gate.next_trial_seconds = None, 0.0


def apply_request(state: LedgerState, record: ValidationRequestRecord) -> bool:
    metadata = state.metadata
    gate, device_id, cohort = metadata.validation, record.device_id, record.cohort
    now_seconds = max(metadata.time_seconds, record.time_seconds)
    if not requests.should_log_request(metadata, device_id, cohort, now_seconds) or (
        gate.find_requested_trial(device_id, record.time_seconds)  # A repeated append.
    ):
        return False
    metadata.time_seconds, gate.is_active = now_seconds, True
    if metadata.format_version >= 3:
        _record_validator(gate.validator_times, device_id, now_seconds)
    if (trial := gate.get_open_trial()) and requests.is_counted_repeat(trial, device_id):
        _count_repeat(trial, trial.requests[device_id], now_seconds)
    _review_open_trial(metadata)
    if gate.candidate is not None and requests.can_start_trial(metadata, now_seconds):
        _start_trial(metadata, gate.candidate)
    trial = gate.get_open_trial()
    if trial and requests.needs_device(metadata, trial, device_id, cohort, now_seconds):
        _add_request(metadata, trial, record)
        if metadata.format_version >= 3:
            usage.count_validation(state, device_id)
    return True


def _record_validator(times: dict[str, float], device_id: str, now_seconds: float) -> None:
    times.pop(device_id, None)
    times[device_id] = now_seconds
    if len(times) > _RECENT_VALIDATOR_COUNT:
        del times[next(iter(times))]


def _count_repeat(trial: Trial, request: Request, now_seconds: float) -> None:
    """Review at once if this check-in completes the sample, or ends a request that is awaited."""
    request.repeat_count += 1
    excess_count = sum(item.repeat_count for item in trial.requests.values()) - len(trial.requests)
    is_lost = trial.format_version >= 3 and request.report is None and request.repeat_count == 1
    if excess_count == 0 or (is_lost and (excess_count > 0 or not trial.is_sampling)):
        trial.review_time_seconds = now_seconds


def apply_report(metadata: Metadata, record: ValidationReportRecord) -> bool:
    gate = metadata.validation
    if not requests.is_accepting_validation(metadata) or record.sample_count < 1:
        return False
    request = gate.find_request(record.trial, record.device_id)
    if request is None or request.report is not None:
        return False
    now_seconds = metadata.time_seconds = max(metadata.time_seconds, record.time_seconds)
    speed_class = classify_speed(
        metadata.settings.validation, now_seconds - request.time_seconds, record.sample_count
    )
    request.report = Report(
        limit_loss(record.served_loss), limit_loss(record.candidate_loss), speed_class
    )
    if (trial := gate.find_trial(record.trial)) is not None:
        trial.report_count += 1
    gate.has_reports, gate.silence_start_seconds = True, None
    change = compute_relative_change(request.report)
    names = [name for name in (speed_class, request.cohort_group) if name is not None]
    for trend in (gate.overall_trend, *(gate.trends.setdefault(name, Trend()) for name in names)):
        trend.changes = [*trend.changes[1 - _TREND_LENGTH :], change]
        trend.time_seconds = now_seconds
    _review_open_trial(metadata)
    return True


def _serve_candidate(metadata: Metadata, candidate: Candidate) -> None:
    serve_candidate(metadata, candidate.version, candidate.weights, candidate.scores)


def _start_trial(metadata: Metadata, candidate: Candidate) -> None:
    gate, now_seconds = metadata.validation, metadata.time_seconds
    if gate.age_start_seconds is None:
        gate.age_start_seconds = now_seconds
    _discard_old_state(metadata)
    if gate.first_trial_seconds is None or not gate.trends:
        gate.first_trial_seconds = now_seconds
    # A trial that only `maximum_interval_seconds` has started looks for large changes.
    limit = MAX_REQUEST_COUNT if now_seconds >= gate.next_trial_seconds else SMALL_TRIAL_COUNT
    trial = Trial(gate.trial_count, candidate, metadata.inference_version, now_seconds, limit)
    trial.format_version = metadata.format_version
    _schedule_review(metadata, trial)
    gate.trials.append(trial)
    gate.candidate, gate.trial_count = None, gate.trial_count + 1
    gate.next_trial_seconds = max(gate.next_trial_seconds, now_seconds)


def _discard_old_state(metadata: Metadata) -> None:
    """Summarize the trials whose reports are overdue, and forget absent groups and devices."""
    gate, settings = metadata.validation, metadata.settings.validation
    now_seconds = metadata.time_seconds
    while (
        gate.trials
        and (decision := gate.trials[0].decision) is not None
        and (
            now_seconds - decision.time_seconds > settings.report_timeout_seconds
            or len(gate.trials) >= requests.MAX_TRIAL_COUNT
        )
    ):
        trial = gate.trials.pop(0)
        gate.summaries = [
            *gate.summaries[1 - MAX_SUMMARY_COUNT :],
            trial.summarize(decision),
        ]
        count = len(trial.requests)
        unexpected_count = count - trial.report_count - count * gate.lost_share
        gate.lost_share += unexpected_count / max(count, _LOST_SHARE_WINDOW)
        if metadata.format_version >= 3:
            for device_id, request in trial.requests.items():
                gate.late_requests[get_request_key(trial.number, device_id)] = request
    gate.late_requests = {
        key: request
        for key, request in gate.late_requests.items()
        if is_outstanding(settings, request, now_seconds)
    }
    oldest_seconds = now_seconds - settings.validator_timeout_seconds
    gate.trends = {
        name: trend for name, trend in gate.trends.items() if trend.time_seconds >= oldest_seconds
    }
    gate.recent_validators = {
        name: seconds
        for name, seconds in gate.recent_validators.items()
        if seconds >= oldest_seconds
    }


def _add_request(metadata: Metadata, trial: Trial, record: ValidationRequestRecord) -> None:
    gate, settings = metadata.validation, metadata.settings.validation
    now_seconds = metadata.time_seconds
    group = requests.get_cohort_group(gate, record.cohort)
    if group is not None:
        gate.trends.setdefault(group, Trend(time_seconds=now_seconds))
    trial.requests[record.device_id] = Request(record.time_seconds, group)
    if metadata.format_version >= 3 and gate.first_request_seconds is None:
        gate.first_request_seconds = now_seconds
    _record_validator(gate.recent_validators, record.device_id, now_seconds)
    if trial.request_limit == MAX_REQUEST_COUNT:
        gate.next_trial_seconds += gate.get_age_seconds(now_seconds) / _REQUESTS_PER_AGE
    # Unused requests accumulate for an hour.
    paid_seconds = max(now_seconds - _HOUR_SECONDS, gate.budget_time_seconds)
    gate.budget_time_seconds = paid_seconds + _HOUR_SECONDS / settings.max_reports_per_hour


def _review_open_trial(metadata: Metadata) -> None:
    gate, now_seconds = metadata.validation, metadata.time_seconds
    if (trial := gate.get_open_trial()) is None or (
        trial.report_count < trial.review_report_count and now_seconds < trial.review_time_seconds
    ):
        return
    review = review_trial(gate, metadata.settings.validation, trial, now_seconds)
    trial.is_sampling, trial.awaited_cohorts = review.is_sampling, [*review.awaited_cohorts]
    _schedule_review(metadata, trial)
    if review.reason is not None:
        _decide_trial(metadata, trial, review.reason, review)
    if review.reason == DecisionReason.ACCEPTED and review.overall is not None:
        _serve_candidate(metadata, trial.candidate)
        _reduce_age(gate, review.overall, now_seconds)
        _update_gain_credit(gate, review.overall)
        if trial.format_version >= 3:
            _record_accepted_changes(gate, trial)


def _record_accepted_changes(gate: Gate, trial: Trial) -> None:
    for name, estimate in estimate_trial(trial)[1].items():
        trend = gate.trends[name]
        trend.accepted_change, trend.accepted_variance = hypotheses.sum_changes(trend, estimate)


def _schedule_review(metadata: Metadata, trial: Trial) -> None:
    """Geometric steps bound both the work and the records that are logged only to pass time."""
    count, now_seconds = trial.report_count, metadata.time_seconds
    trial.review_report_count = count + 1
    if trial.is_sampling:
        trial.review_report_count = max(count + 1 + count // 8, MINIMUM_REPORT_COUNT)
        if trial.report_count < len(trial.requests) <= MINIMUM_REPORT_COUNT:
            trial.review_report_count = count + 1
    minimum_seconds = metadata.settings.validation.report_timeout_seconds / 100
    duration_seconds = now_seconds - trial.start_time_seconds
    trial.review_time_seconds = now_seconds + max(duration_seconds / 8, minimum_seconds)


def _decide_trial(metadata: Metadata, trial: Trial, reason: DecisionReason, review: Review) -> None:
    gate, overall = metadata.validation, review.overall
    trial.decision = Decision(
        trial=trial.number,
        time_seconds=metadata.time_seconds,
        candidate_version=trial.candidate.version,
        served_version=trial.served_version,
        reason=reason,
        group=review.group,
        report_count=overall.report_count if overall else 0,
        served_loss=overall.served_loss if overall else 0.0,
        candidate_loss=overall.candidate_loss if overall else 0.0,
        standard_error=overall.standard_error if overall else 0.0,
    )
    gate.decisions = [*gate.decisions[1 - MAX_DECISION_COUNT :], trial.decision]
    gate.decision_count += 1


def _reduce_age(gate: Gate, accepted: Estimate, now_seconds: float) -> None:
    """Bring the next trials forward. Only a gain beyond the noise counts."""
    gain = max(0.0, -accepted.difference - 2 * accepted.standard_error)
    restart_gain = _RESTART_GAIN_RATIO * abs(accepted.served_loss)
    kept_ratio = 1 - gain / restart_gain if gain < restart_gain else 0.0
    gate.age_start_seconds = now_seconds - kept_ratio * gate.get_age_seconds(now_seconds)
    wait_seconds = max(0.0, gate.next_trial_seconds - now_seconds)
    gate.next_trial_seconds = now_seconds + kept_ratio * wait_seconds


def _update_gain_credit(gate: Gate, accepted: Estimate) -> None:
    """An accepted estimate is optimistic by about one standard error, since it was selected."""
    if accepted.served_loss:
        gain_ratio = (-accepted.difference - accepted.standard_error) / abs(accepted.served_loss)
        gate.gain_credit = max(0.0, min(gate.gain_credit + gain_ratio, _MAX_GAIN_CREDIT))
