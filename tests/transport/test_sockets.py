"""Properties of the event loop and of socket options on which a node relies."""

import asyncio
import socket
from contextlib import closing
from unittest.mock import Mock

import pytest
import uvloop

from fedpace.transport.socket_stream import SocketStream
from fedpace.transport.stream_server import create_listener


def test_cancelled_connection_does_not_leave_its_descriptor_to_be_closed_twice():
    async def cancel_connection(stream_socket):
        loop = asyncio.get_running_loop()
        task = asyncio.create_task(loop.create_connection(asyncio.Protocol, sock=stream_socket))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    with create_listener("127.0.0.1", 0) as listener:
        stream_socket = socket.create_connection(listener.getsockname())
        uvloop.run(cancel_connection(stream_socket))
        assert stream_socket.detach() == -1


def test_accepted_connection_probes_a_silent_peer_within_minutes():
    with (
        create_listener("127.0.0.1", 0) as listener,
        socket.create_connection(listener.getsockname()),
        listener.accept()[0] as connection,
    ):
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 300


@pytest.mark.skipif(not hasattr(socket, "TCP_CORK"), reason="TCP_CORK is Linux's")
@pytest.mark.parametrize("is_limited", [False, True])
async def test_send_with_limited_unsent_bytes_is_not_corked(is_limited):
    """With a large MSS, the corked segment would keep the socket from becoming writable."""
    cork_values = []

    def write_record(part):
        cork_values.append(sender.getsockopt(socket.IPPROTO_TCP, socket.TCP_CORK))
        return len(part)

    with create_listener("127.0.0.1", 0) as listener:
        sender = socket.create_connection(listener.getsockname())
        with closing(SocketStream(sender)) as stream:
            stream._tls = Mock(write=write_record)
            if is_limited:
                stream.limit_unsent_bytes()
            await stream.send_parts([bytes(200_000)], float("inf"))
    assert cork_values == [not is_limited]
