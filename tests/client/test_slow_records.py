"""A TLS record that arrives slowly is progress, for the node and for the Python client."""

import asyncio
import contextlib
import sys

import numpy as np
import pytest

from fedpace.client.device import AsyncDeviceClient
from fedpace.client.request_body import RequestBody
from fedpace.client.retry import RetryPolicy

IDLE_SECONDS, RECORD_BYTES = 3.0, 16384
PARAMETER_COUNT = 5000
# A record takes 4.8 s. Relay and client share an event loop, so a stall delays both.
SLICE_BYTES, SLICE_SECONDS = 512, 0.15


@pytest.fixture(scope="module")
def connection(start_module_cluster):
    assignments = [f"limits.body_idle_timeout_seconds={IDLE_SECONDS}"]
    options = {"parameter_count": PARAMETER_COUNT, "node_assignments": assignments}
    return start_module_cluster(tls="on", **options).connection


@contextlib.asynccontextmanager
async def open_slow_client(connection, idle_timeout_seconds, *, is_upload):
    """Only the first two records' bytes in the transfer's direction are slow."""
    node_port = int(connection.urls[0].rpartition(":")[2])

    async def copy_bytes(reader, writer, slow_byte_count):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(SLICE_BYTES):
                writer.write(data)
                if slow_byte_count > 0:
                    await asyncio.sleep(SLICE_SECONDS * len(data) / SLICE_BYTES)
                slow_byte_count -= len(data)

    async def relay_connection(reader, writer):
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node_port)
        await asyncio.gather(
            copy_bytes(reader, node_writer, 2 * RECORD_BYTES * is_upload),
            copy_bytes(node_reader, writer, 2 * RECORD_BYTES * (not is_upload)),
        )

    server = await asyncio.start_server(relay_connection, "127.0.0.1")
    with contextlib.closing(server):
        async with AsyncDeviceClient(
            f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}",
            connection.model_name,
            "meter",
            connection.get_device_token("meter"),
            ssl_context=connection.ssl_context,
            proxy=False,
            retry_policy=RetryPolicy(deadline_seconds=0, idle_timeout_seconds=idle_timeout_seconds),
        ) as client:
            yield client


async def test_node_waits_for_a_record_that_is_arriving(connection):
    async with open_slow_client(connection, 120, is_upload=True) as client:
        delta = np.ones(PARAMETER_COUNT, np.float32)
        receipt = await client.upload_update(await client.check_in(), delta, sample_count=1)
    assert receipt.status != "rejected"


@pytest.mark.skipif(sys.platform != "linux", reason="reads Linux's TCP_INFO")
async def test_client_waits_for_a_record_that_is_arriving(connection):
    async with open_slow_client(connection, IDLE_SECONDS, is_upload=False) as client:
        model = await client.download_model(await client.check_in())
    assert len(model.weights) == PARAMETER_COUNT


@pytest.mark.parametrize(
    ("has_short_writes", "expected_lengths"), [(False, [2048, 2952]), (True, [2048, 2048, 904])]
)
async def test_first_write_and_those_of_a_retry_are_short(has_short_writes, expected_lengths):
    class Writer(list):
        transport = None

        async def write(self, piece):
            self.append(len(piece))

    body = RequestBody(bytes(5000), lambda _: None, has_short_writes=has_short_writes)
    await body.write(lengths := Writer())
    assert lengths == expected_lengths
