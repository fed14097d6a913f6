"""The administration endpoints for rollbacks, channels, labels and the check for an old copy."""

import time
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from fedpace.detection.results import lacks_threshold
from fedpace.errors import InputError, UnavailableError
from fedpace.ledger.machine import is_restorable
from fedpace.ledger.records import LabelRecord, RollbackRecord, StoredWeights, VersionEntry
from fedpace.log.ledger_log import MAX_RECORD_BYTES
from fedpace.protocol.admin_messages import (
    RollbackRequest,
    RollbackResult,
)
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.protocol.rollout_status import ChannelRequest
from fedpace.rollout import channels, labels
from fedpace.server.api.admin import authorize_administrator, run_command
from fedpace.server.api.command_outcomes import build_channel_command, build_rollback_command
from fedpace.server.api.late_steps import ROUTINE_CHANNEL_ACTIONS
from fedpace.server.http.routing import Route, get_model_prefix
from fedpace.server.services import Services
from fedpace.server.stale_data.admin_state import PositionRequest
from fedpace.transport.http.messages import Request, Response, build_json_response

# The command gives up after 20 s. A much later rollback or pin would surprise its operator.
_MAX_READ_SECONDS = 60.0
_UNSTORED_WEIGHTS_MESSAGE = (
    "the weights cannot be stored. If a failure domain is down, restore it or run `fedpace domain "
    "declare-lost`. A paused node may still execute the command later, so check `fedpace events`"
)


class OperationsApi:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica
        self.active_command_count = 0  # Of those whose record names this node's incarnation.

    def get_routes(self) -> list[Route]:
        prefix = get_model_prefix(self._replica.state.model_name) + "/admin"
        return [
            Route("rollback", f"{prefix}/rollback", {"POST": self._roll_back}),
            Route("channels", f"{prefix}/channels", {"POST": self._change_channels}),
            Route("label_counts", f"{prefix}/label-counts", {"POST": self._count_label_changes}),
            Route("position", f"{prefix}/position", {"POST": self._check_position}),
        ]

    async def _check_position(self, request: Request) -> Response:
        await authorize_administrator(self._services, request)
        if not self._replica.is_embedded:
            raise RefusedError(Reason.NOT_FOUND, "only an embedded node can be an old copy")
        recorded = (await request.read_json(PositionRequest)).recorded
        return build_json_response(self._services.stale_data_guard.check_position(recorded))

    async def _count_label_changes(self, request: Request) -> Response:
        """It changes nothing, but shows the labels of the record's devices."""
        actor = await authorize_administrator(self._services, request)
        record = await request.read_json(LabelRecord, MAX_RECORD_BYTES)
        await self._services.audit_log.log_label_read(actor)
        labels.validate_label_record(self._replica.state, record)
        return build_json_response(labels.count_set_changes(self._replica.state, record))

    async def _roll_back(self, request: Request) -> Response:
        actor = await authorize_administrator(self._services, request)
        rollback = await request.read_json(RollbackRequest)
        is_pinned = rollback.is_pinned and channels.supports_channels(self._replica.state.metadata)
        command = build_rollback_command(actor, rollback, is_pinned=is_pinned)
        commit_record = partial(self._commit_rollback, actor, rollback, is_pinned=is_pinned)
        commit_record = partial(self._run_counted_commit, commit_record)
        if not await run_command(self._services, request, command, commit_record):
            if command.is_current(self._services):  # Another attempt may still succeed.
                raise UnavailableError(f"the rollback to version={rollback.version} was ignored")
            return build_json_response(RollbackResult(None))
        logged = await command.find_record(self._services)
        if logged is None or logged.rollback_version is None:
            raise UnavailableError("the rollback took effect; see `fedpace audit` for its version")
        return build_json_response(RollbackResult(logged.rollback_version))

    async def _run_counted_commit(self, commit_record: Callable[[], Awaitable[bool]]) -> bool:
        self.active_command_count += 1
        try:
            return await commit_record()
        finally:
            self.active_command_count -= 1

    async def _commit_rollback(
        self, actor: str, rollback: RollbackRequest, *, is_pinned: bool
    ) -> bool:
        deadline, replica = time.monotonic() + _MAX_READ_SECONDS, self._replica
        entry = await self._services.versions.get_entry(rollback.version)
        if not is_restorable(replica.state.metadata, entry.version):
            raise RefusedError(Reason.PRUNED, f"version={entry.version} was pruned")
        incarnation = replica.incarnation
        weights = await self._copy_weights(entry, deadline)
        return await self._services.audit_log.commit_change(
            actor,
            RollbackRecord(
                node=replica.node_name,
                incarnation=incarnation,
                time_seconds=replica.clock.get_time(),
                restored_version=entry.version,
                training=weights,
                inference=weights,
                control_epoch=rollback.control_epoch,
                is_pinned=is_pinned,
            ),
        )

    async def _change_channels(self, request: Request) -> Response:
        actor = await authorize_administrator(self._services, request)
        change = await request.read_json(ChannelRequest)
        is_valid = await run_command(
            self._services,
            request,
            build_channel_command(actor, change),
            partial(self._run_counted_commit, partial(self._commit_channel_change, actor, change)),
            is_routine=change.action in ROUTINE_CHANNEL_ACTIONS,
        )
        return build_json_response({"is_valid": is_valid})

    async def _commit_channel_change(self, actor: str, change: ChannelRequest) -> bool:
        deadline, replica = time.monotonic() + _MAX_READ_SECONDS, self._replica
        metadata = replica.state.metadata
        record = channels.build_record(
            metadata, change, replica.node_name, replica.incarnation, replica.clock.get_time()
        )
        release = metadata.channels.release
        if record.version not in (None, release.offer.version if release else None):
            assert record.version is not None
            # Even an accepted version can stop being live before the record is applied.
            entry = await self._services.versions.get_entry(record.version)
            record = msgspec.structs.replace(
                record, weights=await self._copy_weights(entry, deadline)
            )
        if record.stage and record.weights and lacks_threshold(metadata, record.weights):
            raise InputError(
                f"version={record.version} has no threshold, and a canary cannot get one; "
                "release a version that `fedpace detection` lists with a threshold"
            )
        return await self._services.audit_log.commit_change(actor, record)

    async def _copy_weights(self, entry: VersionEntry, deadline: float) -> StoredWeights:
        """Store the inference weights again, since their old copies may be only in an archive."""
        # Pruning keeps a pinned version's copy, not the original.
        source = self._replica.state.list_live_inference().get(entry.version, entry.inference)
        content = await self._services.versions.read_weights(entry.version, source)
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"reading version={entry.version} took over {_MAX_READ_SECONDS:g} s"
            )
        try:
            extent = await self._services.store.append("rollback", [content])
        except UnavailableError as error:
            if self._services.store.locations.placement.domains.are_declared:
                error.args = (f"{_UNSTORED_WEIGHTS_MESSAGE} ({error})",)
            raise
        # Release 0.2.0 served rounded weights. Without that form, they would be another model.
        return StoredWeights(entry.inference.digest, extent, entry.inference.compact)
