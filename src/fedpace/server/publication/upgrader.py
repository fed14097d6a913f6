"""Raises the cluster's format version once every member has announced that it supports it.

A member of release 0.1.0 has no handler for the query, so it counts as one that does not answer.
"""

import asyncio
import copy
import os
from contextlib import suppress

import msgspec
import structlog

from fedpace.errors import FedpaceError, InputError
from fedpace.ledger.records import FORMAT_VERSION, UpgradeRecord
from fedpace.ledger.state import Metadata
from fedpace.policy.registry import DEFAULT_NAMES
from fedpace.server.replica.broadcast import Broadcast
from fedpace.server.replica.replica import Replica
from fedpace.server.settings_check import validate_policy

# A node with this variable announces at most that format, so that a downgrade stays possible.
MAX_FORMAT_VARIABLE = "FEDPACE_MAX_FORMAT_VERSION"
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


async def upgrade_embedded_node(replica: Replica) -> None:
    """Call it before the clock starts, so that the format can log a jump to a wrong wall clock."""
    metadata, format_version = replica.state.metadata, _read_max_format_version()
    if replica.is_embedded and metadata.format_version < format_version:
        with suppress(FedpaceError):  # The publisher's job retries, and reports the failure.
            await _commit_upgrade(replica, metadata, format_version)


async def _commit_upgrade(replica: Replica, metadata: Metadata, format_version: int) -> None:
    record = build_upgrade_record(metadata, format_version)
    if await replica.commit_record(record):
        _logger.info("upgraded", format_version=format_version, policy=record.settings.policy.name)


class Upgrader:
    """Every member constructs one, which answers the query. The publisher runs the job."""

    def __init__(self, replica: Replica, broadcast: Broadcast) -> None:
        self._replica = replica
        self._supported_format_version = _read_max_format_version()
        self._waiting_names: list[str] = []
        self._query_formats = broadcast.register_query("format", self._announce_format, int, int)

    async def upgrade_if_due(self) -> None:
        state = self._replica.state
        if state.format_version >= FORMAT_VERSION:
            return
        # A change of the members after this line raises `control_epoch`, which voids the record.
        metadata = copy.copy(state.metadata)
        answers = await self._query_formats(FORMAT_VERSION)
        names = sorted(name for name, answer in answers.items() if (answer or 1) < FORMAT_VERSION)
        supported_version = min(FORMAT_VERSION, *(answer or 1 for answer in answers.values()))
        if supported_version <= metadata.format_version:
            if names != self._waiting_names:
                _logger.info("format upgrade waits for members", names=names)
            self._waiting_names = names
            await asyncio.sleep(_RETRY_SECONDS)
            return
        await _commit_upgrade(self._replica, metadata, supported_version)

    async def _announce_format(self, _: int) -> int:
        return self._supported_format_version


def _read_max_format_version() -> int:
    text = os.environ.get(MAX_FORMAT_VARIABLE) or str(FORMAT_VERSION)
    if not text.isdecimal() or int(text) < 1:
        raise InputError(f"{MAX_FORMAT_VARIABLE} must be a positive integer, got {text!r}")
    return min(int(text), FORMAT_VERSION)
