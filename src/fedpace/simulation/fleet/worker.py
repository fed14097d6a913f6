"""A process that hosts many devices on one event loop.

It sends None when it is ready and receives the FleetClock. It then sends FleetActivity reports, and
last a WorkerResult or a WorkerFailure. It exits when the supervisor closes the pipe.
"""

import asyncio
import contextlib
import gc
from collections import Counter
from dataclasses import dataclass
from multiprocessing.connection import Connection as Pipe
from pathlib import Path

import psutil
import uvloop

from fedpace.client.device import AsyncDeviceClient
from fedpace.client.retry import RetryPolicy, TransientError
from fedpace.client.transport import create_session
from fedpace.deployment.connection import load_connection
from fedpace.errors import FedpaceError
from fedpace.runtime.loop_errors import log_loop_error
from fedpace.simulation.devices import create_devices, format_cohort_name
from fedpace.simulation.fleet.device import DeviceHost, FleetClock, SimulatedDevice
from fedpace.simulation.fleet.model_cache import ModelCache
from fedpace.simulation.fleet.reports import FleetActivity, WorkerFailure, WorkerResult
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.registry import create_task

# Retries run in wall time, where a second can be minutes of the scenario.
RETRY_POLICY = RetryPolicy(deadline_seconds=120.0, maximum_backoff_seconds=2.0)


@dataclass(frozen=True)
class WorkerConfig:
    admin_directory: Path
    cache_directory: Path
    scenario: Scenario
    device_indexes: range
    report_interval_seconds: float
    concurrent_lookup_count: int
    concurrent_request_count: int


def run_worker(pipe: Pipe, config: WorkerConfig) -> None:
    # A collection would write to every inherited object, and so copy the shared pages.
    gc.freeze()
    with contextlib.suppress(EOFError, ConnectionError):
        try:
            pipe.send(uvloop.run(_run_devices(config, pipe)))
        except* (FedpaceError, OSError) as errors:
            error: BaseException = errors
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            pipe.send(WorkerFailure(str(error)))


async def _run_devices(config: WorkerConfig, pipe: Pipe) -> WorkerResult:
    asyncio.get_running_loop().set_exception_handler(log_loop_error)
    scenario, connection = config.scenario, load_connection(config.admin_directory)
    task = create_task(scenario.task, scenario.seed)
    cache = ModelCache(config.cache_directory, 4 * task.schema.size)
    request_slots = asyncio.Semaphore(config.concurrent_request_count)
    host = DeviceHost(scenario, task, cache, request_slots=request_slots)
    uses_tls = any(url.startswith("https:") for url in connection.urls)

    def count_retry(_: TransientError) -> None:
        host.activity.retry_count += 1

    def send_activity() -> None:
        pipe.send(host.activity)
        host.activity = FleetActivity()

    async def send_reports() -> None:
        while True:
            await asyncio.sleep(config.report_interval_seconds)
            send_activity()

    async with create_session() as session:
        devices = []
        for model in create_devices(scenario, task, config.device_indexes):
            client = AsyncDeviceClient(
                connection.urls,
                connection.model_name,
                model.device_id,
                connection.get_device_token(model.device_id),
                session=session,
                ssl_context=connection.ssl_context if uses_tls else None,
                proxy=False,
                retry_policy=RETRY_POLICY,
                on_retry=count_retry,
                schema=task.schema,
                cohort=format_cohort_name(scenario, scenario.cohorts[model.cohort_index]),
            )
            devices.append(SimulatedDevice(host, model, client))
        pipe.send(None)
        clock: FleetClock = pipe.recv()
        outcome_counts: Counter[str] = Counter()
        unchecked_devices = iter(devices)

        async def check_receipts() -> None:
            for device in unchecked_devices:
                await device.check_receipts(outcome_counts)

        async with asyncio.TaskGroup() as group:
            reporter = group.create_task(send_reports())
            async with host.report_tasks:
                await asyncio.wait(
                    [group.create_task(item.run_schedule(clock)) for item in devices]
                )
            await clock.sleep_until(scenario.duration_seconds)
            send_activity()
            lookups = range(config.concurrent_lookup_count)
            await asyncio.wait([group.create_task(check_receipts()) for _ in lookups])
            reporter.cancel()
    return WorkerResult(outcome_counts, psutil.Process().memory_full_info().uss)
