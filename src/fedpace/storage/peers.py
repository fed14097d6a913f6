"""Named calls between nodes, over mutual TLS. Bodies are opaque bytes.

A connection carries one call at a time, so a large or slow call delays no other. Nothing is
retried. A handler runs to its end even if the caller has given up.
"""

import asyncio
import contextlib
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Sequence

import structlog

from fedpace.errors import FedpaceError, InputError, InvariantError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.model.encoding import ByteBuffer
from fedpace.storage.peer_connection import MAX_NAME_BYTES, Message, PeerConnection
from fedpace.storage.tls import TlsFiles

PeerHandler = Callable[[bytes], Awaitable[bytes]]
# Takes the body in aligned memory, which it may keep.
BufferHandler = Callable[[memoryview], Awaitable[ByteBuffer]]

_logger = structlog.get_logger()

_RESULT_NAME, _ERROR_NAME = "result", "error"
_MAX_IDLE_SECONDS = 60.0


class PeerServer:
    def __init__(self, host: str, port: int, tls: TlsFiles) -> None:
        self._host, self._port, self._tls = host, port, tls
        self._handlers: dict[str, BufferHandler] = {}
        self._server: asyncio.Server | None = None
        self._tasks: dict[asyncio.Task[None], PeerConnection] = {}

    def add_handler(self, name: str, handler: PeerHandler) -> None:
        """Serve calls of `name`. A FedpaceError from `handler` is reported to the caller."""
        self.add_buffer_handler(name, lambda body: handler(bytes(body)))

    def add_buffer_handler(self, name: str, handler: BufferHandler) -> None:
        """As `add_handler`, without a copy of the body."""
        if len(name.encode()) > MAX_NAME_BYTES:
            raise InvariantError(f"name={name!r} is longer than {MAX_NAME_BYTES} bytes")
        self._handlers[name] = handler

    async def start(self) -> None:
        context = self._tls.create_context(ssl.Purpose.CLIENT_AUTH)
        # No client resumes sessions, and uvloop logs an error for each ticket that it cannot send
        # to a client that has already given up.
        context.num_tickets = 0
        try:
            self._server = await asyncio.get_running_loop().create_server(
                lambda: PeerConnection(self._accept_connection),
                self._host,
                self._port,
                ssl=context,
                backlog=1024,
            )
        except OSError as error:
            raise InputError(
                f"cannot listen on host={self._host} peer_port={self._port}: {error.strerror}"
            ) from error

    async def close(self) -> None:
        if self._server is not None:
            self._server.close()
            self._server = None
        for task, connection in self._tasks.items():
            task.cancel()
            connection.close()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _accept_connection(self, connection: PeerConnection) -> None:
        if self._server is None:  # The handshake was in progress during `close`.
            connection.close()
            return
        task = asyncio.create_task(self._serve_connection(connection))
        self._tasks[task] = connection
        task.add_done_callback(self._tasks.pop)

    async def _serve_connection(self, connection: PeerConnection) -> None:
        with contextlib.closing(connection), contextlib.suppress(ConnectionError):
            while True:
                await self._answer_call(connection, await connection.receive_message())

    async def _answer_call(self, connection: PeerConnection, request: Message) -> None:
        try:
            if request.name not in self._handlers:
                raise UnavailableError("no such handler")
            name, body = _RESULT_NAME, await self._handlers[request.name](request.body)
        except Exception as error:
            if not isinstance(error, FedpaceError):
                _logger.exception("peer handler failed", name=request.name)
            name, body = _ERROR_NAME, str(error).encode()
        await connection.send_message(name, [body])


class PeerClient:
    def __init__(self, tls: TlsFiles) -> None:
        self._context = tls.create_context(ssl.Purpose.SERVER_AUTH)
        # By host and port: each idle connection and the end of its last call, oldest first.
        self._pools: defaultdict[tuple[str, int], deque[tuple[PeerConnection, float]]] = (
            defaultdict(deque)
        )

    async def call(
        self, member: Member, name: str, body: bytes, *, timeout_seconds: float
    ) -> bytes:
        """Return the handler's result. After UnavailableError it may or may not have run."""
        return bytes(await self.call_with_buffers(member, name, [body], timeout_seconds))

    async def call_with_buffers(
        self, member: Member, name: str, parts: Sequence[ByteBuffer], timeout_seconds: float
    ) -> memoryview:
        """As `call`, without copies of the body's `parts` or of the result."""
        address = member.host, member.peer_port
        try:
            async with asyncio.timeout(timeout_seconds):
                reply = await self._exchange_messages(address, name, parts)
        except OSError as error:
            if isinstance(error, ConnectionError):
                # If the peer's machine restarted, each of these would fail one more call.
                self._close_idle_connections(address, 0.0)
            cause = str(error) or f"no answer within timeout_seconds={timeout_seconds}"
            raise UnavailableError(f"{name} on node={member.name} failed: {cause}") from error
        if reply.name != _RESULT_NAME:
            cause = str(reply.body, "utf-8", "replace")
            raise UnavailableError(f"{name} on node={member.name} failed: {cause}")
        return reply.body

    async def close(self) -> None:
        for address in self._pools:
            self._close_idle_connections(address, 0.0)
        await asyncio.sleep(0)  # The transports close their sockets in the next iteration.

    async def _exchange_messages(
        self, address: tuple[str, int], name: str, parts: Sequence[ByteBuffer]
    ) -> Message:
        connection = await self._take_connection(address)
        try:
            await connection.send_message(name, parts)
            reply = await connection.receive_message()
        except BaseException:
            connection.close()  # Its next message would be this call's late reply.
            raise
        self._pools[address].append((connection, time.monotonic()))
        return reply

    async def _take_connection(self, address: tuple[str, int]) -> PeerConnection:
        self._close_idle_connections(address, _MAX_IDLE_SECONDS)
        while self._pools[address]:
            connection, _ = self._pools[address].pop()
            if not connection.is_closed:
                return connection
        loop = asyncio.get_running_loop()
        return (await loop.create_connection(PeerConnection, *address, ssl=self._context))[1]

    def _close_idle_connections(self, address: tuple[str, int], idle_seconds: float) -> None:
        pool = self._pools[address]
        while pool and time.monotonic() - pool[0][1] >= idle_seconds:
            pool.popleft()[0].close()
