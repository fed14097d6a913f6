"""Sends a large response, such as part of an export, in pieces that fit a BackgroundWindow."""

import asyncio
import time

from fedpace.model.encoding import ByteBuffer
from fedpace.transport.background_window import LEASE_SECONDS, BackgroundWindow
from fedpace.transport.socket_stream import SocketStream

_FIRST_POLL_SECONDS, _MAX_POLL_SECONDS = 0.001, 0.01
_DELAYED_BYTES = 4096  # The client may delay its acknowledgement of the last segments.


async def send_in_background(
    stream: SocketStream, window: BackgroundWindow, head: bytes, body: ByteBuffer, deadline: float
) -> None:
    remainder, parts = memoryview(body), list[ByteBuffer]([head])
    while remainder:
        piece = remainder[: window.compute_piece_bytes()]
        async with window.hold_slot(len(piece)):
            expected_bytes = stream.read_tcp_info().transferred_bytes + len(piece) - _DELAYED_BYTES
            await stream.send_parts([*parts, piece], deadline)
            await _wait_for_acknowledgement(stream, expected_bytes)
        remainder, parts = remainder[len(piece) :], []


async def _wait_for_acknowledgement(stream: SocketStream, expected_bytes: int) -> None:
    """The kernel takes megabytes at once. Without its statistics, the count is 0."""
    deadline, poll_seconds = time.monotonic() + LEASE_SECONDS, _FIRST_POLL_SECONDS
    while 0 < stream.read_tcp_info().transferred_bytes < expected_bytes:
        if time.monotonic() > deadline or stream.is_closed_by_peer():
            return
        await asyncio.sleep(poll_seconds)
        poll_seconds = min(2 * poll_seconds, _MAX_POLL_SECONDS)
