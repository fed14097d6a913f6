"""Sends a large response, such as part of an export, in pieces that fit a BackgroundWindow."""

import asyncio
import time
from collections.abc import Callable
from functools import partial

from fedpace.model.encoding import ByteBuffer
from fedpace.transport.background_window import LEASE_SECONDS, BackgroundWindow
from fedpace.transport.socket_stream import SocketStream

_FIRST_POLL_SECONDS, _MAX_POLL_SECONDS = 0.001, 0.01
_DELAYED_BYTES = 4096  # The client may delay its acknowledgement of the last segments.
# The next piece follows without waiting, so that the connection keeps its share of a shared link.
_MAX_UNACKNOWLEDGED_COUNT = 3


async def send_in_background(
    stream: SocketStream, window: BackgroundWindow, head: bytes, body: ByteBuffer, deadline: float
) -> None:
    remainder, parts = memoryview(body), list[ByteBuffer]([head])
    expected_bytes = stream.read_tcp_info().transferred_bytes - _DELAYED_BYTES
    waits: list[asyncio.Task[None]] = []
    try:
        while remainder:
            if len(waits) == _MAX_UNACKNOWLEDGED_COUNT:
                await waits.pop(0)
            piece = remainder[: window.compute_piece_bytes()]
            release_slot = await window.acquire_slot(len(piece))
            expected_bytes += len(piece)
            waits.append(asyncio.create_task(_wait_for_acknowledgement(stream, expected_bytes)))
            waits[-1].add_done_callback(partial(_end_piece, release_slot))
            await stream.send_parts([*parts, piece], deadline)
            remainder, parts = remainder[len(piece) :], []
        await asyncio.gather(*waits)
    finally:
        for wait in waits:
            wait.cancel()


def _end_piece(release_slot: Callable[[bool], None], wait: asyncio.Task[None]) -> None:
    release_slot(not wait.cancelled())


async def _wait_for_acknowledgement(stream: SocketStream, expected_bytes: int) -> None:
    """The kernel takes megabytes at once. Without its statistics, the count is 0."""
    deadline, poll_seconds = time.monotonic() + LEASE_SECONDS, _FIRST_POLL_SECONDS
    while 0 < stream.read_tcp_info().transferred_bytes < expected_bytes:
        if time.monotonic() > deadline or stream.is_closed_by_peer():
            return
        await asyncio.sleep(poll_seconds)
        poll_seconds = min(2 * poll_seconds, _MAX_POLL_SECONDS)
