"""A trial's life: its start, its requests, its reviews, and what its decision changes.

Invariants: the open trial compares a later version with `loss_review.get_baseline`, and a decision
never changes. A trial of probes starts and ends only in records that invalidate a running step.
"""

import math
from functools import partial

from msgspec.structs import replace

from fedpace.detection.review import defer_review, review_metrics
from fedpace.ledger.records import ChannelRecord, Decision, DecisionReason, Evidence
from fedpace.ledger.settings import ValidationSettings
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.rollout import channels
from fedpace.rollout.state import Regressions
from fedpace.serving import budget, departures, failures, groups, loss_review, requests, strata
from fedpace.serving.constant_reports import expire_constants, record_constants
from fedpace.serving.estimates import compute_quantile
from fedpace.serving.fleet import FleetView, describe_fleet
from fedpace.serving.formats import is_format_4
from fedpace.serving.history import MAX_SUMMARY_COUNT, REASONS_WITHOUT_RESULT, append_decision
from fedpace.serving.loss_level import (
    are_losses_serving,
    get_level,
    is_above_reference,
    record_claimed_gain,
)
from fedpace.serving.probe_review import ProbeReviewer
from fedpace.serving.regressions import copy_regressions, restore_regressions
from fedpace.serving.review import Review, get_request_limits, record_loss_tail, record_tail_reports
from fedpace.serving.sample import Coverage, do_slow_devices_agree
from fedpace.serving.state import (
    INITIAL_STRICTNESS,
    MAX_STRICTNESS,
    Candidate,
    Comparison,
    GroupHistory,
    Invitation,
    LossLevel,
    ServingGate,
    TrialSummary,
)
from fedpace.serving.validation_review import ValidationReviewer
from fedpace.serving.validator_contacts import count_online_validators, remove_silent_validators

_MAX_LATE_INVITATION_COUNT = 1024
_LOST_SHARE_PRIOR_COUNT, _LOST_SHARE_WINDOW = 32, 128  # Requests.
# Of `report_timeout_seconds`. Firmware without deadlines runs a whole job for a probe.
_PROBE_TIMEOUT_RATIO = 6
_REASONS_WITH_GROUP = (DecisionReason.GROUP_WORSE, DecisionReason.OUT_OF_BOUNDS)
_HARM_REASONS = (DecisionReason.WORSE, DecisionReason.GROUP_WORSE)
_STRONG_SCORE, _OVERWHELMING_SCORE = -4.0, -6.0  # In standard errors.


def serve_candidate(metadata: Metadata, candidate: Candidate) -> None:
    if channels.serve_candidate(metadata, candidate.version, candidate.weights, candidate.scores):
        metadata.serving.served_time_seconds = metadata.time_seconds


def start_trial_if_due(metadata: Metadata, evidence: Evidence) -> None:
    gate, now_seconds = metadata.serving, metadata.time_seconds
    if gate.candidate is None or not requests.can_start_trial(metadata, evidence, now_seconds):
        return
    if evidence == Evidence.PROBES and are_losses_serving(gate):
        # The newest candidate is too close to the served weights, so the trial verifies those.
        candidate = Candidate(metadata.inference_version, metadata.inference)
    else:
        candidate, gate.candidate, gate.baseline = gate.candidate, None, None
    if is_format_4(metadata) or (
        candidate.weights.digest != loss_review.get_baseline(metadata).weights.digest
    ):
        _start_trial(metadata, evidence, candidate)
    else:  # Equal weights need no trial.
        gate.baseline = None


def _start_trial(metadata: Metadata, evidence: Evidence, candidate: Candidate) -> Comparison:
    gate, now_seconds = metadata.serving, metadata.time_seconds
    baseline = loss_review.get_baseline(metadata)
    oldest_seconds = now_seconds - metadata.settings.validation.validator_timeout_seconds
    gate.groups = {
        name: item for name, item in gate.groups.items() if item.time_seconds >= oldest_seconds
    }
    if not is_format_4(metadata):  # A cohort that has left without any report is not awaited.
        oldest_seconds = now_seconds - requests.get_max_gap_seconds(metadata)
        gate.groups = {
            name: item
            for name, item in gate.groups.items()
            if item.changes or item.time_seconds >= oldest_seconds or item.accepted_change
        }
    remove_silent_validators(metadata)
    limits = get_request_limits(gate, evidence, budget.start_trial(gate, evidence, now_seconds))
    gate.trial = Comparison(
        gate.trial_count,
        evidence,
        candidate,
        baseline.version,
        now_seconds,
        *limits,
        gate.update_count,
        get_level(gate.loss_level),
        is_served_rounded=baseline.weights.compact is not None,
    )
    gate.trial_count += 1
    return gate.trial


def review_trial_if_due(state: LedgerState, evidence: Evidence) -> None:
    metadata, gate = state.metadata, state.metadata.serving
    now_seconds = metadata.time_seconds
    if (trial := gate.get_trial(evidence)) is None or (
        trial.report_count < trial.review_report_count and now_seconds < trial.review_time_seconds
    ):
        return
    if defer_review(trial, now_seconds):
        return
    for invitation in trial.invitations.values():
        if invitation.observation is None and not invitation.is_lost:
            invitation.is_lost = _is_lost(state, evidence, invitation)
    max_gap_seconds = requests.get_max_gap_seconds(metadata)
    fleet = describe_fleet(metadata.census, now_seconds, max_gap_seconds)
    if trial.is_confirmation and fleet.sampling_ratio > 1:
        count = count_online_validators(gate, now_seconds, max_gap_seconds)
        fleet = fleet._replace(listed_validator_count=count)
    trial.slow_classes = fleet.slow_classes if evidence == Evidence.PROBES else None
    if evidence == Evidence.PROBES and not is_format_4(metadata):
        trial.median_gap_seconds = fleet.median_gap_seconds
    review = _review_trial(
        gate,
        trial,
        fleet,
        metadata.settings.validation,
        now_seconds,
        has_statistics=any(item.role in ("statistic", "variance") for item in state.schema.tensors),
        is_format_4=is_format_4(metadata),
    )
    departures.defer_acceptance(state, trial, review)
    if evidence == Evidence.VALIDATION and not trial.is_confirmation:  # They would be biased.
        review_metrics(state, trial, fleet, review)
    if review.reason is None:
        trial.request_limit, trial.wait_cause = review.request_limit, review.wait_cause
        trial.awaited_gap_seconds = review.awaited_gap_seconds
        trial.awaited_cohorts, trial.awaited_arms = review.awaited_cohorts, review.awaited_arms
        _schedule_review(metadata, trial)
        return
    failures.record_tests(
        gate,
        review.failures,
        is_accepted=review.reason == DecisionReason.ACCEPTED,
        is_decisive=review.is_held_by_failures,
    )
    is_unserved = trial.candidate.version > metadata.inference_version
    is_gain = evidence == Evidence.PROBES and review.reason == DecisionReason.ACCEPTED
    # The losses have served weights since the start, and the candidate may be worse than those.
    may_regress = gate.baseline is not None and is_above_reference(gate.loss_level)
    if is_gain and is_unserved and may_regress and not is_format_4(metadata):
        review.reason = DecisionReason.CANCELLED
    elif is_gain and is_unserved and requests.needs_confirmation(metadata):
        _request_confirmation(metadata, trial, review)
        return
    elif is_gain and review.slope is not None and not is_format_4(metadata):
        strata.record_acceptance(gate, review.slope, review.fast_cost, review.typical_scale)
    decision = _end_trial(metadata, trial, review.reason, review)
    if evidence == Evidence.VALIDATION:
        groups.record_missed_cohorts(metadata, trial)
    stable_regressions = copy_regressions(gate)
    has_result = decision.reason not in REASONS_WITHOUT_RESULT
    if evidence == Evidence.VALIDATION and has_result and not is_format_4(metadata):
        gate.have_validators_refused = decision.reason in _HARM_REASONS
        expire_constants(gate, trial, fleet.sampling_ratio * fleet.known_validator_count)
        failures.record_unusable_reports(gate, trial)
        if decision.reason == DecisionReason.ACCEPTED:
            record_constants(gate, trial)
    if trial.is_confirmation:
        if review.loss is not None and decision.reason == DecisionReason.ACCEPTED:
            groups.record_acceptance(gate, review.loss, review.groups)
        gate.next_evidence = requests.select_evidence(metadata)
    else:
        _learn_from_trial(gate, trial, decision, review)
    if decision.reason != DecisionReason.ACCEPTED:
        if not loss_review.is_trial_undecided(gate, decision):
            gate.baseline, gate.trust_end_seconds = None, 0.0
        return
    if fleet.has_losses and (review.has_slope_gain or gate.baseline is not None):
        loss_review.trust_losses(metadata)
    if is_unserved:
        serve_candidate(metadata, trial.candidate)
        if channels.is_staged(metadata) and not is_format_4(metadata):
            restore_regressions(gate, stable_regressions)
        if gate.baseline is None:  # Otherwise the losses have served weights at a later level.
            loss_review.update_reference(gate.loss_level, trial)
    is_superseded = trial.candidate.version < metadata.inference_version
    gate.baseline = trial.candidate if is_superseded else None
    if gate.candidate and gate.candidate.weights.digest == metadata.inference.digest:
        gate.candidate = None


def _request_confirmation(metadata: Metadata, trial: Comparison, review: Review) -> None:
    """Pass a candidate that probes favour on to the validators. Only an acceptance serves one."""
    gate, loss_excess = metadata.serving, metadata.serving.loss_excess
    decision = _end_trial(metadata, trial, DecisionReason.CANCELLED, review)
    _learn_from_trial(gate, trial, replace(decision, reason=DecisionReason.ACCEPTED), review)
    gate.loss_excess = max(gate.loss_excess, loss_excess)  # The gain may never be served.
    gate.baseline, gate.next_evidence = None, Evidence.VALIDATION
    _start_trial(metadata, Evidence.VALIDATION, trial.candidate).is_confirmation = True
    history = gate.groups.setdefault(groups.VALIDATOR_GROUP, GroupHistory(metadata.time_seconds))
    history.time_seconds = metadata.time_seconds


def cancel_trial(metadata: Metadata) -> None:
    """Forget the candidates."""
    gate = metadata.serving
    if gate.trial is not None:
        _end_trial(metadata, gate.trial, DecisionReason.CANCELLED, Review())
    gate.candidate, gate.next_arm, gate.should_restore = None, None, False
    gate.baseline, gate.queue, gate.trust_end_seconds = None, [], 0.0


def observe_channel_record(metadata: Metadata, record: ChannelRecord) -> None:
    """`record` is about to pin, unpin, abort, or replace the stable version."""
    gate, offer = metadata.serving, channels.find_offer(metadata, record)
    if offer is None or offer.weights.digest == metadata.inference.digest:
        regressions = None if is_format_4(metadata) else copy_regressions(gate)
    else:
        regressions = offer.regressions
    restart_gate(metadata, regressions)


def restart_gate(metadata: Metadata, regressions: Regressions | None = None) -> None:
    """Also forget what trials have shown, because other weights are served without one.

    With `regressions`, the weights stay or a trial has accepted them, so evidence of harm remains.
    """
    cancel_trial(metadata)
    gate = metadata.serving
    gate.strictness = max(gate.strictness, INITIAL_STRICTNESS)
    gate.slope_scale, gate.pooled_loss, gate.loss_level = None, None, LossLevel()
    gate.served_time_seconds, gate.update_count = metadata.time_seconds, 0
    if regressions is None:
        gate.has_found_harm, gate.loss_excess, gate.repayable_slope = False, 0.0, 0.0
        gate.have_validators_refused, gate.accepted_constants = False, []
        gate.failures, gate.failure_streaks, gate.has_random_failures = {}, {}, False
        for history in gate.groups.values():
            history.changes.clear()
        groups.reset_accepted_changes(gate)
    else:
        restore_regressions(gate, regressions)
    budget.restart_age(gate)
    budget.restart_probes(gate)


def _review_trial(
    gate: ServingGate,
    trial: Comparison,
    fleet: FleetView,
    settings: ValidationSettings,
    now_seconds: float,
    *,
    has_statistics: bool,
    is_format_4: bool,
) -> Review:
    """`has_statistics` says that the model has running statistics, which slopes do not cover."""
    reviewer_type = ValidationReviewer if trial.evidence == Evidence.VALIDATION else ProbeReviewer
    create_reviewer = partial(
        reviewer_type,
        gate,
        trial,
        fleet,
        settings,
        now_seconds,
        has_statistics,
        is_format_4=is_format_4,
    )
    complete = create_reviewer(Coverage.ALL).review_evidence()
    is_probed = trial.evidence == Evidence.PROBES
    if is_probed and complete.reason == DecisionReason.ACCEPTED:
        return complete
    if do_slow_devices_agree(gate, trial, fleet, settings, is_format_4=is_format_4):
        review = create_reviewer(Coverage.FAST).review_evidence()
        # The gain may lie with the slow devices, so the fast ones alone rarely reject.
        is_harm_measured = not is_probed and review.group is not None
        lacks_only_losses = review.slope_scale is not None and review.has_slope_gain
        is_final = is_harm_measured or lacks_only_losses or fleet.are_slow_devices_alike
        if review.reason in (None, DecisionReason.ACCEPTED, DecisionReason.CANCELLED) or is_final:
            return review
    return complete


def _is_lost(state: LedgerState, evidence: Evidence, invitation: Invitation) -> bool:
    """A device answers before it starts another job."""
    timeout_seconds = state.settings.validation.report_timeout_seconds
    if evidence == Evidence.PROBES:
        timeout_seconds *= _PROBE_TIMEOUT_RATIO
    device = state.find_device(invitation.device_id)
    return state.time_seconds - invitation.time_seconds > timeout_seconds or (
        device is not None and device.history.base_version > invitation.version
    )


def _schedule_review(metadata: Metadata, trial: Comparison) -> None:
    """Geometric steps bound the work, the number of looks, and the records that only pass time."""
    count, now_seconds = trial.report_count, metadata.time_seconds
    outstanding_count = len(trial.invitations) - count
    trial.review_report_count = count + 1 + min(count // 8, outstanding_count // 2 + count // 32)
    minimum_seconds = metadata.settings.validation.report_timeout_seconds / 100
    latencies = [
        item.observation.latency_seconds for item in trial.invitations.values() if item.observation
    ]
    if latencies and trial.evidence == Evidence.VALIDATION:
        # Replacing lost requests takes several reviews, so those of a fast fleet are closer.
        median_seconds = max(compute_quantile(latencies, 0.5), minimum_seconds / 100)
        minimum_seconds = min(minimum_seconds, median_seconds)
    duration_seconds = now_seconds - trial.start_time_seconds
    # Probes are reviewed with a publication, which needs no record of its own.
    step_count = 24 if trial.evidence == Evidence.PROBES else 8
    trial.review_time_seconds = now_seconds + max(duration_seconds / step_count, minimum_seconds)


def _end_trial(
    metadata: Metadata, trial: Comparison, reason: DecisionReason, review: Review
) -> Decision:
    gate, slope = metadata.serving, review.slope
    overall = review.loss.estimate if review.loss else None
    decision = Decision(
        trial=trial.number,
        time_seconds=metadata.time_seconds,
        candidate_version=trial.candidate.version,
        served_version=trial.served_version,
        reason=reason,
        group=review.group if reason in _REASONS_WITH_GROUP else None,
        report_count=overall.report_count if overall else 0,
        served_loss=overall.served_loss if overall else 0.0,
        candidate_loss=overall.candidate_loss if overall else 0.0,
        standard_error=overall.standard_error if overall else 0.0,
        evidence=trial.evidence,
        slope_count=round(slope.sample_size) if slope else 0,
        slope_score=_compute_score(slope.value, slope.standard_error) if slope else 0.0,
    )
    report_count = 0 if overall or slope or is_format_4(metadata) else trial.report_count
    summary = TrialSummary(decision, len(trial.invitations), overall, review.groups, report_count)
    gate.summaries = [*gate.summaries[1 - MAX_SUMMARY_COUNT :], summary]
    append_decision(gate, decision)
    gate.trial = None
    _keep_late_invitations(metadata, trial)
    return decision


def _keep_late_invitations(metadata: Metadata, trial: Comparison) -> None:
    """Late reports count for their groups, and those that never come for `lost_share`."""
    gate, timeout_seconds = metadata.serving, metadata.settings.validation.report_timeout_seconds
    if trial.evidence == Evidence.PROBES:
        timeout_seconds *= _PROBE_TIMEOUT_RATIO
    # The oldest answered requests are the first to be dropped.
    items = sorted(
        (gate.late_invitations | trial.invitations).items(), key=lambda item: not item[1].has_report
    )
    gate.late_invitations = {}
    for index, (key, item) in sorted(enumerate(items), key=lambda item: item[1][1].time_seconds):
        if metadata.time_seconds - item.time_seconds > timeout_seconds:
            gate.resolved_count += 1
            window = min(_LOST_SHARE_PRIOR_COUNT + gate.resolved_count, _LOST_SHARE_WINDOW)
            gate.lost_share += ((item.observation is None) - gate.lost_share) / window
            if item.observation is not None and item.arm is None:
                latest = item.observation.latency_seconds, item.gap_seconds
                gate.latencies = [*gate.latencies[1 - _LOST_SHARE_WINDOW :], latest]
        elif index >= len(items) - _MAX_LATE_INVITATION_COUNT:
            gate.late_invitations[key] = item


def _learn_from_trial(
    gate: ServingGate, trial: Comparison, decision: Decision, review: Review
) -> None:
    reason = decision.reason
    gate.was_validation_silent = (
        trial.evidence == Evidence.VALIDATION and reason == DecisionReason.TOO_FEW_REPORTS
    )
    if reason in REASONS_WITHOUT_RESULT:
        return
    gate.slope_scale, gate.has_gradients = review.slope_scale, review.has_gradients
    if review.loss is not None and trial.evidence == Evidence.VALIDATION:
        record_loss_tail(gate, review.loss)
    if review.change_variance is not None:
        gate.change_variance = review.change_variance
        record_tail_reports(gate, decision)
    if review.is_level_outdated:
        gate.loss_level.lowest = None
        if gate.baseline is None or reason != DecisionReason.ACCEPTED:
            gate.loss_level.reference = None
    gate.pooled_loss = review.pooled_loss if reason == DecisionReason.NOT_BETTER else None
    gate.has_found_harm = reason in _HARM_REASONS
    difference = decision.candidate_loss - decision.served_loss
    score = min(decision.slope_score, _compute_score(difference, decision.standard_error))
    if reason == DecisionReason.NOT_BETTER and review.is_promising:
        # The next candidate is similar, so this trial is part of the evidence for it.
        gate.strictness = max(gate.strictness - 1, INITIAL_STRICTNESS - 1)
        return
    if reason != DecisionReason.ACCEPTED:
        # Probes are costly, and a single candidate without a gain says little about the next.
        is_repeated = trial.evidence == Evidence.VALIDATION or any(
            item.reason == DecisionReason.NOT_BETTER for item in gate.decisions[-2:-1]
        )
        limit = max(gate.strictness, INITIAL_STRICTNESS + is_repeated)
        limit = MAX_STRICTNESS if gate.has_found_harm else limit
        gate.strictness = min(max(gate.strictness, 1) + 1 + gate.has_found_harm, limit)
        return
    strictness = gate.strictness - 1 - (score < _STRONG_SCORE)
    gate.strictness = max(strictness, int(score > _OVERWHELMING_SCORE))
    gate.loss_excess = max(0.0, gate.loss_excess + review.change_ratio)
    record_claimed_gain(gate.loss_level, -review.change_ratio)
    if review.loss is not None:
        groups.record_acceptance(gate, review.loss, review.groups)
        budget.reduce_age(gate, review.loss.estimate, decision.time_seconds)


def _compute_score(value: float, standard_error: float) -> float:
    """The limit keeps the score finite."""
    return value / max(standard_error, abs(value) / 1000, math.ulp(0.0))
