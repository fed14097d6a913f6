"""Divides background transfers with peers into pieces that fit each path's BackgroundWindow.

The node's own signal misses a full link at the other end, so each path in use is probed.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import NoReturn

from fedpace.ledger.records import Member
from fedpace.transport.background_window import BackgroundWindow
from fedpace.transport.link_probe import TARGET_DELAY_SECONDS, LinkState, ProbedPeer

_POLL_SECONDS = 0.05
_IDLE_PROBE_SECONDS = 1.0  # For all paths together.
_LINGER_SECONDS = 1.0  # A path is probed for this long after its last transfer.

_background_end_time = ContextVar("background_end_time", default=-math.inf)


@contextmanager
def run_in_background(max_seconds: float = math.inf) -> Iterator[None]:
    """Mark the transfers of this block, and of the tasks that it starts, as background ones.

    Those that start after `max_seconds` are not marked.
    """
    token = _background_end_time.set(time.monotonic() + max_seconds)
    try:
        yield
    finally:
        _background_end_time.reset(token)


def is_in_background() -> bool:
    return time.monotonic() < _background_end_time.get()


class _Path:
    def __init__(self, member: Member, get_minimum_rate: Callable[[], float]) -> None:
        self.window, self.peer = BackgroundWindow(get_minimum_rate), ProbedPeer(member)

    async def probe_delay(self) -> None:
        if (seconds := await self.peer.measure_round_trip()) is not None:
            self.peer.path.add_sample(time.monotonic(), seconds)


class BackgroundTransfers:
    def __init__(self, get_minimum_rate: Callable[[], float]) -> None:
        """The paths in use share the bytes per second that `get_minimum_rate` returns."""
        self._get_minimum_rate = get_minimum_rate
        self._required_rate = 0.0
        self.link = LinkState()  # A serving node replaces it by the one that its processes share.
        self._paths: dict[Member, _Path] = {}
        self._control_tasks: dict[Member, asyncio.Task[None]] = {}

    def get_window(self, member: Member) -> BackgroundWindow:
        return self._get_path(member).window

    @contextmanager
    def require_rate(self, bytes_per_second: float) -> Iterator[None]:
        """Raise each path's minimum rate, for a transfer that the node waits for."""
        self._required_rate += bytes_per_second
        try:
            yield
        finally:
            self._required_rate -= bytes_per_second

    async def probe_idle_paths(self, list_members: Callable[[], Sequence[Member]]) -> NoReturn:
        """Learn each path's round trip beforehand, since a rebuild may start on a full link."""
        index = 0
        while True:
            if members := list_members():
                await self._get_path(members[index % len(members)]).probe_delay()
            await asyncio.sleep(_IDLE_PROBE_SECONDS)
            index += 1

    async def transfer_in_pieces(
        self, member: Member, length: int, transfer_piece: Callable[[int, int], Awaitable[bool]]
    ) -> bool:
        """Call `transfer_piece` with each start and end. Stop if one raises or returns False."""
        window, start = self.get_window(member), 0
        tasks: set[asyncio.Task[bool]] = set()

        async def run_piece(start: int, end: int, has_slot: asyncio.Event) -> bool:
            async with window.hold_slot(end - start):
                has_slot.set()
                return await transfer_piece(start, end)

        try:
            while start < length or tasks:
                if start < length:
                    self._start_control(member)  # It also sets the first limit.
                    end = min(start + window.compute_piece_bytes(), length)
                    has_slot = asyncio.Event()
                    tasks.add(asyncio.create_task(run_piece(start, end, has_slot)))
                    start = end
                    await has_slot.wait()  # So that concurrent transfers take turns.
                else:
                    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in [item for item in tasks if item.done()]:
                    tasks.remove(task)
                    if not task.result():
                        return False
            return True
        finally:
            for task in tasks:
                if not task.cancel() and not task.cancelled():
                    task.exception()  # Marks it as retrieved.

    async def close(self) -> None:
        tasks = list(self._control_tasks.values())
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _get_path(self, member: Member) -> _Path:
        if member not in self._paths:
            self._paths[member] = _Path(member, self._compute_minimum_path_rate)
        return self._paths[member]

    def _compute_minimum_path_rate(self) -> float:
        return self._required_rate + self._get_minimum_rate() / max(len(self._control_tasks), 1)

    def _start_control(self, member: Member) -> None:
        if member not in self._control_tasks:
            path = self._paths[member]
            path.window.update_limit(time.monotonic(), 0.0)
            self._control_tasks[member] = asyncio.create_task(self._control_window(member, path))

    async def _control_window(self, member: Member, path: _Path) -> None:
        window, probes = path.window, set[asyncio.Task[None]]()
        demand_time = now = time.monotonic()
        try:
            while window.needs_signal() or now < demand_time + _LINGER_SECONDS:
                probes.add(probe := asyncio.create_task(path.probe_delay()))
                probe.add_done_callback(probes.discard)
                await asyncio.sleep(_POLL_SECONDS)
                now = time.monotonic()
                if window.needs_signal():
                    demand_time = now
                delay_seconds = path.peer.path.compute_delay_seconds(now) or 0.0
                window.can_compete = not self.link.is_service_delayed(now)
                window.update_limit(now, delay_seconds / TARGET_DELAY_SECONDS)
        finally:
            del self._control_tasks[member]
            for probe in probes:
                probe.cancel()
