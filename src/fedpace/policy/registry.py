"""Builds a policy from its logged specification."""

import pkgutil

import msgspec

from fedpace.errors import InputError
from fedpace.policy.adaptive.policy import AdaptivePolicy
from fedpace.policy.fedasync import FedAsync
from fedpace.policy.fedbuff import FedBuff
from fedpace.policy.interface import Policy, PolicySpec

BUILT_IN_POLICIES: dict[str, type[Policy]] = {
    "fedpace": AdaptivePolicy,
    "fedbuff": FedBuff,
    "fedasync": FedAsync,
}


def create_policy(spec: PolicySpec) -> Policy:
    """Return the policy, or raise InputError for an unknown name or an invalid option."""
    try:
        if spec.name in BUILT_IN_POLICIES:
            return msgspec.convert(spec.options, BUILT_IN_POLICIES[spec.name])
        if ":" in spec.name:
            policy_type = pkgutil.resolve_name(spec.name)
            # Checked before the call, since `spec` may come from an untrusted export.
            if not isinstance(policy_type, type):
                raise TypeError("it is not a class")
            if not issubclass(policy_type, Policy):
                raise TypeError("it lacks a method of fedpace.policy.interface.Policy")
            return policy_type(**spec.options)
    except Exception as error:  # A user's module or constructor can raise anything.
        advice = "; check PYTHONPATH" if isinstance(error, ModuleNotFoundError) else ""
        raise InputError(f"cannot create policy {spec.name!r}: {error}{advice}") from error
    raise InputError(
        f"policy must be one of {sorted(BUILT_IN_POLICIES)} or 'module:attribute', "
        f"got {spec.name!r}"
    )


def upgrade_policy_spec(spec: PolicySpec) -> PolicySpec:
    """Return the policy that replaces `spec` when its installation is raised to format 2."""
    return spec


def resolve_options(spec: PolicySpec) -> PolicySpec:
    """Return `spec` with a built-in policy's defaults, which later releases may then change."""
    if spec.name not in BUILT_IN_POLICIES:
        return spec
    options = msgspec.to_builtins(create_policy(spec))
    return PolicySpec(
        spec.name, {key: value for key, value in options.items() if value is not None}
    )
