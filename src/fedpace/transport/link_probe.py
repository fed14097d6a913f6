"""Measures the standing queue of a node's link, by the round trips of TCP handshakes with peers.

Only the two kernels take part in a handshake. So busy or paused processes, slow disks and
elections add nothing to it, and a peer of any release answers it. See journal/transfer-window.md.
"""

import asyncio
import ctypes
import math
import socket
import struct
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NoReturn

from fedpace.ledger.records import Member
from fedpace.transport.resolver import Address, resolve_host
from fedpace.transport.tcp_info import read_tcp_info

_BUSY_INTERVAL_SECONDS, _IDLE_INTERVAL_SECONDS = 0.05, 5.0
_DEMAND_SECONDS = 2.0  # Probes stay frequent for this long after `LinkState.demand_time`.
# Linux repeats a lost SYN after a second, and that round trip would measure the loss.
_TIMEOUT_SECONDS = 0.9
# The least delay within this time is the standing queue. A burst or jitter does not raise it.
_SAMPLE_SECONDS = 0.15
# After this long, a value in `LinkState` or a peer's last sample is unknown.
MAX_AGE_SECONDS = 1.0
TARGET_DELAY_SECONDS = 0.02
# A delay that lasts this long is taken for that of a new route.
_REBASE_SECONDS = 300.0
# A version that takes even longer is stuck for another reason, and repair may be its remedy.
_SLOW_STEP_RANGE_SECONDS = 2.0, 30.0
_MEMORY_SECONDS = 5.0
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class LinkState(ctypes.Structure):
    """A node's processes share it. Times are monotonic."""

    _fields_ = (
        ("delay_seconds", ctypes.c_double),
        ("round_trip_seconds", ctypes.c_double),  # Without a queue, to the nearest probed peer.
        ("step_seconds", ctypes.c_double),  # For how long a version has been due, or 0.
        ("own_bytes", ctypes.c_int64),  # Of all processes. A rare lost addition does no harm.
        ("update_time", ctypes.c_double),
        ("demand_time", ctypes.c_double),  # When a window of any process last needed the delay.
        ("overload_time", ctypes.c_double),  # When uploads last had a long wait in any process.
        ("congestion_time", ctypes.c_double),  # When any process last found the link congested.
        ("join_time", ctypes.c_double),  # When a voter was last seen joining, on a congested link.
    )

    def was_congested(self, now: float) -> bool:
        return bool(now - self.congestion_time < _MEMORY_SECONDS)

    def is_voter_joining(self, now: float) -> bool:
        return bool(now - self.join_time < _MEMORY_SECONDS)

    def is_service_delayed(self, now: float) -> bool:
        """Return whether uploads, a step or a join wait, which may be for this link."""
        lower, upper = _SLOW_STEP_RANGE_SECONDS
        return bool(
            lower < self.step_seconds < upper
            or now - self.overload_time < _MEMORY_SECONDS
            or self.is_voter_joining(now)
        )


class PathDelay:
    """The round trips to one peer, beyond that of the empty path."""

    def __init__(self) -> None:
        self.base_seconds = math.inf
        self._samples: deque[tuple[float, float]] = deque()  # The time and the round trip.
        self._excess_time, self._excess_seconds = math.inf, math.inf  # Start and least round trip.

    def add_sample(self, now: float, round_trip_seconds: float) -> None:
        self.base_seconds = min(self.base_seconds, round_trip_seconds)
        self._excess_time = min(self._excess_time, now)
        self._excess_seconds = min(self._excess_seconds, round_trip_seconds)
        if now - self._excess_time > _REBASE_SECONDS:
            self.base_seconds = self._excess_seconds
        if self._excess_seconds < self.base_seconds + TARGET_DELAY_SECONDS / 2:
            self._excess_time = self._excess_seconds = math.inf
        self._samples.append((now, round_trip_seconds))
        while self._samples[0][0] < now - _SAMPLE_SECONDS:
            self._samples.popleft()

    def compute_delay_seconds(self, now: float) -> float | None:
        if not self._samples or now - self._samples[-1][0] > MAX_AGE_SECONDS:
            return None
        return max(0.0, min(seconds for _, seconds in self._samples) - self.base_seconds)


class ProbedPeer:
    def __init__(self, member: Member) -> None:
        self._member, self.path = member, PathDelay()
        self._addresses: list[Address] = []
        self._resolve_time = -math.inf

    async def measure_round_trip(self) -> float | None:
        """Return the seconds of a handshake with the peer port, or None if there was none."""
        with suppress(OSError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                if time.monotonic() >= self._resolve_time:  # Each lookup starts a thread.
                    self._resolve_time = time.monotonic() + _IDLE_INTERVAL_SECONDS
                    self._addresses = await resolve_host(self._member.host)
                for family, host in self._addresses:
                    with suppress(OSError), socket.socket(family) as probe:
                        probe.setblocking(False)
                        probe.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
                        address = host, self._member.peer_port
                        await asyncio.get_running_loop().sock_connect(probe, address)
                        return read_tcp_info(probe).minimum_round_trip_seconds or None
        return None


class LinkProbe:
    """It runs in the ledger process. Keep `run` running."""

    def __init__(self, state: LinkState, list_members: Callable[[], Sequence[Member]]) -> None:
        self._state, self._list_members = state, list_members
        self._peers: dict[Member, ProbedPeer] = {}

    async def run(self) -> NoReturn:
        idle_probe_time = -math.inf
        async with asyncio.TaskGroup() as group:
            while True:
                now = time.monotonic()
                if now < self._state.demand_time + _DEMAND_SECONDS or now >= idle_probe_time:
                    idle_probe_time = now + _IDLE_INTERVAL_SECONDS
                    self._peers = {
                        member: self._peers.get(member) or ProbedPeer(member)
                        for member in self._list_members()
                    }
                    for peer in self._peers.values():
                        group.create_task(self._probe_peer(peer))
                await asyncio.sleep(_BUSY_INTERVAL_SECONDS)

    async def _probe_peer(self, peer: ProbedPeer) -> None:
        if (seconds := await peer.measure_round_trip()) is None:
            return
        peer.path.add_sample(now := time.monotonic(), seconds)
        # Every path includes this node's link. The least delay leaves out one peer's full link.
        delays = [item.path.compute_delay_seconds(now) for item in self._peers.values()]
        self._state.delay_seconds = min((item for item in delays if item is not None), default=0.0)
        paths = (item.path for item in self._peers.values())
        self._state.round_trip_seconds = min([seconds, *(path.base_seconds for path in paths)])
        self._state.update_time = now
