"""The gate's transitions for each kind of record. `fedpace.ledger.rules` calls them."""

import math

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.records import (
    EvaluationRecord,
    EvaluationStartRecord,
    Evidence,
    JobRecord,
    PublicationRecord,
    ValidationReportRecord,
    ValidationRequestRecord,
)
from fedpace.ledger.rows import Rows
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.updates import RESOLUTION_DTYPE, Outcome, get_role_norms
from fedpace.rollout.membership import can_validate_for_gate
from fedpace.serving import (
    broken_devices,
    budget,
    failures,
    groups,
    loss_review,
    lost_jobs,
    requests,
    trials,
    usage,
)
from fedpace.serving.census import panel
from fedpace.serving.estimates import limit_loss
from fedpace.serving.formats import is_format_4
from fedpace.serving.hook import has_valid_verdict, record_evaluation
from fedpace.serving.hook_review import exceeds_lowered_limit
from fedpace.serving.loss_level import record_norms
from fedpace.serving.state import (
    INITIAL_STRICTNESS,
    MAX_STRICTNESS,
    SERVED_ARM,
    Candidate,
    Comparison,
    FailureKind,
    GroupHistory,
    Invitation,
    LossLevel,
    Observation,
    ServingGate,
    get_invitation_key,
    get_probe_key,
)
from fedpace.serving.validator_contacts import record_contact

_USUAL_SAMPLE_COUNT = 16  # A validation of fewer rows is classified by the time of this many.
# In a larger fleet, few of the probes go to devices whose usual loss would be recent.
_MAX_USUAL_LOSS_COUNT, _USUAL_LOSS_WINDOW = 1024, 3
# Of the timeout in force: the most silence that counts between two versions.
_MAX_SILENT_GAP_SHARE = 0.05
# Of `maximum_interval_seconds`: when validators that have never reported get another chance.
_RETRY_RATIO = 5
_MIN_WORK_FRACTION = 1e-6  # A smaller one can be 0 as a float32.
_MAX_IDLE_EXPIRY_COUNT = 32
_CLASS_SLOPE_COUNT = 32  # Versions.


def apply_publication(state: LedgerState, record: PublicationRecord, rows: Rows) -> None:
    """`rows` are the updates that the record has resolved."""
    metadata, gate = state.metadata, state.metadata.serving
    gate.logged_decision_count += len(record.decisions)
    if len(state.devices) > gate.device_count:
        gate.device_count = len(state.devices)
        _record_new_device(metadata)
    _record_updates(state, record, rows)
    if not is_format_4(metadata):
        lost_jobs.review_jobs(state, len(rows), can_probe=requests.can_probe(metadata))
    _count_silence(metadata)
    if gate.should_restore:
        budget.delay_probes(gate)
        # The weights that earlier trials refused are gone.
        gate.recent_losses, gate.loss_level = [], LossLevel()
        gate.strictness = min(gate.strictness, INITIAL_STRICTNESS)
        for history in gate.failures.values():
            history.ratio = 1.0
    if record.is_trial_lost or gate.should_restore:
        trials.cancel_trial(metadata)
    if metadata.census.absence is not None:
        # The candidates until the group's return will have forgotten it.
        trials.cancel_trial(metadata)
        gate.strictness, gate.slope_scale = MAX_STRICTNESS, None
    if gate.trial is not None and not is_format_4(metadata):
        _cancel_outdated_trial(metadata, gate.trial)
    for evidence in (Evidence.VALIDATION, Evidence.PROBES):
        trials.review_trial_if_due(state, evidence)
    if not metadata.settings.evaluation.hook:
        offer_candidate(metadata, Candidate(record.entry.version, record.entry.inference))
    loss_review.review_losses(state, has_lagging_statistics=record.has_lagging_statistics)
    if gate.trial is None:
        gate.next_evidence = requests.select_evidence(metadata)
        if gate.next_evidence == Evidence.PROBES and not record.has_lagging_statistics:
            trials.start_trial_if_due(metadata, Evidence.PROBES)
            trials.review_trial_if_due(state, Evidence.PROBES)
    _update_step_inputs(state)


def _cancel_outdated_trial(metadata: Metadata, trial: Comparison) -> None:
    """A validation outlasts a doubt about its devices, so that a wavering census ends no trial."""
    if trial.evidence != requests.select_evidence(metadata) and (
        trial.evidence == Evidence.PROBES or not requests.has_validators(metadata)
    ):
        trials.cancel_trial(metadata)


def offer_candidate(metadata: Metadata, candidate: Candidate) -> None:
    """Serve a version that needs no evidence from devices, or keep it for the next trial."""
    gate = metadata.serving
    # A hook may score the served version again.
    if candidate.version == metadata.inference_version:
        trials.serve_candidate(metadata, candidate)
    elif not requests.is_gating(metadata):
        trials.cancel_trial(metadata)
        # A policy with a check of its own has skipped it, if it was told that the gate applies.
        if not gate.is_gated or metadata.settings.evaluation.hook:
            trials.serve_candidate(metadata, candidate)
    elif candidate.weights.digest != metadata.inference.digest and all(
        candidate.version > earlier.version for earlier in gate.list_candidates()
    ):
        gate.candidate = candidate


def apply_evaluation(metadata: Metadata, record: EvaluationStartRecord | EvaluationRecord) -> bool:
    if isinstance(record, EvaluationRecord) and not has_valid_verdict(metadata, record):
        return False
    # Without a hook, a step in progress has read the served weights, so they must not change.
    if not metadata.settings.evaluation.hook or not record_evaluation(metadata, record):
        return False
    if isinstance(record, EvaluationRecord) and record.is_accepted:
        offer_candidate(metadata, Candidate(record.version, record.inference, record.scores))
    return True


def apply_settings(state: LedgerState, previous: Settings) -> None:
    metadata, gate = state.metadata, state.metadata.serving
    settings, now_seconds = metadata.settings.validation, metadata.time_seconds
    if (hook := metadata.settings.evaluation.hook) != previous.evaluation.hook:
        metadata.inference_scores, gate.hook_candidate = {}, None
        if hook:
            trials.cancel_trial(metadata)
    if not is_format_4(metadata) and any(
        exceeds_lowered_limit(metadata, previous, item.scores) for item in gate.list_candidates()
    ):
        trials.cancel_trial(metadata)
    ratio = previous.validation.max_reports_per_hour / settings.max_reports_per_hour
    budget.rescale_validation_debt(gate, ratio, now_seconds)
    budget.restart_age(gate)
    if metadata.settings.policy.name != previous.policy.name:
        gate.loss_level, gate.trust_end_seconds = LossLevel(), 0.0
    if settings.mode == "off" or not requests.has_validators(metadata):
        gate.forget_validators()
    if settings.max_regression_ratio != previous.validation.max_regression_ratio:
        groups.reset_accepted_changes(gate)
    gate.next_evidence = requests.select_evidence(metadata)
    if not requests.is_gating(metadata) and (candidates := gate.list_candidates()):
        trials.cancel_trial(metadata)
        if metadata.settings.evaluation.hook:  # It has accepted them.
            trials.serve_candidate(metadata, candidates[-1])
    elif gate.trial is not None and (
        gate.trial.evidence != gate.next_evidence
        or (gate.trial.is_confirmation and not requests.can_probe(metadata))
    ):
        trials.cancel_trial(metadata)
    elif gate.trial is not None:
        gate.trial.review_time_seconds = now_seconds
    _update_step_inputs(state)


def apply_job(state: LedgerState, record: JobRecord) -> bool:
    metadata, gate = state.metadata, state.metadata.serving
    if not requests.should_log_job(state, record):
        return False
    metadata.time_seconds = max(metadata.time_seconds, record.time_seconds)
    if record.is_refused:
        _record_refusal(state, record)
        return True
    _record_profile(metadata, record.device_id, record.cohort, record.can_validate)
    trial = requests.find_probed_trial(state, record)
    if trial is not None and (probe := state.versions[record.base_version].probe) is not None:
        device = state.find_device(record.device_id)
        invitation = _create_invitation(state, record.device_id, record.time_seconds)
        invitation.version, invitation.arm = record.base_version, probe.arm
        if requests.compute_sampled_share(state, trial, record) < 1:
            invitation.gap_seconds = trial.median_gap_seconds
        invitation.cohort_group = groups.get_cohort_group(gate, record.cohort)
        invitation.usual_loss = gate.usual_losses.get(device.device_index) if device else None
        invitation.usual_delay_seconds = requests.get_usual_delay(state, record.device_id)
        trial.invitations[get_probe_key(record.base_version, record.device_id)] = invitation
        trial.arm_counts[probe.arm] += 1
        budget.charge_updates(gate, 0, 1)
        if probe.arm == SERVED_ARM and gate.tracked_share:
            lost_jobs.track_job(gate, record, is_served=True)
    elif lost_jobs.should_track_job(state, record):
        lost_jobs.track_job(gate, record, is_served=False)
    return True


def _record_refusal(state: LedgerState, record: JobRecord) -> None:
    if (invitation := requests.find_unanswered_probe(state, record)) is not None:
        invitation.is_refused = invitation.is_lost = True
    else:
        state.metadata.serving.tracked_jobs.pop(record.device_id, None)
        count = failures.FailureCount(1, 1)
        failures.record_jobs(state.metadata.serving, FailureKind.FAILED_PROBE, count)
    arm = invitation.arm if invitation else None
    broken_devices.record_refusal(state.metadata.serving, record.device_id, arm)


def apply_request(state: LedgerState, record: ValidationRequestRecord) -> bool:
    metadata, gate = state.metadata, state.metadata.serving
    device_id, cohort = record.device_id, record.cohort
    now_seconds = max(metadata.time_seconds, record.time_seconds)
    if not requests.should_log_validator(state, device_id, cohort, now_seconds) or (
        gate.find_requested_trial(device_id, record.time_seconds)  # A repeated append.
    ):
        return False
    metadata.time_seconds, gate.silence_seconds = now_seconds, gate.silence_seconds or 0.0
    _record_profile(metadata, device_id, cohort, True, has_job=is_format_4(metadata))
    record_contact(metadata, device_id)
    groups.record_cohort_contact(metadata, cohort, now_seconds)
    if gate.trial and (lost := requests.find_lost_invitation(gate.trial, device_id)):
        lost.is_lost, gate.trial.review_time_seconds = True, now_seconds
    trials.review_trial_if_due(state, Evidence.VALIDATION)
    if gate.next_evidence == Evidence.VALIDATION:
        trials.start_trial_if_due(metadata, Evidence.VALIDATION)
    trial = gate.get_trial(Evidence.VALIDATION)
    if trial is None or not requests.needs_validator(state, trial, device_id, cohort, now_seconds):
        return True
    if not (is_format_4(metadata) or can_validate_for_gate(state, device_id)):
        return True
    invitation = _create_invitation(state, device_id, record.time_seconds)
    if not is_format_4(metadata):
        invitation.usual_delay_seconds = requests.get_usual_delay(state, device_id)
    invitation.is_for_cohort = not requests.is_sampled(state, trial, device_id, now_seconds)
    if name := groups.get_cohort_group(gate, cohort):
        invitation.cohort_group = name
        gate.groups.setdefault(name, GroupHistory(now_seconds))
    trial.invitations[get_invitation_key(trial.number, device_id)] = invitation
    if not (gate.has_reports or gate.has_asked or metadata.settings.validation.mode == "required"):
        gate.has_asked, gate.silence_seconds = True, 0.0
    budget.charge_validation(gate, metadata.settings.validation, now_seconds)
    usage.count_validation(state, device_id)
    return True


def apply_report(state: LedgerState, record: ValidationReportRecord) -> bool:
    metadata, gate = state.metadata, state.metadata.serving
    is_off = metadata.settings.validation.mode == "off"
    if is_off or (metadata.is_paused and is_format_4(metadata)) or record.sample_count < 1:
        return False
    invitation = gate.find_request(record.trial, record.device_id)
    if invitation is None or invitation.observation is not None:
        return False
    now_seconds = metadata.time_seconds = max(metadata.time_seconds, record.time_seconds)
    latency_seconds = now_seconds - invitation.time_seconds
    invitation.observation = Observation(
        latency_seconds,
        limit_loss(record.served_loss),
        limit_loss(record.candidate_loss),
        work_fraction=min(1.0, record.sample_count / _USUAL_SAMPLE_COUNT),
    )
    gate.has_reports, gate.silence_seconds = True, 0.0
    gate.publication_seconds, gate.idle_expiry_count, gate.is_retrying = None, 0, False
    groups.record_report(gate, invitation, metadata.settings.validation, now_seconds)
    if gate.trial is not None and gate.trial.number == record.trial:
        gate.trial.report_count += 1
        if record.metrics is not None:
            gate.trial.metrics[record.device_id] = record.sample_count, record.metrics
    if not metadata.is_paused:
        trials.review_trial_if_due(state, Evidence.VALIDATION)
    elif gate.trial is not None:  # A pause defers the decision to the next validator's check-in.
        gate.trial.review_time_seconds = min(gate.trial.review_time_seconds, now_seconds)
    return True


def _create_invitation(state: LedgerState, device_id: str, time_seconds: float) -> Invitation:
    gap_seconds = requests.compute_gap_seconds(state, device_id, time_seconds)
    is_first_job = state.find_device(device_id) is None
    return Invitation(device_id, time_seconds, state.version, gap_seconds, is_first_job)


def _record_profile(
    metadata: Metadata, device_id: str, cohort: str, can_validate: bool, *, has_job: bool = True
) -> None:
    census, key = metadata.census, compute_device_key(device_id)[0]
    if panel.needs_profile(census, key, cohort, can_validate, has_job=has_job):
        if panel.find_row(census, key) is None:
            _record_new_device(metadata)
        panel.record_profile(
            census, key, cohort, can_validate, metadata.time_seconds, has_job=has_job
        )


def _record_new_device(metadata: Metadata) -> None:
    gate = metadata.serving
    gate.new_device_seconds = metadata.time_seconds
    if gate.first_device_seconds is None:
        gate.first_device_seconds = metadata.time_seconds


def _record_updates(state: LedgerState, record: PublicationRecord, rows: Rows) -> None:
    """Record the answers to probes, and the losses of the other updates."""
    gate = state.metadata.serving
    if not requests.can_probe(state.metadata):
        gate.usual_losses, gate.recent_losses, gate.loss_level = {}, [], LossLevel()
        return
    applied = rows.compress(
        np.frombuffer(record.resolutions, RESOLUTION_DTYPE)["outcome"] == Outcome.APPLIED.value
    )
    is_probe = np.zeros(len(applied), np.bool_)
    is_probe[[index for index, _ in record.probe_slopes]] = True
    is_counted = applied["base_version"] > gate.diverged_version
    if (trial := gate.get_trial(Evidence.PROBES)) is not None:
        for index, count, slope in record.class_slopes:
            slopes = trial.class_slopes.setdefault(index, [])
            slopes[:] = [*slopes[1 - _CLASS_SLOPE_COUNT :], (count, limit_loss(slope))]
    is_charged = is_counted & is_probe
    if record.probe_slopes:  # A logged probe was charged at its start.
        is_charged[_record_probes(state, applied, record.probe_slopes)] = False
    budget.charge_updates(gate, int(is_counted.sum()), int(is_charged.sum()))
    has_loss = np.isfinite(applied["training_loss"])
    is_ordinary = ~is_probe
    if not is_format_4(state.metadata):
        is_ordinary &= ~broken_devices.record_updates(state, applied)
        indexes = applied["device_index"][is_ordinary & ~has_loss]
        _record_missing_losses(gate, indexes, int(is_ordinary.sum()) - len(indexes))
        record_norms(gate, _compute_job_norms(applied[is_ordinary & ~has_loss]))
    reported = applied[is_ordinary & has_loss]
    reports = reported[["base_version", "delay_seconds", "training_loss"]].tolist()
    loss_review.record_reports(state.metadata, reports)
    if len(state.devices) > _MAX_USUAL_LOSS_COUNT:
        gate.usual_losses = {}
        return
    for index, loss in reported[["device_index", "training_loss"]].tolist():
        usual = gate.usual_losses.get(index, loss := limit_loss(loss))
        gate.usual_losses[index] = usual + (loss - usual) / _USUAL_LOSS_WINDOW


def _compute_job_norms(rows: Rows) -> list[float]:
    fractions = np.maximum(rows["work_fraction"].astype(np.float64), _MIN_WORK_FRACTION)
    return list(map(float, get_role_norms(rows)[0] / np.sqrt(fractions)))


def _record_missing_losses(
    gate: ServingGate, device_indexes: NDArray[np.integer], loss_count: int
) -> None:
    """`device_indexes` are of the ordinary updates without a loss, and `loss_count` have one."""
    indexes = device_indexes.tolist() if gate.usual_losses else []
    for kind, failed_count in (
        (FailureKind.MISSING_LOSS, len(device_indexes)),
        (FailureKind.FAILED_PROBE, sum(index in gate.usual_losses for index in indexes)),
    ):
        count = failures.FailureCount(failed_count, len(device_indexes) + loss_count)
        failures.record_jobs(gate, kind, count)


def _record_probes(
    state: LedgerState, rows: Rows, slopes: tuple[tuple[int, float | None], ...]
) -> list[int]:
    """Return the indexes of the rows that answer an invitation."""
    gate = state.metadata.serving
    trial = gate.get_trial(Evidence.PROBES)
    versions = set(rows["base_version"][[index for index, _ in slopes]].tolist())
    unanswered = {
        (device.device_index, item.version): (item, invitations is not gate.late_invitations)
        for invitations in (gate.late_invitations, trial.invitations if trial else {})
        for item in invitations.values()
        if item.version in versions
        and item.arm is not None
        and item.observation is None
        and (device := state.find_device(item.device_id))
    }
    norms, indexes = get_role_norms(rows)[0], []
    for index, slope in slopes:
        row = rows[index]
        if (match := unanswered.get((int(row["device_index"]), int(row["base_version"])))) is None:
            continue
        (invitation, is_open), work_fraction = (
            match,
            max(float(row["work_fraction"]), _MIN_WORK_FRACTION),
        )
        loss = limit_loss(loss) if math.isfinite(loss := float(row["training_loss"])) else None
        invitation.observation = Observation(
            float(row["arrival_time_seconds"]) - invitation.time_seconds,
            slope=None if slope is None else limit_loss(slope / work_fraction),
            norm=limit_loss(float(norms[index]) / work_fraction),
            work_fraction=work_fraction,
            training_loss=loss,
        )
        indexes.append(index)
        if trial is not None and is_open:
            trial.report_count += 1
    return indexes


def _count_silence(metadata: Metadata) -> None:
    """Devices cannot report during downtime, a pause or a jump of the clock."""
    gate, settings = metadata.serving, metadata.settings.validation
    if gate.silence_seconds is None and settings.mode != "required":
        return
    previous_seconds, gate.publication_seconds = gate.publication_seconds, metadata.time_seconds
    if previous_seconds is None or metadata.census.absence is not None:
        return
    if gate.next_evidence == Evidence.PROBES and requests.needs_confirmation(metadata):
        return  # Nobody is asked.
    max_seconds = _MAX_SILENT_GAP_SHARE * settings.validator_timeout_seconds
    if (
        metadata.channels.release
        and not is_format_4(metadata)
        and requests.has_validators(metadata)
    ):
        # They may all be in the canary channel. Half of the long timeout remains for afterwards.
        if requests.is_confirming(gate) or not gate.has_reports:
            return
        remaining_seconds = settings.validator_timeout_seconds / 2 - (gate.silence_seconds or 0.0)
        max_seconds = min(max_seconds, max(remaining_seconds, 0.0))
    if not gate.has_reports:
        max_seconds = min(max_seconds, settings.maximum_interval_seconds / 2)
    gap_seconds = min(metadata.time_seconds - previous_seconds, max_seconds)
    gate.silence_seconds = (gate.silence_seconds or 0.0) + gap_seconds
    if requests.has_validators(metadata):
        return
    if not (gate.has_reports or gate.has_asked):
        gate.idle_expiry_count = min(gate.idle_expiry_count + 1, _MAX_IDLE_EXPIRY_COUNT)
    retry_seconds = _RETRY_RATIO * settings.maximum_interval_seconds
    if gate.has_reports or not gate.has_asked or gate.silence_seconds > retry_seconds:
        gate.is_retrying |= gate.has_asked and not (gate.has_reports or is_format_4(metadata))
        gate.forget_validators()


def _update_step_inputs(state: LedgerState) -> None:
    """Only records that also invalidate a step in progress may change what a step reads."""
    metadata, gate = state.metadata, state.metadata.serving
    gate.is_gated = requests.is_gating(metadata)
    gate.is_validated = (
        gate.is_gated
        and gate.has_reports
        and gate.next_evidence == Evidence.VALIDATION
        and not requests.is_confirming(gate)
        and 2 * (gate.silence_seconds or 0.0)
        < metadata.settings.validation.validator_timeout_seconds
    )
    if metadata.timeline is not None:
        gate.stale_count = metadata.timeline.stale_count
    gate.next_arm, trial = None, gate.get_trial(Evidence.PROBES)
    gate.should_restore = trial is not None and requests.needs_restore(metadata)
    if gate.should_restore:  # Jobs on the diverged weights would make the restored ones diverge.
        gate.diverged_version = state.version
    # Every other version trains, so the policy's measurements of the fleet continue.
    if trial is not None and not gate.should_restore and state.get_current_entry().probe is None:
        gate.next_arm = budget.select_arm(gate, trial)
        trial.probe_version_count += gate.next_arm is not None
