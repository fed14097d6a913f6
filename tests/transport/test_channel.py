"""Calls between a node's processes."""

import asyncio
import socket

import pytest

from fedpace.errors import InputError
from fedpace.transport.calls import Call
from fedpace.transport.channel import Channel, SocketChannel

ECHO = Call[bytes, bytes]("echo", bytes, bytes)


class RecordingTransport:
    def __init__(self):
        self.frames = []

    def is_closing(self):
        return False

    def writelines(self, parts):
        self.frames.append(b"".join(parts))


@pytest.fixture(params=["in_process", "socket"])
async def channels(request):
    if request.param == "in_process":
        yield (channel := Channel()), channel
        return
    caller, server = SocketChannel(), SocketChannel()
    for channel, stream_socket in zip((caller, server), socket.socketpair(), strict=True):
        await channel.connect(stream_socket)
    yield caller, server
    caller.close()
    server.close()


async def test_deferred_handler_replies_in_any_order_or_raises(channels):
    (caller, server), replies = channels, asyncio.Queue()

    def handle_call(value, reply):
        if not value:
            raise InputError("the value is empty")
        replies.put_nowait(reply)

    server.add_deferred_handler(ECHO, handle_call)
    with pytest.raises(InputError, match="empty"):
        await caller.call(ECHO, b"")
    first, cancelled, last = (asyncio.create_task(caller.call(ECHO, b"value")) for _ in range(3))
    reply_to_first, reply_to_cancelled, reply_to_last = [await replies.get() for _ in range(3)]
    cancelled.cancel()
    reply_to_cancelled(b"unread")
    reply_to_last(b"last")
    assert await last == b"last"
    assert not first.done()
    reply_to_first(InputError("refused later"))
    with pytest.raises(InputError, match="refused later"):
        await first


@pytest.mark.parametrize("piece_length", [1, 5, 8, 9, 100, 10_000])
async def test_messages_keep_their_order_however_the_frames_are_split(piece_length):
    sender, receiver, received_values = SocketChannel(), SocketChannel(), []
    sender.connection_made(transport := RecordingTransport())
    receiver.add_handler(ECHO, received_values.append)
    values = [bytes([index]) * length for index, length in enumerate([0, 300, 1, 70, 2, 0])]
    for index in range(0, len(values), 2):
        sender.notify(ECHO, values[index])
        sender.notify(ECHO, values[index + 1])
        while len(transport.frames) <= index // 2:
            await asyncio.sleep(0)
    data = b"".join(transport.frames)
    for start in range(0, len(data), piece_length):
        receiver.data_received(data[start : start + piece_length])
    assert received_values == values


@pytest.mark.parametrize("interval_seconds", [1000, 1e9], ids=["short", "longer_than_the_uptime"])
async def test_idle_channel_sends_only_its_burst_without_the_interval(interval_seconds):
    channel = SocketChannel(frame_interval_seconds=interval_seconds)
    channel.connection_made(transport := RecordingTransport())
    for _ in range(6):
        channel.notify(ECHO, b"")
        await asyncio.sleep(0.01)
    assert len(transport.frames) == 3
