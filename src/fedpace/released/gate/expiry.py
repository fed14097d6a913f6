"""When mode "auto" stops gating because no reports arrive."""

from fedpace.ledger.records import DecisionReason
from fedpace.ledger.state import Metadata
from fedpace.released.gate.state import Gate
from fedpace.serving.history import REASONS_WITHOUT_RESULT

# Of `maximum_interval_seconds`: for how long validators that never report are ignored.
_INACTIVE_RATIO = 4
_MAX_IDLE_EXPIRY_COUNT = 32
# Of `validator_timeout_seconds`, and of the shorter timeout before the first report.
_MAX_GAP_RATIO, _MAX_FIRST_GAP_RATIO = 0.05, 0.5


def get_max_gap_seconds(metadata: Metadata) -> float:
    """Return the most silence that counts between two versions."""
    settings = metadata.settings.validation
    seconds = _MAX_GAP_RATIO * settings.validator_timeout_seconds
    if metadata.format_version < 3 or settings.mode != "auto" or metadata.validation.has_reports:
        return seconds
    return min(seconds, _MAX_FIRST_GAP_RATIO * settings.maximum_interval_seconds)


def has_gate_expired(metadata: Metadata, silence_seconds: float) -> bool:
    """The rule from format 3 on."""
    gate, settings = metadata.validation, metadata.settings.validation
    timeout_seconds = settings.validator_timeout_seconds
    if not gate.has_reports:
        # The doubling lets validators that check in rarely be asked in the end.
        ratio = 1 << gate.idle_expiry_count
        if gate.first_request_seconds is not None:
            ratio = 1
            request_age_seconds = metadata.time_seconds - gate.first_request_seconds
            silence_seconds = min(silence_seconds, request_age_seconds)
        timeout_seconds = min(timeout_seconds, ratio * settings.maximum_interval_seconds)
    return (
        settings.mode == "auto"
        and silence_seconds > timeout_seconds
        and not has_found_harm(gate, metadata.inference_version)
    )


def record_expiry(metadata: Metadata) -> None:
    """Keep a device that announces validation and never reports from holding the model again."""
    gate, settings = metadata.validation, metadata.settings.validation
    if gate.has_reports:
        gate.idle_expiry_count = 0
    elif gate.first_request_seconds is not None:
        inactive_seconds = _INACTIVE_RATIO * settings.maximum_interval_seconds
        gate.next_activation_seconds = metadata.time_seconds + inactive_seconds
    else:
        gate.idle_expiry_count = min(gate.idle_expiry_count + 1, _MAX_IDLE_EXPIRY_COUNT)


def has_found_harm(gate: Gate, served_version: int) -> bool:
    """Return whether the last measured candidate was worse. Silence does not refute that."""
    reasons = [
        item.reason
        for item in gate.decisions
        if item.served_version == served_version and item.reason not in REASONS_WITHOUT_RESULT
    ]
    return bool(reasons) and reasons[-1] != DecisionReason.NOT_BETTER
