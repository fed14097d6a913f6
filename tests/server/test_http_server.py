"""The HTTP server alone, through raw sockets, with a handler that echoes each request."""

import asyncio
import contextlib
import json
import socket
import ssl
import tracemalloc

import pytest

from fedpace.deployment.certificates import create_authority
from fedpace.deployment.ports import find_free_ports
from fedpace.protocol.reasons import RefusedError
from fedpace.transport import stream_server
from fedpace.transport.http import connection as http_connection
from fedpace.transport.http import server as http_server
from fedpace.transport.http.messages import (
    BodyInterruptedError,
    Response,
    build_json_response,
    build_refusal_response,
)
from fedpace.transport.stream_server import create_listener

HOST = "127.0.0.1"
LARGE_BODY = bytes(range(256)) * 65536
GET = b"GET /next HTTP/1.1\r\nHost: a\r\n\r\n"


class Server:
    def __init__(self, port, context):
        self.port, self.context, self.writers = port, context, []
        self.interrupted = asyncio.Event()

    async def handle_request(self, request):
        if request.path == "/large":
            return Response(200, [], LARGE_BODY)
        if request.path == "/header":
            return build_json_response(request.headers["a"])
        if request.path == "/refuse":
            return Response(410, [], b"{}")
        try:
            body = await request.read_body(1 << 20)
        except RefusedError as error:
            return build_refusal_response(error)
        except BodyInterruptedError:
            self.interrupted.set()
            return Response(408, [], b"")
        return build_json_response([request.path, request.query_string, body.decode()])

    async def connect(self, data=b""):
        reader, writer = await asyncio.open_connection(HOST, self.port, ssl=self.context)
        self.writers.append(writer)
        writer.write(data)
        return reader, writer


@contextlib.asynccontextmanager
async def run_server(tls=None, **options):
    context = None if tls is None else ssl.create_default_context(cafile=tls.authority_path)
    server = Server(find_free_ports(1)[0], context)
    task = asyncio.create_task(
        http_server.serve_http(
            server.handle_request,
            create_listener(HOST, server.port),
            tls=tls,
            max_discard_bytes=1 << 20,
            **options,
        )
    )
    await asyncio.sleep(0)
    yield server
    for writer in server.writers:
        writer.transport.abort()
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


@pytest.fixture(params=["plain", "tls"])
async def server(request, tmp_path):
    tls = create_authority().issue_node_files(tmp_path, "node1", [HOST])
    async with run_server(tls if request.param == "tls" else None) as running_server:
        yield running_server


async def read_head(reader):
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().splitlines()[:-1]
    return int(status_line.split()[1]), dict(line.split(": ", 1) for line in lines)


async def read_response(reader):
    status, headers = await read_head(reader)
    return status, json.loads(await reader.readexactly(int(headers["content-length"])))


async def test_pipelined_requests_are_answered_in_order(server):
    # The body looks like a request, and must not be served as one.
    put = b"PUT /a%%20b?x=1 HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s" % (len(GET), GET)
    reader, _ = await server.connect(put + b"\r\nGET http://a/last HTTP/1.1\r\nHost: a\r\n\r\n")
    assert await read_response(reader) == (200, ["/a b", "x=1", GET.decode()])
    assert await read_response(reader) == (200, ["/last", "", ""])


@pytest.mark.parametrize(
    "framing",
    [
        b"Content-Length: 5\r\n\r\nhello",
        b"Transfer-Encoding: chunked\r\n\r\n2;a=b\r\nhe\r\n3\r\nllo\r\n0\r\nA: b\r\n\r\n",
        b"Connection: Upgrade\r\nUpgrade: h2c\r\nContent-Length: 5\r\n\r\nhello",
    ],
)
async def test_request_may_arrive_byte_by_byte(server, framing):
    reader, writer = await server.connect()
    for byte in b"PUT /a HTTP/1.1\r\nHost: a\r\n" + framing:
        writer.write(bytes([byte]))
        await asyncio.sleep(0.001)
    assert await read_response(reader) == (200, ["/a", "", "hello"])


@pytest.mark.parametrize(
    "data",
    [
        b"\x16\x03\x01\x02\x00",
        b"GET / HTTP/1.1\nHost: a\n\n",
        b"GET / HTTP/1.1\r\n\r\n",
        b"GET / HTTP/1.1\r\nHost: a\r\nhost: b\r\n\r\n",
        b"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
        b"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: -1\r\n\r\n",
        b"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n"
        b"Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        b"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip\r\n\r\n",
        b"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
        b"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n",
        b"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nA: " + b"a" * 100_000,
    ],
    ids=lambda data: repr(data[:70]),
)
async def test_invalid_request_is_refused_and_ends_the_connection(server, data):
    reader, _ = await server.connect(data + GET)
    status, refusal = await read_response(reader)
    assert (status, refusal["reason"]) == (400, "invalid_request")
    assert await reader.read() == b""


async def test_repeated_header_fields_are_combined(server):
    reader, _ = await server.connect(b"GET /header HTTP/1.1\r\nA: 1\r\nHost: a\r\na: 3\r\n\r\n")
    assert await read_response(reader) == (200, "1, 3")


async def test_endless_head_is_refused(server):
    reader, _ = await server.connect(b"GET / HTTP/1.1\r\nHost: a\r\nA: " + b"a" * 100_000)
    assert (await read_response(reader))[0] == 431


async def test_continue_is_sent_only_when_the_handler_reads(server):
    head = b"PUT /%s HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"
    reader, writer = await server.connect(head % b"a")
    assert await read_head(reader) == (100, {})
    writer.write(b"ab" + head % b"refuse")
    assert await read_response(reader) == (200, ["/a", "", "ab"])
    assert await read_response(reader) == (410, {})
    assert await reader.read() == b""


async def test_unread_body_is_not_served_and_does_not_destroy_the_response(server):
    body = GET * 20_000
    head = b"PUT /refuse HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % len(body)
    reader, _ = await server.connect(head + body)
    assert await read_response(reader) == (410, {})
    assert await reader.read() == b""


@pytest.mark.parametrize("repeat_count", [1, 300])
async def test_unread_body_that_has_arrived_keeps_the_connection(server, repeat_count):
    """The longer body exceeds the read of the head, but fits in one packet and TLS record."""
    body = GET * repeat_count
    head = b"PUT /refuse HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % len(body)
    reader, _ = await server.connect(head + body + b"GET /last HTTP/1.1\r\nHost: a\r\n\r\n")
    assert await read_response(reader) == (410, {})
    assert await read_response(reader) == (200, ["/last", "", ""])


async def test_response_does_not_wait_for_the_rest_of_an_unread_body(server):
    head = b"PUT /refuse HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % (2 * len(GET))
    reader, _ = await server.connect(head + GET)
    assert await read_response(reader) == (410, {})
    assert await reader.read() == b""


async def test_unread_bodies_share_one_buffer():
    class SilentStream:
        async def receive_into(self, *_):
            await asyncio.sleep(0)
            raise TimeoutError

    connections = [http_connection.HttpConnection(SilentStream(), None, 0) for _ in range(500)]
    for connection in connections:
        connection._unread_bytes = 200_000
    tracemalloc.start()
    try:
        await asyncio.gather(*(connection._skip_arrived_body() for connection in connections))
        assert tracemalloc.get_traced_memory()[1] < len(connections) * 20_000
    finally:
        tracemalloc.stop()


async def test_large_response_waits_for_its_reader_and_head_has_no_body(server):
    reader, _ = await server.connect(
        b"HEAD /large HTTP/1.1\r\nHost: a\r\n\r\nGET /large HTTP/1.0\r\n\r\n"
    )
    other_reader, _ = await server.connect(GET)
    assert (await read_response(other_reader))[0] == 200
    for _ in range(2):
        assert (await read_head(reader))[1]["content-length"] == str(len(LARGE_BODY))
    assert await reader.read() == LARGE_BODY


async def test_closed_connection_interrupts_the_body(server):
    _, writer = await server.connect(b"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nabc")
    writer.close()
    await server.interrupted.wait()


async def test_incomplete_head_times_out(server, monkeypatch):
    monkeypatch.setattr(http_connection, "_HEAD_TIMEOUT_SECONDS", 0.05)
    reader, _ = await server.connect(b"GET / HT")
    with contextlib.suppress(ConnectionResetError):
        assert await reader.read() == b""


async def test_stalled_download_times_out_and_frees_its_connection(monkeypatch):
    monkeypatch.setattr(stream_server, "_MAX_CONNECTION_COUNT", 1)
    monkeypatch.setattr(http_connection, "_RESPONSE_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(http_connection, "_MINIMUM_BYTES_PER_SECOND", 1e12)
    async with run_server() as server:
        stalled_reader, _ = await server.connect(b"GET /large HTTP/1.1\r\nHost: a\r\n\r\n")
        reader, _ = await server.connect(GET)
        assert (await read_response(reader))[0] == 200
        assert len(await stalled_reader.read()) < len(LARGE_BODY)


async def test_client_that_left_gets_no_handshake(tmp_path):
    async with run_server(create_authority().issue_node_files(tmp_path, "node1", [HOST])) as server:
        hello = ssl.MemoryBIO()
        with pytest.raises(ssl.SSLWantReadError):
            server.context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname=HOST).do_handshake()
        # The server shares this event loop, so it sees the ClientHello only together with the FIN.
        with socket.create_connection((HOST, server.port)) as client:
            client.sendall(hello.read())
            client.shutdown(socket.SHUT_WR)
            with contextlib.suppress(ConnectionResetError):
                assert await asyncio.to_thread(client.recv, 1) == b""


async def test_handshakes_pause_while_requests_are_held(tmp_path, monkeypatch):
    tls = create_authority().issue_node_files(tmp_path, "node1", [HOST])
    is_paused, is_drained, sleep = asyncio.Event(), asyncio.Event(), asyncio.sleep

    async def pause_until_drained(seconds):
        if seconds != stream_server._HELD_REQUEST_PAUSE_SECONDS:
            return await sleep(seconds)
        is_paused.set()
        await is_drained.wait()

    monkeypatch.setattr(stream_server, "_HELD_REQUEST_PAUSE_SECONDS", 1234.0)
    monkeypatch.setattr(asyncio, "sleep", pause_until_drained)
    async with run_server(tls, has_held_requests=lambda: not is_drained.is_set()) as server:
        connection = asyncio.create_task(server.connect(GET))
        await asyncio.wait([connection], timeout=0.2)
        assert is_paused.is_set()
        assert not connection.done()
        is_drained.set()
        assert (await read_response((await connection)[0]))[0] == 200
