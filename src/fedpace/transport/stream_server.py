"""Both ends of establishing a SocketStream: a server that accepts them, and a connect call."""

import asyncio
import heapq
import math
import resource
import socket
import ssl
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, closing, suppress
from typing import NoReturn

import structlog

from fedpace.errors import InputError
from fedpace.runtime.handler_errors import report_handler_error
from fedpace.runtime.tasks import start_supervised_task
from fedpace.transport.connection_queue import MAX_WAIT_SECONDS, ConnectionQueue
from fedpace.transport.held_requests import refuse_abandoned_requests
from fedpace.transport.resolver import resolve_host
from fedpace.transport.retransmission import lower_retransmission_timeout
from fedpace.transport.socket_stream import SocketStream

# Returns the TLS context for a connection whose ClientHello has started to arrive.
ContextSelector = Callable[[SocketStream], ssl.SSLContext]

# A reconnect burst opens 15,000 connections at once. The kernel caps this at net.core.somaxconn.
_BACKLOG = 32_768
# About 16 KB each. Further connections wait in the backlog.
_MAX_CONNECTION_COUNT = 32_768
# Left to files, peers and etcd, however many devices connect.
_RESERVED_DESCRIPTOR_COUNT = 1024
# Per iteration of the event loop. Accepting is cheap, and keeps the kernel's backlog from
# overflowing, which would delay a client by seconds without telling it.
_ACCEPT_BATCH_SIZE = 256
# Connections that start per iteration: fewer while iterations take longer than the target. An
# upload needs about 25 iterations, and a client that times out adds another handshake.
_START_COUNT_RANGE = (1, 8)
_TARGET_ITERATION_SECONDS = 0.01
_POLL_SECONDS = 0.02
# Between starts while requests are held. Those start only in idle time, which handshakes would
# otherwise fill with requests that are held too. See journal/connection-overload.md.
_HELD_REQUEST_PAUSE_SECONDS = 0.02
# At the connection limit, how often the held requests are checked for clients that have left.
_SWEEP_INTERVAL_SECONDS = 0.5
# At the connection limit, one that has had no request for this long makes room for a new one.
_MIN_IDLE_SECONDS = 5.0
# Beyond the limit, for operators' connections and those that are about to be refused.
_OPERATOR_SLOT_COUNT = 128
# After a refusal at the limit, a command's further connections do not wait for the backlog again.
_REFUSAL_SECONDS = 10.0
_HANDSHAKE_TIMEOUT_SECONDS = 60.0
# Per server. It bounds the work ahead of a replication write or a peer's handshake in the threads.
_MAX_HANDSHAKE_COUNT = 8
# A half-open connection ends after four minutes, instead of over two hours.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 120, "TCP_KEEPINTVL": 20, "TCP_KEEPCNT": 6}

_logger = structlog.get_logger()


def create_listener(host: str, port: int, port_name: str = "port") -> socket.socket:
    try:
        family = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][0]
        is_dual_stack = family == socket.AF_INET6 and socket.has_dualstack_ipv6()
        listener = socket.create_server(
            (host, port), family=family, backlog=_BACKLOG, dualstack_ipv6=is_dual_stack
        )
    except OSError as error:
        raise InputError(
            f"cannot listen on host={host} {port_name}={port}: {error.strerror}"
        ) from error
    _set_options(listener)  # Accepted connections inherit them.
    return listener


async def open_tls_stream(host: str, port: int, context: ssl.SSLContext) -> SocketStream:
    """Connect to the first address of the node `host` that accepts, or raise the last OSError."""
    loop = asyncio.get_running_loop()
    addresses = await resolve_host(host)
    for index, (family, address) in enumerate(addresses, 1):
        try:
            with ExitStack() as stack:
                stream_socket = socket.socket(family)
                stream = stack.enter_context(closing(SocketStream(stream_socket)))
                _set_options(stream_socket)
                lower_retransmission_timeout(stream_socket)
                await loop.sock_connect(stream_socket, (address, port))
                await stream.start_tls(context, host)
                await stream.finish_handshake(loop.time() + _HANDSHAKE_TIMEOUT_SECONDS)
                stack.pop_all()
                return stream
        except OSError:
            if index == len(addresses):
                raise
    raise ConnectionError(f"host={host} has no address")


def _set_options(stream_socket: socket.socket) -> None:
    stream_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # Otherwise a server would keep the connections of a peer that lost power.
    stream_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _KEEPALIVE_OPTIONS.items():
        if (option := getattr(socket, name, None)) is not None:
            stream_socket.setsockopt(socket.IPPROTO_TCP, option, value)


def _compute_connection_limit(process_count: int) -> int:
    max_count = _MAX_CONNECTION_COUNT // process_count
    descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    if descriptor_count == resource.RLIM_INFINITY:
        return max_count
    reserved_count = min(_RESERVED_DESCRIPTOR_COUNT, descriptor_count // 2)
    return min(descriptor_count - reserved_count, max_count)


async def _report_accept_error(error: OSError) -> None:
    _logger.warning("cannot accept a connection", cause=str(error))
    await asyncio.sleep(_POLL_SECONDS)


class StreamServer:
    """Runs `serve_stream` for each connection, and closes it on return or after an OSError.

    `divert_stream` sees a TLS connection before its handshake, and returns True if it took over.
    """

    def __init__(
        self,
        select_context: ContextSelector | None,
        serve_stream: Callable[[SocketStream], Awaitable[None]],
        divert_stream: Callable[[SocketStream], bool] = lambda _: False,
    ) -> None:
        self._select_context, self._serve_stream = select_context, serve_stream
        self._divert_stream = divert_stream
        self._handshake_slots = asyncio.Semaphore(_MAX_HANDSHAKE_COUNT)
        self._handshake_count, self._handshake_finished = 0, asyncio.Event()
        self._streams: dict[asyncio.Task[None], SocketStream] = {}
        self._listeners: dict[asyncio.Task[NoReturn], SocketStream] = {}
        self._next_sweep_time = 0.0
        self._blocked_time = math.inf  # Since when the backlog has not been empty at the limit.
        self._refusal_end_time = -math.inf

    def start_accepting(
        self,
        listener_socket: socket.socket,
        queue: ConnectionQueue | None = None,
        process_count: int = 1,
        has_held_requests: Callable[[], bool] = lambda: False,
    ) -> None:
        """Without a `queue`, every connection starts at once."""
        listener = SocketStream(listener_socket)
        max_count = _compute_connection_limit(process_count)
        self._listeners[
            start_supervised_task(
                "accept",
                self._accept_connections(listener.accept_socket, max_count)
                if queue is None
                else self._queue_connections(listener, queue, max_count, has_held_requests),
            )
        ] = listener

    def start_receiving(self, unix_socket: socket.socket) -> None:
        """Serve the connections whose descriptors another process sends."""
        source, max_count = SocketStream(unix_socket), _compute_connection_limit(1)
        task = start_supervised_task(
            "receive", self._accept_connections(source.receive_socket, max_count)
        )
        self._listeners[task] = source

    async def close(self, grace_seconds: float = 0.0) -> None:
        """Stop accepting, let sends in progress continue for `grace_seconds`, and cancel all."""
        for accept_task, listener in self._listeners.items():
            accept_task.cancel()
            await asyncio.wait([accept_task])
            listener.close()
        for _ in range(round(grace_seconds / _POLL_SECONDS)):
            if any(stream.is_sending for stream in self._streams.values()):
                await asyncio.sleep(_POLL_SECONDS)
        for task in self._streams:
            task.cancel()
        await asyncio.gather(*self._streams, return_exceptions=True)

    async def _accept_connections(
        self, accept_socket: Callable[[], Awaitable[socket.socket]], max_count: int
    ) -> NoReturn:
        while True:
            while len(self._streams) >= max_count:
                await asyncio.sleep(_POLL_SECONDS)
            try:
                self._start_connection(await accept_socket())
            except OSError as error:
                await _report_accept_error(error)
            await asyncio.sleep(0)

    async def _queue_connections(
        self,
        listener: SocketStream,
        queue: ConnectionQueue,
        max_count: int,
        has_held_requests: Callable[[], bool],
    ) -> NoReturn:
        (minimum_start_count, max_start_count), start_count = _START_COUNT_RANGE, 1
        # Without a handshake, a refusal costs almost as much as a start.
        if self._select_context is None:
            minimum_start_count = start_count = max_start_count
        with closing(queue):
            while True:
                if self._select_context is not None and has_held_requests():
                    await asyncio.sleep(_HELD_REQUEST_PAUSE_SECONDS)
                if queue and self._handshake_count >= 2 * _MAX_HANDSHAKE_COUNT:
                    self._handshake_finished.clear()
                    await self._handshake_finished.wait()
                elif queue:
                    start_time = time.thread_time()
                    await asyncio.sleep(0)
                    is_slow = time.thread_time() - start_time > _TARGET_ITERATION_SECONDS
                    start_count += -1 if is_slow else 1
                    start_count = min(max(start_count, minimum_start_count), max_start_count)
                elif len(self._streams) >= max_count:
                    await self._wait_at_limit(listener, queue, max_count)
                else:
                    await listener.wait_for_input(math.inf)
                count = min(_ACCEPT_BATCH_SIZE, max_count - len(self._streams) - len(queue))
                try:
                    for stream_socket in listener.accept_waiting_sockets(count):
                        queue.add_socket(stream_socket)
                except OSError as error:
                    await _report_accept_error(error)
                if self._blocked_time < math.inf and not listener.has_input():
                    self._blocked_time = math.inf
                count = min(start_count, 2 * _MAX_HANDSHAKE_COUNT - self._handshake_count)
                for stream_socket in queue.take_sockets(count):
                    self._start_connection(stream_socket)

    async def _wait_at_limit(
        self, listener: SocketStream, queue: ConnectionQueue, max_count: int
    ) -> None:
        """Free slots for the backlog. Without any, refuse it, so that an operator gets through."""
        self._free_abandoned_slots()
        now, is_blocked = (
            time.monotonic(),
            listener.has_input() and not self._close_idle_connections(),
        )
        if is_blocked:
            self._blocked_time = min(self._blocked_time, now)
        # Any other process that shares the listener would have emptied the backlog by now.
        if is_blocked and (
            now - self._blocked_time > MAX_WAIT_SECONDS or now < self._refusal_end_time
        ):
            self._refusal_end_time = now + _REFUSAL_SECONDS
            count = max_count + _OPERATOR_SLOT_COUNT - len(self._streams)
            try:
                for stream_socket in listener.accept_waiting_sockets(count):
                    queue.add_socket(stream_socket)
            except OSError as error:
                await _report_accept_error(error)
        await asyncio.sleep(_POLL_SECONDS)
        for stream_socket in queue.take_urgent_sockets():
            self._start_connection(stream_socket)

    def _close_idle_connections(self) -> bool:
        """Close those that have been idle longest, and return whether there were any."""
        last_time, streams = asyncio.get_running_loop().time() - _MIN_IDLE_SECONDS, self._streams
        tasks = [task for task, stream in streams.items() if stream.idle_time <= last_time]
        for task in heapq.nsmallest(_ACCEPT_BATCH_SIZE, tasks, lambda key: streams[key].idle_time):
            task.cancel()
        return bool(tasks)

    def _free_abandoned_slots(self) -> None:
        if time.monotonic() >= self._next_sweep_time:
            refuse_abandoned_requests(self._streams)
            self._next_sweep_time = time.monotonic() + _SWEEP_INTERVAL_SECONDS

    def _start_connection(self, stream_socket: socket.socket) -> None:
        stream = SocketStream(stream_socket)
        task = asyncio.create_task(self._serve_connection(stream))
        self._streams[task] = stream
        task.add_done_callback(self._close_stream)

    async def _serve_connection(self, stream: SocketStream) -> None:
        try:
            with suppress(OSError):
                if self._select_context is not None:
                    await self._perform_handshake(stream, self._select_context)
                await self._serve_stream(stream)
        except Exception as error:
            report_handler_error("connection", error)

    async def _perform_handshake(
        self, stream: SocketStream, select_context: ContextSelector
    ) -> None:
        deadline = asyncio.get_running_loop().time() + _HANDSHAKE_TIMEOUT_SECONDS
        await stream.wait_for_input(deadline)
        if self._divert_stream(stream):
            raise ConnectionAbortedError("another process serves the connection")
        stream.idle_time = math.inf
        self._handshake_count += 1
        try:
            async with self._handshake_slots:
                if stream.is_closed_by_peer():
                    raise ConnectionResetError("the client left before its handshake")
                await stream.start_tls(select_context(stream))
        finally:
            self._handshake_count -= 1
            self._handshake_finished.set()
        await stream.finish_handshake(deadline)

    def _close_stream(self, task: asyncio.Task[None]) -> None:
        self._streams.pop(task).close()
