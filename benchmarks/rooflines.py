"""What the hardware can do without fedpace: disk, network, hashing and summation."""

import contextlib
import errno
import functools
import hashlib
import json
import mmap
import os
import socket
import tempfile
import time
import timeit
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import numpy as np
import xxhash
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from threadpoolctl import threadpool_limits
from typer import Argument, Option

from benchmarks import options
from fedpace.aggregation.sums import quantize_weights, sum_updates
from fedpace.model.encoding import compute_payload_norm

_PARAMETER_COUNT = 50_000
_PAYLOAD_BYTES = 4 * _PARAMETER_COUNT
_SUMMED_UPDATE_COUNT = 512
_WRITE_BYTES = 4 << 20
_WRITER_COUNT = 4
_SOCKET_BYTES = 1 << 20
_CONNECT_TIMEOUT_SECONDS = 60.0


def measure_rooflines(
    parent_directory: options.ParentDirectory = None,
    disk_mib: Annotated[int, Option(min=16, help="How much to write.")] = 4096,
) -> None:
    """Microseconds of one core per 200 KB payload, and the disk's synchronous write rate."""
    with threadpool_limits(1):
        report = _measure_computation()
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        paths = [Path(directory, str(index)) for index in range(_WRITER_COUNT)]
        write_count = (disk_mib << 20) // _WRITE_BYTES // _WRITER_COUNT
        for name, is_write in (("write", True), ("read", False)):
            start_seconds = time.monotonic()
            with ThreadPoolExecutor(_WRITER_COUNT) as executor:
                transfer = functools.partial(_transfer_blocks, count=write_count, is_write=is_write)
                byte_count = sum(executor.map(transfer, paths))
            rate = byte_count / (time.monotonic() - start_seconds)
            report[f"disk_{name}_mb_per_second"] = round(rate / 1e6)
    print(json.dumps(report))


def _measure_computation() -> dict[str, float]:
    shape = (_SUMMED_UPDATE_COUNT, _PARAMETER_COUNT)
    updates = np.random.default_rng(0).standard_normal(shape, np.float32)
    payload, cipher = updates[0].tobytes(), AESGCM(bytes(32))
    norms = np.array([compute_payload_norm(update) for update in updates])
    weights = quantize_weights(np.ones((1, len(norms))), norms)

    def time_call(function: Callable[[], object], payload_count: int = 1) -> float:
        call_count = max(1, 500 // payload_count)
        seconds = min(timeit.repeat(function, number=call_count, repeat=5))
        return round(1e6 * seconds / call_count / payload_count, 1)

    return {
        "sha256_microseconds": time_call(lambda: hashlib.sha256(payload).digest()),
        "xxh3_microseconds": time_call(lambda: xxhash.xxh3_64_intdigest(payload)),
        "aes_gcm_microseconds": time_call(lambda: cipher.encrypt(bytes(12), payload, None)),
        "norm_microseconds": time_call(lambda: compute_payload_norm(updates[0])),
        "memory_read_microseconds": time_call(lambda: updates.max(), len(updates)),
        "sum_microseconds": time_call(
            lambda: sum_updates(updates, weights.update_shifts, weights.integers, _PARAMETER_COUNT),
            len(updates),
        ),
    }


def _transfer_blocks(path: Path, *, count: int, is_write: bool) -> int:
    """Append with fdatasync, or read, `count` buffers past the page cache. Return the bytes."""
    flags = os.O_RDWR | os.O_CREAT
    try:
        descriptor = os.open(path, flags | os.O_DIRECT)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        descriptor = os.open(path, flags)
    with mmap.mmap(-1, _WRITE_BYTES) as buffer, open(descriptor, "r+b", buffering=0) as file:
        buffer.write(np.random.default_rng().bytes(_WRITE_BYTES))
        byte_count = 0
        for _ in range(count):
            byte_count += file.write(buffer) if is_write else file.readinto(buffer)
            if is_write:
                os.fdatasync(descriptor)
    return byte_count


def measure_network(
    addresses: Annotated[list[str], Argument(help="HOST:PORT of every machine, in one order.")],
    index: Annotated[int, Option(min=0, help="Of this machine in ADDRESSES.")],
    start_time: options.StartTime,
    duration_seconds: options.DurationSeconds = 5,
    stream_count: Annotated[int, Option("--streams", min=1, help="To each successor.")] = 2,
) -> None:
    """TCP rate while every machine sends to its next two, as replication does. Run it on each.

    A node sends and receives three payloads per cycle: the device's, and two replicas.
    """
    endpoints = [(host, int(port)) for host, port in (item.rsplit(":", 1) for item in addresses)]
    targets = [endpoints[(index + step) % len(endpoints)] for step in (1, 2)] * stream_count
    stop_time = start_time + duration_seconds

    def send_stream(target: tuple[str, int]) -> None:
        time.sleep(max(0.0, start_time - time.time()))
        with socket.create_connection(target) as stream, contextlib.suppress(ConnectionError):
            data = bytes(_SOCKET_BYTES)
            while time.time() < stop_time:
                stream.sendall(data)

    def receive_stream(listener: socket.socket) -> int:
        buffer, byte_count = bytearray(_SOCKET_BYTES), 0
        with listener.accept()[0] as stream:
            while (count := stream.recv_into(buffer)) and time.time() < stop_time:
                byte_count += count
        return byte_count

    with (
        socket.create_server(endpoints[index]) as listener,
        ThreadPoolExecutor(2 * len(targets)) as executor,
    ):
        listener.settimeout(max(0.0, start_time - time.time()) + _CONNECT_TIMEOUT_SECONDS)
        senders = executor.map(send_stream, targets)
        rate = sum(executor.map(receive_stream, [listener] * len(targets))) / duration_seconds
        list(senders)
    report = {
        "duplex_mb_per_second": round(rate / 1e6),
        "cycles_per_second": round(rate / (3 * _PAYLOAD_BYTES)),
    }
    print(json.dumps(report))
