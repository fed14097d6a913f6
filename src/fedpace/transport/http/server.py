"""Listens for the device and administration APIs."""

import asyncio
import socket
import ssl

from fedpace.transport.http.connection import HttpConnection
from fedpace.transport.http.messages import Handler
from fedpace.transport.stream_server import StreamServer, create_listener
from fedpace.transport.tls import TlsFiles

_SHUTDOWN_SECONDS = 1.0


def check_port_is_free(host: str, port: int) -> None:
    """Report a port in use now, and not only after the wait for a quorum."""
    create_listener(host, port).close()


async def serve_http(
    handler: Handler,
    listener: socket.socket,
    *,
    tls: TlsFiles | None,
    max_discard_bytes: int,
    process_count: int = 1,
) -> None:
    """Serve until cancelled, then give the responses that are being sent a moment to finish.

    `process_count` processes share `listener`, and its limit of connections.
    """
    context = None if tls is None else _create_tls_context(tls)
    server = StreamServer(
        context, lambda stream: HttpConnection(stream, handler, max_discard_bytes).serve_requests()
    )
    server.start_accepting(listener, process_count)
    try:
        await asyncio.Event().wait()
    finally:
        await server.close(_SHUTDOWN_SECONDS)


def _create_tls_context(tls: TlsFiles) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate_path, tls.key_path)
    # Many embedded TLS stacks have no TLS 1.3.
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 1
    return context
