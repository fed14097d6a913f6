"""Segment n sums to 2**n, so the total shows which segments were added, and how often."""

import asyncio
import random

import numpy as np
import pytest

from fedpace.aggregation.segments import SegmentTask
from fedpace.ledger.records import Extent
from fedpace.server.publication import sum_scheduler
from fedpace.server.publication.holder_selection import HolderDelays, select_holders
from fedpace.server.publication.sum_scheduler import SumScheduler

HOLDERS = ("first", "second", "third")


@pytest.fixture(autouse=True)
def hedge_at_once(monkeypatch):
    monkeypatch.setattr(sum_scheduler, "_BASE_HEDGE_SECONDS", 0)


def compute_result(tasks, unreadable_sequences=()):
    sequences = {task.sequence for task in tasks}
    total = sum(2**sequence for sequence in sequences.difference(unreadable_sequences))
    return np.array([total]), list(sequences.intersection(unreadable_sequences))


async def run_scheduler(sum_on_node, holders_by_sequence, segment_bytes=1):
    """Return the total, and the sequences that no holder could sum."""
    tasks = [
        SegmentTask(
            sequence, Extent("payload", sequence, segment_bytes, 0, holders), [], [], [], []
        )
        for sequence, holders in enumerate(holders_by_sequence)
    ]
    totals = np.zeros(1, np.int64)
    scheduler = SumScheduler(lambda extent: list(extent.holders), sum_on_node)
    remaining_tasks = await scheduler.add_totals(tasks, totals)
    return totals[0], {task.sequence for task in remaining_tasks}


@pytest.mark.parametrize("seed", range(40))
async def test_each_readable_segment_is_added_once_in_any_order_of_results(seed):
    generator = random.Random(seed)
    holders_by_sequence = [tuple(generator.sample(HOLDERS, 2)) for _ in range(20)]
    unreadable = {holder: set(generator.sample(range(20), 4)) for holder in HOLDERS}
    failed_holder = generator.choice([*HOLDERS, None, None])

    async def sum_on_node(holder, tasks, _):
        await asyncio.sleep(generator.choice([0, 0, 0.001, 0.005]))
        return None if holder == failed_holder else compute_result(tasks, unreadable[holder])

    expected_remaining = {
        sequence
        for sequence, holders in enumerate(holders_by_sequence)
        if all(holder == failed_holder or sequence in unreadable[holder] for holder in holders)
    }
    expected_total = sum(2**sequence for sequence in set(range(20)) - expected_remaining)
    result = await run_scheduler(sum_on_node, holders_by_sequence)
    assert result == (expected_total, expected_remaining)


async def test_late_call_counts_if_its_hedge_hangs():
    is_hedged = asyncio.Event()

    async def sum_on_node(holder, tasks, _):
        if holder == "second":
            is_hedged.set()
            await asyncio.Event().wait()
        await is_hedged.wait()
        return compute_result(tasks)

    assert await run_scheduler(sum_on_node, [("first", "second")]) == (1, set())


async def test_holders_on_full_links_get_no_further_call_while_one_is_late():
    """Each call returns the whole totals, so further ones would make every reply later still."""
    holders = []

    async def sum_on_node(holder, tasks, _):
        holders.append(holder)
        await asyncio.sleep(0.05)
        return compute_result(tasks)

    assert await run_scheduler(sum_on_node, list_ring_holders(5) * 4) == (2**20 - 1, set())
    assert len(holders) == 5


async def test_cancelled_holder_sums_the_segments_that_only_it_has():
    async def sum_on_node(holder, tasks, _):
        if holder == "first" and len(tasks) == 2:
            await asyncio.Event().wait()
        return compute_result(tasks)

    assert await run_scheduler(sum_on_node, [("first", "second"), ("first",)]) == (3, set())


async def test_large_share_is_hedged_at_the_rate_of_a_finished_call():
    async def sum_on_node(holder, tasks, _):
        if holder == "first":
            await asyncio.Event().wait()
        return compute_result(tasks)

    # At the minimum rate, the hedge would start after 14 hours.
    result = run_scheduler(sum_on_node, [("first", "second")] * 2, segment_bytes=10**12)
    assert await asyncio.wait_for(result, 60) == (3, set())


@pytest.mark.parametrize(
    ("local_name", "segment_count", "expected_holders"),
    [("third", 8, {"third"}), ("other", 8, {"first"}), ("third", 40, set(HOLDERS))],
)
async def test_peer_returns_large_totals_only_if_that_saves_as_many_bytes(
    local_name, segment_count, expected_holders
):
    """With 5 million values, an update has 20 MB, and the default policy's totals have 240 MB."""

    async def sum_on_node(holder, tasks, _):
        holders.add(holder)
        return np.int64(0), []

    class Totals:
        nbytes, shape = 240_000_000, ()

        def __iadd__(self, _):
            return self

    tasks = [
        SegmentTask(index, Extent("payload", index, 20_000_000, 0, HOLDERS), [], [], [], [])
        for index in range(segment_count)
    ]
    holders = set()
    scheduler = SumScheduler(lambda extent: list(extent.holders), sum_on_node, local_name)
    assert not await scheduler.add_totals(tasks, Totals())
    assert holders == expected_holders


def list_ring_holders(node_count):
    names = [f"node{index}" for index in range(node_count)]
    return [tuple((names * 2)[index : index + 3]) for index in range(node_count)]


@pytest.mark.parametrize("seed", range(20))
async def test_large_step_adds_each_segment_once_whichever_holders_fail(monkeypatch, seed):
    monkeypatch.setattr(sum_scheduler, "_MINIMUM_GRACE_SECONDS", 0)
    generator, holders_by_sequence = random.Random(seed), list_ring_holders(24) * 2
    failed_holders = {f"node{index}" for index in generator.sample(range(24), 9)}

    async def sum_on_node(holder, tasks, _):
        await asyncio.sleep(generator.choice([0, 0, 0.001, 0.005]))
        return None if holder in failed_holders else compute_result(tasks)

    expected_remaining = {
        sequence
        for sequence, holders in enumerate(holders_by_sequence)
        if failed_holders.issuperset(holders)
    }
    expected_total = sum(2**sequence for sequence in set(range(48)) - expected_remaining)
    result = await run_scheduler(sum_on_node, holders_by_sequence)
    assert result == (expected_total, expected_remaining)


async def test_large_step_hedges_a_call_once_half_of_the_others_have_ended(monkeypatch):
    monkeypatch.setattr(sum_scheduler, "_BASE_HEDGE_SECONDS", 1e6)
    holders = []

    async def sum_on_node(holder, tasks, _):
        holders.append(holder)
        if len(holders) == 1:
            await asyncio.Event().wait()
        return compute_result(tasks)

    result = run_scheduler(sum_on_node, list_ring_holders(24))
    assert await asyncio.wait_for(result, 60) == (2**24 - 1, set())
    assert len(holders) == 8 + 2  # A third of the ring, and a neighbor on each side of the first.


@pytest.mark.parametrize(
    ("group_bytes", "holder_counts"), [(2**20, range(8, 12)), (2**28, range(13, 19))]
)
def test_selection_covers_every_segment_without_the_slow_holders(group_bytes, holder_counts):
    groups = list_ring_holders(24)
    slow_holders = {f"node{index}" for index in (0, 1, 7, 12, 13, 20)}
    selected = select_holders(
        dict.fromkeys(groups, group_bytes), lambda holder: 2.0 if holder in slow_holders else 0.2
    )
    assert all(map(selected.intersection, groups))
    assert selected.isdisjoint(slow_holders)
    assert len(selected) in holder_counts  # Large shares stay spread out.


def test_holder_delay_rises_at_once_and_fades_without_calls():
    delays = HolderDelays()
    delays.add_call("node1", seconds=3.0, byte_count=500_000_000, now=100)
    assert delays.compute_seconds("node1", now=100) == 2
    assert delays.compute_seconds("node1", now=160) == 1
    delays.add_call("node1", seconds=0.0, byte_count=1, now=160)
    assert delays.compute_seconds("node1", now=160) == 0.5
    assert delays.compute_seconds("node2", now=160) == 0
