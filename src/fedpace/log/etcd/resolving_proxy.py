"""An HTTP proxy on loopback, through which etcd reaches its peers while name lookups are slow.

etcd's timeout of 1.4 s for a connection includes the lookup, and a joining member exits at its
first failure. The proxy accepts at once, and uses a name's previous addresses. It only copies the
bytes of TLS connections, on its own thread, so that a busy event loop delays no heartbeat.
"""

import asyncio
import base64
import contextlib
import functools
import secrets
import socket
import threading

from yarl import URL

from fedpace.transport.resolver import resolve_host

_CONNECTION_TIMEOUT_SECONDS = 2.0
_CHUNK_BYTES = 1 << 16


@functools.cache
def start_proxy() -> str:
    """Return the URL, with its credentials. The proxy runs until this process ends."""
    listener, credentials = socket.create_server(("127.0.0.1", 0)), f"etcd:{secrets.token_hex(16)}"
    serve = _serve_connections(listener, base64.b64encode(credentials.encode()))
    threading.Thread(target=asyncio.run, args=(serve,), daemon=True).start()
    return f"http://{credentials}@127.0.0.1:{listener.getsockname()[1]}"


async def _serve_connections(listener: socket.socket, authorization: bytes) -> None:
    relay = functools.partial(_relay_connection, authorization)
    await (await asyncio.start_server(relay, sock=listener)).serve_forever()


async def _relay_connection(
    authorization: bytes, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with (
        contextlib.closing(writer),
        contextlib.suppress(OSError, EOFError, ValueError, asyncio.LimitOverrunError),
    ):
        async with asyncio.timeout(_CONNECTION_TIMEOUT_SECONDS):
            _, authority, *fields = (await reader.readuntil(b"\r\n\r\n")).split()
        if any(secrets.compare_digest(field, authorization) for field in fields):
            peer_reader, peer_writer = await _connect_peer(URL(f"//{authority.decode()}"))
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(_copy_bytes(reader, peer_writer), _copy_bytes(peer_reader, writer))


async def _connect_peer(url: URL) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    for _, address in await resolve_host(url.host or ""):
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_CONNECTION_TIMEOUT_SECONDS):
                return await asyncio.open_connection(address, url.port)
    raise ConnectionError(f"cannot connect to {url.authority}")


async def _copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(_CHUNK_BYTES):
            writer.write(data)
            await writer.drain()
