"""How congested a node's link is, as one process sees it. See journal/transfer-window.md."""

import asyncio
import math
import socket
import time
from collections.abc import Sequence
from typing import NoReturn, Protocol

from fedpace.transport.link_probe import MAX_AGE_SECONDS, TARGET_DELAY_SECONDS, LinkState
from fedpace.transport.receive_buffers import restore_receive_buffer, restrict_receive_buffer
from fedpace.transport.send_monitor import SendMonitor
from fedpace.transport.transfer_window import TransferKind, TransferWindow

POLL_SECONDS = 0.1
_TARGET_LATE_SECONDS = 0.4
# Late copies count only beside a standing queue or heavy loss. A long path with some random loss
# makes them late too, and fewer devices would not help.
_SHORT_QUEUE_SECONDS, _HEAVY_LOSS_SHARE = 0.002, 0.04
_OVERLOAD_WAIT_SECONDS = 1.0


class Window(Protocol):
    def update_limit(self, now: float, congestion: float) -> None:
        """`congestion` is 0 on an idle link, and above 1 where transfers delay the ledger."""

    def needs_signal(self) -> bool: ...


class LinkSignal:
    def __init__(self, state: LinkState, sends: SendMonitor) -> None:
        self._state, self._sends, self._queue_time = state, sends, -math.inf

    def read_congestion(self, now: float) -> float:
        if now - self._state.update_time > MAX_AGE_SECONDS:
            return 0.0
        delay_seconds, late_seconds = float(self._state.delay_seconds), 0.0
        if delay_seconds > _SHORT_QUEUE_SECONDS:
            self._queue_time = now
        if now - self._queue_time < MAX_AGE_SECONDS or self._sends.lost_share > _HEAVY_LOSS_SHARE:
            late_seconds = self._sends.read_late_seconds()
        return max(delay_seconds / TARGET_DELAY_SECONDS, late_seconds / _TARGET_LATE_SECONDS)

    async def control_windows(self, windows: Sequence[Window]) -> NoReturn:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            congestion = self.read_congestion(now := time.monotonic())
            for window in windows:
                window.update_limit(now, congestion)
                if window.needs_signal():
                    self._state.demand_time = now
                if (
                    isinstance(window, TransferWindow)
                    and window.compute_wait_seconds(TransferKind.UPLOAD) > _OVERLOAD_WAIT_SECONDS
                ):
                    self._state.overload_time = now


async def control_receive_buffers(listener: socket.socket, state: LinkState) -> NoReturn:
    while True:
        await asyncio.sleep(POLL_SECONDS)
        if time.monotonic() - state.overload_time < MAX_AGE_SECONDS:
            restrict_receive_buffer(listener)
        else:
            restore_receive_buffer(listener, is_connected=False)
