"""Writes a new extent to its holders, and returns when it is durable in two failure domains.

A holder counts only if it has stored every chunk. Copies still in flight at the quorum continue in
the background; copies still queued are dropped, and their holder repairs them from the ledger.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from typing import Any

from fedpace.errors import FedpaceError, UnavailableError
from fedpace.extents.allocation import FileAllocator, OpenFile, Reservation
from fedpace.extents.checksum import create_hasher
from fedpace.extents.config import StorageConfig
from fedpace.extents.copy_locations import CopyLocations
from fedpace.extents.names import FileKind, has_kind
from fedpace.extents.remote import compute_timeout_seconds
from fedpace.extents.space import DiskFullError
from fedpace.extents.write_queue import WriteQueue
from fedpace.ledger.failure_domains import FailureDomains
from fedpace.ledger.records import Extent
from fedpace.model.encoding import ByteBuffer
from fedpace.runtime.failpoints import reach_failpoint
from fedpace.transport.buffers import copy_to_blocks, split_into_chunks
from fedpace.transport.progress import TransferProgress

_PROBE_INTERVAL_SECONDS = 3.0
_MAX_TRIED_COUNT = 5

# The result of a holder's write of one chunk, and of every chunk before it: None or the failure.
_CopyTask = asyncio.Task[FedpaceError | None]


class ExtentWriter:
    def __init__(self, locations: CopyLocations, config: StorageConfig) -> None:
        self._locations, self._config = locations, config
        self.allocator: FileAllocator | None = None
        self.file_tokens: set[str] = set()  # One for each incarnation of this process.
        self._queues: defaultdict[str, WriteQueue] = defaultdict(WriteQueue)
        self._probe_times: dict[str, float] = {}
        self._tasks: set[_CopyTask] = set()
        self.other_failing_nodes: set[str] = set()  # As the node's worker processes find them.

    def start_writing(self, incarnation: int) -> FileAllocator:
        node_name = self._locations.node_name
        self.allocator = FileAllocator(node_name, incarnation, self._config, self._choose_holders)
        self.file_tokens.add(self.allocator.token)
        return self.allocator

    def list_failing_nodes(self) -> list[str]:
        names = self._locations.placement.members
        return [
            name for name in names if self._is_failing(name) or name in self.other_failing_nodes
        ]

    def probe_failing_nodes(self, excluded_names: Sequence[str] = ()) -> None:
        """Where no write reaches a node, only a probe can show that it is back."""
        now = time.monotonic()
        for name in filter(self._is_failing, self._locations.placement.members):
            if name not in excluded_names and now >= self._probe_times.get(name, 0.0):
                self._probe_times[name] = now + _PROBE_INTERVAL_SECONDS
                self._start_task(self._probe_node(name))

    async def append(
        self,
        kind: FileKind,
        parts: Sequence[ByteBuffer],
        reservation: Reservation | None = None,
        on_local_copy: Callable[[Extent], None] | None = None,
    ) -> Extent:
        """Calls that share a `reservation` must have the same content and incarnation.

        `on_local_copy` gets each attempt's extent once this node has fsynced all of it, unless the
        attempt has ended by then.
        """
        reservation = reservation or Reservation()
        allocator = self.allocator
        if allocator is None:
            raise UnavailableError("this node has no writer incarnation yet")
        views = [memoryview(part).cast("B") for part in parts if memoryview(part).nbytes]
        length = sum(map(len, views))
        tried_holders: set[str] = set()
        while True:
            file, offset = reservation.get_range(allocator, kind, length)
            checksum = None
            try:
                checksum = await self._write_chunks(file, offset, views, on_local_copy)
            except UnavailableError:
                # Retry once or twice, and only if there are other nodes to try.
                tried_holders.update(file.holders)
                if (
                    tried_holders.issuperset(self._choose_holders(kind))
                    or len(tried_holders) > _MAX_TRIED_COUNT
                ):
                    raise
                file.is_abandoned = True
                reservation.release_range()
                continue
            finally:
                allocator.finish_range(file, offset, is_written=checksum is not None)
            reach_failpoint("extent.after_quorum")
            return Extent(file.name, offset, length, checksum, file.holders)

    async def close(self) -> None:
        """Give the copies in flight a moment to finish."""
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=0.5)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _write_chunks(
        self,
        file: OpenFile,
        offset: int,
        views: list[memoryview],
        on_local_copy: Callable[[Extent], None] | None,
    ) -> int:
        """Return the checksum. Each chunk is copied first, so no write refers to `views`."""
        hasher, start, length = create_hasher(), offset, sum(map(len, views))
        copies: dict[str, _CopyTask | None] = dict.fromkeys(file.holders)
        for chunk in split_into_chunks(views) if views else ():
            blocks = copy_to_blocks(chunk)
            hasher.update(blocks[: sum(map(len, chunk))])
            queued_holders, is_stored = set(copies), asyncio.Event()
            progress = TransferProgress()
            tasks = {
                holder: self._start_task(
                    self._write_copy(
                        holder, file, offset, blocks, queued_holders, previous, is_stored, progress
                    )
                )
                for holder, previous in copies.items()
            }
            local_task, report_copy = tasks.get(self._locations.node_name), None
            if on_local_copy and local_task and offset + len(blocks) >= start + length:
                extent = Extent(file.name, start, length, hasher.intdigest(), file.holders)
                report_copy = partial(_report_copy, on_local_copy, extent)
                local_task.add_done_callback(report_copy)
            try:
                domains = self._locations.placement.domains
                await _wait_for_quorum(
                    tasks, domains, compute_timeout_seconds(len(blocks)), progress
                )
            finally:
                if local_task and report_copy:
                    local_task.remove_done_callback(report_copy)
                for holder in queued_holders:
                    tasks[holder].cancel()
            copies = {name: task for name, task in tasks.items() if name not in queued_holders}
            offset += len(blocks)
        return hasher.intdigest()

    async def _write_copy(
        self,
        holder: str,
        file: OpenFile,
        offset: int,
        blocks: memoryview,
        queued_holders: set[str],
        previous: _CopyTask | None,
        is_stored: asyncio.Event,
        progress: TransferProgress,
    ) -> FedpaceError | None:
        """`is_stored` is set once any holder has stored this chunk."""
        queue, locations = self._queues[holder], self._locations
        if self._needs_failing_holder(holder, file):
            await is_stored.wait()  # Otherwise the retries of refused uploads would fill its disk.
        try:
            async with queue.admit_write(len(blocks)):
                queued_holders.remove(holder)
                try:
                    if holder == locations.node_name:
                        await locations.disk.write_blocks(file.name, offset, blocks)
                    else:
                        member = locations.get_member(holder)
                        await locations.peers.write_blocks(
                            member, file.name, offset, blocks, progress
                        )
                except UnavailableError:
                    # A holder that keeps failing must not cost one new file per append.
                    is_only_copy = len(file.holders) == 1
                    file.is_abandoned |= not queue.has_failed or (is_only_copy and offset > 0)
                    raise
        except UnavailableError as error:
            return error
        is_stored.set()
        del blocks
        return None if previous is None else await previous

    def _needs_failing_holder(self, holder: str, file: OpenFile) -> bool:
        """Return whether `holder` works, but the write counts only if a failing one recovers.

        Only for payloads, since the retry of any other append overwrites its earlier range.
        """
        working = [name for name in file.holders if not self._queues[name].has_failed]
        return (
            holder in working
            and len(working) < len(file.holders)
            and not self._locations.placement.domains.is_durable(working)
            and has_kind(file.name, "payload")
        )

    def _choose_holders(self, kind: FileKind) -> tuple[str, ...]:
        locations = self._locations
        # A full node refuses a payload itself.
        exempt_names = () if kind == "payload" else locations.list_exempt_nodes(self._is_failing)
        holders = locations.placement.choose_holders(
            kind, locations.node_name, self._is_failing, exempt_names
        )
        self.probe_failing_nodes(holders)
        return holders

    def _is_failing(self, name: str) -> bool:
        return name in self._queues and self._queues[name].is_failing()

    async def _probe_node(self, name: str) -> None:
        with contextlib.suppress(UnavailableError):
            if name == self._locations.node_name:
                self._locations.disk.space.check_free_space()
            else:
                await self._locations.peers.check_writable(self._locations.get_member(name))
            self._queues[name].has_failed = False

    def _start_task(self, coroutine: Coroutine[Any, Any, FedpaceError | None]) -> _CopyTask:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


def _report_copy(callback: Callable[[Extent], None], extent: Extent, task: _CopyTask) -> None:
    if not task.cancelled() and task.result() is None:
        callback(extent)


async def _wait_for_quorum(
    tasks: dict[str, _CopyTask],
    domains: FailureDomains,
    timeout_seconds: float,
    progress: TransferProgress,
) -> None:
    def list_stored() -> list[str]:
        return [name for name, task in tasks.items() if task.done() and task.result() is None]

    with contextlib.suppress(TimeoutError):
        async with progress.limit_time(timeout_seconds):
            while not domains.is_durable(stored := list_stored()):
                pending = {name: task for name, task in tasks.items() if not task.done()}
                if not domains.is_durable([*stored, *pending]):
                    break
                await asyncio.wait(pending.values(), return_when=asyncio.FIRST_COMPLETED)
    # Counted again: after a pause of this process, the timeout fires along with the answers.
    if domains.is_durable(stored := list_stored()):
        return
    errors = {name: task.result() for name, task in tasks.items() if task.done()}
    is_possible = domains.is_durable(name for name in tasks if errors.get(name) is None)
    pending_cause = "no answer" if is_possible else "not awaited"
    causes = "; ".join(f"{name}: {errors.get(name, pending_cause) or 'stored'}" for name in tasks)
    is_full = any(isinstance(error, DiskFullError) for error in errors.values())
    raise (DiskFullError if is_full else UnavailableError)(
        f"{len(stored)} of required_count={domains.required_count} copies were stored, in "
        f"{domains.count_domains(stored)} of {domains.required_domain_count} required failure "
        f"domains ({causes})"
    )
