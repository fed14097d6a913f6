"""A request's body, whose progress is what the network delivers and not what the kernel takes."""

import asyncio
import socket
import struct
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter

from fedpace.model.encoding import ByteBuffer

if sys.platform == "linux":
    import fcntl
    import termios

_WRITE_BYTES = 64 << 10


class Request(aiohttp.ClientRequest):
    """A request whose writer task does not fail when its connection is lost.

    Nothing awaits that task, so asyncio would log its exception, as when a node dies just before
    the headers with `Expect: 100-continue`. aiohttp closes the connection before it raises, so the
    caller still gets an error from reading the response.
    """

    async def write_bytes(self, *arguments: Any, **options: Any) -> None:
        with suppress(OSError):
            await super().write_bytes(*arguments, **options)


class RequestBody(aiohttp.Payload):
    """Calls `on_write` with the number of bytes written so far, before each piece."""

    def __init__(self, content: ByteBuffer, on_write: Callable[[int], None]) -> None:
        super().__init__(content)
        self._content, self._on_write = memoryview(content), on_write
        self._size = len(self._content)
        self._transport: asyncio.Transport | None = None
        self._queued_byte_count = 0

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return str(self._content, encoding, errors)

    async def write(self, writer: AbstractStreamWriter) -> None:
        self._transport = cast(StreamWriter, writer).transport
        self._consumed = True  # Otherwise aiohttp repeats it from the start after a disconnection.
        for offset in range(0, len(self._content), _WRITE_BYTES):
            piece = self._content[offset : offset + _WRITE_BYTES]
            self._on_write(offset + len(piece))
            await writer.write(piece)

    def poll_progress(self) -> bool:
        """Return whether the socket's send queue has changed since the previous call."""
        previous_count, self._queued_byte_count = self._queued_byte_count, 0
        if sys.platform == "linux" and (connection := self._get_socket()):
            with suppress(OSError, ValueError):  # It has been closed.
                result = fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4))
                self._queued_byte_count = struct.unpack("i", result)[0]
        return self._queued_byte_count != previous_count

    def discard_queued_bytes(self) -> None:
        """Reset the connection, or the kernel would send these bytes beside the next attempt."""
        if self._queued_byte_count and self._transport and (connection := self._get_socket()):
            with suppress(OSError):
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self._transport.abort()

    def _get_socket(self) -> socket.socket | None:
        if self._transport is None or self._transport.is_closing():
            return None
        return cast(socket.socket | None, self._transport.get_extra_info("socket"))
