"""Keeps a node reachable on a machine that resolves its own name to a loopback address."""

import socket

import msgspec
import structlog

from fedpace.server.config import NodeConfig, is_loopback

# Debian and Ubuntu map the machine's name to this address in /etc/hosts.
_OWN_NAME_ADDRESS = "127.0.1.1"

_logger = structlog.get_logger()


def resolve_bind_host(config: NodeConfig) -> NodeConfig:
    """Return `config`, with a `bind_host` if binding to `host` would exclude other machines."""
    host = config.get_own_member().host
    if config.bind_host or is_loopback(host):
        return config
    try:
        addresses = [str(entry[4][0]) for entry in socket.getaddrinfo(host, None)]
    except OSError:
        return config  # Binding reports it.
    if not any(map(is_loopback, addresses)):
        return config
    # Another loopback address is deliberate, and plain HTTP must not reach more networks unasked.
    if _OWN_NAME_ADDRESS in addresses and config.is_tls_enabled():
        _logger.info("listening on all addresses", host=host, address=_OWN_NAME_ADDRESS)
        return msgspec.structs.replace(config, bind_host="0.0.0.0")
    _logger.warning(
        "host resolves to a loopback address; set bind_host in node.toml for other machines",
        host=host,
    )
    return config
