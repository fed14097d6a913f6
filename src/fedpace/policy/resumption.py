"""Which changes of the logged policy keep its state."""

from fedpace.errors import InputError
from fedpace.policy.interface import PolicySpec, ResumablePolicy
from fedpace.policy.registry import create_policy, resolve_name


def is_resumable_change(previous: PolicySpec, changed: PolicySpec) -> bool:
    """Return False also where `changed` cannot be imported, as on an administrator's machine."""
    try:
        is_same = resolve_name(previous).name == resolve_name(changed).name
        return is_same and isinstance(create_policy(changed), ResumablePolicy)
    except InputError:
        return False
