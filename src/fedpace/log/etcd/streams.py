"""Ends etcd's streams to a member, whose removal could otherwise stop commits for up to 10 s.

A member applies a removal only once its writes to the removed one have returned. If that one is
silent, a write blocks when the socket's buffer is full: 5 s for the data, and 5 s more for the TLS
alert that closes the connection. But etcd keeps only the newest request for each stream, so this
module requests the streams in the silent member's place, and closes them. That only drops Raft
messages, and a member that still runs requests its streams again within 0.1 s.
"""

import asyncio
import contextlib
from collections.abc import Iterable

from yarl import URL

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.failover import start_task
from fedpace.log.etcd.gateway import Gateway, get_peer_url
from fedpace.log.etcd.membership import read_member_status

_STREAM_TYPES = ("message", "msgapp")
_SERVER_VERSION = "3.4.0"  # etcd refuses a request without a compatible one.
_TIMEOUT_SECONDS = 12.0  # etcd replaces a stream only after a blocked write has returned.


async def close_streams(gateway: Gateway, voters: Iterable[Member], member_id: int) -> None:
    """Return once no write of `voters` to `member_id` can block. Ignore voters that fail."""

    async def close_voter_streams(voter: Member) -> None:
        with contextlib.suppress(UnavailableError):
            header = (await read_member_status(gateway, voter)).header
            headers = {
                "X-Etcd-Cluster-ID": f"{header.cluster_id:x}",
                "X-Raft-To": f"{header.member_id:x}",
                "X-Server-Version": _SERVER_VERSION,
            }
            prefix = get_peer_url(voter) / "raft/stream"
            urls = (prefix / stream_type / f"{member_id:x}" for stream_type in _STREAM_TYPES)
            await asyncio.gather(*(_replace_stream(gateway, url, headers) for url in urls))

    await asyncio.gather(*map(close_voter_streams, voters))


async def _replace_stream(gateway: Gateway, url: URL, headers: dict[str, str]) -> None:
    """An idle stream has no data for 1.7 s, but a second request ends the first one at once."""
    requests = [start_task(gateway.wait_for_body(url, headers)) for _ in range(2)]
    try:
        await asyncio.wait(requests, timeout=_TIMEOUT_SECONDS, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for request in requests:
            request.cancel()
