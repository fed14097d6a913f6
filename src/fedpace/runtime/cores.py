"""The number of cores that this process may use."""

import math
import os
from contextlib import suppress
from pathlib import Path

_QUOTA_PATH = Path("/sys/fs/cgroup/cpu.max")


def get_core_count() -> int:
    """Return the lower of the CPU affinity and a container's CPU quota."""
    count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    # The file is absent, or holds "max", where there is no quota.
    with suppress(OSError, ValueError):
        quota, period = map(int, _QUOTA_PATH.read_text().split())
        count = min(count or 1, math.ceil(quota / period))
    return count or 1
