"""Finds an administrator's command in the ledger, so that each retry gets the same answer.

A command names the `control_epoch` or the labels' `revision` that it read, and the one valid record
at that number advances it. The command took effect exactly if that record is its own. The present
state cannot tell, since another record may have had the same effect, or may have undone it.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from fedpace.errors import InputError, UnavailableError
from fedpace.history.reader import HistorySource, capture_history, iterate_record_batches_backward
from fedpace.ledger import records
from fedpace.ledger.records import Record, decode_record, decode_value
from fedpace.ledger.timeline.state import EventKind
from fedpace.log.ledger_log import MAX_RECORD_BYTES
from fedpace.protocol.admin_messages import RollbackRequest
from fedpace.protocol.labels import parse_selector
from fedpace.protocol.reasons import RefusedError
from fedpace.protocol.rollout_status import ChannelRequest
from fedpace.protocol.tokens import REVOCATION_PREFIX, format_subject
from fedpace.server.services import Services
from fedpace.transport.http.messages import Request

# A command retries for 20 s, in which even the smallest `seal_bytes` gives fewer seals.
_MAX_SEAL_COUNT = 1000
# Decoding this many takes about a millisecond of the event loop.
_RECORDS_PER_YIELD = 256


class _RecordHeader(msgspec.Struct):
    """Decoding skips every other field."""

    type: str
    control_epoch: int | None = None
    revision: int | None = None
    attribution: records.Attribution | None = None


class LoggedCommand(NamedTuple):
    rollback_version: int | None  # The version that it published, if it is a rollback.


class Command(NamedTuple):
    """A request of `actor`. `is_own_record` compares it with the valid record at `number`."""

    actor: str
    number: int  # Its `control_epoch`, or with `changes_labels` its `revision`.
    is_own_record: Callable[[Record], bool]
    changes_labels: bool = False

    def is_current(self, services: Services) -> bool:
        """Return whether its record can still become valid."""
        return self.number == self._get_current_number(services)

    async def find_record(self, services: Services) -> LoggedCommand | None:
        """Return its valid record, if this node has applied one."""
        if self.number >= self._get_current_number(services):
            return None
        state = services.replica.state
        history = capture_history(state, services.replica.get_unsealed_records())
        events = state.timeline.events if state.timeline else []
        rollback_versions = [item.version for item in events if item.kind is EventKind.ROLLBACK]
        seal_count = 0
        source = HistorySource(history, services.store.read_extents)
        async for batch in iterate_record_batches_backward(source):
            for index, (_, data) in enumerate(reversed(batch), 1):
                header, version = decode_value(data, _RecordHeader), None
                if header.type == "rollback" and rollback_versions:
                    version = rollback_versions.pop()
                number = header.revision if self.changes_labels else header.control_epoch
                if number is not None and number <= self.number:
                    # Format 3 stores no actor, and neither does a record that changes nothing.
                    actor = header.attribution.actor if header.attribution else self.actor
                    is_own = (number, actor) == (self.number, self.actor)
                    is_own = is_own and self.is_own_record(decode_record(data))
                    return LoggedCommand(version) if is_own else None
                if index % _RECORDS_PER_YIELD == 0:
                    await asyncio.sleep(0)
            if (seal_count := seal_count + 1) > _MAX_SEAL_COUNT:
                raise UnavailableError(
                    f"the command is older than {_MAX_SEAL_COUNT} seals; see `fedpace audit`"
                )
        return None

    def _get_current_number(self, services: Services) -> int:
        metadata = services.replica.state.metadata
        return metadata.labels.revision if self.changes_labels else metadata.control_epoch


def build_record_command(actor: str, record: Record, format_version: int) -> Command | None:
    """Return None for a record that is valid at any `control_epoch`."""

    def remove_node_fields(item: Record) -> Record:
        if isinstance(item, records.SettingsRecord):
            settings = item.settings.resolve_defaults(format_version)
            item = msgspec.structs.replace(item, settings=settings, initial_pace=None)
        return msgspec.structs.replace(item, event_time_seconds=0.0, attribution=None)

    def is_own_record(logged: Record) -> bool:
        return type(logged) is type(record) and (
            remove_node_fields(logged) == remove_node_fields(record)
        )

    if isinstance(record, records.LabelRecord):
        return Command(actor, record.revision, is_own_record, changes_labels=True)
    epoch = getattr(record, "control_epoch", None)
    return None if epoch is None else Command(actor, epoch, is_own_record)


def build_rollback_command(actor: str, request: RollbackRequest, *, is_pinned: bool) -> Command:
    def is_own_record(logged: Record) -> bool:
        return isinstance(logged, records.RollbackRecord) and (
            (logged.restored_version, logged.is_pinned) == (request.version, is_pinned)
        )

    return Command(actor, request.control_epoch, is_own_record)


def build_channel_command(actor: str, request: ChannelRequest) -> Command:
    def is_own_record(logged: Record) -> bool:
        if not isinstance(logged, records.ChannelRecord) or logged.cause:
            return False  # Only the coordinator's own decisions have a cause.
        # A promotion or an abort that leaves a default to the node matches no record, because that
        # could be another command's. Only commands of release 0.4.0 do so, and read the state.
        stage = request.stage if request.action == "promote" else ""
        return (logged.action, logged.is_pinned, logged.version, logged.stage) == (
            request.action,
            request.is_pinned,
            request.version,
            stage and str(parse_selector(stage)),
        )

    return Command(actor, request.control_epoch, is_own_record)


async def is_logged_self_revocation(services: Services, request: Request) -> bool:
    """Return whether a refused request repeats the record that has revoked its token.

    Only the random identifier of that revocation decides, which no valid request of the token could
    read. A record is atomic, and comparing its other entries would reveal the ledger's.
    """
    claims = services.authenticator.identify_administrator(request.headers.get("authorization"))
    if claims is None:
        return False
    try:
        record = await request.read_json(records.CredentialsRecord, MAX_RECORD_BYTES)
    except (InputError, RefusedError):
        return False
    suffix = f":{format_subject(claims.role, claims.name)}"
    keys = [
        key
        for key in record.minimum_generations
        if key.startswith(REVOCATION_PREFIX) and key.endswith(suffix)
    ]
    generations = services.replica.state.minimum_generations
    return len(keys) == 1 and generations.get(keys[0], 0) > claims.generation
