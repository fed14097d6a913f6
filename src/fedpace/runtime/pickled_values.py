"""Sends a value over a `multiprocessing` connection, with its large arrays outside the pickle.

`Connection.send` and `recv` copy each array twice more, with the GIL held. For a step's 5 MB that
stalls an event loop in another thread. Here only the kernel copies them.
"""

import pickle
import socket
from multiprocessing.connection import Connection
from typing import Any

import numpy as np

_MINIMUM_BUFFER_BYTES = 32 << 10


def send_value(connection: Connection, value: object) -> None:
    """`connection` must be duplex, which makes it a socket."""
    buffers: list[memoryview] = []

    def is_in_band(buffer: pickle.PickleBuffer) -> bool:
        if (view := buffer.raw()).nbytes < _MINIMUM_BUFFER_BYTES:
            return True
        buffers.append(view)
        return False

    data = pickle.dumps(value, protocol=5, buffer_callback=is_in_band)
    connection.send([buffer.nbytes for buffer in buffers])
    connection.send_bytes(data)
    with _duplicate_socket(connection) as stream:
        for buffer in buffers:
            stream.sendall(buffer)


def receive_value(connection: Connection) -> Any:
    """Raise EOFError or OSError if the sender has ended. A read-only array stays read-only."""
    buffers = [np.empty(length, np.uint8).data for length in connection.recv()]
    data = connection.recv_bytes()
    with _duplicate_socket(connection) as stream:
        for remaining in buffers:
            while remaining:
                if not (length := stream.recv_into(remaining, 0, socket.MSG_WAITALL)):
                    raise EOFError("the connection ended within an array")
                remaining = remaining[length:]
    return pickle.loads(data, buffers=buffers)


def _duplicate_socket(connection: Connection) -> socket.socket:
    stream = socket.fromfd(connection.fileno(), socket.AF_UNIX, socket.SOCK_STREAM)
    stream.setblocking(True)  # Whatever `socket.setdefaulttimeout` says.
    return stream
