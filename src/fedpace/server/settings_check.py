"""Checks what the types of the settings cannot check, before they are logged."""

import importlib.util

import msgspec

from fedpace.aggregation.step import normalize_pace
from fedpace.errors import InputError
from fedpace.extents.archive import validate_archive_url
from fedpace.files.number_bounds import check_number_bounds
from fedpace.ledger.cap_budget import compute_minimum_cap
from fedpace.ledger.records import FORMAT_VERSION
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import Metadata
from fedpace.model.schema import ModelSchema
from fedpace.policy.interface import Pace, PolicySpec
from fedpace.policy.registry import create_policy


def validate_settings(settings: Settings, format_version: int = FORMAT_VERSION) -> Pace:
    """Return the initial pace. Raise InputError for an unusable setting."""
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
    pace = validate_policy(settings.policy, format_version)
    check_number_bounds(msgspec.to_builtins(settings))
    return pace


def validate_data_cap(settings: Settings, schema: ModelSchema, current_cap_bytes: int = 0) -> None:
    """Raise InputError for a new cap under which a device could not both train and predict.

    `current_cap_bytes` may be from release 0.2.0, which had a lower minimum.
    """
    cap_bytes = settings.scheduling.monthly_data_cap_bytes
    minimum_bytes = compute_minimum_cap(*settings.scheduling.get_model_lengths(schema))
    if 0 < cap_bytes < minimum_bytes and cap_bytes != current_cap_bytes:
        rounded = msgspec.structs.replace(settings.scheduling, inference_encoding="float16")
        rounded_bytes = compute_minimum_cap(*rounded.get_model_lengths(schema))
        advice = f"; scheduling.inference_encoding=float16 lowers the minimum to {rounded_bytes}"
        raise InputError(
            f"scheduling.monthly_data_cap_bytes must be 0 or at least {minimum_bytes} "
            f"for this model, got {cap_bytes}{advice if rounded_bytes < minimum_bytes else ''}"
        )


def validate_retired_archives(settings: Settings, metadata: Metadata) -> None:
    """Raise InputError for a mistyped URL, which would have no effect."""
    urls = [*metadata.list_used_archive_urls(), *metadata.settings.retention.retired_archive_urls]
    for url in settings.retention.retired_archive_urls:
        if url not in urls:
            raise InputError(f"retention.retired_archive_urls must be among {urls}, got {url!r}")


def validate_policy(spec: PolicySpec, format_version: int = FORMAT_VERSION) -> Pace:
    """Return the initial pace, or raise InputError."""
    policy = create_policy(spec, format_version)
    try:
        # A record with a field of another type could be logged, but no node could decode it.
        return normalize_pace(policy.get_initial_pace())
    except Exception as error:
        raise InputError(f"policy {spec.name!r} gives no valid initial pace: {error!r}") from error
