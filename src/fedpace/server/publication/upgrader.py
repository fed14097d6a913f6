"""Raises the cluster's format version once every member has announced that it supports it.

A node serves only at MINIMUM_LIVE_FORMAT_VERSION or later. Earlier formats are only replayed.
"""

import asyncio
import copy
import os
from contextlib import suppress

import msgspec
import structlog

from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.ledger.records import FORMAT_VERSION, UpgradeRecord
from fedpace.ledger.state import Metadata
from fedpace.policy.registry import DEFAULT_NAMES
from fedpace.server.replica.broadcast import Broadcast
from fedpace.server.replica.replica import Replica
from fedpace.server.settings_check import validate_policy

# A node with this variable announces at most that format, so that a downgrade stays possible.
MAX_FORMAT_VARIABLE = "FEDPACE_MAX_FORMAT_VERSION"
MINIMUM_LIVE_FORMAT_VERSION = 3
_RETRY_SECONDS = 1.0

_logger = structlog.get_logger()


def build_upgrade_record(metadata: Metadata, format_version: int = FORMAT_VERSION) -> UpgradeRecord:
    """Return the record that raises the format, and replaces a superseded default policy."""
    settings, initial_pace = metadata.settings, None
    if settings.policy.name == DEFAULT_NAMES[metadata.format_version]:
        policy = msgspec.structs.replace(settings.policy, name=DEFAULT_NAMES[format_version])
        settings = msgspec.structs.replace(settings, policy=policy).resolve_defaults(format_version)
        initial_pace = validate_policy(settings.policy, format_version)
    return UpgradeRecord(
        metadata.control_epoch, settings, initial_pace, format_version=format_version
    )


class Upgrader:
    """Every member constructs one, which answers the query. The publisher runs the job."""

    def __init__(self, replica: Replica, broadcast: Broadcast) -> None:
        self._replica = replica
        self._supported_format_version = read_max_format_version()
        self._waiting_names: list[str] = []
        self._query_formats = broadcast.register_query("format", self._announce_format, int, int)

    async def upgrade_at_start(self) -> None:
        """Return once the ledger has a format at which this node can serve.

        An embedded node also tries the latest format now, before its clock starts.
        """
        if self._replica.is_embedded:
            with suppress(FedpaceError):  # The publisher's job retries, and reports the failure.
                await self._try_upgrade()
        while self._replica.state.format_version < MINIMUM_LIVE_FORMAT_VERSION:
            try:
                await self.upgrade_if_due()
            except UnavailableError as error:
                _logger.warning("format upgrade failed", cause=str(error))
                await asyncio.sleep(_RETRY_SECONDS)

    async def upgrade_if_due(self) -> None:
        if self._replica.state.format_version < FORMAT_VERSION and not await self._try_upgrade():
            await asyncio.sleep(_RETRY_SECONDS)

    async def _try_upgrade(self) -> bool:
        # A change of the members after this line raises `control_epoch`, which voids the record.
        metadata = copy.copy(self._replica.state.metadata)
        if metadata.format_version >= FORMAT_VERSION:
            return False
        answers = await self._query_formats(FORMAT_VERSION)
        # A member that does not answer may run any release.
        supported_version = min(FORMAT_VERSION, *(answer or 1 for answer in answers.values()))
        if supported_version <= max(metadata.format_version, MINIMUM_LIVE_FORMAT_VERSION - 1):
            names = sorted(name for name, item in answers.items() if (item or 1) < FORMAT_VERSION)
            if names != self._waiting_names:
                _logger.warning(
                    "format upgrade waits for members",
                    names=names,
                    format_version=metadata.format_version,
                    is_serving=metadata.format_version >= MINIMUM_LIVE_FORMAT_VERSION,
                )
            self._waiting_names = names
            return False
        record = build_upgrade_record(metadata, supported_version)
        if is_valid := await self._replica.commit_record(record):
            policy_name = record.settings.policy.name
            _logger.info("upgraded", format_version=supported_version, policy=policy_name)
        return is_valid

    async def _announce_format(self, _: int) -> int:
        return self._supported_format_version


def read_max_format_version() -> int:
    text = os.environ.get(MAX_FORMAT_VARIABLE) or str(FORMAT_VERSION)
    if not text.isdecimal() or int(text) < MINIMUM_LIVE_FORMAT_VERSION:
        raise InputError(
            f"{MAX_FORMAT_VARIABLE} must be an integer of at least {MINIMUM_LIVE_FORMAT_VERSION}, "
            f"got {text!r}; this release does not serve earlier formats, so remove the variable "
            "to upgrade, or keep running the earlier release"
        )
    return min(int(text), FORMAT_VERSION)
