"""Builds a policy from its logged specification."""

import pkgutil
import shlex
from collections.abc import Collection

import msgspec

from fedpace.errors import InputError
from fedpace.policy.fedasync import FedAsync
from fedpace.policy.fedbuff import FedBuff
from fedpace.policy.interface import Policy, PolicySpec
from fedpace.policy.two_loop.policy import TwoLoopPolicy
from fedpace.released.policies.fedpace_1.policy import LegacyPolicy
from fedpace.released.policies.fedpace_2 import DefaultPolicy2
from fedpace.released.policies.fedpace_3.policy import DefaultPolicy

_DEFAULT_ALIAS = "fedpace"
# The name under which a ledger of each format logs the default policy.
DEFAULT_NAMES = {1: _DEFAULT_ALIAS, 2: "fedpace-2", 3: "fedpace-3", 4: "fedpace-4", 5: "fedpace-4"}
LATEST_FORMAT_VERSION = max(DEFAULT_NAMES)
BUILT_IN_POLICIES: dict[str, type[Policy]] = {
    DEFAULT_NAMES[1]: LegacyPolicy,
    DEFAULT_NAMES[2]: DefaultPolicy2,
    DEFAULT_NAMES[3]: DefaultPolicy,
    DEFAULT_NAMES[4]: TwoLoopPolicy,
    "fedbuff": FedBuff,
    "fedasync": FedAsync,
}


def resolve_name(spec: PolicySpec, format_version: int = LATEST_FORMAT_VERSION) -> PolicySpec:
    """Return `spec` under its name in a ledger of `format_version`.

    The default policies of all releases have the same options.
    """
    if spec.name == _DEFAULT_ALIAS:
        return PolicySpec(DEFAULT_NAMES[format_version], spec.options)
    return spec


def check_policy_is_allowed(spec: PolicySpec, allowed_names: Collection[str]) -> None:
    """Raise InputError if `spec`, which comes from a history, names code that is not allowed."""
    if spec.name not in BUILT_IN_POLICIES and spec.name not in allowed_names:
        option = shlex.quote(f"--allow-policy={spec.name}") if spec.name.isprintable() else "it"
        raise InputError(
            f"the history names the custom policy {spec.name!r}, whose module would be run; "
            f"if you trust that code, pass {option}"
        )


def create_policy(spec: PolicySpec, format_version: int = LATEST_FORMAT_VERSION) -> Policy:
    """Return the policy, or raise InputError for an unknown name or an invalid option."""
    spec = resolve_name(spec, format_version)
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
    except (Exception, SystemExit) as error:  # A user's module can raise anything.
        advice = "; check PYTHONPATH" if isinstance(error, ModuleNotFoundError) else ""
        raise InputError(f"cannot create policy {spec.name!r}: {error}{advice}") from error
    raise InputError(
        f"policy must be one of {sorted(BUILT_IN_POLICIES)} or 'module:attribute', "
        f"got {spec.name!r}"
    )


def resolve_options(spec: PolicySpec, format_version: int = LATEST_FORMAT_VERSION) -> PolicySpec:
    """Return `spec` with a built-in policy's defaults, which later releases may then change."""
    spec = resolve_name(spec, format_version)
    if spec.name not in BUILT_IN_POLICIES:
        return spec
    options = msgspec.to_builtins(create_policy(spec, format_version))
    return PolicySpec(
        spec.name, {key: value for key, value in options.items() if value is not None}
    )
