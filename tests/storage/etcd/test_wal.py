"""The WAL reader against what etcd itself reports, and the one case in which the gate writes."""

from fedpace.storage.etcd import keyspace, membership, wal
from tests.support.etcd_cluster import NAMES, EtcdCluster, replace_bytes


async def test_position_spans_files_and_excludes_torn_entry(cluster: EtcdCluster):
    await cluster.append_records(52, record_bytes=1_350_000)
    await cluster.append_records(1)
    voter = cluster.voters["node1"]
    await keyspace.commit_barrier(cluster.gateway, voter)
    status = await membership.read_member_status(cluster.gateway, voter)
    cluster.kill_nodes(*NAMES)
    directory = cluster.get_directory("node1").wal_directory
    assert len(list(directory.glob("*.wal"))) == 2
    state = wal.read_wal_state(directory)
    # Health checks may have added one entry per member since the status.
    assert state.position[0] == status.raft_term
    assert 0 <= state.position[1] - status.raft_index <= 3

    path, record = max(directory.glob("*.wal")), cluster.acknowledged[max(cluster.acknowledged)]
    replace_bytes(path, record, bytes(len(record)))
    assert wal.read_wal_state(directory).position[1] < status.raft_index - 1

    # With the last file's header destroyed, the log ends in the file before it.
    path.write_bytes(b"\xff" * 64)
    assert (0, 0) < wal.read_wal_state(directory).position < state.position


async def test_promoted_learner_that_missed_commit_starts_first(cluster: EtcdCluster):
    """Only node3 and the lost disk of node1 hold the last records, and node3 acts as a learner."""
    cluster.kill_nodes("node3")
    cluster.start_nodes("node3")
    await cluster.wait_until_running()
    cluster.kill_nodes("node2")
    await cluster.append_records(5)
    cluster.kill_nodes("node1", "node3")
    cluster.erase_disk("node1")
    directory = cluster.get_directory("node3").wal_directory
    promotion_index = wal.read_wal_state(directory).membership_index
    wal.write_commit_index(directory, promotion_index - 1)
    assert wal.read_wal_state(directory).commit_index == promotion_index - 1
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()
