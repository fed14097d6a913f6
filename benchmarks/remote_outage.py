"""A regional outage and its burst on a running installation, whose faults you inject.

    python -m benchmarks.remote_outage record INSTALLATION OUTPUT
    fedpace export INSTALLATION OUTPUT/export && fedpace verify OUTPUT/export
    python -m benchmarks.remote_outage check OUTPUT

The installation must be new, with `init --parameter-count` and the SETTINGS of `cluster_outage`.
The outage lasts until the Unix time that you write to OUTPUT/burst-time. Each device of the region
then opens a new connection and uploads the job that it began before the outage.

With several load machines, write the same time on each, and copy their histories into one OUTPUT.
"""

import asyncio
import itertools
import json
import multiprocessing
import time
from collections import Counter, defaultdict
from pathlib import Path

import aiohttp
import numpy as np
import typer
import uvloop

from benchmarks import installation
from fedpace.client.device import AsyncDeviceClient
from fedpace.deployment.connection import load_connection
from fedpace.errors import UnavailableError
from fedpace.protocol.reasons import RefusedError

MAX_LOSS_RATIO = 1.05
_NOISE, _REGION_DISTANCE, _LEARNING_RATE = 0.1, 0.2, 0.2
_CONCURRENT_DEVICE_COUNT, _PHASE_TIMEOUT_SECONDS = 64, 300.0
app = typer.Typer(help=__doc__)


class DeviceShard:
    """The devices of one process. The first `region_count` of the fleet are the region."""

    def __init__(self, directory, indexes, device_count, region_count):
        self._connection, self._indexes = load_connection(directory), indexes
        self._region_count, self._region_share = region_count, region_count / device_count
        self._generator = np.random.default_rng(indexes[0] + 1)
        self._uploads, self._served_losses, self._training_losses = [], {}, {}
        self._held_jobs, self._error_counts = [], Counter()

    async def open_session(self):
        self._session = aiohttp.ClientSession()
        size = (await self._create_device(0, self._session).get_schema()).size
        optimum, shift = np.random.default_rng(0).standard_normal((2, size))
        self._optima = np.float32(0.3 * optimum + np.outer([_REGION_DISTANCE, 0], shift))

    async def run_pass(self, includes_region, jobs_per_second):
        """Run one job on each online device, and return the served versions so far."""
        due_times = itertools.count(time.monotonic(), 1 / jobs_per_second)

        async def run_job(index):
            await asyncio.sleep(next(due_times) - time.monotonic())
            if job := await self._start_job(index):
                await self._upload_job(self._session, "steady", *job)

        first = 0 if includes_region else self._region_count
        await self._map_items(run_job, [index for index in self._indexes if index >= first])
        return set(self._served_losses)

    async def hold_region_jobs(self):
        async def hold_job(index):
            if job := await self._start_job(index):
                self._held_jobs.append(job)

        region = [index for index in self._indexes if index < self._region_count]
        await self._map_items(hold_job, region)

    async def send_burst(self, start_time):
        await asyncio.sleep(start_time - time.time())
        connector = aiohttp.TCPConnector(limit=0, force_close=True)
        async with aiohttp.ClientSession(connector=connector) as session:
            await asyncio.gather(
                *(self._upload_job(session, "burst", *job) for job in self._held_jobs)
            )

    async def collect_history(self):
        async def query_receipt(upload):
            device = self._create_device(upload["index"], self._session)
            deadline = time.monotonic() + _PHASE_TIMEOUT_SECONDS
            while time.monotonic() < deadline:
                receipt = await device.get_receipt(upload["base_version"])
                upload["receipt"] = receipt and [receipt.status, receipt.digest, receipt.version]
                if not receipt or receipt.status != "pending":
                    break
                await asyncio.sleep(0.5)

        await self._map_items(query_receipt, self._uploads)
        await self._session.close()
        return {
            "uploads": self._uploads,
            "served_losses": self._served_losses,
            "training_losses": self._training_losses,
            "error_counts": self._error_counts,
        }

    def _create_device(self, index, session):
        connection, name = self._connection, f"meter-{index}"
        return AsyncDeviceClient(
            connection.urls,
            connection.model_name,
            name,
            connection.get_device_token(name),
            session=session,
            ssl_context=connection.ssl_context,
            on_retry=lambda *_: self._error_counts.update(["retry"]),
        )

    async def _map_items(self, function, items):
        remaining = iter([items[index] for index in self._generator.permutation(len(items))])

        async def consume_items():
            for item in remaining:
                await function(item)

        await asyncio.gather(*(consume_items() for _ in range(_CONCURRENT_DEVICE_COUNT)))

    async def _start_job(self, index):
        device = self._create_device(index, self._session)
        reply = await device.check_in(["compact"])
        if reply.inference_version not in self._served_losses:
            served = await device.download_inference_model(reply)
            self._served_losses[served.version] = self._compute_fleet_loss(served.weights)
        if reply.action != "train":
            return None
        model = await device.download_model(reply)
        if model.version not in self._training_losses:
            self._training_losses[model.version] = self._compute_fleet_loss(model.weights)
        errors = model.weights - self._optima[int(index >= self._region_count)]
        errors -= _NOISE * self._generator.standard_normal(errors.size, np.float32)
        return index, reply, -_LEARNING_RATE * errors, float(np.mean(errors**2))

    async def _upload_job(self, session, phase, index, base, delta, loss):
        device = self._create_device(index, session)
        upload = {"index": index, "base_version": base.version, "phase": phase}
        upload["start"] = time.time()
        while "end" not in upload:
            try:
                receipt = await device.upload_update(
                    base, delta, sample_count=16, training_loss=loss
                )
                upload |= {"digest": receipt.digest, "end": time.time()}
            except RefusedError as error:
                upload |= {"refusal": error.reason, "end": time.time()}
            except UnavailableError:
                self._error_counts["unavailable"] += 1
        self._uploads.append(upload)

    def _compute_fleet_loss(self, weights):
        losses = np.mean((weights - self._optima) ** 2, axis=1) + _NOISE**2
        return float(losses @ [self._region_share, 1 - self._region_share])


def _serve_shard(pipe, *arguments):
    shard = DeviceShard(*arguments)
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        for method, *values in iter(pipe.recv, None):
            pipe.send(runner.run(method(shard, *values)))


@app.command("record")
def record_outage(
    directory: Path,
    output_directory: Path,
    device_count: int = 20_000,
    region_count: int = 15_000,
    process_count: int = 8,
    machine_index: int = 0,
    machine_count: int = 1,
    jobs_per_second: float = 600,
) -> None:
    """Record every upload, its final receipt and the served losses. Counts and rates are totals."""
    output_directory.mkdir(parents=True)
    connection, pipes = load_connection(directory), []
    for index in range(process_count):
        pipe, child_pipe = multiprocessing.Pipe()
        first_index = machine_index * process_count + index
        indexes = range(first_index, device_count, machine_count * process_count)
        arguments = child_pipe, directory, indexes, device_count, region_count
        multiprocessing.Process(target=_serve_shard, args=arguments, daemon=True).start()
        child_pipe.close()
        pipes.append(pipe)

    def call_shards(*call):
        for pipe in pipes:
            pipe.send(call)
        return [pipe.recv() for pipe in pipes]

    def train_until(phase, includes_region, is_done):
        deadline = time.monotonic() + _PHASE_TIMEOUT_SECONDS
        rate = jobs_per_second / (machine_count * process_count)
        while time.monotonic() < deadline:
            served = set().union(*call_shards(DeviceShard.run_pass, includes_region, rate))
            state = installation.fetch_json(connection, "admin/metadata")
            keys = "version", "inference_version", "publisher"
            absence = state["census"]["absence"]
            print(round(time.time()), phase, *map(state.get, keys), absence, flush=True)
            if is_done(served, state):
                return
        raise TimeoutError(f"phase={phase} did not end within {_PHASE_TIMEOUT_SECONDS} seconds")

    time_path = output_directory / "burst-time"
    call_shards(DeviceShard.open_session)
    train_until("start", True, lambda *_: True)
    train_until("start", True, lambda served, _: len(served) > 1)
    call_shards(DeviceShard.hold_region_jobs)
    train_until("outage", False, lambda *_: time_path.exists())
    burst_time = float(time_path.read_text())
    call_shards(DeviceShard.send_burst, burst_time)
    print(round(time.time()), "the burst has ended", flush=True)
    train_until("return", True, lambda _, state: not state["census"]["absence"])
    train_until("return", True, lambda *_: True)
    history = {"burst_time": burst_time, "shards": call_shards(DeviceShard.collect_history)}
    (output_directory / f"history-{machine_index}.json").write_text(json.dumps(history))
    print(round(time.time()), "the receipts are recorded", flush=True)


@app.command("check")
def check_outage(output_directory: Path) -> None:
    """Print the figures, and fail if an upload was lost or the served loss rose."""
    histories = [json.loads(path.read_text()) for path in output_directory.glob("history-*.json")]
    [burst_time] = {history["burst_time"] for history in histories}
    shards, rows = [shard for item in histories for shard in item["shards"]], defaultdict(list)
    for line in (output_directory / "export" / "updates.jsonl").read_text().splitlines():
        row = json.loads(line)
        rows[row["device_id"], row["base_version"]].append(row)
    uploads = [upload for shard in shards for upload in shard["uploads"]]
    acknowledged, violations = [upload for upload in uploads if "digest" in upload], []
    for upload in acknowledged:
        found = rows[f"meter-{upload['index']}", upload["base_version"]]
        outcomes = [[row["status"], row["digest"], row.get("version")] for row in found]
        if (
            outcomes != [upload["receipt"]]
            or found[0]["digest"] != upload["digest"]
            or found[0].get("reason") == "payload_unavailable"
        ):
            violations.append(f"an acknowledged upload has no single outcome: {upload}, {found}")

    def merge_losses(key):
        losses = {int(version): loss for shard in shards for version, loss in shard[key].items()}
        return dict(sorted(losses.items()))

    def compute_peak_ratio(key):
        losses = np.array(list(merge_losses(key).values()))
        return float((losses / np.minimum.accumulate(losses)).max())

    if (peak_ratio := compute_peak_ratio("served_losses")) > MAX_LOSS_RATIO:
        violations.append(f"the served loss rose by {peak_ratio=}, above {MAX_LOSS_RATIO=}")
    burst = [upload for upload in acknowledged if upload["phase"] == "burst"]
    seconds = [upload["end"] - burst_time for upload in burst]
    report = {
        "acknowledged_count": len(acknowledged),
        "refusal_counts": Counter(item["refusal"] for item in uploads if "refusal" in item),
        "error_counts": sum((Counter(shard["error_counts"]) for shard in shards), Counter()),
        "burst_outcome_counts": Counter(
            str(item["receipt"] and item["receipt"][0]) for item in burst
        ),
        "burst_p50_p99_max_seconds": np.percentile(seconds, [50, 99, 100]).round(1).tolist(),
        "burst_counts_by_second": np.bincount(np.int64(seconds)).tolist(),
        "served_losses": {
            key: round(loss, 5) for key, loss in merge_losses("served_losses").items()
        },
        "served_peak_ratio": peak_ratio,
        "training_peak_ratio": compute_peak_ratio("training_losses"),
        "violation_count": len(violations),
    }
    print(*violations[:5], json.dumps(report), sep="\n")
    raise typer.Exit(bool(violations))


if __name__ == "__main__":
    app()
