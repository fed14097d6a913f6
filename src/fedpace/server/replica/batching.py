"""Shares one round trip among many concurrent requests."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Generic, NoReturn, TypeVar

from fedpace.errors import FedpaceError

_Item = TypeVar("_Item")

# Every node applies every record, and every barrier is a Raft write. So all nodes together start
# at most about 300 such operations per second, on average.
_INTERVAL_SECONDS_PER_NODE = 0.003
# An operation costs the ledger process about half a millisecond, whatever its size.
_MINIMUM_INTERVAL_SECONDS = 0.008
# A node below its share of that rate starts this many batches without waiting for the interval.
BURST_COUNT = 4
_FLOOR_DOUBLING_SECONDS = 60.0
_RATE_WINDOW_SECONDS = 0.5


def compute_batch_interval(node_count: int) -> float:
    """Return the least mean time between a node's operations on the log."""
    return max(_INTERVAL_SECONDS_PER_NODE * node_count, _MINIMUM_INTERVAL_SECONDS)


class LoadInterval:
    """An interval between batches that grows with the square of the recent rate of uploads.

    A busy process saves each batch's fixed cost, and one with little load adds no latency.
    """

    def __init__(self, max_seconds: float, max_rate: float) -> None:
        """The interval reaches `max_seconds` at `max_rate` uploads per second."""
        self._max_seconds, self._max_rate = max_seconds, max_rate
        self._rate = self._time = 0.0

    def add_uploads(self, count: int, now: float) -> None:
        self._rate, self._time = self._compute_rate(now) + count / _RATE_WINDOW_SECONDS, now

    def compute_seconds(self, now: float) -> float:
        return self._max_seconds * min(self._compute_rate(now) / self._max_rate, 1.0) ** 2

    def _compute_rate(self, now: float) -> float:
        return self._rate * math.exp((self._time - now) / _RATE_WINDOW_SECONDS)


class LatencyFloor:
    """The least recent duration of an operation. Distance raises it, and a busy period hardly."""

    def __init__(self) -> None:
        self._seconds, self._time = math.inf, 0.0

    def add_duration(self, seconds: float, now: float) -> None:
        doubling_count = min((now - self._time) / _FLOOR_DOUBLING_SECONDS, 16)
        self._seconds, self._time = min(seconds, self._seconds * 2**doubling_count), now

    def exceeds(self, seconds: float) -> bool:
        return seconds < self._seconds < math.inf


class Batcher(Generic[_Item]):
    """Passes items to `process_batch`. An item's batch always starts after its submission."""

    def __init__(
        self,
        process_batch: Callable[[list[_Item]], Awaitable[None]],
        *,
        max_batch_size: int,
        max_concurrent_batches: int,
        get_interval_seconds: Callable[[], float],
        wait_before_batch: Callable[[], Awaitable[None]] | None = None,
        burst_count: int = 1,
    ) -> None:
        """`get_interval_seconds` is the least time between the starts of batches not yet full.

        With a `burst_count` above 1, it is the rate of a token bucket of that size.
        `wait_before_batch` can delay full batches too. Items that arrive meanwhile join the batch.
        """
        self._process_batch = process_batch
        self._max_batch_size = max_batch_size
        self._get_interval_seconds = get_interval_seconds
        self._wait_before_batch, self._burst_count = wait_before_batch, burst_count
        self.max_concurrent_batches = max_concurrent_batches
        self._has_free_slot = asyncio.Event()
        self._queue: deque[tuple[_Item, asyncio.Future[None]]] = deque()
        self._has_items = asyncio.Event()
        self._running_count = 0

    def submit(self, item: _Item) -> asyncio.Future[None]:
        """Return a future that ends with the item's batch, and with its FedpaceError if any."""
        future = asyncio.get_running_loop().create_future()
        self._queue.append((item, future))
        self._has_items.set()
        return future

    def is_idle(self) -> bool:
        return not self._queue and not self._running_count

    async def run(self) -> NoReturn:
        start_time = 0.0
        async with asyncio.TaskGroup() as group:
            while True:
                await self._has_items.wait()
                while self._running_count >= self.max_concurrent_batches:
                    self._has_free_slot.clear()
                    await self._has_free_slot.wait()
                wait_seconds = start_time + self._get_interval_seconds() - time.monotonic()
                if wait_seconds > 0 and len(self._queue) < self._max_batch_size:
                    await asyncio.sleep(wait_seconds)
                if self._wait_before_batch is not None:
                    await self._wait_before_batch()
                # The bucket's unused tokens count as an earlier start.
                now, interval_seconds = time.monotonic(), self._get_interval_seconds()
                earliest_time = now - (self._burst_count - 1) * interval_seconds
                start_time = min(max(start_time + interval_seconds, earliest_time), now)
                count = min(len(self._queue), self._max_batch_size)
                self._running_count += 1
                group.create_task(self._run_batch([self._queue.popleft() for _ in range(count)]))
                if not self._queue:
                    self._has_items.clear()

    async def _run_batch(self, batch: list[tuple[_Item, asyncio.Future[None]]]) -> None:
        failure = None
        try:
            await self._process_batch([item for item, _ in batch])
        except FedpaceError as error:
            failure = error
        finally:
            self._running_count -= 1
            self._has_free_slot.set()
        for _, future in batch:
            if future.done():
                continue
            if failure is None:
                future.set_result(None)
            else:
                # A shared exception object would accumulate every waiter's traceback.
                future.set_exception(type(failure)(*failure.args))
