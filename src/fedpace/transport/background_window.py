"""Limits the bytes that background transfers have in flight on one path, by its congestion.

They yield at half the congestion at which devices do, so they take what devices leave, but at least
a minimum rate. They compete with other programs' traffic, which never yields. Nothing is refused.
See journal/background-transfers.md.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial
from typing import NamedTuple

from fedpace.transport.buffers import BLOCK_BYTES
from fedpace.transport.link_probe import TARGET_DELAY_SECONDS

MINIMUM_PIECE_BYTES, _MAX_PIECE_BYTES = 32 << 10, 2 << 20
# For this long after a congestion, a full window has several pieces, so that one is on the link
# while the others turn around. Otherwise pieces are large, since each costs a call.
_CONGESTION_MEMORY_SECONDS, _PIECE_COUNT = 30.0, 3
# Below MINIMUM_PIECE_BYTES, the limit gives the share of the time in which one transfer runs.
_MINIMUM_LIMIT_BYTES, _MAX_LIMIT_BYTES = 8 << 10, 32 << 20
# After this long without a transfer, the limit starts within these bounds.
_IDLE_SECONDS, _MINIMUM_INITIAL_BYTES, _MAX_INITIAL_BYTES = 2.0, 256 << 10, 1 << 20
_MAX_CONGESTION = 0.5
# A long path has more jitter. This share of a piece's time is tolerated, up to the devices' limit.
_JITTER_SHARE = 0.25
# The interval is about the time in which the signal follows a change.
_MINIMUM_DECREASE_SHARE, _MAX_DECREASE_SHARE, _DECREASE_INTERVAL_SECONDS = 0.15, 0.5, 0.14
# The limit grows by the bytes that arrive. For this long after a congestion it grows by a share of
# them, which is larger while the queue is empty.
_RECOVERY_SECONDS, _INCREASE_SHARE, _FAST_INCREASE_SHARE = 2.0, 0.15, 0.3
# A short queue drops packets instead of delaying them. It shows as a slow piece beside this much.
_SHORT_QUEUE_CONGESTION, _SLOW_PIECE_SECONDS = 0.1, 0.5
# A piece also waits about twice in other traffic's queue, which shows while the limit is small.
_FOREIGN_WAIT_COUNT, _SMALL_LIMIT_BYTES = 2, 128 << 10
# A delay that varies this little for this long is that of a longer route, since a queue varies.
_STEADY_SPREAD, _STEADY_SECONDS = 0.1, 0.8
# Other traffic that keeps the link congested for this share of the time does not yield, which shows
# after about 5 s. The window's pieces then compete with it, and yield again for about 2 s.
_COMPETITION_SHARE, _RETEST_SHARE, _COMPETITION_SECONDS = 0.8, 0.6, 10.0
_COMPETING_PIECE_COUNT = 6  # Each has its own TCP connection, and so its own share of the link.
_CONGESTED_SHARE_SECONDS, _MAX_SAMPLE_SECONDS = 3.0, 0.2
_RATE_SECONDS = 1.0  # The rate is an average over about this long.
_MAX_PAUSE_SECONDS, _TIMER_MARGIN_SECONDS = 5.0, 0.002
# A slot expires, so that a paused peer or a slow reader does not block the other transfers.
LEASE_SECONDS = 3.0


class _Lease(NamedTuple):
    byte_count: int
    start_time: float


class BackgroundWindow:
    """It has no limit until the first call of `update_limit`, so none on an embedded node."""

    def __init__(
        self, get_minimum_rate: Callable[[], float], get_time: Callable[[], float] = time.monotonic
    ) -> None:
        """Below the bytes per second of `get_minimum_rate`, it does not yield to other traffic."""
        self.limit_bytes, self._get_time = math.inf, get_time
        self._get_minimum_rate = get_minimum_rate
        self.completion_time = self._congestion_time = -math.inf
        self._leases: dict[asyncio.Future[None], _Lease] = {}
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._resume_time = self._queue_time = self._update_time = -math.inf
        self._completed_bytes = 0  # Since the last update.
        self._bytes_per_second = self._piece_seconds = 0.0
        self._decrease_time = -math.inf
        self._was_full = False
        self._base_congestion = self._foreign_congestion = 0.0
        self._excess_samples: deque[tuple[float, float]] = deque()  # With their times.
        self._congested_share, self._competition_end_time = 0.0, -math.inf
        self.can_compete = True  # See `LinkState.is_service_delayed`.

    def was_congested(self) -> bool:
        return self._get_time() < self._congestion_time + _CONGESTION_MEMORY_SECONDS

    def compute_piece_bytes(self) -> int:
        """Return the size into which a caller should divide a transfer, in whole blocks."""
        byte_count = int(min(self.limit_bytes, _MAX_LIMIT_BYTES))
        if self.can_compete and self._get_time() < self._competition_end_time:
            byte_count //= _COMPETING_PIECE_COUNT
        elif self.was_congested():
            byte_count //= _PIECE_COUNT
        byte_count -= byte_count % BLOCK_BYTES
        return min(max(byte_count, MINIMUM_PIECE_BYTES), _MAX_PIECE_BYTES)

    @asynccontextmanager
    async def hold_slot(self, byte_count: int) -> AsyncIterator[None]:
        release_slot = await self.acquire_slot(byte_count)
        try:
            yield
        except BaseException:
            release_slot(False)
            raise
        release_slot(True)

    async def acquire_slot(self, byte_count: int) -> Callable[[bool], None]:
        """Wait in the order of arrival. The result takes whether the bytes have arrived."""
        future = asyncio.get_running_loop().create_future()
        self._waiters.append((byte_count, future))
        self._start_waiters()
        try:
            await future
        except BaseException:
            self._release_slot(future, _Lease(0, 0.0), False)
            raise
        return partial(self._release_slot, future, _Lease(byte_count, self._get_time()))

    def needs_signal(self) -> bool:
        return bool(self._leases or self._waiters or self._completed_bytes)

    def update_limit(self, now: float, congestion: float) -> None:
        congestion = self._subtract_base(now, congestion)
        weight = min((now - self._update_time) / _RATE_SECONDS, 1.0)
        self._bytes_per_second *= 1 - weight
        self._bytes_per_second += self._completed_bytes / _RATE_SECONDS
        if self.limit_bytes == math.inf:
            self.limit_bytes = _MINIMUM_INITIAL_BYTES
        if not self._leases and not self._waiters and now - self.completion_time > _IDLE_SECONDS:
            self.limit_bytes = min(
                max(self.limit_bytes, _MINIMUM_INITIAL_BYTES), _MAX_INITIAL_BYTES
            )
            self._piece_seconds = self._congested_share = 0.0
        elif self._must_yield(now, congestion):
            self._decrease_limit(now, congestion)
        elif self._was_full or self._is_competing(now):
            share = 1.0
            if now < self._congestion_time + _RECOVERY_SECONDS:
                share = _INCREASE_SHARE if self._queue_time == now else _FAST_INCREASE_SHARE
            added_bytes = share * min(self._completed_bytes, self.limit_bytes)
            self.limit_bytes = min(self.limit_bytes + added_bytes, _MAX_LIMIT_BYTES)
        self._update_time, self._completed_bytes, self._was_full = now, 0, False
        self._leases = {
            key: lease
            for key, lease in self._leases.items()
            if now - lease.start_time < LEASE_SECONDS
        }
        self._start_waiters()

    def _decrease_limit(self, now: float, congestion: float) -> None:
        """Remove the share of a piece's time that it waited in the queue.

        Like an increase it needs a piece to arrive, or jitter would hold the limit at its minimum.
        """
        if self._completed_bytes and now >= self._decrease_time + _DECREASE_INTERVAL_SECONDS:
            waiting_share = congestion * TARGET_DELAY_SECONDS / max(self._piece_seconds, 1e-3)
            share = min(max(waiting_share, _MINIMUM_DECREASE_SHARE), _MAX_DECREASE_SHARE)
            self.limit_bytes = max(self.limit_bytes * (1 - share), _MINIMUM_LIMIT_BYTES)
            self._decrease_time = now

    def _subtract_base(self, now: float, congestion: float) -> float:
        self._base_congestion = min(self._base_congestion, congestion)
        excess, samples = congestion - self._base_congestion, self._excess_samples
        if excess <= _MAX_CONGESTION or not self.needs_signal() or self._is_competing(now):
            samples.clear()
            return excess
        samples.append((now, excess))
        if samples[0][0] < now - _STEADY_SECONDS:
            values = [value for _, value in samples]
            samples.popleft()
            if max(values) - min(values) < _STEADY_SPREAD:
                self._base_congestion += min(values)
                self.limit_bytes = max(self.limit_bytes, _MINIMUM_INITIAL_BYTES)
                self._congestion_time = -math.inf
        return congestion - self._base_congestion

    def _update_competition(self, now: float, is_congested: bool) -> None:
        if now < self._competition_end_time:
            return
        if self._queue_time < now:  # The devices' window lets the queue drain now and then.
            self._congested_share = 0.0
        weight = min(now - self._update_time, _MAX_SAMPLE_SECONDS) / _CONGESTED_SHARE_SECONDS
        # A program on the sender's host keeps a queue that is only about as long as the threshold.
        is_yielding = is_congested or self.limit_bytes < 2 * MINIMUM_PIECE_BYTES
        self._congested_share += weight * (is_yielding - self._congested_share)
        if self._congested_share > _COMPETITION_SHARE and self.can_compete:
            self._competition_end_time = now + _COMPETITION_SECONDS
            self._congested_share = _RETEST_SHARE
            self.limit_bytes = max(self.limit_bytes, _MAX_INITIAL_BYTES)

    def _is_competing(self, now: float) -> bool:
        is_permitted = self.can_compete and now < self._competition_end_time
        return is_permitted and self.limit_bytes <= _MAX_PIECE_BYTES

    def _must_yield(self, now: float, congestion: float) -> bool:
        if congestion > _SHORT_QUEUE_CONGESTION:
            self._queue_time = now
        if self.limit_bytes <= _SMALL_LIMIT_BYTES or congestion < self._foreign_congestion:
            self._foreign_congestion = congestion
        foreign_seconds = _FOREIGN_WAIT_COUNT * self._foreign_congestion * TARGET_DELAY_SECONDS
        is_lossy = self._piece_seconds - foreign_seconds > _SLOW_PIECE_SECONDS
        is_lossy &= now - self._queue_time < _SLOW_PIECE_SECONDS
        tolerated = min(_JITTER_SHARE * self._piece_seconds / TARGET_DELAY_SECONDS, 1.0)
        is_congested = congestion > max(tolerated, _MAX_CONGESTION)
        self._update_competition(now, is_congested)
        if not (is_lossy or is_congested):
            return False
        self._congestion_time = now
        is_below_minimum = self._bytes_per_second < self._get_minimum_rate()
        return is_lossy or not (self._is_competing(now) or is_below_minimum)

    def _release_slot(self, future: asyncio.Future[None], lease: _Lease, has_arrived: bool) -> None:
        self._leases.pop(future, None)
        if has_arrived:
            now = self.completion_time = self._get_time()
            self._completed_bytes += lease.byte_count
            self._piece_seconds = seconds = now - lease.start_time
            if self.limit_bytes < MINIMUM_PIECE_BYTES:
                period_seconds = min(
                    seconds * MINIMUM_PIECE_BYTES / self.limit_bytes,
                    seconds + _MAX_PAUSE_SECONDS,
                    lease.byte_count / max(self._get_minimum_rate(), 1.0),
                )
                self._resume_time = lease.start_time + period_seconds
                delay_seconds = self._resume_time - now + _TIMER_MARGIN_SECONDS
                asyncio.get_running_loop().call_later(delay_seconds, self._start_waiters)
        self._start_waiters()

    def _start_waiters(self) -> None:
        now = self._get_time()
        while self._waiters:
            byte_count, future = self._waiters[0]
            if not future.done():
                active_bytes = sum(lease.byte_count for lease in self._leases.values())
                if active_bytes + byte_count > self.limit_bytes:
                    self._was_full = True
                    if self._leases or now < self._resume_time:
                        return
                self._leases[future] = _Lease(byte_count, now)
                future.set_result(None)
            self._waiters.popleft()
