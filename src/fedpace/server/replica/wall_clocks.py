"""Measures the voters' clocks. The median of their wall times ignores one wrong clock."""

import asyncio
import statistics
import time

import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.clock import SKEW_SECONDS
from fedpace.ledger.records import Member
from fedpace.server.replica.clock import read_uptime
from fedpace.server.replica.clock_monitor import ClockMeasurement
from fedpace.server.replica.replica import Replica
from fedpace.transport.calls import Call
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer

_WALL_CLOCK = Call[None, float]("wall_clock", None, float)
_LEDGER_CLOCK = Call[None, float]("ledger_clock", None, float)
# A call may first connect over a slow link. Once one voter has answered, the others get less.
_TIMEOUT_SECONDS, _LATE_ANSWER_SECONDS = 10.0, 0.5

_logger = structlog.get_logger()


def serve_wall_clock(peer_server: PeerServer) -> None:
    async def answer_call(_: None) -> float:
        return time.time()

    serve_call(peer_server, _WALL_CLOCK, answer_call)


def serve_ledger_clock(peer_server: PeerServer, replica: Replica) -> None:
    """Call it once the replica's clock has started."""

    async def answer_call(_: None) -> float:
        return replica.clock.get_time()

    serve_call(peer_server, _LEDGER_CLOCK, answer_call)


async def measure_clocks(replica: Replica, peer_client: PeerClient | None) -> ClockMeasurement:
    """In a cluster, raise UnavailableError unless another voter answers."""
    if peer_client is None:
        return ClockMeasurement(time.time())
    wall_offsets, ledger_offsets = await asyncio.gather(
        *(_measure_offsets(replica, peer_client, call) for call in (_WALL_CLOCK, _LEDGER_CLOCK))
    )
    if not wall_offsets:
        raise UnavailableError("no other voter has reported its clock")
    uptime_seconds, own_seconds = read_uptime(), time.time()
    # Of two clocks the earlier is safe, because it starts no month and adds no age.
    wall_seconds = statistics.median_low(
        [own_seconds, *(uptime_seconds + item for item in wall_offsets)]
    )
    if abs(skew_seconds := wall_seconds - own_seconds) > SKEW_SECONDS:
        _logger.warning("another voter's clock is used", skew_seconds=round(skew_seconds))
    ledger_seconds = uptime_seconds + max(ledger_offsets) if ledger_offsets else None
    return ClockMeasurement(wall_seconds, ledger_seconds)


async def _measure_offsets(
    replica: Replica, peer_client: PeerClient, call: Call[None, float]
) -> list[float]:
    """Return the other voters' answers, minus this node's uptime, which no step affects."""

    async def measure_offset(member: Member) -> float | None:
        try:
            peer_time = await send_call(peer_client, member, call, None, _TIMEOUT_SECONDS)
        except UnavailableError:
            return None
        return peer_time - read_uptime()

    voters = replica.list_current_voters()  # A removed one would delay a start by two timeouts.
    calls = (measure_offset(item) for item in voters if item.name != replica.node_name)
    return await _collect_answers(list(map(asyncio.create_task, calls)))


async def _collect_answers(tasks: list[asyncio.Task[float | None]]) -> list[float]:
    try:
        for result in asyncio.as_completed(tasks):
            if await result is not None:
                await asyncio.wait(tasks, timeout=_LATE_ANSWER_SECONDS)
                break
        return [item for task in tasks if task.done() and (item := task.result()) is not None]
    finally:
        for task in tasks:
            task.cancel()
