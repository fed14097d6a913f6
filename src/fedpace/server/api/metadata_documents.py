"""The ledger's metadata as commands receive it."""

import dataclasses
import math
import sys
from typing import Any

import msgspec

from fedpace.ledger.records import convert_to_oldest_format
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.released.formats import RELEASED_FORMATS

# These name no device. A monitor must look devices up one by one, so that the audit lists them.
_MONITOR_FIELDS = frozenset({"labels", "absences", "lost_domains", "incarnations", "clock"})


def build_metadata_document(
    state: LedgerState, *, is_monitor: bool, max_format_version: int
) -> dict[str, Any]:
    """Omit the long lists, and the fields that a command of `max_format_version` would refuse."""
    metadata = msgspec.structs.replace(
        state.metadata,
        versions={state.version: state.get_current_entry()},
        segments={},
        seals=[],
        evaluations=[],
        timeline=None,
        minimum_generations={},
        census=msgspec.structs.replace(state.metadata.census, rows=bytearray()),
    )
    if is_monitor:
        metadata = _remove_device_data(metadata)
    if max_format_version < metadata.format_version and max_format_version in RELEASED_FORMATS:
        view = dataclasses.replace(RELEASED_FORMATS[max_format_version], drops_added_fields=True)
        value = view.convert_value(metadata) | {"format_version": max_format_version}
    else:
        value = convert_to_oldest_format(metadata)[1]
    document: dict[str, Any] = _replace_infinities(msgspec.to_builtins(value))
    if not is_monitor:  # Converting 120,000 revocations would block the event loop for 0.3 s.
        document["minimum_generations"] = state.minimum_generations
    return document


def _remove_device_data(metadata: Metadata) -> Metadata:
    """Reset every collection and structure that has a default, apart from _MONITOR_FIELDS."""
    defaults = {
        field.name: field.default_factory()
        for field in msgspec.structs.fields(Metadata)
        if field.default_factory is not msgspec.NODEFAULT and field.name not in _MONITOR_FIELDS
    }
    return msgspec.structs.replace(metadata, **defaults)


def _replace_infinities(value: Any) -> Any:
    """JSON would have null for an infinity, which an earlier release's settings can produce."""
    if isinstance(value, dict):
        return {key: _replace_infinities(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_replace_infinities, value))
    if isinstance(value, float) and math.isinf(value):
        return math.copysign(sys.float_info.max, value)
    return value
