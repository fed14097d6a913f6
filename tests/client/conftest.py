"""Scripted nodes, and clients for them."""

import asyncio
import contextlib
import re
from types import SimpleNamespace

import pytest

from fedpace.client.device import AsyncDeviceClient
from fedpace.client.retry import RetryPolicy
from tests.support.protocol_vectors import format_response

QUICK_RETRIES = RetryPolicy(deadline_seconds=30, initial_backoff_seconds=0.001)


class ScriptedNodes:
    """Two nodes that answer from one list, one response per connection. A future delays one."""

    def __init__(self):
        self.responses, self.requests, self.urls = [], [], []
        self.readiness_response, self.probe_count = format_response(200, "{}"), 0
        self.expect_response = b"HTTP/1.1 100 Continue\r\n\r\n"

    async def handle_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            if head.startswith("GET /ready"):
                self.probe_count += 1
                response = self.readiness_response
            else:
                headers = dict(re.findall(r"\n(.*?): (.*)\r", head.lower()))
                if "expect" in headers:
                    writer.write(self.expect_response)
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                self.requests.append(SimpleNamespace(head=head, headers=headers, body=body))
                response = self.responses.pop(0)
            response = response if isinstance(response, bytes) else await response
            writer.write(response.replace(b"\r\n", b"\r\nConnection: close\r\n", 1))

    def get_headers(self, name):
        return [request.headers.get(name) for request in self.requests]


@pytest.fixture
async def nodes():
    nodes = ScriptedNodes()
    servers = [await asyncio.start_server(nodes.handle_connection, "127.0.0.1") for _ in range(2)]
    nodes.urls = [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]
    yield nodes
    for server in servers:
        server.close()


@pytest.fixture
async def create_client(nodes):
    async with contextlib.AsyncExitStack() as stack:

        def create(*responses, device_id="meter", **options):
            nodes.responses.extend(responses)
            options.setdefault("retry_policy", QUICK_RETRIES)
            client = AsyncDeviceClient(nodes.urls, "model", device_id, "secret", **options)
            stack.push_async_exit(client)
            return client

        yield create
