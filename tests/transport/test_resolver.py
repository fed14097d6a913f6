"""A name server that is silent or fails must not separate healthy nodes."""

import asyncio
import socket
import threading
from collections import Counter
from types import SimpleNamespace

import pytest

from fedpace.deployment.certificates import create_authority
from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import health
from fedpace.log.etcd.gateway import Gateway, get_client_url
from fedpace.transport import resolver
from fedpace.transport.peers import PeerClient

_ADDRESSES = [(socket.AF_INET, "127.0.0.1")]


@pytest.fixture
async def name_server(monkeypatch):
    """Lookups of `blocked_hosts` wait for `released`."""
    server = SimpleNamespace(
        address="127.0.0.1",
        error=0,
        blocked_hosts={"down.test"},
        released=threading.Event(),
        counts=Counter(),
    )

    def get_addresses(host, port, *_):
        server.counts[host] += 1
        if host in server.blocked_hosts:
            server.released.wait()
        if server.error:
            raise socket.gaierror(server.error, "the lookup failed")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (server.address, port))]

    monkeypatch.setattr(socket, "getaddrinfo", get_addresses)
    monkeypatch.setattr(resolver, "_last_lookups", {})
    yield server
    server.released.set()


async def test_all_connections_share_one_unanswered_lookup(name_server, tmp_path, monkeypatch):
    monkeypatch.setattr(health, "_CONNECTION_TIMEOUT_SECONDS", 0.01)
    tls = create_authority().issue_node_files(tmp_path / "tls", "node1", [])
    member, client, gateway = (
        Member("node2", "down.test", 1, 2, 3, 4),
        PeerClient(tls),
        Gateway(tls),
    )
    url = get_client_url(member)
    for _ in range(40):
        with pytest.raises(UnavailableError, match="no answer"):
            await client.call(member, "name", b"", timeout_seconds=0.01)
        with pytest.raises(UnavailableError, match="no answer"):
            await gateway.send_request("GET", url, timeout_seconds=0.01)
        assert await gateway.is_refusing_connections(url, 0.01)
        assert not await health._can_connect(url)
    await asyncio.gather(client.close(), gateway.close())
    assert await resolver.resolve_host("up.test") == _ADDRESSES
    assert name_server.counts == {"down.test": 1, "up.test": 1}


async def test_previous_address_is_used_until_a_slow_lookup_ends(name_server):
    await resolver.resolve_host("up.test")
    name_server.blocked_hosts, name_server.address = {"up.test"}, "127.0.0.2"
    assert await resolver.resolve_host("up.test") == _ADDRESSES
    name_server.released.set()
    await asyncio.wrap_future(resolver._last_lookups["up.test"].result)
    name_server.released.clear()
    assert await resolver.resolve_host("up.test") == [(socket.AF_INET, "127.0.0.2")]


async def test_previous_address_outlasts_a_failure_but_not_a_deletion(name_server, monkeypatch):
    monkeypatch.setattr(resolver, "_FALLBACK_SECONDS", 600)
    await resolver.resolve_host("up.test")
    name_server.error = socket.EAI_AGAIN
    assert await resolver.resolve_host("up.test") == _ADDRESSES
    for name_server.error in (socket.EAI_NONAME, socket.EAI_AGAIN):
        with pytest.raises(socket.gaierror):
            await resolver.resolve_host("up.test")


async def test_numeric_address_needs_no_lookup(name_server):
    assert await resolver.resolve_host("127.0.0.1") == _ADDRESSES
    assert await resolver.resolve_host("::1") == [(socket.AF_INET6, "::1")]
    assert not name_server.counts
