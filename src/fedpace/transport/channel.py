"""Typed calls in both directions between two processes of a node, or within one process.

Messages arrive in the order in which they were sent. Those of one iteration of the event loop
share a frame, so a busy node pays for one system call and one wake-up per batch.
"""

import asyncio
import inspect
import itertools
import math
import pickle
import socket
import struct
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, Literal, cast

import msgspec

from fedpace.errors import FedpaceError, UnavailableError
from fedpace.runtime.handler_errors import report_handler_error
from fedpace.transport.calls import Call, RequestType, ResultType
from fedpace.transport.http.messages import BodyInterruptedError

_LENGTH_FORMAT = struct.Struct("<Q")
_LENGTH_BYTES = _LENGTH_FORMAT.size
_REPLY_NAMES = _RESULT_NAME, _ERROR_NAME = "result", "error"
_NO_REPLY = 0
# A channel that sends few frames sends this many without waiting for its interval.
_BURST_FRAME_COUNT = 3
_ENCODER = msgspec.msgpack.Encoder()
# A message is a call's name or one of the two above, the call's number, and its value.
_FRAME_DECODER = msgspec.msgpack.Decoder(list[tuple[str, int, msgspec.Raw]])

# Ends a call with its result or its exception. Call it exactly once.
Reply = Callable[[ResultType | Exception], None]
_HandlerKind = Literal["function", "coroutine", "deferred"]


class Channel:
    """Calls the handlers of this process directly. Neither end may change a value it has sent."""

    def __init__(self) -> None:
        self._handlers: dict[str, tuple[Call[Any, Any], Callable[..., Any], _HandlerKind]] = {}

    def add_handler(
        self,
        call: Call[RequestType, ResultType],
        handler: Callable[[RequestType], Awaitable[ResultType]]
        | Callable[[RequestType], ResultType],
    ) -> None:
        """A handler that is not a coroutine function runs at once, without a task."""
        kind: _HandlerKind = "coroutine" if inspect.iscoroutinefunction(handler) else "function"
        self._handlers[call.name] = call, handler, kind

    def add_deferred_handler(
        self,
        call: Call[RequestType, ResultType],
        handler: Callable[[RequestType, Reply[ResultType]], None],
    ) -> None:
        """The handler runs at once, and either raises or replies, now or later, without a task."""
        self._handlers[call.name] = call, handler, "deferred"

    async def call(self, call: Call[RequestType, ResultType], request: RequestType) -> ResultType:
        """Return the handler's result, or raise its exception."""
        _, handler, kind = self._handlers[call.name]
        if kind == "deferred":
            future: asyncio.Future[ResultType] = asyncio.get_running_loop().create_future()
            try:
                handler(request, partial(_resolve_future, future))
                return await future
            finally:
                del future  # Its exception would otherwise form a cycle with this frame.
        result = handler(request)
        return cast(ResultType, await result if kind == "coroutine" else result)

    def notify(self, call: Call[RequestType, None], request: RequestType) -> None:
        """Run a handler that is not a coroutine function, without waiting for it."""
        self._handlers[call.name][1](request)


class SocketChannel(Channel, asyncio.Protocol):
    """Once `closed` is done, calls raise UnavailableError. Running handlers continue."""

    def __init__(self, frame_interval_seconds: float = 0.0) -> None:
        """`frame_interval_seconds` is the least mean time between the frames that it sends."""
        super().__init__()
        self._frame_interval_seconds = frame_interval_seconds
        self._next_frame_time = -math.inf  # The loop's clock can start at any value.
        self._loop = asyncio.get_running_loop()
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self._input, self._expected_length = bytearray(), 0  # An incomplete frame, and its length.
        self._output: list[tuple[str, int, object]] = []
        self._call_numbers = itertools.count(_NO_REPLY + 1)
        self._waiters: dict[int, tuple[Call[Any, Any], asyncio.Future[Any]]] = {}
        self._transport: asyncio.Transport | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    async def connect(self, stream_socket: socket.socket) -> None:
        """Take over one end of a socket pair. Add the handlers first."""
        await self._loop.create_connection(lambda: self, sock=stream_socket)

    def close(self) -> None:
        if self._transport is not None:
            self._transport.abort()

    async def call(self, call: Call[RequestType, ResultType], request: RequestType) -> ResultType:
        if self.closed.done():
            raise _create_closed_error(call)
        number, future = next(self._call_numbers), self._loop.create_future()
        self._waiters[number] = call, future
        self._send_message(call.name, number, request)
        try:
            return cast(ResultType, await future)
        finally:
            del future  # Its exception would otherwise form a cycle with this frame.

    def notify(self, call: Call[RequestType, None], request: RequestType) -> None:
        self._send_message(call.name, _NO_REPLY, request)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._send_frame()

    def connection_lost(self, error: Exception | None) -> None:
        if not self.closed.done():
            self.closed.set_result(None)
        for call, future in self._waiters.values():
            if not future.done():
                future.set_exception(_create_closed_error(call))
        self._waiters.clear()

    def data_received(self, data: bytes) -> None:
        received: bytes | bytearray = data
        if self._input:
            self._input += data
            if len(self._input) < self._expected_length:
                return
            received, self._input = self._input, bytearray()
        remainder = memoryview(received)  # Results may refer to it, so it is never changed.
        while remainder:
            end = _LENGTH_BYTES
            if len(remainder) >= _LENGTH_BYTES:
                end += _LENGTH_FORMAT.unpack_from(remainder)[0]
            if len(remainder) < end:
                self._input, self._expected_length = bytearray(remainder), end
                return
            for name, number, value in _FRAME_DECODER.decode(remainder[_LENGTH_BYTES:end]):
                if name in _REPLY_NAMES:
                    self._handle_reply(name, number, value)
                else:
                    self._handle_call(name, number, value)
            remainder = remainder[end:]

    def _handle_reply(self, name: str, number: int, value: msgspec.Raw) -> None:
        call, future = self._waiters.pop(number)
        if future.done():
            return
        if name == _RESULT_NAME:
            future.set_result(call.result_decoder.decode(value))
        else:
            future.set_exception(pickle.loads(msgspec.msgpack.decode(value)))

    def _handle_call(self, name: str, number: int, value: msgspec.Raw) -> None:
        try:
            if name not in self._handlers:
                raise UnavailableError("this node is catching up with the ledger")
            call, handler, kind = self._handlers[name]
            if kind == "deferred":
                handler(call.request_decoder.decode(value), partial(self._send_reply, name, number))
                return
            result = handler(call.request_decoder.decode(value))
        except Exception as error:
            self._send_error(name, number, error)
            return
        if kind == "coroutine":
            self._tasks.add(task := self._loop.create_task(self._finish_call(name, number, result)))
            task.add_done_callback(self._tasks.discard)
        elif number != _NO_REPLY:
            self._send_message(_RESULT_NAME, number, result)

    async def _finish_call(self, name: str, number: int, result: Awaitable[object]) -> None:
        try:
            self._send_message(_RESULT_NAME, number, await result)
        except Exception as error:
            self._send_error(name, number, error)

    def _send_reply(self, name: str, number: int, result: object) -> None:
        if isinstance(result, Exception):
            self._send_error(name, number, result)
        else:
            self._send_message(_RESULT_NAME, number, result)

    def _send_error(self, name: str, number: int, error: Exception) -> None:
        if not isinstance(error, FedpaceError | BodyInterruptedError):
            report_handler_error(name, error)
            error = UnavailableError("an internal error was logged on this node")
        if number != _NO_REPLY:
            self._send_message(_ERROR_NAME, number, pickle.dumps(error))

    def _send_message(self, name: str, number: int, value: object) -> None:
        if not self._output:
            self._loop.call_later(
                max(self._next_frame_time - self._loop.time(), 0), self._send_frame
            )
        self._output.append((name, number, value))

    def _send_frame(self) -> None:
        if self._transport is None or not self._output:
            return
        messages, self._output = self._output, []
        # A token bucket, whose unused tokens count as an earlier frame.
        interval_seconds = self._frame_interval_seconds
        earliest_time = self._loop.time() - (_BURST_FRAME_COUNT - 1) * interval_seconds
        self._next_frame_time = max(self._next_frame_time, earliest_time) + interval_seconds
        if not self._transport.is_closing():
            frame = _ENCODER.encode(messages)
            self._transport.writelines([_LENGTH_FORMAT.pack(len(frame)), frame])


def _resolve_future(future: asyncio.Future[ResultType], result: ResultType | Exception) -> None:
    if future.done():
        return
    if isinstance(result, Exception):
        future.set_exception(result)
    else:
        future.set_result(result)


def _create_closed_error(call: Call[Any, Any]) -> UnavailableError:
    return UnavailableError(f"a process of this node ended during call={call.name}")
