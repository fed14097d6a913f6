"""Runs `fedpace serve` with a wall clock that can jump, and failpoints that can be armed live.

Usage: python -m tests.faults.injection.instrumented_node CONTROL_DIRECTORY INDEX DIRECTORY

The file CONTROL_DIRECTORY/NAME.SIGNAL arms failpoint NAME on every node. The first node that
reaches it renames the file to `fired.INDEX`, then sends itself the signal.
"""

import mmap
import os
import signal
import sys
import time

from fedpace.storage import failpoints


def install_clock_offset(path: str) -> None:
    """Add the float64 in `path` to Python's wall clock. etcd and OpenSSL keep the real one."""
    with open(path, "r+b") as file:
        offset_seconds = memoryview(mmap.mmap(file.fileno(), 8)).cast("d")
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
    install_failpoints(control_directory, node_index)

    from fedpace.cli.main import main

    sys.argv = ["fedpace", "serve", node_directory]
    main()
