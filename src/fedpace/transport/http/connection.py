"""HTTP/1.1 on one connection. llhttp validates each head, and decodes chunked bodies.

A body with a Content-Length bypasses the parser, so the kernel copies it straight to its buffer.
"""

import asyncio
import email.utils
import functools
import http
import math
import time
from collections.abc import Awaitable
from contextlib import suppress
from urllib.parse import unquote

import httptools

from fedpace.protocol.messages import MAX_HEADER_BYTES
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.transport.http.background_response import send_in_background
from fedpace.transport.http.messages import (
    BodyInterruptedError,
    Handler,
    Request,
    Response,
    build_refusal_response,
)
from fedpace.transport.socket_stream import SocketStream

# From the previous response to the end of the next head. Longer than the 60 seconds for which
# common proxies keep an idle connection.
_HEAD_TIMEOUT_SECONDS = 75.0
# A response may take this long, plus its time on a link of 4 kbit/s.
_RESPONSE_TIMEOUT_SECONDS = 60.0
_MINIMUM_BYTES_PER_SECOND = 500
# After a 503 on a full link. The client has this long to read it, before the reset.
_LINGER_SECONDS = 5.0
_DISCARD_IDLE_SECONDS, _MINIMUM_DISCARD_BYTES_PER_SECOND = 5.0, 100
# Also the most of a body that a request holds while it waits for its turn.
_HEAD_READ_BYTES = 4096
_BODY_READ_BYTES = 32 << 10
# Decrypting this much of an unused body costs less than the handshake of a new connection.
_MAX_SKIPPED_BYTES = 256 << 10
_SKIP_BUFFER = memoryview(bytearray(_MAX_SKIPPED_BYTES))  # Never read, so connections share it.
# MAX_HEADER_BYTES applies to names and values. This bounds them with their syntax, and
# the framing between two bytes of a chunked body.
_MAX_UNPARSED_BYTES = 2 * MAX_HEADER_BYTES
_MAX_HEADER_COUNT = 100
_HEAD_END = b"\r\n\r\n"
_CONTINUE_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\n"


class _Message:
    """Collects the parser's callbacks for one request, and ignores whatever follows it."""

    # The parser looks these up for every request, and a missing attribute costs an exception.
    on_message_begin = on_chunk_header = on_chunk_complete = None

    def __init__(self) -> None:
        self.target = b""
        self.headers: dict[str, str] = {}
        self.decoded_body = bytearray()
        self.is_head_complete = self.is_complete = False

    def on_url(self, fragment: bytes) -> None:
        self.target += fragment

    def on_header(self, name: bytes, value: bytes) -> None:
        if not self.is_head_complete:
            key, text = name.decode("latin-1").lower(), value.decode("latin-1").rstrip(" \t")
            # RFC 9110 section 5.3. A repeated single value then fails to parse, as it is ambiguous.
            self.headers[key] = f"{self.headers[key]}, {text}" if key in self.headers else text

    def on_headers_complete(self) -> None:
        self.is_head_complete = True

    def on_body(self, chunk: bytes) -> None:
        if not self.is_complete:
            self.decoded_body += chunk

    def on_message_complete(self) -> None:
        self.is_complete = True


class HttpConnection:
    """Serves the requests of `stream` in order. It is the `Body` of the current one."""

    def __init__(self, stream: SocketStream, handler: Handler, max_discard_bytes: int) -> None:
        self._stream, self._handler, self._max_discard_bytes = stream, handler, max_discard_bytes
        self._get_time = asyncio.get_running_loop().time
        self._input = b""  # Received, but not consumed yet.
        self._unread_bytes = 0  # Of a body with a Content-Length.
        self._arrival_count = 0  # The stream's, at the last call of `is_arriving`.
        self._is_chunked = self._expects_continue = self._is_interrupted = False
        self._has_read_body = False

    async def serve_requests(self) -> None:
        """Return or raise OSError when the connection should be closed."""
        while True:
            try:
                request, is_kept_alive = await self._read_request()
            except RefusedError as error:
                await self._send_response(build_refusal_response(error), "GET", False)
                break
            response = await self._handler(request)
            if is_kept_alive and 0 < self._unread_bytes <= _MAX_SKIPPED_BYTES:
                await self._skip_arrived_body()
            is_input_clean = not (self._unread_bytes or self._is_chunked)
            is_kept_alive = is_kept_alive and is_input_clean
            try:
                await self._send_response(response, request.method, is_kept_alive)
            finally:
                if response.release_body is not None:
                    response.release_body()
            is_shed = not is_input_clean and response.status == 503
            if is_shed and self._stream.has_restricted_buffer():
                return await self._close_unread()
            del request, response
            if not is_input_clean:
                break
            if not is_kept_alive:
                return
        await self._discard_input()

    async def read_into(self, buffer: memoryview, timeout_seconds: float) -> int:
        if not self._has_read_body:
            self._has_read_body = True
            self._stream.restore_receive_buffer()
        return await self._read_body(buffer, timeout_seconds)

    async def _read_body(self, buffer: memoryview, timeout_seconds: float) -> int:
        if self._is_interrupted:
            raise BodyInterruptedError
        deadline, length = self._get_time() + timeout_seconds, 0
        read_piece = self._read_chunked if self._is_chunked else self._read_unframed
        try:
            if self._expects_continue:
                self._expects_continue = False
                await self._send_continue()
            while length < len(buffer) and not self.is_finished():
                length += await read_piece(buffer[length:], deadline)
        except TimeoutError:
            pass
        except OSError:
            self._is_interrupted = True
        return length

    def is_finished(self) -> bool:
        if self._is_chunked:
            return self._message.is_complete and not self._message.decoded_body
        return not self._unread_bytes

    def is_arriving(self) -> bool:
        previous_count, self._arrival_count = self._arrival_count, self._stream.arrival_count
        return self._arrival_count != previous_count

    async def _read_request(self) -> tuple[Request, bool]:
        """Return the next request, and whether its client keeps the connection."""
        self._stream.idle_time = self._get_time()
        deadline = self._stream.idle_time + _HEAD_TIMEOUT_SECONDS
        await (asyncio.sleep(0) if self._input else self._stream.wait_for_input(deadline))
        message = self._message = _Message()
        parser = self._parser = httptools.HttpRequestParser(message)
        data, length = self._input, 0
        while not message.is_head_complete:
            if length == len(data):
                data += await self._stream.receive_bytes(_HEAD_READ_BYTES, deadline)
            index = data.find(_HEAD_END, max(0, length - len(_HEAD_END) + 1))
            start, length = length, len(data) if index < 0 else index + len(_HEAD_END)
            self._parse_bytes(data[start:length])
            if length > MAX_HEADER_BYTES or len(message.headers) > _MAX_HEADER_COUNT:
                _check_head_size(message, length)
        self._stream.idle_time = math.inf
        headers, is_version_1_1 = message.headers, parser.get_http_version() == "1.1"
        _check_head_fields(headers, is_version_1_1)
        self._input, self._is_chunked = data[length:], "transfer-encoding" in headers
        self._unread_bytes = int(headers.get("content-length", "").lstrip("0") or 0)
        self._expects_continue = (
            is_version_1_1
            and headers.get("expect", "").lower() == "100-continue"
            and not self.is_finished()
        )
        if self._is_chunked and "upgrade" in headers:
            # httptools skips the body of a request that offers an upgrade, such as to h2c.
            self._message = _Message()
            self._parser = httptools.HttpRequestParser(self._message)
            self._parse_bytes(b"PUT / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n")
        path, query_string = _split_target(message.target)
        request = Request(parser.get_method().decode(), path, query_string, headers, self)
        return request, is_version_1_1 and "close" not in headers.get("connection", "").lower()

    def _parse_bytes(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade:
            pass  # A server may ignore an Upgrade header.
        except httptools.HttpParserError as error:
            raise RefusedError(
                Reason.INVALID_REQUEST, f"the request is not valid HTTP/1.1: {error}"
            ) from None

    async def _send_continue(self) -> None:
        deadline = self._get_time() + _RESPONSE_TIMEOUT_SECONDS
        try:
            await self._stream.send_parts([_CONTINUE_RESPONSE], deadline)
        except TimeoutError as error:  # Unlike that of a read, it leaves the stream unusable.
            raise ConnectionAbortedError from error

    async def _read_unframed(self, buffer: memoryview, deadline: float) -> int:
        buffer = buffer[: self._unread_bytes]
        if self._input:
            count = min(len(buffer), len(self._input))
            buffer[:count], self._input = self._input[:count], self._input[count:]
        else:
            count = await self._stream.receive_into(buffer, deadline)
        self._unread_bytes -= count
        return count

    async def _skip_arrived_body(self) -> None:
        """Consume what has arrived of an unused body. The response never waits for the rest."""
        if not self._expects_continue and not self._is_interrupted:
            await self._read_body(_SKIP_BUFFER, timeout_seconds=0)

    async def _read_chunked(self, buffer: memoryview, deadline: float) -> int:
        decoded, framing_bytes = self._message.decoded_body, 0
        while not decoded and not self._message.is_complete:
            if framing_bytes > _MAX_UNPARSED_BYTES:
                raise RefusedError(
                    Reason.INVALID_REQUEST,
                    f"chunk extensions and trailers may have {_MAX_UNPARSED_BYTES} bytes",
                )
            await asyncio.sleep(0)  # Tiny chunks can arrive faster than they are decoded.
            data = self._input or await self._stream.receive_bytes(_BODY_READ_BYTES, deadline)
            self._input, framing_bytes = b"", framing_bytes + len(data)
            self._parse_bytes(data)
        count = min(len(buffer), len(decoded))
        buffer[:count] = decoded[:count]
        del decoded[:count]
        return count

    def _send_response(
        self, response: Response, method: str, is_kept_alive: bool
    ) -> Awaitable[None]:
        status, headers, body, _, is_paced, window = response
        if is_paced:
            self._stream.limit_unsent_bytes()
        head = _format_head(status, tuple(headers), len(body), is_kept_alive, int(time.time()))
        parts = [head, b"" if method == "HEAD" else body]
        timeout_seconds = _RESPONSE_TIMEOUT_SECONDS + len(body) / _MINIMUM_BYTES_PER_SECOND
        deadline = self._get_time() + timeout_seconds
        if window is not None and window.limit_bytes < math.inf and parts[1]:
            return send_in_background(self._stream, window, head, body, deadline)
        return self._stream.send_parts(parts, deadline)

    async def _close_unread(self) -> None:
        """Discarding the body would cost the full link as much as accepting it."""
        self._stream.finish_sending()
        self._stream.idle_time = self._get_time()
        await asyncio.sleep(_LINGER_SECONDS)

    async def _discard_input(self) -> None:
        """Closing a connection with unread bytes resets it, which can destroy the response."""
        self._stream.finish_sending()
        # Twice the largest body leaves room for TLS records and chunk framing.
        remaining_bytes = 2 * self._max_discard_bytes + (1 << 20)
        self._stream.idle_time = self._get_time()
        last_deadline = self._get_time() + _RESPONSE_TIMEOUT_SECONDS
        with suppress(OSError):
            while remaining_bytes > 0 and (now := self._get_time()) < last_deadline:
                deadline = now + _DISCARD_IDLE_SECONDS
                count = len(await self._stream.receive_bytes(_BODY_READ_BYTES, deadline))
                remaining_bytes -= count
                # A client that reads only after sending gets the time that a slow link needs.
                last_deadline += count / _MINIMUM_DISCARD_BYTES_PER_SECOND


def format_final_response(response: Response) -> bytes:
    """Return the bytes of a response after which the connection closes."""
    status, headers, body, *_ = response
    return _format_head(status, tuple(headers), len(body), False, int(time.time())) + body


def _check_head_fields(headers: dict[str, str], is_version_1_1: bool) -> None:
    """The rules of RFC 9112 sections 3.2 and 6.1 that llhttp leaves to its caller."""
    if ", " in headers.get("host", "") or (is_version_1_1 and "host" not in headers):
        raise RefusedError(Reason.INVALID_REQUEST, "the request must have exactly one Host header")
    # llhttp accepts any list that ends in chunked, and leaves the other codings undecoded.
    if headers.get("transfer-encoding", "chunked").lower() != "chunked":
        raise RefusedError(Reason.INVALID_REQUEST, "transfer-encoding must be 'chunked' alone")


def _check_head_size(message: _Message, received_bytes: int) -> None:
    headers = message.headers
    size = len(message.target) + sum(map(len, headers)) + sum(map(len, headers.values()))
    if (
        size > MAX_HEADER_BYTES
        or received_bytes > _MAX_UNPARSED_BYTES
        or len(headers) > _MAX_HEADER_COUNT
    ):
        raise RefusedError(
            Reason.HEADERS_TOO_LARGE,
            f"a request may have {_MAX_HEADER_COUNT} headers, "
            f"and {MAX_HEADER_BYTES} bytes in its path and headers",
        )


def _split_target(target: bytes) -> tuple[str, str]:
    """Return the percent-decoded path and the query string. Invalid UTF-8 becomes U+FFFD."""
    text = target.decode(errors="replace")
    if not text.startswith("/"):  # The absolute form, which proxies may send.
        text = "/" + text.partition("://")[2].partition("/")[2]
    path, _, query_string = text.partition("?")
    return unquote(path) if "%" in path else path, query_string


@functools.lru_cache(maxsize=256)
def _format_head(
    status: int,
    headers: tuple[tuple[str, str], ...],
    length: int,
    is_kept_alive: bool,
    time_seconds: int,
) -> bytes:
    lines = [
        f"HTTP/1.1 {status} {http.HTTPStatus(status).phrase}",
        f"date: {email.utils.formatdate(time_seconds, usegmt=True)}",
        *(f"{name}: {value}" for name, value in headers),
    ]
    if status not in (204, 304):
        lines.append(f"content-length: {length}")
    if not is_kept_alive:
        lines.append("connection: close")
    return "\r\n".join([*lines, "", ""]).encode("latin-1")
