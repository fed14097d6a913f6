"""The ledger process's side of the workers: it starts, polls, replaces and stops them.

All workers accept from one listening socket. A busy, paused or dead worker therefore takes no new
connection, and none that waits in the backlog is lost with it.
"""

import asyncio
import itertools
import os
import socket
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from typing import NoReturn

import structlog

from fedpace.errors import FedpaceError, InputError, InvariantError, UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.runtime.child_process import ChildProcess
from fedpace.runtime.cores import get_core_count
from fedpace.runtime.fork_server import ForkServer
from fedpace.runtime.handler_errors import report_handler_error
from fedpace.server.activity import Activity
from fedpace.server.config import MAX_WORKER_COUNT, NodeConfig
from fedpace.server.workers import calls
from fedpace.server.workers.worker import WorkerConfig, run_worker
from fedpace.transport.calls import Call
from fedpace.transport.channel import SocketChannel

WORKER_COUNT_VARIABLE = "FEDPACE_WORKER_COUNT"
# The ledger process is the limit beyond this; see journal/worker-processes.md.
_MAX_AUTOMATIC_COUNT = 16
_POLL_SECONDS = 0.25
# A worker that answers no poll for this many intervals is killed: after the first number if it has
# used no CPU time either. Counting intervals, not seconds, keeps a pause of the whole node from
# counting against its workers.
_MAX_IDLE_POLL_COUNT, _MAX_MISSED_POLL_COUNT = 40, 480
_RESTART_DELAY_SECONDS = 0.2
_STOP_TIMEOUT_SECONDS = 2.0

_logger = structlog.get_logger()


def choose_worker_count(config: NodeConfig) -> int:
    """Return 0 where the ledger process serves the connections itself."""
    if config.worker_count is not None:
        return config.worker_count
    if text := os.environ.get(WORKER_COUNT_VARIABLE):
        if not text.isdecimal() or int(text) > MAX_WORKER_COUNT:
            raise InputError(
                f"{WORKER_COUNT_VARIABLE} must be from 0 to {MAX_WORKER_COUNT}, got {text!r}"
            )
        return int(text)
    host = config.get_own_member().host
    core_count = get_core_count() // sum(member.host == host for member in config.members)
    # Workers have a lower priority than the ledger process, the sums and etcd, and use the rest.
    return min(core_count, _MAX_AUTOMATIC_COUNT) if core_count > 1 else 0


@dataclass
class _Worker:
    process: ChildProcess
    channel: SocketChannel
    replica_socket: socket.socket
    report: calls.WorkerReport | None = None
    missed_poll_count: int = 0


class WorkerSupervisor:
    def __init__(
        self,
        fork_server: ForkServer,
        config: WorkerConfig,
        store: ExtentStore,
        activity: Activity,
    ) -> None:
        self._fork_server, self._config, self._store = fork_server, config, store
        self._activity = activity
        self._handler_sources: list[Callable[[SocketChannel], None]] = []
        self._workers: dict[int, _Worker] = {}
        self._connection_numbers = itertools.count()
        self._is_draining = False

    async def run(self, listener: socket.socket, shared_descriptor: int) -> None:
        async with asyncio.TaskGroup() as group:
            for index in range(self._config.worker_count):
                group.create_task(self._supervise_worker(index, listener, shared_descriptor))

    def add_handlers(self, add_handlers: Callable[[SocketChannel], None]) -> None:
        """Serve further calls, of the running workers and of later ones."""
        self._handler_sources.append(add_handlers)
        for worker in self._workers.values():
            add_handlers(worker.channel)

    def pass_replica_connection(self, descriptor: int) -> bool:
        """Give a copy of the descriptor to a worker. Return False if none is responsive."""
        workers = [item for item in self._workers.values() if item.missed_poll_count < 4]
        if not workers:
            return False
        worker = workers[next(self._connection_numbers) % len(workers)]
        try:
            socket.send_fds(worker.replica_socket, [b"\0"], [descriptor])
        except OSError:
            return False
        return True

    async def drain_requests(self) -> None:
        self._is_draining = True
        await self._call_workers(calls.DRAIN_WORKER)

    async def finish_responses(self) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._call_workers(calls.STOP_WORKER), _STOP_TIMEOUT_SECONDS)

    async def _call_workers(self, call: Call[None, None]) -> None:
        results = (worker.channel.call(call, None) for worker in self._workers.values())
        await asyncio.gather(*results, return_exceptions=True)

    async def _supervise_worker(
        self, index: int, listener: socket.socket, shared_descriptor: int
    ) -> None:
        while not self._is_draining:
            try:
                await self._run_worker(index, listener, shared_descriptor)
            except (FedpaceError, OSError) as error:
                if not self._fork_server.is_running():
                    raise FedpaceError("the process that starts workers has ended") from error
                _logger.error("worker failed", index=index, cause=str(error))
                self._activity.worker_restart_count += 1
            await asyncio.sleep(_RESTART_DELAY_SECONDS)

    async def _run_worker(
        self, index: int, listener: socket.socket, shared_descriptor: int
    ) -> NoReturn:
        with ExitStack() as stack:
            own_socket, worker_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
            stack.enter_context(own_socket).setblocking(False)
            with worker_socket:
                process = await asyncio.to_thread(
                    self._fork_server.start_process,
                    "fedpace-worker",
                    run_worker,
                    self._config,
                    descriptors=[listener.fileno(), worker_socket.fileno(), shared_descriptor],
                )
            stack.enter_context(closing(process))
            _logger.info("worker started", index=index, process_id=process.process_id)
            channel = stack.enter_context(closing(SocketChannel()))
            channel.add_handler(calls.RECORD_WRITE, self._record_write)
            channel.add_handler(calls.STOP_NODE, _stop_node)
            for add_handlers in self._handler_sources:
                add_handlers(channel)
            worker = self._workers[index] = _Worker(process, channel, own_socket)
            stack.callback(self._workers.pop, index)
            await channel.connect(socket.socket(fileno=os.dup(process.connection.fileno())))
            while True:
                await self._poll_worker(worker)
                await asyncio.wait([channel.closed], timeout=_POLL_SECONDS)

    async def _poll_worker(self, worker: _Worker) -> None:
        allocator = self._store.writer.allocator
        numbers = (allocator.incarnation, allocator.minimum_number) if allocator else (0, 0)
        poll = *numbers, self._store.locations.disk.space.checkpoint_bytes
        call = asyncio.create_task(worker.channel.call(calls.POLL_WORKER, poll))
        cpu_seconds, idle_count = None, 0
        try:
            while not (await asyncio.wait([call], timeout=_POLL_SECONDS))[0]:
                worker.missed_poll_count += 1
                previous_seconds, cpu_seconds = cpu_seconds, worker.process.read_cpu_seconds()
                idle_count = idle_count + 1 if cpu_seconds == previous_seconds else 0
                if (
                    idle_count >= _MAX_IDLE_POLL_COUNT
                    or worker.missed_poll_count >= _MAX_MISSED_POLL_COUNT
                ):
                    seconds = worker.missed_poll_count * _POLL_SECONDS
                    raise UnavailableError(f"it did not answer for {seconds:g} s, and was killed")
        finally:
            call.cancel()
        report = call.result()
        worker.report, worker.missed_poll_count = report, 0
        self._store.status.write_error_count += report.write_error_count
        self._activity.refusal_counts.update(report.refusal_counts)
        for route_name, status, count in report.response_counts:
            self._activity.response_counts[route_name, status] += count
        self._merge_reports()

    def _merge_reports(self) -> None:
        """Close only the file numbers that every process has left, and move idle ones forward.

        This affects only progress. The state machine ignores a segment in a closed file.
        """
        writer, reports = self._store.writer, [item.report for item in self._workers.values()]
        writer.other_failing_nodes = {
            name for item in reports if item for name in item.failing_nodes
        }
        if (allocator := writer.allocator) is None:
            return
        current = [item for item in reports if item and item.incarnation == allocator.incarnation]
        numbers = (report.unused_file_number for report in current)
        allocator.skip_numbers(max([allocator.unused_payload_number, *numbers]))
        allocator.finish_lagging_file(len(reports))
        is_complete = len(current) == len(reports)
        allocator.max_closed_number = (
            min(report.closed_file_number for report in current) if is_complete else 0
        )

    def _record_write(self, write: tuple[str, int, int]) -> None:
        disk = self._store.locations.disk
        disk.record_write(*write)
        disk.space.written_bytes += write[2]
        disk.count_new_blocks(write[0], write[2])


def _stop_node(message: str) -> None:
    report_handler_error("worker", InvariantError(message))
