"""Runs `fedpace serve` with a wall clock that can jump, a disk that can slow down, and failpoints.

Usage: python -m tests.faults.injection.instrumented_node CONTROL_DIRECTORY INDEX DIRECTORY

The file CONTROL_DIRECTORY/NAME.SIGNAL arms failpoint NAME on every node. The first node that
reaches it renames the file to `fired.INDEX`, then sends itself the signal.
"""

import mmap
import os
import signal
import sys
import threading
import time
from collections.abc import Callable

from fedpace.runtime import failpoints


def map_float(path: str) -> "memoryview[float]":
    with open(path, "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 8)).cast("d")


def install_disk_delay(path: str) -> None:
    """Serialize the server's reads and fsyncs, each for the float64 seconds in `path`.

    A write waits in its fsync. Delaying the spool's buffered writes would block the event loop, and
    the failed heartbeats would make this fault an ordinary pause.
    """
    delay_seconds, lock = map_float(path), threading.Lock()

    def add_delay(operation: Callable[..., object]) -> Callable[..., object]:
        def call_after_delay(*arguments: object) -> object:
            if delay_seconds[0]:
                with lock:
                    start = time.monotonic()
                    while time.monotonic() < start + delay_seconds[0]:
                        time.sleep(0.01)
            return operation(*arguments)

        return call_after_delay

    for name in ("preadv", "fsync", "fdatasync"):
        if hasattr(os, name):
            setattr(os, name, add_delay(getattr(os, name)))


def install_clock_offset(path: str) -> None:
    """Add the float64 in `path` to Python's wall clock. etcd and OpenSSL keep the real one."""
    offset_seconds = map_float(path)
    get_time, get_time_ns = time.time, time.time_ns
    time.time = lambda: get_time() + offset_seconds[0]
    time.time_ns = lambda: get_time_ns() + int(offset_seconds[0] * 1e9)


def install_failpoints(control_directory: str, node_index: str) -> None:
    def reach_failpoint(name: str) -> None:
        for signal_number in (signal.SIGKILL, signal.SIGSTOP):
            armed_path = f"{control_directory}/{name}.{signal_number.name}"
            try:
                os.rename(armed_path, f"{control_directory}/fired.{node_index}")
            except FileNotFoundError:
                continue
            signal.raise_signal(signal_number)

    failpoints.reach_failpoint = reach_failpoint


if __name__ == "__main__":
    _, control_directory, node_index, node_directory = sys.argv
    install_clock_offset(f"{control_directory}/clock.{node_index}")
    install_disk_delay(f"{control_directory}/disk_delay.{node_index}")
    install_failpoints(control_directory, node_index)

    from fedpace.cli.main import main

    sys.argv = ["fedpace", "serve", node_directory]
    main()
