"""Named calls between nodes, over HTTP with mutual TLS. Bodies are opaque bytes."""

import asyncio
import ssl
from collections.abc import Awaitable, Callable

import aiohttp
from aiohttp import web
from yarl import URL

from fedpace.errors import FedpaceError, InputError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.storage.tls import TlsFiles

PeerHandler = Callable[[bytes], Awaitable[bytes]]

# The largest body is a set of int64 sums: 40 MB each for a model of 5 million parameters.
MAX_BODY_BYTES = 1 << 30
_READ_BUFFER_BYTES = 4 << 20
_KEEPALIVE_SECONDS = 300.0


class PeerServer:
    def __init__(self, host: str, port: int, tls: TlsFiles) -> None:
        self._host, self._port, self._tls = host, port, tls
        self._handlers: dict[str, PeerHandler] = {}
        self._runner: web.ServerRunner | None = None

    def add_handler(self, name: str, handler: PeerHandler) -> None:
        """Serve calls of `name`. A FedpaceError from `handler` is reported to the caller."""
        self._handlers[name] = handler

    async def start(self) -> None:
        server = web.Server(self._handle_request, access_log=None, read_bufsize=_READ_BUFFER_BYTES)
        self._runner = web.ServerRunner(server, shutdown_timeout=0.5)
        await self._runner.setup()
        context = self._tls.create_context(ssl.Purpose.CLIENT_AUTH)
        try:
            await web.TCPSite(self._runner, self._host, self._port, ssl_context=context).start()
        except OSError as error:
            raise InputError(
                f"cannot listen on host={self._host} peer_port={self._port}: {error.strerror}"
            ) from error

    async def close(self) -> None:
        if self._runner is not None:
            await self._runner.cleanup()
            self._runner = None

    async def _handle_request(self, request: web.BaseRequest) -> web.Response:
        handler = self._handlers.get(request.path[1:])
        if handler is None:
            return web.Response(status=404, text="no such handler")
        if (request.content_length or 0) > MAX_BODY_BYTES:
            return web.Response(status=413, text=f"the body exceeds {MAX_BODY_BYTES} bytes")
        try:
            return web.Response(body=await handler(await request.content.read()))
        except (FedpaceError, ConnectionError) as error:
            return web.Response(status=503, text=str(error))


class PeerClient:
    def __init__(self, tls: TlsFiles) -> None:
        self._context = tls.create_context(ssl.Purpose.SERVER_AUTH)
        self._session: aiohttp.ClientSession | None = None

    async def call(
        self, member: Member, name: str, body: bytes, *, timeout_seconds: float
    ) -> bytes:
        """Return the handler's result. After UnavailableError it may or may not have run."""
        url = URL.build(scheme="https", host=member.host, port=member.peer_port, path=f"/{name}")
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._get_session().post(url, data=aiohttp.BytesPayload(body)) as response,
            ):
                result = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            cause = str(error) or f"no answer within timeout_seconds={timeout_seconds}"
            raise UnavailableError(f"{name} on node={member.name} failed: {cause}") from error
        if response.status != 200:
            raise UnavailableError(f"{name} on node={member.name} failed: {result.decode()}")
        return result

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    ssl=self._context, limit=0, keepalive_timeout=_KEEPALIVE_SECONDS
                ),
                timeout=aiohttp.ClientTimeout(),
                read_bufsize=_READ_BUFFER_BYTES,
            )
        return self._session
