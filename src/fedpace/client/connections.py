"""How a client reaches a node: its URL, a forward proxy, and the TLS context."""

import asyncio
import functools
import os
import socket
import ssl
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import aiohttp
from aiohttp.abc import AbstractResolver, ResolveResult
from yarl import URL

from fedpace.errors import InputError
from fedpace.protocol.messages import NO_TICKET_PROTOCOL


class IsolatedResolver(AbstractResolver):
    """Resolves each name on its own thread, since training can fill the default executor."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        async def resolve_host() -> list[ResolveResult]:
            return await aiohttp.ThreadedResolver().resolve(host, port, family)

        executor = ThreadPoolExecutor(1)
        result = executor.submit(lambda: asyncio.run(resolve_host()))
        executor.shutdown(wait=False)
        return await asyncio.wrap_future(result)

    async def close(self) -> None:
        """Nothing outlives a lookup."""


def create_ssl_context(cafile: str | os.PathLike[str] | None = None) -> ssl.SSLContext:
    """Return a context that trusts `cafile`, or the system's authorities.

    It offers the system's key exchange groups. `set_ecdh_curve` would remove all but one, and
    with them, in TLS 1.2, every proxy whose certificate has a key on another curve.
    """
    try:
        context = ssl.create_default_context(cafile=cafile)
    except OSError as error:
        error.filename = cafile and os.fspath(cafile)  # The ssl module omits it.
        raise
    context.set_alpn_protocols(["http/1.1", NO_TICKET_PROTOCOL])
    return context


@functools.cache
def get_system_ssl_context() -> ssl.SSLContext:
    """Clients share it, because loading the system's authorities takes milliseconds."""
    return create_ssl_context()


def normalize_url(url: str) -> str:
    try:
        parsed = URL(url)
    except ValueError as error:
        raise InputError(f"url={url!r} is invalid: {error}") from None
    if parsed.scheme not in ("http", "https") or not parsed.host:
        raise InputError(f"url must start with http:// or https:// and name a host, got {url!r}")
    return str(parsed).rstrip("/")


def select_proxy(url: str, proxy: str | bool) -> URL | None:
    """Return the forward proxy for the node at `url`.

    `proxy` is a URL, False for none, or True for `http_proxy`, `https_proxy` and `no_proxy`.
    """
    if proxy is True:
        node = URL(url)
        proxy = urllib.request.getproxies().get(node.scheme, False)
        if proxy and urllib.request.proxy_bypass(node.authority):
            return None
    if not isinstance(proxy, str) or not proxy:
        return None
    try:  # As in curl, the scheme is optional.
        return URL(normalize_url(proxy if "://" in proxy else f"http://{proxy}"))
    except InputError:  # Its message would include the proxy's password.
        raise InputError(
            f"the proxy for url={url!r} must have the form http://[USER:PASSWORD@]HOST[:PORT]"
        ) from None
