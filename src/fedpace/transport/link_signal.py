"""How congested a node's link is, as one process sees it. See journal/transfer-window.md."""

import asyncio
import time
from collections.abc import Iterable
from typing import NoReturn, Protocol

from fedpace.transport.link_probe import MAX_AGE_SECONDS, TARGET_DELAY_SECONDS, LinkState

POLL_SECONDS = 0.1


class Window(Protocol):
    def update_limit(self, now: float, congestion: float) -> None:
        """`congestion` is 0 on an idle link, and above 1 where transfers delay the ledger."""

    def needs_signal(self) -> bool: ...


def compute_congestion(state: LinkState, now: float) -> float:
    if now - state.update_time > MAX_AGE_SECONDS:
        return 0.0
    return float(state.delay_seconds) / TARGET_DELAY_SECONDS


async def control_windows(state: LinkState, windows: Iterable[Window]) -> NoReturn:
    while True:
        await asyncio.sleep(POLL_SECONDS)
        congestion = compute_congestion(state, now := time.monotonic())
        for window in windows:
            window.update_limit(now, congestion)
            if window.needs_signal():
                state.demand_time = now
