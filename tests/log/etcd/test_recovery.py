"""Disaster recovery reads every record on a single surviving disk."""

from pathlib import Path

import pytest

from fedpace.errors import CorruptionError, InputError, UnavailableError
from fedpace.log.etcd import keyspace
from fedpace.log.etcd.gateway import RangeResponse
from fedpace.log.etcd.recovery import open_offline_log
from tests.support.etcd_cluster import NAMES, EtcdCluster, read_records


def list_files(directory: Path) -> dict[Path, int]:
    return {path: path.stat().st_mtime_ns for path in directory.rglob("*")}


async def test_single_disk_yields_all_its_records(cluster: EtcdCluster):
    # The log then holds a removal, a learner and a promotion.
    cluster.kill_nodes("node3")
    cluster.start_nodes("node3")
    await cluster.wait_until_running()
    cluster.kill_nodes("node1")
    await cluster.crash_at_failpoint("node1", "gate.after_add")
    await cluster.append_records(5)
    # A follower can hold an acknowledged entry without knowing of its commit. So does this leader.
    leader = await cluster.find_leader()
    cluster.kill_nodes("node2" if leader == "node3" else "node3")
    with pytest.raises(UnavailableError):
        await keyspace.append_value(cluster.gateway, cluster.voters[leader], b"not committed")
    cluster.kill_nodes(leader)
    for name in ("node2", "node3"):
        directory = cluster.directory / name
        files = list_files(directory)
        async with open_offline_log(directory, cluster.voters[name], cluster.tls) as log:
            records = await read_records(log, 0, await log.read_head())
        cluster.verify_records(records)
        (wal_path,) = cluster.get_directory(name).wal_directory.glob("*.wal")
        assert (b"not committed" in records) == (b"not committed" in wal_path.read_bytes())
        assert list_files(directory) == files

    cluster.erase_disk("node1")
    with pytest.raises(InputError, match="holds no etcd log"):
        async with open_offline_log(
            cluster.directory / "node1", cluster.voters["node1"], cluster.tls
        ):
            pass


async def test_foreign_key_is_refused_but_does_not_prevent_recovery(cluster: EtcdCluster):
    """It cannot be told from a record whose key is damaged."""
    voter = cluster.voters["node1"]
    await cluster.gateway.call(voter, "kv/put", {"key": b"foreign"}, RangeResponse)
    with pytest.raises((CorruptionError, UnavailableError)):  # Its supervisor may stop it first.
        await keyspace.read_head(cluster.gateway, voter)
    cluster.kill_nodes(*NAMES)
    async with open_offline_log(cluster.directories["node1"], voter, cluster.tls) as log:
        cluster.verify_records(await read_records(log, 0, await log.read_head()))


async def test_voter_that_was_rejoining_yields_the_log_that_it_moved_aside(cluster: EtcdCluster):
    cluster.kill_nodes("node2")  # So that node1 has every record.
    await cluster.append_records(5)
    cluster.start_nodes("node2")
    await cluster.wait_until_running()
    cluster.kill_nodes("node1")
    await cluster.crash_at_failpoint("node1", "gate.after_move_aside")
    cluster.kill_nodes("node2", "node3")
    voter = cluster.voters["node1"]
    async with open_offline_log(cluster.directories["node1"], voter, cluster.tls) as log:
        cluster.verify_records(await read_records(log, 0, await log.read_head()))
