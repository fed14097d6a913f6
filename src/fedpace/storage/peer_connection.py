"""Length-prefixed messages over one TLS connection.

A body is decrypted straight into aligned memory, from which O_DIRECT can write it. An HTTP library
in its place cost more than the whole CPU budget of an upload; see journal/peer-transport.md.
"""

import asyncio
import socket
import struct
from collections.abc import Callable, Sequence
from typing import NamedTuple, cast

from fedpace.model.encoding import ByteBuffer
from fedpace.storage.extents.buffers import allocate_aligned

MAX_NAME_BYTES = 48
# The largest body is a set of int64 sums: 40 MB each for a model of 5 million parameters.
MAX_BODY_BYTES = 1 << 30

_HEADER_FORMAT = struct.Struct(f"<Q{MAX_NAME_BYTES}s")
# A slice of this size stays in the CPU cache from encryption until the socket has it.
_SLICE_BYTES = 256 << 10
_MAX_JOINED_BYTES = 16 << 10


class Message(NamedTuple):
    name: str
    body: memoryview


class PeerConnection(asyncio.BufferedProtocol):
    """One task at a time may use it. Its methods raise ConnectionError once it is closed."""

    _transport: asyncio.Transport

    def __init__(self, on_connected: Callable[["PeerConnection"], None] | None = None) -> None:
        self.is_closed = False
        self._on_connected = on_connected
        self._header = memoryview(bytearray(_HEADER_FORMAT.size))
        self._message: Message | None = None  # None while the header arrives.
        self._unfilled = self._header
        self._received: asyncio.Queue[Message | None] = asyncio.Queue()
        self._writable = asyncio.Event()
        self._writable.set()

    async def send_message(self, name: str, parts: Sequence[ByteBuffer]) -> None:
        views = [memoryview(part).cast("B") for part in parts if len(part)]
        length = sum(map(len, views))
        views.insert(0, memoryview(_HEADER_FORMAT.pack(length, name.encode())))
        if length <= _MAX_JOINED_BYTES:
            views = [memoryview(b"".join(views))]
        for view in views:
            for start in range(0, len(view), _SLICE_BYTES):
                await self._writable.wait()
                if self.is_closed or self._transport.is_closing():
                    raise ConnectionResetError("the connection was closed")
                self._transport.write(view[start : start + _SLICE_BYTES])

    async def receive_message(self) -> Message:
        if (message := await self._received.get()) is None:
            raise ConnectionResetError("the connection was closed")
        return message

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # Otherwise the server would keep the connections of a machine that lost power.
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        if self._on_connected is not None:
            self._on_connected(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_closed = True
        self._writable.set()
        self._received.put_nowait(None)

    def pause_writing(self) -> None:
        self._writable.clear()

    def resume_writing(self) -> None:
        self._writable.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._unfilled

    def buffer_updated(self, nbytes: int) -> None:
        self._unfilled = self._unfilled[nbytes:]
        if not self._unfilled and self._message is None:
            length, name = _HEADER_FORMAT.unpack(self._header)
            if length > MAX_BODY_BYTES:
                self._unfilled = self._header
                self.close()
                return
            self._unfilled = allocate_aligned(length)
            self._message = Message(name.rstrip(b"\0").decode(errors="replace"), self._unfilled)
        if not self._unfilled:
            self._received.put_nowait(self._message)
            self._message, self._unfilled = None, self._header
