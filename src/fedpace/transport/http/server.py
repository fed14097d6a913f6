"""Listens for the device and administration APIs."""

import asyncio
import functools
import re
import socket
import time
from collections.abc import Callable

from fedpace.protocol.admin_messages import OPERATOR_PROTOCOL
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.transport.connection_queue import MAX_WAIT_SECONDS, ConnectionQueue
from fedpace.transport.http.connection import HttpConnection, format_final_response
from fedpace.transport.http.device_tls import DeviceContexts
from fedpace.transport.http.messages import Handler, build_refusal_response
from fedpace.transport.http.ticket_keys import TicketKey
from fedpace.transport.stream_server import StreamServer, create_listener
from fedpace.transport.tls import TlsFiles

_SHUTDOWN_SECONDS = 1.0
_OPERATOR_PATTERN = re.compile(rb"[A-Z]+ /(?:(?!v1/)|v1/models/[^/ ]*/admin/)")


def check_port_is_free(host: str, port: int) -> None:
    """Report a port in use now, and not only after the wait for a quorum."""
    create_listener(host, port).close()


async def serve_http(
    handler: Handler,
    listener: socket.socket,
    *,
    tls: TlsFiles | None,
    max_discard_bytes: int,
    ticket_key: TicketKey | None = None,
    process_count: int = 1,
    on_refusal: Callable[[], None] = lambda: None,
    has_held_requests: Callable[[], bool] = lambda: False,
) -> None:
    """Serve until cancelled, then give the responses that are being sent a moment to finish.

    `process_count` processes share `listener`, its limit of connections, and `ticket_key`.
    `on_refusal` runs for each connection that is refused for overload. Handshakes slow down while
    `has_held_requests` is true.
    """
    select_context = None if tls is None else DeviceContexts(tls, ticket_key).select_context
    server = StreamServer(
        select_context,
        lambda stream: HttpConnection(stream, handler, max_discard_bytes).serve_requests(),
    )

    def build_refusal() -> bytes:
        return b"" if tls else _build_overload_refusal(round(time.monotonic(), 2))

    queue = ConnectionQueue(build_refusal, on_refusal, _is_from_operator)
    server.start_accepting(listener, queue, process_count, has_held_requests)
    try:
        await asyncio.Event().wait()
    finally:
        await server.close(_SHUTDOWN_SECONDS)


def _is_from_operator(first_bytes: bytes) -> bool:
    """Health checks and administration matter most under overload. TLS hides their paths."""
    return OPERATOR_PROTOCOL.encode() in first_bytes or bool(_OPERATOR_PATTERN.match(first_bytes))


@functools.lru_cache(maxsize=1)
def _build_overload_refusal(time_seconds: float) -> bytes:
    """The refusals of one `time_seconds` share their random Retry-After."""
    message = f"the connection could not start within {MAX_WAIT_SECONDS:g} s"
    return format_final_response(build_refusal_response(RefusedError(Reason.OVERLOADED, message)))
