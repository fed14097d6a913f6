"""Measures the median of the voters' wall clocks, so that one wrong clock moves nothing.

Ledger time never decreases, so a single node that started in the future would move it for good.
"""

import asyncio
import statistics
import time

import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.server.replica.replica import Replica
from fedpace.transport.calls import Call
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer

_WALL_CLOCK = Call[None, float]("wall_clock", None, float)
_LEDGER_CLOCK = Call[None, float]("ledger_clock", None, float)
# A call may first connect over a slow link. Once one voter has answered, the others get less.
_TIMEOUT_SECONDS, _LATE_ANSWER_SECONDS = 10.0, 0.5
_REPORTED_SKEW_SECONDS = 5.0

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


async def measure_ledger_time(replica: Replica, peer_client: PeerClient | None) -> float:
    """Return the latest ledger time of the other running voters, or 0."""
    skews = await _measure_skews(replica, peer_client, _LEDGER_CLOCK) if peer_client else []
    return time.time() + max(skews) if skews else 0.0


async def measure_wall_time(replica: Replica, peer_client: PeerClient | None) -> float:
    """In a cluster, raise UnavailableError unless another voter answers."""
    if peer_client is None:
        return time.time()
    skews = await _measure_skews(replica, peer_client, _WALL_CLOCK)
    if not skews and replica.state.format_version >= 2:  # Release 0.1.0 does not answer.
        raise UnavailableError("no other voter has reported its clock")
    # Of two clocks the earlier is safe, because ledger time follows the records forward.
    skew_seconds = statistics.median_low([0.0, *skews])
    if abs(skew_seconds) > _REPORTED_SKEW_SECONDS:
        _logger.warning("another voter's clock is used", skew_seconds=round(skew_seconds))
    return time.time() + skew_seconds


async def _measure_skews(
    replica: Replica, peer_client: PeerClient, call: Call[None, float]
) -> list[float]:
    """Return the other voters' answers, minus this node's wall time."""

    async def measure_skew(member: Member) -> float | None:
        try:
            peer_time = await send_call(peer_client, member, call, None, _TIMEOUT_SECONDS)
        except UnavailableError:
            return None
        return peer_time - time.time()

    voters = [item for item in replica.state.members.values() if item.is_voter]
    calls = (measure_skew(item) for item in voters if item.name != replica.node_name)
    return await _collect_answers(list(map(asyncio.create_task, calls)))


async def _collect_answers(tasks: list[asyncio.Task[float | None]]) -> list[float]:
    try:
        for result in asyncio.as_completed(tasks):
            if await result is not None:
                await asyncio.wait(tasks, timeout=_LATE_ANSWER_SECONDS)
                break
        return [skew for task in tasks if task.done() and (skew := task.result()) is not None]
    finally:
        for task in tasks:
            task.cancel()
