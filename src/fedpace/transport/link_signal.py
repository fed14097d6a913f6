"""How congested a node's link is, as one process sees it. See journal/transfer-window.md."""

import asyncio
import math
import socket
import time
from collections.abc import Sequence
from typing import NoReturn, Protocol

import structlog

from fedpace.transport.byte_counters import InterfaceCounter, stream_counter
from fedpace.transport.foreign_congestion import ForeignCongestion, ForeignTraffic
from fedpace.transport.link_probe import MAX_AGE_SECONDS, TARGET_DELAY_SECONDS, LinkState
from fedpace.transport.plateau import PlateauDetector
from fedpace.transport.receive_buffers import restore_receive_buffer, restrict_receive_buffer
from fedpace.transport.send_monitor import SendMonitor
from fedpace.transport.transfer_window import TransferKind, TransferWindow

POLL_SECONDS = 0.1
_TARGET_LATE_SECONDS = 0.4
# Where the queue is too short for the target delay, any two of these show congestion: a standing
# queue, heavy loss, and late copies. One alone may be jitter, random loss or a long path.
_SHORT_QUEUE_SECONDS, _HEAVY_LOSS_SHARE = 0.002, 0.08
_OVERLOAD_WAIT_SECONDS = 1.0
_LOG_INTERVAL_SECONDS = 10.0

_logger = structlog.get_logger()


class Window(Protocol):
    can_compete: bool

    def update_limit(self, now: float, congestion: float) -> None:
        """`congestion` is 0 on an idle link, and above 1 where transfers delay the ledger."""

    def needs_signal(self) -> bool: ...


class LinkSignal:
    """`sends` is None on an embedded node. Keep `control_windows` running."""

    def __init__(self, state: LinkState, sends: SendMonitor | None, process_count: int = 1) -> None:
        self._state, self._sends, self._process_count = state, sends, process_count
        self._queue_time = self._next_log_time = -math.inf
        self.foreign_traffic = ForeignTraffic()

    def read_congestion(self, now: float) -> float:
        """Return what the probes and the copies show."""
        if self._sends is None or now - self._state.update_time > MAX_AGE_SECONDS:
            return 0.0
        delay_seconds = float(self._state.delay_seconds)
        if delay_seconds > _SHORT_QUEUE_SECONDS:
            self._queue_time = now
        loss_ratio = self._sends.get_lost_share() / _HEAVY_LOSS_SHARE
        foreign_ratio = self.foreign_traffic.delay_ratio
        late_ratio = self._sends.read_late_seconds() / _TARGET_LATE_SECONDS / (1 + foreign_ratio)
        if now - self._queue_time < MAX_AGE_SECONDS:
            return max(delay_seconds / TARGET_DELAY_SECONDS - foreign_ratio, late_ratio, loss_ratio)
        return min(late_ratio, loss_ratio)

    async def control_windows(self, window: TransferWindow, background: Window) -> NoReturn:
        kinds = TransferKind.UPLOAD, TransferKind.DOWNLOAD
        window.limit.process_count = self._process_count
        detectors = [PlateauDetector(window.traffic[kind], self._process_count) for kind in kinds]
        foreign, interfaces, state = ForeignCongestion(), InterfaceCounter(), self._state
        while True:
            await asyncio.sleep(POLL_SECONDS)
            now, plateau_ratio = time.monotonic(), 0.0
            state.own_bytes += stream_counter.byte_count
            stream_counter.byte_count = 0
            if window.needs_signal() or now - state.update_time < MAX_AGE_SECONDS:
                plateau_ratio = self.measure_plateau(now, detectors, interfaces.read_totals())
            rate = max(detector.bytes_per_second for detector in detectors)
            congestion = foreign.subtract_offset(now, self.read_congestion(now), rate)
            window.limit.set_round_trip(state.round_trip_seconds)
            window.limit.set_ledger_demand(state.step_seconds, state.is_voter_joining(now))
            window.are_commits_a_signal = self._sends is not None and plateau_ratio <= 1
            window.update_limit(now, congestion := max(congestion, plateau_ratio))
            if congestion > 1:
                state.congestion_time = now
            if self._sends is not None:  # It has its own rules for short queues and new routes.
                background.can_compete = not state.is_service_delayed(now)
                background.update_limit(now, self._get_delay_ratio(now))
            if window.needs_signal() or background.needs_signal():
                state.demand_time = now
            self._report_overload(now, window)

    def measure_plateau(
        self, now: float, detectors: Sequence[PlateauDetector], totals: Sequence[int]
    ) -> float:
        """`totals` are the interfaces' bytes in the direction of each of `detectors`."""
        delay_ratio, own_total = self._get_delay_ratio(now), self._state.own_bytes
        self.foreign_traffic.add_sample(now, delay_ratio, own_total, sum(totals))
        pairs = zip(detectors, totals, strict=True)
        ratio = max(detector.compute_congestion(now, total) for detector, total in pairs)
        return 0.0 if self.foreign_traffic.dominates_link else ratio

    def _get_delay_ratio(self, now: float) -> float:
        is_known = now - self._state.update_time <= MAX_AGE_SECONDS
        return float(self._state.delay_seconds) / TARGET_DELAY_SECONDS if is_known else 0.0

    def _report_overload(self, now: float, window: TransferWindow) -> None:
        if window.compute_wait_seconds(TransferKind.UPLOAD) > _OVERLOAD_WAIT_SECONDS:
            self._state.overload_time = now
        seconds = window.compute_wait_seconds()
        if seconds > _OVERLOAD_WAIT_SECONDS and now >= self._next_log_time and window.is_limited():
            self._next_log_time, limit = now + _LOG_INTERVAL_SECONDS, round(window.limit.count)
            _logger.warning("limiting transfers", wait_seconds=round(seconds, 1), limit=limit)


async def control_receive_buffers(listener: socket.socket, state: LinkState) -> NoReturn:
    while True:
        await asyncio.sleep(POLL_SECONDS)
        if time.monotonic() - state.overload_time < MAX_AGE_SECONDS:
            restrict_receive_buffer(listener)
        else:
            restore_receive_buffer(listener, is_connected=False)
