"""Runs a scenario against an installation, and samples held-out quality as the model improves."""

import asyncio
import contextlib
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Protocol

from fedpace.client.device import AsyncDeviceClient
from fedpace.client.rollout import change_device_labels
from fedpace.deployment.connection import Connection
from fedpace.deployment.sources import create_admin_client, create_gateway_client
from fedpace.errors import InputError, UnavailableError
from fedpace.protocol.labels import LabelSet
from fedpace.simulation.devices import DeviceFactory
from fedpace.simulation.fleet.capacity import check_capacity, compute_request_limit
from fedpace.simulation.fleet.device import FleetClock
from fedpace.simulation.fleet.pool import FleetProcesses
from fedpace.simulation.fleet.reports import (
    FleetActivity,
    FleetResult,
    Sample,
    WorkerResult,
    compute_median,
)
from fedpace.simulation.fleet.worker import RETRY_POLICY, WorkerConfig
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task
from fedpace.simulation.tasks.registry import create_task

_MONITOR_DEVICE_ID = "fedpace-fleet-monitor"
_MINIMUM_SAMPLE_INTERVAL_SECONDS = 0.5
_REPORTS_PER_SECOND = 1000  # Over all workers.
# Over all workers, but one each at least. All devices at once overloaded three nodes.
_CONCURRENT_LOOKUP_COUNT = 128
_MIB = 1 << 20


class FleetObserver(Protocol):
    def show_message(self, message: str) -> None: ...

    def show_sample(self, sample: Sample) -> None: ...


def run_fleet(
    connection: Connection,
    scenario: Scenario,
    process_count: int,
    observer: FleetObserver,
    on_time: Callable[[float], Awaitable[None]] | None = None,
) -> FleetResult:
    """Run to the end, and check every receipt. `on_time` gets the fleet time of each sample."""
    task = create_task(scenario.task, scenario.seed)
    model_bytes = 4 * task.schema.size
    check_capacity(process_count, scenario.device_count, model_bytes)
    request_limit = compute_request_limit(process_count, scenario.device_count, model_bytes)
    _check_schema(connection, scenario, task)
    if labels := DeviceFactory(scenario, task).get_labels():
        asyncio.run(_store_labels(connection, labels))
    observer.show_message(
        f"Starting {scenario.device_count:,} devices in {process_count:,} "
        f"process{'es' * (process_count > 1)}: {scenario.duration_seconds / 3600:.3g} h of fleet "
        f"time in {scenario.duration_seconds / scenario.time_scale:,.0f} s"
    )
    with (
        tempfile.TemporaryDirectory(prefix="fedpace-fleet-") as cache_directory,
        contextlib.closing(FleetProcesses()) as pool,
    ):
        configs = [
            WorkerConfig(
                connection.admin_directory,
                Path(cache_directory),
                scenario,
                range(index, scenario.device_count, process_count),
                max(process_count / _REPORTS_PER_SECOND, 0.1),
                max(_CONCURRENT_LOOKUP_COUNT // process_count, 1),
                request_limit,
            )
            for index in range(process_count)
        ]
        pool.start_workers(configs)
        return asyncio.run(_Monitor(connection, scenario, task, observer, on_time).run_pool(pool))


async def _store_labels(connection: Connection, labels: dict[str, LabelSet]) -> None:
    async with create_admin_client(connection) as client:
        await change_device_labels(client, labels)


def _check_schema(connection: Connection, scenario: Scenario, task: Task) -> None:
    with create_gateway_client(connection, _MONITOR_DEVICE_ID, deadline_seconds=10.0) as client:
        schema = client.get_schema()
    if schema != task.schema:
        raise InputError(
            f"model {connection.model_name!r} ({schema.size:,} values) does not have the tensors "
            f"of task {scenario.task.name!r} ({task.schema.size:,} values); "
            "name its task with --set task.name=, or create the installation with "
            "`fedpace init --scenario`"
        )


class _Monitor:
    def __init__(
        self,
        connection: Connection,
        scenario: Scenario,
        task: Task,
        observer: FleetObserver,
        on_time: Callable[[float], Awaitable[None]] | None,
    ) -> None:
        self._scenario, self._task = scenario, task
        self._observer, self._on_time = observer, on_time
        self._client = AsyncDeviceClient(
            connection.urls,
            connection.model_name,
            _MONITOR_DEVICE_ID,
            connection.gateway_token,
            ssl_context=connection.ssl_context,
            proxy=False,
            retry_policy=RETRY_POLICY,
        )
        self._total, self._recent = FleetActivity(), FleetActivity()
        self._samples: list[Sample] = []
        self._sample_seconds = time.monotonic()

    async def run_pool(self, pool: FleetProcesses) -> FleetResult:
        async with self._client:
            await self._take_sample(0.0)
            clock = FleetClock(time.monotonic(), self._scenario.time_scale)
            workers = asyncio.create_task(pool.run_workers(clock, self._record_activity))
            sampler = asyncio.create_task(self._take_samples(clock))
            try:
                _, results = await asyncio.gather(sampler, workers)
            finally:
                sampler.cancel()
                workers.cancel()
                await asyncio.wait([sampler, workers])
        return self._create_result(results)

    def _record_activity(self, activity: FleetActivity) -> None:
        self._total.merge_activity(activity)
        self._recent.merge_activity(activity)

    async def _take_samples(self, clock: FleetClock) -> None:
        duration_seconds = self._scenario.duration_seconds
        interval_seconds = max(
            self._scenario.evaluation_interval_seconds,
            _MINIMUM_SAMPLE_INTERVAL_SECONDS * clock.time_scale,
        )
        while (due := (clock.get_time() // interval_seconds + 1) * interval_seconds) < (
            duration_seconds
        ):
            await clock.sleep_until(due)
            with contextlib.suppress(UnavailableError):  # The devices keep trying, too.
                await self._take_sample(max(due, clock.get_time()))
            if self._on_time is not None:
                await self._on_time(clock.get_time())
        await clock.sleep_until(duration_seconds)
        await self._take_sample(max(duration_seconds, clock.get_time()))
        self._observer.show_message("Fetching the receipt of every acknowledged update")

    async def _take_sample(self, time_seconds: float) -> None:
        check_in = await self._client.check_in()
        model = await self._client.download_inference_model(check_in)
        drift = self._scenario.get_drift(time_seconds)
        evaluation = await asyncio.to_thread(self._task.evaluate, model.weights, drift)
        recent, self._recent = self._recent, FleetActivity()
        previous_seconds, self._sample_seconds = self._sample_seconds, time.monotonic()
        elapsed_seconds = self._sample_seconds - previous_seconds
        sample = Sample(
            time_seconds=time_seconds,
            version=check_in.version,
            inference_version=check_in.inference_version,
            acknowledged_count=self._total.acknowledged_count,
            uploads_per_second=recent.acknowledged_count / elapsed_seconds,
            median_staleness=compute_median(recent.staleness_counts),
            max_staleness=max(recent.staleness_counts, default=None),
            evaluation=evaluation,
        )
        self._samples.append(sample)
        self._observer.show_sample(sample)

    def _create_result(self, results: list[WorkerResult]) -> FleetResult:
        outcomes = sum((result.outcome_counts for result in results), Counter[str]())
        memory_mib = [result.private_memory_bytes / _MIB for result in results]
        return FleetResult(
            acknowledged_count=self._total.acknowledged_count,
            applied_count=outcomes["applied"],
            rejected_count=outcomes["rejected"],
            pending_count=outcomes["pending"],
            lost_count=outcomes["lost"],
            altered_count=outcomes["altered"],
            initial_loss=self._samples[0].evaluation.loss,
            final_loss=self._samples[-1].evaluation.loss,
            check_in_count=self._total.check_in_count,
            refusal_counts=dict(self._total.refusal_counts),
            retry_count=self._total.retry_count,
            shortened_job_count=self._total.shortened_job_count,
            validation_count=self._total.validation_count,
            downloaded_bytes=self._total.downloaded_bytes,
            uploaded_bytes=self._total.uploaded_bytes,
            device_count=self._scenario.device_count,
            process_count=len(results),
            time_scale=self._scenario.time_scale,
            max_lag_seconds=self._total.max_lag_seconds,
            mean_process_memory_mib=statistics.fmean(memory_mib),
            max_process_memory_mib=max(memory_mib),
            samples=self._samples,
        )
