"""What devices see of a node whose window is full, through its router and HTTP server."""

import asyncio
import contextlib
import hashlib
import json
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedpace.protocol.reasons import Reason
from fedpace.server.activity import Activity
from fedpace.server.config import Limits
from fedpace.server.http.downloads import build_download_response
from fedpace.server.http.routing import Route, Router
from fedpace.server.ingest import calls
from fedpace.server.ingest.uploads import Ingest
from fedpace.server.replica.view import SharedValues, View
from fedpace.server.workers.check_ins import CheckInEndpoint
from fedpace.transport.http import connection
from fedpace.transport.http.messages import Response
from fedpace.transport.http.server import serve_http
from fedpace.transport.receive_buffers import (
    has_restricted_buffer,
    restore_receive_buffer,
    restrict_receive_buffer,
)
from fedpace.transport.stream_server import create_listener
from fedpace.transport.transfer_window import TransferKind
from tests.support.core import SCHEMA
from tests.support.waiting import wait_until_async

WEIGHTS = bytes(range(256)) * 1024
UPLOAD_HEADERS = "".join(
    f"fedpace-{name}: {value}\r\n"
    for name, value in [("digest", "0" * 64), ("base-digest", "0" * 64), ("sample-count", 1)]
)


class FullNode:
    """The ledger process is a mock. Nothing but the test updates the window."""

    def __init__(self):
        self.router, self.listener = Router(Activity()), create_listener("127.0.0.1", 0)
        self.window, self.release_content = self.router.window, Mock()
        self.stack, self.ledger = contextlib.ExitStack(), Mock(call=self._call_ledger)
        reader = SimpleNamespace(
            shared=SharedValues(), authorize_device=AsyncMock(return_value=(View(), ""))
        )
        arguments = SCHEMA, Limits(), None, reader, Mock(), None, self.ledger
        ingest = Ingest(*arguments, window=self.window)
        check_ins = CheckInEndpoint(SCHEMA, None, reader, self.ledger, self.window)
        routes = [
            Route("download", "/weights", {"GET": self._send_weights}, is_immutable=True),
            Route("update", "/updates/(0)/(meter)", {"PUT": ingest.handle_upload}),
            Route("check_in", "/check-in/(meter)", {"GET": check_ins.handle_check_in}),
            Route("digest", "/digest/([0-9]+)", {"PUT": self._hash_body}),
        ]
        self.router.open_routes(routes, lambda: False)
        self.may_read = asyncio.Event()

    async def _call_ledger(self, call, value):
        if call is calls.ADMIT_UPLOAD:
            return value.has_body
        if call is calls.FIND_PARTIAL:
            return 0
        return None if call is calls.RESOLVE_UPLOAD else str(value.link_wait_seconds).encode()

    async def _send_weights(self, request):
        response = build_download_response(request, bytes(32), WEIGHTS)
        return response._replace(release_body=self.release_content)

    async def _hash_body(self, request, status_text):
        await self.may_read.wait()
        if status_text != "200":
            return Response(int(status_text), [], b"")
        return Response(200, [], hashlib.sha256(await request.read_body(1 << 24)).digest())

    async def fill_window(self, kind, waiter_count):
        """Return the slots in use. One transfer per second is expected to start."""
        self.window.update_limit(0.0, 2.0)
        count = int(self.window.limit.count)
        slots = [await self.window.acquire_slot(kind, 0, 1, 1) for _ in range(count)]
        for _ in range(waiter_count):
            waiter = asyncio.create_task(self.window.acquire_slot(kind, 0, 1, 1))
            self.stack.callback(waiter.cancel)
        await asyncio.sleep(0)
        return slots

    async def send_head(self, line, headers=""):
        device = socket.create_connection(self.listener.getsockname())
        device.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        reader, writer = await asyncio.open_connection(sock=device, limit=1 << 20)
        self.stack.callback(lambda: writer.transport.abort())  # Finalizing `writer` would close it.
        writer.write(f"{line} HTTP/1.1\r\nhost: node\r\n{headers}\r\n".encode())
        return reader, writer

    async def send_request(self, line, headers=""):
        return await read_response((await self.send_head(line, headers))[0])


async def read_response(reader):
    async with asyncio.timeout(60):
        status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().splitlines()[:-1]
        length = int(dict(line.split(": ", 1) for line in lines).get("content-length", 0))
        return int(status_line.split()[1]), await reader.readexactly(length)


@pytest.fixture
async def node():
    node = FullNode()
    server = asyncio.create_task(
        serve_http(node.router.handle_request, node.listener, tls=None, max_discard_bytes=1 << 24)
    )
    with node.stack:
        yield node
    server.cancel()
    await asyncio.wait([server])


def assert_overloaded(response):
    refusal = json.loads(response[1])
    assert (response[0], refusal["reason"]) == (503, Reason.OVERLOADED)
    assert refusal["retry_after_seconds"] >= 1


async def test_download_waits_for_a_slot_and_returns_it(node):
    slots = await node.fill_window(TransferKind.DOWNLOAD, 0)
    reader, _ = await node.send_head("GET /weights")
    await wait_until_async(node.window.compute_wait_seconds)
    slots[0].release()
    assert await read_response(reader) == (200, WEIGHTS)
    assert await node.send_request("GET /weights") == (200, WEIGHTS)


async def test_overload_refuses_a_new_download_but_not_its_later_range(node):
    slots = await node.fill_window(TransferKind.DOWNLOAD, 6)
    extra = asyncio.create_task(node.send_request("GET /weights", "range: bytes=7-9\r\n"))
    await wait_until_async(lambda: node.window.compute_wait_seconds() == 7)
    assert_overloaded(await node.send_request("GET /weights", "range: bytes=0-6\r\n"))
    assert node.release_content.call_count == 1
    assert (await node.send_request("GET /weights", "if-none-match: *\r\n"))[0] == 304
    slots[0].release()
    assert await extra == (206, WEIGHTS[7:10])


@pytest.mark.parametrize(
    "headers",
    [
        f"content-length: {4 * SCHEMA.size}\r\nexpect: 100-continue\r\n",
        f"content-length: 0\r\ncontent-range: bytes */{4 * SCHEMA.size}\r\n",
    ],
    ids=["expect", "offset_query"],
)
async def test_overload_refuses_an_upload_before_its_body(node, headers):
    arguments = "PUT /updates/0/meter", UPLOAD_HEADERS + headers
    assert (await node.send_request(*arguments))[0] in (100, 202)
    node.stack.close()
    await wait_until_async(lambda: not node.window.traffic[TransferKind.UPLOAD].active_count)
    await node.fill_window(TransferKind.UPLOAD, 7)
    assert_overloaded(await node.send_request(*arguments))


async def test_check_in_has_a_wait_only_while_transfers_wait(node):
    assert await node.send_request("GET /check-in/meter") == (200, b"0.0")
    await node.fill_window(TransferKind.UPLOAD, 1)
    assert float((await node.send_request("GET /check-in/meter"))[1]) >= 1


async def test_shutdown_sends_waiting_transfers_elsewhere(node):
    await node.fill_window(TransferKind.DOWNLOAD, 0)
    reader, _ = await node.send_head("GET /weights")
    await wait_until_async(node.window.compute_wait_seconds)
    await node.router.drain_requests()
    assert json.loads((await read_response(reader))[1])["reason"] == Reason.UNAVAILABLE


@pytest.mark.parametrize("status", [200, 410, 503])
async def test_body_without_expect_stays_off_the_link_until_it_is_read(node, monkeypatch, status):
    monkeypatch.setattr(connection, "_LINGER_SECONDS", 0.5)
    restrict_receive_buffer(node.listener)
    if not has_restricted_buffer(node.listener):
        pytest.skip("SO_BUF_LOCK needs Linux 5.14")
    body = WEIGHTS[:60_000] if status == 503 else WEIGHTS * 4
    reader, writer = await node.send_head(
        f"PUT /digest/{status}", f"content-length: {len(body)}\r\n"
    )
    writer.transport.set_write_buffer_limits(0)
    writer.write(body)
    await asyncio.sleep(0.2)
    assert len(body) - writer.transport.get_write_buffer_size() < 32 << 10
    node.may_read.set()
    response = await read_response(reader)
    assert response == (status, hashlib.sha256(body).digest() if status == 200 else b"")
    # A final refusal must reach a client that reads only after it has sent the whole body.
    with pytest.raises(ConnectionError) if status == 503 else contextlib.nullcontext():
        await asyncio.wait_for(writer.drain(), 60)
    restore_receive_buffer(node.listener, is_connected=False)
    assert not has_restricted_buffer(node.listener)
