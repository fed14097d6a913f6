"""At the limit of connections, an operator still gets an answer, and no slot is held for ever."""

import asyncio

from fedpace.transport import stream_server
from fedpace.transport.http import connection
from fedpace.transport.http.messages import Response
from tests.support.waiting import wait_until_async
from tests.transport.test_abandoned_requests import read_status, serve_two_connections

DEVICE_PATH = "/v1/models/default/updates"


async def test_longest_idle_connection_makes_room(monkeypatch):
    monkeypatch.setattr(stream_server, "_MIN_IDLE_SECONDS", 0.0)
    monkeypatch.setattr(stream_server, "MAX_WAIT_SECONDS", 1000)
    started, finished = asyncio.Event(), asyncio.Event()

    async def handle_upload(_):
        started.set()
        await finished.wait()
        return Response(200, [], b"")

    async with serve_two_connections(monkeypatch, handle_upload) as send_request:
        busy_reader, _ = await send_request("/upload")
        await started.wait()
        for _ in range(3):
            assert await read_status((await send_request("/ready"))[0]) == 200
        finished.set()
        assert await read_status(busy_reader) == 200


async def test_operator_is_answered_and_a_device_refused_while_every_slot_is_busy(monkeypatch):
    requests = []

    async def handle_upload(request):
        requests.append(request)
        await asyncio.Event().wait()

    async with serve_two_connections(monkeypatch, handle_upload) as send_request:
        for _ in range(2):
            await send_request("/upload")
        await wait_until_async(lambda: len(requests) == 2)
        device_reader, _ = await send_request(DEVICE_PATH)
        operator_reader, _ = await send_request("/ready")
        assert (await read_status(device_reader), await read_status(operator_reader)) == (503, 200)


async def test_refused_request_cannot_keep_its_connection_by_sending_slowly(monkeypatch):
    monkeypatch.setattr(connection, "_RESPONSE_TIMEOUT_SECONDS", 0.5)
    async with serve_two_connections(monkeypatch, None) as send_request:
        reader, writer = await send_request("/ready\x00")
        assert await read_status(reader) == 400
        for _ in range(300):
            writer.write(b"x")
            await asyncio.sleep(0.05)
            if writer.is_closing():
                break
        assert writer.is_closing()


async def test_operator_does_not_wait_for_a_backlog_that_drains_slowly(monkeypatch):
    async def handle_upload(_):
        await asyncio.sleep(1)
        return Response(200, [], b"")

    async with serve_two_connections(monkeypatch, handle_upload, DEVICE_PATH) as send_request:
        readers = [(await send_request(DEVICE_PATH, "connection: close"))[0] for _ in range(100)]
        assert await read_status((await send_request("/ready"))[0]) == 200
        assert await read_status(readers[-1]) == 503
