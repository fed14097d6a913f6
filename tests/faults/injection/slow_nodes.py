"""Nodes that answer, but slowly. Unlike `Node.set_disk_delay`, these faults also reach etcd."""

import contextlib
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

import psutil

from tests.faults.checks.latency import (
    BASELINE_SECONDS,
    SLOW_NODE_KIND,
    SLOW_NODE_REACTION_SECONDS,
)
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.node import Node

Slowdown = Callable[[list[psutil.Process]], contextlib.AbstractContextManager[None]]
_DELAY_SECONDS = 0.3
# etcd's election timeout is 400 ms, so with 300 ms on all nodes it would itself change leaders.
_COMMON_DELAY_SECONDS = 0.1


@contextlib.contextmanager
def delay_fsyncs(
    processes: list[psutil.Process], delay_seconds: float = _DELAY_SECONDS
) -> Iterator[None]:
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
    command += ["-e", f"inject=fsync,fdatasync:delay_exit={round(delay_seconds * 1e6)}"]
    with subprocess.Popen(
        [*command, "-p", ",".join(str(item.pid) for item in processes)]
    ) as tracer:
        try:
            yield
            if tracer.poll() is not None:
                raise RuntimeError(f"strace exited early with code {tracer.returncode}")
        finally:
            tracer.terminate()


@contextlib.contextmanager
def throttle_cpu(processes: list[psutil.Process]) -> Iterator[None]:
    """The processes run for a tenth of each period, as under a container's CPU quota."""
    is_ended = threading.Event()

    def alternate_signals() -> None:
        while not is_ended.is_set():
            for signal_number, share in ((signal.SIGSTOP, 0.9), (signal.SIGCONT, 0.1)):
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.send_signal(signal_number)
                time.sleep(share * _DELAY_SECONDS)

    (thread := threading.Thread(target=alternate_signals)).start()
    try:
        yield
    finally:
        is_ended.set()
        thread.join()


def slow_down_node(cluster: Cluster, slowdown: Slowdown, *, is_publisher: bool) -> None:
    """The publisher or etcd's leader must lose both roles and its readiness, and only it."""
    cluster.supervise_nodes(BASELINE_SECONDS, BASELINE_SECONDS)
    node = cluster.get_publisher() if is_publisher else cluster.find_etcd_leader()[0]
    kind = f"{SLOW_NODE_KIND}:{slowdown.__name__}"
    with cluster.record_fault(kind, node), slowdown(node.get_processes()):
        cluster.supervise_nodes(SLOW_NODE_REACTION_SECONDS, SLOW_NODE_REACTION_SECONDS)
        _require_stable_roles(cluster, [node], BASELINE_SECONDS)


def slow_down_all_nodes(cluster: Cluster) -> None:
    """No role may move, and no node may fail `/ready`, from before the fault until after it."""
    roles = _read_roles(cluster)
    with contextlib.ExitStack() as stack:
        stack.enter_context(cluster.record_fault("slow_down_all_nodes", *cluster.nodes))
        for node in cluster.nodes:  # A tracer stops every system call, so one would serialize all.
            stack.enter_context(delay_fsyncs(node.get_processes(), _COMMON_DELAY_SECONDS))
        _require_stable_roles(cluster, [], 3 * SLOW_NODE_REACTION_SECONDS, roles)
    _require_stable_roles(cluster, [], SLOW_NODE_REACTION_SECONDS, roles)


def _read_roles(cluster: Cluster) -> tuple[int, int, int]:
    """Return the publisher's index, that of etcd's leader, and the Raft term."""
    leader, term = cluster.find_etcd_leader()
    return cluster.get_publisher().index, leader.index, term


def _require_stable_roles(
    cluster: Cluster,
    slow_nodes: list[Node],
    seconds: float,
    expected_roles: tuple[int, int, int] | None = None,
) -> None:
    deadline, expected_roles = time.monotonic() + seconds, expected_roles or _read_roles(cluster)
    slow_indexes = [node.index for node in slow_nodes]
    while time.monotonic() < deadline:
        roles = _read_roles(cluster)
        unready_indexes = [
            node.index for node in cluster.nodes if not cluster.operator.is_ready(node.index)
        ]
        if roles != expected_roles or {*roles[:2]} & {*slow_indexes}:
            raise RuntimeError(
                f"publisher, leader and term: {roles=}, {expected_roles=}, {slow_indexes=}"
            )
        if unready_indexes != slow_indexes:
            raise RuntimeError(f"{unready_indexes=}, expected {slow_indexes}")
        cluster.supervise_nodes(2, 2)
