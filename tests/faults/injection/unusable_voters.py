"""One voter is far behind or removed, while another's etcd database or disk is unusable.

The cluster removes a killed voter within seconds. With `keeps_vote`, it therefore falls behind with
its etcd ports blocked, and is killed afterwards.
"""

import asyncio
import contextlib
import functools
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TypeVar

from fedpace.deployment.node_files import load_node_config
from fedpace.ledger.records import Member
from fedpace.log.etcd import keyspace, membership
from fedpace.log.etcd.gateway import Gateway, RangeResponse
from fedpace.runtime.retries import retry_until_available
from fedpace.server.directory import NodeDirectory
from fedpace.transport.tls import TlsFiles
from tests.faults.checks.availability import RECOVERY_DEADLINE_SECONDS
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.disk_faults import copy_live_disk, keep_disk_full
from tests.faults.injection.faults import (
    Fault,
    crash_at_failpoint,
    get_failpoint_faults,
    restart_nodes,
)
from tests.faults.injection.firewalls import block_etcd_ports
from tests.faults.injection.node import Node, Part
from tests.faults.injection.sequences import (
    RAFT_LAG_ENTRY_COUNT,
    require_publication,
    wait_for_raft_lag,
)
from tests.support.etcd_cluster import replace_bytes
from tests.support.etcd_damage import shift_applied_index

_Result = TypeVar("_Result")

# A leader's stream to a silent member times out after 5 s. It then queues one message with all the
# entries up to that time, which can still arrive after the partition.
_QUEUEING_SECONDS = 10.0
_REPEATED_ENTRY_COUNT = 200
_WAL_FILE_BYTES = 64_000_000
_LOAD_TIMEOUT_SECONDS, _CALL_TIMEOUT_SECONDS = 600.0, 60.0


def damage_applied_index(cluster: Cluster, entry_count: int) -> None:
    """One member repeats or skips entries at a cold start, and every checksum stays valid.

    The third cannot show which copy is right: it would receive a snapshot of either.
    """
    lagging, damaged, healthy = cluster.shuffle_voters()

    def is_beyond_snapshot() -> bool:
        """etcd would detect an applied index below its last snapshot."""
        snapshot_index = damaged.etcd_directory.read_snapshot_index()
        return damaged.read_raft_index() > snapshot_index + 2 * _REPEATED_ENTRY_COUNT

    with cluster.record_fault("kill_node", lagging):
        lagging.stop()
        wait_for_raft_lag(cluster, lagging, healthy)
        _wait_for_load(cluster, is_beyond_snapshot, "entries to repeat")
        with cluster.record_fault(f"shift_applied_index:{entry_count}", damaged, healthy):
            damaged.stop()
            healthy.stop()
            shift_applied_index(_get_database_path(damaged), entry_count)
            cluster.start_nodes()


def catch_up_from_one_voter(cluster: Cluster, *, is_partitioned: bool) -> None:
    """A member needs a snapshot and the leader dies, so nothing commits without that member.

    After a pause, the leader dies at once. After a partition, it has sent its snapshot already.
    """
    lagging, *others = cluster.shuffle_voters()
    snapshot_count = _count_needed_snapshots(lagging)
    with contextlib.ExitStack() as stack:
        if is_partitioned:
            stack.enter_context(cluster.record_fault("partition_node", lagging))
            stack.enter_context(cluster.cut_off_node(lagging))
        else:
            stack.enter_context(_pause_node(cluster, lagging))
        _wait_until_snapshot_is_needed(cluster, others)
        leader, third = _sort_leader_first(others)

    def has_needed_snapshot() -> bool:
        return _count_needed_snapshots(lagging) > snapshot_count

    if is_partitioned:
        _wait_until(has_needed_snapshot, f"snapshot on node {lagging.index}")
    with cluster.record_fault("keep_node_down", leader), contextlib.ExitStack() as stack:
        leader.stop()
        stack.callback(leader.start)  # The export needs it after a failure too.
        # The checks excuse all of this time if the two faults overlap, and would accept a stall.
        _wait_for_new_version(cluster, [lagging, third])
        if not has_needed_snapshot():
            raise RuntimeError(f"node {lagging.index} caught up without a snapshot")
        end_time = time.monotonic() + cluster.run.resolution_deadline_seconds
        while time.monotonic() < end_time:
            _wait_for_new_version(cluster, [lagging, third])


def spread_damage_by_snapshot(cluster: Cluster, *, is_cold_start: bool) -> None:
    """A lagging member receives the leader's database with a damaged record, and the third stops.

    The two hashes then agree. A rejoin or a cold start that trusted them would discard the only
    intact copy. Both servers are paused, since their checks could find the damage first.
    """
    lagging, *others = cluster.shuffle_voters()
    with contextlib.ExitStack() as pauses:
        pauses.enter_context(_pause_node(cluster, lagging))
        _wait_until_snapshot_is_needed(cluster, others)
        leader, third = _sort_leader_first(others)
        pauses.enter_context(_pause_node(cluster, leader, "server", "spread_damage"))
        record = _call_member(leader, _read_head_record)
        cluster.supervise_nodes(1, 1)  # etcd writes it to the database within 0.1 s.
        replace_bytes(_get_database_path(leader), record, record[::-1])
        path = _get_database_path(lagging)
        lagging.send_signal(signal.SIGCONT, "etcd")
        _wait_until(lambda: not lagging.get_processes("etcd"), f"etcd exit on node {lagging.index}")
        if record[::-1] in path.read_bytes():
            raise RuntimeError(f"node {lagging.index} installed a snapshot while it served clients")
        lagging.send_signal(signal.SIGCONT)
        _wait_until(lambda: record[::-1] in path.read_bytes(), f"damaged record in {path}")
        lagging.send_signal(signal.SIGSTOP, "server")
        with cluster.record_fault("kill_node", third):
            third.stop()
            if not is_cold_start:
                pauses.close()
            cluster.supervise_nodes(1, 1)
            if is_cold_start:
                if lagging.get_processes("etcd"):  # Its check may have stopped it already.
                    _call_member(leader, keyspace.commit_barrier)  # The third's log is now older.
                restart_nodes(cluster, "kill_two_nodes", [leader, lagging])
            third.start()
    cluster.wait_until_restored()
    # A running node may have applied the damaged record already. A starting one must read it.
    restart_nodes(cluster, "kill_all_nodes", cluster.shuffle_voters())


def start_without_reserve(
    cluster: Cluster,
    coordinator_failpoint: str = "",
    *,
    rejoin_failpoint: str = "",
    keeps_vote: bool = False,
) -> None:
    """One of the two current members has no space for etcd at all, and the other two must start.

    The third has crashed at `rejoin_failpoint` and is no voter. Without a failpoint it is far
    behind, and the other member returns with an old disk, so only the full one has the newest log.
    """
    third, full, other = cluster.shuffle_voters()
    if rejoin_failpoint:
        trigger = functools.partial(restart_nodes, cluster, "kill_node", [third])
        if cluster.wait_for_failpoint(rejoin_failpoint, trigger) is not third:
            raise RuntimeError(f"node {third.index} did not reach failpoint={rejoin_failpoint}")
    else:
        copy_live_disk(cluster, other)
    kind = f"crash_at:{rejoin_failpoint}" if rejoin_failpoint else "kill_node"
    with cluster.record_fault(kind, third):
        with _stop_member(cluster, third, keeps_vote=keeps_vote):
            cluster.supervise_nodes(3, 4)
            if not rejoin_failpoint:
                wait_for_raft_lag(cluster, third, other)
        with cluster.record_fault("kill_two_nodes", full, other):
            other.stop()
            cluster.supervise_nodes(0.3, 0.3)  # If `full` is the leader, it gets the newest log.
            full.stop()
            if not rejoin_failpoint:
                other.restore_old_disk()
    full.release_reclaimable_space()
    full.etcd_directory.reserve_path.unlink()
    for path in full.etcd_directory.root.glob("replaced-*"):
        shutil.rmtree(path)
    with keep_disk_full(cluster, full):
        if not coordinator_failpoint:
            cluster.start_nodes()
        elif not crash_at_failpoint(cluster, coordinator_failpoint, cluster.start_nodes):
            raise RuntimeError(f"no node reached failpoint={coordinator_failpoint}")
        # The checks do not count the time with a full disk towards any node's recovery.
        deadline = time.monotonic() + RECOVERY_DEADLINE_SECONDS
        while not all(cluster.operator.get_status(node.index) for node in (third, other)):
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"nodes {third.index} and {other.index} were not ready within "
                    f"{RECOVERY_DEADLINE_SECONDS} s, with a full disk on node {full.index}"
                )
            cluster.supervise_nodes(0.1, 0.1)
        cluster.wait_until_restored(third, other)
        require_publication(cluster)


def fill_disk_at_cold_start(cluster: Cluster, *, keeps_vote: bool) -> None:
    """A lagging voter has no space to catch up, so a cold start needs a member on a full disk.

    A start discards the spool, and a failed one frees what etcd had preallocated. Either can be
    enough for etcd, so both are freed before the disk fills, which leaves only the reserve.
    """
    lagging, full, healthy = cluster.shuffle_voters()
    with cluster.record_fault("kill_node", lagging):
        with _stop_member(cluster, lagging, keeps_vote=keeps_vote):
            cluster.supervise_nodes(60, 60)
            wait_for_raft_lag(cluster, lagging, healthy)
        with cluster.record_fault("kill_two_nodes", full, healthy):
            full.stop()
            healthy.stop()
    for node in (full, lagging):
        node.release_reclaimable_space()
    with keep_disk_full(cluster, full):
        with keep_disk_full(cluster, lagging):
            cluster.start_nodes()
            cluster.wait_until_restored(healthy)
        cluster.wait_until_restored(lagging, healthy)
        require_publication(cluster)
        # Without the reserve, the member can tear its log and be excluded as corrupt. The other two
        # then publish, but from one unverified copy. A voter is ready only while its member runs.
        if not any(cluster.operator.get_status(full.index) for _ in range(3)):
            raise RuntimeError(f"node {full.index} is not ready after a cold start on a full disk")
        # The member can also survive in space that its node frees, but not preallocate.
        if (byte_count := full.get_preallocated_wal_bytes()) < _WAL_FILE_BYTES:
            raise RuntimeError(
                f"etcd on node {full.index} preallocated byte_count={byte_count} on a full disk, "
                f"expected {_WAL_FILE_BYTES}"
            )


@contextlib.contextmanager
def _stop_member(cluster: Cluster, node: Node, *, keeps_vote: bool) -> Iterator[None]:
    """`node` receives no entry during the block, and is dead after it."""
    if not keeps_vote:
        node.stop()
    with block_etcd_ports(cluster, node) if keeps_vote else contextlib.nullcontext():
        yield
        node.stop()


@contextlib.contextmanager
def _pause_node(
    cluster: Cluster, node: Node, part: Part = "all", kind: str = "pause_all"
) -> Iterator[None]:
    with cluster.record_fault(kind, node):
        node.send_signal(signal.SIGSTOP, part)
        try:
            yield
        finally:
            node.send_signal(signal.SIGCONT)


def _wait_until_snapshot_is_needed(cluster: Cluster, others: list[Node]) -> None:
    cluster.supervise_nodes(_QUEUEING_SECONDS, _QUEUEING_SECONDS)
    index = max(node.read_raft_index() for node in others) + RAFT_LAG_ENTRY_COUNT
    _wait_for_load(
        cluster,
        lambda: all(node.etcd_directory.read_snapshot_index() > index for node in others),
        f"snapshot after index={index}",
    )


def _wait_for_load(cluster: Cluster, is_done: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + _LOAD_TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {_LOAD_TIMEOUT_SECONDS} s")
        cluster.supervise_nodes(1, 1)


def _wait_until(
    is_done: Callable[[], bool], description: str, timeout_seconds: float = _CALL_TIMEOUT_SECONDS
) -> None:
    """Poll often enough to interrupt a step of the start gate."""
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        time.sleep(0.005)
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_seconds} s")


def _wait_for_new_version(cluster: Cluster, nodes: list[Node]) -> None:
    """Within the resolution deadline, all `nodes` must be ready and their version must rise."""
    versions: set[int] = set()

    def has_published() -> bool:
        statuses = [cluster.operator.get_status(node.index) for node in nodes]
        if all(statuses):
            versions.add(min(status["version"] for status in statuses if status))
        return len(versions) > 1

    description = f"new version on nodes {[node.index for node in nodes]}"
    _wait_until(has_published, description, cluster.run.resolution_deadline_seconds)


def _count_needed_snapshots(node: Node) -> int:
    return node.log_path.read_bytes().count(b"etcd needs a snapshot")


def _sort_leader_first(pair: list[Node]) -> list[Node]:
    status = _call_member(pair[0], membership.read_member_status)
    return pair if status.leader == status.header.member_id else pair[::-1]


async def _read_head_record(gateway: Gateway, voter: Member) -> bytes:
    request = {"key": keyspace.HEAD_KEY, "serializable": True}
    return (await gateway.call(voter, "kv/range", request, RangeResponse)).kvs[0].value


def _call_member(node: Node, operation: Callable[[Gateway, Member], Awaitable[_Result]]) -> _Result:
    """Run `operation` on the node's etcd member, and repeat it while that is unavailable."""
    directory = NodeDirectory(node.directory)
    voter = load_node_config(directory).get_own_member()

    async def run_operation() -> _Result:
        gateway = Gateway(TlsFiles(directory.credentials_directory))
        try:
            async with asyncio.timeout(_CALL_TIMEOUT_SECONDS):
                return await retry_until_available(lambda: operation(gateway, voter))
        finally:
            await gateway.close()

    return asyncio.run(run_operation())


def _get_database_path(node: Node) -> Path:
    return node.etcd_directory.wal_directory.parent / "snap" / "db"


RECOVERY_FAILPOINTS = ("gate.during_verification", "gate.during_extension")
# Most sequences wait a minute for a voter to lag, so the groups run in parallel.
SEQUENCE_GROUPS: dict[str, list[Fault]] = {
    "applied_index": [
        functools.partial(damage_applied_index, entry_count=entry_count)
        for entry_count in (-_REPEATED_ENTRY_COUNT, 1 << 40)
    ],
    "catch_up": [
        functools.partial(catch_up_from_one_voter, is_partitioned=is_partitioned)
        for is_partitioned in (False, True)
    ],
    "damaged_snapshot": [
        functools.partial(spread_damage_by_snapshot, is_cold_start=is_cold_start)
        for is_cold_start in (False, True)
    ],
    "full_disk_with_vote": [functools.partial(start_without_reserve, keeps_vote=True)],
    "full_disk": [
        start_without_reserve,
        functools.partial(start_without_reserve, rejoin_failpoint="gate.after_remove"),
        functools.partial(start_without_reserve, rejoin_failpoint="gate.before_promote"),
        *get_failpoint_faults(
            functools.partial(start_without_reserve, rejoin_failpoint="gate.after_add"),
            *RECOVERY_FAILPOINTS,
        ),
    ],
}
