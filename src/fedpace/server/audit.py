"""Logs who changed the installation, and who read data about devices."""

import time

import msgspec

from fedpace.errors import UnavailableError
from fedpace.ledger import records
from fedpace.ledger.records import Record
from fedpace.ledger.repetitions import is_repetition
from fedpace.ledger.state import Metadata
from fedpace.ledger.timeline.events import describe_record
from fedpace.protocol.admin_messages import ActionReport
from fedpace.protocol.tokens import REVOCATION_PREFIX
from fedpace.rollout import channels
from fedpace.server.replica.replica import Replica

# A dashboard reloads its lookup, and an export reads its payloads in many requests.
_REPEAT_SECONDS = 600.0
_MAX_REMEMBERED_READ_COUNT = 4096
_MAX_DESCRIPTION_LENGTH = 2000
_MAX_NAMED_SUBJECT_COUNT = 5


class AuditLog:
    """An `actor` is the subject of a verified token. Before format 4, none is stored."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._read_times: dict[tuple[str, str, str], float] = {}

    async def commit_change(self, actor: str, record: Record) -> bool:
        """Return whether `record` was valid. The history keeps the actor exactly if it was."""
        metadata, attribution = self._replica.state.metadata, None
        if self._is_enabled() and not is_repetition(self._replica.state, record):
            attribution = self._attribute_action(actor, *_describe_change(metadata, record))
        # This also discards an attribution that the request's body had.
        record = msgspec.structs.replace(record, attribution=attribution)
        return await self._replica.commit_record(record)

    async def log_lookup(self, actor: str, device_id: str) -> None:
        if not self._is_recent(key := (actor, "lookup", device_id)):
            await self._log_read(actor, "lookup", device_id, key)

    async def log_history_read(self, actor: str, purpose: str) -> None:
        """`purpose` is what the client says; with the history, it can request any payload."""
        await self._log_read(actor, "history", purpose, (actor, "history", ""))

    async def log_payload_read(self, actor: str) -> None:
        if not self._is_recent(key := (actor, "history", "")):
            await self._log_read(actor, "history", "stored data", key)

    async def log_label_read(self, actor: str) -> None:
        if not self._is_recent(key := (actor, "history", "labels")):
            await self._log_read(actor, "history", "labels", key)

    async def log_reported_action(self, actor: str, report: ActionReport) -> None:
        """Raise unless the entry is stored and survives the loss of a failure domain."""
        if not self._is_enabled():
            raise UnavailableError(
                f"format_version={self._replica.state.format_version} has no audit; it begins once "
                "every member runs this release"
            )
        await self._log_read(actor, report.action, report.description, (actor, report.action, ""))
        await self._replica.confirm_applied_records()

    def _is_enabled(self) -> bool:
        return self._replica.state.format_version >= records.AUDIT_FORMAT_VERSION

    def _is_recent(self, key: tuple[str, str, str]) -> bool:
        return time.monotonic() < self._read_times.get(key, -_REPEAT_SECONDS) + _REPEAT_SECONDS

    async def _log_read(
        self, actor: str, action: str, description: str, key: tuple[str, str, str]
    ) -> None:
        """Return once the read is durable in the ledger, so that no answer precedes its entry."""
        if not self._is_enabled():
            return
        attribution = self._attribute_action(actor, action, description)
        await self._replica.commit_record(records.ReadRecord(attribution))
        if len(self._read_times) >= _MAX_REMEMBERED_READ_COUNT:
            self._read_times.clear()
        self._read_times[key] = time.monotonic()

    def _attribute_action(self, actor: str, action: str, description: str) -> records.Attribution:
        replica = self._replica
        wall_seconds = replica.state.metadata.clock.convert_to_wall_time(replica.clock.get_time())
        if len(description) > _MAX_DESCRIPTION_LENGTH:
            description = description[: _MAX_DESCRIPTION_LENGTH - 3] + "..."
        return records.Attribution(wall_seconds, actor, replica.node_name, action, description)


def _describe_change(metadata: Metadata, record: Record) -> tuple[str, str]:
    """Return the action and its description, given the state before `record`."""
    match record:
        case records.RollbackRecord(restored_version=version):
            return "rollback", f"Version {version} was restored"
        case records.ChannelRecord():
            return record.action, channels.describe_record(metadata, record)
        case records.AbsenceRecord():  # An administrator logs one only to remove a node.
            return "member", describe_record(record, metadata.settings, metadata.format_version)[1]
    assert isinstance(record, records.TimedRecord)
    kind, description = describe_record(record, metadata.settings, metadata.format_version)
    if isinstance(record, records.CredentialsRecord):
        subjects = [
            subject
            for subject in record.minimum_generations
            if not subject.startswith(REVOCATION_PREFIX)
        ]
        if subjects:
            suffix = ", ..." if len(subjects) > _MAX_NAMED_SUBJECT_COUNT else ""
            description += f" ({', '.join(subjects[:_MAX_NAMED_SUBJECT_COUNT])}{suffix})"
    return kind.value, description
