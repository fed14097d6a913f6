"""Sends one query to every member, and tolerates those that do not answer."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import TypeVar

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.server.replica.replica import Replica
from fedpace.transport.calls import Call
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer

_Query = TypeVar("_Query")
_Answer = TypeVar("_Answer")


class Broadcast:
    def __init__(
        self, replica: Replica, peer_server: PeerServer | None, peer_client: PeerClient | None
    ) -> None:
        self._replica, self._peer_server, self._peer_client = replica, peer_server, peer_client

    def register_query(
        self,
        name: str,
        answer_query: Callable[[_Query], Awaitable[_Answer]],
        query_type: type[_Query],
        answer_type: type[_Answer],
        *,
        timeout_seconds: float = 2.0,
        skips_failing_members: bool = False,
    ) -> Callable[[_Query], Awaitable[dict[str, _Answer | None]]]:
        """Serve `answer_query` to peers, and return a function that calls it on all members.

        With `skips_failing_members`, only one query at a time waits for a member that did not
        answer its last one. The others get None for it at once, for twice `timeout_seconds`.
        """
        call = Call[_Query, _Answer](name, query_type, answer_type)
        skip_deadlines, pending_counts = dict[str, float](), Counter[str]()

        async def query_member(member: Member, query: _Query) -> _Answer | None:
            if member.name == self._replica.node_name or self._peer_client is None:
                return await answer_query(query)
            is_failing = time.monotonic() < skip_deadlines.get(member.name, -math.inf)
            if is_failing and pending_counts[member.name]:
                return None
            pending_counts[member.name] += 1
            try:
                answer = await send_call(self._peer_client, member, call, query, timeout_seconds)
            except UnavailableError:
                if skips_failing_members:
                    skip_deadlines[member.name] = time.monotonic() + 2 * timeout_seconds
                return None
            finally:
                pending_counts[member.name] -= 1
            skip_deadlines.pop(member.name, None)
            return answer

        async def query_members(query: _Query) -> dict[str, _Answer | None]:
            members = dict(self._replica.state.members)
            calls = (query_member(member, query) for member in members.values())
            return dict(zip(members, await asyncio.gather(*calls), strict=True))

        if self._peer_server is not None:
            serve_call(self._peer_server, call, answer_query)
        return query_members
