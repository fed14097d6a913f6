"""CPU time and memory of server processes, their children included."""

import contextlib
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Self

import psutil

_MEMORY_INTERVAL_SECONDS = 1.0


def split_cpus(server_cpu_count: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return the CPUs of the servers and of the load. They overlap only if none is left over."""
    cpus = tuple(sorted(os.sched_getaffinity(0)))
    if not 0 < server_cpu_count < len(cpus):
        return cpus, cpus
    return cpus[-server_cpu_count:], cpus[:-server_cpu_count]


@contextlib.contextmanager
def pin_to_cpus(cpus: Iterable[int]) -> Iterator[None]:
    """Restrict this thread, and for their whole life the processes that it starts, to `cpus`."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


def measure_cpu_seconds(process_ids: Iterable[int]) -> float:
    """Return the user and system time that the process trees have used so far."""
    return sum(
        _sum_over_tree(pid, lambda member: sum(member.cpu_times()[:4])) for pid in process_ids
    )


def measure_own_cpu_seconds(process_ids: Iterable[int]) -> float:
    """As `measure_cpu_seconds`, without the children: for nodes, their ledger processes."""
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in process_ids)


def _read_proportional_bytes(process: psutil.Process) -> float:
    """Forked workers share pages, which their resident sizes would count several times."""
    return float(process.memory_full_info().pss)


def _sum_over_tree(process_id: int, measure: Callable[[psutil.Process], float]) -> float:
    total = 0.0
    with contextlib.suppress(psutil.NoSuchProcess):
        root = psutil.Process(process_id)
        for member in [root, *root.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                total += measure(member)
    return total


class Sampler:
    """Calls `measure` in a thread while the context is open, and keeps the largest value."""

    def __init__(self, measure: Callable[[], float], interval_seconds: float) -> None:
        self.peak = 0.0
        self._measure, self._interval_seconds = measure, interval_seconds
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(1)

    def __enter__(self) -> Self:
        self._future = self._executor.submit(self._take_samples)
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self._executor.shutdown()
        self._future.result()

    def _take_samples(self) -> None:
        while not self._stop_event.wait(self._interval_seconds):
            self.peak = max(self.peak, self._measure())


def create_memory_sampler(get_process_ids: Callable[[], Iterable[int]]) -> Sampler:
    """Return a sampler of the proportional resident MiB of the largest process tree."""

    def measure_mib() -> float:
        sizes = [_sum_over_tree(pid, _read_proportional_bytes) for pid in get_process_ids()]
        return max(sizes, default=0.0) / 2**20

    return Sampler(measure_mib, _MEMORY_INTERVAL_SECONDS)
