"""Readiness, health, status, metrics and the dashboard. All but readiness need no quorum."""

from prometheus_client import CONTENT_TYPE_LATEST

from fedpace.errors import UnavailableError
from fedpace.server.http.routing import Route, get_model_prefix
from fedpace.server.monitoring.dashboard import CONTENT_SECURITY_POLICY, render_dashboard
from fedpace.server.monitoring.metrics import render_metrics
from fedpace.server.monitoring.problems import BLOCKING_CODES
from fedpace.server.monitoring.status import StatusCollector
from fedpace.server.services import Services
from fedpace.transport.http.messages import Request, Response, build_json_response, build_response


class StatusApi:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica
        self._collector = StatusCollector(services)

    def get_routes(self) -> list[Route]:
        prefix = get_model_prefix(self._replica.state.model_name)
        return [
            Route("ready", "/ready", {"GET": self._get_readiness}),
            Route("health", "/health", {"GET": self._get_health}),
            Route("metrics", "/metrics", {"GET": self._get_metrics}),
            Route("dashboard", "/(?:dashboard)?", {"GET": self._get_dashboard}),
            Route("status", f"{prefix}/admin/status", {"GET": self._get_status}),
        ]

    async def _get_readiness(self, request: Request) -> Response:
        """200 if this node can answer devices: for load balancers, and for clients that wait."""
        supervisor = self._services.supervisor
        if supervisor is not None and not supervisor.get_status().is_running:
            # The node can already serve through the other voters, but they must not stop yet.
            raise UnavailableError("this voter's etcd member has not rejoined yet")
        await self._replica.run_read_barrier()
        return build_json_response({"status": "ok"})

    async def _get_health(self, request: Request) -> Response:
        """200 if uploads can also become versions. It needs no token, so it names only codes."""
        _, problems = await self._collector.collect_node_status()
        if codes := sorted({problem.code for problem in problems} & BLOCKING_CODES):
            return build_json_response({"status": "unhealthy", "problems": codes}, 503)
        return build_json_response({"status": "ok"})

    async def _get_status(self, request: Request) -> Response:
        self._authorize_request(request)
        return build_json_response(await self._collector.collect_cluster_status())

    async def _get_metrics(self, request: Request) -> Response:
        self._authorize_request(request)
        node, problems = await self._collector.collect_node_status()
        content = render_metrics(
            self._services, node, problems, self._collector.summarize_staleness()
        )
        return build_response(CONTENT_TYPE_LATEST, content)

    async def _get_dashboard(self, request: Request) -> Response:
        self._authorize_request(request)
        status = await self._collector.collect_cluster_status()
        evaluations = self._replica.state.evaluations
        page = render_dashboard(status, self._services.activity, evaluations)
        response = build_response("text/html; charset=utf-8", page.encode())
        response.headers.append(("content-security-policy", CONTENT_SECURITY_POLICY))
        return response

    def _authorize_request(self, request: Request) -> None:
        self._services.authenticator.authorize_administrator(
            self._replica.state.metadata, request.headers.get("authorization"), read_only=True
        )
