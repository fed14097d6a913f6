"""Gives every Python process of a node a clock that can jump, a slow disk, and failpoints.

Python imports this module at its start, because the harness puts its directory on PYTHONPATH. The
environment also has FAULTS_CONTROL_DIRECTORY and FAULTS_NODE_INDEX, and may have FAULTS_CONSTANTS.

The control file `armed.NAME` arms failpoint NAME on every node. The first process that reaches it
renames the file to `fired.INDEX.PID`, then stops all its threads with SIGSTOP.
"""

import fcntl
import importlib
import mmap
import os
import signal
import sys
import time
from collections.abc import Callable
from typing import Any

from fedpace.runtime import failpoints


def map_float(path: str) -> "memoryview[float]":
    with open(path, "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 8)).cast("d")


def install_disk_delay(path: str) -> None:
    """Serialize the node's reads, writes and fsyncs, each for the float64 seconds in `path`."""
    delay_seconds = map_float(path)

    def add_delay(operation: Callable[..., object]) -> Callable[..., object]:
        def call_after_delay(*arguments: object) -> object:
            if delay_seconds[0]:
                with open(path) as file:
                    fcntl.flock(file, fcntl.LOCK_EX)
                    start = time.monotonic()
                    while time.monotonic() < start + delay_seconds[0]:
                        time.sleep(0.01)
            return operation(*arguments)

        return call_after_delay

    for name in ("preadv", "pwrite", "pwritev", "fsync", "fdatasync"):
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
        fired_path = f"{control_directory}/fired.{node_index}.{os.getpid()}"
        try:
            os.rename(f"{control_directory}/armed.{name}", fired_path)
        except FileNotFoundError:
            return
        signal.raise_signal(signal.SIGSTOP)

    failpoints.reach_failpoint = reach_failpoint


def replace_constant(assignment: str) -> None:
    """Apply `module.NAME=VALUE`, before other modules import that name."""
    path, value = assignment.split("=")
    module_name, _, name = path.rpartition(".")
    module = importlib.import_module(module_name)
    setattr(module, name, type(getattr(module, name))(value))


def record_group_sums(module: Any, path: str) -> None:
    """Append a byte to `path` whenever this node has added the totals of several holders."""
    sum_group = module.sum_group

    async def sum_and_record_group(sum_on_node: Any, request: Any) -> Any:
        reply = await sum_group(sum_on_node, request)
        if len(request.shares) - len(reply.failed_holders) > 1:
            with open(path, "ab") as file:
                file.write(b".")
        return reply

    module.sum_group = sum_and_record_group


_control_directory, _index = os.environ["FAULTS_CONTROL_DIRECTORY"], os.environ["FAULTS_NODE_INDEX"]
install_clock_offset(f"{_control_directory}/clock.{_index}")
install_disk_delay(f"{_control_directory}/disk_delay.{_index}")
install_failpoints(_control_directory, _index)
for _assignment in os.environ.get("FAULTS_CONSTANTS", "").split():
    replace_constant(_assignment)
if _sum_tree := sys.modules.get("fedpace.server.publication.sum_tree"):
    record_group_sums(_sum_tree, f"{_control_directory}/group_sums")
