"""Sends one query to every member, and tolerates those that do not answer."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member, decode_value, encode_value
from fedpace.server.replica.replica import Replica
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
    ) -> Callable[[_Query], Awaitable[dict[str, _Answer | None]]]:
        """Serve `answer_query` to peers, and return a function that calls it on all members."""

        async def handle_call(body: bytes) -> bytes:
            return encode_value(await answer_query(decode_value(body, query_type)))

        async def query_member(member: Member, query: _Query) -> _Answer | None:
            if member.name == self._replica.node_name or self._peer_client is None:
                return await answer_query(query)
            try:
                reply = await self._peer_client.call(
                    member, name, encode_value(query), timeout_seconds=timeout_seconds
                )
            except UnavailableError:
                return None
            return decode_value(reply, answer_type)

        async def query_members(query: _Query) -> dict[str, _Answer | None]:
            members = dict(self._replica.state.metadata.members)
            calls = (query_member(member, query) for member in members.values())
            return dict(zip(members, await asyncio.gather(*calls), strict=True))

        if self._peer_server is not None:
            self._peer_server.add_handler(name, handle_call)
        return query_members
