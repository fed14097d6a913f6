"""A request's progress, which is what the network delivers, whatever the kernel or TLS holds."""

import asyncio
import itertools
import socket
import struct
import sys
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from typing import Any, cast

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.connector import Connection
from aiohttp.http import StreamWriter

from fedpace.model.encoding import ByteBuffer

if sys.platform == "linux":
    import fcntl
    import termios

_WRITE_BYTES = 64 << 10
# A write ends a TLS record, and a receiver gets no byte of a record before its end.
_SHORT_WRITE_BYTES = 2048
# Of `tcpi_bytes_received` in Linux's `struct tcp_info`.
_RECEIVED_COUNT_OFFSET, _RECEIVED_COUNT_FORMAT = 128, struct.Struct("Q")


class InputMonitor:
    """Notices the bytes of an incomplete TLS record, which no read returns."""

    def __init__(self) -> None:
        self._transport: asyncio.Transport | None = None
        self._received_byte_count = 0

    def watch_transport(self, transport: asyncio.Transport | None) -> None:
        self._transport = transport
        self.poll_progress()

    def poll_progress(self) -> bool:
        """Return whether the socket has received bytes since the previous call."""
        previous_count = self._received_byte_count
        if sys.platform == "linux" and (connection := _get_socket(self._transport)):
            length = _RECEIVED_COUNT_OFFSET + _RECEIVED_COUNT_FORMAT.size
            with suppress(OSError, struct.error):
                data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, length)
                (self._received_byte_count,) = _RECEIVED_COUNT_FORMAT.unpack_from(
                    data, _RECEIVED_COUNT_OFFSET
                )
        return self._received_byte_count != previous_count


# That of the current task's request. aiohttp has no argument that would reach `Request.send`.
input_monitor: ContextVar[InputMonitor | None] = ContextVar("input_monitor", default=None)


class Request(aiohttp.ClientRequest):
    """A request whose writer task does not fail when its connection is lost.

    Nothing awaits that task, so asyncio would log its exception, as when a node dies just before
    the headers with `Expect: 100-continue`. aiohttp closes the connection before it raises, so the
    caller still gets an error from reading the response.
    """

    async def send(self, conn: Connection) -> aiohttp.ClientResponse:
        if (monitor := input_monitor.get()) is not None:
            monitor.watch_transport(conn.transport)
        return await super().send(conn)

    async def write_bytes(self, *arguments: Any, **options: Any) -> None:
        with suppress(OSError):
            await super().write_bytes(*arguments, **options)


class RequestBody(aiohttp.Payload):
    """Calls `on_write` with the number of bytes written so far, before each piece.

    The first piece is short, since the request's head can share its TLS record.
    """

    def __init__(
        self,
        content: ByteBuffer,
        on_write: Callable[[int], None],
        *,
        has_short_writes: bool = False,
    ) -> None:
        super().__init__(content)
        self._write_bytes = _SHORT_WRITE_BYTES if has_short_writes else _WRITE_BYTES
        self._content, self._on_write = memoryview(content), on_write
        self._size = len(self._content)
        self._transport: asyncio.Transport | None = None
        self._queued_byte_count = 0

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return str(self._content, encoding, errors)

    async def write(self, writer: AbstractStreamWriter) -> None:
        self._transport = cast(StreamWriter, writer).transport
        self._consumed = True  # Otherwise aiohttp repeats it from the start after a disconnection.
        length = len(self._content)
        offsets = [0, *range(_SHORT_WRITE_BYTES, length, self._write_bytes), length]
        for offset, end in itertools.pairwise(offsets):
            piece = self._content[offset:end]
            self._on_write(offset + len(piece))
            await writer.write(piece)

    def poll_progress(self) -> bool:
        """Return whether the socket's send queue has changed since the previous call."""
        previous_count, self._queued_byte_count = self._queued_byte_count, 0
        if sys.platform == "linux" and (connection := _get_socket(self._transport)):
            with suppress(OSError, ValueError):  # It has been closed.
                result = fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4))
                self._queued_byte_count = struct.unpack("i", result)[0]
        return self._queued_byte_count != previous_count

    def discard_queued_bytes(self) -> None:
        """Reset the connection, or the kernel would send these bytes beside the next attempt."""
        if (
            self._queued_byte_count
            and self._transport
            and (connection := _get_socket(self._transport))
        ):
            with suppress(OSError):
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self._transport.abort()


def _get_socket(transport: asyncio.Transport | None) -> socket.socket | None:
    if transport is None or transport.is_closing():
        return None
    return cast(socket.socket | None, transport.get_extra_info("socket"))
