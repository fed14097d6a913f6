"""Distributes a step's summation to the nodes that hold its segments."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np

from fedpace.aggregation.segments import SegmentTask, build_segment_tasks, sum_segments
from fedpace.aggregation.step import StepPlan
from fedpace.aggregation.sums import IntegerArray
from fedpace.errors import UnavailableError
from fedpace.ledger.records import decode_value, encode_value
from fedpace.server.publication.missing_segments import MissingSegments
from fedpace.server.replication import heartbeats
from fedpace.server.replication.replica import Replica
from fedpace.storage.extents.store import ExtentStore
from fedpace.storage.peers import PeerClient, PeerServer

_HANDLER_NAME = "sum"
# A holder that answers heartbeats but reads slower than this is passed over.
_BASE_TIMEOUT_SECONDS = 5.0
_MINIMUM_BYTES_PER_SECOND = 20e6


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
        peer_client: PeerClient | None,
    ) -> None:
        self._replica, self._store, self._missing = replica, store, missing
        self._monitor, self._peer_client = monitor, peer_client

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
            for summed_sequences in await asyncio.gather(*calls):
                for sequence in summed_sequences:
                    del tasks[sequence]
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
        for task in tasks:
            tried = tried_holders[task.sequence]
            candidates = [
                name
                for name in self._store.get_holders(task.extent)
                if name not in tried and self._monitor.is_reachable(name)
            ]
            if candidates:
                name = min(candidates, key=assigned_bytes.__getitem__)
                tried.add(name)
                shares[name].append(task)
                assigned_bytes[name] += task.extent.length
        return shares

    async def _sum_on_node(
        self, name: str, tasks: list[SegmentTask], totals: IntegerArray
    ) -> set[int]:
        """Add what the node can read to `totals`, and return the sequences of those segments."""
        if name == self._replica.node_name or self._peer_client is None:
            partial_totals, unreadable = await self._sum_locally(tasks)
        else:
            try:
                reply = await self._call_while_reachable(self._peer_client, name, tasks)
            except UnavailableError:
                return set()
            partial_totals = np.frombuffer(reply.totals, "<i8").reshape(totals.shape)
            unreadable = reply.unreadable_sequences
        totals += partial_totals
        return {task.sequence for task in tasks}.difference(unreadable)

    async def _sum_locally(self, tasks: list[SegmentTask]) -> tuple[IntegerArray, list[int]]:
        schema = self._replica.state.metadata.schema
        return await asyncio.to_thread(sum_segments, schema, tasks, self._store.read_local)

    async def _call_while_reachable(
        self, peer_client: PeerClient, name: str, tasks: list[SegmentTask]
    ) -> _Reply:
        member = self._replica.state.metadata.members.get(name)
        if member is None:
            raise UnavailableError(f"node {name!r} is no longer a member")
        byte_count = sum(task.extent.length for task in tasks)
        timeout_seconds = _BASE_TIMEOUT_SECONDS + byte_count / _MINIMUM_BYTES_PER_SECOND
        call = asyncio.create_task(
            peer_client.call(
                member, _HANDLER_NAME, encode_value(tasks), timeout_seconds=timeout_seconds
            )
        )
        try:
            while not (await asyncio.wait([call], timeout=heartbeats.INTERVAL_SECONDS))[0]:
                if not self._monitor.is_reachable(name):
                    raise UnavailableError(f"node {name!r} stopped answering heartbeats")
            return decode_value(call.result(), _Reply)
        finally:
            call.cancel()
