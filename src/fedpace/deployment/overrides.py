"""Applies an operator's `key=value` assignments to the ledger's settings."""

from collections.abc import Sequence

import msgspec

from fedpace.files.toml_files import apply_assignments
from fedpace.ledger.settings import Settings
from fedpace.policy.registry import resolve_name
from fedpace.server.settings_check import validate_settings


def override_settings(settings: Settings, assignments: Sequence[str]) -> Settings:
    """Return validated settings. A change of `policy.name` drops the old policy's options."""
    changed = apply_assignments(settings, assignments)
    if resolve_name(changed.policy).name != resolve_name(settings.policy).name:
        policy = msgspec.structs.replace(settings.policy, options={})
        changed = apply_assignments(msgspec.structs.replace(settings, policy=policy), assignments)
    validate_settings(changed)
    return changed
