"""A worker process: TLS, HTTP, downloads, uploads up to their segment, and peers' replicas.

It holds no ledger state beyond the view, and gives no receipt, ledger refusal or check-in answer
of its own. Killing it loses only requests that were not answered yet.
"""

import asyncio
import mmap
import os
import socket
from collections.abc import Awaitable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any

import msgspec
import uvloop

from fedpace.errors import InvariantError
from fedpace.extents.store import ExtentStore
from fedpace.model.encoding import get_max_payload_length
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.runtime.allocator import release_memory_periodically
from fedpace.runtime.loop_errors import log_loop_error
from fedpace.server.activity import Activity
from fedpace.server.authentication import Authenticator
from fedpace.server.backpressure import WorkerBackpressure
from fedpace.server.config import NodeConfig
from fedpace.server.directory import NodeDirectory
from fedpace.server.http.extent_messages import EXTENTS_PATTERN
from fedpace.server.http.response_tracker import ResponseTracker
from fedpace.server.http.routing import Route, Router, get_model_prefix
from fedpace.server.ingest.spool_files import SpoolFiles
from fedpace.server.ingest.uploads import UPDATE_PATTERN, Ingest
from fedpace.server.replica.view import SharedValues, View, ViewReader
from fedpace.server.workers import calls
from fedpace.server.workers.check_ins import CHECK_IN_PATTERN, CheckInEndpoint
from fedpace.server.workers.download_cache import DownloadCache
from fedpace.server.workers.forwarding import Forwarder
from fedpace.server.workers.local_extents import LocalExtents
from fedpace.transport.channel import SocketChannel
from fedpace.transport.http.messages import Request, Response
from fedpace.transport.http.server import serve_http
from fedpace.transport.link_signal import LinkSignal
from fedpace.transport.peer_identity import InstallationIdentity
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.socket_stream import SocketStream
from fedpace.transport.tls import TlsFiles

# The ledger process, etcd and the sums then get a core first, so versions stay on time and a
# restarted node catches up. More would starve the devices; see journal/bugs/slow-restore.md.
_NICENESS = 5
# Every frame costs the ledger process about 50 microseconds, whatever its size. So all workers
# together send at most this many per second, on average.
_MAX_FRAME_RATE, _MINIMUM_FRAME_INTERVAL_SECONDS = 2000, 0.002


@dataclass(frozen=True)
class WorkerConfig:
    directory: NodeDirectory
    node: NodeConfig
    model_name: str
    tensors: tuple[TensorSpec, ...]
    worker_count: int


def run_worker(
    connection: Connection,
    listener_descriptor: int,
    replica_descriptor: int,
    shared_descriptor: int,
    config: WorkerConfig,
) -> None:
    """`replica_descriptor` delivers the connections on which peers write replicas."""
    os.nice(_NICENESS)
    SocketStream.uses_threads = False

    async def run() -> None:
        shared = SharedValues.from_buffer(mmap.mmap(shared_descriptor, 0))
        await _Worker(config, shared).serve_connections(
            socket.socket(fileno=os.dup(connection.fileno())),
            socket.socket(fileno=listener_descriptor),
            socket.socket(fileno=replica_descriptor),
        )

    uvloop.run(run())


class _Worker:
    def __init__(self, config: WorkerConfig, shared: SharedValues) -> None:
        self._config, self._schema = config, ModelSchema(config.tensors)
        node, directory = config.node, config.directory
        self._tls, self._activity = TlsFiles(directory.credentials_directory), Activity()
        self._ledger = ledger = SocketChannel(
            max(config.worker_count / _MAX_FRAME_RATE, _MINIMUM_FRAME_INTERVAL_SECONDS)
        )
        self._reader = ViewReader(ledger, shared, self._apply_view)
        self._backpressure = WorkerBackpressure(shared)
        self._peer_server = peer_client = None
        self._identity = InstallationIdentity(node.members)
        if node.get_voters():
            self._peer_server = PeerServer("", 0, self._tls, self._identity)
            peer_client = PeerClient(self._tls, self._identity, writes_replicas=True)
        send_monitor = peer_client.send_monitor if peer_client else None
        self._link_signal = LinkSignal(shared.link, send_monitor, config.worker_count)
        self._store = ExtentStore(
            directory.files_directory,
            node_name=node.name,
            members={member.name: member for member in node.members},
            config=node.storage,
            peer_server=self._peer_server,
            peer_client=peer_client,
        )
        self._store.locations.disk.on_write = lambda *write: ledger.notify(
            calls.RECORD_WRITE, write
        )
        authenticator = Authenticator(directory.credentials_directory)
        self._router, self._forwarder = Router(self._activity), Forwarder(ledger)
        window = self._router.window
        memory_bytes = node.limits.upload_memory_bytes // config.worker_count
        self._ingest = Ingest(
            self._schema,
            msgspec.structs.replace(node.limits, upload_memory_bytes=memory_bytes),
            authenticator,
            self._reader,
            self._store,
            SpoolFiles(directory.spool_directory),
            ledger,
            is_in_worker=True,
            window=window,
        )
        self._downloads = DownloadCache(
            authenticator, self._reader, ledger, node.limits, config.worker_count
        )
        self._check_ins = CheckInEndpoint(self._schema, authenticator, self._reader, ledger, window)
        self._extents = LocalExtents(
            self._store.locations.disk, self._forwarder, self._store.background_window
        )
        self._responses = ResponseTracker(self._handle_request)
        self._is_open, self._reported_error_count = False, 0
        ledger.add_handler(calls.POLL_WORKER, self._build_report)
        ledger.add_handler(calls.DRAIN_WORKER, self._drain_requests)
        ledger.add_handler(calls.STOP_WORKER, self._finish_responses)

    async def serve_connections(
        self, ledger_socket: socket.socket, listener: socket.socket, replica_socket: socket.socket
    ) -> None:
        asyncio.get_running_loop().set_exception_handler(self._handle_loop_error)
        async with asyncio.TaskGroup() as group:
            self._http_task = group.create_task(self._serve_http(listener))
            group.create_task(self._run_ingest())
            group.create_task(self._backpressure.run())
            group.create_task(release_memory_periodically())
            await self._ledger.connect(ledger_socket)
            if self._peer_server is not None:
                self._peer_server.receive_replica_connections(replica_socket)
            windows = self._router.window, self._store.background_window
            group.create_task(self._link_signal.control_windows(*windows))
            await self._ledger.closed
            os._exit(0)

    async def _run_ingest(self) -> None:
        try:
            await self._ingest.run()
        except* InvariantError as errors:
            await self._ledger.call(calls.STOP_NODE, str(errors.exceptions[0]))

    async def _serve_http(self, listener: socket.socket) -> None:
        await serve_http(
            self._responses.handle_request,
            listener,
            tls=self._tls if self._config.node.is_tls_enabled() else None,
            max_discard_bytes=get_max_payload_length(self._schema),
            ticket_key=self._reader.shared.ticket_key,
            process_count=self._config.worker_count,
            on_refusal=self._activity.record_refused_connection,
            has_held_requests=self._router.has_held_requests,
        )

    def _handle_request(self, request: Request) -> Awaitable[Response]:
        return (
            self._dispatch_request(request)
            if self._is_open
            else self._handle_early_request(request)
        )

    async def _handle_early_request(self, request: Request) -> Response:
        """Answer `request` after reading the view, which has the routes once the node serves."""
        await self._reader.read_view()
        return await self._dispatch_request(request)

    def _dispatch_request(self, request: Request) -> Awaitable[Response]:
        if (endpoint := self._router.find_endpoint(request)) is not None:
            return self._router.handle_request(request, endpoint)
        return self._forwarder.forward_request(request)

    def _apply_view(self, view: View) -> None:
        self._downloads.clear()
        self._identity.set_members(view.members.values())
        self._store.set_members(view.members, view.absent_nodes, view.lost_domains)
        allocator = self._store.writer.allocator
        if view.incarnation and (allocator is None or allocator.incarnation != view.incarnation):
            self._store.start_writing(view.incarnation).skip_numbers(view.minimum_file_number)
        if allocator := self._store.writer.allocator:
            allocator.set_erasure_age(view.erase_after_seconds)
        if view.download_patterns and not self._is_open:
            self._is_open = True
            prefix = get_model_prefix(self._config.model_name)
            routes = [
                Route(
                    "check_in", prefix + CHECK_IN_PATTERN, {"GET": self._check_ins.handle_check_in}
                ),
                Route("update", prefix + UPDATE_PATTERN, {"PUT": self._ingest.handle_upload}),
                Route("extents", prefix + EXTENTS_PATTERN, {"POST": self._extents.handle_request}),
            ]
            for name, pattern in view.download_patterns:
                handlers = {"GET": self._downloads.handle_download}
                routes.append(Route(name, pattern, handlers, is_immutable=True))
            self._router.open_routes(routes, self._backpressure.is_limiting_requests)

    async def _build_report(self, poll: calls.Poll) -> calls.WorkerReport:
        await self._reader.read_view()
        store, activity, allocator = self._store, self._activity, self._store.writer.allocator
        if allocator is not None and allocator.incarnation == poll[0]:
            allocator.skip_numbers(poll[1])
            allocator.finish_lagging_file(self._config.worker_count)
        store.locations.disk.space.checkpoint_bytes = poll[2]
        store.writer.probe_failing_nodes()
        report = calls.WorkerReport(
            incarnation=allocator.incarnation if allocator else 0,
            closed_file_number=allocator.close_payload_files() if allocator else 0,
            unused_file_number=allocator.unused_payload_number if allocator else 0,
            failing_nodes=store.writer.list_failing_nodes(),
            write_error_count=store.status.write_error_count - self._reported_error_count,
            response_counts=[(*key, count) for key, count in activity.response_counts.items()],
            refusal_counts=dict(activity.refusal_counts),
        )
        self._reported_error_count = store.status.write_error_count
        activity.response_counts.clear()
        activity.refusal_counts.clear()
        return report

    async def _drain_requests(self, _: None) -> None:
        self._is_open = True  # No later view may open the routes.
        await self._router.drain_requests()
        await self._responses.wait_until_sent()

    async def _finish_responses(self, _: None) -> None:
        self._http_task.cancel()
        await asyncio.wait([self._http_task])
        await self._store.writer.close()

    def _handle_loop_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if isinstance(error := context.get("exception"), InvariantError):
            self._ledger.notify(calls.STOP_NODE, str(error))
        else:
            log_loop_error(loop, context)
