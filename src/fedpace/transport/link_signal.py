"""How congested a node's link is, as one process sees it. See journal/transfer-window.md."""

import asyncio
import math
import socket
import time
from typing import NoReturn, Protocol

import structlog

from fedpace.transport.link_probe import MAX_AGE_SECONDS, TARGET_DELAY_SECONDS, LinkState
from fedpace.transport.plateau import PlateauDetector, read_interface_bytes
from fedpace.transport.receive_buffers import restore_receive_buffer, restrict_receive_buffer
from fedpace.transport.send_monitor import SendMonitor
from fedpace.transport.transfer_window import TransferKind, TransferWindow

POLL_SECONDS = 0.1
_TARGET_LATE_SECONDS = 0.4
# Where the queue is too short for the target delay, any two of these show congestion: a standing
# queue, heavy loss, and late copies. One alone may be jitter, random loss or a long path.
_SHORT_QUEUE_SECONDS, _HEAVY_LOSS_SHARE = 0.002, 0.08
_OVERLOAD_WAIT_SECONDS = 1.0
# A link that stays below this share of its recent rate for this long is not full.
_FULL_RATE_SHARE, _FOREIGN_SECONDS = 0.5, 3.0
_OFFSET_SECONDS = 30.0  # The time constant with which foreign congestion is forgotten.
_LOG_INTERVAL_SECONDS = 10.0

_logger = structlog.get_logger()


class Window(Protocol):
    def update_limit(self, now: float, congestion: float) -> None:
        """`congestion` is 0 on an idle link, and above 1 where transfers delay the ledger."""

    def needs_signal(self) -> bool: ...


class ForeignCongestion:
    """Subtracts congestion that outlasts a fall of the node's traffic, and so has another cause."""

    def __init__(self) -> None:
        self._offset, self._update_time = 0.0, -math.inf
        # Of the current congestion: the peak rate, and when the rate was last near it.
        self._peak_rate, self._full_time, self._least_congestion = 0.0, 0.0, math.inf

    def subtract_offset(self, now: float, congestion: float, bytes_per_second: float) -> float:
        if congestion < self._offset:
            decay = math.exp((self._update_time - now) / _OFFSET_SECONDS)
            self._offset = congestion + decay * (self._offset - congestion)
        self._update_time, is_congested = now, congestion - self._offset > 1
        self._peak_rate = max(self._peak_rate, bytes_per_second) if is_congested else 0.0
        if not is_congested or bytes_per_second > _FULL_RATE_SHARE * self._peak_rate:
            self._full_time, self._least_congestion = now, math.inf
        self._least_congestion = min(self._least_congestion, congestion)
        if now - self._full_time > _FOREIGN_SECONDS:
            self._offset = self._least_congestion
        return max(congestion - self._offset, 0.0)


class LinkSignal:
    """`sends` is None on an embedded node. Keep `control_windows` running."""

    def __init__(self, state: LinkState, sends: SendMonitor | None, process_count: int = 1) -> None:
        self._state, self._sends, self._process_count = state, sends, process_count
        self._queue_time = self._next_log_time = -math.inf

    def read_congestion(self, now: float) -> float:
        """Return what the probes and the copies show."""
        if self._sends is None or now - self._state.update_time > MAX_AGE_SECONDS:
            return 0.0
        delay_seconds = float(self._state.delay_seconds)
        if delay_seconds > _SHORT_QUEUE_SECONDS:
            self._queue_time = now
        loss_ratio = self._sends.get_lost_share() / _HEAVY_LOSS_SHARE
        late_ratio = self._sends.read_late_seconds() / _TARGET_LATE_SECONDS
        if now - self._queue_time < MAX_AGE_SECONDS:
            return max(delay_seconds / TARGET_DELAY_SECONDS, late_ratio, loss_ratio)
        return min(late_ratio, loss_ratio)

    async def control_windows(self, window: TransferWindow, background: Window) -> NoReturn:
        kinds = TransferKind.UPLOAD, TransferKind.DOWNLOAD
        detectors = [PlateauDetector(window.traffic[kind], self._process_count) for kind in kinds]
        foreign = ForeignCongestion()
        while True:
            await asyncio.sleep(POLL_SECONDS)
            now, plateau_ratio = time.monotonic(), 0.0
            congestion = self.read_congestion(now)
            if window.needs_signal() or congestion > 1:
                for detector, byte_count in zip(detectors, read_interface_bytes(), strict=True):
                    plateau_ratio = max(plateau_ratio, detector.compute_congestion(now, byte_count))
            rate = max(detector.bytes_per_second for detector in detectors)
            congestion = max(foreign.subtract_offset(now, congestion, rate), plateau_ratio)
            window.limit.set_round_trip(self._state.round_trip_seconds)
            window.update_limit(now, congestion)
            if self._sends is not None:
                background.update_limit(now, congestion)
            if window.needs_signal() or background.needs_signal():
                self._state.demand_time = now
            self._report_overload(now, window)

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
