"""Runs a workload in several processes, then audits their receipts."""

import multiprocessing
import os
import time
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.load.results import LoadResult, merge_results
from benchmarks.load.session import LoadSession
from benchmarks.load.workloads import Share, Workload
from fedpace.deployment.limits import raise_open_file_limit

# Time for the load processes to start and prepare their devices.
START_DELAY_SECONDS = 3.0
# Without these, glibc gives each download fresh pages.
_ALLOCATOR_ENVIRONMENT = {
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(128 << 20),
}


@dataclass(frozen=True)
class LoadPlan:
    """`start_time` is the Unix time of second 0. Load machines differ only in `machine_index`."""

    directory: Path
    workload: Workload
    start_time: float
    process_count: int
    cpus: tuple[int, ...] = ()  # Empty: any.
    seed: int = 0
    audit_stride: int = 1
    machine_index: int = 0
    machine_count: int = 1

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0.0, self.start_time + second - time.time()))


class LoadRun:
    """Starts the processes of `plan`, and returns at once."""

    def __init__(self, plan: LoadPlan) -> None:
        os.environ.update(_ALLOCATOR_ENVIRONMENT)
        self._executor = ProcessPoolExecutor(
            plan.process_count, multiprocessing.get_context("spawn"), max_tasks_per_child=1
        )
        self._futures: list[Future[LoadResult]] = [
            self._executor.submit(_run_process, plan, index) for index in range(plan.process_count)
        ]
        for name in _ALLOCATOR_ENVIRONMENT:  # A server that starts later must not inherit them.
            del os.environ[name]

    def wait_for_result(self) -> LoadResult:
        with self._executor:
            return merge_results([future.result() for future in self._futures])


def _run_process(plan: LoadPlan, process_index: int) -> LoadResult:
    if plan.cpus:
        os.sched_setaffinity(0, plan.cpus)
    raise_open_file_limit()
    index = plan.machine_index * plan.process_count + process_index
    generator = np.random.default_rng([plan.seed, index])
    share = Share(index, plan.machine_count * plan.process_count, generator)
    return uvloop.run(_run_share(plan, share))


async def _run_share(plan: LoadPlan, share: Share) -> LoadResult:
    session = LoadSession(plan.directory, plan.start_time, int(share.generator.integers(1 << 62)))
    start_cpu_seconds = time.process_time()
    await plan.workload.run(session, share)
    session.result.add_count("load_cpu_ms", round(1000 * (time.process_time() - start_cpu_seconds)))
    await session.audit_receipts(plan.audit_stride)
    return session.result
