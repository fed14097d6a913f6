"""Refuses a fleet that this machine cannot hold, and limits the requests of one that it can."""

import contextlib
import math
import resource
from pathlib import Path

import psutil

from fedpace.deployment.limits import raise_open_file_limit
from fedpace.errors import InputError
from fedpace.simulation.fleet.device import MAX_CONCURRENT_REQUESTS

# Measured with the built-in tasks; see journal/process-fleet.md. A device holds its own data.
_PROCESS_BYTES = 20 << 20
_DEVICE_BYTES = 32 << 10
# A request in progress holds the base weights, the update, its encoding and uvloop's TLS buffer.
_MODEL_COPIES_PER_REQUEST = 3
_CONNECTION_BYTES = 256 << 10
# A fleet is refused unless this share of its devices can send requests at the same time.
_BURST_SHARE = 1 / 8
# Further requests may use this share of the memory that then remains.
_SPARE_MEMORY_SHARE = 1 / 2
_DESCRIPTORS_PER_PROCESS = 3
_GIB = 1 << 30


def estimate_memory_bytes(process_count: int, device_count: int, model_bytes: int) -> int:
    request_count = _count_burst_requests(process_count, device_count)
    process_bytes = _PROCESS_BYTES + request_count * _estimate_request_bytes(model_bytes)
    return process_count * process_bytes + device_count * _DEVICE_BYTES


def compute_request_limit(process_count: int, device_count: int, model_bytes: int) -> int:
    """Return the number of concurrent requests per process that fits into the available memory.

    On saturated cores, requests take so long that every device would have one in progress.
    """
    required_bytes = estimate_memory_bytes(process_count, device_count, model_bytes)
    spare_bytes = _SPARE_MEMORY_SHARE * max(_get_available_memory_bytes() - required_bytes, 0)
    spare_count = int(spare_bytes / process_count / _estimate_request_bytes(model_bytes))
    burst_count = _count_burst_requests(process_count, device_count)
    return min(burst_count + spare_count, MAX_CONCURRENT_REQUESTS)


def check_capacity(process_count: int, device_count: int, model_bytes: int) -> None:
    """Raise InputError that names the missing resource."""
    if not 1 <= process_count <= device_count:
        raise InputError(
            f"--processes must be between 1 and device_count={device_count}, got {process_count}"
        )
    fleet = f"{process_count:,} processes hosting {device_count:,} devices"
    required_bytes = estimate_memory_bytes(process_count, device_count, model_bytes)
    if required_bytes > (available_bytes := _get_available_memory_bytes()):
        raise InputError(
            f"{fleet} need about {required_bytes / _GIB:.1f} GiB of memory, but "
            f"{available_bytes / _GIB:.1f} GiB is available; lower --processes or --devices"
        )
    descriptor_count = max(_DESCRIPTORS_PER_PROCESS * process_count, MAX_CONCURRENT_REQUESTS) + 100
    if descriptor_count > (file_limit := raise_open_file_limit()):
        raise InputError(
            f"{fleet} need {descriptor_count:,} open files, but `ulimit -Hn` is {file_limit:,}"
        )
    process_limit = resource.getrlimit(resource.RLIMIT_NPROC)[0]
    if process_limit != resource.RLIM_INFINITY and process_count >= process_limit:
        raise InputError(f"{fleet} exceed the process limit: `ulimit -u` is {process_limit:,}")


def _count_burst_requests(process_count: int, device_count: int) -> int:
    return min(math.ceil(_BURST_SHARE * device_count / process_count), MAX_CONCURRENT_REQUESTS)


def _estimate_request_bytes(model_bytes: int) -> int:
    return _CONNECTION_BYTES + _MODEL_COPIES_PER_REQUEST * model_bytes


def _get_available_memory_bytes() -> int:
    available_bytes: int = psutil.virtual_memory().available
    # A container's limit. The file is absent, or holds "max", where there is none.
    with contextlib.suppress(OSError, ValueError):
        return min(available_bytes, int(Path("/sys/fs/cgroup/memory.max").read_text()))
    return available_bytes
