"""The read-only endpoints. Health, status, metrics and the dashboard need no quorum."""

import asyncio
from typing import get_args
from urllib.parse import parse_qsl

from prometheus_client import CONTENT_TYPE_LATEST

from fedpace.errors import UnavailableError
from fedpace.monitoring.dashboard import (
    get_content_security_policy,
    render_dashboard,
)
from fedpace.monitoring.gate import build_decision_report
from fedpace.monitoring.history import get_timeline
from fedpace.monitoring.problems import BLOCKING_CODES
from fedpace.monitoring.wall_times import convert_to_wall_times
from fedpace.protocol.storage_status import ScanScope
from fedpace.server.api.admin import authorize_administrator
from fedpace.server.http.routing import Route, get_model_prefix
from fedpace.server.services import Services
from fedpace.server.status.cluster import StatusCollector
from fedpace.server.status.lookups import answer_query
from fedpace.server.status.metrics import render_metrics
from fedpace.server.status.reports import ReportCollector
from fedpace.serving.history import list_trial_summaries
from fedpace.transport.http.messages import (
    Request,
    Response,
    build_json_response,
    build_response,
    parse_integer,
)

_DEFAULT_COUNT = 20
_MAX_COUNT = 1000


class StatusApi:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica
        self._collector, self._reports = StatusCollector(services), ReportCollector(services)

    def get_routes(self) -> list[Route]:
        prefix = get_model_prefix(self._replica.state.model_name)
        return [
            Route("ready", "/ready", {"GET": self._get_readiness}),
            Route("health", "/health", {"GET": self._get_health}),
            Route("metrics", "/metrics", {"GET": self._get_metrics}),
            Route("dashboard", "/(?:dashboard)?", {"GET": self._get_dashboard}),
            Route("status", f"{prefix}/admin/status", {"GET": self._get_status}),
            Route("versions", f"{prefix}/admin/versions", {"GET": self._list_versions}),
            Route("events", f"{prefix}/admin/events", {"GET": self._list_events}),
            Route("decisions", f"{prefix}/admin/decisions", {"GET": self._list_decisions}),
            Route("device", f"{prefix}/admin/devices/(.*)", {"GET": self._get_device_report}),
        ]

    async def _get_readiness(self, request: Request) -> Response:
        """200 if this node can answer devices: for load balancers, and for clients that wait."""
        supervisor, certificates = self._services.supervisor, self._services.certificates
        # A balancer's check commonly skips the verification that fails for every device.
        if certificates is not None and self._services.config.is_tls_enabled():
            for name, seconds in certificates.get_remaining_seconds().items():
                if seconds <= 0:
                    raise UnavailableError(f"the {name} certificate has expired")
        if supervisor and (supervisor.is_vote_in_transfer() or not self._replica.is_voter()):
            supervisor = None
        if supervisor is not None and not supervisor.get_status().is_running:
            # The node can already serve through the other voters, but they must not stop yet.
            raise UnavailableError("this voter's etcd member has not rejoined yet")
        if supervisor is not None and await supervisor.is_member_stalled():
            raise UnavailableError("this voter's etcd member does not commit")
        if (slowness := self._services.slowness) is not None and slowness.state.is_slow:
            raise UnavailableError("this node's disk or CPU is much slower than its peers'")
        await self._replica.confirm_quorum()
        return build_json_response({"status": "ok"})

    async def _get_health(self, request: Request) -> Response:
        """200 if uploads can also become versions. It needs no token, so it names only codes."""
        _, problems = await self._collector.collect_node_status()
        if codes := sorted({problem.code for problem in problems} & BLOCKING_CODES):
            return build_json_response({"status": "unhealthy", "problems": codes}, 503)
        return build_json_response({"status": "ok"})

    async def _get_status(self, request: Request) -> Response:
        query = parse_qsl(request.query_string)
        scope = next((item for item in get_args(ScanScope) if ("scan", item) in query), None)
        self._authorize_request(request, read_only=scope is None)
        status = await self._collector.collect_cluster_status(scan_scope=scope)
        return build_json_response(status)

    async def _get_metrics(self, request: Request) -> Response:
        self._authorize_request(request)
        (node, problems), (quality, quality_problems), peer_problems = await asyncio.gather(
            self._collector.collect_node_status(),
            self._collector.quality.collect_quality(),
            self._collector.find_down_nodes(),
        )
        content = render_metrics(
            self._services,
            node,
            [*problems, *quality_problems, *peer_problems],
            self._collector.summarize_staleness(),
            quality,
        )
        return build_response(CONTENT_TYPE_LATEST, content)

    async def _get_dashboard(self, request: Request) -> Response:
        actor = self._authorize_request(request)
        query = await answer_query(request.query_string, self._reports, actor)
        status = await self._collector.collect_cluster_status()
        now_seconds, has_proxy = (
            self._replica.clock.get_time(),
            self._services.config.tls == "proxy",
        )
        page = render_dashboard(status, self._replica.state, query, now_seconds, has_proxy)
        response = build_response("text/html; charset=utf-8", page.encode())
        response.headers.append(("content-security-policy", get_content_security_policy()))
        response.headers.append(("cache-control", "no-store"))
        return response

    async def _list_versions(self, request: Request) -> Response:
        """Return up to `count` versions, newest first, from the query's `last` down."""
        await authorize_administrator(self._services, request, read_only=True)
        text = dict(parse_qsl(request.query_string)).get("last", str(self._replica.state.version))
        last_version, count = parse_integer("last", text), _parse_count(request)
        return build_json_response(await self._reports.list_versions(last_version, count))

    def _build_report(self, report: object) -> Response:
        clock = self._replica.state.metadata.clock
        return build_json_response(convert_to_wall_times(clock, report))

    async def _list_events(self, request: Request) -> Response:
        await authorize_administrator(self._services, request, read_only=True)
        return self._build_report(get_timeline(self._replica.state).events[::-1])

    async def _list_decisions(self, request: Request) -> Response:
        await authorize_administrator(self._services, request, read_only=True)
        summaries = list_trial_summaries(self._replica.state.gate)
        return self._build_report(list(map(build_decision_report, reversed(summaries))))

    async def _get_device_report(self, request: Request, device_id: str) -> Response:
        actor = await authorize_administrator(self._services, request, read_only=True)
        report = await self._reports.collect_device_report(actor, device_id, _parse_count(request))
        return build_json_response(report)

    def _authorize_request(self, request: Request, *, read_only: bool = True) -> str:
        return self._services.authenticator.authorize_administrator(
            self._replica.state.metadata, request.headers.get("authorization"), read_only=read_only
        )


def _parse_count(request: Request) -> int:
    text = dict(parse_qsl(request.query_string)).get("count", str(_DEFAULT_COUNT))
    return parse_integer("count", text, _MAX_COUNT)
