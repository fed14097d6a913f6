"""The administrator's access to the ledger: its metadata, control records and raw history."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any, get_args
from urllib.parse import parse_qsl

import msgspec

from fedpace.errors import InputError, UnavailableError
from fedpace.history.reader import capture_history
from fedpace.ledger import records
from fedpace.ledger.absences import validate_domain_loss
from fedpace.ledger.records import encode_value
from fedpace.ledger.settings import Settings
from fedpace.log.ledger_log import MAX_RECORD_BYTES
from fedpace.policy.interface import Pace
from fedpace.policy.resumption import is_resumable_change
from fedpace.protocol.admin_messages import (
    CONFIRMATION_PARAMETER,
    UNCONFIRMED_COMMAND_MESSAGE,
    ActionReport,
    HistoryPurpose,
)
from fedpace.protocol.reasons import RefusedError
from fedpace.protocol.tokens import Role
from fedpace.rollout.labels import validate_label_record
from fedpace.server.api.command_outcomes import (
    Command,
    build_record_command,
    is_logged_self_revocation,
)
from fedpace.server.api.late_steps import is_routine_change, is_step_late, wait_for_late_step
from fedpace.server.api.metadata_documents import build_metadata_document
from fedpace.server.config import validate_member
from fedpace.server.http.extent_messages import (
    ACCESS_PATTERN,
    BINARY_TYPE,
    EXTENTS_PATTERN,
    build_contents_response,
    decode_extent_list,
)
from fedpace.server.http.routing import Route, get_model_prefix
from fedpace.server.member_addresses import describe_address_conflict
from fedpace.server.services import Services
from fedpace.server.settings_check import (
    validate_data_cap,
    validate_retired_archives,
    validate_settings,
)
from fedpace.transport.background_transfers import run_in_background
from fedpace.transport.http.messages import (
    Request,
    Response,
    build_json_response,
    build_response,
    parse_integer,
)

_CONTROL_RECORD_TYPE: Any = (
    records.SettingsRecord
    | records.PauseRecord
    | records.MemberRecord
    | records.AbsenceRecord
    | records.DomainLossRecord
    | records.CredentialsRecord
    | records.LabelRecord
)
# These can end the outage of a failure domain, and a recovery needs none of them.
_REPAIR_RECORD_TYPES = records.MemberRecord, records.AbsenceRecord, records.DomainLossRecord
# An export or a verification must leave threads and disk time for the devices.
_MAX_CONCURRENT_READS = 3
# A read from other nodes yields to other traffic for this long, well within the client's timeout.
_MAX_BACKGROUND_SECONDS = 20.0
# Every common HTTP client sends one of these, but the `fedpace` command sends none.
_COMMON_HEADERS = "user-agent", "accept", "accept-encoding"


async def authorize_administrator(
    services: Services, request: Request, *, read_only: bool = False
) -> str:
    """Pass a read barrier, which also applies any revocation, and return the token's subject."""
    header, replica = request.headers.get("authorization"), services.replica
    authorize = services.authenticator.authorize_administrator
    authorize(replica.state.metadata, header, read_only=read_only)
    await replica.run_read_barrier()
    return authorize(replica.state.metadata, header, read_only=read_only)


async def run_command(
    services: Services,
    request: Request,
    command: Command | None,
    commit_record: Callable[[], Awaitable[bool]],
    *,
    is_routine: bool = False,
    needs_confirmation: bool = True,
) -> bool:
    """Return whether `command` took effect, through `commit_record` or an earlier attempt.

    A routine one waits for a late step, and is refused if its token was revoked meanwhile. With
    `needs_confirmation`, it raises while the ledger is in only one failure domain.
    """
    is_valid = await _apply_command(services, request, command, commit_record, is_routine)
    if needs_confirmation:
        await _confirm_command(services)
    return is_valid


async def _confirm_command(services: Services) -> None:
    """The record is committed first, so that a revocation or a pause works in an outage too."""
    try:
        await services.replica.confirm_applied_records()
    except UnavailableError as error:
        raise UnavailableError(f"{UNCONFIRMED_COMMAND_MESSAGE} ({error})") from error


async def _apply_command(
    services: Services,
    request: Request,
    command: Command | None,
    commit_record: Callable[[], Awaitable[bool]],
    is_routine: bool,
) -> bool:
    if command is None:
        return await commit_record()
    if is_routine and command.is_current(services):
        replica, can_publish = services.replica, partial(_can_publish, services)
        version = replica.state.version
        if await wait_for_late_step(replica, can_publish):
            await authorize_administrator(services, request)
            if replica.state.version == version and is_step_late(replica) and can_publish():
                # Clients of all releases send it again, each time with a new timeout.
                return await command.find_record(services) is not None
    try:
        if command.is_current(services) and await commit_record():
            return True
    except (InputError, RefusedError):
        if command.is_current(services):  # Otherwise an earlier attempt may be the cause.
            raise
    return await command.find_record(services) is not None


def _can_publish(services: Services) -> bool:
    if services.leadership.is_publisher():
        return services.leadership.can_publish()
    return services.monitor.can_publish(services.replica.state.publisher or "")


class AdminApi:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica
        self._read_slots = asyncio.Semaphore(_MAX_CONCURRENT_READS)

    def get_routes(self) -> list[Route]:
        model_prefix = get_model_prefix(self._replica.state.model_name)
        prefix = model_prefix + "/admin"
        return [
            Route("metadata", f"{prefix}/metadata", {"GET": self._get_metadata}),
            Route("records", f"{prefix}/records", {"POST": self._commit_record}),
            Route("history", f"{prefix}/history", {"GET": self._get_history}),
            Route("actions", f"{prefix}/actions", {"POST": self._log_action}),
            Route("extents", model_prefix + EXTENTS_PATTERN, {"POST": self._read_extents}),
            Route("access", model_prefix + ACCESS_PATTERN, {"GET": self._check_access}),
        ]

    async def _get_metadata(self, request: Request) -> Response:
        actor = await authorize_administrator(self._services, request, read_only=True)
        if (CONFIRMATION_PARAMETER, "true") in parse_qsl(request.query_string):
            await _confirm_command(self._services)
        document = build_metadata_document(
            self._replica.state,
            is_monitor=not actor.startswith(Role.ADMINISTRATOR),
            max_format_version=_get_readable_format(request),
        )
        return build_json_response(document)

    async def _commit_record(self, request: Request) -> Response:
        try:
            actor = await authorize_administrator(self._services, request)
        except RefusedError:
            if not await is_logged_self_revocation(self._services, request):
                raise
            await _confirm_command(self._services)
            return build_json_response({"is_valid": True})
        record = await request.read_json(_CONTROL_RECORD_TYPE, MAX_RECORD_BYTES)
        command = build_record_command(actor, record, self._replica.state.format_version)
        is_valid = await run_command(
            self._services,
            request,
            command,
            lambda: self._validate_and_commit(actor, record),
            is_routine=is_routine_change(self._replica.state, record),
            needs_confirmation=not isinstance(record, _REPAIR_RECORD_TYPES)
            and (CONFIRMATION_PARAMETER, "false") not in parse_qsl(request.query_string),
        )
        return build_json_response({"is_valid": is_valid})

    async def _validate_and_commit(self, actor: str, record: records.Record) -> bool:
        if isinstance(record, records.SettingsRecord):
            metadata = self._replica.state.metadata
            pace: Pace | None = self._validate_settings(record.settings)
            cap_bytes = metadata.settings.scheduling.monthly_data_cap_bytes
            validate_data_cap(record.settings, metadata.schema, current_cap_bytes=cap_bytes)
            validate_retired_archives(record.settings, metadata)
            if is_resumable_change(
                metadata.settings.policy, record.settings.policy, metadata.format_version
            ):
                pace = None  # The pace that the policy has learned stays in force.
            record = msgspec.structs.replace(
                record,
                settings=record.settings.resolve_defaults(metadata.format_version),
                initial_pace=pace,
            )
        elif isinstance(record, records.MemberRecord):
            _validate_member_record(record, self._replica.state.members)
        elif isinstance(record, records.LabelRecord):
            validate_label_record(self._replica.state, record)
        elif isinstance(record, records.DomainLossRecord):
            validate_domain_loss(self._replica.state.metadata, record)
        return await self._services.audit_log.commit_change(actor, record)

    def _validate_settings(self, settings: Settings) -> Pace:
        """Only voters need the hook's and the policy's modules, so only they refuse for good."""
        state, node_name = self._replica.state, self._replica.node_name
        try:
            return validate_settings(settings, state.format_version)
        except InputError as error:
            voter_names = [name for name, member in state.members.items() if member.is_voter]
            if voter_names and node_name not in voter_names:
                raise UnavailableError(f"{node_name} is no voter, and finds: {error}") from error
            raise

    async def _get_history(self, request: Request) -> Response:
        actor = await authorize_administrator(self._services, request)
        query = parse_qsl(request.query_string)
        purposes = (item for item in get_args(HistoryPurpose) if ("purpose", item) in query)
        await self._services.audit_log.log_history_read(actor, next(purposes, "unspecified"))
        history = capture_history(self._replica.state, self._replica.get_unsealed_records())
        return build_response(BINARY_TYPE, encode_value(history))

    async def _log_action(self, request: Request) -> Response:
        actor = await authorize_administrator(self._services, request)
        report = await request.read_json(ActionReport, MAX_RECORD_BYTES)
        await self._services.audit_log.log_reported_action(actor, report)
        return build_json_response({})

    async def _check_access(self, request: Request) -> Response:
        """A worker calls this before it reads extents from its own disk."""
        actor = await authorize_administrator(self._services, request)
        await self._services.audit_log.log_payload_read(actor)
        return build_json_response({})

    async def _read_extents(self, request: Request) -> Response:
        """Return each requested extent's bytes, or null where every copy is corrupt or gone."""
        await self._check_access(request)
        extents = decode_extent_list(await request.read_body(MAX_RECORD_BYTES))
        with run_in_background(_MAX_BACKGROUND_SECONDS):
            async with self._read_slots:
                contents = await self._services.store.read_extents(extents)
        return build_contents_response(contents)._replace(
            window=self._services.store.background_window
        )


def _get_readable_format(request: Request) -> int:
    """A `fedpace` command refuses later formats. Up to release 0.4.0, it does not name its own."""
    if (text := dict(parse_qsl(request.query_string)).get("format")) is not None:
        return parse_integer("format", text)
    is_command = not any(request.headers.get(name) for name in _COMMON_HEADERS)
    return 4 if is_command else records.FORMAT_VERSION


def _validate_member_record(
    record: records.MemberRecord, members: Mapping[str, records.Member]
) -> None:
    """Every node acts on a logged change at once, and again after each restart."""
    name, member = record.name, record.member
    voter_names = sorted(item.name for item in members.values() if item.is_voter)
    if not voter_names:
        raise InputError("an embedded node has no membership to change")
    if (name in voter_names) != (member is not None and member.is_voter):
        raise InputError(f"the voters must stay {voter_names}, but name={name!r} would change them")
    if member is None:
        return
    if member.name != name:
        raise InputError(f"member.name must equal name={name!r}, got {member.name!r}")
    try:
        validate_member(member)
    except ValueError as error:
        raise InputError(str(error)) from error
    if conflict := describe_address_conflict(member, members.values()):
        raise InputError(conflict)
