"""EtcdLog while members fail."""

import asyncio
import contextlib
import os
import signal
from collections.abc import AsyncGenerator

import psutil
import pytest

from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import keyspace, membership
from fedpace.log.etcd.gateway import Gateway, NoSpaceError, WatchResponse
from fedpace.log.etcd.verification import verify_records
from fedpace.log.ledger_log import Manifest
from tests.support.etcd_cluster import NAMES, EtcdCluster, read_records, replace_bytes
from tests.support.waiting import TIMEOUT_SECONDS, poll_until, wait_until_async


async def test_clients_leave_paused_leader_and_read_no_stale_head(cluster: EtcdCluster):
    leader = await cluster.find_leader()
    follower_log, reader_log = cluster.create_log(leader), cluster.create_log(leader)
    head = await reader_log.read_head()
    async with contextlib.aclosing(follower_log.follow_records(head)) as batches:
        await cluster.append_records(1)
        records = await anext(batches)
        cluster.signal_nodes(signal.SIGSTOP, leader)
        await cluster.append_records(5)
        while head + len(records) < max(cluster.acknowledged):
            records += await anext(batches)
    assert (
        records[max(cluster.acknowledged) - head - 1]
        == cluster.acknowledged[max(cluster.acknowledged)]
    )
    stale_read = asyncio.create_task(poll_until(reader_log.read_head))
    await asyncio.sleep(0.05)
    cluster.signal_nodes(signal.SIGCONT, leader)
    assert await stale_read >= max(cluster.acknowledged)
    await cluster.verify_recovery()

    paused = cluster.signal_nodes(signal.SIGSTOP, *(name for name in NAMES if name != leader))
    await wait_until_async(lambda: all(etcd.status() == psutil.STATUS_STOPPED for etcd in paused))
    with pytest.raises(UnavailableError, match="no quorum"):
        await reader_log.read_head()
    await follower_log.close()
    await reader_log.close()


async def test_lost_watch_events_are_read_by_range(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
):
    watch_key = Gateway.watch_key
    dropped_versions = []

    async def drop_events(
        gateway: Gateway, voter: Member, key: bytes
    ) -> AsyncGenerator[WatchResponse, None]:
        async for response in watch_key(gateway, voter, key):
            dropped_versions.extend(
                event.kv.version for event in response.events if event.kv.version % 3 == 0
            )
            response.events = [event for event in response.events if event.kv.version % 3]
            yield response

    monkeypatch.setattr(Gateway, "watch_key", drop_events)
    follower_log = cluster.create_log("node2")
    follower = asyncio.create_task(read_records(follower_log, 0, 110))
    await cluster.append_records(100)
    assert (await follower)[:110] == (await read_records(cluster.log, 0, 110))[:110]
    assert dropped_versions
    await follower_log.close()


async def test_corrupt_copy_is_read_from_another_member(cluster: EtcdCluster):
    record = cluster.acknowledged[5]

    async def damage_copy(name: str) -> bool:
        path = cluster.get_directory(name).wal_directory.parent / "snap" / "db"
        if record in path.read_bytes():
            replace_bytes(path, record, record[::-1])
        try:
            await verify_records(cluster.gateway, cluster.voters[name])
        except CorruptionError:
            return True
        # Until its next write, etcd can serve the intact record although its file is damaged.
        await cluster.append_records(1)
        return False

    await poll_until(lambda: damage_copy("node2"))
    log = cluster.create_log("node2")
    cluster.verify_records(await read_records(log, 0, await log.read_head()))
    await log.close()


async def test_database_stays_bounded_and_recovers_from_quota(new_cluster: EtcdCluster):
    cluster, log, quota_bytes = new_cluster, new_cluster.log, 8 << 20
    await cluster.initialize_log(TEST_QUOTA_BYTES=str(quota_bytes))
    voter = cluster.voters["node1"]

    # Barriers create no revision. The first one makes the voter apply the initialization.
    await keyspace.read_head(cluster.gateway, voter)
    revision = (await membership.read_member_status(cluster.gateway, voter)).header.revision
    for _ in range(20):
        await keyspace.read_head(cluster.gateway, voter)
    assert (await membership.read_member_status(cluster.gateway, voter)).header.revision == revision

    # A crash between the manifest and the compaction leaves covered records that fill the quota.
    # Records are counted, not calls, because a slow append is retried and stored twice.
    # They are small, since each commit copies the last four: with 256 KiB that can fill the quota.
    sequence = first_sequence = await log.read_head()
    while sequence < first_sequence + 80:
        sequence = await log.append_record(os.urandom(1 << 16))
    root = await keyspace.read_root(cluster.gateway, voter)
    await keyspace.replace_manifest(cluster.gateway, voter, root, Manifest(sequence, b"sealed"))
    with pytest.raises(NoSpaceError):
        for _ in range(100):
            await log.append_record(os.urandom(1 << 18))
            await asyncio.sleep(0.1)  # etcd measures the size when it commits, every 100 ms.

    for _ in range(3 * quota_bytes >> 19):
        sequence = await poll_until(lambda: log.append_record(os.urandom(1 << 19)))
        await poll_until_trimmed(cluster, sequence)
    assert (await membership.read_member_status(cluster.gateway, voter)).db_size < quota_bytes

    # A member that joins after the trim continues the numbering.
    cluster.kill_nodes("node1")
    cluster.start_nodes("node1")
    await cluster.wait_until_running()
    head = await log.read_head()
    assert (await keyspace.append_value(cluster.gateway, voter, b"next")).version - 1 == head + 1


async def poll_until_trimmed(cluster: EtcdCluster, sequence: int) -> None:
    async def trim_records() -> bool:
        await cluster.log.trim_records(Manifest(sequence, b"sealed"))
        return True

    await poll_until(trim_records)


async def recreate_cluster(cluster: EtcdCluster) -> None:
    cluster.kill_nodes(*cluster.processes)
    for name in NAMES:
        cluster.erase_disk(name)
    cluster.create_nodes(cluster.directory / "new_credentials")
    await cluster.initialize_log()


async def test_log_does_not_use_a_recovered_cluster_at_the_same_addresses(cluster: EtcdCluster):
    old_log, head = cluster.log, await poll_until(cluster.log.read_head)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(old_log.close)
        follower = asyncio.create_task(read_records(old_log, head, 1))
        cluster.log, cluster.acknowledged = cluster.create_log("client"), {}
        await recreate_cluster(cluster)
        await cluster.append_records(head + 1)
        operations = old_log.read_head(), old_log.append_record(b"old")
        results = await asyncio.gather(*operations, return_exceptions=True)
        assert [type(result) for result in results] == [UnavailableError] * 2
        with pytest.raises(FedpaceError, match="another etcd cluster"):
            await asyncio.wait_for(old_log.raise_when_superseded(), TIMEOUT_SECONDS)
        assert follower.cancel()
        await asyncio.wait([follower])
    assert b"old" not in await read_records(cluster.log, 0, await poll_until(cluster.log.read_head))


async def test_leftover_member_does_not_bind_a_new_log_to_its_cluster(cluster: EtcdCluster):
    cluster.kill_nodes("node2", "node3")
    await cluster.log.close()
    cluster.log, cluster.acknowledged = cluster.create_log("node1"), {}
    with pytest.raises(UnavailableError):
        await cluster.log.read_manifest()
    await recreate_cluster(cluster)
    await cluster.append_records(1)
