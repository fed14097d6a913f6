"""Crashes inside the gate, replaced machines, and the life cycle of the etcd process."""

import asyncio
import signal
import socket
import subprocess
import sys

import pytest

from fedpace.errors import InputError
from fedpace.log.etcd.process import find_etcd, has_terminated
from tests.support.etcd_cluster import NAMES, EtcdCluster, create_voter, replace_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

REJOIN_FAILPOINTS = [
    "gate.after_removal_record",
    "gate.after_remove",
    "gate.before_promotion_record",
    "gate.after_add",
    "gate.after_move_aside",
    "gate.after_learner_start",
    "gate.before_promote",
    "gate.after_promote",
    "gate.after_quorum",
]


async def test_rejoin_survives_crash_at_each_step(cluster: EtcdCluster):
    cluster.kill_nodes("node2")
    for failpoint in REJOIN_FAILPOINTS:
        await cluster.crash_at_failpoint("node2", failpoint)
        await cluster.append_records(2)
    cluster.start_nodes("node2")
    await cluster.verify_recovery()
    assert len(list(cluster.get_directory("node2").root.glob("replaced-*"))) == 2


@pytest.mark.parametrize("failpoint", ["gate.after_move_aside", "gate.before_promote"])
async def test_interrupted_rejoin_and_empty_disk_recover(cluster: EtcdCluster, failpoint: str):
    """node1 has removed itself, node2 returns empty, and node3 restarts."""
    cluster.kill_nodes("node1")
    await cluster.crash_at_failpoint("node1", failpoint)
    await cluster.append_records(5)
    cluster.kill_nodes("node2", "node3")
    cluster.erase_disk("node2")
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()


async def test_bootstrap_and_cold_start_survive_coordinator_crashes(new_cluster: EtcdCluster):
    cluster = new_cluster
    cluster.start_nodes("node2", "node3")
    await cluster.crash_at_failpoint("node1", "gate.during_bootstrap:2")
    await cluster.initialize_log()
    cluster.kill_nodes("node1")
    await cluster.append_records(10)
    cluster.kill_nodes("node2")
    cluster.start_nodes("node2")
    for failpoint in ("gate.after_stop", "gate.after_first_start", "gate.after_second_start"):
        await cluster.crash_at_failpoint("node1", failpoint)
    cluster.start_nodes("node1")
    await cluster.verify_recovery()


async def test_cold_start_releases_the_reserves_of_full_disks(cluster: EtcdCluster):
    """node3 has the oldest log, so the start uses node1 and node2."""
    paths = {name: cluster.get_directory(name).reserve_path for name in NAMES}
    assert all(512 * path.stat().st_blocks >= 128 << 20 for path in paths.values())
    cluster.kill_nodes("node3")
    await cluster.append_records(5)
    cluster.kill_nodes("node1", "node2")
    cluster.start_nodes(*NAMES, TEST_FULL_DISK="1")
    await cluster.append_records(1)
    assert [name for name in NAMES if paths[name].exists()] == ["node3"]
    cluster.kill_nodes("node3")
    cluster.start_nodes("node3")
    await cluster.verify_recovery()


async def test_new_machine_takes_over_name_at_new_address(cluster: EtcdCluster):
    cluster.processes["old"] = cluster.processes.pop("node3")
    cluster.directories["node3"] = cluster.directory / "node3-new"
    cluster.voters["node3"] = create_voter("node3")
    cluster.log.set_voters(list(cluster.voters.values()))
    cluster.start_nodes("node3")
    await cluster.wait_for_status("node3", lambda status: "another node=node3" in status.reason)
    cluster.kill_nodes("old")
    await cluster.verify_recovery()
    cluster.kill_nodes("node1")
    await cluster.append_records(1)


async def test_etcd_is_restarted_and_ends_with_its_node(cluster: EtcdCluster):
    (first_etcd,) = cluster.list_children("node1")
    first_etcd.kill()
    await cluster.wait_for_status(
        "node1", lambda status: status.is_running and status.process_id != first_etcd.pid
    )
    await cluster.verify_recovery()

    (stopped_etcd,) = cluster.list_children("node2")
    cluster.processes["node2"].terminate()
    assert await cluster.wait_for_exit("node2") == 0
    assert has_terminated(stopped_etcd)

    (paused_etcd,) = cluster.list_children("node1")
    paused_etcd.send_signal(signal.SIGSTOP)
    cluster.processes["node1"].kill()
    wait_until(lambda: has_terminated(paused_etcd))


async def test_running_member_is_replaced_when_corrupt_or_hung(new_cluster: EtcdCluster):
    cluster = new_cluster
    await cluster.initialize_log(TEST_FREQUENT_CHECKS="1")
    await cluster.append_records(10)
    reserve_path = cluster.get_directory("node1").reserve_path
    reserve_path.unlink()
    wait_until(reserve_path.exists)  # The periodic check allocates it again.
    record = cluster.acknowledged[5]
    # The link keeps naming this database after the member has been replaced.
    path = cluster.directory / "db"
    path.hardlink_to(cluster.get_directory("node2").wal_directory.parent / "snap" / "db")
    (corrupt_etcd,) = cluster.list_children("node2")
    # A commit that is in progress rewrites the page from memory, so one attempt may not last.
    # An idle etcd 3.5 may answer from memory until its next write.
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not has_terminated(corrupt_etcd):
            if record in path.read_bytes():
                replace_bytes(path, record, record[::-1])
            await cluster.append_records(1)
            await asyncio.sleep(0.2)
    await cluster.verify_recovery()
    assert "fails its checksum" in (cluster.directory / "node2.log").read_text()

    (hung_etcd,) = cluster.list_children("node3")
    hung_etcd.suspend()
    wait_until(lambda: has_terminated(hung_etcd))
    await cluster.verify_recovery()


async def test_orphan_is_killed_and_used_port_is_reported(new_cluster: EtcdCluster):
    flag = f"--data-dir={new_cluster.get_directory('node1').data_directory}"
    port = new_cluster.voters["node1"].etcd_peer_port
    command = [sys.executable, "-c", "import sys; sys.stdin.read()", flag]
    with (
        socket.create_server(("127.0.0.1", port)),
        subprocess.Popen(command, stdin=subprocess.PIPE) as orphan,
    ):
        new_cluster.start_nodes("node1")
        assert await new_cluster.wait_for_exit("node1") == 1
        assert orphan.poll() == -signal.SIGKILL
    output = (new_cluster.directory / "node1.log").read_text()
    assert f"etcd cannot listen on host=127.0.0.1 port={port}" in output


def test_missing_etcd_says_how_to_install(monkeypatch: pytest.MonkeyPatch):
    monkeypatch.setenv("FEDPACE_ETCD", "/nonexistent/etcd")
    with pytest.raises(InputError, match=r"/nonexistent/etcd.*apt-get install etcd-server"):
        find_etcd()


@pytest.mark.parametrize(
    ("output", "is_supported"),
    [
        ("etcd Version: 3.3.25", False),
        ("etcd Version: 3.4.15", False),
        ("etcd Version: 3.4.16", True),
        ("etcd Version: 3.5.5", False),
        ("etcd Version: 3.5.6", True),
        ("etcd Version: 3.6.0", False),
        ("another program", False),
    ],
)
def test_only_supported_etcd_versions_are_used(tmp_path, monkeypatch, output, is_supported):
    program = tmp_path / "etcd"
    program.write_text(f"#!/bin/sh\necho '{output}'\n")
    program.chmod(0o700)
    monkeypatch.setenv("FEDPACE_ETCD", str(program))
    if is_supported:
        assert find_etcd() == program
    else:
        with pytest.raises(InputError, match=output):
            find_etcd()


async def test_slow_rejoin_is_not_repeated_while_it_makes_progress(cluster: EtcdCluster):
    cluster.kill_nodes("node3")
    await cluster.append_records(1)
    cluster.start_nodes("node3", TEST_SLOW_REJOIN="1", TEST_START_TIMEOUT_SECONDS="600")
    await cluster.verify_recovery()
    assert "did not reach a quorum in time" not in (cluster.directory / "node3.log").read_text()
