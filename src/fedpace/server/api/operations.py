"""Administration endpoints for versions, rollback and one device's uploads."""

from urllib.parse import parse_qsl

from fedpace.ledger.records import RollbackRecord, StoredWeights
from fedpace.protocol.admin_messages import (
    DeviceReport,
    RecentRefusal,
    RollbackRequest,
    RollbackResult,
    VersionReport,
)
from fedpace.protocol.messages import validate_device_id
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.api.admin import authorize_administrator
from fedpace.server.http.routing import Route, get_model_prefix
from fedpace.server.replica.receipts import build_receipt, find_update
from fedpace.server.services import Services
from fedpace.transport.http.messages import Request, Response, build_json_response, parse_integer

_DEFAULT_COUNT = 20
_MAX_COUNT = 1000


class OperationsApi:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica
        self._query_refusals = services.broadcast.register_query(
            "refusals", self._find_refusals, str, list[RecentRefusal]
        )

    def get_routes(self) -> list[Route]:
        prefix = get_model_prefix(self._replica.state.model_name) + "/admin"
        return [
            Route("versions", f"{prefix}/versions", {"GET": self._list_versions}),
            Route("device", f"{prefix}/devices/(.*)", {"GET": self._get_device_report}),
            Route("rollback", f"{prefix}/rollback", {"POST": self._roll_back}),
        ]

    async def _list_versions(self, request: Request) -> Response:
        """Return up to `count` versions, newest first, from the query's `last` down."""
        await authorize_administrator(self._services, request, read_only=True)
        state, count = self._replica.state, _parse_count(request)
        last_text = dict(parse_qsl(request.query_string)).get("last", str(state.version))
        version = min(parse_integer("last", last_text), state.version)
        evaluations = {evaluation.version: evaluation for evaluation in state.evaluations}
        reports: list[VersionReport] = []
        while len(reports) < count and version >= 0:
            entry = await self._services.versions.find_entry_at_or_before(version)
            evaluation = evaluations.get(entry.version)
            reports.append(
                VersionReport(
                    version=entry.version,
                    time_seconds=entry.time_seconds,
                    digest=entry.training.digest.hex(),
                    inference_digest=entry.inference.digest.hex(),
                    applied_count=entry.applied_count,
                    rejected_count=entry.rejected_count,
                    restored_version=entry.restored_version,
                    scores=evaluation.scores if evaluation else None,
                    is_accepted=evaluation.is_accepted if evaluation else None,
                )
            )
            version = entry.version - 1
        return build_json_response(reports)

    async def _get_device_report(self, request: Request, device_id: str) -> Response:
        await authorize_administrator(self._services, request, read_only=True)
        validate_device_id(device_id)
        count, state = _parse_count(request), self._replica.state
        device = state.find_device(device_id)
        report = DeviceReport(device_id, [], [])
        base_version = device.history.base_version if device else -1
        while base_version >= 0 and len(report.receipts) < count:
            device = state.find_device(device_id)
            row = await find_update(state, self._services.seal_reader, device, base_version)
            if row is None:
                break
            report.receipts.append(build_receipt(row, state.version))
            base_version = int(row["previous_base_version"])
        answers = (await self._query_refusals(device_id)).values()
        refusals = [refusal for answer in answers for refusal in answer or []]
        report.refusals.extend(sorted(refusals, key=lambda item: -item.time_seconds)[:count])
        return build_json_response(report)

    async def _find_refusals(self, device_id: str) -> list[RecentRefusal]:
        refusals = self._services.activity.recent_refusals
        return [refusal for refusal in refusals if refusal.device_id == device_id]

    async def _roll_back(self, request: Request) -> Response:
        await authorize_administrator(self._services, request)
        rollback, replica = await request.read_json(RollbackRequest), self._replica
        entry = await self._services.versions.get_entry(rollback.version)
        if entry.version < replica.state.pruned_version:
            raise RefusedError(Reason.PRUNED, f"version={entry.version} was pruned")
        # The next step reads these weights. Their old copies may be only in an archive.
        incarnation = replica.incarnation
        content = await self._services.versions.read_weights(entry.version, entry.inference)
        extent = await self._services.store.append("rollback", [content])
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
        # The valid record may be this one, or that of an earlier attempt whose answer was lost.
        versions = (
            version
            for version, candidate in replica.state.versions.items()
            if version > rollback.current_version and candidate.restored_version == entry.version
        )
        return build_json_response(RollbackResult(next(versions, None)))


def _parse_count(request: Request) -> int:
    text = dict(parse_qsl(request.query_string)).get("count", str(_DEFAULT_COUNT))
    return parse_integer("count", text, _MAX_COUNT)
