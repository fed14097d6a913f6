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
from fedpace.transport.plateau import QUICK_SECONDS, Traffic
from fedpace.transport.start_credit import StartCredit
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
_MINIMUM_JOB_RETRY_SECONDS, _MAX_RETRY_SECONDS = 1.0, 120.0
# A check-in costs the link little, and may reach a node with a free one. So it returns sooner.
_JOB_RETRY_SHARE = 0.25
# Below a limit of 1, a process runs one transfer at random times, assumed to take this long.
_TURN_SECONDS = 0.5
_SIGNAL_COUNT = 4  # Fewer transfers at once starve nothing.


class TransferKind(enum.Enum):
    """Each value is the kind's weight among the bytes that start, so no kind starves."""

    CONTINUATION = 8  # A range after the first.
    UPLOAD = 2  # It ends a job, whose work a long wait would waste.
    DOWNLOAD = 1


@dataclass(slots=True, eq=False)
class Slot:
    window: "TransferWindow"
    traffic: Traffic
    byte_count: int
    has_started: bool = False
    start_time: float | None = None  # While its body is in progress.
    body_seconds: float = 0.0
    is_committing: bool = False

    def renew(self, byte_count: int) -> None:
        """Occupy the window again without a wait, for the copies of a payload that has arrived."""
        self.window.end_body(self)
        self.window.start_commit(self, byte_count)

    def release(self) -> None:
        self.window.end_body(self)
        self.window.end_transfer(self)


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
    """Spreads the returning devices over the time that their transfers would take.

    Each delay is random. In sequence they would all reach the maximum, and leave the link idle.
    """

    def __init__(self) -> None:
        self._time = -math.inf

    def schedule_retry(self, now: float, rate: float) -> float:
        self._time = min(max(self._time, now) + 1 / max(rate, 1.0), now + _MAX_RETRY_SECONDS)
        return random.uniform(0.0, self._time - now)


class TransferWindow:
    """It has no limit until `update_limit` reports congestion."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self.limit, self._get_time = WindowLimit(), get_time
        self._lease_time = self._update_time = get_time()
        self._leases: dict[Slot, float] = {}  # The `_lease_time` at which each slot expires.
        self._queues = {kind: _Queue(kind.value) for kind in TransferKind}
        self._waiter_count, self._virtual_time = 0, 0.0
        self._usage = WindowUsage()
        # Whether too many uploads would delay their commits. Not so if only the bodies share the
        # full link, as on an embedded node.
        self.are_commits_a_signal = False
        self._credit, self._commit_count = StartCredit(), 0
        self._has_turn = True  # It matters only below a limit of 1.
        self.traffic = {TransferKind.UPLOAD: Traffic(), TransferKind.DOWNLOAD: Traffic()}
        self._transfer_retries, self._job_retries = _RetrySchedule(), _RetrySchedule()

    def is_limited(self) -> bool:
        return self.limit.count < math.inf

    def needs_signal(self) -> bool:
        return self.is_limited() or self.limit.slot_count >= _SIGNAL_COUNT

    async def acquire_slot(self, kind: TransferKind, start: int, stop: int, length: int) -> Slot:
        """For that range of a body of `length` bytes. Under overload, raise RefusedError."""
        slot = Slot(self, self.traffic[kind], stop - start)
        if start == stop:
            return slot
        if not self._waiter_count and self._can_start_transfer():
            self._start_transfer(slot)
            return slot
        self.check_capacity(kind, start)
        queue = self._queues[TransferKind.CONTINUATION if start else kind]
        queue.virtual_time = max(queue.virtual_time, self._virtual_time)
        # A first range stands for the later ones, which would otherwise accumulate.
        total_byte_count = stop - start if start else length
        future = asyncio.get_running_loop().create_future()
        queue.waiters.append(_Waiter(slot, total_byte_count, self._get_time(), future))
        self._waiter_count += 1
        try:
            await hold_request(future)
        except BaseException:
            slot.release()
            raise
        return slot

    def check_capacity(self, kind: TransferKind, start: int) -> None:
        """Raise the RefusedError that `acquire_slot` would raise at once."""
        kind = TransferKind.CONTINUATION if start else kind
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
        return count / max(self.limit.start_rate, self.limit.end_rate, 1.0)

    def compute_job_wait_seconds(self) -> float:
        """Return how long a device should wait before it asks for a job again; 0 means train."""
        if self.compute_wait_seconds() <= _JOB_WAIT_SECONDS:
            return 0.0
        seconds = self._job_retries.schedule_retry(self._get_time(), self.limit.peak_rate)
        return _MINIMUM_JOB_RETRY_SECONDS + _JOB_RETRY_SHARE * seconds

    def update_limit(self, now: float, congestion: float) -> None:
        elapsed_seconds, self._update_time = now - self._update_time, now
        if (count := self.limit.count) < 1 and not self._leases:
            self._has_turn |= (
                random.random() * _TURN_SECONDS * (1 - count) < count * elapsed_seconds
            )
        if self.limit.is_exhausted:
            elapsed_seconds /= _EXHAUSTED_LEASE_RATIO
        self._lease_time += elapsed_seconds / self.limit.time_scale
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

    def start_commit(self, slot: Slot, byte_count: int) -> None:
        self._commit_count += not slot.is_committing
        slot.is_committing = True
        self._add_lease(slot, _COMMIT_LEASE_SECONDS, byte_count)

    def _add_lease(self, slot: Slot, seconds: float, byte_count: int) -> None:
        self._leases[slot] = self._lease_time + seconds + byte_count / _LEASE_BYTES_PER_SECOND
        self._usage.max_slot_count = max(self._usage.max_slot_count, len(self._leases))

    def end_transfer(self, slot: Slot) -> None:
        if slot.has_started:
            slot.has_started = False
            self._usage.end_count += 1
            self._usage.byte_count += slot.byte_count
            self._usage.squared_byte_count += slot.byte_count**2
        if slot.is_committing:
            slot.is_committing = False
            self._end_commit(slot)
        self._leases.pop(slot, None)
        self._start_waiters()

    def end_body(self, slot: Slot) -> None:
        if slot.start_time is not None:
            slot.body_seconds, slot.start_time = self._get_time() - slot.start_time, None
            slot.traffic.active_count -= 1
            slot.traffic.quick_bytes += slot.byte_count * (slot.body_seconds < QUICK_SECONDS)

    def _end_commit(self, slot: Slot) -> None:
        self._commit_count -= 1
        self._credit.record_commit(self._get_time(), slot.body_seconds)
        if self.are_commits_a_signal and slot.body_seconds > _LEASE_SECONDS:
            self._credit.add_credit(
                slot.traffic.active_count + self._commit_count,
                self.limit.get_target_seconds(),
                self.limit.slot_count + 1,
            )

    def _has_free_slot(self) -> bool:
        return len(self._leases) < self.limit.count and (self.limit.count >= 1 or self._has_turn)

    def _can_start_transfer(self) -> bool:
        return self._has_free_slot() or self._credit.count >= 1

    def _start_transfer(self, slot: Slot) -> None:
        if self._has_free_slot():
            self._has_turn = not self._waiter_count
            self._add_lease(slot, _LEASE_SECONDS, slot.byte_count)
        self._credit.record_start()
        slot.has_started, slot.start_time = True, self._get_time()
        slot.traffic.active_count += 1
        slot.traffic.started_bytes += slot.byte_count
        self._usage.start_count += 1

    def _start_waiters(self) -> None:
        while self._waiter_count and self._can_start_transfer():
            queues = (queue for queue in self._queues.values() if queue.waiters)
            queue = min(queues, key=lambda item: item.virtual_time)
            waiter = queue.waiters.popleft()
            self._waiter_count -= 1
            if not waiter.future.done():
                self._virtual_time = queue.virtual_time
                queue.virtual_time += waiter.total_byte_count / queue.weight
                self._start_transfer(waiter.slot)
                waiter.future.set_result(None)

    def _build_refusal(self) -> RefusedError:
        message = f"the node's link is full, and {self._waiter_count} transfers wait for it"
        error = RefusedError(Reason.OVERLOADED, message)
        rate = self.limit.peak_rate
        error.minimum_retry_seconds = self._transfer_retries.schedule_retry(self._get_time(), rate)
        return error
