"""A database from the leader serves no client and replaces no intact copy until it is checked."""

import asyncio
import os
import signal
from types import SimpleNamespace
from unittest.mock import AsyncMock

import psutil
import pytest

from fedpace.errors import UnavailableError
from fedpace.log.etcd import keyspace, membership, wal
from fedpace.log.etcd.cold_start import ColdStartCoordinator
from fedpace.log.etcd.gate_messages import SupervisorStatus
from fedpace.log.etcd.process import has_terminated
from tests.support import etcd_damage
from tests.support.etcd_cluster import NAMES, EtcdCluster, replace_bytes
from tests.support.waiting import poll_until, wait_until_async


async def test_lagging_member_catches_up_from_a_single_other(new_cluster: EtcdCluster):
    cluster = new_cluster
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10")
    leader, name, etcd = await etcd_damage.pause_until_snapshot_is_needed(cluster)
    await cluster.append_records(5)
    cluster.kill_nodes(leader)
    cluster.signal_nodes(signal.SIGCONT, name)
    await cluster.append_records(5)
    await cluster.wait_for_status(
        name, lambda item: item.is_running and item.process_id != etcd.pid
    )
    assert not cluster.has_replaced_data(name)
    cluster.start_nodes(leader)
    await cluster.verify_recovery()


async def test_returning_voter_does_not_stop_quorum_that_needs_receiver(new_cluster: EtcdCluster):
    cluster = new_cluster
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10", TEST_SLOW_DEFRAGMENTATION="1")
    leader, name, _ = await etcd_damage.pause_until_snapshot_is_needed(cluster)
    (third,) = set(NAMES) - {leader, name}
    cluster.kill_nodes(leader)
    cluster.signal_nodes(signal.SIGCONT, name)
    await cluster.append_records(1)
    process_id = (await cluster.read_status(third)).process_id
    cluster.start_nodes(leader)
    await cluster.verify_recovery()
    assert (await cluster.read_status(third)).process_id == process_id


async def test_snapshot_during_defragmentation_replaces_the_member(new_cluster: EtcdCluster):
    """Both replace the database file, and etcd before 3.4.38 and 3.5.23 does not order them."""
    cluster, name = new_cluster, NAMES[-1]
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10")
    await cluster.append_records(5)
    cluster.kill_nodes(name)
    cluster.start_nodes(name, TEST_PAUSE_IN_DEFRAGMENTATION="1", TEST_START_TIMEOUT_SECONDS="300")
    supervisor = psutil.Process(cluster.processes[name].pid)
    await wait_until_async(lambda: supervisor.status() == psutil.STATUS_STOPPED)
    # The leader has sent this member a snapshot, and so compacts no entries for 30 s. The member
    # would catch up from its log.
    await membership.swap_leader(cluster.gateway, [cluster.voters[item] for item in NAMES[:-1]])
    # A member that has just started can be sent all early entries in a few large messages.
    await etcd_damage.pause_until_snapshot_is_needed(cluster, name)
    await etcd_damage.commit_retained_entry_count(cluster, next(iter(set(NAMES) - {name})))
    member_id = wal.read_wal_state(cluster.get_directory(name).wal_directory).member_id
    cluster.signal_nodes(signal.SIGCONT, name)
    await cluster.verify_recovery()
    assert wal.read_wal_state(cluster.get_directory(name).wal_directory).member_id != member_id
    assert "snapshot during a defragmentation" in (cluster.directory / f"{name}.log").read_text()


async def test_snapshot_without_last_record_is_never_served(new_cluster: EtcdCluster):
    """The receiver would be consistent in itself, and reuse the last sequence number."""
    cluster = new_cluster
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10")
    leader, name, etcd = await etcd_damage.pause_until_snapshot_is_needed(cluster)
    path, _, record = await etcd_damage.store_records(cluster, leader)
    expected_head = await keyspace.read_head(cluster.gateway, cluster.voters[leader])
    os.kill(cluster.processes[leader].pid, signal.SIGSTOP)  # Its next read would crash etcd.
    etcd_damage.drop_last_revision(path, record)
    etcd.resume()
    await wait_until_async(lambda: has_terminated(etcd))  # Although its supervisor is paused.
    cluster.signal_nodes(signal.SIGCONT, name)
    await cluster.wait_for_status(name, lambda status: "expected revision=" in status.reason)
    cluster.signal_nodes(signal.SIGCONT, leader)
    head = await poll_until(lambda: keyspace.read_head(cluster.gateway, cluster.voters[name]))
    assert head == expected_head
    await cluster.verify_recovery()


async def test_cold_start_does_not_trust_unchecked_snapshot(new_cluster: EtcdCluster):
    """Sender and receiver agree without the last record, and have the two newest logs."""
    cluster = new_cluster
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10", TEST_PAUSE_AFTER_SNAPSHOT="1")
    leader, name, etcd = await etcd_damage.pause_until_snapshot_is_needed(cluster)
    (third,) = set(NAMES) - {leader, name}
    path, _, record = await etcd_damage.store_records(cluster, leader)
    os.kill(cluster.processes[leader].pid, signal.SIGSTOP)
    etcd_damage.drop_last_revision(path, record)
    cluster.signal_nodes(signal.SIGCONT, name)
    await wait_until_async(lambda: has_terminated(etcd))
    supervisor = psutil.Process(cluster.processes[name].pid)
    await wait_until_async(lambda: supervisor.status() == psutil.STATUS_STOPPED)
    cluster.kill_nodes(third)
    await etcd_damage.commit_barrier(cluster, leader)
    cluster.kill_nodes(leader, name)
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()


async def test_member_keeps_asking_for_snapshot_while_it_is_alone(new_cluster: EtcdCluster):
    cluster = new_cluster
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10", TEST_START_TIMEOUT_SECONDS="8")
    leader, name, etcd = await etcd_damage.pause_until_snapshot_is_needed(cluster)
    (third,) = set(NAMES) - {leader, name}
    etcd.resume()
    await wait_until_async(lambda: has_terminated(etcd))
    cluster.kill_nodes(leader)
    cluster.signal_nodes(signal.SIGSTOP, third)
    cluster.signal_nodes(signal.SIGCONT, name)
    log_path = cluster.directory / f"{name}.log"
    await wait_until_async(lambda: log_path.read_text().count("etcd needs a snapshot") == 2)
    cluster.signal_nodes(signal.SIGCONT, third)
    await cluster.append_records(3)
    cluster.start_nodes(leader)
    await cluster.verify_recovery()


@pytest.mark.parametrize("has_written", [False, True])
async def test_damaged_tree_does_not_spread_through_rejoins(new_cluster: EtcdCluster, has_written):
    """The next write duplicates a leaf. The member still answers, but cannot start again."""
    cluster = new_cluster
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10")
    await cluster.append_records(100)
    leader = await cluster.find_leader()
    path, _, _ = await etcd_damage.store_records(cluster, leader)
    etcd_damage.damage_last_branch_key(path)
    for name in sorted(set(NAMES) - {leader}):
        await cluster.append_records(has_written)
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
        await cluster.wait_until_running()
    # Not in the damaged member's file, which its crash and rejoin can remove at any time.
    await etcd_damage.store_records(cluster, name)
    cluster.kill_nodes(*NAMES)
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()


async def test_cold_start_rewrites_damaged_tree_of_interrupted_rejoin(new_cluster: EtcdCluster):
    cluster = new_cluster
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10")
    await cluster.append_records(100)
    leader = await cluster.find_leader()
    name, third = sorted(set(NAMES) - {leader})
    path, _, _ = await etcd_damage.store_records(cluster, leader)
    etcd_damage.damage_last_branch_key(path)
    cluster.kill_nodes(name)
    await cluster.crash_at_failpoint(name, "gate.after_promote")
    cluster.kill_nodes(leader, third)
    cluster.erase_disk(third)  # The start must use the two damaged files.
    for _ in range(2):
        cluster.start_nodes(*NAMES)
        await cluster.verify_recovery()
        await etcd_damage.store_records(cluster, third)
        cluster.kill_nodes(*NAMES)


async def test_rejoin_takes_database_of_other_member_after_failure(new_cluster: EtcdCluster):
    """The leader finds its base key through the index in memory. A learner loads the wrong name."""
    cluster = new_cluster
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10")
    await cluster.append_records(100)
    leader = await cluster.find_leader()
    name = next(name for name in NAMES if name != leader)
    path, _, _ = await etcd_damage.store_records(cluster, leader)
    cluster.kill_nodes(name)
    os.kill(cluster.processes[leader].pid, signal.SIGSTOP)  # It must not replace the member.
    replace_bytes(path, keyspace.BASE_KEY, b"gedpace/base")
    cluster.start_nodes(name)
    await cluster.wait_for_status(name, lambda status: status.is_running)
    assert "2 of 3 ledger keys" in (cluster.directory / f"{name}.log").read_text()


async def test_member_that_differs_from_both_others_is_replaced(new_cluster: EtcdCluster):
    cluster = new_cluster
    await cluster.initialize_log(TEST_FREQUENT_CHECKS="1")
    path, _, record = await etcd_damage.store_records(cluster, "node2")
    await cluster.append_records(100)  # No later write changes the record's page.
    await etcd_damage.store_records(cluster, "node2")
    etcd_damage.damage_creation_revision(path, record)
    await wait_until_async(lambda: cluster.has_replaced_data("node2"))
    await cluster.verify_recovery()
    assert [name for name in NAMES if cluster.has_replaced_data(name)] == ["node2"]


@pytest.mark.parametrize("status_count", [2, 3])
async def test_two_members_that_cannot_commit_are_restarted_if_third_answers(
    new_cluster: EtcdCluster, status_count
):
    """Each barrier fails. A leader that cannot send its snapshot causes this."""
    running = SupervisorStatus("running", "", "", is_voting=True)
    statuses = {"node1": running, "node2": running, "node3": SupervisorStatus("waiting", "", "")}
    events = []

    async def read_statuses():
        events.append("read")
        return dict(list(statuses.items())[:status_count])

    async def stop_member(_):
        events.append("stop")
        raise UnavailableError("stopped")

    async def request_barrier(_):
        return False

    client = SimpleNamespace(
        voters=new_cluster.voters,
        read_statuses=read_statuses,
        stop_member=stop_member,
        request_barrier=request_barrier,
    )
    task = asyncio.create_task(ColdStartCoordinator(client, AsyncMock()).run())
    await wait_until_async(lambda: events.count("read") > 7)
    task.cancel()
    assert events[:7] == ["read"] * 6 + ["stop" if status_count == 3 else "read"]
