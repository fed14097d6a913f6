"""One recorder process: apply load until stdin closes, drain, then query every final receipt."""

import asyncio
import contextlib
import functools
import gc
import logging
import random
import sys
import time
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import TypeVar

import msgspec
import uvloop

import fedpace
from fedpace.errors import InputError
from tests.faults.recording.client import RecordingClient
from tests.faults.recording.devices import Fleet, Workload, query_outcome
from tests.faults.recording.probes import Probes
from tests.faults.recording.training import TrainingFleet

# After the last fault has healed, devices get this long for a final response or receipt.
DRAIN_TIMEOUT_SECONDS = 90.0
_Item = TypeVar("_Item")


class RecorderConfig(msgspec.Struct, frozen=True):
    deployment_directory: str
    output_path: str
    name: str
    seed: int
    workload: Workload


async def record_history(config: RecorderConfig) -> None:
    generator = random.Random(f"{config.seed} {config.name}")
    with open(config.output_path, "wb", buffering=1 << 20) as output:
        directory, workload = Path(config.deployment_directory), config.workload
        if not fedpace.__file__.startswith(workload.source_directory):
            raise ImportError(f"{fedpace.__file__} is not in {workload.source_directory}")
        client = RecordingClient(
            directory, output, generator, workload.timeout_seconds, workload.tls_curve
        )
        await client.load_schema()
        fleet_type = TrainingFleet if workload.is_training else Fleet
        fleet = fleet_type(client, workload, config.name, generator)
        await fleet.run_required_sessions()
        print(sum(client.tensor_sizes), flush=True)
        # An earlier load could delay the required sessions of the other recorders.
        await asyncio.to_thread(sys.stdin.readline)
        async with asyncio.TaskGroup() as group:
            observers = [
                group.create_task(_observe_node(client, index))
                for index in range(client.node_count)
            ]
            probes = Probes(
                client, config.name, random.Random(f"probes {config.seed} {config.name}")
            )
            if workload.has_probes:
                observers += map(group.create_task, (probes.read_history(), probes.try_tokens()))
            if workload.follows_credentials:
                observers += map(
                    group.create_task, (_follow_installation(client), probes.try_keys())
                )
            await _apply_load(fleet, workload, group)
            await _run_concurrently(probes.download_until_final, probes.sample_versions(50))
            late_retries = fleet.get_earlier_updates()[:500]
            await _run_concurrently(fleet.upload_until_final, late_retries)
            query_receipt = functools.partial(query_outcome, client, kind="final_receipt")
            await _run_concurrently(query_receipt, fleet.identities)
            await asyncio.sleep(0.5)  # The observers see the last version.
            for observer in observers:
                observer.cancel()
        client.close()


async def _observe_node(client: RecordingClient, node_index: int) -> None:
    """Show when each version appears and when the node serves, even while no device uploads."""
    while True:
        await client.check_in("observer", node_index)
        await asyncio.sleep(0.1)


async def _follow_installation(client: RecordingClient) -> None:
    while True:
        await asyncio.sleep(0.2)
        # The directory is absent for a moment while an import replaces it.
        with contextlib.suppress(OSError, InputError):
            client.reload_connection()


async def _apply_load(fleet: Fleet, workload: Workload, group: asyncio.TaskGroup) -> None:
    """Start sessions at a fixed rate, whatever the latency, up to a bound on open sessions."""
    input_closed = asyncio.ensure_future(asyncio.to_thread(sys.stdin.read))
    sessions: set[asyncio.Task[None]] = set()
    max_session_count = max(50, 2 * workload.sessions_per_second)
    next_start = time.monotonic()
    while not input_closed.done():
        await asyncio.sleep(0.01)
        while next_start < time.monotonic():
            next_start += 1 / workload.sessions_per_second
            if len(sessions) < max_session_count:
                session = group.create_task(fleet.run_session())
                sessions.add(session)
                session.add_done_callback(sessions.discard)
    if sessions:
        await asyncio.wait(sessions, timeout=DRAIN_TIMEOUT_SECONDS)
    for session in list(sessions):
        session.cancel()


async def _run_concurrently(
    function: Callable[[_Item], Awaitable[object]], items: Iterable[_Item]
) -> None:
    """Stop at the first call that times out. The checks report what is then missing."""
    iterator = iter(items)

    async def consume_items() -> None:
        with contextlib.suppress(TimeoutError):
            for item in iterator:
                async with asyncio.timeout(DRAIN_TIMEOUT_SECONDS):
                    await function(item)

    await asyncio.gather(*(consume_items() for _ in range(64)))


if __name__ == "__main__":
    gc.set_threshold(50_000, 20, 100)  # A full collection would look like a stall of the cluster.
    # uvloop logs a traceback whenever a TLS connection is reset. Tasks raise in their group.
    logging.getLogger("asyncio").addFilter(lambda record: record.exc_info is None)
    uvloop.run(record_history(msgspec.json.decode(sys.argv[1], type=RecorderConfig)))
