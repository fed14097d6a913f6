"""Which check-ins a node or the simulator logs for the gate in force."""

from collections.abc import Set

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.machine import get_rules
from fedpace.ledger.records import JobRecord
from fedpace.ledger.state import LedgerState
from fedpace.protocol.messages import Feature
from fedpace.rollout.membership import can_validate_for_gate, is_excluded
from fedpace.serving.census import panel
from fedpace.serving.formats import is_format_4
from fedpace.serving.lost_jobs import is_job_sampled
from fedpace.serving.requests import find_probed_trial, has_new_profile, has_validators
from fedpace.serving.usage import is_within_cap

# In a smaller panel, one device can decide when the fleet counts as known.
_MINIMUM_DEFERRING_PANEL_COUNT = 256


def should_ask_device(
    state: LedgerState, device_id: str, cohort: str, features: Set[Feature], now_seconds: float
) -> bool:
    """Return whether to log a ValidationRequestRecord before answering a validating device."""
    metadata = state.metadata
    if not get_rules(metadata).should_log_validator(state, device_id, cohort, now_seconds):
        return False
    if not can_validate_for_gate(state, device_id):
        # The only validators can be in the canary of every release, so one announces itself.
        is_unknown = metadata.serving.silence_seconds is None and not has_validators(metadata)
        return (
            is_unknown
            and not is_format_4(metadata)
            and not is_excluded(state, compute_device_key(device_id))
        )
    # Without a candidate, the request only announces the device, and costs it nothing.
    is_announcement = not metadata.gate.list_candidates()
    return is_announcement or is_within_cap(state, device_id, features, now_seconds)


def build_job_record(
    state: LedgerState, device_id: str, cohort: str, features: Set[Feature], now_seconds: float
) -> JobRecord | None:
    """Return the record to log, if any, for a device that is told to train the current version."""
    # Only a probe, a sampled job or a sampled device has one, and in a large fleet few jobs do.
    if not (
        state.get_current_entry().probe is not None
        or is_job_sampled(state.metadata.serving, device_id, state.version)
        or panel.is_key_sampled(state.metadata.census, compute_device_key(device_id)[0])
    ):
        return None
    record = JobRecord(
        now_seconds, device_id, state.version, cohort, Feature.VALIDATION in features
    )
    return record if get_rules(state.metadata).should_log_job(state, record) else None


def build_refusal_record(
    state: LedgerState, device_id: str, base_version: int | None, now_seconds: float
) -> JobRecord | None:
    """Return the record to log, if any, for a job whose result is non-finite or too large.

    `base_version` is None for the job that a device reports as diverged.
    """
    base_version = -1 if base_version is None else base_version
    record = JobRecord(now_seconds, device_id, base_version, "", False, is_refused=True)
    return record if get_rules(state.metadata).should_log_job(state, record) else None


def must_precede_update(state: LedgerState, record: JobRecord) -> bool:
    """Return whether the gate needs `record` before the job's update.

    A device's cohort and traits, and the start of a sampled job, may also follow.
    """
    if is_job_sampled(state.metadata.serving, record.device_id, record.base_version) and not (
        has_new_profile(state.metadata, record) or find_probed_trial(state, record)
    ):
        return False
    return (
        len(panel.get_rows(state.metadata.census)) < _MINIMUM_DEFERRING_PANEL_COUNT
        or state.metadata.serving.first_device_seconds is None
        or find_probed_trial(state, record) is not None
    )
