"""Named calls between nodes, over mutual TLS. Bodies are opaque bytes.

A connection carries one call at a time, so a large or slow call delays no other. Nothing is
retried. A handler runs to its end even if the caller has given up.
"""

import asyncio
import contextlib
import socket
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Sequence

from fedpace.errors import InvariantError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.model.encoding import ByteBuffer
from fedpace.runtime.handler_errors import report_handler_error
from fedpace.transport.openssl import prefer_aes_128
from fedpace.transport.peer_connection import MAX_NAME_BYTES, Message, receive_message, send_message
from fedpace.transport.peer_identity import InstallationIdentity, check_node_name
from fedpace.transport.progress import TransferProgress
from fedpace.transport.retransmission import lower_retransmission_timeout
from fedpace.transport.send_monitor import SendMonitor
from fedpace.transport.socket_stream import SocketStream
from fedpace.transport.stream_server import StreamServer, create_listener, open_tls_stream
from fedpace.transport.tls import ReloadingContext, TlsFiles

PeerHandler = Callable[[bytes], Awaitable[bytes]]
# Takes the body in aligned memory, which it may keep.
BufferHandler = Callable[[memoryview], Awaitable[ByteBuffer]]

_RESULT_NAME, _ERROR_NAME = "result", "error"
_IDENTITY_CALL_NAME = "identity"
_MAX_IDLE_SECONDS = 60.0
_SPARE_CONNECTION_TIMEOUT_SECONDS = 10.0
# A client that only writes replicas offers this ALPN name. It is legible before the handshake, so
# the server can pass the connection to a worker. Release 0.1.0 ignores it.
_REPLICA_PROTOCOL = "fedpace-replica"


class PeerStoppedError(UnavailableError):
    """The peer's host refused the connection, so the peer's process has probably stopped."""


class PeerServer:
    def __init__(
        self, host: str, port: int, tls: TlsFiles, identity: InstallationIdentity | None = None
    ) -> None:
        self._host, self._port, self._tls = host, port, tls
        self._identity = identity or InstallationIdentity()
        self._handlers: dict[str, BufferHandler] = {_IDENTITY_CALL_NAME: self._encode_identity}
        self._server: StreamServer | None = None
        # Takes a connection's descriptor, and returns whether another process now serves it.
        self.pass_replica_connection: Callable[[int], bool] = lambda _: False

    def add_handler(self, name: str, handler: PeerHandler) -> None:
        """Serve calls of `name`. A FedpaceError from `handler` is reported to the caller."""
        self.add_buffer_handler(name, lambda body: handler(bytes(body)))

    def add_buffer_handler(self, name: str, handler: BufferHandler) -> None:
        """As `add_handler`, without a copy of the body."""
        if len(name.encode()) > MAX_NAME_BYTES:
            raise InvariantError(f"name={name!r} is longer than {MAX_NAME_BYTES} bytes")
        self._handlers[name] = handler

    async def start(self) -> None:
        listener = create_listener(self._host, self._port, "peer_port")
        lower_retransmission_timeout(listener)
        self._create_server().start_accepting(listener)

    def receive_replica_connections(self, unix_socket: socket.socket) -> None:
        """Instead of `start`: serve the connections that `pass_replica_connection` passes."""
        self._create_server().start_receiving(unix_socket)

    async def close(self) -> None:
        if (server := self._server) is not None:
            self._server = None
            await server.close()

    async def _encode_identity(self, _: memoryview) -> bytes:
        return self._identity.encode_addresses()

    def _create_context(self) -> ssl.SSLContext:
        context = self._tls.create_context(ssl.Purpose.CLIENT_AUTH)
        context.num_tickets = 0  # No client resumes sessions.
        prefer_aes_128(context)
        return context

    def _create_server(self) -> StreamServer:
        context = ReloadingContext(self._tls, self._create_context)
        self._server = StreamServer(
            lambda _: context.get_current(), self._serve_connection, self._divert_connection
        )
        return self._server

    def _divert_connection(self, connection: SocketStream) -> bool:
        is_replica = _REPLICA_PROTOCOL.encode() in connection.peek_bytes()
        return is_replica and self.pass_replica_connection(connection.get_descriptor())

    async def _serve_connection(self, connection: SocketStream) -> None:
        while True:
            await self._answer_call(connection, await receive_message(connection))

    async def _answer_call(self, connection: SocketStream, request: Message) -> None:
        try:
            if request.name not in self._handlers:
                raise UnavailableError("no such handler")
            name, body = _RESULT_NAME, await self._handlers[request.name](request.body)
        except Exception as error:
            report_handler_error(request.name, error)
            name, body = _ERROR_NAME, str(error).encode()
        await send_message(connection, name, [body])


class PeerClient:
    """It sends a call only on a connection on which the member has proved its identity."""

    def __init__(
        self,
        tls: TlsFiles,
        identity: InstallationIdentity | None = None,
        *,
        writes_replicas: bool = False,
    ) -> None:
        self.identity = identity or InstallationIdentity()
        self._context = ReloadingContext(tls, lambda: _create_client_context(tls, writes_replicas))
        # Each idle connection and the end of its last call, oldest first.
        self._pools: defaultdict[Member, deque[tuple[SocketStream, float]]] = defaultdict(deque)
        self._spare_tasks: dict[Member, asyncio.Task[None]] = {}
        self.send_monitor = SendMonitor()

    async def call(
        self, member: Member, name: str, body: bytes, *, timeout_seconds: float
    ) -> bytes:
        """Return the handler's result. After UnavailableError it may or may not have run."""
        return bytes(await self.call_with_buffers(member, name, [body], timeout_seconds))

    async def call_with_buffers(
        self,
        member: Member,
        name: str,
        parts: Sequence[ByteBuffer],
        timeout_seconds: float,
        progress: TransferProgress | None = None,
    ) -> memoryview:
        """As `call`, without copies of the body's `parts` or of the result.

        With `progress`, the call continues beyond `timeout_seconds` until that has stalled.
        """
        try:
            async with (progress.limit_time if progress else asyncio.timeout)(timeout_seconds):
                reply = await self._exchange_messages(member, name, parts, progress)
        except OSError as error:
            if isinstance(error, ConnectionError | ssl.SSLEOFError):
                # If the peer's machine restarted, each of these would fail one more call.
                self._close_idle_connections(member, 0.0)
            elif isinstance(error, TimeoutError) and member not in self._spare_tasks:
                self._spare_tasks[member] = asyncio.create_task(self._open_spare_connection(member))
            cause = str(error) or f"no answer within timeout_seconds={timeout_seconds}"
            is_stopped = isinstance(error, ConnectionRefusedError)
            error_type = PeerStoppedError if is_stopped else UnavailableError
            raise error_type(f"{name} on node={member.name} failed: {cause}") from error
        if reply.name != _RESULT_NAME:
            cause = str(reply.body, "utf-8", "replace")
            raise UnavailableError(f"{name} on node={member.name} failed: {cause}")
        return reply.body

    async def close(self) -> None:
        for task in self._spare_tasks.values():
            task.cancel()
        await asyncio.gather(*self._spare_tasks.values(), return_exceptions=True)
        for member in self._pools:
            self._close_idle_connections(member, 0.0)

    async def _exchange_messages(
        self,
        member: Member,
        name: str,
        parts: Sequence[ByteBuffer],
        progress: TransferProgress | None,
    ) -> Message:
        connection = await self._take_connection(member)
        byte_count, read_info = sum(map(len, parts)), connection.read_tcp_info
        try:
            with (
                self.send_monitor.measure_send(member.name, byte_count, read_info),
                progress.observe_connection(read_info) if progress else contextlib.nullcontext(),
            ):
                await send_message(connection, name, parts)
                reply = await receive_message(connection)
        except BaseException:
            connection.close()  # Its next message would be this call's late reply.
            raise
        self._pools[member].append((connection, time.monotonic()))
        return reply

    async def _take_connection(self, member: Member) -> SocketStream:
        self._close_idle_connections(member, _MAX_IDLE_SECONDS)
        while self._pools[member]:
            connection, _ = self._pools[member].pop()
            if connection.is_idle():
                return connection
            connection.close()
        return await self._open_connection(member)

    async def _open_connection(self, member: Member) -> SocketStream:
        context = self._context.get_current()
        connection = await open_tls_stream(member.host, member.peer_port, context)
        try:
            check_node_name(connection.get_peer_subject(), member.name)
            await send_message(connection, _IDENTITY_CALL_NAME, [])
            reply = await receive_message(connection)
            if reply.name == _RESULT_NAME:  # Releases through 0.2.0 have no such handler.
                self.identity.check_addresses(reply.body)
        except BaseException:
            connection.close()
            raise
        return connection

    async def _open_spare_connection(self, member: Member) -> None:
        """A call on a new connection takes four round trips, and may never fit its timeout."""
        try:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(_SPARE_CONNECTION_TIMEOUT_SECONDS):
                    connection = await self._open_connection(member)
                self._pools[member].append((connection, time.monotonic()))
        finally:
            del self._spare_tasks[member]

    def _close_idle_connections(self, member: Member, idle_seconds: float) -> None:
        pool = self._pools[member]
        while pool and time.monotonic() - pool[0][1] >= idle_seconds:
            pool.popleft()[0].close()


def _create_client_context(tls: TlsFiles, writes_replicas: bool) -> ssl.SSLContext:
    context = tls.create_context(ssl.Purpose.SERVER_AUTH)
    if writes_replicas:
        context.set_alpn_protocols([_REPLICA_PROTOCOL])
    return context
