"""A response with a BackgroundWindow arrives whole, and each of its pieces waits for a slot."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock

from fedpace.transport.background_window import BackgroundWindow
from fedpace.transport.http import background_response
from fedpace.transport.http.messages import Response
from fedpace.transport.tcp_info import TcpInfo
from tests.server.test_http_server import GET, LARGE_BODY, Server, run_server
from tests.support.waiting import wait_until_async


async def test_response_is_sent_in_pieces_that_wait_for_the_window(monkeypatch):
    window, body, piece_lengths = BackgroundWindow(lambda: 0.0), LARGE_BODY[:1_000_000], []
    window.update_limit(0.0, 0.0)
    release_slot, acquire_slot = await window.acquire_slot(1 << 30), window.acquire_slot

    async def record_piece(byte_count):
        piece_lengths.append(byte_count)
        return await acquire_slot(byte_count)

    async def handle_request(*_):
        return Response(200, [], body, window=window)

    monkeypatch.setattr(window, "acquire_slot", record_piece)
    monkeypatch.setattr(Server, "handle_request", handle_request)
    async with run_server() as server:
        reader, _ = await server.connect(GET * 2)
        head = asyncio.create_task(reader.readuntil(b"\r\n\r\n"))
        await wait_until_async(lambda: piece_lengths)
        assert not head.done()
        release_slot(False)
        assert b"content-length: 1000000" in (await head).lower()
        assert await reader.readexactly(len(body)) == body
        await reader.readuntil(b"\r\n\r\n")
        assert await reader.readexactly(len(body)) == body
    assert sum(piece_lengths) == 2 * len(body)
    assert max(piece_lengths) <= window.limit_bytes < len(body)


async def test_three_pieces_of_a_response_are_unacknowledged_at_once(monkeypatch):
    window, send_parts = BackgroundWindow(lambda: 0.0), AsyncMock()
    window.update_limit(0.0, 0.0)
    monkeypatch.setattr(window, "compute_piece_bytes", lambda: 10_000)
    monkeypatch.setattr(background_response, "LEASE_SECONDS", math.inf)
    stream = SimpleNamespace(
        read_tcp_info=lambda: TcpInfo(transferred_bytes=1),
        is_closed_by_peer=lambda: False,
        send_parts=send_parts,
    )
    response = background_response.send_in_background(stream, window, b"", bytes(50_000), math.inf)
    task = asyncio.create_task(response)
    for _ in range(20):
        await asyncio.sleep(0)
    assert send_parts.await_count == 3
    task.cancel()
    await wait_until_async(lambda: not window.needs_signal())
