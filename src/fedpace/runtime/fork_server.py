"""Starts a node's child processes by forking a copy of the node from before its first thread.

A child starts in milliseconds, shares the imported modules' memory, and runs the node's own
release even after the package was upgraded. It inherits the lock of the data directory, so no
second node can start while it lives, and the kernel kills it with the node, even while paused.
"""

import ctypes
import os
import signal
import socket
import sys
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import NoReturn

from fedpace.runtime.child_process import ChildExitedError, ChildProcess, run_child

IS_SUPPORTED = sys.platform == "linux"
_SET_PARENT_DEATH_SIGNAL = 1  # PR_SET_PDEATHSIG of prctl(2).
_MAX_DESCRIPTOR_COUNT = 8
_START_TIMEOUT_SECONDS = 30.0


class ForkServer:
    """Construct it in the main thread, before the event loop."""

    def __init__(self) -> None:
        self._socket, server_socket = socket.socketpair()
        with server_socket:
            self._process_id = _fork_child("fedpace-fork", self._serve_requests, server_socket)

    def start_process(
        self,
        name: str,
        function: Callable[..., None],
        *arguments: object,
        descriptors: Sequence[int] = (),
    ) -> ChildProcess:
        """Run `function(connection, *descriptors, *arguments)`. It blocks and is thread-safe."""
        own_socket, child_socket = socket.socketpair()
        connection = Connection(own_socket.detach())
        try:
            with child_socket:
                socket.send_fds(self._socket, [b"\0"], [child_socket.fileno(), *descriptors])
            if not connection.poll(_START_TIMEOUT_SECONDS):
                raise TimeoutError(f"no answer within {_START_TIMEOUT_SECONDS:g} s")
            process = ChildProcess(name, connection, connection.recv())
            connection.send((name, function, arguments))
        except (OSError, EOFError) as error:
            connection.close()
            raise ChildExitedError(f"cannot start {name}: {error!r}") from error
        return process

    def is_running(self) -> bool:
        return os.waitid(os.P_PID, self._process_id, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None

    def close(self) -> None:
        """Kill the server, and with it every child."""
        os.kill(self._process_id, signal.SIGKILL)
        os.waitpid(self._process_id, 0)
        self._socket.close()

    def _serve_requests(self, server_socket: socket.socket) -> None:
        self._socket.close()
        # A service manager signals every process, but the node must first drain its workers.
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel then collects exited children.
        while descriptors := socket.recv_fds(server_socket, 1, _MAX_DESCRIPTOR_COUNT)[1]:
            try:
                _fork_child("fedpace-child", _run_request, server_socket, *descriptors)
            except OSError:
                _print_traceback()  # The requester finds its connection closed.
            for descriptor in descriptors:
                os.close(descriptor)


def _run_request(server_socket: socket.socket, descriptor: int, *descriptors: int) -> None:
    server_socket.close()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    connection = Connection(descriptor)
    connection.send(os.getpid())
    name, function, arguments = connection.recv()
    run_child(name, function, connection, *descriptors, *arguments)


def _fork_child(name: str, function: Callable[..., None], *arguments: object) -> int:
    parent_id = os.getpid()
    return os.fork() or _run_forked(parent_id, name, function, *arguments)


def _run_forked(
    parent_id: int, name: str, function: Callable[..., None], *arguments: object
) -> NoReturn:
    try:
        ctypes.CDLL(None).prctl(_SET_PARENT_DEATH_SIGNAL, int(signal.SIGKILL))
        if os.getppid() == parent_id:
            run_child(name, function, *arguments)
    except BaseException:
        _print_traceback()
        os._exit(1)
    os._exit(0)


def _print_traceback() -> None:
    with suppress(OSError):  # Standard error may be on a full disk.
        traceback.print_exc()
