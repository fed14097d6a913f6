"""Which changes of the logged policy keep its state."""

from fedpace.errors import InputError
from fedpace.policy.interface import PolicySpec, ResumablePolicy
from fedpace.policy.registry import create_policy, resolve_name


def is_resumable_change(previous: PolicySpec, changed: PolicySpec, format_version: int) -> bool:
    """Return False also where `changed` cannot be imported, as on an administrator's machine."""
    if format_version < 2:
        return False
    try:
        changed = resolve_name(changed, format_version)
        is_same = resolve_name(previous, format_version).name == changed.name
        return is_same and isinstance(create_policy(changed), ResumablePolicy)
    except InputError:
        return False
