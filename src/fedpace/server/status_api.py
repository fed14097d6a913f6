"""Health and status."""

from fedpace.server.admin_api import authorize_administrator
from fedpace.server.http import Request, Response, build_json_response
from fedpace.server.routing import Route, get_model_prefix
from fedpace.server.services import Services


class StatusApi:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica

    def get_routes(self) -> list[Route]:
        prefix = get_model_prefix(self._replica.state.metadata.model_name)
        return [
            Route("health", "/health", {"GET": self._get_health}),
            Route("status", f"{prefix}/admin/status", {"GET": self._get_status}),
        ]

    async def _get_health(self, request: Request) -> Response:
        await self._replica.synchronize()
        return build_json_response({"status": "ok"})

    async def _get_status(self, request: Request) -> Response:
        await authorize_administrator(self._services, request, read_only=True)
        state = self._replica.state
        metadata = state.metadata
        status = {
            "node": self._replica.node_name,
            "version": metadata.version,
            "publisher": metadata.publisher,
            "is_paused": metadata.is_paused,
            "device_count": len(state.devices),
            "pending_count": state.updates.pending_count,
            "outcome_counts": metadata.outcome_counts,
            "refusal_counts": dict(self._services.activity.refusal_counts),
            "storage": self._services.store.get_status(),
        }
        return build_json_response(status)
