"""Both ends of the calls that sum a step's segments on the nodes that hold them."""

import asyncio
import threading
from collections.abc import Coroutine
from functools import partial
from typing import Any

import msgspec
import numpy as np

from fedpace.aggregation.segments import SegmentTask, SumResult, build_segment_tasks, sum_segments
from fedpace.aggregation.step import StepPlan
from fedpace.aggregation.sums import IntegerArray
from fedpace.errors import UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.ledger.records import Extent
from fedpace.server.publication.cancellation import run_while
from fedpace.server.publication.missing_segments import MissingSegments
from fedpace.server.publication.sum_process import SumProcesses
from fedpace.server.publication.sum_scheduler import SumScheduler
from fedpace.server.publication.sum_tree import (
    MINIMUM_HOLDER_COUNT,
    SUM_GROUP,
    GroupReply,
    GroupRequest,
    add_group_totals,
    sum_group,
)
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from fedpace.server.replica.replica import Replica
from fedpace.transport.calls import Call, RequestType, ResultType
from fedpace.transport.peer_calls import send_call, serve_call
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.progress import TransferProgress


class _Reply(msgspec.Struct):
    totals: memoryview
    unreadable_sequences: list[int]


_SUM = Call[list[SegmentTask], _Reply]("sum", list[SegmentTask], _Reply)

# The publisher fetches a share within the first two bounds and sums it, if that saves the third on
# the link. With 50,000 values, an update has 0.2 MB and the totals have 3.7 MB.
_MAX_FETCHED_COUNT, _MAX_FETCHED_BYTES, _MINIMUM_SAVED_BYTES = 16, 8 << 20, 1 << 20


def _is_smaller_than_totals(tasks: list[SegmentTask], value_count: int) -> bool:
    byte_count = sum(task.extent.length for task in tasks)
    totals_bytes = len(tasks[0].integers[0]) * value_count * np.dtype(np.int64).itemsize
    max_bytes = min(_MAX_FETCHED_BYTES, totals_bytes - _MINIMUM_SAVED_BYTES)
    return len(tasks) <= _MAX_FETCHED_COUNT and byte_count <= max_bytes


class Summation:
    def __init__(
        self,
        replica: Replica,
        store: ExtentStore,
        monitor: HeartbeatMonitor,
        missing: MissingSegments,
        sum_process: SumProcesses,
        peer_client: PeerClient | None,
    ) -> None:
        self._replica, self._store, self._missing = replica, store, missing
        self._monitor, self._sum_process, self._peer_client = monitor, sum_process, peer_client
        self._scheduler = SumScheduler(
            self._list_reachable_holders, self._sum_on_node, replica.node_name
        )

    def register_handler(self, peer_server: PeerServer) -> None:
        async def answer_request(tasks: list[SegmentTask]) -> _Reply:
            totals, unreadable = await self._sum_locally(tasks)
            return _Reply(totals.astype("<i8", copy=False).data.cast("B"), unreadable)

        serve_call(peer_server, _SUM, answer_request)
        serve_call(peer_server, SUM_GROUP, partial(sum_group, self._sum_on_node))

    async def compute_totals(self, plan: StepPlan) -> tuple[IntegerArray, set[int]]:
        """Return the totals, and the sequences of the segments that no node could read."""
        schema, totals = plan.selection.schema, plan.create_totals()
        tasks = await asyncio.to_thread(build_segment_tasks, plan)
        if len(self._replica.state.members) >= MINIMUM_HOLDER_COUNT:
            tasks = await add_group_totals(self._scheduler, self._sum_on_group, tasks, totals)
        remaining_tasks = await self._scheduler.add_totals(tasks, totals)
        # What no reachable holder has may still be on another node or in the archive.
        unreadable_sequences = set()
        for task in remaining_tasks:
            if (segment := await self._missing.fetch_segment(task.sequence, task.extent)) is None:
                unreadable_sequences.add(task.sequence)
            else:
                read_segment = {task.extent: segment}.get
                totals += (await asyncio.to_thread(sum_segments, schema, [task], read_segment))[0]
        return totals, unreadable_sequences

    def _list_reachable_holders(self, extent: Extent) -> list[str]:
        return list(filter(self._monitor.is_reachable, self._store.get_holders(extent)))

    async def _sum_on_node(
        self, name: str, tasks: list[SegmentTask], timeout_seconds: float
    ) -> SumResult | None:
        """The local share has no timeout: if only this node has a segment, nobody else can help."""
        if name == self._replica.node_name or self._peer_client is None:
            return await self._sum_locally(tasks)
        if _is_smaller_than_totals(tasks, self._replica.state.schema.size):
            return await self._sum_fetched_segments(name, tasks)
        if (reply := await self._call_member(name, _SUM, tasks, timeout_seconds)) is None:
            return None
        return np.frombuffer(reply.totals, "<i8"), reply.unreadable_sequences

    async def _sum_fetched_segments(self, name: str, tasks: list[SegmentTask]) -> SumResult | None:
        extents = [task.extent for task in tasks]

        async def read_segments() -> list[memoryview | None]:
            return await asyncio.gather(*map(partial(self._store.read_from_node, name), extents))

        if (segments := await self._await_answer(name, read_segments())) is None:
            return None
        read_segment = dict(zip(extents, segments, strict=True)).get
        return await asyncio.to_thread(
            sum_segments, self._replica.state.schema, tasks, read_segment
        )

    async def _sum_on_group(
        self, request: GroupRequest, timeout_seconds: float
    ) -> GroupReply | None:
        if self._replica.node_name in request.shares:
            return await sum_group(self._sum_on_node, request)
        name = next(iter(request.shares))
        return await self._call_member(name, SUM_GROUP, request, timeout_seconds)

    async def _call_member(
        self,
        name: str,
        call: Call[RequestType, ResultType],
        request: RequestType,
        timeout_seconds: float,
    ) -> ResultType | None:
        member = self._replica.state.members.get(name)
        if member is None or self._peer_client is None:
            return None
        result = send_call(
            self._peer_client, member, call, request, timeout_seconds, TransferProgress()
        )
        return await self._await_answer(name, result)

    async def _await_answer(
        self, name: str, result: Coroutine[Any, Any, ResultType]
    ) -> ResultType | None:
        try:
            return await run_while(lambda: self._monitor.is_reachable(name), result)
        except UnavailableError:
            return None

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
            schema = self._replica.state.schema
            return await asyncio.to_thread(sum_segments, schema, tasks, read_segment)
        finally:
            is_abandoned.set()  # Once cancelled, further reads would only load a slow disk.
