"""Dispatches a request to its endpoint, and turns every failure into a refusal."""

import asyncio
import re
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import NamedTuple

from fedpace.errors import FedpaceError, InputError
from fedpace.extents.space import DiskFullError
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.runtime.handler_errors import report_handler_error
from fedpace.server.activity import Activity
from fedpace.server.http.downloads import admit_download
from fedpace.server.http.request_queue import RequestQueue
from fedpace.transport.held_requests import hold_request
from fedpace.transport.http.messages import (
    BodyInterruptedError,
    Request,
    Response,
    build_refusal_response,
    shorten_text,
)
from fedpace.transport.transfer_window import TransferWindow


class Route(NamedTuple):
    """Each handler receives the request and the groups of `pattern`, and checks the credential."""

    name: str
    pattern: str
    handlers: Mapping[str, Callable[..., Awaitable[Response]]]  # By method. GET also serves HEAD.
    # Every device credential may GET it, and `build_download_response` answers with content that
    # depends only on the path. Workers then serve it from their caches.
    is_immutable: bool = False


# A route, and the groups of its pattern in a request's path.
Endpoint = tuple[Route, tuple[str, ...]]


def get_model_prefix(model_name: str) -> str:
    return re.escape(f"/v1/models/{model_name}")


class Router:
    """Refuses everything until it has routes, which a node adds once it has caught up."""

    def __init__(self, activity: Activity) -> None:
        self._activity, self.window = activity, TransferWindow()
        self._routes: list[tuple[re.Pattern[str], Route]] = []
        self._closed_message = "this node is catching up with the ledger"
        self._active_count = 0
        self._queues: dict[str, RequestQueue] = {}

    def open_routes(
        self, routes: Iterable[Route], is_limiting_requests: Callable[[], bool]
    ) -> None:
        self._routes = [(re.compile(route.pattern, re.DOTALL), route) for route in routes]
        self._queues = {route.name: RequestQueue(is_limiting_requests) for _, route in self._routes}

    async def drain_requests(self) -> None:
        """Send new requests elsewhere, and return when those in progress have finished."""
        self._routes, self._closed_message = [], "this node is shutting down"
        for queue in self._queues.values():
            queue.refuse_requests(Reason.UNAVAILABLE, self._closed_message)
        while self._active_count:
            self.window.refuse_waiters(
                lambda: RefusedError(Reason.UNAVAILABLE, self._closed_message)
            )
            await asyncio.sleep(0.01)

    def has_held_requests(self) -> bool:
        return any(queue.has_held_requests() for queue in self._queues.values())

    def find_endpoint(self, request: Request) -> Endpoint | None:
        """Return the route of the request's path, if it has a handler for the method."""
        method = "GET" if request.method == "HEAD" else request.method
        for pattern, route in self._routes:
            if method in route.handlers and (match := pattern.fullmatch(request.path)):
                return route, match.groups()
        return None

    async def call_endpoint(self, request: Request) -> Response:
        """As `handle_request`, for a request that a worker has queued, and counts and refuses."""
        return await self._call_handler(request, *self._find_route(request))

    async def handle_request(self, request: Request, endpoint: Endpoint | None = None) -> Response:
        """`endpoint` is the result of `find_endpoint`, if the caller has just called that."""
        route_name = "unknown"
        self._active_count += 1
        try:
            route, arguments = endpoint or self._find_route(request)
            route_name = route.name
            if (admission := self._queues[route_name].acquire_admission()) is not None:
                await hold_request(admission)
            response = await self._call_handler(request, route, arguments)
            if route.is_immutable and request.method == "GET":
                response = await admit_download(self.window, response)
        except Exception as error:
            refusal = convert_to_refusal(error)
            if not isinstance(error, BodyInterruptedError):
                report_handler_error(route_name, error)
            self._activity.refusal_counts[refusal.reason] += 1
            response = build_refusal_response(refusal)
        finally:
            self._active_count -= 1
        self._activity.response_counts[route_name, response.status] += 1
        return response

    def _call_handler(
        self, request: Request, route: Route, arguments: tuple[str, ...]
    ) -> Awaitable[Response]:
        method = "GET" if request.method == "HEAD" else request.method
        if (handler := route.handlers.get(method)) is None:
            return self._refuse_method(request, route)
        return handler(request, *arguments)

    def _find_route(self, request: Request) -> Endpoint:
        if not self._routes:
            raise RefusedError(Reason.UNAVAILABLE, self._closed_message)
        for pattern, route in self._routes:
            if match := pattern.fullmatch(request.path):
                return route, match.groups()
        # Not NOT_FOUND: a mistyped model name must not look like an update that was never accepted.
        raise RefusedError(
            Reason.UNKNOWN_PATH, f"no model or endpoint has path={shorten_text(request.path)}"
        )

    async def _refuse_method(self, request: Request, route: Route) -> Response:
        methods = ", ".join([*route.handlers, *(["HEAD"] if "GET" in route.handlers else [])])
        message = f"method must be one of {methods}, got {shorten_text(request.method)}"
        response = build_refusal_response(RefusedError(Reason.METHOD_NOT_ALLOWED, message))
        response.headers.append(("allow", methods))
        return response


def convert_to_refusal(error: Exception) -> RefusedError:
    match error:
        case RefusedError():
            return error
        case BodyInterruptedError():
            return RefusedError(Reason.BODY_TIMEOUT, "the body stopped before its end")
        case InputError():
            return RefusedError(Reason.INVALID_REQUEST, str(error))
        case DiskFullError():
            return RefusedError(Reason.DISK_FULL, str(error)[:500])
        case FedpaceError():
            return RefusedError(Reason.UNAVAILABLE, str(error)[:500])
        case _:
            return RefusedError(Reason.UNAVAILABLE, "an internal error was logged on this node")
