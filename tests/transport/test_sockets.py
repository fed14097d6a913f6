"""Properties of the event loop and of socket options on which a node relies."""

import asyncio
import socket

import uvloop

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
