"""A removal ends a blocked write to a silent member, and no other connection."""

import asyncio
import contextlib
import ctypes
import os
import socket

import pytest

from fedpace.log.etcd import blocked_writes, voter_changes
from fedpace.log.etcd.gate_client import GateClient


def can_borrow_descriptors() -> bool:
    if not blocked_writes._is_system_call_safe():
        return False
    with open(os.pidfd_open(os.getpid())) as file:
        descriptor = ctypes.CDLL(None).syscall(blocked_writes._PIDFD_GETFD, file.fileno(), 1, 0)
    if descriptor >= 0:
        os.close(descriptor)
    return descriptor >= 0


def test_only_the_connection_with_a_full_buffer_is_shut_down(monkeypatch):
    if not can_borrow_descriptors():
        pytest.skip("it needs pidfd_getfd")
    monkeypatch.setattr(blocked_writes, "_MINIMUM_IDLE_SECONDS", 0.0)
    with contextlib.ExitStack() as stack:
        address = (
            server := stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        ).getsockname()
        for _ in range(2):
            stack.enter_context(socket.create_connection(address))
        blocked, idle = (stack.enter_context(server.accept()[0]) for _ in range(2))
        blocked.settimeout(0.5)
        with pytest.raises(TimeoutError):
            blocked.sendall(bytes(64 << 20))
        blocked_writes.abort_blocked_writes(os.getpid(), address[1])
        with pytest.raises(BrokenPipeError):
            blocked.send(b"data")
        idle.sendall(b"data")


async def test_removal_aborts_the_write_that_keeps_a_stream_open(cluster, monkeypatch):
    """Without that, the stream here would never close."""
    abort_writes, is_aborted = GateClient.abort_blocked_writes, asyncio.Event()

    async def abort_and_record(client, name):
        await abort_writes(client, name)
        is_aborted.set()

    monkeypatch.setattr(GateClient, "abort_blocked_writes", abort_and_record)
    monkeypatch.setattr(voter_changes, "close_streams", lambda *_: is_aborted.wait())
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    await cluster.verify_recovery(["node1", "node2"])
