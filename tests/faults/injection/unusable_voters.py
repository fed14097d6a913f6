"""One voter is far behind or removed, while another's etcd database or disk is unusable."""

import asyncio
import functools
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from fedpace.deployment.node_files import load_node_config
from fedpace.ledger.records import Member
from fedpace.server.directory import NodeDirectory
from fedpace.storage.etcd import keyspace, membership
from fedpace.storage.etcd.gateway import Gateway, KeyValue, RangeResponse
from fedpace.storage.retries import retry_until_available
from fedpace.storage.tls import TlsFiles
from tests.faults.checks.availability import RECOVERY_DEADLINE_SECONDS
from tests.faults.injection.cluster import Cluster
from tests.faults.injection.disk_faults import copy_live_disk, keep_disk_full
from tests.faults.injection.faults import (
    Fault,
    crash_at_failpoint,
    get_failpoint_faults,
    restart_nodes,
)
from tests.faults.injection.node import Node
from tests.faults.injection.sequences import (
    RAFT_LAG_ENTRY_COUNT,
    require_publication,
    wait_for_raft_lag,
)
from tests.support.etcd_cluster import replace_bytes
from tests.support.etcd_damage import shift_applied_index

_Result = TypeVar("_Result")

# The leader queues 512 messages for a silent member, most with one entry.
_QUEUED_ENTRY_COUNT = 1500
_REPEATED_ENTRY_COUNT = 200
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


def spread_damage_by_snapshot(cluster: Cluster, *, is_cold_start: bool) -> None:
    """A paused member receives the leader's database with a damaged record, and passes no gate.

    Their hashes then agree. If the third trusted that, its rejoin would discard the intact copy.
    """
    lagging, *others = cluster.shuffle_voters()
    with cluster.record_fault("pause_all", lagging):
        lagging.send_signal(signal.SIGSTOP)
        index = lagging.read_raft_index() + _QUEUED_ENTRY_COUNT + RAFT_LAG_ENTRY_COUNT
        _wait_for_load(
            cluster,
            lambda: all(node.etcd_directory.read_snapshot_index() > index for node in others),
            f"snapshot after index={index}",
        )
        value = _call_member(others[0], _read_head_value)
        cluster.supervise_nodes(1, 1)  # etcd writes it to the database within 0.1 s.
        status = _call_member(others[0], membership.read_member_status)
        leader, third = others if status.leader == status.header.member_id else others[::-1]
        with cluster.record_fault("spread_damage", leader):
            leader.send_signal(signal.SIGSTOP, "server")  # Its check could find the damage first.
            replace_bytes(_get_database_path(leader), value.value, value.value[::-1])
            lagging.send_signal(signal.SIGCONT, "etcd")
            try:
                _call_member(lagging, keyspace.commit_barrier)
                read_copy = functools.partial(_read_head_value, revision=value.mod_revision)
                if _call_member(lagging, read_copy).value != value.value[::-1]:
                    raise RuntimeError(
                        f"the damage to revision={value.mod_revision} did not reach "
                        f"node {lagging.index}"
                    )
            finally:
                for node in (leader, lagging):
                    node.send_signal(signal.SIGCONT)
    with cluster.record_fault("kill_node", third):
        third.stop()
        cluster.supervise_nodes(1, 1)  # Only the logs of the damaged members get these entries.
        if is_cold_start:
            restart_nodes(cluster, "kill_two_nodes", [leader, lagging])
        third.start()
    cluster.wait_until_restored()
    # A running node has applied the damaged record already. A starting one must read it.
    restart_nodes(cluster, "kill_all_nodes", cluster.shuffle_voters())


def start_without_reserve(
    cluster: Cluster, coordinator_failpoint: str = "", *, rejoin_failpoint: str = ""
) -> None:
    """One of the two current members has no space for etcd at all, and the other two must start.

    The third has crashed at `rejoin_failpoint` and is no voter. Without a failpoint it is far
    behind, and the other member returns with an old disk, so only the full one has the newest log.
    """
    third, full, other = cluster.shuffle_voters()
    if rejoin_failpoint:
        trigger = functools.partial(restart_nodes, cluster, "kill_node", [third])
        if cluster.wait_for_failpoint(rejoin_failpoint, signal.SIGKILL, trigger) is not third:
            raise RuntimeError(f"node {third.index} did not reach failpoint={rejoin_failpoint}")
    else:
        copy_live_disk(cluster, other)
    kind = f"crash_at:{rejoin_failpoint}" if rejoin_failpoint else "kill_node"
    with cluster.record_fault(kind, third):
        third.stop()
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


def _wait_for_load(cluster: Cluster, is_done: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + _LOAD_TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {_LOAD_TIMEOUT_SECONDS} s")
        cluster.supervise_nodes(1, 1)


async def _read_head_value(gateway: Gateway, voter: Member, revision: int = 0) -> KeyValue:
    """Return the member's own copy of the record at `revision` (default: the newest)."""
    request = {"key": keyspace.HEAD_KEY, "revision": revision, "serializable": True}
    return (await gateway.call(voter, "kv/range", request, RangeResponse)).kvs[0]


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


SEQUENCES: list[Fault] = [
    functools.partial(damage_applied_index, entry_count=-_REPEATED_ENTRY_COUNT),
    functools.partial(damage_applied_index, entry_count=1 << 40),
    functools.partial(spread_damage_by_snapshot, is_cold_start=False),
    functools.partial(spread_damage_by_snapshot, is_cold_start=True),
    start_without_reserve,
    functools.partial(start_without_reserve, rejoin_failpoint="gate.after_remove"),
    functools.partial(start_without_reserve, rejoin_failpoint="gate.before_promote"),
    *get_failpoint_faults(
        functools.partial(start_without_reserve, rejoin_failpoint="gate.after_add"),
        "gate.during_verification",
        "gate.during_extension",
    ),
]
