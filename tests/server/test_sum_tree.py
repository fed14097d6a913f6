"""Every segment is added exactly once, whichever holders of a large cluster fail."""

import asyncio

import numpy as np
import pytest

from fedpace.aggregation.segments import SegmentTask
from fedpace.ledger.records import Extent, decode_value, encode_value
from fedpace.server.publication import sum_tree
from fedpace.server.publication.sum_scheduler import SumScheduler

NAMES = [f"node{index}" for index in range(96)]
TASKS = [
    SegmentTask(
        index, Extent("file", 0, 1, 0, tuple((NAMES * 2)[index % 96 :][:3])), [], [], [], []
    )
    for index in range(192)
]


@pytest.mark.parametrize("fault", ["none", "stopped", "hung", "corrupt"])
@pytest.mark.parametrize("faulty_index", [0, 9])
async def test_each_segment_is_added_once(monkeypatch, fault, faulty_index):
    async def sum_on_node(name, share, timeout_seconds):
        sequences, totals = [task.sequence for task in share], np.zeros((1, 192), np.int64)
        if name == faulty_name and fault == "hung":
            await asyncio.Event().wait()
        if name == faulty_name and fault != "none":
            return None if fault == "stopped" else (totals, sequences)
        totals[0, sequences] = 1
        return totals, []

    async def call_group(request, timeout_seconds):
        group_sizes.append(len(request.shares))
        if next(iter(request.shares)) == faulty_name and fault == "stopped":
            return None
        reply = await sum_tree.sum_group(sum_on_node, request)
        return decode_value(encode_value(reply), sum_tree.GroupReply)

    scheduler = SumScheduler(lambda extent: list(extent.holders), sum_on_node)
    monkeypatch.setattr(scheduler, "compute_hedge_seconds", lambda _: 1e6)
    holders = list(scheduler.plan_shares(TASKS))
    faulty_name = holders[faulty_index]
    totals, group_sizes = np.zeros((1, 192), np.int64), []
    remaining = await sum_tree.add_group_totals(scheduler, call_group, TASKS, totals)
    assert (len(holders), group_sizes) == (32, [7, 7, 6, 6, 6])
    assert bool(remaining) == (fault != "none")
    assert await scheduler.add_totals(remaining, totals) == []
    assert totals.tolist() == [[1] * 192]
    is_avoided = scheduler._slow_end_times[faulty_name] > 0
    assert is_avoided == (fault in ("stopped", "hung"))
    assert not (is_avoided and faulty_name in scheduler.plan_shares(TASKS))
