"""Decides when an accepted connection starts, so that a server under overload still finishes work.

A few connections start per iteration of the event loop, which gives those in progress priority.
The newest start first, so a burst delays no later client. The oldest are refused before any TLS
handshake, which would cost a third as much as serving them. See journal/connection-overload.md.
"""

import socket
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

import structlog

MAX_WAIT_SECONDS = 1.5
_LOG_INTERVAL_SECONDS = 10.0
_PEEK_BYTES, _READ_BYTES = 2048, 16 << 10

_logger = structlog.get_logger()


class ConnectionQueue:
    """`build_refusal` returns what a refused connection is sent; if nothing, it is only closed.

    A connection does not wait if `is_urgent` is true of its first bytes.
    """

    def __init__(
        self,
        build_refusal: Callable[[], bytes],
        on_refusal: Callable[[], None],
        is_urgent: Callable[[bytes], bool] | None = None,
    ) -> None:
        self._build_refusal, self._on_refusal = build_refusal, on_refusal
        self._is_urgent = is_urgent
        self._new_sockets: list[socket.socket] = []
        self._sockets: deque[tuple[float, socket.socket]] = deque()  # With the time of arrival.
        self._log_time, self._unlogged_count = 0.0, 0

    def __len__(self) -> int:
        return len(self._new_sockets) + len(self._sockets)

    def add_socket(self, stream_socket: socket.socket) -> None:
        self._new_sockets.append(stream_socket)

    def take_sockets(self, max_count: int) -> list[socket.socket]:
        """Return the newest sockets, and refuse those of the rest that have waited too long."""
        sockets, new_sockets, now = self._sockets, self._new_sockets, time.monotonic()
        newest = [new_sockets.pop() for _ in range(min(max_count, len(new_sockets)))]
        newest += [sockets.pop()[1] for _ in range(min(max_count - len(newest), len(sockets)))]
        for stream_socket in new_sockets:
            if self._check_urgency(stream_socket):
                newest.append(stream_socket)
            else:
                sockets.append((now, stream_socket))
        new_sockets.clear()
        while sockets and now - sockets[0][0] > MAX_WAIT_SECONDS:
            # Its request may have arrived after the first check.
            if self._check_urgency(stream_socket := sockets.popleft()[1]):
                newest.append(stream_socket)
            else:
                self._refuse_socket(stream_socket)
        self._log_refusals(now)
        return newest

    def take_urgent_sockets(self) -> list[socket.socket]:
        """Return the urgent ones among the sockets added since the last call. Refuse the others."""
        urgent = []
        while self._new_sockets:
            if self._check_urgency(stream_socket := self._new_sockets.pop()):
                urgent.append(stream_socket)
            else:
                self._refuse_socket(stream_socket)
        self._log_refusals(time.monotonic())
        return urgent

    def close(self) -> None:
        while self._new_sockets:
            _close_socket(self._new_sockets.pop())
        while self._sockets:
            _close_socket(self._sockets.pop()[1])

    def _log_refusals(self, now: float) -> None:
        if self._unlogged_count and now >= self._log_time:
            _logger.warning("overloaded: refusing connections", count=self._unlogged_count)
            self._log_time, self._unlogged_count = now + _LOG_INTERVAL_SECONDS, 0

    def _check_urgency(self, stream_socket: socket.socket) -> bool:
        with suppress(OSError):
            return self._is_urgent is not None and self._is_urgent(
                stream_socket.recv(_PEEK_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            )
        return False

    def _refuse_socket(self, stream_socket: socket.socket) -> None:
        self._unlogged_count += 1
        self._on_refusal()
        _close_socket(stream_socket, self._build_refusal())


def _close_socket(stream_socket: socket.socket, last_bytes: bytes = b"") -> None:
    """Read the input first, or the close would send a reset instead of a FIN.

    A reset can destroy `last_bytes`, and is never retransmitted: after its loss the client would
    wait for its own timeout.
    """
    with stream_socket, suppress(OSError):
        with suppress(BlockingIOError):
            stream_socket.recv(_READ_BYTES, socket.MSG_DONTWAIT)
        if last_bytes:
            stream_socket.send(last_bytes, socket.MSG_DONTWAIT)
