"""The latency that a network alone adds to an upload: a cycle's transfers, with no other work.

A relay answers a download, and copies each upload to a peer. It then makes one more round trip to
the peer, as a ledger append does. It parses, hashes, encrypts and stores nothing.
"""

import asyncio
import random
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import Annotated

import msgspec
import uvloop
from typer import Option

from benchmarks import options
from benchmarks.load.results import LoadResult
from benchmarks.report import print_report, summarize_cycles
from fedpace.deployment.limits import raise_open_file_limit
from fedpace.runtime.allocator import configure_allocator

# A model of 50,000 values in float16, and its update in int8.
_WEIGHTS, _PAYLOAD = bytes(100_000), bytes(50_004)
_BUFFER_BYTES = 1 << 20
# A request is one of these bytes. The last two are followed by a payload.
_PING, _DOWNLOAD, _UPLOAD, _COPY = b"P", b"D", b"U", b"C"

_Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
_Port = Annotated[int, Option(help="Of every relay.")]


def serve_relay(host: str, peer_host: str, port: _Port = 8790) -> None:
    """Listen on `host`, and relay uploads to the same command on `peer_host`, until stopped."""
    configure_allocator()
    raise_open_file_limit()
    uvloop.run(_serve_relay(host, peer_host, port))


def measure_relays(
    hosts: list[str],
    output_path: Annotated[Path, Option("--output", help="Where to write the result.")],
    rate: Annotated[float, Option(min=1, help="Poisson cycles per second.")] = 400,
    duration_seconds: options.DurationSeconds = 30,
    port: _Port = 8790,
) -> None:
    """Send cycles to the relays on `hosts`, each on a new connection."""
    configure_allocator()
    raise_open_file_limit()
    result = uvloop.run(_send_cycles(hosts, port, rate, duration_seconds))
    output_path.write_bytes(msgspec.json.encode(result))
    print_report(summarize_cycles(result, 0, duration_seconds))


async def _send_request(connection: _Connection, request: bytes) -> None:
    reader, writer = connection
    writer.writelines([request, _PAYLOAD] if request in (_UPLOAD, _COPY) else [request])
    await reader.readexactly(len(_WEIGHTS) if request == _DOWNLOAD else 1)


async def _serve_relay(host: str, peer_host: str, port: int) -> None:
    idle_connections: list[_Connection] = []

    async def copy_upload() -> None:
        if idle_connections:
            connection = idle_connections.pop()
        else:
            connection = await asyncio.open_connection(peer_host, port)
        await _send_request(connection, _COPY)
        await _send_request(connection, _PING)
        idle_connections.append(connection)

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(asyncio.IncompleteReadError, ConnectionError):
            while request := await reader.read(1):
                if request in (_UPLOAD, _COPY):
                    await reader.readexactly(len(_PAYLOAD))
                if request == _UPLOAD:
                    await copy_upload()
                writer.write(_WEIGHTS if request == _DOWNLOAD else _PING)

    server = await asyncio.start_server(
        serve_connection, host, port, limit=_BUFFER_BYTES, backlog=4096
    )
    await server.serve_forever()


async def _send_cycles(
    hosts: list[str], port: int, rate: float, duration_seconds: int
) -> LoadResult:
    result, start_time = LoadResult(), time.monotonic()

    def record_latency(name: str, request_time: float) -> None:
        now = time.monotonic()
        result.add_latency(name, now - start_time, now - request_time)

    async def run_cycle(cycle_time: float) -> None:
        connection = await asyncio.open_connection(random.choice(hosts), port, limit=_BUFFER_BYTES)
        with closing(connection[1]):
            await _send_request(connection, _PING)
            record_latency("check_in", cycle_time)
            await _send_request(connection, _DOWNLOAD)
            upload_time = time.monotonic()
            await _send_request(connection, _UPLOAD)
        record_latency("acknowledgement", upload_time)
        record_latency("cycle", cycle_time)

    cycle_time = start_time
    async with asyncio.TaskGroup() as group:
        while (cycle_time := cycle_time + random.expovariate(rate)) < start_time + duration_seconds:
            await asyncio.sleep(cycle_time - time.monotonic())
            group.create_task(run_cycle(cycle_time))
    return result
