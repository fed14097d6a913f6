"""Serves a node's device port: in worker processes, or on a small machine in the ledger process."""

import asyncio
import ctypes
import mmap
import os
from collections.abc import Callable
from contextlib import AsyncExitStack

from fedpace.extents.store import ExtentStore
from fedpace.model.encoding import get_max_payload_length
from fedpace.runtime.fork_server import ForkServer
from fedpace.runtime.shared_memory import create_shared_memory
from fedpace.server.activity import Activity
from fedpace.server.config import NodeConfig
from fedpace.server.directory import NodeDirectory
from fedpace.server.http.rate_limit import RateLimiter
from fedpace.server.http.response_tracker import ResponseTracker
from fedpace.server.http.routing import Route, Router
from fedpace.server.replica.replica import Replica
from fedpace.server.replica.view import SharedValues, ViewReader, ViewWriter
from fedpace.server.workers.calls import COUNT_REQUEST
from fedpace.server.workers.forwarding import ForwardingServer
from fedpace.server.workers.pool import WorkerSupervisor, choose_worker_count
from fedpace.server.workers.worker import WorkerConfig
from fedpace.transport.channel import Channel, SocketChannel
from fedpace.transport.http.server import serve_http
from fedpace.transport.http.ticket_keys import rotate_ticket_key
from fedpace.transport.link_signal import control_receive_buffers
from fedpace.transport.peers import PeerServer
from fedpace.transport.stream_server import create_listener
from fedpace.transport.tls import TlsFiles


class FrontEnd:
    """Requests are refused from `start_listening` until `open_routes`."""

    reader: ViewReader

    def __init__(
        self, directory: NodeDirectory, config: NodeConfig, fork_server: ForkServer | None
    ) -> None:
        self._directory, self._config, self.fork_server = directory, config, fork_server
        self.worker_count = choose_worker_count(config) if fork_server else 0
        self.activity, self.rate_limiter = Activity(), RateLimiter(config.limits)
        self.channel = Channel()  # For the requests that the ledger process receives itself.
        self._router = Router(self.activity)
        self.window = self._router.window
        self._responses = ResponseTracker(self._router.handle_request)
        self._pool: WorkerSupervisor | None = None

    def start_listening(
        self,
        replica: Replica,
        store: ExtentStore,
        peer_server: PeerServer | None,
        stack: AsyncExitStack,
        group: asyncio.TaskGroup,
    ) -> None:
        config, state, shared = self._config, replica.state, SharedValues()
        listener = create_listener(config.get_bind_host(), config.get_own_member().port)
        stack.enter_context(listener)
        if self.fork_server is not None and self.worker_count:
            stack.callback(
                os.close, descriptor := create_shared_memory(ctypes.sizeof(SharedValues))
            )
            shared = SharedValues.from_buffer(mmap.mmap(descriptor, 0))
            worker_config = WorkerConfig(
                self._directory,
                config,
                state.model_name,
                state.schema.tensors,
                self.worker_count,
            )
            self._pool = WorkerSupervisor(self.fork_server, worker_config, store, self.activity)
            self._pool.add_handlers(self._add_worker_handlers)
            group.create_task(self._pool.run(listener, descriptor))
            if peer_server is not None:
                peer_server.pass_replica_connection = self._pool.pass_replica_connection
        else:
            tls = TlsFiles(self._directory.credentials_directory)
            group.create_task(
                serve_http(
                    self._responses.handle_request,
                    listener,
                    tls=tls if config.is_tls_enabled() else None,
                    max_discard_bytes=get_max_payload_length(state.schema),
                    ticket_key=shared.ticket_key,
                    on_refusal=self.activity.record_refused_connection,
                    has_held_requests=self._router.has_held_requests,
                )
            )
        group.create_task(control_receive_buffers(listener, shared.link))
        shared.ticket_key.randomize_bytes()
        group.create_task(rotate_ticket_key(shared.ticket_key))
        self._view_writer = ViewWriter(replica, store, shared)
        self._view_writer.add_handlers(self.channel)
        self.reader = ViewReader(self.channel, shared)

    def open_routes(self, routes: list[Route], *handler_sources: Callable[[Channel], None]) -> None:
        """Each of `handler_sources` adds its handlers to the channel of every process."""
        for add_handlers in handler_sources:
            add_handlers(self.channel)
            if self._pool is not None:
                self._pool.add_handlers(add_handlers)
        self._router.open_routes(routes, lambda: self.reader.shared.is_limiting_requests)
        self._view_writer.set_download_patterns(
            [(route.name, route.pattern) for route in routes if route.is_immutable]
        )

    async def drain_requests(self) -> None:
        """Send new requests elsewhere, and return when those in progress have been answered."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._router.drain_requests())
            if self._pool is not None:
                group.create_task(self._pool.drain_requests())
        await self._responses.wait_until_sent()

    async def finish_responses(self) -> None:
        if self._pool is not None:
            await self._pool.finish_responses()

    def _add_worker_handlers(self, channel: SocketChannel) -> None:
        self._view_writer.add_handlers(channel)
        ForwardingServer(channel, self._router)
        channel.add_handler(COUNT_REQUEST, self.rate_limiter.count_request)
