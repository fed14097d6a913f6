"""Keeps the C allocator from returning payload buffers to the kernel after every use.

By default glibc unmaps or trims large blocks when they are freed, so each upload pays for page
faults and zeroing again, several times over. See journal/ingest-performance.md.
"""

import asyncio
import ctypes
import platform
from typing import NoReturn

_IS_GLIBC = platform.libc_ver()[0] == "glibc"
_RELEASE_INTERVAL_SECONDS = 5.0
# Parameter numbers of mallopt(3).
_TRIM_THRESHOLD, _MMAP_THRESHOLD, _ARENA_MAX = -1, -3, -8
_PARAMETERS = {
    # glibc's maximum. Snapshots and the device table are larger, and are still returned.
    _MMAP_THRESHOLD: 32 << 20,
    _TRIM_THRESHOLD: 128 << 20,
    # With an arena per thread, each disk thread would retain its own free memory.
    _ARENA_MAX: 1,
}


async def release_memory_periodically() -> NoReturn:
    """Return free pages to the kernel periodically, or the process would stay at its peak."""
    while True:
        await asyncio.sleep(_RELEASE_INTERVAL_SECONDS)
        if _IS_GLIBC:
            ctypes.CDLL(None).malloc_trim(0)


def configure_allocator() -> None:
    """Call this before starting a thread. It does nothing on other C libraries."""
    if _IS_GLIBC:
        for parameter, value in _PARAMETERS.items():
            ctypes.CDLL(None).mallopt(parameter, value)
