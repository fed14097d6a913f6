"""Damage outside the records' checksums must not renumber the log."""

import contextlib
import os
import signal

import psutil
import pytest

from fedpace.errors import CorruptionError
from fedpace.log.etcd import keyspace
from fedpace.log.etcd.verification import MinorityError, verify_records, verify_running_member
from fedpace.log.ledger_log import Manifest
from fedpace.log.log_encoding import add_checksum
from tests.support.etcd_cluster import NAMES, EtcdCluster, read_records, replace_bytes
from tests.support.etcd_damage import (
    commit_barrier,
    damage_key,
    damage_revision,
    delete_applied_index,
    drop_last_revision,
    get_database_path,
    pause_until_snapshot_is_needed,
    store_records,
)
from tests.support.waiting import poll_until, wait_until_async


@pytest.mark.parametrize("damage", ["consistent_index", "last_key"])
async def test_diverged_member_is_not_started(cluster: EtcdCluster, damage: str):
    """etcd then applies its WAL twice, or forgets the last record. Every checksum is valid."""
    cluster.kill_nodes("node3")
    await cluster.append_records(10)
    path, record = (
        get_database_path(cluster, "node1"),
        cluster.acknowledged[max(cluster.acknowledged)],
    )
    await wait_until_async(lambda: record in path.read_bytes())
    expected_head = await keyspace.read_head(cluster.gateway, cluster.voters["node2"])
    cluster.kill_nodes("node1", "node2")
    if damage == "consistent_index":
        delete_applied_index(path)
    else:
        damage_key(path, record)
    cluster.start_nodes(*NAMES)
    # The member's very first answer must be right.
    voter = cluster.voters["node1"]
    head = await poll_until(lambda: keyspace.read_head(cluster.gateway, voter))
    assert head == expected_head
    await cluster.verify_recovery()


async def test_damaged_key_is_found_before_joining_member_inherits_it(cluster: EtcdCluster):
    path, _, _ = await store_records(cluster, "node2")
    # Its own check could find the damage first, and move the database aside.
    os.kill(cluster.processes["node2"].pid, signal.SIGSTOP)
    record = list(cluster.acknowledged.values())[4]

    async def is_damage_found() -> bool:
        damage_key(path, record)  # A commit that is in progress can rewrite the page.
        try:
            await verify_running_member(
                cluster.gateway,
                cluster.voters["node2"],
                [cluster.voters["node1"], cluster.voters["node3"]],
            )
        except CorruptionError as error:
            return "key=b'gedpace/head'" in str(error)
        except MinorityError:  # The page was rewritten between the hash and the records' check.
            pass
        return False

    await poll_until(is_damage_found)


@pytest.mark.parametrize("damaged_role", ["leader", "leader_without_last", "follower"])
async def test_learner_is_promoted_only_with_intact_data(
    new_cluster: EtcdCluster, damaged_role: str
):
    """The damage comes after the rejoin's check. With it, the learner would reuse a sequence."""
    cluster = new_cluster
    await cluster.initialize_log(TEST_FREQUENT_CHECKS="1", TEST_SNAPSHOT_COUNT="10")
    cluster.kill_nodes("node3")
    await cluster.append_records(1)
    cluster.start_nodes("node3", TEST_PAUSE_BEFORE_TRANSFER="1")
    joining = psutil.Process(cluster.processes["node3"].pid)
    await wait_until_async(lambda: joining.status() == psutil.STATUS_STOPPED)
    leader = await cluster.find_leader()
    name = leader if damaged_role != "follower" else {"node1": "node2", "node2": "node1"}[leader]
    path, _, record = await store_records(cluster, name)
    supervisor = psutil.Process(cluster.processes[name].pid)
    supervisor.suspend()  # Its etcd keeps running, without the periodic check.
    # etcd exits if a check that was already sent reads the dropped revision.
    await wait_until_async(lambda: supervisor.status() == psutil.STATUS_STOPPED)
    for _ in range(3):
        await commit_barrier(cluster, name)
    (drop_last_revision if damaged_role == "leader_without_last" else damage_key)(path, record)
    joining.resume()
    await cluster.wait_for_status("node3", lambda status: status.is_running)
    await verify_records(cluster.gateway, cluster.voters["node3"])
    before_promotion, _ = (cluster.directory / "node3.log").read_text().split("was promoted")
    reasons = {"leader": "the manifest have versions=", "leader_without_last": "expected revision="}
    if damaged_role == "follower":
        assert "etcd has stopped" not in before_promotion
    else:
        assert reasons[damaged_role] in before_promotion
    supervisor.resume()
    await wait_until_async(lambda: cluster.has_replaced_data(name))
    await cluster.verify_recovery()


async def test_lagging_member_that_receives_damaged_snapshot_is_not_used(new_cluster: EtcdCluster):
    """Without the guard, the member lacks one record, and reuses its number."""
    cluster = new_cluster
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="10", TEST_NO_SNAPSHOT_GUARD="1")
    leader, name, etcd = await pause_until_snapshot_is_needed(cluster)
    path, sequence, record = await store_records(cluster, leader)
    damage_key(path, record)
    etcd.resume()  # Without its supervisor, which would stop it.
    await commit_barrier(cluster, name)
    with pytest.raises(CorruptionError, match="have versions="):
        await keyspace.read_local_root(cluster.gateway, cluster.voters[name])
    async with contextlib.AsyncExitStack() as stack:
        log = cluster.create_log(name)
        stack.push_async_callback(log.close)
        assert await log.read_head() == sequence
        assert await log.append_record(b"next") > sequence
        assert (await read_records(log, sequence - 1, 2))[:2] == [record, b"next"]
    cluster.signal_nodes(signal.SIGCONT, name)
    log_path = cluster.directory / f"{name}.log"
    await wait_until_async(lambda: "the manifest have versions=" in log_path.read_text())


async def test_read_barrier_ignores_a_running_member_with_a_damaged_head(cluster: EtcdCluster):
    voter, log = cluster.voters["node1"], cluster.create_log("node1")
    os.kill(cluster.processes["node1"].pid, signal.SIGSTOP)  # It would stop the member.

    async def damage_new_head() -> int | None:
        """Return its sequence, unless etcd serves the intact value from memory."""
        path, sequence, record = await store_records(cluster, "node1")
        assert await log.read_head() == sequence
        version, revision = await keyspace.read_head(cluster.gateway, voter)
        # In protobuf: the version's tag and its one byte, then the value with its checksum.
        value = add_checksum(record)
        stored = b"\x20" + bytes([version]) + b"\x2a" + bytes([len(value)]) + value
        replace_bytes(path, stored, b"\x20" + bytes([version - 1]))
        position = await keyspace.read_position(cluster.gateway, voter, revision)
        return sequence if position.version < version else None

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(log.close)
        sequence = await poll_until(damage_new_head)
        assert await log.read_head() == sequence


async def test_trim_through_damaged_revision_deletes_no_later_record(cluster: EtcdCluster):
    path, sequence, record = await store_records(cluster, "node1")
    await store_records(cluster, "node1")
    voter, log = cluster.voters["node1"], cluster.create_log("node1")
    os.kill(cluster.processes["node1"].pid, signal.SIGSTOP)  # It would stop the member.
    damage_revision(path, record)
    assert (await keyspace.read_position(cluster.gateway, voter, sequence + 2))[1] != sequence + 2
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(log.close)
        await log.trim_records(Manifest(sequence, b"seal"))
        assert (await read_records(log, sequence, 1))[0] == cluster.acknowledged[sequence + 1]
