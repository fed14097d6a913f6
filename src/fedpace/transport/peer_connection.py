"""Length-prefixed messages over one TLS connection.

A body is decrypted straight into aligned memory, from which O_DIRECT can write it. An HTTP library
in its place cost more than the whole CPU budget of an upload; see journal/peer-transport.md.
"""

import math
import struct
from collections.abc import Sequence
from typing import NamedTuple

from fedpace.model.encoding import ByteBuffer
from fedpace.transport.buffers import allocate_aligned
from fedpace.transport.socket_stream import SocketStream

MAX_NAME_BYTES = 48
# The largest body is a set of int64 sums: 40 MB each for a model of 5 million parameters.
MAX_BODY_BYTES = 1 << 30

_HEADER_FORMAT = struct.Struct(f"<Q{MAX_NAME_BYTES}s")


class Message(NamedTuple):
    name: str
    body: memoryview


async def send_message(stream: SocketStream, name: str, parts: Sequence[ByteBuffer]) -> None:
    views = [memoryview(part).cast("B") for part in parts if len(part)]
    header = _HEADER_FORMAT.pack(sum(map(len, views)), name.encode())
    await stream.send_parts([header, *views], math.inf)


async def receive_message(stream: SocketStream) -> Message:
    header = memoryview(bytearray(_HEADER_FORMAT.size))
    await stream.wait_for_input(math.inf)
    await stream.fill_buffer(header)
    length, name = _HEADER_FORMAT.unpack(header)
    if length > MAX_BODY_BYTES:
        raise ConnectionAbortedError(f"a message may have {MAX_BODY_BYTES} bytes, got {length}")
    body = allocate_aligned(length)
    await stream.fill_buffer(body)
    return Message(name.rstrip(b"\0").decode(errors="replace"), body)
