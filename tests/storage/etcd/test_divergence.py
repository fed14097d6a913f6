"""Damage outside the records' checksums must not renumber the log."""

import re
from pathlib import Path

import pytest

from fedpace.errors import CorruptionError
from fedpace.storage.etcd import keyspace
from fedpace.storage.etcd.verification import verify_records
from tests.support.etcd_cluster import NAMES, EtcdCluster, replace_bytes
from tests.support.waiting import poll_until, wait_until_async

CONSISTENT_INDEX_KEY = b"consistent_index"


def get_database_path(cluster: EtcdCluster, name: str) -> Path:
    return cluster.get_directory(name).wal_directory.parent / "snap" / "db"


def damage_key(path: Path, record: bytes) -> None:
    """Change one bit of the key under which `record` is stored, in every page that has it."""
    pattern = re.escape(keyspace.HEAD_KEY) + rb".{,24}" + re.escape(record)
    for stored in set(re.findall(pattern, path.read_bytes(), re.DOTALL)):
        replace_bytes(path, stored, b"g" + stored[1:])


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
        replace_bytes(path, CONSISTENT_INDEX_KEY, CONSISTENT_INDEX_KEY.replace(b"x", b"y"))
    else:
        damage_key(path, record)
    cluster.start_nodes(*NAMES)
    # The member's very first answer must be right.
    voter = cluster.voters["node1"]
    head = await poll_until(lambda: keyspace.read_head(cluster.gateway, voter))
    assert head == expected_head
    await cluster.verify_recovery()


async def test_damaged_key_is_found_before_joining_member_inherits_it(cluster: EtcdCluster):
    path, record = get_database_path(cluster, "node2"), list(cluster.acknowledged.values())[4]
    await wait_until_async(lambda: record in path.read_bytes())

    async def is_damage_found() -> bool:
        damage_key(path, record)  # A commit that is in progress can rewrite the page.
        try:
            await verify_records(
                cluster.gateway, cluster.voters["node2"], [cluster.voters["node1"]]
            )
        except CorruptionError as error:
            return "key=b'gedpace/head'" in str(error)
        return False

    await poll_until(is_damage_found)
