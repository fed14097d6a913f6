"""Requests to single etcd members, through etcd's JSON gateway with mutual TLS.

The gateway writes bytes as base64 and 64-bit integers as strings, and omits default values.
"""

import asyncio
import functools
import socket
import ssl
from collections import Counter
from collections.abc import AsyncGenerator
from typing import Any, TypeVar

import aiohttp
import msgspec
from yarl import URL

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.transport.resolver import NodeResolver
from fedpace.transport.retransmission import lower_retransmission_timeout
from fedpace.transport.tls import ReloadingContext, TlsFiles

Request = dict[str, Any]
Response = TypeVar("Response")

_SKIPPED_HEADERS = ("Accept", "Accept-Encoding", "User-Agent")
_KEEPALIVE_SECONDS = 300.0
# Per member. aiohttp reuses its idle connections in turn, so none would ever expire, and the pool
# would keep the size that an outage's unanswered requests gave it.
_MAX_POOLED_COUNT = 6


class CompactedError(UnavailableError):
    """The requested revision was compacted."""


class NoSpaceError(UnavailableError):
    """The database has reached its quota, or the NOSPACE alarm is still raised."""


class ResponseSizeError(UnavailableError):
    """The response exceeds the gateway's limit, which is 4 MiB in etcd 3.4.16."""


class Header(msgspec.Struct):
    member_id: int = 0
    revision: int = 0
    cluster_id: int = 0


class KeyValue(msgspec.Struct):
    key: bytes = b""
    mod_revision: int = 0
    version: int = 0
    value: bytes = b""


class RangeResponse(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)
    kvs: list[KeyValue] = []


class _OperationResponse(msgspec.Struct):
    response_range: RangeResponse | None = None


class TransactionResponse(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)
    succeeded: bool = False
    responses: list[_OperationResponse] = []

    def get_values(self) -> list[KeyValue]:
        """Return what the transaction's range operations found, in order."""
        ranges = (response.response_range for response in self.responses)
        return [value for found in ranges if found is not None for value in found.kvs]


class _Event(msgspec.Struct):
    kv: KeyValue


class WatchResponse(msgspec.Struct):
    header: Header
    created: bool = False
    canceled: bool = False
    events: list[_Event] = []


class _WatchLine(msgspec.Struct):
    result: WatchResponse


def get_client_url(voter: Member) -> URL:
    return URL.build(scheme="https", host=voter.host, port=voter.etcd_client_port)


def get_peer_url(voter: Member) -> URL:
    return URL.build(scheme="https", host=voter.host, port=voter.etcd_peer_port)


@functools.lru_cache(maxsize=128)
def _get_method_url(voter: Member, method: str) -> URL:
    return get_client_url(voter) / "v3" / method


def decode_response(data: bytes, response_type: type[Response]) -> Response:
    try:
        return msgspec.json.decode(data, type=response_type, strict=False)
    except msgspec.DecodeError as error:
        raise UnavailableError(f"etcd sent an unexpected response: {error}") from error


def _create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    lower_retransmission_timeout(stream_socket := socket.socket(*address_info[:3]))
    return stream_socket


class Gateway:
    """Every failure is an UnavailableError, after which a write may still be committed."""

    def __init__(self, tls: TlsFiles, *, verifies_numbering: bool = True) -> None:
        # Whether `keyspace` refuses a member that has a revision of a foreign or damaged key.
        self.verifies_numbering = verifies_numbering
        self._context = ReloadingContext(tls, lambda: tls.create_context(ssl.Purpose.SERVER_AUTH))
        # By host and port, for a member that uses other certificates than the node's.
        self.contexts_by_authority: dict[str, ssl.SSLContext] = {}
        self._session: aiohttp.ClientSession | None = None
        self._pooled_request_counts: Counter[str] = Counter()

    async def call(
        self,
        voter: Member,
        method: str,
        request: Request,
        response_type: type[Response],
        *,
        timeout_seconds: float = 3.0,
    ) -> Response:
        """Call `method`, such as "kv/txn", on the member of `voter`."""
        url = _get_method_url(voter, method)
        data = await self.send_request("POST", url, msgspec.json.encode(request), timeout_seconds)
        return decode_response(data, response_type)

    async def send_request(
        self, http_method: str, url: URL, body: bytes | None = None, timeout_seconds: float = 3.0
    ) -> bytes:
        is_pooled = self._pooled_request_counts[url.authority] < _MAX_POOLED_COUNT
        self._pooled_request_counts[url.authority] += is_pooled
        context = self.contexts_by_authority.get(url.authority) or self._context.get_current()
        headers = None if is_pooled else {"Connection": "close"}
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._get_session().request(
                    http_method, url, data=body, headers=headers, ssl=context
                ) as response,
            ):
                data = await response.read()
            if response.status == 200:
                return data
        except (aiohttp.ClientError, OSError) as error:
            cause = _describe_error(error) or f"no answer within timeout_seconds={timeout_seconds}"
            raise UnavailableError(f"etcd at {url} failed: {cause}") from error
        finally:
            self._pooled_request_counts[url.authority] -= is_pooled
        message = f"etcd at {url} answered {response.status}: {data[:300].decode(errors='replace')}"
        if b"has been compacted" in data:
            raise CompactedError(message)
        if b"database space exceeded" in data:
            raise NoSpaceError(message)
        if b"message larger than max" in data:
            raise ResponseSizeError(message)
        raise UnavailableError(message)

    async def is_refusing_connections(self, url: URL, timeout_seconds: float) -> bool:
        """Return whether a new connection is refused or unanswered. Other errors are local."""
        connector = aiohttp.TCPConnector(resolver=NodeResolver())
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                aiohttp.ClientSession(connector=connector) as session,
                session.get(url / "version", ssl=self._context.get_current()) as response,
            ):
                await response.read()
        except (aiohttp.ClientError, OSError) as error:
            return isinstance(error, TimeoutError) or isinstance(
                error.__cause__, ConnectionRefusedError
            )
        return False

    async def wait_for_body(self, url: URL, headers: dict[str, str]) -> None:
        """Return once the response has data or has ended, and close it. There is no timeout."""
        try:
            context = self._context.get_current()
            async with self._get_session().get(url, headers=headers, ssl=context) as response:
                await response.content.readany()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"etcd at {url} failed: {_describe_error(error)}") from error

    async def watch_key(self, voter: Member, key: bytes) -> AsyncGenerator[WatchResponse, None]:
        """Yield the changes of `key` from now on, until the member ends the stream."""
        url = get_client_url(voter) / "v3/watch"
        body = msgspec.json.encode({"create_request": {"key": key}})
        decoder = msgspec.json.Decoder(_WatchLine, strict=False)
        buffer = bytearray()
        try:
            context = self._context.get_current()
            async with self._get_session().post(url, data=body, ssl=context) as response:
                async for chunk in response.content.iter_any():
                    buffer += chunk
                    if b"\n" in chunk:
                        *lines, buffer = buffer.split(b"\n")
                        for line in lines:
                            yield decoder.decode(line).result
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise UnavailableError(
                f"the watch at {url} failed: {_describe_error(error)}"
            ) from error

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    def _create_connector(self, **options: Any) -> aiohttp.TCPConnector:
        return aiohttp.TCPConnector(**options)

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=self._create_connector(
                    limit=0,
                    keepalive_timeout=_KEEPALIVE_SECONDS,
                    resolver=NodeResolver(),
                    socket_factory=_create_socket,
                ),
                timeout=aiohttp.ClientTimeout(),
                cookie_jar=aiohttp.DummyCookieJar(),
                skip_auto_headers=_SKIPPED_HEADERS,
            )
        if self._session.closed:
            raise UnavailableError("the connection to etcd is closed")
        return self._session


def _describe_error(error: Exception) -> str:
    """The text of aiohttp's connection errors includes the SSLContext object."""
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        return f"cannot connect: {error.certificate_error}"
    if isinstance(error, aiohttp.ClientConnectorError):
        return f"cannot connect: {error.os_error}"
    return str(error)
