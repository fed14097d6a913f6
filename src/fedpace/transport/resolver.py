"""Resolves the nodes' host names, so that a name without an answer delays no other.

A lookup cannot be cancelled, and uvloop runs only two at a time. Here each name has at most one in
progress, on its own thread.
"""

import asyncio
import ipaddress
import socket
import threading
import time
from concurrent.futures import Future
from contextlib import suppress

from aiohttp.abc import AbstractResolver, ResolveResult

Address = tuple[socket.AddressFamily, str]

# After this time, a name's previous addresses are used. It is well below a heartbeat's timeout.
_FALLBACK_SECONDS = 0.1
_SLOW_SECONDS = 0.5


class _Lookup:
    def __init__(self, host: str, previous: "_Lookup | None") -> None:
        self.addresses: list[Address] = previous.addresses if previous else []
        self._start_time = time.monotonic()
        self._was_slow: bool = previous is not None and previous.is_slow()
        self.fallback_time = self._start_time + _FALLBACK_SECONDS
        self.result: Future[list[Address]] = Future()
        self.result.set_running_or_notify_cancel()  # One caller's timeout must not cancel it.
        threading.Thread(target=self._query_addresses, args=(host,), daemon=True).start()

    def is_slow(self) -> bool:
        """Return whether this lookup is slow, or while that is unknown, the previous one."""
        is_late = time.monotonic() - self._start_time > _SLOW_SECONDS
        return self._was_slow or (is_late and not self.result.done())

    def _query_addresses(self, host: str) -> None:
        try:
            entries = socket.getaddrinfo(host, 0, 0, socket.SOCK_STREAM, 0, socket.AI_ADDRCONFIG)
            flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV  # The result has the IPv6 scope.
            self.addresses = [(item[0], socket.getnameinfo(item[4], flags)[0]) for item in entries]
        except Exception as error:
            if isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME:
                self.addresses = []
            if not self.addresses:
                self.result.set_exception(error)
                return
        self._was_slow = time.monotonic() - self._start_time > _SLOW_SECONDS
        self.result.set_result(self.addresses)


_last_lookups: dict[str, _Lookup] = {}


async def resolve_host(host: str) -> list[Address]:
    """Return the addresses of `host`, or its previous ones if the name server is slow or fails."""
    with suppress(ValueError):
        is_ipv4 = ipaddress.ip_address(host).version == 4
        return [(socket.AF_INET if is_ipv4 else socket.AF_INET6, host)]
    lookup = _last_lookups.get(host)
    if lookup is None or lookup.result.done():
        lookup = _last_lookups[host] = _Lookup(host, lookup)
    if addresses := lookup.addresses:
        with suppress(TimeoutError):
            async with asyncio.timeout(lookup.fallback_time - time.monotonic()):
                return await asyncio.wrap_future(lookup.result)
        return addresses
    return await asyncio.wrap_future(lookup.result)


def are_lookups_slow() -> bool:
    """Return whether the latest lookup of any name that has an address was slow."""
    return any(lookup.addresses and lookup.is_slow() for lookup in list(_last_lookups.values()))


class NodeResolver(AbstractResolver):
    """`resolve_host` for aiohttp."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(
                hostname=host, host=address, port=port, family=address_family, proto=0, flags=flags
            )
            for address_family, address in await resolve_host(host)
        ]

    async def close(self) -> None:
        """The lookups are shared by the whole process."""
