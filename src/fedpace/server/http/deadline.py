"""Bounds the wait for a read of old history, which may be in an archive that does not answer."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from fedpace.errors import UnavailableError
from fedpace.runtime.handler_errors import report_handler_error
from fedpace.transport.http.messages import Response

# Below the timeout of deploy/nginx.conf, after which the proxy counts the node as failed.
READ_DEADLINE_SECONDS = 15.0

_Handler = Callable[..., Coroutine[Any, Any, Response]]


def add_deadline(handler: _Handler) -> _Handler:
    """Refuse the request at the deadline. `handler` continues, and fills the caches for a retry."""

    async def call_handler(*arguments: object) -> Response:
        task = asyncio.create_task(handler(*arguments))
        try:
            if not (await asyncio.wait([task], timeout=READ_DEADLINE_SECONDS))[0]:
                raise UnavailableError(f"the read did not end within {READ_DEADLINE_SECONDS:g} s")
        except BaseException:
            task.add_done_callback(_discard_response)
            raise
        return task.result()

    return call_handler


def _discard_response(task: asyncio.Task[Response]) -> None:
    if task.cancelled():
        return
    if isinstance(error := task.exception(), Exception):
        report_handler_error("abandoned read", error)
    elif release_body := task.result().release_body:
        release_body()
