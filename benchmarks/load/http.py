"""A small HTTP/1.1 client. It sends prepared buffers and keeps no large response in memory.

The device library hashes and copies each body, which would cost the load generator as much CPU
as the server under test.
"""

import asyncio
import fcntl
import random
import socket
import ssl
import struct
import sys
import termios
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, cast
from urllib.parse import urlsplit

import httptools

from benchmarks.load.failover import Watchdog

BodyConsumer = Callable[[bytes], object]

# Below the usual idle timeouts of servers, so that a pooled connection is rarely found closed.
_MAX_IDLE_SECONDS = 10.0
# One full TLS record of a constrained device.
_PACED_CHUNK_BYTES = 8192
# A pool's further connections over loopback come from many addresses, as a fleet's do. Once half
# the ports of one address are in use, Linux scans them all for each `connect`.
_MAX_ONE_SOURCE_COUNT = 500


@dataclass(slots=True)
class Request:
    method: str
    path: str
    headers: str = ""  # Complete lines, each ending in CRLF.
    body: Sequence[memoryview] = ()
    expects_continue: bool = False
    bytes_per_second: float | None = None  # None: as fast as the socket allows.


@dataclass(slots=True)
class Response:
    status: int = 0
    body: bytes = b""
    was_body_sent: bool = field(default=True)


class HttpConnection(asyncio.Protocol):
    """Carries one request at a time. Every transport failure raises an OSError."""

    def __init__(self) -> None:
        self.is_reusable = True
        self.idle_since_seconds = 0.0
        self._parser = httptools.HttpResponseParser(self)
        self._loop = asyncio.get_running_loop()
        self._future: asyncio.Future[Response] | None = None
        self._consume_body: BodyConsumer | None = None
        self._early_data = b""
        self._transfer_count = 0  # Reads, and paced writes.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._fail(ConnectionResetError(f"the server closed the connection: {error}"))

    def data_received(self, data: bytes) -> None:
        self._transfer_count += 1
        if self._future is None:  # An overloaded server refuses a connection before its request.
            self._early_data += data
        else:
            self._parser.feed_data(data)

    def close(self) -> None:
        self.is_reusable = False
        self._transport.abort()

    def reset(self) -> None:
        """Close, and discard the send queue, which would compete with the next attempt."""
        linger = struct.pack("ii", 1, 0)
        with suppress(OSError, ValueError, AttributeError):  # The socket has been closed.
            self._get_socket().setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        self.close()

    def measure_progress(self) -> object:
        """Return a value that changes whenever the network delivers bytes in either direction."""
        queue_length = b""
        with suppress(OSError, ValueError, AttributeError):  # The socket has been closed.
            queue_length = fcntl.ioctl(self._get_socket().fileno(), termios.TIOCOUTQ, bytes(4))
        return self._transfer_count, queue_length

    def _get_socket(self) -> socket.socket:
        return cast(socket.socket, self._transport.get_extra_info("socket"))

    async def send_request(
        self, request: Request, host: str, consume_body: BodyConsumer | None, timeout_seconds: float
    ) -> Response:
        """Return the response. With `consume_body`, the body of a 200 goes there instead."""
        head = f"{request.method} {request.path} HTTP/1.1\r\nHost: {host}\r\n{request.headers}"
        if request.body:
            head += f"Content-Length: {sum(map(len, request.body))}\r\n"
        if request.expects_continue:
            head += "Expect: 100-continue\r\n"
        self._request, self._consume_body = request, consume_body
        self._response = Response(was_body_sent=not request.body)
        self._future = self._loop.create_future()
        head_bytes = (head + "\r\n").encode()
        if self._early_data or not self.is_reusable:
            self._parser.feed_data(self._early_data)
            self._fail(ConnectionResetError("the server closed the connection before the request"))
        elif request.expects_continue:
            self._transport.write(head_bytes)
        else:
            self._send_body([head_bytes])
        timer = self._loop.call_later(timeout_seconds, self._fail, TimeoutError("no response"))
        try:
            return await self._future
        finally:
            timer.cancel()

    def on_headers_complete(self) -> None:
        self._response.status = self._parser.get_status_code()

    def on_body(self, chunk: bytes) -> None:
        if self._consume_body and self._response.status == 200:
            self._consume_body(chunk)
        else:
            self._response.body += chunk

    def on_message_complete(self) -> None:
        if self._future is None or self._future.done():
            return
        if self._response.status == 100:
            self._send_body([])
            return
        # After a refused PUT the server may not have read the whole body.
        is_body_unread = self._request.body and self._response.status != 200
        if is_body_unread or not (
            self._parser.should_keep_alive() and self._response.was_body_sent
        ):
            self.is_reusable = False
        self._future.set_result(self._response)

    def _send_body(self, prefix: list[bytes]) -> None:
        if self._request.bytes_per_second is None:
            self._transport.writelines([*prefix, *self._request.body])
            self._response.was_body_sent = True
            return
        self._transport.writelines(prefix)
        chunks = [
            part[offset : offset + _PACED_CHUNK_BYTES]
            for part in self._request.body
            for offset in range(0, len(part), _PACED_CHUNK_BYTES)
        ]
        self._schedule_chunk(chunks[::-1], self._loop.time(), self._request.bytes_per_second)

    def _schedule_chunk(self, chunks: list[memoryview], time_seconds: float, rate: float) -> None:
        """Write the last of `chunks` when a link of `rate` bytes per second has carried it."""
        time_seconds += len(chunks[-1]) / rate

        def write_chunk() -> None:
            if self.is_reusable:
                self._transport.write(chunks.pop())
                self._transfer_count += 1
                if chunks:
                    self._schedule_chunk(chunks, time_seconds, rate)
                else:
                    self._response.was_body_sent = True

        self._loop.call_at(time_seconds, write_chunk)

    def _fail(self, error: OSError) -> None:
        self.close()
        if self._future is not None and not self._future.done():
            self._future.set_exception(error)


@dataclass(slots=True)
class TlsResumption:
    """One device's TLS session. It acts as the context, since `create_connection` takes none."""

    context: ssl.SSLContext
    session: ssl.SSLSession | None = None
    was_resumed: bool = False  # Of the last connection.

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        return self.context.wrap_bio(*arguments, **options | {"session": self.session})

    def store_session(self, transport: asyncio.BaseTransport) -> None:
        if (connection := transport.get_extra_info("ssl_object")) is not None:
            self.was_resumed = connection.session_reused
            self.session = connection.session


class ConnectionPool:
    """The idle connections to one node."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None) -> None:
        parts = urlsplit(url)
        self._host, self._port = parts.hostname or "", parts.port or 0
        self._ssl_context = ssl_context if parts.scheme == "https" else None
        self.active_count = self._connecting_count = 0
        self._is_loopback = sys.platform == "linux" and self._host == "127.0.0.1"
        self._idle_connections: list[HttpConnection] = []
        self._loop = asyncio.get_running_loop()
        self._probe: asyncio.Task[bool] | None = None
        self._probe_connections: list[HttpConnection] = []

    def check_readiness(self, timeout_seconds: float) -> asyncio.Task[bool]:
        """Return the probe in progress. Devices share it, as clients with one session do."""
        if self._probe is None or self._probe.done():
            self._probe = asyncio.create_task(self._probe_node(timeout_seconds))
        return self._probe

    async def _probe_node(self, timeout_seconds: float) -> bool:
        try:
            async with asyncio.timeout(timeout_seconds):
                response = await self.send_request(
                    Request("GET", "/ready"), timeout_seconds, None, self._probe_connections
                )
        except OSError:
            return False
        return response.status < 500

    async def send_request(
        self,
        request: Request,
        timeout_seconds: float,
        consume_body: BodyConsumer | None = None,
        own_connections: list[HttpConnection] | None = None,
        resumption: TlsResumption | None = None,
        watchdog: Watchdog | None = None,
    ) -> Response:
        """With `own_connections`, the idle connections are those instead of the shared ones."""
        idle_connections = self._idle_connections if own_connections is None else own_connections
        connection = self._pop_idle_connection(idle_connections)
        connection = connection or await self._connect(timeout_seconds, resumption)
        if watchdog is not None:
            watchdog.measure_progress = connection.measure_progress
        self.active_count += 1
        try:
            response = await connection.send_request(
                request, self._host, consume_body, timeout_seconds
            )
        except BaseException:
            connection.reset()
            raise
        finally:
            self.active_count -= 1
        if connection.is_reusable:
            connection.idle_since_seconds = self._loop.time()
            idle_connections.append(connection)
        else:
            connection.close()
        return response

    def _pop_idle_connection(self, connections: list[HttpConnection]) -> HttpConnection | None:
        while connections:
            connection = connections.pop()
            idle_seconds = self._loop.time() - connection.idle_since_seconds
            if connection.is_reusable and idle_seconds < _MAX_IDLE_SECONDS:
                return connection
            connection.close()
        return None

    async def _connect(
        self, timeout_seconds: float, resumption: TlsResumption | None
    ) -> HttpConnection:
        context: Any = self._ssl_context and (resumption or self._ssl_context)
        source = None
        if self._is_loopback and self._connecting_count + self.active_count > _MAX_ONE_SOURCE_COUNT:
            source = f"127.0.1.{random.randint(1, 254)}", 0
        self._connecting_count += 1
        try:
            async with asyncio.timeout(timeout_seconds):
                transport, connection = await self._loop.create_connection(
                    HttpConnection, self._host, self._port, ssl=context, local_addr=source
                )
        finally:
            self._connecting_count -= 1
        if resumption is not None:
            resumption.store_session(transport)
        return connection
