"""Damage to an etcd member's database, and the lag that makes a member copy it."""

import asyncio
import mmap
import re
import shlex
import signal
import struct
from pathlib import Path

import psutil

from fedpace.log.etcd import keyspace
from fedpace.log.etcd.process import find_etcd
from tests.support.etcd_cluster import NAMES, EtcdCluster, replace_bytes
from tests.support.waiting import poll_until, wait_until_async

_CONSISTENT_INDEX_KEY = b"consistent_index"
_BRANCH_PAGE, _LEAF_PAGE = 1, 2


def get_database_path(cluster: EtcdCluster, name: str) -> Path:
    return cluster.get_directory(name).snapshot_directory / "db"


async def store_records(cluster: EtcdCluster, name: str) -> tuple[Path, int, bytes]:
    """Return the member's database, and the sequence and content of the newest record in it.

    bbolt stores a bucket of under 1 KB inline, and a running etcd may read that from a copy in
    memory. The records appended here exceed that size, so that damage to the file is visible.
    """
    await cluster.append_records(15)
    path, (sequence, record) = get_database_path(cluster, name), max(cluster.acknowledged.items())
    await wait_until_async(lambda: record in path.read_bytes())
    return path, sequence, record


def damage_key(path: Path, record: bytes) -> None:
    """Change one bit of the key under which `record` is stored, in every page that has it."""
    _flip_stored_bit(path, record, 0, 1)


def damage_creation_revision(path: Path, record: bytes) -> None:
    """Change the field after the key and its tag. etcd's hash covers it, and nothing reads it."""
    _flip_stored_bit(path, record, len(keyspace.HEAD_KEY) + 1, 1)


def damage_revision(path: Path, record: bytes) -> None:
    """Change the revision that is stored with `record` by 4."""
    _flip_stored_bit(path, record, len(keyspace.HEAD_KEY) + 3, 4)


def _flip_stored_bit(path: Path, record: bytes, offset: int, mask: int) -> None:
    pattern = re.escape(keyspace.HEAD_KEY) + rb".{,24}" + re.escape(record)
    for stored in set(re.findall(pattern, path.read_bytes(), re.DOTALL)):
        replace_bytes(path, stored, stored[:offset] + bytes([stored[offset] ^ mask]))


def shift_applied_index(path: Path, entry_count: int) -> None:
    """Make etcd skip `entry_count` entries at its next start, or repeat them if it is negative."""
    pattern = re.escape(_CONSISTENT_INDEX_KEY) + rb"(.{8})"
    index = max(
        struct.unpack(">Q", data)[0] for data in re.findall(pattern, path.read_bytes(), re.S)
    )
    original, damaged = (struct.pack(">Q", value) for value in (index, index + entry_count))
    replace_bytes(path, _CONSISTENT_INDEX_KEY + original, _CONSISTENT_INDEX_KEY + damaged)


def delete_applied_index(path: Path) -> None:
    replace_bytes(path, _CONSISTENT_INDEX_KEY, _CONSISTENT_INDEX_KEY.replace(b"x", b"y"))


def drop_last_revision(path: Path, record: bytes) -> None:
    """Lower the element count of every bbolt leaf page that ends with `record`."""
    for offset, page in _list_pages(path, _LEAF_PAGE):
        if page.rstrip(b"\0").endswith(record.rstrip(b"\0")):
            _write_bytes(path, offset + 10, bytes([page[10] - 1]))


def damage_last_branch_key(path: Path) -> None:
    """Change the revision by which each bbolt branch page finds its last child."""
    for offset, page in _list_pages(path, _BRANCH_PAGE):
        element_offset = 16 * page[10]
        key_offset = element_offset + struct.unpack_from("<I", page, element_offset)[0]
        (revision,) = struct.unpack_from(">Q", page, key_offset)
        _write_bytes(path, offset + key_offset, struct.pack(">Q", revision + 1))


def _list_pages(path: Path, page_type: int) -> list[tuple[int, bytes]]:
    """A page starts with its number (8 bytes), its type (2) and its element count (2)."""
    data = path.read_bytes()
    pages = (
        (start, data[start : start + mmap.PAGESIZE]) for start in range(0, len(data), mmap.PAGESIZE)
    )
    found = [(start, page) for start, page in pages if page[8] == page_type]
    assert found
    return found


def _write_bytes(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def start_on_full_disk(cluster: EtcdCluster, name: str) -> None:
    """Start the node without its reserve. Its etcd then fails as it does without free space."""
    script = """[ "$1" = --version ] || { echo 'panic: no space left on device'; exit 2; }"""
    program = create_etcd_wrapper(cluster, script)
    cluster.get_directory(name).reserve_path.unlink(missing_ok=True)
    cluster.start_nodes(name, TEST_FULL_DISK="1", FEDPACE_ETCD=program)


def create_etcd_wrapper(cluster: EtcdCluster, script: str) -> str:
    """Return the path of a program that runs the shell `script`, and then etcd."""
    program = cluster.directory / "etcd-wrapper"
    program.write_text(f'#!/bin/sh\n{script}\nexec {shlex.quote(str(find_etcd()))} "$@"\n')
    program.chmod(0o700)
    return str(program)


async def commit_barrier(cluster: EtcdCluster, name: str) -> None:
    async def try_barrier() -> bool:
        await keyspace.commit_barrier(cluster.gateway, cluster.voters[name])
        return True

    await poll_until(try_barrier)


async def commit_retained_entry_count(cluster: EtcdCluster, name: str) -> None:
    for _ in range(165):
        await asyncio.gather(*(commit_barrier(cluster, name) for _ in range(32)))


async def pause_until_snapshot_is_needed(
    cluster: EtcdCluster, follower_name: str | None = None
) -> tuple[str, str, psutil.Process]:
    """Pause a follower. Return the leader's name, the follower's, and its etcd process."""
    leader = await cluster.find_leader()
    name = follower_name or next(name for name in NAMES if name != leader)
    (etcd,) = cluster.signal_nodes(signal.SIGSTOP, name)
    # The leader queues 512 messages for a silent member, and keeps 5,000 more entries.
    for _ in range(520):
        await commit_barrier(cluster, leader)
    await commit_retained_entry_count(cluster, leader)
    if not await cluster.is_leader(leader):
        (leader,) = set(NAMES) - {leader, name}
    return leader, name, etcd
