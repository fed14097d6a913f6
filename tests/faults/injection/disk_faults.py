"""Faults of a node's disk."""

import contextlib
import functools
import math
import os
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.injection.cluster import Cluster
from tests.faults.injection.faults import Fault, keep_node_down, restart_nodes
from tests.faults.injection.isolation import Disk, ThinDisk
from tests.faults.injection.node import Node
from tests.faults.injection.operator import run_fedpace

# A power loss or a full disk can tear a write that began up to this long before it.
_UNSYNCHRONIZED_SECONDS = 2.0


def erase_disk(cluster: Cluster) -> None:
    restart_nodes(cluster, "empty_disk", [cluster.choose_node()], Node.erase_disk)


def copy_live_disk(cluster: Cluster, node: Node) -> None:
    with cluster.record_fault("pause_all", node):
        node.send_signal(signal.SIGSTOP)
        node.copy_disk()
        node.send_signal(signal.SIGCONT)
    cluster.wait_until_restored()


def restore_old_disk(cluster: Cluster) -> None:
    """Reuse an earlier copy if there is one: it may predate many seals and etcd memberships."""
    node = cluster.choose_node()
    if not node.has_old_disk():
        copy_live_disk(cluster, node)
        cluster.supervise_nodes(1, 3)
    restart_nodes(cluster, "old_disk", [node], Node.restore_old_disk)


def damage_file(cluster: Cluster, node: Node, pattern: str) -> None:
    """Overwrite, truncate or delete a part of one file, and add that to the current fault."""
    generator, directory = cluster.generator, node.data_directory
    with contextlib.suppress(FileNotFoundError):  # The node may delete a file meanwhile.
        paths = [
            path
            for path in sorted(directory.glob(pattern))
            if path.is_file() and path.stat().st_size
        ]
        if not paths:
            return
        path = generator.choice(paths)
        # A preallocated file has data only up to its first hole.
        with path.open("r+b") as file:
            length = os.lseek(file.fileno(), 0, os.SEEK_HOLE) or 1
            [action] = generator.choices(["overwrite", "truncate", "delete"], [4, 1, 1])
            if action == "overwrite":
                for _ in range(generator.choice([1, 20])):
                    offset = generator.randrange(length)
                    os.pwrite(file.fileno(), generator.randbytes(min(16, length - offset)), offset)
            elif action == "truncate":
                file.truncate(generator.randrange(length))
            else:
                path.unlink()
        node.write_log(f"{action} {path.relative_to(directory)}")
        cluster.record_damage(node, [path.name])


# Corruption always hits the first node. Undetected damage to the same bytes on several nodes would
# be more than the one corrupted copy that the guarantees cover.
def corrupt_live_file(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    with cluster.record_fault("corrupt_file", node):
        damage_file(cluster, node, "files/*")


def corrupt_stopped_node(cluster: Cluster, kind: str, pattern: str) -> None:
    damage_node = functools.partial(damage_file, cluster, pattern=pattern)
    restart_nodes(cluster, kind, cluster.nodes[:1], damage_node)


def _get_disk(node: Node) -> Disk:
    if node.disk is None:
        raise RuntimeError("this fault needs a scenario with is_isolated=True")
    return node.disk


def cut_power(cluster: Cluster, *, is_total: bool) -> None:
    nodes = (
        cluster.shuffle_voters() + cluster.list_spare_nodes()
        if is_total
        else [cluster.choose_node()]
    )
    cut_power_of_nodes(cluster, "power_loss_all" if is_total else "power_loss", nodes)


def cut_power_of_nodes(cluster: Cluster, kind: str, nodes: list[Node]) -> None:
    cut_time = time.time()
    restart_nodes(
        cluster, kind, nodes, lambda _: discard_unsynchronized_writes(cluster, nodes, cut_time)
    )


def discard_unsynchronized_writes(cluster: Cluster, nodes: list[Node], cut_time: float) -> None:
    """`nodes` were killed at the Unix time `cut_time`, inside a recorded fault."""
    for node in nodes:
        cluster.record_damage(node, node.list_written_files(cut_time - _UNSYNCHRONIZED_SECONDS))
        _get_disk(node).cut_power()
        _get_disk(node).unmount()
        _get_disk(node).mount()


@contextlib.contextmanager
def _tolerate_exits(cluster: Cluster, node: Node) -> Iterator[None]:
    cluster.failing_nodes.add(node)
    yield
    cluster.wait_until_restored(node)
    cluster.failing_nodes.remove(node)


def reach_disk_watermark(cluster: Cluster) -> None:
    node = cluster.choose_node()
    with cluster.record_fault("disk_watermark", node), _get_disk(node).limit_free_space(500 << 20):
        cluster.supervise_nodes(2, 6)


@contextlib.contextmanager
def keep_disk_full(cluster: Cluster, node: Node) -> Iterator[None]:
    start_time = time.time() - _UNSYNCHRONIZED_SECONDS
    with (
        _tolerate_exits(cluster, node),
        cluster.record_fault("disk_full", node),
        _get_disk(node).limit_free_space(0),
    ):
        yield
        cluster.record_damage(node, node.list_written_files(start_time))


def fill_disk(cluster: Cluster) -> None:
    with keep_disk_full(cluster, cluster.choose_node()):
        cluster.supervise_nodes(2, 6)


@contextlib.contextmanager
def _collect_written_files(node: Node, start_time: float) -> Iterator[set[str]]:
    """Poll in a thread: a torn policy state can be deleted before a pool's filling returns."""
    file_names, stop_event = set[str](), threading.Event()

    def poll_files() -> None:
        while not stop_event.wait(0.05):
            file_names.update(node.list_written_files(start_time))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(poll_files)
        try:
            yield file_names
        finally:
            stop_event.set()
        future.result()


def fail_disk_writes(cluster: Cluster, *, restarts_node: bool) -> None:
    """Writes and fsyncs fail for a while, and a later power loss discards the page cache.

    Nothing may be acknowledged on top of data that stayed in that cache, also after a restart.
    """
    node, start_time = cluster.choose_node(), time.time() - _UNSYNCHRONIZED_SECONDS
    if not isinstance(disk := node.disk, ThinDisk):
        raise TypeError("this fault needs a scenario with has_thin_disks=True")
    with _tolerate_exits(cluster, node), cluster.record_fault("failed_writes", node):
        with (
            _collect_written_files(node, start_time) as file_names,
            cluster.record_fault("pool_full", node),
            disk.fail_writes(),
        ):
            for _ in range(cluster.generator.randint(100, 160)):
                cluster.supervise_nodes(0.01, 0.01)
            if restarts_node:
                node.stop()
        if restarts_node:
            node.start()
        cluster.supervise_nodes(10, 10)
        cluster.record_damage(node, sorted(file_names.union(node.list_written_files(start_time))))
        cut_power_of_nodes(cluster, "power_loss", [node])


def fill_log_disk(cluster: Cluster) -> None:
    """No node can write its log, through a failover that has much to report."""
    for output_path in (Path("/dev/full"), None):
        for node in cluster.nodes:
            with cluster.record_fault("kill_node:full_log" if output_path else "kill_node", node):
                node.stop()
                node.start(output_path)
            cluster.wait_until_restored()
        if output_path:
            keep_node_down(cluster, is_publisher=True)
            cluster.wait_until_restored()


def erase_disks_after_node_wait(cluster: Cluster) -> None:
    """A node misses copies. Then every disk is lost in turn, as soon as `node wait` allows it."""
    lagging, *others = cluster.shuffle_voters()
    with cluster.record_fault("pause_all", lagging):
        lagging.send_signal(signal.SIGSTOP)
        cluster.supervise_nodes(5, 8)
        lagging.send_signal(signal.SIGCONT)
    for node in (*others, lagging):
        run_fedpace("node", "wait", cluster.operator.directory)
        restart_nodes(cluster, "empty_disk", [node], Node.erase_disk)


def slow_down_disk(cluster: Cluster) -> None:
    """Every write and fsync takes up to 2 seconds."""
    node = cluster.choose_node()
    with cluster.record_fault("slow_disk", node):
        for _ in range(4):
            with _get_disk(node).block_writes():
                cluster.supervise_nodes(0.2, 2)


def delay_disk(cluster: Cluster, *, delay_seconds: float, is_publisher: bool) -> None:
    """Outlast the resolution deadline, while the node still answers its heartbeats."""
    node, seconds = cluster.get_publisher(), cluster.run.resolution_deadline_seconds + 4
    if not is_publisher:
        node = next(other for other in cluster.shuffle_voters() if other is not node)
    kind = f"{'hung' if delay_seconds > seconds else 'throttled'}_disk"
    with cluster.record_fault(f"{kind}_of_{'publisher' if is_publisher else 'standby'}", node):
        node.set_disk_delay(delay_seconds)
        cluster.supervise_nodes(seconds, seconds)
        node.set_disk_delay(0)


DISK_DELAYS: list[Fault] = [
    functools.partial(delay_disk, delay_seconds=delay_seconds, is_publisher=is_publisher)
    for delay_seconds in (0.05, math.inf)
    for is_publisher in (True, False)
]
# These need other copies of the data, and so a cluster.
DATA_LOSS_FAULTS: list[Fault] = [
    erase_disk,
    restore_old_disk,
    corrupt_live_file,
    functools.partial(corrupt_stopped_node, kind="corrupt_file_at_restart", pattern="files/*"),
    functools.partial(corrupt_stopped_node, kind="corrupt_etcd", pattern="etcd/current/member/*/*"),
]
WRITE_FAILURES: list[Fault] = [
    functools.partial(fail_disk_writes, restarts_node=restarts_node)
    for restarts_node in (False, True)
]
DEVICE_FAULTS: list[Fault] = [
    functools.partial(cut_power, is_total=False),
    functools.partial(cut_power, is_total=True),
    reach_disk_watermark,
    fill_disk,
    slow_down_disk,
]
