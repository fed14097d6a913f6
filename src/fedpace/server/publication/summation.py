"""Distributes a step's summation to the nodes that hold its segments."""

import asyncio
import math
import threading
import time
from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np
import structlog

from fedpace.aggregation.segments import SegmentTask, build_segment_tasks, sum_segments
from fedpace.aggregation.step import StepPlan
from fedpace.aggregation.sums import IntegerArray
from fedpace.errors import UnavailableError
from fedpace.ledger.records import Extent, decode_value, encode_value
from fedpace.server.publication.missing_segments import MissingSegments
from fedpace.server.publication.sum_process import SumProcess, SumResult
from fedpace.server.replication import heartbeats
from fedpace.server.replication.replica import Replica
from fedpace.storage.extents.store import ExtentStore
from fedpace.storage.peers import PeerClient, PeerServer

_HANDLER_NAME = "sum"
# A holder that answers heartbeats but reads slower than this is passed over.
_BASE_TIMEOUT_SECONDS = 5.0
_MINIMUM_BYTES_PER_SECOND = 20e6
# For this long afterwards, it gets only the segments that have no other holder left to try.
_SLOW_HOLDER_SECONDS = 30.0

_logger = structlog.get_logger()


class _Reply(msgspec.Struct):
    totals: memoryview
    unreadable_sequences: list[int]


class Summation:
    def __init__(
        self,
        replica: Replica,
        store: ExtentStore,
        monitor: heartbeats.HeartbeatMonitor,
        missing: MissingSegments,
        sum_process: SumProcess,
        peer_client: PeerClient | None,
    ) -> None:
        self._replica, self._store, self._missing = replica, store, missing
        self._monitor, self._sum_process, self._peer_client = monitor, sum_process, peer_client
        self._timeout_times: dict[str, float] = {}  # By holder, of its last timeout.

    def register_handler(self, peer_server: PeerServer) -> None:
        async def answer_request(body: bytes) -> bytes:
            totals, unreadable = await self._sum_locally(decode_value(body, list[SegmentTask]))
            return encode_value(_Reply(totals.astype("<i8", copy=False).data.cast("B"), unreadable))

        peer_server.add_handler(_HANDLER_NAME, answer_request)

    async def compute_totals(self, plan: StepPlan) -> tuple[IntegerArray, set[int]]:
        """Return the totals, and the sequences of the segments that no node could read."""
        schema = plan.selection.schema
        totals = np.zeros((len(plan.fixed_point.integers), schema.size), np.int64)
        tasks = {task.sequence: task for task in build_segment_tasks(plan)}
        tried_holders: dict[int, set[str]] = defaultdict(set)
        while shares := self._assign_tasks(tasks.values(), tried_holders):
            calls = [self._sum_on_node(name, share, totals) for name, share in shares.items()]
            for name, summed_sequences in zip(shares, await asyncio.gather(*calls), strict=True):
                for sequence in summed_sequences or ():
                    del tasks[sequence]
                if summed_sequences is None and name == self._replica.node_name:
                    # If the other holders fail too, this node tries again without a timeout.
                    for task in shares[name]:
                        tried_holders[task.sequence].remove(name)
        # What no reachable holder has may still be on another node or in the archive.
        unreadable_sequences = set()
        for task in tasks.values():
            if (segment := await self._missing.fetch_segment(task.sequence, task.extent)) is None:
                unreadable_sequences.add(task.sequence)
            else:
                read_segment = {task.extent: segment}.get
                totals += (await asyncio.to_thread(sum_segments, schema, [task], read_segment))[0]
        return totals, unreadable_sequences

    def _assign_tasks(
        self, tasks: Iterable[SegmentTask], tried_holders: dict[int, set[str]]
    ) -> dict[str, list[SegmentTask]]:
        """Give each task to its least loaded holder that is reachable and not tried yet."""
        shares: dict[str, list[SegmentTask]] = defaultdict(list)
        assigned_bytes: dict[str, int] = defaultdict(int)
        slow_names = set(filter(self._is_slow, self._timeout_times))
        for task in tasks:
            tried = tried_holders[task.sequence]
            candidates = [
                name
                for name in self._store.get_holders(task.extent)
                if name not in tried and self._monitor.is_reachable(name)
            ]
            if candidates:
                name = min(candidates, key=lambda name: (name in slow_names, assigned_bytes[name]))
                tried.add(name)
                shares[name].append(task)
                assigned_bytes[name] += task.extent.length
        return shares

    def _is_slow(self, name: str) -> bool:
        timeout_time = self._timeout_times.get(name)
        return timeout_time is not None and time.monotonic() - timeout_time < _SLOW_HOLDER_SECONDS

    async def _sum_on_node(
        self, name: str, tasks: list[SegmentTask], totals: IntegerArray
    ) -> set[int] | None:
        """Add what the node can read to `totals`. Return those sequences, or None at a timeout."""
        byte_count = sum(task.extent.length for task in tasks)
        timeout_seconds = _BASE_TIMEOUT_SECONDS + byte_count / _MINIMUM_BYTES_PER_SECOND
        is_local = name == self._replica.node_name or self._peer_client is None
        is_last_holder = is_local and (self._peer_client is None or self._is_slow(name))
        try:
            async with asyncio.timeout(None if is_last_holder else timeout_seconds):
                partial_totals, unreadable = await (
                    self._sum_locally(tasks) if is_local else self._sum_remotely(name, tasks)
                )
        except TimeoutError:
            _logger.warning("summation timed out", holder=name, timeout_seconds=timeout_seconds)
            self._timeout_times[name] = time.monotonic()
            return None
        except UnavailableError:
            return set()
        totals += partial_totals.reshape(totals.shape)
        return {task.sequence for task in tasks}.difference(unreadable)

    async def _sum_locally(self, tasks: list[SegmentTask]) -> SumResult:
        """A thread sums what the child process did not, and queues repairs of unreadable copies."""
        if (result := await self._sum_process.sum_segments(tasks)) is None:
            return await self._sum_in_thread(tasks)
        totals, unreadable = result
        if sequences := set(unreadable):
            remaining_tasks = [task for task in tasks if task.sequence in sequences]
            remaining_totals, unreadable = await self._sum_in_thread(remaining_tasks)
            totals += remaining_totals
        return totals, unreadable

    async def _sum_in_thread(self, tasks: list[SegmentTask]) -> SumResult:
        is_abandoned = threading.Event()

        def read_segment(extent: Extent) -> memoryview | None:
            return None if is_abandoned.is_set() else self._store.read_local(extent)

        try:
            schema = self._replica.state.metadata.schema
            return await asyncio.to_thread(sum_segments, schema, tasks, read_segment)
        finally:
            is_abandoned.set()  # After a timeout, further reads would only load a slow disk.

    async def _sum_remotely(self, name: str, tasks: list[SegmentTask]) -> SumResult:
        """Wait for as long as the node answers heartbeats."""
        member = self._replica.state.metadata.members.get(name)
        if member is None or self._peer_client is None:
            raise UnavailableError(f"node {name!r} is no longer a member")
        body = encode_value(tasks)
        call = asyncio.create_task(
            self._peer_client.call(member, _HANDLER_NAME, body, timeout_seconds=math.inf)
        )
        try:
            while not (await asyncio.wait([call], timeout=heartbeats.INTERVAL_SECONDS))[0]:
                if not self._monitor.is_reachable(name):
                    raise UnavailableError(f"node {name!r} stopped answering heartbeats")
            reply = decode_value(call.result(), _Reply)
        finally:
            call.cancel()
        return np.frombuffer(reply.totals, "<i8"), reply.unreadable_sequences
