"""What `init --credentials-from` takes from the first installation's settings."""

import asyncio
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from fedpace.deployment.connection import Connection
from fedpace.deployment.offline import read_stopped_settings
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import UnavailableError
from fedpace.ledger.settings import Settings
from fedpace.ledger.timeline.events import flatten_settings
from fedpace.server.config import is_loopback


def read_first_settings(first: Connection) -> Settings:
    """Raise unless a node runs, or all are on this machine and will log the link at their start."""

    async def read_settings() -> Settings:
        if first.is_any_node_listening():
            async with create_admin_client(first) as client:
                return (await client.get_metadata()).settings
        if (path := _find_local_node(first)) is None:
            raise UnavailableError(
                f"no node of {first.installation_directory} is listening; start them, because the "
                "new model takes its data cap and validation, and its ledger must log the link"
            )
        return await read_stopped_settings(path)

    return asyncio.run(read_settings())


def _find_local_node(first: Connection) -> Path | None:
    """The directory of a node on another host is only the template that was copied there."""
    name, url = next(iter(first.node_urls.items()))
    path = first.installation_directory / name
    return path if path.is_dir() and is_loopback(urlsplit(url).hostname or "") else None


def inherit_settings(settings: Settings, first: Settings) -> Settings:
    """Take the settings that protect the fleet, unless `settings` has its own.

    The others depend on the model, or delete data, which never happens by default.
    """
    cap_bytes = (
        settings.scheduling.monthly_data_cap_bytes or first.scheduling.monthly_data_cap_bytes
    )
    has_own_validation = settings.validation != Settings().validation
    return msgspec.structs.replace(
        settings,
        scheduling=msgspec.structs.replace(settings.scheduling, monthly_data_cap_bytes=cap_bytes),
        validation=settings.validation if has_own_validation else first.validation,
    )


def describe_inheritance(settings: Settings, first: Settings) -> list[str]:
    """Return what the new model has, and each setting of the first that it lacks."""
    cap_bytes = settings.scheduling.monthly_data_cap_bytes
    notices = [
        f"It has validation.mode={settings.validation.mode} and "
        f"scheduling.monthly_data_cap_bytes={cap_bytes}."
        + (" Each model counts only its own traffic towards its cap." if cap_bytes else "")
    ]
    own, other, defaults = map(flatten_settings, (settings, first, Settings()))
    # Policy options are logged in full, and their defaults depend on the policy.
    if missing := [
        f"{key}={value}"
        for key, value in other.items()
        if value not in (own.get(key), defaults.get(key)) and not key.startswith("policy.")
    ]:
        notices.append(f"It lacks the first model's {', '.join(missing)}.")
    return notices
