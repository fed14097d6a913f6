"""Starts a node's ledger time from the median of the wall clocks, so one wrong clock moves nothing.

Ledger time never decreases, so a single node that started in the future would move it for good.
"""

import asyncio
import statistics
import time

import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.runtime.retries import retry_until_available
from fedpace.server.replica.replica import RETRY_SECONDS, Replica
from fedpace.transport.calls import Call
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer

_WALL_CLOCK = Call[None, float]("wall_clock", None, float)
_TIMEOUT_SECONDS = 0.5
_REPORTED_SKEW_SECONDS = 5.0

_logger = structlog.get_logger()


def serve_wall_clock(peer_server: PeerServer) -> None:
    async def answer_call(_: None) -> float:
        return time.time()

    serve_call(peer_server, _WALL_CLOCK, answer_call)


async def synchronize_clock(replica: Replica, peer_client: PeerClient) -> None:
    """Call this before the node's first append. It waits until another voter has answered."""

    async def measure_skew(member: Member) -> float | None:
        try:
            wall_time = await send_call(peer_client, member, _WALL_CLOCK, None, _TIMEOUT_SECONDS)
        except UnavailableError:
            return None
        return wall_time - time.time()

    async def measure_median_skew() -> float:
        voters = [item for item in replica.state.members.values() if item.is_voter]
        calls = (measure_skew(item) for item in voters if item.name != replica.node_name)
        skews = [skew for skew in await asyncio.gather(*calls) if skew is not None]
        if not skews and replica.state.format_version >= 2:  # Release 0.1.0 does not answer.
            raise UnavailableError("no other voter has reported its clock")
        # Of two clocks the earlier is safe, because ledger time follows the records forward.
        return statistics.median_low([0.0, *skews])

    skew_seconds = await retry_until_available(
        measure_median_skew,
        RETRY_SECONDS,
        lambda error: _logger.warning("waiting for a clock", cause=str(error)),
    )
    if abs(skew_seconds) > _REPORTED_SKEW_SECONDS:
        _logger.warning("another voter's clock is used", skew_seconds=round(skew_seconds))
    replica.clock.set_time(max(time.time() + skew_seconds, replica.state.time_seconds))
