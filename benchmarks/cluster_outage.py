"""A regional outage and its burst on three real nodes, of which the publisher is killed.

The devices fit a point. Those of the region have another optimum than the rest, so a model that
forgets the region has a far higher loss on the fleet.
"""

import asyncio
import time

import aiohttp
import numpy as np

from benchmarks import installation, options
from benchmarks.load.results import CheckFailedError
from benchmarks.report import print_report
from benchmarks.resources import split_cpus
from fedpace.client.device import AsyncDeviceClient

VALUE_COUNT = 64
SETTINGS = (
    "minimum_interval_seconds=0.2",
    "maximum_interval_seconds=0.5",
    "scheduling.job_rate_per_second=0",
    "validation.report_timeout_seconds=10",
)
_NOISE, _REGION_DISTANCE, _LEARNING_RATE = 0.1, 0.2, 0.2
_CONCURRENT_DEVICE_COUNT, _MAX_CONNECTION_COUNT = 500, 1000
_PHASE_TIMEOUT_SECONDS, _POLL_SECONDS = 900.0, 0.25


class OutageRun:
    """The first `region_count` devices are the region."""

    def __init__(self, cluster, session, device_count, region_count, seed):
        self._cluster, connection = cluster, cluster.connection
        self._generator = np.random.default_rng(seed)
        optimum, shift = self._generator.standard_normal((2, VALUE_COUNT))
        self._optima = 0.3 * optimum + np.outer([_REGION_DISTANCE, 0], shift)
        self._region_count, self._region_share = region_count, region_count / device_count
        names = [f"meter-{index}" for index in range(device_count)]
        self._devices = [
            AsyncDeviceClient(
                connection.urls,
                connection.model_name,
                name,
                connection.get_device_token(name),
                session=session,
                ssl_context=connection.ssl_context,
                expect_continue=False,
            )
            for name in names
        ]
        self.served_losses, self.upload_count = {}, 0  # The losses are by version.

    async def run(self):
        """Return the figures. Each phase ends once the coordinator has reacted to it."""
        everyone = range(len(self._devices))
        region, others = everyone[: self._region_count], everyone[self._region_count :]
        await self._train_until(everyone, 2, lambda _: len(self.served_losses) > 1)
        held_jobs = await self._map_devices(region, self._start_job)
        start_time = time.monotonic()
        held = await self._train_until(others, 1, lambda state: state["census"]["absence"])
        detection_seconds = time.monotonic() - start_time
        await asyncio.to_thread(self._cluster.kill_node, held["publisher"])
        late = await self._train_until(others, 3, lambda state: state["version"] > held["version"])
        if late["inference_version"] != held["inference_version"] or not late["census"]["absence"]:
            raise CheckFailedError("the served model was not held throughout the outage")
        start_time = time.monotonic()
        await asyncio.gather(*(self._upload_job(*job) for job in held_jobs if job))
        burst_seconds = time.monotonic() - start_time
        await self._train_until(everyone, 1, lambda state: not state["census"]["absence"])
        losses = np.array([self.served_losses[key] for key in sorted(self.served_losses)])
        return {
            "absent_count": held["census"]["absence"]["absent_count"],
            "panel_count": held["census"]["absence"]["panel_count"],
            "detection_seconds": round(detection_seconds, 1),
            "burst_count": sum(map(bool, held_jobs)),
            "burst_seconds": round(burst_seconds, 1),
            "served_count": len(losses),
            "peak_ratio": float((losses / np.minimum.accumulate(losses)).max()),
            "final_over_optimal_loss": losses[-1] / self._compute_fleet_loss(self._get_optimum()),
        }

    async def _train_until(self, indexes, min_pass_count, is_done):
        """Let the devices at `indexes` take turns, and return the metadata that `is_done`."""
        deadline, pass_count = time.monotonic() + _PHASE_TIMEOUT_SECONDS, 0
        while time.monotonic() < deadline:
            await self._map_devices(self._generator.permutation(indexes).tolist(), self._run_job)
            await asyncio.sleep(_POLL_SECONDS)
            arguments = self._cluster.connection, "admin/metadata"
            metadata = await asyncio.to_thread(installation.fetch_json, *arguments)
            if (pass_count := pass_count + 1) >= min_pass_count and is_done(metadata):
                return metadata
        raise CheckFailedError(f"a phase did not end within {_PHASE_TIMEOUT_SECONDS} seconds")

    async def _map_devices(self, indexes, function):
        remaining, results = iter(indexes), []

        async def run_devices():
            for index in remaining:
                results.append(await function(index))

        count = min(len(indexes) // 6 + 1, _CONCURRENT_DEVICE_COUNT)
        await asyncio.gather(*(run_devices() for _ in range(count)))
        return results

    async def _run_job(self, index):
        if job := await self._start_job(index):
            await self._upload_job(*job)

    async def _start_job(self, index):
        device = self._devices[index]
        reply = await device.check_in()
        if reply.inference_version not in self.served_losses:
            served = await device.download_inference_model(reply)
            self.served_losses[served.version] = self._compute_fleet_loss(served.weights)
        return (index, await device.download_model(reply)) if reply.action == "train" else None

    async def _upload_job(self, index, model):
        target = self._optima[int(index >= self._region_count)]
        errors = model.weights - target - self._generator.normal(0, _NOISE, VALUE_COUNT)
        delta, loss = np.float32(-_LEARNING_RATE * errors), float(np.mean(errors**2))
        await self._devices[index].upload_update(model, delta, sample_count=16, training_loss=loss)
        self.upload_count += 1

    def _get_optimum(self):
        return np.array([self._region_share, 1 - self._region_share]) @ self._optima

    def _compute_fleet_loss(self, weights):
        losses = np.mean((weights - self._optima) ** 2, axis=1) + _NOISE**2
        return float(losses @ [self._region_share, 1 - self._region_share])


async def run_outage(cluster, device_count, region_count, seed=0):
    connector = aiohttp.TCPConnector(limit=_MAX_CONNECTION_COUNT)
    async with aiohttp.ClientSession(connector=connector) as session:
        run = OutageRun(cluster, session, device_count, region_count, seed)
        return await run.run() | {"upload_count": run.upload_count}


def measure_cluster_outage(
    device_count: options.DeviceCount = 20_000,
    region_count: int = 15_000,
    server_cpu_count: options.ServerCpuCount = 3,
    seed: options.Seed = 0,
    parent_directory: options.ParentDirectory = None,
) -> None:
    """The served loss through a regional outage, a failover and the region's burst."""
    assignments = [f"--set={setting}" for setting in SETTINGS]
    arguments = installation.format_init_arguments(3, VALUE_COUNT, False, assignments)
    server_cpus, _ = split_cpus(server_cpu_count)
    with installation.run_local_cluster(parent_directory, server_cpus, arguments) as cluster:
        report = asyncio.run(run_outage(cluster, device_count, region_count, seed))
        installation.check_outcome_counts(cluster.connection, report["upload_count"])
        print_report(report | installation.verify_history(cluster.directory))
