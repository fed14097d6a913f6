"""Compares the client's failover and resumption with the alternatives in journal/clients.md.

Run it from the repository's root: python -m experiments.client_transfers
"""

import asyncio
import math
import random
import signal
import tempfile
import time
from pathlib import Path

import numpy as np

from fedpace.client.device import AsyncDeviceClient
from fedpace.client.device_transfers import Upload
from fedpace.client.retry import RetryPolicy
from fedpace.client.transport import create_session
from fedpace.deployment.launcher import LocalCluster
from tests.support.installations import create_test_installation
from tests.support.lossy_proxy import run_proxies

PAYLOAD = np.ones(50_000, "<f4").tobytes()
POLICIES = {
    "timeout_2s": RetryPolicy(failover_seconds=math.inf, idle_timeout_seconds=2),
    "timeout_20s": RetryPolicy(failover_seconds=math.inf, idle_timeout_seconds=20),
    "readiness_probe": RetryPolicy(),
}


def create_client(connection, urls, **options):
    device_id = f"meter-{random.getrandbits(64)}"
    token = connection.gateway_token
    return AsyncDeviceClient(urls, connection.model_name, device_id, token, **options)


async def measure_uploads(connection, offer, policy, device_count):
    retries, start_seconds = [], time.monotonic()

    async def upload_payload(session):
        options = {"session": session, "retry_policy": policy, "on_retry": retries.append}
        client = create_client(connection, connection.urls, **options)
        receipt = await client.upload_payload(offer, PAYLOAD, sample_count=1)
        if receipt.status != "pending":
            raise AssertionError(receipt)
        return time.monotonic() - start_seconds

    async with create_session() as session:
        seconds = await asyncio.gather(*(upload_payload(session) for _ in range(device_count)))
    return f"p99_seconds={np.percentile(seconds, 99):.1f} retry_count={len(retries)}"


async def pause_process(process, pause_seconds):
    process.send_signal(signal.SIGSTOP)
    try:
        await asyncio.sleep(pause_seconds)
    finally:
        process.send_signal(signal.SIGCONT)


async def measure_lossy_link(connection, offer, mean_bytes, is_resumed):
    """Return the bytes on the link per upload, where connection lengths are exponential."""
    generator, upload_count = random.Random(1), 40
    build_exchange = Upload._build_exchange

    def restart_upload(upload):
        upload._offset = 0
        return build_exchange(upload)

    Upload._build_exchange = build_exchange if is_resumed else restart_upload
    with run_proxies(
        connection.urls, lambda: math.ceil(generator.expovariate(1 / mean_bytes))
    ) as proxies:
        urls, policy = [proxy.url for proxy in proxies], RetryPolicy(maximum_backoff_seconds=0.03)
        for _ in range(upload_count):
            async with create_client(connection, urls, retry_policy=policy) as client:
                await client.upload_payload(offer, PAYLOAD, sample_count=1)
    Upload._build_exchange = build_exchange
    return sum(proxy.byte_count for proxy in proxies) // upload_count


async def run_experiments(cluster):
    connection = cluster.connection
    async with create_client(connection, connection.urls) as client:
        offer = await client.check_in()
    for mean_bytes in (1_000_000, 200_000, 70_000):
        for is_resumed in (False, True):
            byte_count = await measure_lossy_link(connection, offer, mean_bytes, is_resumed)
            print(f"{mean_bytes=} {is_resumed=} bytes_per_upload={byte_count}", flush=True)
    for chunk_bytes in (None, 16384, 2048):
        with run_proxies(connection.urls[:1], lambda: 1 << 40) as (proxy,):
            async with create_client(connection, proxy.url, chunk_bytes=chunk_bytes) as client:
                await client.download_model(offer)
                download_bytes = proxy.byte_count
                await client.upload_payload(offer, PAYLOAD, sample_count=1)
        print(f"{chunk_bytes=} {download_bytes=} upload_bytes={proxy.byte_count - download_bytes}")
    for _ in range(3):
        for name, policy in POLICIES.items():
            pause = asyncio.create_task(pause_process(cluster.processes["node3"], 3600))
            print("paused", name, await measure_uploads(connection, offer, policy, 100), flush=True)
            pause.cancel()
            await asyncio.sleep(1)
            await asyncio.to_thread(cluster.wait_until_ready)


async def run_slow_link_experiment(cluster):
    """The kernel accepts the body at once, and the answer comes after 8 s (200 kbit/s)."""
    connection = cluster.connection
    host, port = connection.urls[0].removeprefix("http://").split(":")

    async def copy_stream(reader, writer):
        try:
            while data := await reader.read(2500):
                writer.write(data)
                await asyncio.sleep(len(data) / 25_000)
        except OSError:
            pass
        finally:
            writer.close()

    async def forward_connection(reader, writer):
        target_reader, target_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    server = await asyncio.start_server(forward_connection, "127.0.0.1")
    urls = [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"] * 3
    for _ in range(3):
        for name, policy in POLICIES.items():
            retries, start_seconds = [], time.monotonic()
            options = {"retry_policy": policy, "on_retry": retries.append}
            async with create_client(connection, urls, **options) as client:
                await client.upload_payload(await client.check_in(), PAYLOAD, sample_count=1)
            seconds = time.monotonic() - start_seconds
            print(f"slow_link {name} {seconds=:.1f} retry_count={len(retries)}", flush=True)
    server.close()
    await asyncio.sleep(1)  # The forwarding tasks end.


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        create_test_installation(
            Path(directory),
            node_count=3,
            parameter_count=50_000,
            settings=["minimum_interval_seconds=3600"],
        )
        with LocalCluster(Path(directory)) as local_cluster:
            asyncio.run(run_experiments(local_cluster))
            asyncio.run(run_slow_link_experiment(local_cluster))
