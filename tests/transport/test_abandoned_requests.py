"""A request whose client has left does not keep its connection slot."""

import asyncio
import contextlib

import pytest

from fedpace.server.activity import Activity
from fedpace.server.http.request_queue import RequestQueue
from fedpace.server.http.routing import Route, Router
from fedpace.server.ingest.memory_budget import MemoryBudget
from fedpace.transport import stream_server
from fedpace.transport.http.messages import Response
from fedpace.transport.http.server import serve_http
from tests.support.waiting import wait_until_async

# Below the 20 s after which a wait for memory ends by itself.
TIMEOUT_SECONDS = 15


@contextlib.asynccontextmanager
async def serve_two_connections(monkeypatch, handle_upload, upload_path="/upload"):
    """Yield a function that sends a request on a new connection."""
    monkeypatch.setattr(stream_server, "_MAX_CONNECTION_COUNT", 2)
    router, listener = Router(Activity()), stream_server.create_listener("127.0.0.1", 0)
    routes = [
        Route("upload", upload_path, {"GET": handle_upload}),
        Route("ready", "/ready", {"GET": lambda _: asyncio.sleep(0, Response(200, [], b""))}),
    ]
    router.open_routes(routes, lambda: False)
    server = asyncio.create_task(
        serve_http(router.handle_request, listener, tls=None, max_discard_bytes=0)
    )

    async def send_request(path, header="accept: */*"):
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        stack.callback(writer.close)
        writer.write(f"GET {path} HTTP/1.1\r\nhost: node\r\n{header}\r\n\r\n".encode())
        return reader, writer

    try:
        with contextlib.ExitStack() as stack:
            yield send_request
    finally:
        server.cancel()
        await asyncio.wait([server])


async def read_status(reader):
    return int((await asyncio.wait_for(reader.readline(), TIMEOUT_SECONDS)).split()[1])


@pytest.mark.parametrize("resource", ["admission", "memory"])
async def test_abandoned_request_frees_its_connection_slot(monkeypatch, resource):
    memory, admissions, waiting_requests = MemoryBudget(1), [], []

    def hold_first_requests(_):
        if resource == "admission" and len(admissions) < 2:
            admissions.append(asyncio.get_running_loop().create_future())
            return admissions[-1]
        return None

    async def handle_upload(request):
        waiting_requests.append(request)
        await memory.acquire_bytes(1, is_body_complete=False)
        return Response(200, [], b"")

    monkeypatch.setattr(RequestQueue, "acquire_admission", hold_first_requests)
    await memory.acquire_bytes(1, is_body_complete=False)
    async with serve_two_connections(monkeypatch, handle_upload) as send_request:
        _, abandoning_writer = await send_request("/upload")
        waiting_reader, _ = await send_request("/upload")
        await wait_until_async(lambda: len(admissions) + len(waiting_requests) == 2)
        abandoning_writer.close()
        reader, _ = await send_request("/ready")
        assert await read_status(reader) == 200
        # The refusal released no memory, and the client that stayed is still served.
        assert memory.is_contended() == (resource == "memory")
        memory.release_bytes(1)
        for admission in admissions:
            if not admission.done():
                admission.set_result(None)
        assert await read_status(waiting_reader) == 200
