import socket

import pytest

from fedpace.deployment.bind_address import resolve_bind_host
from fedpace.ledger.records import Member
from fedpace.server.config import NodeConfig


@pytest.mark.parametrize(
    ("address", "options", "expected"),
    [
        ("127.0.1.1", {}, "0.0.0.0"),
        ("127.0.1.1", {"bind_host": "192.0.2.1"}, "192.0.2.1"),
        ("127.0.1.1", {"tls": "proxy"}, "a.example"),
        ("127.0.0.2", {}, "a.example"),
        ("192.0.2.1", {}, "a.example"),
    ],
)
def test_only_debian_mapping_with_tls_binds_all_addresses(monkeypatch, address, options, expected):
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: [(0, 0, 0, "", (address, 0))])
    config = NodeConfig(name="node1", members=[Member("node1", "a.example", 1, 2)], **options)
    resolved = resolve_bind_host(config)
    assert (resolved.get_bind_host(), resolved.get_url()) == (expected, config.get_url())
