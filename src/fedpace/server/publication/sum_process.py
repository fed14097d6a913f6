"""Sums local segments in child processes.

In a thread, each read and each NumPy call would take the GIL from the event loop; see
journal/ingest-performance.md. The children only read.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import structlog
from threadpoolctl import threadpool_limits

from fedpace.aggregation.segments import SegmentTask, SumResult, sum_segments
from fedpace.extents.local import LocalFiles
from fedpace.ledger.records import Extent
from fedpace.model.schema import ModelSchema
from fedpace.runtime.child_process import ChildExitedError, ChildProcess, serve_calls

# Values per model. Smaller updates need few calls each, and larger ones few calls per byte.
_MODEL_SIZES = range(10_000, 1_000_000)
_BASE_TIMEOUT_SECONDS = 2.0
_MINIMUM_BYTES_PER_SECOND = 50e6
# Each process returns its own totals, which costs as much as summing about 30 updates.
_MINIMUM_UPDATES_PER_PROCESS = 400
# A read waits behind the disk's writes for longer than its segment takes to sum.
_READ_AHEAD_COUNT = 6

_logger = structlog.get_logger()


class SumProcesses:
    """Up to `max_count` children. Each starts on first use, and is replaced if it dies."""

    def __init__(
        self,
        directory: Path,
        schema: ModelSchema,
        start_process: Callable[..., ChildProcess],
        max_count: int = 1,
    ) -> None:
        self._directory, self._schema = directory, schema
        self._start_process, self._max_count = start_process, max_count
        self._idle_processes: list[ChildProcess] = []
        self._calls: set[asyncio.Task[SumResult | None]] = set()

    async def sum_segments(self, tasks: list[SegmentTask]) -> SumResult | None:
        """As `sum_segments`, where the part of a late or dead child counts as unreadable.

        None: no child answered, or they are of no use for this model.
        """
        update_count = sum(len(task.offsets) for task in tasks)
        count = min(
            self._max_count - len(self._calls),
            max(update_count // _MINIMUM_UPDATES_PER_PROCESS, 1),
            len(tasks),
        )
        if self._schema.size not in _MODEL_SIZES or count == 0:
            return None
        parts = [tasks[index::count] for index in range(count)]
        # A call outlives its timeout and a cancellation, so that a hung child is not used again.
        calls = [asyncio.create_task(self._sum_in_child(part)) for part in parts]
        for call in calls:
            self._calls.add(call)
            call.add_done_callback(self._calls.discard)
        byte_count = sum(task.extent.length for task in tasks)
        await asyncio.wait(
            calls, timeout=_BASE_TIMEOUT_SECONDS + byte_count / _MINIMUM_BYTES_PER_SECOND
        )
        totals, unreadable_sequences = None, []
        for part, call in zip(parts, calls, strict=True):
            if call.done() and (result := call.result()) is not None:
                totals = result[0] if totals is None else np.add(totals, result[0], out=totals)
                unreadable_sequences += result[1]
            else:
                _logger.warning("summing in a thread, since a child process died or is late")
                unreadable_sequences += [task.sequence for task in part]
        return None if totals is None else (totals, unreadable_sequences)

    def close(self) -> None:
        for call in self._calls:
            call.cancel()
        while self._idle_processes:
            self._idle_processes.pop().close()

    async def _sum_in_child(self, tasks: list[SegmentTask]) -> SumResult | None:
        process = self._idle_processes.pop() if self._idle_processes else None
        try:
            process = process or await asyncio.to_thread(
                self._start_process, "fedpace-sum", _serve_sums, self._directory, self._schema
            )
            result: SumResult = await process.call(tasks)
            self._idle_processes.append(process)
            process = None
            return result
        except (ChildExitedError, OSError):
            return None
        finally:
            if process is not None:
                process.close()


def _serve_sums(connection: Connection, directory: Path, schema: ModelSchema) -> None:
    files, threads = LocalFiles(directory), ThreadPoolExecutor(_READ_AHEAD_COUNT)

    def sum_tasks(tasks: list[SegmentTask]) -> SumResult:
        # `sum_segments` reads each task's segment once, in order.
        new_reads = (threads.submit(files.read_extent, task.extent) for task in tasks)
        reads = deque(islice(new_reads, _READ_AHEAD_COUNT))

        def read_segment(_: Extent) -> memoryview | None:
            reads.extend(islice(new_reads, 1))
            return reads.popleft().result()

        return sum_segments(schema, tasks, read_segment)

    with threadpool_limits(1):
        serve_calls(connection, sum_tasks)
