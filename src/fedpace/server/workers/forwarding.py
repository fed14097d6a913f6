"""Both ends of a request that a worker passes to the ledger process unchanged.

The body stays on the worker's connection until the endpoint reads it, so a forwarded request is
authorized before `100 Continue`, and needs no buffer.
"""

import itertools
from collections.abc import Callable
from typing import cast

from fedpace.errors import UnavailableError
from fedpace.server.http.routing import Router, convert_to_refusal
from fedpace.server.workers import calls
from fedpace.server.workers.calls import ForwardedRequest, ForwardedResponse
from fedpace.transport.channel import Channel, SocketChannel
from fedpace.transport.http.messages import (
    Body,
    BodyInterruptedError,
    Request,
    Response,
    build_refusal_response,
)


class Forwarder:
    """The worker's end."""

    def __init__(self, ledger: Channel) -> None:
        self._ledger, self._body_numbers = ledger, itertools.count()
        self._bodies: dict[int | None, Body] = {}
        ledger.add_handler(calls.READ_BODY, self._read_body)

    async def forward_request(self, request: Request) -> Response:
        number = None
        if not request.body.is_finished():
            self._bodies[number := next(self._body_numbers)] = request.body
        headers = cast(dict[str, str], request.headers)
        message = ForwardedRequest(
            request.method, request.path, request.query_string, headers, number
        )
        try:
            response = await self._ledger.call(calls.FORWARD_REQUEST, message)
        except UnavailableError as error:
            return build_refusal_response(convert_to_refusal(error))
        finally:
            self._bodies.pop(number, None)
        return Response(response.status, response.headers, response.body)

    async def call_endpoint(self, request: Request) -> Response:
        """Forward a request without a body that this worker's router counts and refuses."""
        message = ForwardedRequest("GET", request.path, "", dict(request.headers), None)
        response = await self._ledger.call(calls.CALL_ENDPOINT, message)
        return Response(response.status, response.headers, response.body)

    async def _read_body(self, read: tuple[int, int, float]) -> tuple[bytes, bool, bool]:
        number, max_bytes, timeout_seconds = read
        if (body := self._bodies.get(number)) is None:
            raise BodyInterruptedError
        buffer = memoryview(bytearray(max_bytes))
        count = await body.read_into(buffer, timeout_seconds)
        return bytes(buffer[:count]), body.is_finished(), body.is_arriving()


class _ForwardedBody:
    def __init__(self, worker: Channel, number: int | None) -> None:
        self._worker, self._number, self._is_arriving = worker, number, False

    async def read_into(self, buffer: memoryview, timeout_seconds: float) -> int:
        if self._number is None:
            return 0
        read = self._number, len(buffer), timeout_seconds
        data, is_finished, self._is_arriving = await self._worker.call(calls.READ_BODY, read)
        buffer[: len(data)] = data
        if is_finished:
            self._number = None
        return len(data)

    def is_finished(self) -> bool:
        return self._number is None

    def is_arriving(self) -> bool:
        return self._is_arriving


class ForwardingServer:
    """The ledger process's end, for one worker."""

    def __init__(self, worker: SocketChannel, router: Router) -> None:
        self._worker, self._router = worker, router
        self._release_numbers = itertools.count()
        self._releases: dict[int, Callable[[], None]] = {}
        worker.add_handler(calls.FORWARD_REQUEST, self._answer_request)
        worker.add_handler(calls.CALL_ENDPOINT, self._call_endpoint)
        worker.add_handler(calls.RELEASE_DOWNLOAD, self._release_download)
        worker.closed.add_done_callback(lambda _: self._release_all_downloads())

    async def _answer_request(self, message: ForwardedRequest) -> ForwardedResponse:
        response = await self._router.handle_request(self._build_request(message))
        if response.release_body is not None:
            response.release_body()
        return ForwardedResponse(response.status, response.headers, memoryview(response.body))

    async def _call_endpoint(self, message: ForwardedRequest) -> ForwardedResponse:
        response, number = await self._router.call_endpoint(self._build_request(message)), None
        if response.release_body is not None:
            self._releases[number := next(self._release_numbers)] = response.release_body
        if self._worker.closed.done():
            self._release_all_downloads()
        body = memoryview(response.body)
        return ForwardedResponse(response.status, response.headers, body, number)

    def _build_request(self, message: ForwardedRequest) -> Request:
        body = _ForwardedBody(self._worker, message.body_number)
        return Request(message.method, message.path, message.query_string, message.headers, body)

    def _release_download(self, number: int) -> None:
        self._releases.pop(number)()

    def _release_all_downloads(self) -> None:
        while self._releases:
            self._releases.popitem()[1]()
