"""Lets a server at its connection limit refuse the waiting requests whose clients have left.

No handler is cancelled. A request is refused only at a wait that it has declared here.
"""

import asyncio
from collections.abc import Mapping
from typing import Any

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.transport.socket_stream import SocketStream, select_closed_streams

_held_futures: dict[asyncio.Task[Any] | None, asyncio.Future[None]] = {}


async def hold_request(future: asyncio.Future[None]) -> None:
    """Await `future`, on which `refuse_abandoned_requests` may set RefusedError."""
    _held_futures[task := asyncio.current_task()] = future
    try:
        await future
    finally:
        del _held_futures[task]


def refuse_abandoned_requests(streams: Mapping[Any, SocketStream]) -> None:
    """Refuse each held request whose stream its peer has closed. `streams` are by task."""
    futures = {
        streams[task]: future
        for task, future in _held_futures.items()
        if task in streams and not future.done()
    }
    for stream in select_closed_streams(futures):
        message = "the client closed its end while the request waited at the connection limit"
        futures[stream].set_exception(RefusedError(Reason.OVERLOADED, message))
