"""A response with a BackgroundWindow arrives whole, and each of its pieces waits for a slot."""

import asyncio

from fedpace.transport.background_window import BackgroundWindow
from fedpace.transport.http.messages import Response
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
