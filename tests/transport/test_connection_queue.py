"""Which connections start, and which are refused, when a server cannot start them all."""

import socket
import ssl
from types import SimpleNamespace

import pytest
from structlog.testing import capture_logs

from fedpace.protocol.admin_messages import OPERATOR_PROTOCOL
from fedpace.transport import connection_queue
from fedpace.transport.http import server
from tests.support.raw_device import assert_refusal, read_response

CHECK_IN = b"GET /v1/models/m/check-in/admin/ HTTP/1.1\r\n"


@pytest.fixture
def node(monkeypatch):
    node = SimpleNamespace(seconds=0.0, refusals=[], pairs=[])
    monkeypatch.setattr(connection_queue, "time", SimpleNamespace(monotonic=lambda: node.seconds))
    node.queue = connection_queue.ConnectionQueue(
        lambda: server._build_overload_refusal(0.0),
        lambda: node.refusals.append(None),
        server._is_from_operator,
    )
    yield node
    for pair in node.pairs:
        for end in pair:
            end.close()


def connect(node, first_bytes):
    """Return the client's end and the server's."""
    node.pairs.append(pair := socket.socketpair())
    pair[0].sendall(first_bytes)
    node.queue.add_socket(pair[1])
    return pair


def create_client_hello(protocols):
    context, hello = ssl.create_default_context(), ssl.MemoryBIO()
    context.set_alpn_protocols(protocols)
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="node").do_handshake()
    return hello.read()


def test_newest_starts_and_oldest_is_refused_visibly(node):
    oldest, middle, newest = [connect(node, CHECK_IN) for _ in range(3)]
    assert node.queue.take_sockets(1) == [newest[1]]
    assert not node.refusals
    node.seconds += connection_queue.MAX_WAIT_SECONDS + 0.1
    with capture_logs() as logs:
        assert node.queue.take_sockets(1) == [middle[1]]
    assert_refusal(read_response(oldest[0]), "overloaded")
    assert (len(node.queue), len(node.refusals), logs[0]["count"]) == (0, 1, 1)


@pytest.mark.parametrize("is_shutdown", [False, True])
def test_waiting_tls_connection_ends_with_a_fin_instead_of_a_reset(node, is_shutdown):
    node.queue = connection_queue.ConnectionQueue(lambda: b"", lambda: None)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname(), timeout=10) as client,
    ):
        accepted = listener.accept()[0]
        client.sendall(create_client_hello(["http/1.1"]))
        assert accepted.recv(1, socket.MSG_PEEK)
        node.queue.add_socket(accepted)
        node.queue.take_sockets(0)
        node.seconds += connection_queue.MAX_WAIT_SECONDS + 0.1
        if is_shutdown:
            node.queue.close()
        else:
            node.queue.take_sockets(0)
        assert client.recv(1) == b""


@pytest.mark.parametrize(
    ("first_bytes", "is_urgent"),
    [
        (b"GET /ready HTTP/1.1\r\n", True),
        (b"GET /v1/models/m/admin/status HTTP/1.1\r\n", True),
        (create_client_hello(["http/1.1", OPERATOR_PROTOCOL]), True),
        (create_client_hello(["http/1.1"]), False),
        (CHECK_IN, False),
    ],
    ids=["ready", "status", "operator_tls", "device_tls", "check_in"],
)
def test_only_an_operator_skips_the_queue(node, first_bytes, is_urgent):
    _, accepted = connect(node, first_bytes)
    assert node.queue.take_sockets(0) == [accepted] * is_urgent
