"""Checks the settings that name something outside the ledger, before they are logged."""

import importlib.util

from fedpace.errors import InputError
from fedpace.ledger.settings import Settings
from fedpace.policy.interface import Policy
from fedpace.policy.registry import create_policy
from fedpace.storage.extents.archive import validate_archive_url


def validate_settings(settings: Settings) -> Policy:
    """Return the policy. Raise InputError for a policy, hook or archive that is unusable here."""
    if hook := settings.evaluation.hook:
        # Only the hook's own process imports it; a framework could take a gigabyte here.
        module_name, _, function_name = hook.partition(":")
        package_name = module_name.partition(".")[0]
        if not (function_name and package_name and importlib.util.find_spec(package_name)):
            raise InputError(
                f"evaluation.hook must be 'module:function' on every voter's Python path, "
                f"got {hook!r}"
            )
    if settings.retention.archive_url:
        validate_archive_url(settings.retention.archive_url)
    return create_policy(settings.policy)
