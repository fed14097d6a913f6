"""The administration endpoints for a rollback, and for the detection of an old copy."""

import time

from fedpace.errors import UnavailableError
from fedpace.ledger.machine import is_restorable
from fedpace.ledger.records import RollbackRecord, StoredWeights
from fedpace.protocol.admin_messages import (
    RollbackRequest,
    RollbackResult,
)
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.api.admin import authorize_administrator
from fedpace.server.http.routing import Route, get_model_prefix
from fedpace.server.old_copy.admin_state import PositionRequest
from fedpace.server.services import Services
from fedpace.transport.http.messages import Request, Response, build_json_response

# The command gives up after 20 s. A much later rollback would surprise its operator.
_MAX_ROLLBACK_READ_SECONDS = 60.0


class OperationsApi:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica

    def get_routes(self) -> list[Route]:
        prefix = get_model_prefix(self._replica.state.model_name) + "/admin"
        return [
            Route("rollback", f"{prefix}/rollback", {"POST": self._roll_back}),
            Route("position", f"{prefix}/position", {"POST": self._check_position}),
        ]

    async def _check_position(self, request: Request) -> Response:
        await authorize_administrator(self._services, request)
        if (guard := self._services.old_copy_guard) is None:
            raise RefusedError(Reason.NOT_FOUND, "only an embedded node can be an old copy")
        recorded = (await request.read_json(PositionRequest)).recorded
        return build_json_response(guard.check_position(recorded))

    async def _roll_back(self, request: Request) -> Response:
        await authorize_administrator(self._services, request)
        rollback, replica = await request.read_json(RollbackRequest), self._replica
        deadline = time.monotonic() + _MAX_ROLLBACK_READ_SECONDS
        entry = await self._services.versions.get_entry(rollback.version)
        if not is_restorable(replica.state.metadata, entry.version):
            if (result := self._find_result(rollback)).version is not None:
                return build_json_response(result)
            raise RefusedError(Reason.PRUNED, f"version={entry.version} was pruned")
        # The next step reads these weights. Their old copies may be only in an archive.
        incarnation = replica.incarnation
        content = await self._services.versions.read_weights(entry.version, entry.inference)
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"reading version={entry.version} took over {_MAX_ROLLBACK_READ_SECONDS:g} s"
            )
        extent = await self._services.store.append("rollback", [content])
        # Release 0.2.0 served rounded weights. Without that form, they would be another model.
        weights = StoredWeights(entry.inference.digest, extent, entry.inference.compact)
        await replica.commit_record(
            RollbackRecord(
                node=replica.node_name,
                incarnation=incarnation,
                time_seconds=replica.clock.get_time(),
                restored_version=entry.version,
                training=weights,
                inference=weights,
                control_epoch=rollback.control_epoch,
            )
        )
        return build_json_response(self._find_result(rollback))

    def _find_result(self, rollback: RollbackRequest) -> RollbackResult:
        """The valid record may be that of an earlier attempt whose answer was lost."""
        state = self._replica.state
        sources = {version: entry.restored_version for version, entry in state.versions.items()}
        if (timeline := state.metadata.timeline) is not None:  # It outlasts `max_staleness`.
            events = (event for event in timeline.events if event.restored_version is not None)
            sources |= {event.version: event.restored_version for event in events}
        versions = (
            version
            for version, source in sources.items()
            if version > rollback.current_version and source == rollback.version
        )
        return RollbackResult(min(versions, default=None))
