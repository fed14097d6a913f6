"""Checks the settings that name something outside the ledger, before they are logged."""

from fedpace.ledger.settings import Settings
from fedpace.policy.registry import create_policy
from fedpace.storage.extents.archive import validate_archive_url


def validate_settings(settings: Settings) -> None:
    """Raise InputError for a policy or archive that this node cannot use."""
    create_policy(settings.policy)
    if settings.retention.archive_url:
        validate_archive_url(settings.retention.archive_url)
