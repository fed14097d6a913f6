"""Which check-ins the gate must know about. Nothing here changes the state.

A node commits a record if these functions say so, and then answers the check-in. Nodes may race;
the state machine repeats the checks in the log's order.
"""

import math
import zlib

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.records import Evidence, JobRecord
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.policy.registry import DEFAULT_NAMES
from fedpace.serving import failures, groups, lost_jobs
from fedpace.serving.broken_devices import is_refused_on_any_weights
from fedpace.serving.census import coverage, panel
from fedpace.serving.census.state import Trait
from fedpace.serving.departures import has_check_in_drop, list_label_groups
from fedpace.serving.formats import is_format_4
from fedpace.serving.loss_level import has_training_diverged
from fedpace.serving.state import (
    Comparison,
    Invitation,
    ServingGate,
    get_invitation_key,
    get_probe_key,
)
from fedpace.serving.validator_contacts import needs_contact

MAX_INVITATION_COUNT = 2048  # Per trial.
# Unanswered requests to an awaited cohort. A large, slow one would otherwise spend the budget.
_MAX_COHORT_REQUEST_COUNT = 48
_FIRST_UPDATE_COUNT = 32  # Before the first trial of probes; in a small fleet, one per 4 devices.
_BUSY_GAP_SHARE = 1 / 8  # Of the fleet's median gap.
_MAX_GAP_RATIO = 8  # Of `report_timeout_seconds`. A longer gap is an outage, not the usual one.


def has_validators(metadata: Metadata) -> bool:
    """Return whether devices have announced validation, and have not been silent for too long."""
    gate, settings = metadata.serving, metadata.settings.validation
    if gate.silence_seconds is None or settings.mode != "auto":
        return settings.mode == "required"
    if not gate.has_reports:
        # The doubling lets validators that check in rarely be asked in the end.
        ratio = 1 if gate.has_asked else 1 << gate.idle_expiry_count
        timeout_seconds = ratio * settings.maximum_interval_seconds
        return gate.silence_seconds <= min(timeout_seconds, settings.validator_timeout_seconds)
    # Silence does not refute that the last measured candidate was harmful.
    if gate.has_found_harm or gate.have_validators_refused:
        return True
    # A few validators that have left must not hold the fleet's gains for as long.
    max_seconds = settings.maximum_interval_seconds if is_confirming(gate) else math.inf
    return gate.silence_seconds <= min(settings.validator_timeout_seconds, max_seconds)


def can_probe(metadata: Metadata) -> bool:
    """A hook replaces probes, and mode "required" admits only validation reports."""
    settings = metadata.settings
    if settings.evaluation.hook or settings.validation.mode == "required":
        return False
    if settings.validation.probes != "auto":
        return settings.validation.probes == "on"
    return has_default_policy(metadata) and bool(
        settings.policy.options.get("divergence_guard", True)
    )


def needs_restore(metadata: Metadata) -> bool:
    """Another policy may be unable to resume from the served weights, so it keeps its own."""
    return has_default_policy(metadata) and has_training_diverged(metadata.serving)


def has_default_policy(metadata: Metadata) -> bool:
    return metadata.settings.policy.name in (DEFAULT_NAMES[1], DEFAULT_NAMES[4])


def is_gating(metadata: Metadata) -> bool:
    """Return whether a version needs the devices' evidence to be served."""
    return has_validators(metadata) or can_probe(metadata)


def select_evidence(metadata: Metadata) -> Evidence:
    """Probes replace silent validators, and precede those that may not represent the fleet."""
    gate = metadata.serving
    if not can_probe(metadata):
        return Evidence.VALIDATION
    if not has_validators(metadata) or (is_format_4(metadata) and gate.was_validation_silent):
        return Evidence.PROBES
    if is_confirming(gate) or coverage.represents_fleet(metadata.census, Trait.VALIDATES):
        return Evidence.VALIDATION
    return Evidence.PROBES


def needs_confirmation(metadata: Metadata) -> bool:
    """Return whether validators must also accept what probes or reported losses favour."""
    return has_validators(metadata) and not is_format_4(metadata)


def is_confirming(gate: ServingGate) -> bool:
    return gate.trial is not None and gate.trial.is_confirmation


def is_fleet_known(metadata: Metadata, now_seconds: float) -> bool:
    """The first devices to check in are the most frequent ones, so the first probes wait."""
    gate = metadata.serving
    if (first_seconds := gate.first_device_seconds) is None:
        return False
    wait_seconds = min(
        2 * (gate.new_device_seconds - first_seconds),
        metadata.settings.validation.report_timeout_seconds / 2,
    )
    return now_seconds - first_seconds >= wait_seconds


def can_start_trial(metadata: Metadata, evidence: Evidence, now_seconds: float) -> bool:
    gate = metadata.serving
    if gate.candidate is None or gate.trial or metadata.census.absence is not None:
        return False
    if has_check_in_drop(metadata):
        return False
    if evidence == Evidence.PROBES:
        # Only a trial gives the step the served weights, from which training then restarts.
        is_due = gate.probe_credit >= 0 or needs_restore(metadata)
        if needs_confirmation(metadata) and now_seconds < gate.budget_time_seconds:
            is_due = needs_restore(metadata)
        # With slow devices, the first trial takes an hour, so its candidate should be worth that.
        least_count = min(_FIRST_UPDATE_COUNT, len(panel.get_rows(metadata.census)) // 4)
        is_trained = gate.trial_count > 0 or gate.update_count >= least_count
        return is_due and is_trained and is_fleet_known(metadata, now_seconds)
    if gate.last_trial_seconds is None:
        return True
    latest_seconds = gate.last_trial_seconds + metadata.settings.validation.maximum_interval_seconds
    return now_seconds >= max(
        min(gate.next_trial_seconds, latest_seconds), gate.budget_time_seconds
    )


def is_accepting_validation(metadata: Metadata) -> bool:
    """A pause stops decisions too, so that an export has the last inference version."""
    return metadata.settings.validation.mode != "off" and not metadata.is_paused


def should_log_validator(
    state: LedgerState, device_id: str, cohort: str, now_seconds: float
) -> bool:
    """Return whether this check-in of a validating device would change the state."""
    metadata, gate = state.metadata, state.metadata.serving
    if not is_accepting_validation(metadata):
        return False
    if gate.silence_seconds is None or _needs_profile(
        metadata, device_id, cohort, True, has_job=False
    ):
        return True
    if needs_contact(metadata, device_id, now_seconds) or groups.needs_cohort_contact(
        metadata, cohort, now_seconds
    ):
        return True
    if (trial := gate.get_trial(Evidence.VALIDATION)) is None:
        is_next = gate.next_evidence == Evidence.VALIDATION
        return is_next and can_start_trial(metadata, Evidence.VALIDATION, now_seconds)
    return (
        now_seconds >= trial.review_time_seconds
        or find_lost_invitation(trial, device_id) is not None
        or needs_validator(state, trial, device_id, cohort, now_seconds)
    )


def find_lost_invitation(trial: Comparison, device_id: str) -> Invitation | None:
    """A device reports before it checks in again, so its check-in ends its request."""
    invitation = trial.invitations.get(get_invitation_key(trial.number, device_id))
    return invitation if invitation and not (invitation.has_report or invitation.is_lost) else None


def needs_validator(
    state: LedgerState, trial: Comparison, device_id: str, cohort: str, now_seconds: float
) -> bool:
    if get_invitation_key(trial.number, device_id) in trial.invitations:
        return False
    if is_sampled(state, trial, device_id, now_seconds):
        return True
    if len(trial.invitations) >= MAX_INVITATION_COUNT:
        return False
    if groups.needs_cohort_request(state.metadata, trial, cohort, now_seconds):
        return True
    if not trial.awaited_cohorts:
        return False
    name = groups.get_cohort_group(state.metadata.serving, cohort)
    if set(trial.awaited_cohorts).isdisjoint([name, *list_label_groups(state, device_id)]):
        return False
    outstanding_count = sum(
        item.is_for_cohort and item.cohort_group == name and not (item.has_report or item.is_lost)
        for item in trial.invitations.values()
    )
    return outstanding_count < _MAX_COHORT_REQUEST_COUNT


def is_sampled(state: LedgerState, trial: Comparison, device_id: str, now_seconds: float) -> bool:
    if len(trial.invitations) < trial.request_limit:
        return True
    return (
        trial.awaited_gap_seconds is not None
        and len(trial.invitations) < MAX_INVITATION_COUNT
        and compute_gap_seconds(state, device_id, now_seconds) >= trial.awaited_gap_seconds
    )


def should_log_job(state: LedgerState, record: JobRecord) -> bool:
    """Return whether the start or the refusal of this job would change the state."""
    metadata = state.metadata
    if record.is_refused:
        return _should_log_refusal(state, record)
    return (
        find_probed_trial(state, record) is not None
        or lost_jobs.should_track_job(state, record)
        or has_new_profile(metadata, record)
    )


def has_new_profile(metadata: Metadata, record: JobRecord) -> bool:
    return is_gating(metadata) and _needs_profile(
        metadata, record.device_id, record.cohort, record.can_validate
    )


def _should_log_refusal(state: LedgerState, record: JobRecord) -> bool:
    metadata, gate = state.metadata, state.metadata.serving
    if is_format_4(metadata) or not can_probe(metadata):
        return False
    if find_unanswered_probe(state, record) is not None:
        return True
    if is_refused_on_any_weights(gate, record.device_id):
        return False
    entry = state.find_shared_entry(record.base_version)
    is_ordinary = (
        entry is not None and entry.probe is None and entry.version > gate.diverged_version
    )
    return (is_ordinary or record.base_version < 0) and failures.can_count_refusal(gate)


def find_unanswered_probe(state: LedgerState, record: JobRecord) -> Invitation | None:
    """Return the job's invitation to the open trial, unless its outcome is known."""
    if (trial := state.metadata.serving.get_trial(Evidence.PROBES)) is None:
        return None
    invitation = trial.invitations.get(get_probe_key(record.base_version, record.device_id))
    if record.base_version < 0:
        # The check-in that reports the failure can have started a probe, which is logged first.
        latest = reversed(trial.invitations.values())
        items = (item for item in latest if item.time_seconds < record.time_seconds)
        invitation = next((item for item in items if item.device_id == record.device_id), None)
        invitation = None if invitation and invitation.is_lost else invitation
    return None if not invitation or invitation.has_report or invitation.is_refused else invitation


def find_probed_trial(state: LedgerState, record: JobRecord) -> Comparison | None:
    """Return the open trial if the job is one of its probes, and it has room for that.

    The job is spent either way, so a trial takes more of them than it has asked for.
    """
    trial, entry = state.metadata.serving.trial, state.find_shared_entry(record.base_version)
    if trial is None or entry is None or entry.probe is None or entry.probe.trial != trial.number:
        return None
    key = get_probe_key(record.base_version, record.device_id)
    count = trial.arm_counts[entry.probe.arm]
    gap_seconds = compute_gap_seconds(state, record.device_id, record.time_seconds)
    if zlib.crc32(key.encode()) >= 2**32 * compute_sampled_share(state, trial, record):
        return None
    has_room = count < max(trial.request_limit, MAX_INVITATION_COUNT // 16) // 2 or (
        trial.awaited_gap_seconds is not None and gap_seconds >= trial.awaited_gap_seconds
    )
    has_room = has_room or entry.probe.arm in trial.awaited_arms
    is_new = key not in trial.invitations and len(trial.invitations) < MAX_INVITATION_COUNT
    return trial if has_room and is_new else None


def compute_sampled_share(state: LedgerState, trial: Comparison, record: JobRecord) -> float:
    """Return the share of a device's probes that count.

    A few busy devices would otherwise be most of a trial, so they count as often as the median one.
    """
    now_seconds = max(state.time_seconds, record.time_seconds)  # The node's clock may lag.
    gap_seconds = compute_gap_seconds(state, record.device_id, now_seconds)
    is_busy = gap_seconds < _BUSY_GAP_SHARE * trial.median_gap_seconds
    return gap_seconds / trial.median_gap_seconds if is_busy else 1.0


def get_max_gap_seconds(metadata: Metadata) -> float:
    return _MAX_GAP_RATIO * metadata.settings.validation.report_timeout_seconds


def compute_gap_seconds(state: LedgerState, device_id: str, now_seconds: float) -> float:
    """Return the time since the device's previous job, or else since the fleet's first."""
    metadata, device = state.metadata, state.find_device(device_id)
    start_seconds = (
        device.history.base_time_seconds if device else metadata.serving.first_device_seconds
    )
    gap_seconds = 0.0 if start_seconds is None else max(0.0, now_seconds - start_seconds)
    return min(gap_seconds, get_max_gap_seconds(metadata))


def get_usual_delay(state: LedgerState, device_id: str) -> float:
    """Return the census's delay for the device, or else that of its last update, or else 0."""
    row = panel.find_row(state.metadata.census, compute_device_key(device_id)[0])
    if row is not None:
        return float(row["delay_seconds"])
    device = state.find_device(device_id)
    return device.history.arrival_time_seconds - device.history.base_time_seconds if device else 0.0


def _needs_profile(
    metadata: Metadata, device_id: str, cohort: str, can_validate: bool, *, has_job: bool = True
) -> bool:
    key, has_job = compute_device_key(device_id)[0], has_job or is_format_4(metadata)
    return panel.needs_profile(metadata.census, key, cohort, can_validate, has_job=has_job)
