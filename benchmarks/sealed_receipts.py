"""Queries of receipts in a long sealed history. Every answer is checked."""

import asyncio
import json
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import numpy as np
import uvloop
from numpy.typing import NDArray
from typer import Option

from benchmarks import installation, options
from benchmarks.generated_receipts import (
    Queries,
    Workload,
    compute_update_digest,
    generate_receipts,
)
from benchmarks.load.http import ConnectionPool, Request
from benchmarks.load.results import CheckFailedError
from benchmarks.report import print_report
from benchmarks.resources import create_memory_sampler, split_cpus
from fedpace.deployment.connection import Connection
from fedpace.protocol.tokens import Role

_CONCURRENCY, _TIMEOUT_SECONDS = 192, 15.0


def measure_receipts(
    seal_count: Annotated[int, Option("--seals", min=4)] = 100,
    receipts_per_seal: Annotated[int, Option(min=100)] = 80_000,
    device_count: options.DeviceCount = 1_000_000,
    max_delay: Annotated[int, Option(min=1, help="In seals, for a tenth of the updates.")] = 30,
    node_count: options.NodeCount = 1,
    duration_seconds: options.DurationSeconds = 6,
    seed: options.Seed = 0,
    parent_directory: options.ParentDirectory = None,
) -> None:
    """Ask the last node for late, absent and on-time receipts, each just after a restart."""
    workload = Workload(seal_count, receipts_per_seal, device_count, max_delay, seed)
    queries: Queries = {}
    report: dict[str, float] = {}

    def prepare_history(directory: Path) -> None:
        queries.update(generate_receipts(directory, workload))

    arguments = [f"--nodes={node_count}", "--parameter-count=64", "--tls=on"]
    with installation.run_local_cluster(
        parent_directory, split_cpus(0)[0], arguments, prepare_history
    ) as cluster:
        name, url = list(cluster.connection.node_urls.items())[-1]
        with create_memory_sampler(lambda: installation.get_process_ids(cluster)) as memory:
            for kind, rows in queries.items():
                cluster.kill_node(name)
                cluster.start_node(name)
                cluster.wait_until_ready()
                figures = uvloop.run(send_queries(cluster.connection, url, rows, duration_seconds))
                report |= {f"{kind}_{key}": value for key, value in figures.items()}
    print_report(report | {"peak_memory_mib": round(memory.peak)})


async def send_queries(
    connection: Connection, url: str, rows: NDArray[np.int64], duration_seconds: float
) -> dict[str, float]:
    """Return the rate and the latency of a closed loop, from its first request on."""
    pool, latencies, failures = ConnectionPool(url, connection.ssl_context), [], Counter[str]()
    headers = f"Authorization: Bearer {connection.select_token(Role.GATEWAY)}\r\n"
    remaining_rows, start_seconds = iter(rows.tolist()), time.monotonic()

    async def send_requests() -> None:
        for device_index, base_version, version in remaining_rows:
            if (request_seconds := time.monotonic()) > start_seconds + duration_seconds:
                return
            path = f"/v1/models/{connection.model_name}/updates/{base_version}/meter-{device_index}"
            try:
                response = await pool.send_request(Request("GET", path, headers), _TIMEOUT_SECONDS)
            except OSError:
                response = None
            if response is None or response.status in (429, 503):
                failures["failure_count"] += 1
                continue
            check_answer(json.loads(response.body), device_index, base_version, version)
            latencies.append(time.monotonic() - request_seconds)

    await asyncio.gather(*(send_requests() for _ in range(_CONCURRENCY)))
    return {
        "per_second": round(len(latencies) / (time.monotonic() - start_seconds)),
        "max_seconds": round(max(latencies, default=_TIMEOUT_SECONDS), 2),
        **failures,
    }


def check_answer(
    fields: dict[str, object], device_index: int, base_version: int, version: int
) -> None:
    digest = compute_update_digest(device_index, base_version).hex()
    expected = {"status": "applied", "version": version, "digest": digest}
    if not (expected if version >= 0 else {"reason": "not_found"}).items() <= fields.items():
        raise CheckFailedError(f"{device_index=} {base_version=} {version=} got {fields}")
