"""A body that drains slowly from the socket's send queue is sent once."""

import asyncio
import contextlib
import socket
import sys

import pytest

from fedpace.client.retry import RetryPolicy, TransientError
from fedpace.client.transport import Exchange, Transport

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="reads Linux's send queue")

BODY = bytes(300_000)


@contextlib.asynccontextmanager
async def open_slow_link():
    """Yield a transport and a listener with a small buffer. Readiness probes get no answer."""
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        listener.setblocking(False)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        policy = RetryPolicy(failover_seconds=0.5)
        transport = Transport([url, url], "secret", retry_policy=policy)
        request = asyncio.create_task(
            transport.send_request(url, Exchange("PUT", "/", request_body=BODY))
        )
        connection, _ = await asyncio.get_running_loop().sock_accept(listener)
        try:
            with connection:
                yield request, connection
        finally:
            request.cancel()
            await transport.close()


async def test_draining_send_queue_is_not_silence():
    loop, content = asyncio.get_running_loop(), b""
    async with open_slow_link() as (request, connection):
        while not content.endswith(BODY) and not request.done():
            content += await loop.sock_recv(connection, 2048)
            await asyncio.sleep(0.02)  # 3 s for the body.
        await loop.sock_sendall(connection, b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        await request
    assert content.endswith(BODY)


async def test_abandoned_attempt_sends_no_more_bytes():
    loop, byte_count = asyncio.get_running_loop(), 0
    async with open_slow_link() as (request, connection):
        with pytest.raises(TransientError, match="no data"):
            await request
        with contextlib.suppress(ConnectionResetError):
            while piece := await loop.sock_recv(connection, 1 << 16):
                byte_count += len(piece)
    assert byte_count < len(BODY) / 10
