"""Lets a shutdown wait for responses that are still being sent after their handler has returned."""

import asyncio
from collections.abc import Callable
from functools import partial

from fedpace.transport.http.messages import Handler, Request, Response

# A socket's buffer takes a smaller body at once.
_MINIMUM_TRACKED_BYTES = 2048
_POLL_SECONDS = 0.01


class ResponseTracker:
    def __init__(self, handler: Handler) -> None:
        self._handler, self._sending_count = handler, 0

    async def handle_request(self, request: Request) -> Response:
        response = await self._handler(request)
        if len(response.body) < _MINIMUM_TRACKED_BYTES:
            return response
        self._sending_count += 1
        return response._replace(release_body=partial(self._finish_response, response.release_body))

    async def wait_until_sent(self) -> None:
        while self._sending_count:
            await asyncio.sleep(_POLL_SECONDS)

    def _finish_response(self, release_body: Callable[[], None] | None) -> None:
        self._sending_count -= 1
        if release_body is not None:
            release_body()
