"""Accepts the connections of the device and administration APIs."""

import asyncio
import resource
import socket
import ssl
from contextlib import closing, suppress
from typing import NoReturn

import structlog

from fedpace.errors import InputError
from fedpace.server.http import Handler
from fedpace.server.http_connection import HEAD_TIMEOUT_SECONDS, HttpConnection
from fedpace.storage.socket_stream import SocketStream
from fedpace.storage.tls import TlsFiles

# A reconnect burst opens 15,000 connections at once. The kernel caps this at net.core.somaxconn.
_BACKLOG = 32_768
# About 16 KB each. Further connections wait in the backlog.
_MAX_CONNECTION_COUNT = 32_768
# Left to files, peers and etcd, however many devices connect.
_RESERVED_DESCRIPTOR_COUNT = 1024
_ACCEPT_BATCH_SIZE = 1024
_ACCEPT_RETRY_SECONDS = 0.05
_SHUTDOWN_SECONDS = 1.0

_logger = structlog.get_logger()


def check_port_is_free(host: str, port: int) -> None:
    _create_listener(host, port).close()


async def serve_http(
    handler: Handler, *, host: str, port: int, tls: TlsFiles | None, max_discard_bytes: int
) -> None:
    """Serve until cancelled, then give the responses that are being sent a moment to finish."""
    server = _HttpServer(handler, tls, max_discard_bytes)
    try:
        with closing(SocketStream(_create_listener(host, port))) as listener:
            await server.accept_connections(listener)
    finally:
        await server.close_connections()


def _create_listener(host: str, port: int) -> socket.socket:
    try:
        family = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][0]
        listener = socket.create_server((host, port), family=family, backlog=_BACKLOG)
    except OSError as error:
        raise InputError(f"cannot listen on host={host} port={port}: {error.strerror}") from error
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # Connections inherit it.
    return listener


def _create_tls_context(tls: TlsFiles) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate_path, tls.key_path)
    # Many embedded TLS stacks have no TLS 1.3.
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 1
    return context


def _compute_connection_limit() -> int:
    descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    if descriptor_count == resource.RLIM_INFINITY:
        return _MAX_CONNECTION_COUNT
    reserved_count = min(_RESERVED_DESCRIPTOR_COUNT, descriptor_count // 2)
    return min(descriptor_count - reserved_count, _MAX_CONNECTION_COUNT)


class _HttpServer:
    def __init__(self, handler: Handler, tls: TlsFiles | None, max_discard_bytes: int) -> None:
        self._handler, self._max_discard_bytes = handler, max_discard_bytes
        self._tls_context = None if tls is None else _create_tls_context(tls)
        self._connections: dict[asyncio.Task[None], HttpConnection] = {}

    async def accept_connections(self, listener: SocketStream) -> NoReturn:
        max_count = _compute_connection_limit()
        while True:
            for _ in range(_ACCEPT_BATCH_SIZE):
                while len(self._connections) >= max_count:
                    await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                try:
                    stream = SocketStream(await listener.accept_socket())
                except OSError as error:
                    _logger.warning("cannot accept a connection", cause=str(error))
                    await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                    continue
                connection = HttpConnection(stream, self._handler, self._max_discard_bytes)
                task = asyncio.create_task(self._serve_connection(stream, connection))
                self._connections[task] = connection
                task.add_done_callback(self._connections.pop)
            await asyncio.sleep(0)

    async def close_connections(self) -> None:
        deadline = asyncio.get_running_loop().time() + _SHUTDOWN_SECONDS
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                while any(connection.is_responding for connection in self._connections.values()):
                    await asyncio.sleep(0.01)
        for task in self._connections:
            task.cancel()
        await asyncio.gather(*self._connections, return_exceptions=True)

    async def _serve_connection(self, stream: SocketStream, connection: HttpConnection) -> None:
        try:
            with closing(stream), suppress(OSError):
                if self._tls_context is not None:
                    deadline = asyncio.get_running_loop().time() + HEAD_TIMEOUT_SECONDS
                    await stream.start_tls(self._tls_context, deadline)
                await connection.serve_requests()
        except Exception:
            _logger.exception("connection failed")
