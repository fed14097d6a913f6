"""The WAL reader against what etcd itself reports, and the cases in which the gate writes."""

import os
import signal

import pytest

from fedpace.log.etcd import anchors, keyspace, membership, wal
from fedpace.log.etcd.protobuf import encode_fields
from fedpace.log.etcd.raft_log import Entry, LogTail
from fedpace.log.ledger_log import Manifest
from tests.support.etcd_cluster import NAMES, EtcdCluster, create_voter, replace_bytes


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
    # Health checks may have added three entries per member since the status.
    assert state.position[0] == status.raft_term
    assert 0 <= state.position[1] - status.raft_index <= 9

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


async def test_damaged_record_type_ends_the_log(cluster: EtcdCluster):
    """No CRC covers the type. As an entry, a hard state would have its vote as the term."""
    cluster.kill_nodes(*NAMES)
    directory = cluster.get_directory("node1").wal_directory
    (path,) = directory.glob("*.wal")
    position, original = wal.read_wal_state(directory).position, path.read_bytes()[: 1 << 16]
    *starts, _ = 0, *(end_offset for _, end_offset in wal._split_frames(path.read_bytes()))
    assert {original[start + 9] for start in starts} == {1, 2, 3, 4, 5}
    for offset in (start + 9 for start in starts):
        for mask in (1, 2, 4):
            damaged = bytes([original[offset] ^ mask])
            path.write_bytes(original[:offset] + damaged + original[offset + 1 :])
            state = wal.read_wal_state(directory)
            assert state is None or (state.has_invalid_record and state.position <= position)


@pytest.mark.parametrize("is_connected", [True, False])
async def test_appended_tail_replaces_only_conflicting_entries(cluster: EtcdCluster, is_connected):
    cluster.kill_nodes(*NAMES)
    directory = cluster.get_directory("node1").wal_directory
    term, index = wal.read_wal_state(directory).position
    vote = wal._read_wal(directory).vote
    entries = [Entry(term, index + offset, 0, b"") for offset in (1, 2, 3)]
    wal.append_tail(directory, LogTail((term, index), entries))
    wal.append_tail(directory, LogTail((term, index), entries[:1]))
    assert wal.read_wal_state(directory).position == (term, index + 3)
    newer_entry = Entry(term + 2, index + 2, 0, b"newer")
    wal.append_tail(directory, LogTail((term + (not is_connected), index + 1), [newer_entry]))
    tail = wal.read_tail(directory, lambda _: True).select_entries(index, 1000)
    assert tail.entries == ([entries[0], newer_entry] if is_connected else entries)
    reader = wal._read_wal(directory)
    assert (reader.state.term, reader.vote) == ((term + 2, 0) if is_connected else (term, vote))


async def test_versions_follow_from_own_anchor_and_later_writes(cluster: EtcdCluster):
    gateway, voter = cluster.gateway, cluster.voters["node1"]
    os.kill(cluster.processes["node1"].pid, signal.SIGSTOP)  # It would commit later anchors.
    await anchors.commit_anchor(gateway, voter)
    outdated_root = await keyspace.read_root(gateway, voter)
    await cluster.log.trim_records(Manifest(5, b"seal"))
    await keyspace.replace_manifest(gateway, voter, outdated_root, Manifest(6, b"refused"))
    await cluster.append_records(3)
    false_marker = b"fedpace/absent/node2/false"
    await keyspace.read_root(gateway, voter, {"request_put": {"key": false_marker}})
    await keyspace.commit_barrier(gateway, voter, false_marker + bytes(16))
    expected = anchors.get_versions(await keyspace.read_root(gateway, voter))
    assert expected.manifest == 2
    cluster.kill_nodes(*NAMES)
    tail = wal.read_tail(cluster.get_directory("node1").wal_directory, lambda _: True)
    assert anchors.compute_versions(tail, create_voter("unknown")) == expected  # From index 1.
    tail = tail.select_entries(1, 1 << 20)
    assert anchors.compute_versions(tail, voter) == expected
    assert anchors.compute_versions(tail, create_voter("unknown")) is None
    assert anchors.compute_versions(tail, None) is not None
    alarm = encode_fields({10: encode_fields({1: 1, 3: 1}), 100: b""})
    tail.add_entry(Entry(9, tail.entries[-1].index + 1, 0, alarm))
    assert anchors.compute_versions(tail, voter) is None
