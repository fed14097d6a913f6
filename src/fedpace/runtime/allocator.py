"""Keeps the C allocator from returning payload buffers to the kernel after every use.

By default glibc unmaps or trims large blocks when they are freed, so each upload pays for page
faults and zeroing again, several times over. See journal/ingest-performance.md.
"""

import asyncio
import ctypes
import gc
import platform
from typing import NoReturn

_IS_GLIBC = platform.libc_ver()[0] == "glibc"
_RELEASE_INTERVAL_SECONDS = 15.0
_DISABLE_HUGE_PAGES = 41  # PR_SET_THP_DISABLE of prctl(2).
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
        # Automatic collection counts objects, not bytes. A failed TLS connection to etcd is a
        # cycle of a few objects that holds 256 KiB; see journal/memory-growth.md.
        gc.collect()
        if _IS_GLIBC:
            ctypes.CDLL(None).malloc_trim(0)


def disable_huge_pages() -> None:
    """Keep the kernel from refilling released pages, in this process and its later children.

    NumPy marks the heap under each array of 4 MiB for huge pages. The mark outlives the array, and
    khugepaged then makes every 2 MiB with one live byte resident again.
    """
    if _IS_GLIBC:
        ctypes.CDLL(None).prctl(_DISABLE_HUGE_PAGES, *map(ctypes.c_ulong, (1, 0, 0, 0)))


def configure_allocator() -> None:
    """Call this before starting a thread. It does nothing on other C libraries."""
    if _IS_GLIBC:
        for parameter, value in _PARAMETERS.items():
            ctypes.CDLL(None).mallopt(parameter, value)
