"""The time from starting three killed voters until their first acknowledgement."""

import asyncio
import time
from pathlib import Path

import numpy as np

from benchmarks import installation, options
from benchmarks.load.processes import START_DELAY_SECONDS, LoadPlan, LoadRun
from benchmarks.load.session import AttemptFailedError, LoadSession
from benchmarks.load.traffic import generate_payloads
from benchmarks.load.workloads import Cycles
from benchmarks.report import print_report
from benchmarks.resources import pin_to_cpus, split_cpus

_RETRY_SECONDS = 0.05


def measure_restart(
    duration_seconds: options.DurationSeconds = 10,
    server_cpu_count: options.ServerCpuCount = 12,
    parent_directory: options.ParentDirectory = None,
    init_options: options.InitOptions = None,
) -> None:
    """After a load of 200 cycles/s, kill every node and start them again, three times."""
    server_cpus, load_cpus = split_cpus(server_cpu_count)
    arguments = ["--nodes=3", "--parameter-count=50000", *(init_options or [])]
    durations = []
    with installation.run_local_cluster(parent_directory, server_cpus, arguments) as cluster:
        for seed in range(3):
            workload = Cycles(duration_seconds, rate=200, warm_up_seconds=0, is_compact=True)
            start_time = time.time() + START_DELAY_SECONDS
            plan = LoadPlan(cluster.directory, workload, start_time, 1, load_cpus, seed)
            LoadRun(plan).wait_for_result()
            for name in list(cluster.processes):
                cluster.kill_node(name)
            start_time = time.time()
            with pin_to_cpus(server_cpus):
                cluster.start_nodes()
            asyncio.run(_upload_once(cluster.directory, seed))
            durations.append(round(time.time() - start_time, 2))
            cluster.wait_until_ready()
        verification = installation.verify_history(cluster.directory)
    print_report(verification | {"first_acknowledgement_seconds": durations})


async def _upload_once(directory: Path, seed: int) -> None:
    session = LoadSession(directory, time.time(), seed)
    session.makes_retries, session.timeout_seconds = False, 1.0
    while True:
        device = session.create_device(-1 - session.random.randrange(1 << 30))
        try:
            base = await session.check_in(device)
            payload = next(generate_payloads(base.length // 4, np.random.default_rng(seed)))
            await session.upload_update(device, base, payload)
            return
        except AttemptFailedError:
            await asyncio.sleep(_RETRY_SECONDS)
