"""A cold start recovers by itself although one of the two current members cannot be used."""

import asyncio
import itertools
import os
import signal
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedpace.log.etcd import cold_start, keyspace, wal
from fedpace.log.etcd.gate_messages import StopReport, SupervisorStatus
from tests.support import etcd_damage
from tests.support.etcd_cluster import NAMES, EtcdCluster, read_records, replace_bytes
from tests.support.etcd_damage import start_on_full_disk
from tests.support.waiting import poll_until, wait_until_async


async def verify_recovery_around_full_disk(cluster: EtcdCluster, name: str) -> None:
    await cluster.append_records(3)
    await cluster.wait_for_status(name, lambda status: "free bytes" in status.reason)
    cluster.kill_nodes(name)
    cluster.start_nodes(name)
    await cluster.verify_recovery()


async def make_third_member_lag(cluster: EtcdCluster, third_state: str) -> None:
    """Stop node3 so that it is no voter, or needs a snapshot."""
    await cluster.initialize_log(TEST_SNAPSHOT_COUNT="200")
    cluster.kill_nodes("node3")
    if third_state != "behind":
        await cluster.crash_at_failpoint("node3", f"gate.{third_state}")
    directories = [cluster.get_directory(name) for name in ("node1", "node2")]
    # It ends directly after a snapshot. A start replays only the entries that follow the last.
    while not all(directory.read_snapshot_index() for directory in directories):
        await cluster.append_records(1)


@pytest.mark.parametrize("name", ["node1", "node2"])
@pytest.mark.parametrize("damage", ["repeat", "skip", "skip_all", "revision", "unused_field"])
async def test_damage_is_found_without_third_member(new_cluster: EtcdCluster, name, damage):
    """Every checksum and the sum of the versions stay valid."""
    cluster = new_cluster
    await make_third_member_lag(cluster, "behind")
    path, sequence, record = await etcd_damage.store_records(cluster, name)
    earlier_database = path.read_bytes()
    await etcd_damage.store_records(cluster, name)
    expected_head = await keyspace.read_head(cluster.gateway, cluster.voters[name])
    cluster.kill_nodes("node1", "node2")
    if damage == "repeat":
        etcd_damage.shift_applied_index(path, -12)
    elif damage == "skip":
        path.write_bytes(earlier_database)
        etcd_damage.shift_applied_index(path, 12)
    elif damage == "skip_all":
        etcd_damage.shift_applied_index(path, 1 << 40)
    elif damage == "revision":
        etcd_damage.damage_revision(path, record)
    else:
        etcd_damage.damage_creation_revision(path, record)
    cluster.start_nodes(*NAMES, TEST_START_TIMEOUT_SECONDS="8")
    head = await poll_until(lambda: keyspace.read_head(cluster.gateway, cluster.voters[name]))
    assert head == expected_head
    await cluster.verify_recovery()
    assert (await read_records(cluster.log, sequence, 1))[0] == cluster.acknowledged[sequence + 1]


@pytest.mark.parametrize("is_third_verified", [True, False])
async def test_cold_start_replaces_a_hung_member(cluster: EtcdCluster, is_third_verified):
    """etcd hangs on node1's data and on a copy of it."""
    cluster.kill_nodes("node3")
    await cluster.append_records(3)
    cluster.kill_nodes("node1", "node2")
    (cluster.get_directory("node1").data_directory / "hangs").touch()
    script = 'for flag; do [ -e "${flag#--data-dir=}/hangs" ] && exec sleep 600; done'
    if not is_third_verified:
        failure = 'echo "fatal error: out of memory" >&2; exit 1'
        script += f'\ncase "$*" in *--name=node3*--force-new-cluster*) {failure};; esac'
    program = etcd_damage.create_etcd_wrapper(cluster, script)
    cluster.start_nodes(*NAMES, FEDPACE_ETCD=program, TEST_START_TIMEOUT_SECONDS="8")
    await cluster.verify_recovery()


@pytest.mark.parametrize(
    ("is_third_verified", "has_invalid_record", "needs_all", "expected_result"),
    [
        (True, True, False, None),
        (False, False, False, None),
        (False, True, False, False),
        (True, False, True, False),
    ],
)
async def test_hung_verification_is_awaited_only_if_it_may_be_needed(
    monkeypatch, is_third_verified, has_invalid_record, needs_all, expected_result
):
    """node1's verification times out after 60 polls, each of which takes a simulated second."""
    results = {"node1": False, "node2": True, "node3": is_third_verified}
    phases = iter(["starting"] * 60)

    async def read_status(name):
        phase = next(phases, "waiting") if name == "node1" else "waiting"
        return SupervisorStatus(phase, "", "", is_verified=results[name])

    log = wal.WalState(1, 1, (2, 9), has_invalid_record=has_invalid_record)
    reports = {name: StopReport("", log, is_verified=results[name]) for name in NAMES}
    client = SimpleNamespace(
        voters=NAMES,
        start_verification=lambda *_: asyncio.sleep(0),
        read_status=read_status,
        read_statuses=lambda: asyncio.sleep(0, reports),
        stop_member=lambda name: asyncio.sleep(0, reports[name]),
    )
    monkeypatch.setattr(cold_start, "POLL_SECONDS", 0)
    monkeypatch.setattr(cold_start, "time", SimpleNamespace(monotonic=itertools.count().__next__))
    coordinator = cold_start.ColdStartCoordinator(client, AsyncMock())
    verified = await coordinator._verify_members(reports, needs_all=needs_all)
    assert [item.is_verified for item in verified.values()] == [
        expected_result,
        True,
        is_third_verified,
    ]


@pytest.mark.parametrize("next_fault", ["none", "third_stops", "all_stop"])
async def test_damage_in_two_members_is_repaired_from_third(new_cluster: EtcdCluster, next_fault):
    """Without the guard, a lagging member copies the leader's damage, so their hashes agree."""
    cluster = new_cluster
    await cluster.initialize_log(
        TEST_SNAPSHOT_COUNT="10", TEST_FREQUENT_CHECKS="1", TEST_NO_SNAPSHOT_GUARD="1"
    )
    leader, name, etcd = await etcd_damage.pause_until_snapshot_is_needed(cluster)
    (third,) = set(NAMES) - {leader, name}
    path, _, record = await etcd_damage.store_records(cluster, leader)
    await etcd_damage.store_records(cluster, leader)
    os.kill(cluster.processes[leader].pid, signal.SIGSTOP)  # Its check would find the damage.
    replace_bytes(path, record, record[::-1])
    etcd.resume()
    await etcd_damage.commit_barrier(cluster, name)
    assert record[::-1] in etcd_damage.get_database_path(cluster, name).read_bytes()
    if next_fault != "none":
        cluster.kill_nodes(third)
        await cluster.append_records(5)  # Only the logs of the two damaged members have these.
    if next_fault == "all_stop":
        cluster.kill_nodes(leader, name)
        cluster.start_nodes(*NAMES)
    elif next_fault == "third_stops":
        cluster.start_nodes(third)
        await cluster.wait_for_status(third, lambda status: "fails its checksum" in status.reason)
    cluster.signal_nodes(signal.SIGCONT, leader, name)
    for damaged_name in (leader, name):
        await wait_until_async(lambda name=damaged_name: cluster.has_replaced_data(name))
    await cluster.verify_recovery()


@pytest.mark.parametrize("third_state", ["behind", "after_remove", "before_promote"])
async def test_full_disk_with_newest_log_is_left_out(new_cluster: EtcdCluster, third_state):
    """node2 has also lost its last entries, so that node1's disk alone has those records."""
    cluster = new_cluster
    await make_third_member_lag(cluster, third_state)
    cluster.save_running_disk("node2")
    await cluster.append_records(8, record_bytes=1_300_000)
    cluster.kill_nodes("node1", "node2")
    cluster.restore_disk("node2")
    start_on_full_disk(cluster, "node1")
    cluster.start_nodes("node2", "node3")
    await cluster.append_records(1)
    cluster.kill_nodes("node2", "node3")
    cluster.start_nodes("node2", "node3")
    await verify_recovery_around_full_disk(cluster, "node1")


async def test_start_without_full_disk_survives_coordinator_crashes(new_cluster: EtcdCluster):
    cluster = new_cluster
    await make_third_member_lag(cluster, "after_add")
    cluster.kill_nodes("node1", "node2")
    start_on_full_disk(cluster, "node2")
    cluster.start_nodes("node3")
    for step in (
        "during_verification",
        "during_extension",
        "after_first_start",
        "after_second_start",
    ):
        await cluster.crash_at_failpoint("node1", f"gate.{step}")
    cluster.start_nodes("node1")
    await verify_recovery_around_full_disk(cluster, "node2")


async def test_wal_record_with_wrong_type_is_not_replicated(cluster: EtcdCluster):
    """etcd would read the hard state as a committed entry whose term is the ID of its vote."""
    cluster.kill_nodes(*NAMES)
    directory = cluster.get_directory("node1").wal_directory
    (path,) = directory.glob("*.wal")
    *_, (_, offset) = wal._split_frames(path.read_bytes())
    wal.write_commit_index(directory, wal.read_wal_state(directory).commit_index)
    with path.open("r+b") as file:
        file.seek(offset + 9)
        file.write(b"\x02")
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()
    assert [name for name in NAMES if cluster.has_replaced_data(name)] == ["node1"]
