"""A non-blocking TCP or TLS socket that is read on demand, into the caller's memory.

An asyncio transport reads whatever arrives, so 15,000 waiting uploads would occupy gigabytes.
Here unread bytes stay in the kernel, where TCP flow control holds the sender back.
"""

import asyncio
import errno
import functools
import math
import os
import select
import socket
import ssl
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any, TypeVar, cast

from fedpace.model.encoding import ByteBuffer
from fedpace.transport.byte_counters import stream_counter
from fedpace.transport.receive_buffers import has_restricted_buffer, restore_receive_buffer
from fedpace.transport.tcp_info import TcpInfo, read_tcp_info

_Result = TypeVar("_Result")

# Up to this size, a message is joined and sent in one call on the event loop.
_SMALL_MESSAGE_BYTES = 32 << 10
# Other tasks run after this much has been decrypted, which takes about a millisecond.
_FILL_SLICE_BYTES = 2 << 20
_RECORD_BYTES = 16 << 10
_MAX_UNSENT_BYTES = 32 << 10
_TCP_CORK: int | None = getattr(socket, "TCP_CORK", None)
# OpenSSL releases the GIL for a whole handshake step or write. No call in these threads blocks.
_TLS_THREADS = ThreadPoolExecutor(min(os.cpu_count() or 1, 4), "tls")
_STREAM_TYPE = int(socket.SOCK_STREAM)


class SocketStream:
    """One task at a time may use it. A deadline is in the event loop's time.

    Methods raise OSError. After a TimeoutError from a read, the stream is still usable.
    """

    # A process that shares the cores with others gains nothing from threads, and clears this.
    uses_threads = True

    def __init__(self, stream_socket: socket.socket) -> None:
        stream_socket.setblocking(False)
        self._socket, self._descriptor = stream_socket, stream_socket.fileno()
        self._loop = asyncio.get_running_loop()
        self.idle_time = self._loop.time()  # Since when it has had no request, or infinity.
        # The `_ssl._SSLSocket` that an `ssl.SSLSocket` would wrap. That wrapper took 3% of a
        # worker's time; see journal/worker-cpu.md.
        self._tls: Any = None
        self.is_sending = self._is_watching_reads = self._is_closed = False
        self._limits_unsent_bytes = False
        self._waiter: asyncio.Future[None] | None = None
        self._is_waiting_to_read = self._needs_handshake_input = False
        self._deadline = self._timer_deadline = math.inf
        # How often input has ended a wait, even if it completed no TLS record.
        self.arrival_count = 0
        self._timer: asyncio.TimerHandle | None = None
        self._thread_call: Future[Any] | None = None

    async def start_tls(self, context: ssl.SSLContext, server_hostname: str | None = None) -> None:
        """Take the first step of a handshake, as the server unless `server_hostname` is given."""
        name = server_hostname and server_hostname.encode("idna").decode()
        self._tls = cast(Any, context)._wrap_socket(self._socket, name is None, name)
        # A server's first step has the key exchange and the signature. Later ones are cheap.
        try:
            await self._call_in_thread(self._tls.do_handshake)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
            self._needs_handshake_input = isinstance(error, ssl.SSLWantReadError)

    async def finish_handshake(self, deadline: float) -> None:
        do_handshake = self._tls.do_handshake
        if self._needs_handshake_input:
            await self._wait_to_read(deadline)
        await self._call_socket(deadline, do_handshake)

    def get_peer_subject(self) -> dict[str, str]:
        """Return the subject's attributes in the verified certificate, after the handshake."""
        certificate = self._tls.getpeercert()
        return dict(attribute for group in certificate["subject"] for attribute in group)

    def is_closed_by_peer(self) -> bool:
        """Return whether the peer has closed its end, even if unread input precedes that."""
        return bool(select_closed_streams([self]))

    def has_input(self) -> bool:
        """For a listening socket, return whether a connection waits in its backlog."""
        poller = select.poll()
        poller.register(self._descriptor, select.POLLIN)
        return bool(poller.poll(0))

    async def accept_socket(self) -> socket.socket:
        """Return the next connection of a listening socket."""
        return (await self._call_socket(math.inf, self._socket.accept))[0]

    def accept_waiting_sockets(self, max_count: int) -> Iterator[socket.socket]:
        """Yield the connections that a listening socket has now."""
        # `accept` converts the listener's family and type to enums on every call.
        listener: Any = self._socket
        with suppress(BlockingIOError):
            for _ in range(max_count):
                yield socket.socket(self._family, _STREAM_TYPE, 0, listener._accept()[0])

    @functools.cached_property
    def _family(self) -> int:
        return self._socket.family

    async def receive_socket(self) -> socket.socket:
        """Return the next socket that `socket.send_fds` has sent to this Unix socket."""
        message = await self._call_socket(math.inf, socket.recv_fds, self._socket, 1, 1)
        if not message[1]:
            raise ConnectionResetError("no descriptor was received")
        return socket.socket(fileno=message[1][0])

    def read_tcp_info(self) -> TcpInfo:
        return read_tcp_info(self._socket)

    def has_restricted_buffer(self) -> bool:
        return has_restricted_buffer(self._socket)

    def restore_receive_buffer(self) -> None:
        restore_receive_buffer(self._socket, is_connected=True)

    def limit_unsent_bytes(self) -> None:
        """Make a send last about as long as its transfer, and not only until it is buffered."""
        self._limits_unsent_bytes = True
        if (option := getattr(socket, "TCP_NOTSENT_LOWAT", None)) is not None:
            with suppress(OSError):
                self._socket.setsockopt(socket.IPPROTO_TCP, option, _MAX_UNSENT_BYTES)

    def get_descriptor(self) -> int:
        return self._descriptor

    def peek_bytes(self) -> bytes:
        """Return input that has arrived, without consuming it. TLS must not have started."""
        return self._socket.recv(_RECORD_BYTES, socket.MSG_PEEK)

    def wait_for_input(self, deadline: float) -> Awaitable[None]:
        """Return when a read is likely to succeed. It always lets other tasks run first."""
        if self._tls is not None and self._tls.pending():
            return asyncio.sleep(0)
        return self._wait_to_read(deadline)

    async def receive_bytes(self, max_bytes: int, deadline: float) -> bytes:
        """Return at least one byte."""
        receive = self._socket.recv if self._tls is None else self._tls.read
        if not (data := await self._call_socket(deadline, receive, max_bytes)):
            raise ConnectionResetError("the connection was closed")
        stream_counter.byte_count += len(data)
        return data

    async def receive_into(self, buffer: memoryview, deadline: float) -> int:
        """Store at least one byte in the non-empty `buffer`, and return the count."""
        receive = self._socket.recv_into if self._tls is None else self._receive_records
        if not (count := await self._call_socket(deadline, receive, buffer)):
            raise ConnectionResetError("the connection was closed")
        stream_counter.byte_count += count
        return count

    async def fill_buffer(self, buffer: memoryview) -> None:
        """Receive exactly `len(buffer)` bytes, however long that takes."""
        for start in range(0, len(buffer), _FILL_SLICE_BYTES):
            if start:
                await asyncio.sleep(0)
            remainder = buffer[start : start + _FILL_SLICE_BYTES]
            while remainder:
                remainder = remainder[await self.receive_into(remainder, math.inf) :]

    def is_idle(self) -> bool:
        """Return whether the connection is open and has no input. It may consume a byte."""
        try:
            (self._socket.recv if self._tls is None else self._tls.read)(1)
        except OSError as error:
            return isinstance(error, BlockingIOError | ssl.SSLWantReadError)
        return False

    async def send_parts(self, parts: Sequence[ByteBuffer], deadline: float) -> None:
        """Return when the kernel has every byte. No part may change until `close` or then."""
        self.is_sending = True
        stream_counter.byte_count += (byte_count := sum(map(len, parts)))
        if byte_count <= _SMALL_MESSAGE_BYTES:
            await self._send_part(memoryview(b"".join(parts)), deadline)
        elif self._tls is not None:
            # Otherwise each 16 KB TLS record would be a packet, and a wake-up of the receiver.
            # A corked partial segment can exceed the limit of unsent bytes, and stall for 200 ms.
            self._set_cork(not self._limits_unsent_bytes)
            for part in parts:
                await self._send_part(memoryview(part), deadline)
            self._set_cork(False)
        else:
            sent_count = await self._call_socket(
                deadline, self._socket.sendmsg, parts, is_write=True
            )
            for part in parts:
                await self._send_part(memoryview(part)[sent_count:], deadline)
                sent_count = max(0, sent_count - len(part))
        self.is_sending = False

    def finish_sending(self) -> None:
        """Send a FIN. Later reads return raw bytes, without TLS."""
        self._tls = None
        self._socket.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        # OpenSSL has its own copy of the descriptor's number, which another file may get.
        self._tls, self._is_closed = None, True
        self._stop_watching_reads()
        if self._timer is not None:
            self._timer.cancel()
        if self._thread_call is None:
            self._socket.close()
        else:
            # Closing under a running call would let it use another file's descriptor.
            self._thread_call.add_done_callback(lambda _: self._socket.close())

    def _receive_records(self, buffer: memoryview) -> int:
        """As `recv_into`, which under TLS returns one record of 16 KB at a time."""
        read, size = self._tls.read, len(buffer)
        length: int = read(size, buffer)
        try:
            while length < size and (count := read(_RECORD_BYTES, buffer[length:])):
                length += count
        except OSError:
            pass  # The connection is still readable, and the next call reports the end.
        return length

    async def _send_part(self, part: memoryview, deadline: float) -> None:
        while part:
            if self._tls is None:
                count = await self._call_socket(deadline, self._socket.send, part, is_write=True)
            elif self.uses_threads and len(part) > _SMALL_MESSAGE_BYTES:
                try:
                    count = await self._call_in_thread(self._tls.write, part)
                except ssl.SSLWantWriteError:  # OpenSSL remembers how far it got.
                    await self._wait_to_write(deadline)
                    continue
            else:
                count = await self._call_socket(deadline, self._tls.write, part, is_write=True)
            part = part[count:]

    def _set_cork(self, is_corked: bool) -> None:
        if _TCP_CORK is not None:
            self._socket.setsockopt(socket.IPPROTO_TCP, _TCP_CORK, is_corked)

    async def _call_socket(
        self,
        deadline: float,
        function: Callable[..., _Result],
        *arguments: object,
        is_write: bool = False,
    ) -> _Result:
        while not self._is_closed:
            try:
                return function(*arguments)
            except BlockingIOError:
                needs_write = is_write
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
                needs_write = isinstance(error, ssl.SSLWantWriteError)
            await (self._wait_to_write(deadline) if needs_write else self._wait_to_read(deadline))
        raise OSError(errno.EBADF, "the stream is closed")

    async def _call_in_thread(
        self, function: Callable[..., _Result], *arguments: object
    ) -> _Result:
        if not self.uses_threads:
            return function(*arguments)
        self._thread_call = _TLS_THREADS.submit(function, *arguments)
        try:
            result: _Result = await asyncio.wrap_future(self._thread_call)
        finally:
            if self._thread_call.done():
                self._thread_call = None
        return result

    def _wait_to_read(self, deadline: float) -> asyncio.Future[None]:
        # The watcher stays between reads, until it fires with no reader waiting.
        if not self._is_watching_reads:
            self._is_watching_reads = True
            self._loop.add_reader(self._descriptor, self._handle_readable)
        self._is_waiting_to_read = True
        return self._create_waiter(deadline)

    async def _wait_to_write(self, deadline: float) -> None:
        self._is_waiting_to_read = False
        self._loop.add_writer(self._descriptor, self._wake_up)
        try:
            await self._create_waiter(deadline)
        finally:
            self._loop.remove_writer(self._descriptor)

    def _create_waiter(self, deadline: float) -> asyncio.Future[None]:
        self._deadline, self._waiter = deadline, self._loop.create_future()
        # A timer that is set for an earlier deadline renews itself.
        if deadline < self._timer_deadline:
            self._set_timer()
        return self._waiter

    def _handle_readable(self) -> None:
        if self._is_waiting_to_read:
            self.arrival_count += 1
            self._wake_up()
        else:
            self._stop_watching_reads()

    def _stop_watching_reads(self) -> None:
        if self._is_watching_reads:
            self._is_watching_reads = False
            self._loop.remove_reader(self._descriptor)

    def _set_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer_deadline = self._deadline
        self._timer = self._loop.call_at(self._deadline, self._handle_timer)

    def _handle_timer(self) -> None:
        is_due = self._deadline <= self._timer_deadline
        self._timer, self._timer_deadline = None, math.inf
        if is_due:
            self._wake_up(TimeoutError("the connection made no progress before its deadline"))
        elif self._deadline < math.inf:
            self._set_timer()

    def _wake_up(self, error: OSError | None = None) -> None:
        # Keeping a failed waiter would form a cycle with the frames in its traceback.
        waiter, self._waiter, self._is_waiting_to_read = self._waiter, None, False
        if waiter is None or waiter.done():
            return
        if error is None:
            waiter.set_result(None)
        else:
            waiter.set_exception(error)


def select_closed_streams(streams: Iterable[SocketStream]) -> list[SocketStream]:
    """Return the streams whose peer has closed its end, with one system call."""
    by_descriptor, poller = {stream.get_descriptor(): stream for stream in streams}, select.poll()
    for descriptor in by_descriptor:
        poller.register(descriptor, getattr(select, "POLLRDHUP", select.POLLHUP))
    return [by_descriptor[descriptor] for descriptor, _ in poller.poll(0)]
