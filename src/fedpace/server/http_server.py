"""Serves a Handler with granian. No other module depends on the HTTP server."""

import asyncio
import socket
from contextlib import suppress
from typing import Any

from granian.constants import HTTPModes, SSLProtocols
from granian.http import HTTP1Settings
from granian.rsgi import RSGIReadError
from granian.server.embed.asyncio import Server

from fedpace.errors import InputError
from fedpace.server.http import BodyInterruptedError, Handler, Request
from fedpace.storage.tls import TlsFiles

# A reconnect burst opens 15,000 connections at once. The kernel caps this at net.core.somaxconn.
_BACKLOG = 32_768
# Per connection. It also bounds what a request's headers can occupy before they are refused.
_READ_BUFFER_BYTES = 128 << 10
_DISCARD_IDLE_SECONDS = 1.0
_SHUTDOWN_SECONDS = 1.0


class _Body:
    __slots__ = ("_pending_read", "_protocol", "_reader", "is_finished")

    def __init__(self, protocol: Any) -> None:
        self._protocol = protocol
        self._reader: Any = None
        self._pending_read: asyncio.Future[tuple[bytes, bool]] | None = None
        self.is_finished = False

    @property
    def is_started(self) -> bool:
        return self._reader is not None

    async def read_chunk(self) -> bytes:
        if self._reader is None:
            self._reader = self._protocol.reader()
        while not self.is_finished:
            if self._pending_read is None:
                self._pending_read = asyncio.ensure_future(self._reader.read())
            try:
                chunk, self.is_finished = await asyncio.shield(self._pending_read)
            except RSGIReadError:
                self.is_finished, self._pending_read = True, None
                raise BodyInterruptedError from None
            self._pending_read = None
            if chunk:
                return chunk
        return b""

    async def discard_rest(self, max_bytes: int) -> None:
        with suppress(TimeoutError, BodyInterruptedError):
            while max_bytes > 0 and not self.is_finished:
                async with asyncio.timeout(_DISCARD_IDLE_SECONDS):
                    max_bytes -= len(await self.read_chunk())

    def close(self) -> None:
        if self._pending_read is not None and not self._pending_read.cancel():
            self._pending_read.exception()


def check_port_is_free(host: str, port: int) -> None:
    """granian binds with SO_REUSEPORT, and would silently share the port with another node."""
    try:
        family = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][0]
        socket.create_server((host, port), family=family).close()
    except OSError as error:
        raise InputError(f"cannot listen on host={host} port={port}: {error.strerror}") from error


async def serve_http(
    handler: Handler, *, host: str, port: int, tls: TlsFiles | None, max_discard_bytes: int
) -> None:
    """Serve until cancelled."""

    async def handle_request(scope: Any, protocol: Any) -> None:
        body, headers = _Body(protocol), dict(scope.headers.items())
        try:
            response = await handler(
                Request(scope.method, scope.path, scope.query_string, headers, body)
            )
            # Closing a connection with unread bytes resets it, which can destroy the response.
            # A client that waits for `100 Continue` has sent none.
            if "content-length" in headers and (body.is_started or "expect" not in headers):
                await body.discard_rest(max_discard_bytes)
            protocol.write_bytes(*response)
        finally:
            body.close()

    server = Server(
        handle_request,
        address=str(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][4][0]),
        port=port,
        http=HTTPModes.http1,
        websockets=False,
        backlog=_BACKLOG,
        backpressure=_BACKLOG,
        http1_settings=HTTP1Settings(max_buffer_size=_READ_BUFFER_BYTES),
        log_enabled=False,
        ssl_cert=tls.certificate_path if tls else None,
        ssl_key=tls.key_path if tls else None,
        # Many embedded TLS stacks have no TLS 1.3.
        ssl_protocol_min=SSLProtocols.tls12,
    )
    task = asyncio.create_task(server.serve())
    try:
        await asyncio.shield(task)
    finally:
        server.stop()  # type: ignore[no-untyped-call]
        await asyncio.wait([task], timeout=_SHUTDOWN_SECONDS)
