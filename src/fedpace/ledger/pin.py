"""The operator's hold on the served model. It is one rule above whichever gate is in force.

Training continues under a pin, and the gate goes on comparing candidates with the pinned weights.
Invariant: `inference_version` only increases, so only a rollback returns to earlier weights.
"""

from fedpace.ledger.records import PinRecord, StoredWeights
from fedpace.ledger.state import Metadata, Pin

PIN_FORMAT_MESSAGE = "a pin needs format_version=4, so every member must run this release"


def serve_candidate(
    metadata: Metadata, version: int, weights: StoredWeights, scores: dict[str, float]
) -> bool:
    """Offer weights that the gate has accepted to devices. Return False if a pin prevents that."""
    if metadata.pin is not None and version != metadata.inference_version:
        metadata.pin.accepted_version = version
        return False
    metadata.inference_version, metadata.inference = version, weights
    metadata.inference_scores = scores
    return True


def supports_pin(metadata: Metadata) -> bool:
    return metadata.format_version >= 4


def set_pin(metadata: Metadata, time_seconds: float, *, is_pinned: bool) -> None:
    metadata.pin = Pin(max(metadata.time_seconds, time_seconds)) if is_pinned else None


def apply_pin(metadata: Metadata, record: PinRecord) -> None:
    if record.target is not None and record.target[0] != metadata.inference_version:
        metadata.pin = None
        serve_candidate(metadata, *record.target, {})
    set_pin(metadata, record.time_seconds, is_pinned=record.is_pinned)
