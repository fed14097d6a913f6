"""What idle nodes and a slow leader cost the other nodes."""

import asyncio
import contextlib
from functools import partial

import psutil
import pytest

from fedpace.log.etcd import membership
from fedpace.log.etcd.follower import Follower
from fedpace.log.etcd.gateway import Gateway
from tests.support.etcd_cluster import EtcdCluster, read_records
from tests.support.waiting import poll_until


async def count_idle_entries(cluster: EtcdCluster, node_count: int) -> int:
    """Return the Raft entries of three seconds in which `node_count` nodes follow an idle log."""
    leader = cluster.voters[await cluster.find_leader()]
    read_status = partial(membership.read_member_status, cluster.gateway, leader)
    logs = [cluster.create_log(f"follower{index}") for index in range(node_count)]
    async with contextlib.AsyncExitStack() as stack:
        for log in logs:
            stack.push_async_callback(log.close)
            await poll_until(log.read_head)
        head = max(cluster.acknowledged)
        for log in logs:
            batches = log.follow_records(head - 1)
            await anext(batches)  # The follower has found its position, which needs barriers.
            task = asyncio.ensure_future(anext(batches))
            stack.push_async_callback(asyncio.wait, [task])
            stack.callback(task.cancel)
        await asyncio.sleep(1)
        before = await poll_until(read_status)
        await asyncio.sleep(3)
        after = await poll_until(read_status)
    return after.raft_index - before.raft_index


@pytest.mark.timeout(120)
async def test_idle_commits_do_not_grow_with_the_node_count(cluster: EtcdCluster):
    small_count = await count_idle_entries(cluster, 2)
    assert await count_idle_entries(cluster, 24) <= 2 * small_count


async def test_node_of_a_large_cluster_follows_without_a_watch(cluster: EtcdCluster, monkeypatch):
    watched_voters = []
    monkeypatch.setattr(Gateway, "watch_key", lambda _, voter, key: watched_voters.append(voter))
    head = await cluster.log.read_head()
    log = cluster.create_log("node9")
    log.set_interval_factor(3)
    follower = asyncio.create_task(read_records(log, head, 40))
    for _ in range(2):
        await cluster.append_records(20)
        await asyncio.sleep(1)
    records = await follower
    await log.close()
    assert not watched_voters
    assert records[:40] == (await read_records(cluster.log, head, 40))[:40]


async def test_node_without_a_watch_reads_a_reported_record_at_once(
    cluster: EtcdCluster, monkeypatch
):
    monkeypatch.setattr(Follower, "_poll_head", lambda _: asyncio.sleep(0))
    log = cluster.create_log("node9")
    log.set_interval_factor(3)
    async with contextlib.aclosing(log.follow_records(await log.read_head() - 1)) as batches:
        await anext(batches)
        await cluster.append_records(1)
        await log.observe_sequence(sequence := max(cluster.acknowledged))
        assert (await asyncio.wait_for(anext(batches), 30))[0] == cluster.acknowledged[sequence]
    await log.close()


@pytest.mark.timeout(120)
async def test_slow_leader_transfers_its_role(new_cluster: EtcdCluster):
    cluster = new_cluster
    # A busy test machine must not extend a pause into an ordinary election.
    await cluster.initialize_log(
        TEST_ELECTION_TIMEOUT_MILLISECONDS="2000", TEST_SLOWNESS_MONITOR="1"
    )
    leader = await cluster.find_leader()
    etcd = psutil.Process((await cluster.read_status(leader)).process_id)

    async def append_continuously() -> None:
        while True:
            await cluster.append_records(1)

    task = asyncio.create_task(append_continuously())
    try:
        for _ in range(33):  # About 10 s, of which the leader runs for a tenth.
            etcd.suspend()
            await asyncio.sleep(0.27)
            etcd.resume()
            await asyncio.sleep(0.03)
    finally:
        task.cancel()
        await asyncio.wait([task])
    assert await cluster.find_leader() != leader
