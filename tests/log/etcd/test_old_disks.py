"""No acknowledged record is lost when one voter returns with an old, empty or corrupt disk."""

import asyncio
import signal

import pytest

from fedpace.errors import UnavailableError
from tests.support.etcd_cluster import NAMES, EtcdCluster, replace_bytes


async def test_cold_start_waits_for_the_only_current_disk(cluster: EtcdCluster):
    """node3 misses writes, and node2 forgets them. Those two alone would be a quorum."""
    cluster.save_running_disk("node2")
    cluster.kill_nodes("node3")
    await cluster.append_records(100)
    cluster.kill_nodes("node1", "node2")
    cluster.restore_disk("node2")
    cluster.start_nodes("node2", "node3")
    for name in ("node2", "node3"):
        await cluster.wait_for_status(name, lambda status: "needs node1 (" in status.reason)
        assert not cluster.list_children(name)
    cluster.start_nodes("node1")
    await cluster.verify_recovery()


async def test_running_member_with_an_old_log_is_not_elected_by_old_disk(cluster: EtcdCluster):
    """node1 lags but never stops. It and the old disk of node2 would elect node1."""
    cluster.save_running_disk("node2")
    cluster.signal_nodes(signal.SIGSTOP, "node1")
    # More than the sockets buffer, so that node1 does not receive these after its pause.
    await cluster.append_records(20, record_bytes=1 << 20)
    cluster.kill_nodes("node2", "node3")
    cluster.restore_disk("node2")
    cluster.signal_nodes(signal.SIGCONT, "node1")
    cluster.start_nodes("node2", "node3")
    await cluster.verify_recovery()


async def test_old_disk_with_bootstrap_marker_creates_no_cluster(new_cluster: EtcdCluster):
    cluster = new_cluster
    cluster.save_disk("node1")
    await cluster.initialize_log()
    cluster.kill_nodes("node3")
    await cluster.append_records(10)
    cluster.kill_nodes("node1", "node2")
    cluster.restore_disk("node1")
    assert cluster.get_directory("node1").bootstrap_path.exists()
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()
    assert not cluster.get_directory("node1").bootstrap_path.exists()


async def test_old_disk_from_before_other_rejoins_completes_quorum(cluster: EtcdCluster):
    """The old disk of node3 knows neither of the other two members' IDs."""
    cluster.save_running_disk("node3")
    for name in ("node1", "node2"):
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
        await cluster.verify_recovery()
    # node1 is removed, so node3 is the only other voter.
    cluster.kill_nodes("node1")
    await cluster.crash_at_failpoint("node1", "gate.after_remove")
    await cluster.append_records(5)
    cluster.kill_nodes("node2", "node3")
    cluster.restore_disk("node3")
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()


@pytest.mark.parametrize("damage", ["wal", "database_header", "database_record"])
async def test_corrupt_newest_disk_is_replaced(cluster: EtcdCluster, damage: str):
    record = cluster.acknowledged[5]
    member_directory = cluster.get_directory("node1").wal_directory.parent
    database_path = member_directory / "snap" / "db"
    cluster.kill_nodes("node3")
    await cluster.append_records(10)
    while record not in database_path.read_bytes():
        await asyncio.sleep(0.05)
    cluster.kill_nodes("node1", "node2")
    if damage == "wal":
        replace_bytes(min(member_directory.glob("wal/*.wal")), record, record[::-1])
    elif damage == "database_record":
        replace_bytes(database_path, record, record[::-1])
    else:
        database_path.write_bytes(b"\xff" * 16384 + database_path.read_bytes()[16384:])
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()


async def test_two_empty_disks_are_refused_until_one_returns(cluster: EtcdCluster):
    cluster.kill_nodes("node1")
    await cluster.append_records(10)
    cluster.kill_nodes("node2", "node3")
    cluster.save_disk("node2")
    cluster.erase_disk("node2")
    cluster.erase_disk("node3")
    cluster.start_nodes(*NAMES)
    for name in NAMES:
        await cluster.wait_for_status(name, lambda status: "more than one voter" in status.reason)
    with pytest.raises(UnavailableError):
        await cluster.log.read_head()
    cluster.kill_nodes("node2")
    cluster.restore_disk("node2")
    cluster.start_nodes("node2")
    await cluster.verify_recovery()
