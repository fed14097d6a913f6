"""Sends one query to every member, and tolerates those that do not answer."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import Protocol, TypeVar

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.runtime.tasks import start_supervised_task
from fedpace.server.replica.replica import Replica
from fedpace.transport.calls import Call
from fedpace.transport.link_probe import LinkState
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.progress import TransferProgress

_Query = TypeVar("_Query")
_Answer = TypeVar("_Answer")
_SentQuery = TypeVar("_SentQuery", contravariant=True)

# For a member whose heartbeats fail. It may have returned since the last one.
SILENT_TIMEOUT_SECONDS = 0.5
# A large answer progresses while this share of the largest arrives at each check, but at least this
# many bytes. It may take at most this long, which is below the 20 s timeout of deploy/nginx.conf.
_PROGRESS_SHARE, _MINIMUM_PROGRESS_BYTES, _MAX_LARGE_ANSWER_SECONDS = 0.1, 8 << 10, 15.0
_FULL_LINK_SECONDS = 4.0  # On a full link, it gets that much longer to begin.


class QueryFunction(Protocol[_SentQuery, _Answer]):
    async def __call__(
        self, query: _SentQuery, names: Collection[str] | None = None
    ) -> dict[str, _Answer | None]:
        """Return the answer of each member, or of each that `names` lists."""


async def _collect_answers(
    calls: Mapping[str, Awaitable[_Answer | None]],
    list_silent_names: Callable[[list[_Answer]], Collection[str]],
    own_name: str,
) -> dict[str, _Answer | None]:
    tasks = {name: asyncio.ensure_future(call) for name, call in calls.items()}
    try:
        await asyncio.wait(tasks.values(), timeout=SILENT_TIMEOUT_SECONDS)
        while True:
            results = {name: task.result() for name, task in tasks.items() if task.done()}
            answers = [result for result in results.values() if result is not None]
            pending = {name: task for name, task in tasks.items() if name not in results}
            if own_name not in pending and set(pending) <= set(list_silent_names(answers)):
                return {name: results.get(name) for name in tasks}
            await asyncio.wait(pending.values(), return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks.values():
            task.cancel()


class Broadcast:
    def __init__(
        self, replica: Replica, peer_server: PeerServer | None, peer_client: PeerClient | None
    ) -> None:
        self._replica, self._peer_server, self._peer_client = replica, peer_server, peer_client
        self.is_slow: Callable[[], bool] = lambda: False  # In a cluster, the node's monitor tells.
        self.link = LinkState()  # A serving node replaces it by the one that its processes share.

    def register_query(
        self,
        name: str,
        answer_query: Callable[[_Query], Awaitable[_Answer]],
        query_type: type[_Query],
        answer_type: type[_Answer],
        *,
        timeout_seconds: float = 2.0,
        skips_failing_members: bool = False,
        max_answer_bytes: int = 0,
        list_silent_names: Callable[[list[_Answer]], Collection[str]] | None = None,
    ) -> QueryFunction[_Query, _Answer]:
        """Serve `answer_query` to peers, and return a function that calls it on all members.

        With `skips_failing_members`, no query waits for a member that failed one within twice
        `timeout_seconds`. One at a time still calls it, to notice its recovery. A slow node fails
        such queries on purpose, since its late answers would delay every caller.

        With `max_answer_bytes`, a call continues beyond `timeout_seconds` while it progresses.

        `list_silent_names` gets the answers so far. A query waits only SILENT_TIMEOUT_SECONDS for
        the members that it returns.
        """
        call = Call[_Query, _Answer](name, query_type, answer_type)
        skip_deadlines, probes = dict[str, float](), dict[str, asyncio.Task[_Answer | None]]()

        async def query_member(member: Member, query: _Query) -> _Answer | None:
            if member.name == self._replica.node_name or self._peer_client is None:
                return await answer_query(query)
            if time.monotonic() >= skip_deadlines.get(member.name, -math.inf):
                return await call_member(self._peer_client, member, query)
            if member.name not in probes or probes[member.name].done():
                probe = call_member(self._peer_client, member, query)
                probes[member.name] = start_supervised_task(f"probe of {name}", probe)
            return None

        async def call_member(client: PeerClient, member: Member, query: _Query) -> _Answer | None:
            seconds, progress = timeout_seconds, None
            if max_answer_bytes:
                seconds += _FULL_LINK_SECONDS * self.link.was_congested(time.monotonic())
                byte_count = max(int(_PROGRESS_SHARE * max_answer_bytes), _MINIMUM_PROGRESS_BYTES)
                progress = TransferProgress(byte_count, _MAX_LARGE_ANSWER_SECONDS)
            try:
                answer = await send_call(client, member, call, query, seconds, progress)
            except UnavailableError:
                if skips_failing_members:
                    skip_deadlines[member.name] = time.monotonic() + 2 * timeout_seconds
                return None
            skip_deadlines.pop(member.name, None)
            return answer

        async def query_members(
            query: _Query, names: Collection[str] | None = None
        ) -> dict[str, _Answer | None]:
            members = dict(self._replica.state.members)
            if names is not None:
                members = {name: members[name] for name in names if name in members}
            calls = {name: query_member(member, query) for name, member in members.items()}
            if list_silent_names is not None:
                return await _collect_answers(calls, list_silent_names, self._replica.node_name)
            return dict(zip(calls, await asyncio.gather(*calls.values()), strict=True))

        async def answer_peer(query: _Query) -> _Answer:
            if skips_failing_members and self.is_slow():
                raise UnavailableError(f"node={self._replica.node_name} is slow")
            return await answer_query(query)

        if self._peer_server is not None:
            serve_call(self._peer_server, call, answer_peer)
        return query_members
