"""Finds unused TCP ports for nodes on this machine, and probes those of any host."""

import collections
import errno
import queue
import random
import socket
import threading
from collections.abc import Sequence

from fedpace.errors import UnavailableError

# Below the ephemeral range (from 32,768 on Linux), so that no outgoing connection takes the port
# of a node that is restarting.
_PORT_RANGE = range(10_000, 32_000)
# On Linux, a socket in the abstract namespace reserves a port among concurrent callers, even while
# no node listens on it. The oldest reservations are closed to bound the file descriptors.
_MAX_RESERVATION_COUNT = 256
_MAX_ATTEMPT_COUNT = 50
_PROBE_TIMEOUT_SECONDS = 3.0  # Longer than the round trip of a satellite link.
_reservations: collections.deque[socket.socket] = collections.deque()


def find_free_ports(port_count: int) -> list[int]:
    """Return `port_count` ports that are free on loopback."""
    ports: list[int] = []
    for port in random.SystemRandom().sample(_PORT_RANGE, min(len(_PORT_RANGE), 50 * port_count)):
        if len(ports) < port_count and _is_port_free(port) and _reserve_port(port):
            ports.append(port)
    if len(ports) < port_count:
        raise UnavailableError(f"found {len(ports)} free ports, expected port_count={port_count}")
    return ports


def find_consecutive_ports(port_count: int) -> list[int]:
    """As `find_free_ports`. A spare node derives its etcd ports from its peer port."""
    for _ in range(_MAX_ATTEMPT_COUNT):
        [first_port] = find_free_ports(1)
        ports = list(range(first_port, first_port + port_count))
        if all(_is_port_free(port) and _reserve_port(port) for port in ports[1:]):
            return ports
    raise UnavailableError(f"found no port_count={port_count} consecutive free ports")


def is_port_listening(host: str, port: int) -> bool:
    try:
        socket.create_connection((host, port), _PROBE_TIMEOUT_SECONDS).close()
    except (OSError, ValueError):
        return False
    return True


def is_any_port_listening(addresses: Sequence[tuple[str, int]]) -> bool:
    """Probe all `addresses` at once. No silent host delays the result, or the process's exit."""
    results = queue.SimpleQueue[bool]()

    def probe_address(host: str, port: int) -> None:
        results.put(is_port_listening(host, port))

    for address in addresses:
        threading.Thread(target=probe_address, args=address, daemon=True).start()
    return any(results.get() for _ in addresses)


def _is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def _reserve_port(port: int) -> bool:
    reservation = socket.socket(socket.AF_UNIX)
    try:
        reservation.bind(f"\0fedpace-port-{port}")
    except OSError as error:
        reservation.close()
        return error.errno != errno.EADDRINUSE  # Other systems have no abstract namespace.
    _reservations.append(reservation)
    if len(_reservations) > _MAX_RESERVATION_COUNT:
        _reservations.popleft().close()
    return True
