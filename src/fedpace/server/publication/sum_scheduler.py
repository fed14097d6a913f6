"""Decides which holder sums which segments, and hedges a call that is late.

Each segment is added exactly once. A call returns one total for its whole share, so accepting a
result cancels every other call that has one of its segments.
"""

import asyncio
import math
import statistics
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container, Coroutine
from dataclasses import dataclass
from typing import Any

import structlog

from fedpace.aggregation.segments import SegmentTask, SumResult
from fedpace.aggregation.sums import IntegerArray
from fedpace.ledger.records import Extent
from fedpace.server.publication.holder_selection import (
    SUM_BYTES_PER_SECOND,
    HolderDelays,
    select_holders,
)

# A call is late after the base, twice the median of recent calls to peers, and the time for its
# bytes. The median keeps nodes that are all short of CPU or bandwidth from repeating their work.
_BASE_HEDGE_SECONDS = 1.0
_RECENT_CALL_COUNT = 9
# The rate for those bytes: this, or a fraction of that of the step's fastest call so far.
_MINIMUM_BYTES_PER_SECOND = 20e6
_FASTEST_RATE_FRACTION = 0.25
# A late call continues for this long, and then while its totals arrive, in case no other holder
# has its segments.
_LATE_CALL_SECONDS = 4.0
# For this long, a holder that lost to a hedge gets only segments with no other holder left to try.
_SLOW_HOLDER_SECONDS = 30.0
# Totals of up to this size return within about the latency of a call.
_FREE_TOTALS_BYTES = 8 << 20
# With this many holders, a step asks only some, and nearly every step has a late call.
_LARGE_STEP_HOLDER_COUNT = 8
# Once half of such a step's calls have ended, a call gets as long again, and at least this long.
_MINIMUM_GRACE_SECONDS = 0.5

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
    max_delay_seconds: float = math.inf  # Beyond the time for summing its bytes.

    @property
    def hedge_time(self) -> float:
        return self.start_time + min(
            self.base_seconds + self.byte_count / self.bytes_per_second,
            self.max_delay_seconds + self.byte_count / SUM_BYTES_PER_SECOND,
        )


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
        self._delays = HolderDelays()

    def plan_shares(
        self, tasks: list[SegmentTask], totals_bytes: int = 0
    ) -> dict[str, list[SegmentTask]]:
        """Return the shares that `add_totals` would try first, by holder."""
        return self._assign_tasks(tasks, defaultdict(set), totals_bytes, self._is_large(tasks))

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
        is_large, start_time = self._is_large(tasks), time.monotonic()
        finished_byte_counts: list[int] = []  # Of the calls that have returned a sum.
        max_delay_seconds = math.inf
        try:
            while True:
                now = time.monotonic()
                has_half_ended = len(finished_byte_counts) >= max(len(calls), 1)
                if is_large and has_half_ended and math.isinf(max_delay_seconds):
                    seconds = now - start_time
                    sum_seconds = statistics.mean(finished_byte_counts) / SUM_BYTES_PER_SECOND
                    delay_seconds = max(seconds - sum_seconds, 0.0)
                    max_delay_seconds = delay_seconds + max(seconds, _MINIMUM_GRACE_SECONDS)
                    for call in calls.values():
                        call.max_delay_seconds = max_delay_seconds
                timely = (call.sequences for call in calls.values() if now < call.hedge_time)
                waiting = [remaining[item] for item in sorted(set(remaining).difference(*timely))]
                # Each call returns whole totals, so a second would only add to a full link.
                late_holders = {
                    call.holder
                    for call in calls.values()
                    if now >= min(call.hedge_time, call.start_time + call.base_seconds)
                }
                shares = self._assign_tasks(
                    waiting, tried_sequences, totals.nbytes, is_large, late_holders
                )
                for holder, share in shares.items():
                    self._start_call(calls, holder, share, max_delay_seconds)
                if not calls:
                    return list(remaining.values())
                delays = (call.hedge_time - now for call in calls.values() if now < call.hedge_time)
                done, _ = await asyncio.wait(
                    calls, timeout=min(delays, default=None), return_when=asyncio.FIRST_COMPLETED
                )
                for future in done:
                    # An earlier result of this batch may have cancelled the call.
                    if future in calls:
                        byte_count = calls[future].byte_count
                        if sequences := self._finish_call(calls, future, totals, tried_sequences):
                            finished_byte_counts.append(byte_count)
                        for sequence in sequences:
                            del remaining[sequence]
        finally:
            for future in calls:
                future.cancel()

    def _is_large(self, tasks: list[SegmentTask]) -> bool:
        holders = {holder for task in tasks for holder in task.extent.holders}
        return len(holders) >= _LARGE_STEP_HOLDER_COUNT

    def _assign_tasks(
        self,
        tasks: list[SegmentTask],
        tried_sequences: dict[str, set[int]],
        totals_bytes: int,
        is_large: bool,
        late_holders: Container[str] = (),
    ) -> dict[str, list[SegmentTask]]:
        """Give each task to its least loaded holder that is reachable, not late and not tried.

        Each peer with a share returns `totals_bytes`, as much as 12 or more updates. A further peer
        therefore gets a share only once the other holders have that many bytes to sum.
        """
        shares: dict[str, list[SegmentTask]] = defaultdict(list)
        assigned_bytes = {self._local_name: 0}
        entry_bytes = max(0, totals_bytes - _FREE_TOTALS_BYTES)
        now = time.monotonic()
        holder_lists = [
            tuple(
                holder
                for holder in self._list_reachable_holders(task.extent)
                if task.sequence not in tried_sequences[holder] and holder not in late_holders
            )
            for task in tasks
        ]
        selected = self._select_holders(tasks, holder_lists, now) if is_large else set()
        for task, holders in zip(tasks, holder_lists, strict=True):
            candidates = [
                (
                    now < self._slow_end_times[holder],
                    holder not in selected,
                    assigned_bytes.get(holder, entry_bytes),
                    index,
                    holder,
                )
                for index, holder in enumerate(holders)
            ]
            if candidates:
                holder = min(candidates)[-1]
                tried_sequences[holder].add(task.sequence)
                shares[holder].append(task)
                assigned_bytes[holder] = assigned_bytes.get(holder, 0) + task.extent.length
        return shares

    def _select_holders(
        self, tasks: list[SegmentTask], holder_lists: list[tuple[str, ...]], now: float
    ) -> set[str]:
        def get_delay_seconds(holder: str) -> float:
            avoided_seconds = _SLOW_HOLDER_SECONDS * (now < self._slow_end_times[holder])
            return self._delays.compute_seconds(holder, now) + avoided_seconds

        byte_counts = Counter[tuple[str, ...]]()
        for task, holders in zip(tasks, holder_lists, strict=True):
            byte_counts[holders] += task.extent.length
        return select_holders(byte_counts, get_delay_seconds)

    def _compute_base_seconds(self) -> float:
        return _BASE_HEDGE_SECONDS + 2 * statistics.median(self._recent_seconds)

    def _start_call(
        self, calls: _Calls, holder: str, share: list[SegmentTask], max_delay_seconds: float
    ) -> None:
        call = _Call(
            holder,
            sequences={task.sequence for task in share},
            byte_count=sum(task.extent.length for task in share),
            start_time=time.monotonic(),
            base_seconds=self._compute_base_seconds(),
        )
        timeout_seconds = call.hedge_time - call.start_time + _LATE_CALL_SECONDS
        call.max_delay_seconds = max_delay_seconds  # It does not shorten the timeout.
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
        if call.holder != self._local_name:  # It shows nothing of the links.
            self._recent_seconds.append(now - call.start_time)
        self._delays.add_call(call.holder, now - call.start_time, call.byte_count, now)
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
        self._delays.add_call(call.holder, now - call.start_time, call.byte_count, now)
        self.avoid_holder(call.holder)
