"""Follows the log. A watch is the fast path; range reads supply whatever it does not deliver.

The watch always starts at the current revision and is never trusted to be complete: etcd before
3.4.31 and 3.5.13 can lose events, and a member that is cut off keeps the stream open but silent.

A watch wakes etcd and the node for each record. In a large cluster, a node without a vote therefore
reads records in batches: when a request needs them, and otherwise at each poll of the head. It
gets them from a voter's memory if it can, and so does any node that is far behind.
"""

import asyncio
import contextlib
import random
from collections import deque
from collections.abc import AsyncGenerator

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import keyspace
from fedpace.log.etcd.failover import LARGE_CLUSTER_FACTOR, Failover, start_task
from fedpace.log.etcd.gateway import CompactedError, Gateway
from fedpace.log.etcd.keyspace import Position
from fedpace.log.etcd.recent_records import RecentRecords
from fedpace.log.ledger_log import TrimmedError

# How long the watch may trail a known head before a range read replaces it.
_WATCH_GRACE_SECONDS = 0.03
# How long it may do so before it is reopened, on the member that currently answers requests.
_WATCH_TIMEOUT_SECONDS = 0.3
# The head is read after this long without a new one, and less often while the log stays idle.
_POLL_SECONDS, _MAX_POLL_SECONDS, _POLL_TIMEOUT_SECONDS = 0.5, 2.0, 2.0
# Without a watch. Each poll then also reads records, and requests cause most reads anyway.
_BATCH_SECONDS = 1.0
# etcd returns at most 127 records per request, which between sites is little more than new ones
# arrive meanwhile. The timeout allows for a new connection and TCP's slow start.
_BACKLOG_RECORD_COUNT, _BACKLOG_TIMEOUT_SECONDS = 128, 2.0
_MAX_BUFFER_BYTES = 8 << 20
RETRY_SECONDS = 0.1


class Follower:
    def __init__(
        self,
        gateway: Gateway,
        failover: Failover,
        head: Position,
        recent_records: RecentRecords | None = None,
    ) -> None:
        self._recent_records = recent_records
        self._gateway = gateway
        self._failover = failover
        self._head = head
        self._changed = asyncio.Event()
        # Records from the watch, in the order of their arrival.
        self._buffer: deque[tuple[Position, bytes]] = deque()
        self._buffer_bytes = 0
        # The open watch will deliver nothing up to this revision that it has not delivered yet.
        self._watch_revision = 0

    def observe_head(self, head: Position) -> None:
        if head > self._head:
            self._head = head
            self._changed.set()

    async def follow_records(self, position: Position) -> AsyncGenerator[list[bytes], None]:
        """Yield the records after `position`."""
        tasks = start_task(self._maintain_watch()), start_task(self._poll_head())
        read_count = 4
        try:
            while True:
                records, position = self._take_buffered_records(position)
                if not records and self._head <= position:
                    self._changed.clear()
                    await self._changed.wait()
                elif not records and not await self._wait_for_watch(position):
                    try:
                        records, position = await self._read_records(position, read_count)
                    except CompactedError as error:
                        raise TrimmedError(f"the records after {position} were trimmed") from error
                    except UnavailableError:
                        read_count = max(1, read_count // 4)  # It may not fit a slow link.
                        await asyncio.sleep(RETRY_SECONDS)
                    else:
                        read_count = keyspace.compute_read_count(records, read_count)
                if records:
                    if self._recent_records is not None and self.should_watch():
                        self._recent_records.add_records(records, position)
                    yield records
        finally:
            for task in tasks:
                task.cancel()

    def _take_buffered_records(self, position: Position) -> tuple[list[bytes], Position]:
        """Return the records in the revisions directly after `position`, and the last position.

        A skipped revision is either a manifest's or a record that a damaged member has lost. Only
        a range read, which verifies the member's numbering, can tell which.
        """
        records = []
        while self._buffer:
            next_position, record = self._buffer[0]
            if next_position == (position.version + 1, position.revision + 1):
                records.append(record)
                position = next_position
            elif next_position.revision > position.revision:
                break
            self._buffer.popleft()
            self._buffer_bytes -= len(record)
        return records, position

    async def _poll_head(self) -> None:
        """Unlike a barrier, a member's own head costs no Raft entry and no fsync."""
        # The first request to a member verifies it with a barrier, which a failover need not await.
        await asyncio.gather(*map(self._read_member_head, self._failover.voters))
        idle_count = 0
        while True:
            head = self._head
            base_seconds = _POLL_SECONDS if self.should_watch() else _BATCH_SECONDS
            interval_seconds = min(base_seconds * (1 + idle_count // 2), _MAX_POLL_SECONDS)
            # The jitter keeps all nodes from applying a version at the same moment.
            await asyncio.sleep(interval_seconds * random.uniform(0.75, 1.25))
            if self._head == head:
                # A member that is cut off looks like an idle log, so the others are asked in turn.
                preferred, voters = self._failover.preferred, self._failover.voters
                voters = sorted(voters, key=lambda voter: voter != preferred)
                await self._read_member_head(voters[idle_count % len(voters)])
            idle_count = idle_count + 1 if self._head == head else 0

    async def _read_member_head(self, voter: Member) -> None:
        with contextlib.suppress(UnavailableError, CorruptionError, TimeoutError):
            async with asyncio.timeout(_POLL_TIMEOUT_SECONDS):
                self.observe_head(await keyspace.read_local_head(self._gateway, voter))

    async def _wait_for_watch(self, position: Position) -> bool:
        """Return whether the watch advanced beyond `position` within its grace period."""
        if not 0 < self._watch_revision <= position.revision:
            return False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_WATCH_GRACE_SECONDS):
                while self._watch_revision <= position.revision:
                    self._changed.clear()
                    await self._changed.wait()
        return self._watch_revision > position.revision

    async def _read_records(self, after: Position, count: int) -> tuple[list[bytes], Position]:
        if (batch := await self._read_recent_records(after)) is not None:
            self.observe_head(batch[1])
            return batch
        return await self._failover.run_request(
            lambda voter: keyspace.read_records(self._gateway, voter, after, self._head, count)
        )

    async def _read_recent_records(self, after: Position) -> tuple[list[bytes], Position] | None:
        recent_records, failover, head = self._recent_records, self._failover, self._head
        if recent_records is None:
            return None
        if not self.should_watch():
            delay_seconds = failover.compute_probe_delay()
            return await recent_records.read_records(
                [failover.preferred], after, head, delay_seconds
            )
        if head.version - after.version < _BACKLOG_RECORD_COUNT:
            return None
        # The preferred voter may have been paused or cut off together with this node.
        return await recent_records.read_records(
            failover.voters, after, head, _BACKLOG_TIMEOUT_SECONDS
        )

    def should_watch(self) -> bool:
        return self._failover.interval_factor <= LARGE_CLUSTER_FACTOR

    async def _maintain_watch(self) -> None:
        while True:
            while not self.should_watch():
                await asyncio.sleep(_MAX_POLL_SECONDS)
            task = start_task(self._consume_watch(voter := self._failover.preferred))
            try:
                # A member that has lost the preference may be slow, and its watch with it.
                while not task.done() and voter == self._failover.preferred and self.should_watch():
                    expected_revision, start_revision = self._head.revision, self._watch_revision
                    await asyncio.wait([task], timeout=_WATCH_TIMEOUT_SECONDS)
                    # Opening includes a TLS handshake, so it gets more time.
                    if not start_revision and not self._watch_revision:
                        await asyncio.wait([task], timeout=2 * _WATCH_TIMEOUT_SECONDS)
                    if self._watch_revision < expected_revision:
                        break
            finally:
                task.cancel()
            self._watch_revision = 0
            await asyncio.sleep(RETRY_SECONDS)

    async def _consume_watch(self, voter: Member) -> None:
        stream = self._gateway.watch_key(voter, keyspace.HEAD_KEY)
        async with contextlib.aclosing(stream):
            async for response in stream:
                if response.canceled:
                    return
                if response.created:
                    self._watch_revision = response.header.revision
                for event in response.events:
                    position = keyspace.get_position(event.kv)
                    # A corrupt record leaves a gap, which is then read from another member.
                    with contextlib.suppress(CorruptionError):
                        self._buffer_record(keyspace.decode_record(event.kv, voter), position)
                    self._watch_revision = position.revision
                    self.observe_head(position)
                self._changed.set()

    def _buffer_record(self, record: bytes, position: Position) -> None:
        if self._buffer_bytes > _MAX_BUFFER_BYTES:
            self._buffer, self._buffer_bytes = deque(), 0
        self._buffer.append((position, record))
        self._buffer_bytes += len(record)
