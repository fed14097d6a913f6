"""Limits the uploads and downloads that one process runs at once, while the node's link is full.

TCP shares a full link equally among connections. Among thousands of devices, the few connections
of etcd and of the payload copies get almost nothing, and no upload commits. So a transfer waits
for a slot before its body, and is refused if that wait would be long.
"""

import asyncio
import enum
import math
import random
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.transport.held_requests import hold_request
from fedpace.transport.window_limit import WindowLimit, WindowUsage

# A slot expires after this long plus its bytes' time, so that a slow device does not occupy it.
_LEASE_SECONDS, _LEASE_BYTES_PER_SECOND = 0.9, 1e6
_COMMIT_LEASE_SECONDS = 2.0
# Expiring slots alone would overload a very slow link. They then last this many times longer.
_EXHAUSTED_LEASE_RATIO = 10.0
# A transfer is refused at once if its expected wait exceeds the first value. The second one is
# below the 20 s timeouts of deploy/nginx.conf and of the C client's host platform.
_MAX_EXPECTED_WAIT_SECONDS, _MAX_WAIT_SECONDS = 6.0, 12.0
_JOB_WAIT_SECONDS = 0.3  # No job starts while the expected wait exceeds this.
_MINIMUM_JOB_RETRY_SECONDS, _MAX_RETRY_SECONDS = 1.0, 60.0
_SIGNAL_COUNT = 4  # Fewer transfers at once starve nothing.


class TransferKind(enum.Enum):
    """Each value is the kind's weight among the bytes that start, so no kind starves."""

    CONTINUATION = 8  # A range after the first.
    UPLOAD = 2  # It ends a job, whose work a long wait would waste.
    DOWNLOAD = 1


@dataclass(slots=True, eq=False)
class Slot:
    _window: "TransferWindow"
    byte_count: int

    def renew(self, byte_count: int) -> None:
        """Occupy the window again without a wait, for the copies of a body that has arrived."""
        self.byte_count = byte_count
        self._window.add_lease(self, _COMMIT_LEASE_SECONDS)

    def release(self) -> None:
        self._window.remove_lease(self)


@dataclass(slots=True)
class _Waiter:
    slot: Slot
    total_byte_count: int
    arrival_time: float
    future: asyncio.Future[None]


@dataclass
class _Queue:
    weight: int
    waiters: deque[_Waiter] = field(default_factory=deque)
    virtual_time: float = 0.0  # Of start-time fair queueing.


class _RetrySchedule:
    """Spreads the returning devices over half the time that their transfers would take.

    Each delay is random. In sequence they would all reach the maximum, and leave the link idle.
    """

    def __init__(self) -> None:
        self._time = -math.inf

    def schedule_retry(self, now: float, start_rate: float) -> float:
        self._time = min(max(self._time, now) + 0.5 / start_rate, now + _MAX_RETRY_SECONDS)
        return random.uniform(0.0, self._time - now)


class TransferWindow:
    """It has no limit until `update_limit` reports congestion, so none on an embedded node."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self.limit, self._get_time = WindowLimit(), get_time
        self._lease_time = self._update_time = get_time()
        self._leases: dict[Slot, float] = {}  # The `_lease_time` at which each slot expires.
        self._queues = {kind: _Queue(kind.value) for kind in TransferKind}
        self._waiter_count, self._virtual_time = 0, 0.0
        self._usage = WindowUsage()
        self._transfer_retries, self._job_retries = _RetrySchedule(), _RetrySchedule()

    def is_limited(self) -> bool:
        return self.limit.count < math.inf

    def needs_signal(self) -> bool:
        return self.is_limited() or self.limit.slot_count >= _SIGNAL_COUNT

    async def acquire_slot(
        self, kind: TransferKind, byte_count: int, total_byte_count: int = 0
    ) -> Slot:
        """Raise RefusedError under overload. A first range gives the whole `total_byte_count`."""
        slot = Slot(self, byte_count)
        if not self._waiter_count and len(self._leases) < self.limit.count:
            self._start_transfer(slot)
            return slot
        self.check_capacity(kind)
        queue, future = self._queues[kind], asyncio.get_running_loop().create_future()
        queue.virtual_time = max(queue.virtual_time, self._virtual_time)
        total_byte_count = max(total_byte_count, byte_count)
        queue.waiters.append(_Waiter(slot, total_byte_count, self._get_time(), future))
        self._waiter_count += 1
        try:
            await hold_request(future)
        except BaseException:
            slot.release()
            raise
        return slot

    def check_capacity(self, kind: TransferKind) -> None:
        """Raise the RefusedError that `acquire_slot` would raise at once."""
        if self.compute_wait_seconds(kind) > _MAX_EXPECTED_WAIT_SECONDS:
            raise self._build_refusal()

    def compute_wait_seconds(self, kind: TransferKind | None = None) -> float:
        """Return the expected wait of a new transfer of `kind`, or else of the last waiter."""
        if not self._waiter_count or self.limit.is_recovering:
            return 0.0
        count: float = self._waiter_count
        if kind is not None:
            turn_count = (len(self._queues[kind].waiters) + 1) / kind.value
            queues = self._queues.values()
            count = sum(min(len(queue.waiters), turn_count * queue.weight) for queue in queues)
        return count / self._get_start_rate()

    def compute_job_wait_seconds(self) -> float:
        """Return how long a device should wait before it asks for a job again; 0 means train."""
        if self.compute_wait_seconds() <= _JOB_WAIT_SECONDS:
            return 0.0
        seconds = self._job_retries.schedule_retry(self._get_time(), self._get_start_rate())
        return _MINIMUM_JOB_RETRY_SECONDS + seconds

    def update_limit(self, now: float, congestion: float) -> None:
        elapsed_seconds, self._update_time = now - self._update_time, now
        if self.limit.is_exhausted:
            elapsed_seconds /= _EXHAUSTED_LEASE_RATIO
        self._lease_time += elapsed_seconds
        leases = {slot: end for slot, end in self._leases.items() if end > self._lease_time}
        self._usage.expiry_count = len(self._leases) - len(leases)
        self.limit.update_count(now, congestion, self._usage, has_waiters=self._waiter_count > 0)
        self._leases, self._usage = leases, WindowUsage(max_slot_count=len(leases))
        self.refuse_waiters(self._build_refusal, now - _MAX_WAIT_SECONDS)
        self._start_waiters()

    def refuse_waiters(
        self, build_error: Callable[[], RefusedError], before_time: float = math.inf
    ) -> None:
        for queue in self._queues.values():
            while queue.waiters and queue.waiters[0].arrival_time < before_time:
                self._waiter_count -= 1
                if not (future := queue.waiters.popleft().future).done():
                    future.set_exception(build_error())

    def add_lease(self, slot: Slot, seconds: float) -> None:
        self._leases[slot] = self._lease_time + seconds + slot.byte_count / _LEASE_BYTES_PER_SECOND
        self._usage.max_slot_count = max(self._usage.max_slot_count, len(self._leases))

    def remove_lease(self, slot: Slot) -> None:
        self._leases.pop(slot, None)
        self._start_waiters()

    def _start_transfer(self, slot: Slot) -> None:
        self.add_lease(slot, _LEASE_SECONDS)
        self._usage.start_count += 1
        self._usage.byte_count += slot.byte_count
        self._usage.squared_byte_count += slot.byte_count**2

    def _start_waiters(self) -> None:
        while self._waiter_count and len(self._leases) < self.limit.count:
            queues = (queue for queue in self._queues.values() if queue.waiters)
            queue = min(queues, key=lambda item: item.virtual_time)
            waiter = queue.waiters.popleft()
            self._waiter_count -= 1
            if not waiter.future.done():
                self._virtual_time = queue.virtual_time
                queue.virtual_time += waiter.total_byte_count / queue.weight
                self._start_transfer(waiter.slot)
                waiter.future.set_result(None)

    def _get_start_rate(self) -> float:
        return max(self.limit.start_rate, 1.0)

    def _build_refusal(self) -> RefusedError:
        message = f"the node's link is full, and {self._waiter_count} transfers wait for it"
        error = RefusedError(Reason.OVERLOADED, message)
        rate = self._get_start_rate()
        error.minimum_retry_seconds = self._transfer_retries.schedule_retry(self._get_time(), rate)
        return error
