"""Which check-ins are asked to validate. Nothing here changes the state.

A node calls `should_ask_device`, commits a ValidationRequestRecord if so, and then answers with
`find_requested_trial`. Nodes may race; the state machine repeats the checks in the log's order.
"""

from fedpace.ledger.state import Metadata
from fedpace.released.gate.review import (
    MAX_REQUEST_COUNT,
    MINIMUM_REPORT_COUNT,
    find_second_sample,
    is_outstanding,
    list_outstanding_requests,
)
from fedpace.released.gate.state import (
    COHORT_PREFIX,
    MAX_COHORT_COUNT,
    OTHER_COHORTS,
    SPEED_CLASSES,
    Gate,
    Trial,
)

MAX_REPEAT_COUNT = 3  # Per device and trial, so that one frequent device cannot end a trial.
MAX_TRIAL_COUNT = 32  # That await late reports.
_MAX_LATE_REQUEST_COUNT = 1024
# A large fleet would otherwise use up a trial's requests before the first report arrives.
_OUTSTANDING_COUNT = 32


def is_accepting_validation(metadata: Metadata) -> bool:
    """A pause stops decisions too, so that an export has the last inference version."""
    mode = metadata.settings.validation.mode
    return metadata.format_version >= 2 and mode != "off" and not metadata.is_paused


def should_log_request(metadata: Metadata, device_id: str, cohort: str, now_seconds: float) -> bool:
    """Return whether this check-in of a validating device would change the gate's state."""
    gate = metadata.validation
    if not is_accepting_validation(metadata) or now_seconds < gate.next_activation_seconds:
        return False
    if is_uncounted_validator(metadata, device_id, now_seconds):
        return True
    if (trial := gate.get_open_trial()) is None:
        return not gate.is_active or can_start_trial(metadata, now_seconds)
    return (
        now_seconds >= trial.review_time_seconds
        or is_counted_repeat(trial, device_id)
        or needs_device(metadata, trial, device_id, cohort, now_seconds)
    )


def is_policy_relying_on_gate(gate: Gate) -> bool:
    return (gate.is_gated or gate.is_validated) and not gate.has_few_validators


def find_validators(gate: Gate, start_seconds: float) -> set[str]:
    """Return the device_ids that are known to have checked in from `start_seconds` on."""
    times = gate.recent_validators | gate.validator_times
    return {device_id for device_id, seconds in times.items() if seconds >= start_seconds}


def is_uncounted_validator(metadata: Metadata, device_id: str, now_seconds: float) -> bool:
    """A check-in counts for `validator_timeout_seconds`, and is renewed after half of that."""
    if metadata.format_version < 3:
        return False
    start_seconds = now_seconds - metadata.settings.validation.validator_timeout_seconds / 2
    device_ids = find_validators(metadata.validation, start_seconds)
    return len(device_ids) < MINIMUM_REPORT_COUNT and device_id not in device_ids


def can_start_trial(metadata: Metadata, now_seconds: float) -> bool:
    gate, settings = metadata.validation, metadata.settings.validation
    if gate.candidate is None or gate.get_open_trial() is not None:
        return False
    if not gate.trials:
        return True
    latest_seconds = gate.trials[-1].start_time_seconds + settings.maximum_interval_seconds
    if now_seconds < max(min(gate.next_trial_seconds, latest_seconds), gate.budget_time_seconds):
        return False
    if len(gate.trials) < MAX_TRIAL_COUNT:
        return True
    # Dropping the oldest trial's requests would discard exactly the slow devices' reports.
    count = len(list_outstanding_requests(settings, gate.trials[0], now_seconds))
    if not count or metadata.format_version < 3:
        return not count
    count += sum(
        is_outstanding(settings, item, now_seconds) for item in gate.late_requests.values()
    )
    return count <= _MAX_LATE_REQUEST_COUNT


def is_counted_repeat(trial: Trial, device_id: str) -> bool:
    request = trial.requests.get(device_id)
    if request is None:
        return False
    if trial.format_version >= 3 and request.report is None and not request.repeat_count:
        return True  # The request or its report was lost, so the trial must stop waiting for it.
    return request.repeat_count < MAX_REPEAT_COUNT and trial.is_sampling


def needs_device(
    metadata: Metadata, trial: Trial, device_id: str, cohort: str, now_seconds: float
) -> bool:
    if device_id in trial.requests or len(trial.requests) >= MAX_REQUEST_COUNT:
        return False
    group = get_cohort_group(metadata.validation, cohort)
    if not (trial.is_sampling or group in trial.awaited_cohorts):
        return False
    limit = max(_OUTSTANDING_COUNT, trial.report_count)
    if len(trial.requests) - trial.report_count < limit:
        return True
    settings = metadata.settings.validation
    outstanding = list_outstanding_requests(settings, trial, now_seconds)
    sample = find_second_sample(metadata.validation, settings, trial, now_seconds)
    if sample.is_sampling:
        outstanding = [item for item in outstanding if item.time_seconds >= sample.start_seconds]
    return len(outstanding) < limit


def get_cohort_group(gate: Gate, cohort: str) -> str | None:
    if not cohort:
        return None
    if (name := COHORT_PREFIX + cohort) in gate.trends:
        return name
    count = sum(name not in (*SPEED_CLASSES, OTHER_COHORTS) for name in gate.trends)
    return name if count < MAX_COHORT_COUNT else OTHER_COHORTS
