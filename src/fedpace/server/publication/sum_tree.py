"""Adds the holders' partial sums in two levels, so the publisher receives about sqrt(N) of them.

It is a first attempt with no retry. Whatever it leaves goes to the scheduler, which asks the
holders directly. Integer totals are equal in any grouping. See journal/sum-tree.md.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

import msgspec
import numpy as np

from fedpace.aggregation.segments import SegmentTask
from fedpace.aggregation.sums import IntegerArray
from fedpace.server.publication.sum_scheduler import SumFunction, SumScheduler
from fedpace.transport.calls import Call

# With fewer, the further hop and its slowest link take longer than the transfers that it saves.
MINIMUM_HOLDER_COUNT = 25
# The publisher waits this much longer for a group than the group's first holder waits for the rest.
_RETURN_SECONDS = 1.0
# Once half of the calls have ended, the others get as long again, and at least this long. A holder
# with a saturated link takes seconds to return its totals, and would delay every version.
_MINIMUM_HOLDER_GRACE_SECONDS, _MINIMUM_GROUP_GRACE_SECONDS = 0.7, 1.5

_Result = TypeVar("_Result")


class GroupRequest(msgspec.Struct):
    shares: dict[str, list[SegmentTask]]  # By holder. The first receives the request.
    timeout_seconds: float


class GroupReply(msgspec.Struct):
    totals: memoryview  # Empty if every holder failed.
    remaining_sequences: list[int]
    failed_holders: list[str]


SUM_GROUP = Call[GroupRequest, GroupReply]("sum.group", GroupRequest, GroupReply)
# Takes the request and a timeout in seconds. Returns None if the first holder failed.
GroupFunction = Callable[[GroupRequest, float], Awaitable[GroupReply | None]]


async def add_group_totals(
    scheduler: SumScheduler,
    call_group: GroupFunction,
    tasks: list[SegmentTask],
    totals: IntegerArray,
) -> list[SegmentTask]:
    """Add the sums of some of `tasks` to `totals`, and return the other tasks."""
    shares = list(scheduler.plan_shares(tasks, totals.nbytes).items())
    if len(shares) < MINIMUM_HOLDER_COUNT:
        return tasks
    timeout_seconds = max(scheduler.compute_hedge_seconds(share) for _, share in shares)
    count = math.isqrt(len(shares))
    requests = [GroupRequest(dict(shares[index::count]), timeout_seconds) for index in range(count)]
    timeout_seconds += _RETURN_SECONDS
    replies = await _gather_timely_results(
        (call_group(request, timeout_seconds) for request in requests),
        timeout_seconds,
        _MINIMUM_GROUP_GRACE_SECONDS,
    )
    summed_sequences: set[int] = set()
    for request, reply in zip(requests, replies, strict=True):
        for holder in list(request.shares)[:1] if reply is None else reply.failed_holders:
            scheduler.avoid_holder(holder)
        if reply is not None and reply.totals:
            totals += np.frombuffer(reply.totals, "<i8").reshape(totals.shape)
            sequences = {task.sequence for share in request.shares.values() for task in share}
            summed_sequences |= sequences.difference(reply.remaining_sequences)
    return [task for task in tasks if task.sequence not in summed_sequences]


async def sum_group(sum_on_node: SumFunction, request: GroupRequest) -> GroupReply:
    """The first holder's end."""
    timeout_seconds = request.timeout_seconds
    results = await _gather_timely_results(
        (sum_on_node(holder, share, timeout_seconds) for holder, share in request.shares.items()),
        timeout_seconds,
        _MINIMUM_HOLDER_GRACE_SECONDS,
    )
    totals, reply = None, GroupReply(memoryview(b""), [], [])
    for holder, result in zip(request.shares, results, strict=True):
        if result is None:
            reply.failed_holders.append(holder)
            reply.remaining_sequences += [task.sequence for task in request.shares[holder]]
        else:
            totals = result[0].ravel() if totals is None else totals + result[0].ravel()
            reply.remaining_sequences += result[1]
    if totals is not None:
        reply.totals = totals.astype("<i8", copy=False).data.cast("B")
    return reply


async def _gather_timely_results(
    calls: Iterable[Awaitable[_Result | None]], timeout_seconds: float, grace_seconds: float
) -> list[_Result | None]:
    """Return None for each call that is late."""
    futures, start_time = list(map(asyncio.ensure_future, calls)), time.monotonic()
    pending, deadline = set(futures), start_time + timeout_seconds
    try:
        while pending and (wait_seconds := deadline - time.monotonic()) > 0:
            _, pending = await asyncio.wait(
                pending, timeout=wait_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            if 2 * len(pending) <= len(futures):
                now = time.monotonic()
                deadline = min(deadline, now + max(now - start_time, grace_seconds))
    finally:
        for future in pending:
            future.cancel()
    return [None if future in pending else future.result() for future in futures]
