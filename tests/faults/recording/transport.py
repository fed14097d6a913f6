"""A minimal HTTP/1.1 client that can also lose a response or stop in the middle of a body.

It shares no code with the product's clients, and never retries or follows a redirect.
"""

import asyncio
import ssl
from collections.abc import Mapping
from typing import Literal
from urllib.parse import urlsplit

from tests.faults.history import INDETERMINATE

Delivery = Literal["normal", "expect_continue", "lose_response", "truncate_body"]
_Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]
_NO_RESPONSE = (INDETERMINATE, b"")


class Endpoint:
    """Keep-alive connections to one node."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None) -> None:
        self._url = urlsplit(url)
        self._ssl_context = ssl_context if self._url.scheme == "https" else None
        self._idle_streams: list[_Stream] = []

    async def send_request(
        self,
        method: str,
        path: str,
        headers: Mapping[str, str],
        body: bytes = b"",
        *,
        timeout_seconds: float,
        delivery: Delivery = "normal",
    ) -> tuple[int, bytes]:
        """Return the status and body. The status is INDETERMINATE without a complete response."""
        lines = [f"{method} {path} HTTP/1.1", f"host: {self._url.netloc}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        if method != "GET":
            lines.append(f"content-length: {len(body)}")
        if delivery == "expect_continue":
            lines.append("expect: 100-continue")
        head = "\r\n".join([*lines, "", ""]).encode()
        stream, is_reusable = None, False
        try:
            async with asyncio.timeout(timeout_seconds):
                stream = await self._get_stream()
                status, content, is_reusable = await _exchange_messages(
                    stream, head, body, delivery
                )
                return status, content
        except TimeoutError:
            # The idle connections stay: reopening them would load the recorder with handshakes.
            return _NO_RESPONSE
        except (OSError, EOFError):
            self.close()
            return _NO_RESPONSE
        finally:
            if stream and is_reusable:
                self._idle_streams.append(stream)
            elif stream:
                stream[1].transport.abort()

    def close(self) -> None:
        while self._idle_streams:
            self._idle_streams.pop()[1].transport.abort()

    async def _get_stream(self) -> _Stream:
        while self._idle_streams:
            reader, writer = self._idle_streams.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        reader, writer = await asyncio.open_connection(
            self._url.hostname, self._url.port, ssl=self._ssl_context, limit=1 << 20
        )
        return reader, writer


def _write_bytes(writer: asyncio.StreamWriter, data: bytes) -> None:
    if writer.is_closing():
        raise ConnectionResetError("the node closed the connection")
    writer.write(data)


async def _exchange_messages(
    stream: _Stream, head: bytes, body: bytes, delivery: Delivery
) -> tuple[int, bytes, bool]:
    """Return the status, the body, and whether the connection can carry another request."""
    reader, writer = stream
    if delivery in ("lose_response", "truncate_body"):
        _write_bytes(
            writer, head + (body if delivery == "lose_response" else body[: len(body) // 2])
        )
        await writer.drain()
        await asyncio.sleep(0.002)
        return *_NO_RESPONSE, False
    if delivery == "expect_continue":
        _write_bytes(writer, head)
        status, content, _ = await _read_response(reader)
        if status != 100:
            return status, content, False
        head = b""
    _write_bytes(writer, head + body)
    return await _read_response(reader)


async def _read_response(reader: asyncio.StreamReader) -> tuple[int, bytes, bool]:
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n"))[:-4].lower().split(b"\r\n")
    headers = {name: value.strip() for name, _, value in (line.partition(b":") for line in lines)}
    if headers.get(b"transfer-encoding") == b"chunked":
        content = b""
        while length := int(await reader.readuntil(b"\r\n"), 16):
            content += (await reader.readexactly(length + 2))[:-2]
        await reader.readuntil(b"\r\n")
    else:
        content = await reader.readexactly(int(headers.get(b"content-length", 0)))
    return int(status_line.split()[1]), content, headers.get(b"connection") != b"close"
