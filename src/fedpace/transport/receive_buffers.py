"""Keeps the bodies of waiting uploads off the link.

Without `Expect: 100-continue`, a body fills the kernel's receive buffer before it has a slot. So
under overload new connections inherit a small buffer, which grows when the body is read.
"""

import socket
import sys
from contextlib import suppress

_SO_BUF_LOCK = 72  # From Linux 5.14 on. Without it, a buffer could never grow again.
_SMALL_BYTES, _USUAL_BYTES = 4096, 64 << 10  # The kernel doubles them.


def restrict_receive_buffer(stream_socket: socket.socket) -> None:
    if sys.platform == "linux":
        with suppress(OSError):
            stream_socket.getsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK)
            stream_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _SMALL_BYTES)


def has_restricted_buffer(stream_socket: socket.socket) -> bool:
    if sys.platform == "linux":
        with suppress(OSError):
            return bool(stream_socket.getsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK))
    return False


def restore_receive_buffer(stream_socket: socket.socket, *, is_connected: bool) -> None:
    """A connection keeps its window scale, and so a window of at most 64 KB."""
    if has_restricted_buffer(stream_socket):
        with suppress(OSError):
            stream_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _USUAL_BYTES)
            stream_socket.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, 0)
            if is_connected:
                stream_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, _USUAL_BYTES)
