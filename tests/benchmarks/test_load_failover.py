"""The load generator and the shipped client leave a silent node, and spread its share evenly."""

import asyncio
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path

import pytest

from benchmarks.load import failover, session
from benchmarks.load.failover import FailoverTimeout
from benchmarks.load.http import Request
from fedpace.client.connections import create_ssl_context
from fedpace.client.retry import RetryPolicy
from fedpace.client.transport import Transport, create_session
from fedpace.deployment.connection import Connection

_POLICY = RetryPolicy(failover_seconds=0.5, idle_timeout_seconds=3600)
_DEVICE_COUNT = 120


@asynccontextmanager
async def serve_node(
    counts: Counter[int], index: int, *, is_silent: bool = False, delay_seconds: float = 0.0
) -> AsyncIterator[str]:
    """Yield the URL. `counts[index]` is the number of requests other than readiness probes."""

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, asyncio.IncompleteReadError):
            while is_silent and await reader.read(1000):
                pass
            while True:
                if b"/ready" not in await reader.readuntil(b"\r\n\r\n"):
                    counts[index] += 1
                    await asyncio.sleep(delay_seconds)
                writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n1")
        writer.close()

    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0, backlog=512) as server:
        # The silent node does not answer the ClientHello.
        yield f"http{'s' * is_silent}://127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def send_from_generator(urls: list[str], monkeypatch: pytest.MonkeyPatch) -> None:
    connection = Connection(Path(), "model", dict(zip("abc", urls, strict=True)))
    vars(connection)["ssl_context"] = create_ssl_context()
    monkeypatch.setattr(session, "load_connection", lambda _: connection)
    for module in (session, failover):
        monkeypatch.setattr(module, "POLICY", _POLICY)
    load = session.LoadSession(Path(), time.time(), seed=0)

    async def send_request() -> None:
        timeout = FailoverTimeout(_POLICY.failover_seconds)
        device = session.Device(0, "", "", 0, [], failover_timeout=timeout)
        await load._send_with_retries(device, Request("GET", "/"))
        device.close_connections()

    await asyncio.gather(*(send_request() for _ in range(_DEVICE_COUNT)))
    for pool in load._pools:
        for probe_connection in pool._probe_connections:
            probe_connection.close()


async def send_from_client(urls: list[str], _: pytest.MonkeyPatch) -> None:
    async with create_session() as shared_session:
        transports = [
            Transport(urls, "token", session=shared_session, retry_policy=_POLICY)
            for _ in range(_DEVICE_COUNT)
        ]
        for transport in transports:
            transport._node_index = transport._urls.index(urls[0])
        await asyncio.gather(*(item.request_json("GET", "/", int) for item in transports))


@pytest.mark.parametrize("sender_name", ["generator", "client"])
@pytest.mark.parametrize("is_silent", [True, False])
async def test_only_a_node_that_fails_its_probe_is_left(
    sender_name: str, is_silent: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    counts = Counter[int]()
    async with AsyncExitStack() as stack:
        first_node = serve_node(counts, 0, is_silent=is_silent, delay_seconds=1.5)
        nodes = first_node, serve_node(counts, 1), serve_node(counts, 2)
        urls = [await stack.enter_async_context(node) for node in nodes]
        send_requests = send_from_generator if sender_name == "generator" else send_from_client
        await send_requests(urls, monkeypatch)
    if is_silent:
        assert counts[1] + counts[2] == _DEVICE_COUNT
        assert min(counts[1], counts[2]) > _DEVICE_COUNT // 4
    else:
        assert counts == {0: _DEVICE_COUNT}
