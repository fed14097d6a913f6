"""Decides whether this node is much slower than its peers, and then gives up its roles.

A slow node fails `/ready`, and asks its fastest peer to take etcd's leadership and publication. Its
main event loop may need seconds for each iteration, so none of this runs there. Each node measures
only itself, so the distance between sites does not count. The comparison is relative, so nothing
moves while all nodes are slow. Safety never depends on the result. See journal/slow-nodes.md.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.ping import MemberPing
from fedpace.log.etcd.supervisor import EtcdSupervisor
from fedpace.protocol.admin_messages import Problem
from fedpace.runtime.delay_probe import NORMAL_DELAY_SECONDS, DelayProbe
from fedpace.runtime.loop_thread import run_in_loop_thread
from fedpace.transport.calls import Call
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.tls import TlsFiles

# Release 0.3.0 has no handler, so such a peer never counts as faster.
_READ_DELAY = Call[None, float]("read_delay", None, float)
_TAKE_ROLES = Call[str, None]("take_roles", str, None)  # From the node with that name.
# The caller is the slow one. A timeout of its own making would restart the count of comparisons.
_INTERVAL_SECONDS, _TIMEOUT_SECONDS = 0.5, 5.0
# A node becomes slow above twice the normal delay and twice this ratio, and stays slow above once.
_DELAY_RATIO = 2.0
# So many comparisons in a row change the state. The first outlasts a peer's interval between
# samples, so that a delay which begins on all nodes at once is known on all of them.
_SLOW_COMPARISON_COUNT, _NORMAL_COMPARISON_COUNT = 3, 8
# From its second episode on, a node that has recovered still reports its delay for this long, and
# twice as long after each further one. A delay that follows a role then stops moving that role.
_HOLD_SECONDS, _MAX_HOLD_SECONDS = 15.0, 600.0
_EPISODE_MEMORY_SECONDS = 3600.0
_NEIGHBOR_COUNT = 4

_logger = structlog.get_logger()


def select_peers(members: Collection[Member], node_name: str) -> list[Member]:
    """Return the other voters for a voter, and for another node its successors by name.

    Voters may get less load than the rest, which must not make all of those count as slow.
    """
    others = [member for member in members if member.name != node_name]
    if any(member.name == node_name and member.is_voter for member in members):
        return [member for member in others if member.is_voter]
    return sorted(others, key=lambda item: (item.name < node_name, item.name))[:_NEIGHBOR_COUNT]


class SlownessState:
    """The decision, without I/O."""

    def __init__(self) -> None:
        self.is_slow = False
        self.delay_seconds = 0.0  # At the last comparison that found this node slow.
        self.faster_names: list[str] = []  # While it is slow, fastest first.
        self._opposite_count = self._episode_count = 0
        self._recovery_time = self._hold_time = -math.inf

    def needs_comparison(self, delay_seconds: float) -> bool:
        return delay_seconds > NORMAL_DELAY_SECONDS * self._get_margin()

    def get_held_delay(self, now: float) -> float:
        """Return the least delay to report to a peer."""
        return self.delay_seconds if self.is_slow or now < self._hold_time else 0.0

    def add_comparison(
        self, delay_seconds: float, peer_delays: Mapping[str, float], now: float
    ) -> None:
        """An unreachable peer has an infinite delay."""
        limit_seconds = delay_seconds / (_DELAY_RATIO * self._get_margin())
        names = [name for name, seconds in peer_delays.items() if seconds < limit_seconds]
        # A single faster node could neither commit alone nor take everyone's requests.
        is_slower = self.needs_comparison(delay_seconds) and len(names) > max(
            len(peer_delays) // 2, 1
        )
        if is_slower:
            self.delay_seconds = delay_seconds
        self._opposite_count = self._opposite_count + 1 if is_slower != self.is_slow else 0
        required_count = _NORMAL_COMPARISON_COUNT if self.is_slow else _SLOW_COMPARISON_COUNT
        if self._opposite_count >= required_count:
            self._opposite_count, self.is_slow = 0, is_slower
            if not is_slower:
                self._end_episode(now)
        names.sort(key=peer_delays.__getitem__)
        self.faster_names = names if is_slower and self.is_slow else []

    def _get_margin(self) -> int:
        return 1 if self.is_slow else 2

    def _end_episode(self, now: float) -> None:
        if now - self._recovery_time > _EPISODE_MEMORY_SECONDS:
            self._episode_count = 0
        hold_seconds = min(_HOLD_SECONDS * (2**self._episode_count - 1), _MAX_HOLD_SECONDS)
        self._recovery_time, self._hold_time = now, now + hold_seconds
        self._episode_count += hold_seconds < _MAX_HOLD_SECONDS


class SlownessMonitor:
    """Keep `run` running. A node with a normal delay sends no call."""

    def __init__(
        self,
        node_name: str,
        get_members: Callable[[], Collection[Member]],
        directory: Path,
        tls: TlsFiles,
        peer_server: PeerServer,
        peer_client: PeerClient,
        supervisor: EtcdSupervisor | None,
        take_publication: Callable[[str], Awaitable[None]],
    ) -> None:
        """`take_publication` makes this node the publisher, if the named node is that."""
        self._node_name, self._get_members = node_name, get_members
        self._supervisor, self._take_publication = supervisor, take_publication
        self._peer_client = PeerClient(tls, peer_client.identity)  # For the comparisons' loop.
        ping = MemberPing(tls, lambda: supervisor.get_running_url() if supervisor else None)
        self._probe, self.state = DelayProbe(directory, ping.send_request), SlownessState()
        serve_call(peer_server, _READ_DELAY, self._answer_call)
        serve_call(peer_server, _TAKE_ROLES, self._take_roles)

    def can_write(self) -> bool:
        return self._probe.can_write()

    def find_problems(self) -> Iterator[Problem]:
        if self.state.is_slow:
            yield Problem(
                "node_slow",
                f"its disk and CPU delay a write by {self.state.delay_seconds * 1000:.0f} ms, "
                "much longer than on its peers",
            )

    async def run(self) -> None:
        with self._probe.run_thread():
            await run_in_loop_thread("slowness", self._compare_repeatedly)

    async def _compare_repeatedly(self) -> None:
        try:
            while True:
                await asyncio.sleep(_INTERVAL_SECONDS)
                await self._compare_delays()
        finally:
            await self._peer_client.close()

    async def _take_roles(self, slow_name: str) -> None:
        if self._supervisor is not None:
            with suppress(UnavailableError):
                await self._supervisor.take_leadership(slow_name)
        await self._take_publication(slow_name)

    async def _answer_call(self, _: None) -> float:
        return max(self._probe.get_upper_seconds(), self.state.get_held_delay(time.monotonic()))

    async def _compare_delays(self) -> None:
        state, peer_delays, peers = self.state, {}, []
        if state.needs_comparison(self._probe.get_typical_seconds()):
            # The copy is one operation, which the main thread cannot interleave with a change.
            peers = select_peers(list(self._get_members()), self._node_name)
            delays = await asyncio.gather(*map(self._read_delay, peers))
            peer_delays = {peer.name: seconds for peer, seconds in zip(peers, delays, strict=True)}
        was_slow, delay_seconds = state.is_slow, self._probe.get_typical_seconds()
        state.add_comparison(delay_seconds, peer_delays, time.monotonic())
        if state.is_slow and not was_slow:
            _logger.warning("node is slow", delay_seconds=delay_seconds, peer_delays=peer_delays)
        elif was_slow and not state.is_slow:
            _logger.info("node is no longer slow")
        for peer in peers:
            if peer.is_voter and [peer.name] == state.faster_names[:1]:
                with suppress(UnavailableError):  # The next comparison repeats it.
                    await send_call(
                        self._peer_client, peer, _TAKE_ROLES, self._node_name, _TIMEOUT_SECONDS
                    )

    async def _read_delay(self, member: Member) -> float:
        try:
            return await send_call(self._peer_client, member, _READ_DELAY, None, _TIMEOUT_SECONDS)
        except UnavailableError:
            return math.inf
