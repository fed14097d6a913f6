"""Lists a few validators by name, because the census of a large fleet has only a sample of them.

A confirmation can then await one that checks in rarely. More validators than the list holds are
enough for a sample.
"""

from fedpace.ledger.records import Evidence
from fedpace.ledger.state import Metadata
from fedpace.serving.fleet import OFFLINE_GAP_RATIO
from fedpace.serving.formats import is_format_4
from fedpace.serving.state import ServingGate, ValidatorContact

_MAX_VALIDATOR_COUNT = 64


def needs_contact(metadata: Metadata, device_id: str, now_seconds: float) -> bool:
    """Return whether a check-in must be logged only for the list."""
    gate = metadata.serving
    may_confirm = gate.next_evidence == Evidence.PROBES or (
        gate.trial is not None and gate.trial.is_confirmation
    )
    return may_confirm and metadata.census.level > 0 and _is_due(metadata, device_id, now_seconds)


def record_contact(metadata: Metadata, device_id: str) -> None:
    contacts, now_seconds = metadata.serving.validator_contacts, metadata.time_seconds
    if _is_due(metadata, device_id, now_seconds):
        last_seconds = contacts[device_id].time_seconds if device_id in contacts else now_seconds
        contacts[device_id] = ValidatorContact(now_seconds, now_seconds - last_seconds)


def remove_silent_validators(metadata: Metadata) -> None:
    gate, settings = metadata.serving, metadata.settings.validation
    oldest_seconds = metadata.time_seconds - settings.validator_timeout_seconds
    gate.validator_contacts = {
        device_id: item
        for device_id, item in gate.validator_contacts.items()
        if item.time_seconds >= oldest_seconds
    }


def count_online_validators(gate: ServingGate, now_seconds: float, max_gap_seconds: float) -> int:
    """As in the census, `max_gap_seconds` applies until a device's second contact."""
    return sum(
        now_seconds - item.time_seconds <= (OFFLINE_GAP_RATIO * item.gap_seconds or max_gap_seconds)
        for item in gate.validator_contacts.values()
    )


def _is_due(metadata: Metadata, device_id: str, now_seconds: float) -> bool:
    """One contact per `report_timeout_seconds` counts, which bounds the records."""
    contacts = metadata.serving.validator_contacts
    if (contact := contacts.get(device_id)) is None:
        return len(contacts) < _MAX_VALIDATOR_COUNT and not is_format_4(metadata)
    return now_seconds - contact.time_seconds >= metadata.settings.validation.report_timeout_seconds
