"""A request whose client has left should not keep its connection slot."""

import asyncio

import pytest

from fedpace.transport import stream_server
from fedpace.transport.http.messages import Response
from fedpace.transport.http.server import serve_http


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="a held request keeps its slot until it is answered"
)
async def test_abandoned_request_frees_its_connection_slot(monkeypatch):
    monkeypatch.setattr(stream_server, "_MAX_CONNECTION_COUNT", 1)
    is_held = asyncio.Event()

    async def hold_first_request(_):
        if not is_held.is_set():
            is_held.set()
            await asyncio.Event().wait()
        return Response(200, [], b"")

    listener = stream_server.create_listener("127.0.0.1", 0)
    server = asyncio.create_task(
        serve_http(hold_first_request, listener, tls=None, max_discard_bytes=0)
    )

    async def send_request():
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        writer.write(b"GET / HTTP/1.1\r\nhost: node\r\n\r\n")
        return reader, writer

    _, writer = await send_request()
    await is_held.wait()
    writer.close()
    reader, writer = await send_request()
    try:
        assert b"200" in await asyncio.wait_for(reader.readline(), 3)
    finally:
        writer.close()
        server.cancel()
        await asyncio.wait([server])
