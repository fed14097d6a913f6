"""Faults of one worker process, while the rest of its node continues."""

import asyncio
import contextlib
import random
import time
from collections.abc import Iterator

import psutil

from tests.faults.injection.cluster import Cluster
from tests.faults.injection.faults import Fault, get_failpoint_faults, restart_nodes
from tests.faults.injection.node import Node
from tests.faults.recording.client import RecordingClient

# A node kills a worker that has been silent for 10 s.
_LONG_PAUSE_SECONDS = 20.0
_REPLACEMENT_TIMEOUT_SECONDS = 15.0
# Enough that every worker has some.
_CONNECTION_COUNT = 16


def kill_worker(cluster: Cluster) -> None:
    node = cluster.choose_node()
    workers = node.get_processes("worker")
    with cluster.record_fault("kill_worker", node):
        worker = cluster.generator.choice(workers)
        worker.kill()
        _wait_for_workers(cluster, node, len(workers), worker)


def pause_worker(cluster: Cluster) -> None:
    """The worker resumes with its open files, its cache and its requests of several seconds ago."""
    with _pause_worker(cluster, cluster.choose_node()):
        cluster.supervise_nodes(2, 8)


def keep_worker_paused(cluster: Cluster) -> None:
    """Outlast the resolution deadline. The node must replace the worker meanwhile."""
    node = cluster.get_publisher()
    worker_count = len(node.get_processes("worker"))
    with _pause_worker(cluster, node) as worker:
        cluster.supervise_nodes(_LONG_PAUSE_SECONDS, _LONG_PAUSE_SECONDS)
        _wait_for_workers(cluster, node, worker_count, worker)


def crash_worker_at_failpoint(cluster: Cluster, name: str) -> None:
    """Unlike `crash_at_failpoint`, leave the node's other processes running."""
    if node := cluster.wait_for_failpoint(name):
        with cluster.record_fault(f"crash_worker_at:{name}", node):
            for process in node.get_processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    if process.status() == psutil.STATUS_STOPPED:
                        process.kill()
            time.sleep(1)
            if not node.get_processes():  # The ledger process has reached the failpoint.
                restart_nodes(cluster, f"crash_at:{name}", [node])


def revoke_beside_paused_worker(cluster: Cluster) -> None:
    """A worker misses a revocation, and resumes with requests that were sent after it."""
    node, name = cluster.choose_node(), f"paused-{len(cluster.run.events)}"

    async def send_requests(client: RecordingClient, version: int) -> None:
        # Downloads, which a worker can answer without the ledger process.
        downloads = (
            client.download_model(name, version, node_index=node.index)
            for _ in range(_CONNECTION_COUNT)
        )
        await asyncio.gather(*downloads)

    async def record_requests(client: RecordingClient, observer: RecordingClient) -> None:
        await client.load_schema()
        version = (await client.check_in(name, node.index)).response.version or 0
        await send_requests(client, version)
        with _pause_worker(cluster, node):
            cluster.operator.revoke_device(name)
            await observer.check_in("observer", node.index)
            requests = asyncio.create_task(send_requests(client, version))
            await asyncio.sleep(0.5)
        await requests

    async def run_clients() -> None:
        installation = cluster.operator.directory
        with (
            cluster.operator.credentials_lock,
            installation.with_name(f"requests-{name}.jsonl").open("wb") as output,
            contextlib.ExitStack() as stack,
        ):
            clients = [
                RecordingClient(installation, output, random.Random(seed), 10) for seed in range(2)
            ]
            for client in clients:
                stack.callback(client.close)
            await record_requests(*clients)

    asyncio.run(run_clients())


@contextlib.contextmanager
def _pause_worker(cluster: Cluster, node: Node) -> Iterator[psutil.Process]:
    worker = cluster.generator.choice(node.get_processes("worker"))
    with cluster.record_fault("pause_worker", node):
        worker.suspend()
        try:
            yield worker
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                worker.resume()


def _wait_for_workers(cluster: Cluster, node: Node, count: int, lost: psutil.Process) -> None:
    deadline = time.monotonic() + _REPLACEMENT_TIMEOUT_SECONDS
    while len(workers := node.get_processes("worker")) != count or lost in workers:
        if time.monotonic() > deadline:
            raise TimeoutError(f"node {node.index} has {workers}, expected {count} without {lost}")
        cluster.supervise_nodes(0.1, 0.1)


SIGNAL_FAULTS: list[Fault] = [kill_worker, pause_worker, revoke_beside_paused_worker]
FAULTS: list[Fault] = [
    *SIGNAL_FAULTS,
    *SIGNAL_FAULTS,
    keep_worker_paused,
    *get_failpoint_faults(crash_worker_at_failpoint, "upload.", "extent.after_write"),
]
