"""Decides which holder sums which segments, and hedges a call that is late.

Each segment is added exactly once. A call returns one total for its whole share, so accepting a
result cancels every other call that has one of its segments.
"""

import asyncio
import statistics
import time
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass
from typing import Any

import structlog

from fedpace.aggregation.segments import SegmentTask, SumResult
from fedpace.aggregation.sums import IntegerArray
from fedpace.ledger.records import Extent

# A call is late after the base, twice the median of recent calls, and the time for its bytes. The
# median keeps nodes that are all short of CPU from repeating each other's work.
_BASE_HEDGE_SECONDS = 1.0
_RECENT_CALL_COUNT = 9
# The rate for those bytes: this, or a fraction of that of the step's fastest call so far.
_MINIMUM_BYTES_PER_SECOND = 20e6
_FASTEST_RATE_FRACTION = 0.25
# A late call continues for this long, in case no other holder has its segments.
_LATE_CALL_SECONDS = 4.0
# For this long, a holder that lost to a hedge gets only segments with no other holder left to try.
_SLOW_HOLDER_SECONDS = 30.0
# Totals of up to this size return within about the latency of a call.
_FREE_TOTALS_BYTES = 8 << 20

# Takes a holder, its share and a timeout in seconds. Returns None if the holder failed.
SumFunction = Callable[[str, list[SegmentTask], float], Coroutine[Any, Any, SumResult | None]]

_logger = structlog.get_logger()


@dataclass
class _Call:
    holder: str
    sequences: set[int]
    byte_count: int
    start_time: float
    base_seconds: float
    bytes_per_second: float = _MINIMUM_BYTES_PER_SECOND

    @property
    def hedge_time(self) -> float:
        return self.start_time + self.base_seconds + self.byte_count / self.bytes_per_second


_Calls = dict[asyncio.Task[SumResult | None], _Call]


class SumScheduler:
    def __init__(
        self,
        list_reachable_holders: Callable[[Extent], list[str]],
        sum_on_node: SumFunction,
        local_name: str | None = None,
    ) -> None:
        self._list_reachable_holders, self._sum_on_node = list_reachable_holders, sum_on_node
        self._local_name = local_name
        self._recent_seconds = deque([0.0], _RECENT_CALL_COUNT)
        self._slow_end_times: defaultdict[str, float] = defaultdict(float)  # By holder.

    def plan_shares(
        self, tasks: list[SegmentTask], totals_bytes: int = 0
    ) -> dict[str, list[SegmentTask]]:
        """Return the shares that `add_totals` would try first, by holder."""
        return self._assign_tasks(tasks, defaultdict(set), totals_bytes)

    def compute_hedge_seconds(self, share: list[SegmentTask]) -> float:
        byte_count = sum(task.extent.length for task in share)
        return self._compute_base_seconds() + byte_count / _MINIMUM_BYTES_PER_SECOND

    def avoid_holder(self, holder: str) -> None:
        self._slow_end_times[holder] = time.monotonic() + _SLOW_HOLDER_SECONDS

    async def add_totals(self, tasks: list[SegmentTask], totals: IntegerArray) -> list[SegmentTask]:
        """Add the sums of `tasks` to `totals`. Return the tasks that no holder could sum."""
        remaining = {task.sequence: task for task in tasks}
        tried_sequences: defaultdict[str, set[int]] = defaultdict(set)  # By holder.
        calls: _Calls = {}
        try:
            while True:
                now = time.monotonic()
                timely = (call.sequences for call in calls.values() if now < call.hedge_time)
                waiting = [remaining[item] for item in sorted(set(remaining).difference(*timely))]
                shares = self._assign_tasks(waiting, tried_sequences, totals.nbytes)
                for holder, share in shares.items():
                    self._start_call(calls, holder, share)
                if not calls:
                    return list(remaining.values())
                delays = (call.hedge_time - now for call in calls.values() if now < call.hedge_time)
                done, _ = await asyncio.wait(
                    calls, timeout=min(delays, default=None), return_when=asyncio.FIRST_COMPLETED
                )
                for future in done:
                    # An earlier result of this batch may have cancelled the call.
                    if future in calls:
                        for sequence in self._finish_call(calls, future, totals, tried_sequences):
                            del remaining[sequence]
        finally:
            for future in calls:
                future.cancel()

    def _assign_tasks(
        self, tasks: Iterable[SegmentTask], tried_sequences: dict[str, set[int]], totals_bytes: int
    ) -> dict[str, list[SegmentTask]]:
        """Give each task to its least loaded holder that is reachable and not tried yet.

        Each peer with a share returns `totals_bytes`, as much as 12 or more updates. A further peer
        therefore gets a share only once the other holders have that many bytes to sum.
        """
        shares: dict[str, list[SegmentTask]] = defaultdict(list)
        assigned_bytes = {self._local_name: 0}
        entry_bytes = max(0, totals_bytes - _FREE_TOTALS_BYTES)
        now = time.monotonic()
        for task in tasks:
            candidates = [
                (
                    now < self._slow_end_times[holder],
                    assigned_bytes.get(holder, entry_bytes),
                    index,
                    holder,
                )
                for index, holder in enumerate(self._list_reachable_holders(task.extent))
                if task.sequence not in tried_sequences[holder]
            ]
            if candidates:
                holder = min(candidates)[-1]
                tried_sequences[holder].add(task.sequence)
                shares[holder].append(task)
                assigned_bytes[holder] = assigned_bytes.get(holder, 0) + task.extent.length
        return shares

    def _compute_base_seconds(self) -> float:
        return _BASE_HEDGE_SECONDS + 2 * statistics.median(self._recent_seconds)

    def _start_call(self, calls: _Calls, holder: str, share: list[SegmentTask]) -> None:
        call = _Call(
            holder,
            sequences={task.sequence for task in share},
            byte_count=sum(task.extent.length for task in share),
            start_time=time.monotonic(),
            base_seconds=self._compute_base_seconds(),
        )
        timeout_seconds = call.hedge_time - call.start_time + _LATE_CALL_SECONDS
        calls[asyncio.create_task(self._sum_on_node(holder, share, timeout_seconds))] = call

    def _finish_call(
        self,
        calls: _Calls,
        future: asyncio.Task[SumResult | None],
        totals: IntegerArray,
        tried_sequences: dict[str, set[int]],
    ) -> set[int]:
        """Add the call's result to `totals`, and return the sequences that it covers."""
        call, now = calls.pop(future), time.monotonic()
        if (result := future.result()) is None:
            if now >= call.hedge_time:
                self._mark_slow(call)
            return set()
        partial_totals, unreadable_sequences = result
        totals += partial_totals.reshape(totals.shape)
        summed_sequences = call.sequences.difference(unreadable_sequences)
        self._recent_seconds.append(now - call.start_time)
        for other_future, other in list(calls.items()):
            if not summed_sequences.isdisjoint(other.sequences):
                other_future.cancel()
                del calls[other_future]
                # The rest of its share may have no other holder.
                tried_sequences[other.holder] -= other.sequences
                if other.start_time < call.start_time:
                    self._mark_slow(other)
            elif not unreadable_sequences and now > call.start_time:
                rate = _FASTEST_RATE_FRACTION * call.byte_count / (now - call.start_time)
                other.bytes_per_second = max(other.bytes_per_second, rate)
        return summed_sequences

    def _mark_slow(self, call: _Call) -> None:
        now = time.monotonic()
        _logger.warning("slow holder", holder=call.holder, seconds=round(now - call.start_time, 1))
        self.avoid_holder(call.holder)
