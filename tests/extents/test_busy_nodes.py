"""Repairs and health checks add no avoidable work to nodes that answer slowly."""

import asyncio

import pytest

from fedpace.extents import reader
from fedpace.ledger.records import Extent
from fedpace.maintenance.replica_scan import ReplicaScan
from tests.support.waiting import TIMEOUT_SECONDS, wait_until_async


async def test_repair_waits_for_a_slow_holder_instead_of_reading_twice(start_stores, monkeypatch):
    monkeypatch.setattr(reader, "HEDGE_SECONDS", 0.0)
    monkeypatch.setattr(reader, "_REPAIR_HEDGE_SECONDS", TIMEOUT_SECONDS, raising=False)
    cluster, holders = await start_stores(), ("node2", "node3")
    extent = await cluster.append_to_all_holders("node1", "payload", [b"payload"])

    def count_waiting_calls():
        return sum(cluster.nodes[name].server.waiting_count for name in holders)

    for name in holders:
        cluster.pause_node(name)
    repair = asyncio.create_task(cluster["node1"].repairer.repair_extents([extent]))
    await wait_until_async(count_waiting_calls)
    await asyncio.sleep(0.2)
    call_count = count_waiting_calls()
    for name in holders:
        cluster.resume_node(name)
    assert (call_count, await repair) == (1, {})


async def test_quorum_is_confirmed_by_an_append_while_barriers_wait(start_maintained, monkeypatch):
    cluster, barrier_started = await start_maintained(1), asyncio.Event()
    replica = cluster.get_replica()

    async def hang_barrier():
        barrier_started.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(replica.log, "read_head", hang_barrier)
    confirmation = asyncio.create_task(replica.confirm_quorum())
    await barrier_started.wait()
    assert not confirmation.done()
    await replica.start_incarnation()
    await asyncio.wait_for(confirmation, TIMEOUT_SECONDS)


@pytest.mark.parametrize(
    ("length", "count", "expected_sizes"), [(1 << 20, 100, [96, 4]), (1, 10_000, [8192, 1808])]
)
async def test_walk_batches_are_large_but_bounded_in_count(
    start_maintained, monkeypatch, length, count, expected_sizes
):
    extents = [Extent("payload-test", index << 20, length, 0, ("node1",)) for index in range(count)]

    async def iterate_live_extents(_):
        yield extents

    async def find_damaged(batch, **_):
        if batch and batch[0].file_name == "payload-test":
            batch_sizes.append(len(batch))
        return []

    store, batch_sizes = (await start_maintained(1)).stores["node1"], []
    monkeypatch.setattr(ReplicaScan, "_iterate_live_extents", iterate_live_extents)
    monkeypatch.setattr(store.repairer, "find_damaged", find_damaged)
    monkeypatch.setattr(store.locations, "is_holder", lambda _: True)
    store.repair_queue.request_scan(is_full=True)
    await wait_until_async(lambda: len(batch_sizes) >= len(expected_sizes))
    assert batch_sizes[: len(expected_sizes)] == expected_sizes
