"""Passes the latest records from the voters' memory to nodes that lag or have no watch.

In etcd, each record is a range operation and a JSON object for each of those nodes. Here a read
has one fixed cost. The voter's follower has verified the records and their numbering, and committed
records never change. Whatever fails or is late here is read from etcd instead.
"""

import asyncio
import contextlib
import itertools
import time
from collections import deque
from collections.abc import Callable, Sequence

import msgspec

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.failover import start_task
from fedpace.log.etcd.keyspace import Position
from fedpace.transport.peers import PeerClient, PeerServer

_CALL_NAME = "log.read_recent"  # Release 0.3.0 has no handler.
_MAX_BYTES, _MAX_RECORD_COUNT = 2 << 20, 16_384
# For a voter's own follower to get a record that is already committed.
_WAIT_SECONDS = 0.1
# A late call runs on, since a timeout would discard its connection.
_TIMEOUT_SECONDS = 5.0
_RETRY_SECONDS = 2.0


class _Request(msgspec.Struct, array_like=True):
    cluster_id: int
    after_version: int
    head_version: int


_Batch = tuple[list[bytes], Position]  # Consecutive records, and the position of the last.
_REQUEST_DECODER = msgspec.msgpack.Decoder(_Request)
_BATCH_DECODER: "msgspec.msgpack.Decoder[_Batch]" = msgspec.msgpack.Decoder(_Batch)


class RecentRecords:
    """Both ends of the call. `get_cluster_id` returns the etcd cluster that this node follows."""

    def __init__(
        self, server: PeerServer, client: PeerClient, get_cluster_id: Callable[[], int | None]
    ) -> None:
        self._client, self._get_cluster_id = client, get_cluster_id
        self._records: deque[bytes] = deque()
        self._byte_count, self._position = 0, Position(0, 0)
        self._changed = asyncio.Event()
        self._retry_time = 0.0
        server.add_handler(_CALL_NAME, self._answer_call)

    def add_records(self, records: list[bytes], position: Position) -> None:
        """`position` is that of the last of `records`."""
        if position.version - len(records) != self._position.version:
            self._records, self._byte_count = deque(), 0
        self._records += records
        self._byte_count += sum(map(len, records))
        while self._byte_count > _MAX_BYTES or len(self._records) > _MAX_RECORD_COUNT:
            self._byte_count -= len(self._records.popleft())
        self._position = position
        self._changed.set()
        self._changed.clear()

    async def read_records(
        self, voters: Sequence[Member], after: Position, head: Position, timeout_seconds: float
    ) -> _Batch | None:
        """Return at least one record after `after`. None: the caller must read from etcd.

        It gives up once most of `voters` have failed, since the last may be silent.
        """
        if time.monotonic() < self._retry_time or (cluster_id := self._get_cluster_id()) is None:
            return None
        body = msgspec.msgpack.encode(_Request(cluster_id, after.version, head.version))
        calls = {
            start_task(self._client.call(voter, _CALL_NAME, body, timeout_seconds=_TIMEOUT_SECONDS))
            for voter in voters
        }
        deadline = time.monotonic() + timeout_seconds
        while 2 * len(calls) >= len(voters) and (seconds := deadline - time.monotonic()) > 0:
            done, calls = await asyncio.wait(
                calls, timeout=seconds, return_when=asyncio.FIRST_COMPLETED
            )
            for call in done:
                with contextlib.suppress(UnavailableError):
                    return _BATCH_DECODER.decode(call.result())
        self._retry_time = time.monotonic() + _RETRY_SECONDS
        return None

    async def _answer_call(self, body: bytes) -> bytes:
        request = _REQUEST_DECODER.decode(body)
        # A recovered cluster can have the old one's certificate authority and addresses.
        if request.cluster_id != self._get_cluster_id():
            raise UnavailableError(f"this node does not follow cluster_id={request.cluster_id:x}")
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_WAIT_SECONDS):
                while self._position.version < request.head_version:
                    await self._changed.wait()
        record_count = self._position.version - request.after_version
        if not 0 < record_count <= len(self._records):
            raise UnavailableError(f"no record after version={request.after_version} is in memory")
        records = list(itertools.islice(reversed(self._records), record_count))[::-1]
        return msgspec.msgpack.encode((records, self._position))
