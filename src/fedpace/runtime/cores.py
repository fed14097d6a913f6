"""The number of cores that this process may use, and how long it waits for one."""

import math
import os
from contextlib import suppress
from pathlib import Path

_QUOTA_PATH = Path("/sys/fs/cgroup/cpu.max")
_SCHEDULER_STATISTICS_PATH = Path("/proc/self/schedstat")


def get_core_count() -> int:
    """Return the lower of the CPU affinity and a container's CPU quota."""
    count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    # The file is absent, or holds "max", where there is no quota.
    with suppress(OSError, ValueError):
        quota, period = map(int, _QUOTA_PATH.read_text().split())
        count = min(count or 1, math.ceil(quota / period))
    return count or 1


def read_cpu_wait_seconds() -> float:
    """Return how long the main thread has been runnable without a core, or 0 if that is unknown."""
    with suppress(OSError):
        return int(_SCHEDULER_STATISTICS_PATH.read_text().split()[1]) / 1e9
    return 0.0
