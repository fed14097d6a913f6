"""Counts validations in the data cap until the device reports their bytes with an update."""

from collections.abc import Set

from fedpace.ledger import data_usage
from fedpace.ledger.check_in import compute_cap_wait, get_validation_bytes
from fedpace.ledger.state import LedgerState
from fedpace.protocol.messages import Feature

# A device leaves the table only after this many others were asked, so it validates rarely.
_MAX_DEVICE_COUNT = 4096
_REQUEST_COUNT = 3  # Two downloads and the report.


def count_validation(state: LedgerState, device_id: str) -> None:
    metadata, counts = state.metadata, state.gate.unreported_validations
    if not metadata.settings.scheduling.monthly_data_cap_bytes:
        return
    count = _get_unreported_count(state, device_id, metadata.time_seconds)
    counts.pop(device_id, None)
    counts[device_id] = metadata.time_seconds, count + 1
    if len(counts) > _MAX_DEVICE_COUNT:
        del counts[next(iter(counts))]


def is_within_cap(
    state: LedgerState, device_id: str, features: Set[Feature], now_seconds: float
) -> bool:
    """Return whether the data cap allows the device another validation."""
    metadata = state.metadata
    body_bytes = get_validation_bytes(metadata, features)
    request_bytes = data_usage.REQUEST_SENT_BYTES + data_usage.REQUEST_RECEIVED_BYTES
    count = _get_unreported_count(state, device_id, now_seconds)
    return not compute_cap_wait(
        metadata,
        state.find_device(device_id),
        now_seconds,
        upload_bytes=0,
        download_bytes=body_bytes + count * (body_bytes + _REQUEST_COUNT * request_bytes),
        device_id=device_id,
    )


def _get_unreported_count(state: LedgerState, device_id: str, now_seconds: float) -> int:
    request_seconds, count = state.gate.unreported_validations.get(device_id, (0.0, 0))
    device = state.find_device(device_id)
    is_reported = device is not None and device.history.arrival_time_seconds > request_seconds
    month = data_usage.get_month(state.metadata.clock, now_seconds)
    is_current = request_seconds >= month.first_arrival_seconds
    return count if is_current and not is_reported else 0
