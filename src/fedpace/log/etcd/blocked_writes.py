"""Fails etcd's blocked writes to a silent member, which `streams.py` would await for up to 10 s.

It borrows the sockets of the child process with Linux's `pidfd_getfd`, and does nothing where that
is not permitted, as in most containers.
"""

import contextlib
import ctypes
import functools
import os
import select
import socket
import subprocess
import sys

import psutil

from fedpace.transport.tcp_info import read_tcp_info

_PIDFD_GETFD = 438  # On every architecture that etcd supports.
_MINIMUM_IDLE_SECONDS = 1.0
_PROBE_PROGRAM = f"""
import ctypes, os
ctypes.CDLL(None).syscall({_PIDFD_GETFD}, os.pidfd_open(os.getpid()), 1, 0)
"""


@functools.cache
def _is_system_call_safe() -> bool:
    """A system call filter can kill the caller, so another process tries it first."""
    command = [sys.executable, "-I", "-S", "-c", _PROBE_PROGRAM]
    return sys.platform == "linux" and subprocess.run(command, capture_output=True).returncode == 0


def abort_blocked_writes(process_id: int, port: int | None) -> None:
    """Shut down the connections to `port` whose send buffer is full and does not drain."""
    with contextlib.suppress(OSError, psutil.Error), contextlib.ExitStack() as stack:
        if not _is_system_call_safe():
            return
        stack.callback(os.close, process_descriptor := os.pidfd_open(process_id))
        for connection in psutil.Process(process_id).net_connections("tcp"):
            if connection.raddr and connection.laddr.port == port:
                with contextlib.suppress(OSError):  # etcd may have closed it meanwhile.
                    _abort_if_blocked(process_descriptor, connection.fd, port)


def _abort_if_blocked(process_descriptor: int, target_descriptor: int, port: int | None) -> None:
    descriptor = ctypes.CDLL(None).syscall(_PIDFD_GETFD, process_descriptor, target_descriptor, 0)
    if descriptor < 0:
        return
    try:
        poller = select.poll()
        poller.register(descriptor, select.POLLOUT)
        with socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as stream_socket:
            idle_seconds = read_tcp_info(stream_socket).idle_seconds
            is_blocked = idle_seconds >= _MINIMUM_IDLE_SECONDS and not poller.poll(0)
            # The descriptor may belong to another socket by now.
            if (
                is_blocked
                and stream_socket.getpeername()
                and stream_socket.getsockname()[1] == port
            ):
                stream_socket.shutdown(socket.SHUT_RDWR)
    finally:
        os.close(descriptor)
