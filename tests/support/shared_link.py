"""A node's link on a virtual clock. As with TCP, the transfers in progress get equal shares."""

import asyncio
import math
from collections import deque
from dataclasses import dataclass

from fedpace.protocol.reasons import RefusedError
from fedpace.transport.foreign_congestion import ForeignCongestion
from fedpace.transport.link_signal import POLL_SECONDS
from fedpace.transport.plateau import PlateauDetector
from fedpace.transport.transfer_window import TransferKind, TransferWindow

BODY_BYTES = 100_000
_STEPS_PER_POLL = 4


@dataclass(eq=False)
class Flow:
    remaining_bytes: float
    max_bytes_per_second: float
    deadline: float
    is_complete: asyncio.Future


class SharedLink:
    """`capacity` is in bodies per second. `false_congestion` is a signal without a cause.

    Without peers, the signal is a plateau of the link's bytes, and not its queue. With
    `copy_capacity`, that many uploads per second are then copied, in order, on the other direction.
    """

    def __init__(self, capacity, timeout_seconds=10.0, *, has_peers=True, copy_capacity=0):
        self.now, self.false_congestion = 0.0, 0.0
        self.window = TransferWindow(lambda: self.now)
        traffic, self._byte_count = self.window.traffic[TransferKind.UPLOAD], 0
        self._detector, self._foreign = PlateauDetector(traffic, 1), ForeignCongestion()
        self._has_peers = has_peers
        self.bytes_per_second, self._timeout_seconds = capacity * BODY_BYTES, timeout_seconds
        self._copy_capacity, self._copy_end_time, self._copies = copy_capacity, 0.0, deque()
        self.max_commit_seconds = self._copy_rate = 0.0
        self.flows, self.completed_labels, self.refusals, self._tasks = [], [], [], set()

    def start_transfer(
        self,
        label=None,
        kind=TransferKind.UPLOAD,
        byte_count=BODY_BYTES,
        device_rate=math.inf,
        start=0,
    ):
        """The device makes one attempt. `device_rate` is its own link's bytes per second."""
        task = asyncio.create_task(self._run_transfer(label, kind, byte_count, device_rate, start))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _run_transfer(self, label, kind, byte_count, device_rate, start):
        deadline = self.now + self._timeout_seconds
        try:
            slot = await self.window.acquire_slot(
                kind, start, start + byte_count, start + byte_count
            )
        except RefusedError as error:
            self.refusals.append(error)
            return
        future = asyncio.get_running_loop().create_future()
        self.flows.append(Flow(byte_count, device_rate, deadline, future))
        if await future:
            if self._copy_capacity:
                await self._copy_payload(slot)
            self.completed_labels.append(label)
        slot.release()

    async def _copy_payload(self, slot):
        slot.renew(slot.byte_count)
        self._copy_end_time = max(self._copy_end_time, self.now) + 1 / self._copy_capacity
        self.max_commit_seconds = max(self.max_commit_seconds, self._copy_end_time - self.now)
        self._copies.append((self._copy_end_time, asyncio.get_running_loop().create_future()))
        await self._copies[-1][1]

    async def run_poll_interval(self):
        for _ in range(_STEPS_PER_POLL):
            for _ in range(2):
                await asyncio.sleep(0)
            is_full = self._transfer_bytes(POLL_SECONDS / _STEPS_PER_POLL)
            while self._copies and self._copies[0][0] <= self.now:
                self._copies.popleft()[1].set_result(None)
                self._copy_rate += 2 * BODY_BYTES
        self._copy_rate *= 1 - POLL_SECONDS
        is_full |= bool(self._copies)
        plateau_ratio = self._detector.compute_congestion(self.now, self._byte_count)
        congestion = self._foreign.subtract_offset(
            self.now,
            max(2.0 * is_full, self.false_congestion),
            max(self._detector.bytes_per_second, self._copy_rate),
        )
        self.window.are_commits_a_signal = self._has_peers and plateau_ratio <= 1
        self.window.update_limit(self.now, congestion if self._has_peers else plateau_ratio)

    def _transfer_bytes(self, seconds):
        """Return whether the link was the limit."""
        self.now += seconds
        free_bytes, is_full = self.bytes_per_second * seconds, False
        demands = {
            flow: min(flow.remaining_bytes, flow.max_bytes_per_second * seconds)
            for flow in self.flows
        }
        self.flows = []
        for index, flow in enumerate(sorted(demands, key=demands.get)):
            byte_count = min(demands[flow], free_bytes / (len(demands) - index))
            is_full, free_bytes = byte_count < demands[flow], free_bytes - byte_count
            flow.remaining_bytes -= byte_count
            self._byte_count += byte_count
            if flow.remaining_bytes <= 0 or self.now > flow.deadline:
                flow.is_complete.set_result(flow.remaining_bytes <= 0)
            else:
                self.flows.append(flow)
        return is_full
