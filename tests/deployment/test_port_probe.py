"""A node behind a slow link counts as listening, and a silent one delays no probe."""

import socket
import threading

from fedpace.deployment.ports import is_any_port_listening, is_port_listening


def test_probe_outlasts_a_long_round_trip(monkeypatch):
    def connect_over_satellite(_, timeout_seconds):
        if timeout_seconds <= 1.5:
            raise TimeoutError
        return socket.socket()

    monkeypatch.setattr(socket, "create_connection", connect_over_satellite)
    assert is_port_listening("localhost", 8700)


def test_probe_does_not_wait_for_a_silent_host(monkeypatch):
    has_returned, finished_hosts = threading.Event(), []

    def connect_to_host(address, _):
        if address[0] == "silent":
            has_returned.wait(30)
        finished_hosts.append(address[0])
        if address[0] != "listening":
            raise TimeoutError
        return socket.socket()

    monkeypatch.setattr(socket, "create_connection", connect_to_host)
    assert is_any_port_listening([("silent", 1), ("closed", 1), ("listening", 1)])
    assert "silent" not in finished_hosts
    has_returned.set()
    assert not is_any_port_listening([("silent", 1), ("closed", 1)])
